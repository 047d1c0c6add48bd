package org.nauset.gateway.internal.cluster;

import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.nauset.client.ClientContext;
import org.nauset.client.ClusterWatcher;
import org.nauset.client.Credentials;
import org.nauset.client.gateway.GatewaySettings;
import org.nauset.client.gateway.SessionChannel;
import org.nauset.client.gateway.SessionConfirmer;
import org.nauset.gateway.internal.port.ClusterChannel;
import org.nauset.gateway.internal.port.ClusterPort;
import org.nauset.gateway.internal.port.TimedDelivery;
import org.nauset.protocol.block.BlockHeader;
import org.nauset.protocol.genesis.Committee;

/** Reaches the validators over gRPC. */
public final class NetworkClusterPort implements ClusterPort {
    private final ClientContext context;
    private final Credentials credentials;
    private final GatewaySettings settings;
    private final ClusterWatcher watcher;
    private final SessionConfirmer sessionConfirmer;
    private final RecentDeliveries deliveries = new RecentDeliveries();

    public NetworkClusterPort(ClientContext context, Credentials credentials, GatewaySettings settings) {
        this.context = context;
        this.credentials = credentials;
        this.settings = settings;
        watcher = new ClusterWatcher(context, credentials);
        sessionConfirmer = new SessionConfirmer(context, credentials);
    }

    @Override
    public Committee getCommittee() {
        return context.getCommittee();
    }

    @Override
    public @Nullable BlockHeader getVerifiedHeader() {
        return watcher.getVerifiedHeader();
    }

    @Override
    public CompletableFuture<Boolean> confirmCommittee() {
        return watcher.confirmCommittee();
    }

    @Override
    public CompletableFuture<Boolean> confirmSession(long sessionNumber, LongSupplier maxNextOrdinal) {
        return sessionConfirmer.confirmSession(sessionNumber, maxNextOrdinal);
    }

    @Override
    public ClusterChannel openChannel(long fromOrdinal, Runnable wakeUpHandler) {
        return new ClientClusterChannel(
                listener -> SessionChannel.open(context, credentials, settings, fromOrdinal, listener),
                wakeUpHandler,
                deliveries::addDelivery);
    }

    @Override
    public @Nullable TimedDelivery findDelivery(long ordinal) {
        return deliveries.findDelivery(ordinal);
    }

    @Override
    public void close() {
        watcher.close();
        sessionConfirmer.close();
    }
}
