package org.nauset.http.reader;

import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.nauset.client.ClientContext;
import org.nauset.client.ClientException;
import org.nauset.client.ClusterClient;
import org.nauset.client.Credentials;

/** The readiness of a removed member's reader, which gets no new checkpoint but may finish its inbox. Thread-safe. */
final class RemovedInboxProbe implements AutoCloseable {
    private static final long INTERVAL_SECONDS = 3;

    private final ClientContext context;
    private final int memberIndex;
    private final ClusterClient client;
    private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().daemon().name("nauset-inbox-probe").factory());
    private volatile boolean isServed;

    @SuppressWarnings("FutureReturnValueIgnored") // The probe handles its failures, and ends with its executor.
    RemovedInboxProbe(ClientContext context, Credentials credentials) {
        this.context = context;
        memberIndex = credentials.getCaller().memberIndex();
        client = new ClusterClient(context, credentials);
        timer.scheduleWithFixedDelay(this::probeInbox, 0, INTERVAL_SECONDS, TimeUnit.SECONDS);
    }

    /** True if the member is removed, and a validator has answered the last probe. */
    boolean isServed() {
        return isServed;
    }

    @Override
    public void close() {
        timer.shutdownNow();
        client.close();
    }

    private void probeInbox() {
        if (context.getEpochChain().findRemovalHeader(memberIndex) == null) {
            return;
        }
        try {
            client.probeInbox();
            isServed = true;
        } catch (ClientException error) {
            isServed = false;
        }
    }
}
