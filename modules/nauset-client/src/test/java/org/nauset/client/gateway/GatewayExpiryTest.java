package org.nauset.client.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.nauset.client.fake.FakeCluster;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.envelope.Envelope;

class GatewayExpiryTest {
    private static final Instant PAST = Instant.ofEpochSecond(1);
    private static final Instant FUTURE = Instant.parse("9999-01-01T00:00:00Z");

    @Test
    void reportsExpiryOnlyForOverdueInstructionsAndResendsTheirDeadlines() throws IOException {
        try (FakeCluster cluster = new FakeCluster(4, 1)) {
            Bytes payload = Envelope.EXPIRY_MARKER;
            GatewayStart start = new GatewayStart(0, 2, Map.of(0L, payload, 1L, payload), Set.of(), Map.of(0L, PAST));
            Gateway gateway = cluster.openGateway(0, new GatewaySettings(true, 8, 100), start, receipt -> {});
            List<Submission> submissions = new ArrayList<>(gateway.getResumedSubmissions());
            submissions.addAll(List.of(
                    gateway.submit(payload, FUTURE), gateway.submit(3, payload, PAST), gateway.submit(payload)));

            assertThat(submissions)
                    .extracting(submission ->
                            FakeCluster.waitForOutcome(submission).status().name())
                    .containsExactly("EXPIRED", "FINAL", "FINAL", "EXPIRED", "FINAL");
        }
    }

    @Test
    void refusesAChangedOrUnencodableDeadlineBeforeSigning() throws IOException {
        try (FakeCluster cluster = new FakeCluster(4, 1)) {
            cluster.setMaxBlockEnvelopes(0);
            Gateway gateway = cluster.openGateway(0);
            assertThatThrownBy(() -> gateway.submit(Bytes.EMPTY, Instant.MAX)).hasMessageStartingWith("deadline=");
            assertThat(gateway.submit(Bytes.EMPTY, FUTURE).sequence()).isZero();
            assertThatThrownBy(() -> gateway.submit(0, Bytes.EMPTY))
                    .hasMessageContaining("another payload or deadline");
        }
    }
}
