package org.nauset.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.nauset.client.Credentials;
import org.nauset.client.fake.FakeCluster;
import org.nauset.protocol.api.CallerRole;
import org.nauset.protocol.crypto.SigningKey;

class CommitteeWatcherTest {
    @AutoClose
    private final FakeCluster cluster = new FakeCluster(4, 1);

    private final Set<Thread> signingThreads = ConcurrentHashMap.newKeySet();
    private final CompletableFuture<Boolean> signingPermission = new CompletableFuture<>();

    CommitteeWatcherTest() throws IOException {}

    /** The poll and the confirmation have each opened a channel, and start their calls after the event loops have ended. */
    @Test
    void endsItsThreadsWithoutAnExceptionIfTheContextClosesDuringAQuery() {
        List<Throwable> uncaughtExceptions = new CopyOnWriteArrayList<>();
        CommitteeWatcher watcher = new CommitteeWatcher(
                cluster.getContext(), Credentials.create(CallerRole.GATEWAY, 0, new BlockingKey()));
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
