package org.nauset.gateway.internal.port;

import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.nauset.protocol.block.BlockHeader;
import org.nauset.protocol.genesis.Committee;

/** What an instance knows about the cluster, also as a standby. Thread-safe; no method blocks. */
public interface ClusterPort extends AutoCloseable {
    /** The newest verified committee. */
    Committee getCommittee();

    /** The highest block whose checkpoint is verified, or null before the first. It is refreshed at least every 2 s. */
    @Nullable
    BlockHeader getVerifiedHeader();

    /** Completes with true once a quorum has reported its epoch after this call, and with false after a few seconds. */
    CompletableFuture<Boolean> confirmCommittee();

    /**
     * Completes with true once a quorum has reported no session after sessionNumber, and no next ordinal above maxNextOrdinal, since
     * this call. Otherwise it completes with false.
     */
    CompletableFuture<Boolean> confirmSession(long sessionNumber, LongSupplier maxNextOrdinal);

    /**
     * Starts to read the gateway's receipts at fromOrdinal, and to ask for its session ID.
     *
     * @param wakeUpHandler runs on any thread after an event is queued
     */
    ClusterChannel openChannel(long fromOrdinal, Runnable wakeUpHandler);

    /** For diagnosis. Null unless this instance has recently sent the entry with that ordinal. Thread-safe. */
    default @Nullable TimedDelivery findDelivery(long ordinal) {
        return null;
    }

    @Override
    void close();
}
