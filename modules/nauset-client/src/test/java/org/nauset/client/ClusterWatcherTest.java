package org.nauset.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.nauset.client.fake.Behavior;
import org.nauset.client.fake.FakeCluster;
import org.nauset.client.member.MemberClient;
import org.nauset.protocol.api.ApiMessages;
import org.nauset.protocol.api.CallerRole;
import org.nauset.protocol.block.BlockHeader;
import org.nauset.protocol.block.Checkpoint;
import org.nauset.protocol.crypto.SigningKey;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.version.ProtocolRules;

class ClusterWatcherTest {
    @AutoClose
    private final FakeCluster cluster = new FakeCluster(4, 1);

    private final Set<Thread> signingThreads = ConcurrentHashMap.newKeySet();
    private final CompletableFuture<Boolean> signingPermission = new CompletableFuture<>();

    ClusterWatcherTest() throws IOException {}

    @ParameterizedTest
    @EnumSource(names = {"HONEST", "SILENT", "CUT_OFF", "FALSE_NOT_ENROLLED"})
    void followsTheHeightWhateverTheFirstValidatorDoes(Behavior behavior) {
        cluster.getLedger().certifiesEmptyBlocks = true;
        cluster.getValidator(0).setBehavior(behavior);
        try (ClusterWatcher watcher = new ClusterWatcher(cluster.getContext(), cluster.getGatewayCredentials(0))) {
            FakeCluster.waitUntil(() -> watcher.getVerifiedHeader() != null
                    && watcher.getVerifiedHeader().height() > 60);

            assertThat(watcher.confirmCommittee().join()).isTrue();
        }
    }

    @Test
    void ignoresAForgedHeight() {
        cluster.getLedger().certifiesEmptyBlocks = true;
        BlockHeader forged =
                new BlockHeader(1_000_000, Digest.ZERO, 0, 0, 0, Digest.ZERO, Digest.ZERO, 0, Digest.ZERO, 0);
        Bytes signature = FakeCluster.waitForOutcome(cluster.openGateway(0).submit(Bytes.EMPTY))
                .receipt()
                .checkpoint()
                .signature();
        cluster.getValidator(0)
                .setStatusFilter(status ->
                        status.setCheckpoint(ApiMessages.toByteString(new Checkpoint(forged, signature).encode())));
        try (ClusterWatcher watcher = new ClusterWatcher(cluster.getContext(), cluster.getGatewayCredentials(0))) {
            FakeCluster.waitUntil(() -> watcher.getVerifiedHeader() != null);

            assertThat(watcher.getVerifiedHeader()).isNotEqualTo(forged);
        }
    }

    /** Validators refuse its status calls. A durable gateway needs protocol version 4 to answer for its known keys. */
    @Test
    void followsTheEpochWithARevokedKey() throws IOException {
        try (FakeCluster upgraded = new FakeCluster(4, 1, List.of(), ProtocolRules.TAG_VERSION)) {
            Credentials credentials = upgraded.getGatewayCredentials(0);
            new MemberClient(upgraded.getContext(), upgraded.getMemberCredentials(0))
                    .revokeClient(credentials.getCaller().toIdentity(), FakeCluster.TIMEOUT);
            try (ClusterWatcher watcher = new ClusterWatcher(upgraded.getContext(), credentials)) {
                assertThat(watcher.confirmCommittee().join()).isFalse();
                upgraded.activateSessionVersion();

                FakeCluster.waitUntil(
                        () -> upgraded.getContext().getCommittee().getRules().hasSessions());
                assertThat(watcher.getVerifiedHeader()).isNull();
            }
        }
    }

    /** The poll and the confirmation have each opened a channel, and start their calls after the event loops have ended. */
    @Test
    void endsItsThreadsWithoutAnExceptionIfTheContextClosesDuringAQuery() {
        List<Throwable> uncaughtExceptions = new CopyOnWriteArrayList<>();
        ClusterWatcher watcher =
                new ClusterWatcher(cluster.getContext(), Credentials.create(CallerRole.GATEWAY, 0, new BlockingKey()));
        CompletableFuture<Boolean> confirmation = watcher.confirmCommittee();
        FakeCluster.waitUntil(() -> signingThreads.size() == 2);
        signingThreads.forEach(thread ->
                thread.setUncaughtExceptionHandler((failedThread, exception) -> uncaughtExceptions.add(exception)));

        watcher.close();
        cluster.getContext().close();
        signingPermission.complete(true);

        FakeCluster.waitUntil(() -> signingThreads.stream().noneMatch(Thread::isAlive));
        assertThat(uncaughtExceptions).isEmpty();
        assertThat(confirmation).isCompletedWithValue(false);
    }

    private final class BlockingKey implements SigningKey {
        private final SigningKey key = cluster.getGatewayCredentials(0).getKey();

        @Override
        public byte[] sign(byte[] message) {
            signingThreads.add(Thread.currentThread());
            signingPermission.join();
            return key.sign(message);
        }

        @Override
        public byte[] getPublicKey() {
            return key.getPublicKey();
        }
    }
}
