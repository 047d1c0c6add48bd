package org.nauset.validator.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.nauset.client.gateway.Gateway;
import org.nauset.protocol.encoding.Bytes;

class MonitoringTest {
    private static final Path REPOSITORY_ROOT = Path.of("../..");
    private static final Pattern METRIC_NAME = Pattern.compile("\\b(nauset|process|jvm)_[a-z_]*[a-z]\\b");

    @Test
    void endpointsFollowTheQuorumAndExportEveryNamedMetric(@TempDir Path directory) throws IOException {
        try (InProcessCluster cluster = new InProcessCluster(directory)) {
            cluster.startValidators(0);
            assertThat(cluster.requestPath(0, "/livez").statusCode()).isEqualTo(200);
            assertThat(cluster.requestPath(0, "/readyz").statusCode()).isEqualTo(503);
            assertThat(cluster.requestPath(0, "/readyz").body()).contains("phase=STARTING");
            assertThat(cluster.requestPath(0, "/metrics/other").statusCode()).isEqualTo(404);
            waitForSample(cluster, "nauset_quorum_margin -2.0");

            cluster.startValidators(1, 2, 3);
            cluster.waitUntilReady();
            try (Gateway gateway = cluster.openGateway()) {
                gateway.submit(Bytes.parseHex("01"))
                        .outcome()
                        .orTimeout(60, TimeUnit.SECONDS)
                        .join();
            }
            waitForSample(cluster, "nauset_quorum_margin 1.0");
            waitForSample(cluster, "nauset_next_position 1.0");

            String metricsText = cluster.requestPath(0, "/metrics").body();
            Set<String> exportedNames = findMetricNames(metricsText);
            for (String file :
                    List.of("deploy/prometheus/alerts.yml", "deploy/grafana/nauset.json", "docs/monitoring.md")) {
                assertThat(findMetricNames(Files.readString(REPOSITORY_ROOT.resolve(file))))
                        .as(file)
                        .isNotEmpty()
                        .isSubsetOf(exportedNames);
            }
            assertThat(metricsText)
                    .contains("nauset_finality_latency_seconds_bucket{le=\"3.0\"}")
                    .containsPattern("nauset_software_version\\{version=\"\\d+\\.\\d+\\.\\d+\"} 1")
                    .contains("nauset_refusals_total{code=\"overloaded\"}")
                    .contains("nauset_thread_cpu_seconds_total{pool=\"consensus\"}")
                    .containsPattern("nauset_fsync_duration_seconds_count [1-9]")
                    .containsPattern("nauset_unit_broadcast_delay_seconds_count [1-9]");

            TestSupport.waitUntil(
                    "a wipe is safe",
                    () -> cluster.requestPath(0, "/maintenancez").body().equals("safe to wipe\n"));
            assertThat(cluster.requestPath(0, "/maintenancez?operation=other").statusCode())
                    .isEqualTo(404);

            cluster.stopValidators(3);
            TestSupport.waitUntil(
                    "a restart is unsafe",
                    () -> cluster.requestPath(0, "/maintenancez?operation=restart")
                                    .statusCode()
                            == 503);
            assertThat(cluster.requestPath(0, "/maintenancez").body()).contains("expected at least quorumSize=3");
            waitForSample(cluster, "nauset_peer_connected{peer=\"3\"} 0.0");
            waitForSample(cluster, "nauset_quorum_margin 0.0");
        }
    }

    private static void waitForSample(InProcessCluster cluster, String sample) {
        TestSupport.waitUntil(
                "/metrics has " + sample,
                () -> cluster.requestPath(0, "/metrics").body().lines().anyMatch(sample::equals));
    }

    private static Set<String> findMetricNames(String text) {
        return METRIC_NAME.matcher(text).results().map(MatchResult::group).collect(Collectors.toSet());
    }
}
