package org.nauset.validator.peer;

import com.google.common.util.concurrent.Uninterruptibles;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.FixedRecvByteBufAllocator;
import io.netty.util.concurrent.EventExecutor;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.nauset.protocol.file.ConfigException;
import org.nauset.protocol.file.NetworkAddress;
import org.nauset.protocol.tls.ValidatorTrustManager;

/** Owns the event loops, and listens for and dials connections. Thread-safe. */
@SuppressWarnings("FutureReturnValueIgnored") // Listeners handle the results.
final class PeerConnector implements AutoCloseable {
    private static final int SPARE_CONNECTION_COUNT = 32;
    private static final int READ_BUFFER_BYTES = 64 << 10;
    /** Limits how long one connection occupies an event loop before the others have their turn. */
    private static final int MAX_READS_PER_TURN = 2;

    private final TransportSettings settings;
    private final ConnectionContext context;
    private final EventLoopGroup eventLoops;
    private final ExecutorService handshakeExecutor;
    /** Name lookups block, so each has a thread; every link has at most one. */
    private final ExecutorService resolverExecutor;

    private final PeerTls tls;
    /** Holds the accepted connections that no link has adopted yet. */
    private final ConnectionLimiter limiter;

    volatile Supplier<YieldPolicy> yieldPolicy = () -> YieldPolicy.NEVER;

    private volatile @Nullable Channel listener;

    PeerConnector(
            TransportSettings settings, ConnectionContext context, Function<String, ThreadFactory> threadFactories) {
        this.settings = settings;
        this.context = context;
        this.limiter = new ConnectionLimiter(SPARE_CONNECTION_COUNT, PeerConnection.HANDSHAKE_TIMEOUT);
        this.handshakeExecutor = Executors.newSingleThreadExecutor(threadFactories.apply("handshake"));
        this.resolverExecutor = Executors.newCachedThreadPool(threadFactories.apply("resolver"));
        this.tls = new PeerTls(
                settings.keyManager(),
                ValidatorTrustManager.createForAnyValidator(settings.signingContext(), index -> {
                    PeerLink link = context.links().findLink(index, Lane.LIVE);
                    return link == null ? List.of() : link.endpoint.getValidatorKeys();
                }),
                handshakeExecutor);
        this.eventLoops = SocketTransport.createEventLoops(settings.threadCount(), threadFactories.apply("peer"));
    }

    /** Admits both lanes of every peer at once. */
    static int computeMaxUnauthenticatedCount(int validatorCount) {
        return 2 * validatorCount + SPARE_CONNECTION_COUNT;
    }

    /** @throws ConfigException if the listen address cannot be bound */
    void listenForPeers() {
        listener = SocketTransport.bindAddress(
                "peer_listen_address",
                settings.listenAddress(),
                eventLoops,
                limiter,
                channel -> configureChannel(
                        channel,
                        new PeerConnection(
                                context, null, peerIndex -> limiter.recordAuthentication(peerIndex, channel))));
    }

    /** Starts an attempt, which ends in the link's adoptConnection or handleConnectionClosed. */
    PeerConnection dialPeer(PeerLink link, Duration connectTimeout) {
        PeerConnection connection = new PeerConnection(context, link, _ -> {});
        List<NetworkAddress> addresses = link.endpoint.listAddresses();
        int cursor = link.endpoint.addressCursor.get();
        NetworkAddress address = addresses.get(Math.floorMod(cursor, addresses.size()));
        Runnable onFailure = () -> link.endpoint.addressCursor.compareAndSet(cursor, cursor + 1);
        resolverExecutor.execute(() -> {
            try {
                InetAddress[] hostAddresses = InetAddress.getAllByName(address.host());
                InetAddress hostAddress = hostAddresses[Math.floorMod(cursor / addresses.size(), hostAddresses.length)];
                limiter.recordDialedAddress(link.peerIndex, hostAddress);
                connectChannel(
                        connection, new InetSocketAddress(hostAddress, address.port()), connectTimeout, onFailure);
            } catch (UnknownHostException exception) {
                onFailure.run();
                connection.reportClosed("cannot resolve host=" + address.host());
            }
        });
        return connection;
    }

    void setValidatorCount(int validatorCount) {
        limiter.setMaxConnectionCount(computeMaxUnauthenticatedCount(validatorCount));
    }

    void scheduleTask(Runnable task, long delayMillis) {
        eventLoops.schedule(guardTask(task), delayMillis, TimeUnit.MILLISECONDS);
    }

    /** Runs task repeatedly on every event loop. */
    void scheduleTicks(Runnable task, long delayMillis) {
        for (EventExecutor eventLoop : eventLoops) {
            eventLoop.scheduleWithFixedDelay(guardTask(task), delayMillis, delayMillis, TimeUnit.MILLISECONDS);
        }
    }

    /** Netty only logs the exception of a task. */
    Runnable guardTask(Runnable task) {
        return () -> {
            try {
                task.run();
            } catch (RuntimeException | Error failure) {
                context.onFailure().accept(failure);
            }
        };
    }

    int getUnauthenticatedCount() {
        return limiter.getConnectionCount();
    }

    /** The links must be closed first, so that none dials again. */
    @Override
    public void close() {
        if (listener != null) {
            listener.close().awaitUninterruptibly();
        }
        resolverExecutor.shutdown();
        // A name lookup cannot be interrupted, so the wait for it is short.
        var _ = Uninterruptibles.awaitTerminationUninterruptibly(resolverExecutor, Duration.ofSeconds(1));
        SocketTransport.stopEventLoops(eventLoops);
        handshakeExecutor.shutdown();
    }

    /** Runs onFailure also after a failed handshake, because another server may answer at a stale address. */
    private void connectChannel(
            PeerConnection connection, InetSocketAddress address, Duration connectTimeout, Runnable onFailure) {
        ChannelFuture result = new Bootstrap()
                .group(eventLoops)
                .channel(SocketTransport.getChannelType())
                .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, (int) connectTimeout.toMillis())
                // Keeps the ephemeral port of this socket from blocking a local validator that restarts.
                .option(ChannelOption.SO_REUSEADDR, true)
                .handler(SocketTransport.createInitializer(channel -> {
                    channel.closeFuture().addListener(ignored -> {
                        if (!connection.isEstablished()) {
                            onFailure.run();
                        }
                    });
                    configureChannel(channel, connection);
                }))
                .connect(address);
        result.addListener(ignored -> {
            if (!result.isSuccess()) {
                connection.reportClosed(result.cause().toString());
            }
        });
    }

    /** Socket buffer sizes are left unset: the kernel then grows them to the bandwidth-delay product. */
    private void configureChannel(Channel channel, PeerConnection connection) {
        channel.config().setOption(ChannelOption.TCP_NODELAY, true);
        channel.config()
                .setRecvByteBufAllocator(
                        new FixedRecvByteBufAllocator(READ_BUFFER_BYTES).maxMessagesPerRead(MAX_READS_PER_TURN));
        channel.closeFuture().addListener(ignored -> connection.reportClosed("the connection was closed"));
        connection.attachChannel(channel, tls.createHandler(channel, connection.isDialed()));
    }
}
