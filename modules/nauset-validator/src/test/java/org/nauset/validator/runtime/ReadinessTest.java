package org.nauset.validator.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.nauset.consensus.crypto.ClusterContext;
import org.nauset.consensus.crypto.ValidatorKeys;
import org.nauset.consensus.message.ForkProofMessage;
import org.nauset.consensus.message.UnitMessage;
import org.nauset.consensus.message.VerifiedMessage;
import org.nauset.consensus.port.CorePorts;
import org.nauset.protocol.unit.ForkProof;
import org.nauset.protocol.unit.SignedHeader;
import org.nauset.protocol.unit.UnitHeader;
import org.nauset.storage.disk.Disk;
import org.nauset.storage.disk.DiskFile;
import org.nauset.storage.disk.ForwardingDisk;
import org.nauset.storage.disk.ForwardingFile;

/** A validator that follows the cluster but cannot get its submissions ordered is live and not ready. */
class ReadinessTest {
    private static final class HangingDisk implements ValidatorExtensions {
        volatile CompletableFuture<Void> syncPermission = CompletableFuture.completedFuture(null);

        @Override
        public Disk decorateDisk(Disk disk) {
            return new ForwardingDisk(disk) {
                @Override
                public DiskFile openForWriting(String name) throws IOException {
                    return new ForwardingFile(super.openForWriting(name)) {
                        @Override
                        public void sync() throws IOException {
                            syncPermission.join();
                            super.sync();
                        }
                    };
                }
            };
        }
    }

    /** Sends its peers a proof against validator 0. */
    private static final class Forker implements ValidatorExtensions {
        volatile boolean isForkDue;
        private ClusterContext cluster;
        private ValidatorKeys keys;
        private CorePorts ports;

        @Override
        public void handleEpochStart(ClusterContext cluster) {
            this.cluster = cluster;
        }

        @Override
        public ValidatorKeys decorateKeys(ValidatorKeys keys) {
            this.keys = keys;
            return keys;
        }

        @Override
        public CorePorts decoratePorts(CorePorts ports) {
            this.ports = ports;
            return ports;
        }

        @Override
        public void observeMessage(int peerIndex, VerifiedMessage verified) {
            if (isForkDue && verified.getMessage() instanceof UnitMessage message) {
                isForkDue = false;
                UnitHeader template = message.unit().getHeader();
                ports.network()
                        .broadcast(
                                new ForkProofMessage(new ForkProof(signHeader(template, 1), signHeader(template, 2))));
            }
        }

        private SignedHeader signHeader(UnitHeader template, long timestampMillis) {
            return SignedHeader.sign(
                    cluster.getEpochSigningContext(),
                    keys.validatorKey(),
                    new UnitHeader(
                            0,
                            template.round(),
                            timestampMillis,
                            template.strongParentCreators(),
                            template.controlHash(),
                            template.weakParents(),
                            template.payloadDigest(),
                            template.beaconShare()));
        }
    }

    @Test
    void validatorIsNotReadyWhileItsDiskHangs(@TempDir Path directory) throws IOException {
        HangingDisk disk = new HangingDisk();
        try (InProcessCluster cluster = new InProcessCluster(directory)) {
            startCluster(cluster, disk);

            disk.syncPermission = new CompletableFuture<>();
            try {
                waitUntilNotReady(cluster, "has stopped signing");
            } finally {
                disk.syncPermission.complete(null);
            }

            cluster.waitUntilReady();
        }
    }

    @Test
    void mutedValidatorIsNotReady(@TempDir Path directory) throws IOException {
        Forker forker = new Forker();
        try (InProcessCluster cluster = new InProcessCluster(directory)) {
            startCluster(cluster, forker);

            forker.isForkDue = true;

            waitUntilNotReady(cluster, "is muted");
        }
    }

    @Test
    void metricsAgeWhileTheConsensusThreadIsBlocked(@TempDir Path directory) throws IOException {
        AtomicReference<CompletableFuture<Void>> stepPermission =
                new AtomicReference<>(CompletableFuture.completedFuture(null));
        try (InProcessCluster cluster = new InProcessCluster(directory)) {
            startCluster(cluster, new ValidatorExtensions() {
                @Override
                public void observeMessage(int peerIndex, VerifiedMessage verified) {
                    stepPermission.get().join();
                }
            });

            stepPermission.set(new CompletableFuture<>());
            try {
                TestSupport.waitUntil("the metrics report the stop", () -> {
                    String metrics = cluster.requestPath(0, "/metrics").body();
                    return metrics.contains("\nnauset_signing_stopped 1")
                            && Pattern.compile("\nnauset_checkpoint_age_seconds ([5-9]|\\d\\d+)\\.")
                                    .matcher(metrics)
                                    .find();
                });
            } finally {
                stepPermission.get().complete(null);
            }
            cluster.waitUntilReady();
        }
    }

    private static void startCluster(InProcessCluster cluster, ValidatorExtensions firstExtensions) {
        cluster.startValidator(0, firstExtensions);
        cluster.startValidators(1, 2, 3);
        cluster.waitUntilReady();
    }

    private static void waitUntilNotReady(InProcessCluster cluster, String expectedCause) {
        TestSupport.waitUntil("/readyz reports " + expectedCause, () -> {
            HttpResponse<String> response = cluster.requestPath(0, "/readyz");
            return response.statusCode() == 503 && response.body().contains(expectedCause);
        });
        assertThat(cluster.requestPath(0, "/livez").statusCode()).isEqualTo(200);
    }
}
