package org.nauset.http.server;

import java.io.IOException;
import java.nio.channels.SelectionKey;
import java.nio.channels.SocketChannel;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.LockSupport;
import org.eclipse.jetty.io.ManagedSelector;
import org.eclipse.jetty.io.SocketChannelEndPoint;
import org.eclipse.jetty.server.AbstractConnectionFactory;
import org.eclipse.jetty.server.ConnectionFactory;
import org.eclipse.jetty.server.NetworkConnectionLimit;
import org.eclipse.jetty.server.Server;
import org.eclipse.jetty.server.ServerConnector;
import org.eclipse.jetty.util.ssl.SslContextFactory;
import org.jspecify.annotations.Nullable;

/** Applies the connection limit so that it also holds while the server's threads are seconds behind. */
final class LimitedConnector extends ServerConnector {
    private static final Duration ACCEPT_RETRY_DELAY = Duration.ofMillis(10);

    private final NetworkConnectionLimit connectionLimit;
    private final Semaphore persistencePermits;

    LimitedConnector(
            Server server,
            SslContextFactory.@Nullable Server tlsFactory,
            ConnectionFactory httpFactory,
            NetworkConnectionLimit connectionLimit,
            int maxPersistentCount) {
        // With a second acceptor, connectionLimit would close the connections that exceed it without a response.
        super(
                server,
                /* acceptors= */ 1,
                /* selectors= */ -1,
                AbstractConnectionFactory.getFactories(tlsFactory, httpFactory));
        this.connectionLimit = connectionLimit;
        persistencePermits = new Semaphore(maxPersistentCount);
    }

    /** connectionLimit omits a closed connection, which keeps its file descriptor until its selector removes its key. */
    @Override
    public void accept(int acceptorIndex) throws IOException {
        int descriptorCount = connectionLimit.getPendingNetworkConnectionCount()
                + getSelectorManager().getTotalKeys();
        if (descriptorCount < connectionLimit.getMaxNetworkConnectionCount()) {
            super.accept(acceptorIndex);
        } else {
            LockSupport.parkNanos(ACCEPT_RETRY_DELAY.toNanos());
        }
    }

    @Override
    protected SocketChannelEndPoint newEndPoint(SocketChannel channel, ManagedSelector selector, SelectionKey key) {
        return new CallerEndPoint(channel, selector, key, getScheduler(), persistencePermits);
    }
}
