package org.nauset.validator.api;

import io.grpc.Codec;
import io.grpc.DecompressorRegistry;
import io.grpc.Server;
import io.grpc.ServerInterceptor;
import io.grpc.ServerInterceptors;
import io.grpc.netty.GrpcSslContexts;
import io.grpc.netty.NettyServerBuilder;
import io.netty.channel.ChannelFactory;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.ReflectiveChannelFactory;
import io.netty.channel.ServerChannel;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.logging.Level;
import java.util.logging.Logger;
import javax.net.ssl.SSLException;
import javax.net.ssl.X509ExtendedKeyManager;
import org.nauset.consensus.port.BlockListener;
import org.nauset.consensus.port.EpochStatus;
import org.nauset.protocol.api.ApiMessages;
import org.nauset.protocol.block.CertifiedBlock;
import org.nauset.protocol.genesis.Member;

/**
 * The gRPC server for clients. Calls run on the given event loops; whatever may block on the disk runs on two threads
 * that this server owns. {@link ApiResources} and {@link ServiceExecutors} bound what clients can use.
 */
public final class ApiServer implements BlockListener, AutoCloseable {
    /** Finds the connections of crashed clients, which count toward their limits until they close. */
    private static final int KEEPALIVE_SECONDS = 2 * ApiMessages.KEEPALIVE_SECONDS;

    /** Clients may ping every KEEPALIVE_SECONDS; half of that tolerates pings that the network bunches together. */
    private static final int MIN_PING_INTERVAL_SECONDS = ApiMessages.KEEPALIVE_SECONDS / 2;

    /** Clients that follow epochs reconnect by themselves within this time. The others are disconnected within twice that. */
    private static final Duration REPLACED_KEY_GRACE_PERIOD = Duration.ofSeconds(20);

    private static final int SHUTDOWN_TIMEOUT_SECONDS = 5;

    /** gRPC logs a stack trace for every failed connection or stream, which would let anyone fill the log. */
    private static final Logger CONNECTION_LOGGER = Logger.getLogger("io.grpc.netty");

    static {
        CONNECTION_LOGGER.setLevel(Level.SEVERE);
    }

    private final ApiContext context;
    private final ApiLimits limits;
    private final BlockFeed feed;
    private final TrafficCounters counters = new TrafficCounters();
    private final ApiResources resources;
    private final ServiceExecutors executors;
    private final ConnectionTable connections;
    private final StalenessCheck staleness;
    private final Server server;

    /**
     * @param eventLoops accepts and serves the connections; the caller shuts it down after closing this server
     * @param channelType the listening channel class that matches eventLoops
     * @param interceptors see each call after it is authorized
     */
    public ApiServer(
            ApiContext context,
            InetSocketAddress listenAddress,
            X509ExtendedKeyManager keyManager,
            EventLoopGroup eventLoops,
            Class<? extends ServerChannel> channelType,
            List<ServerInterceptor> interceptors,
            ApiLimits limits) {
        this.context = context;
        this.limits = limits;
        resources = new ApiResources(context, limits);
        executors = new ServiceExecutors(limits.serviceCoreCount(), context.failureHandler());
        connections = new ConnectionTable(limits, resources, executors);
        feed = new BlockFeed(context);
        BufferBudget bufferBudget = new BufferBudget(resources);
        staleness = new StalenessCheck(context);
        NausetService service = new NausetService(context, feed, executors, staleness);
        ChannelFactory<ServerChannel> channelFactory = new ReflectiveChannelFactory<>(channelType);
        server = NettyServerBuilder.forAddress(listenAddress)
                .channelFactory(() -> {
                    ServerChannel channel = channelFactory.newChannel();
                    channel.pipeline().addLast(connections);
                    return channel;
                })
                .bossEventLoopGroup(eventLoops)
                .workerEventLoopGroup(eventLoops)
                .withOption(ChannelOption.SO_REUSEADDR, true)
                .sslContext(createSslContext(keyManager))
                .directExecutor()
                // Without compression, the work per request is bounded by the bytes that the client sends.
                .decompressorRegistry(DecompressorRegistry.emptyInstance().with(Codec.Identity.NONE, false))
                // A fixed window replaces gRPC's automatic one, which grows to 8 MiB per call.
                .flowControlWindow(ApiLimits.FLOW_CONTROL_WINDOW_BYTES)
                .maxInboundMessageSize(ApiMessages.MAX_MESSAGE_BYTES)
                .maxConcurrentCallsPerConnection(ApiLimits.MAX_CALLS_PER_CONNECTION)
                .maxRstFramesPerWindow(ApiLimits.MAX_RESETS_PER_WINDOW, ApiLimits.RESET_WINDOW_SECONDS)
                .keepAliveTime(KEEPALIVE_SECONDS, TimeUnit.SECONDS)
                .permitKeepAliveTime(MIN_PING_INTERVAL_SECONDS, TimeUnit.SECONDS)
                .permitKeepAliveWithoutCalls(true)
                .addService(RequestParsing.wrapService(ServerInterceptors.intercept(service, interceptors)))
                .addService(RequestParsing.wrapService(
                        ServerInterceptors.intercept(new HistoryService(context, feed, executors), interceptors)))
                .addService(RequestParsing.wrapService(ServerInterceptors.intercept(
                        new SyncService(context, feed, executors, resources), interceptors)))
                .addStreamTracerFactory(bufferBudget)
                // The interceptor that is added last runs first.
                .intercept(bufferBudget)
                .intercept(new AccessInterceptor(context, staleness, connections, resources, counters))
                .build();
    }

