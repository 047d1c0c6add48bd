package org.nauset.validator.api;

import io.grpc.stub.StreamObserver;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import org.nauset.consensus.sync.SnapshotLeases;
import org.nauset.protocol.grpc.NausetObserverGrpc;
import org.nauset.protocol.grpc.SyncChunk;
import org.nauset.protocol.grpc.SyncRequest;
import org.nauset.validator.api.fairness.SharedResource;

/** The call of observer.proto. It reads only the archive and the published status, so the consensus thread does nothing for it. */
final class SyncService extends NausetObserverGrpc.NausetObserverImplBase {
    /** Above the time for which an observer waits for the next chunk of a snapshot. */
    private static final long SNAPSHOT_LEASE_MILLIS = 10_000;

    private final ApiContext context;
    private final BlockFeed feed;
    private final ServiceExecutors executors;
    private final ApiResources resources;
    private final AtomicInteger callCount = new AtomicInteger();

    /** Only the thread of the live observer executor uses it. Unlike a peer's lease, an observer's does not delay retention. */
    private final SnapshotLeases snapshotLeases;

    SyncService(ApiContext context, BlockFeed feed, ServiceExecutors executors, ApiResources resources) {
        this.resources = resources;
        this.context = context;
        this.feed = feed;
        this.executors = executors;
        snapshotLeases = new SnapshotLeases(context.archive()::readNewestSnapshot, SNAPSHOT_LEASE_MILLIS);
    }

    @Override
    public StreamObserver<SyncRequest> synchronize(StreamObserver<SyncChunk> observer) {
        CallSession session = CallSession.getCurrent();
        SharedResource.Allocation bufferedBytes = Objects.requireNonNull(
                resources.tryAllocate(ResourceKind.BUFFERED_BYTES, session.account(), 0, session.connection()));
        CallSession.runAtEndOfCall(bufferedBytes::release);
        SyncCall call = new SyncCall(
                context,
                executors,
                feed,
                snapshotLeases,
                callCount.incrementAndGet(),
                bufferedBytes,
                new ResponseStream<>(observer));
        call.startCall();
        return call;
    }
}