    /** Binds the listen address. */
    public void start() throws IOException {
        resources.setLimits(limits, context.getCommittee().getValidatorCount());
        staleness.recordStart();
        server.start();
    }

    @Override
    public void handleCertifiedBlock(CertifiedBlock block) {
        feed.publishBlock(block);
    }

    public int getPort() {
        return server.getPort();
    }

    /** Ends the streams of a retired validator, and the connections whose tokens cover a replaced key. */
    public void handleEpochChange(EpochStatus previous, EpochStatus current) {
        resources.setLimits(limits, current.epoch().committee().getValidatorCount());
        Member previousMember = previous.epoch().committee().findMember(context.validatorIndex());
        Member member = current.epoch().committee().findMember(context.validatorIndex());
        if (current.role() == EpochStatus.Role.RETIRED && previous.role() != EpochStatus.Role.RETIRED) {
            connections.closeConnections(Duration.ZERO);
        } else if (previousMember != null
                && member != null
                && !member.validatorPublicKey().equals(previousMember.validatorPublicKey())) {
            connections.closeConnections(REPLACED_KEY_GRACE_PERIOD);
        }
    }

    public int getConnectionCount() {
        return connections.getConnectionCount();
    }

    /** Returns NaN before the first block after the start. */
    public double computeBlockTimeLagSeconds() {
        CertifiedBlock block = feed.getNewestBlock();
        return block == null
                ? Double.NaN
                : (double) (System.currentTimeMillis() - block.getHeader().timestampMillis()) / 1000;
    }

    public TrafficCounters getCounters() {
        return counters;
    }

    public ApiResources getResources() {
        return resources;
    }

    /** The CPU time since the start of the member's unary calls, replays and entry streams. */
    public long getServiceCpuNanos(int memberIndex) {
        return executors.getUsedNanos(memberIndex);
    }

    /** The certified entries that the member's slowest entry stream has yet to send. */
    public long computeReaderLag(int memberIndex) {
        return feed.computeReaderLag(memberIndex);
    }

    public int getReceiptStreamCount() {
        return feed.getReceiptStreamCount();
    }

    public int getObserverStreamCount() {
        return feed.getSyncCallCount();
    }

    public long getObserverSentBytes() {
        return executors.getObserverBudget().getSentBytes();
    }

    public int getEntryStreamCount() {
        return feed.getEntryStreamCount();
    }

    /** Ends every call. No archive read is in progress when this returns. */
    @Override
    public void close() {
        try {
            server.shutdownNow().awaitTermination(SHUTDOWN_TIMEOUT_SECONDS, TimeUnit.SECONDS);
        } catch (InterruptedException exception) {
            Thread.currentThread().interrupt();
        }
        feed.close();
        executors.close();
        counters.getReadLog().close();
    }

    private static SslContext createSslContext(X509ExtendedKeyManager keyManager) {
        try {
            return GrpcSslContexts.configure(SslContextBuilder.forServer(keyManager), SslProvider.OPENSSL)
                    .protocols("TLSv1.3")
                    .build();
        } catch (SSLException exception) {
            throw new IllegalStateException("cannot create the TLS context of the client API", exception);
        }
    }
}
