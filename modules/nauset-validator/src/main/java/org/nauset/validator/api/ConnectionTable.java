package org.nauset.validator.api;

import io.grpc.Attributes;
import io.grpc.Grpc;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ServerChannelRecvByteBufAllocator;
import java.net.SocketAddress;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.nauset.protocol.rate.TokenBucket;
import org.nauset.validator.api.fairness.FairExecutor;

/**
 * Tracks client connections from their acceptance, because gRPC exposes neither their channels nor a limit on them. It
 * sits in the listening channel's pipeline. Connections wait here for their turn, not in the listen backlog, where one
 * address could delay all others.
 */
final class ConnectionTable extends ChannelInboundHandlerAdapter {
    /** Also bounds the evicted connections whose sockets are still open. */
    private static final int MAX_ACCEPTS_PER_ITERATION = 128;

    /** Bounds the CPU time of a connection flood, and gives a handshake one second before the flood can evict it. */
    private static final int MAX_ACCEPTS_PER_SECOND = 4_096;

    private static final long MIN_PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

    private record Endpoints(
            @Nullable SocketAddress local, @Nullable SocketAddress remote) {}

    private final ApiLimits limits;
    private final ApiResources resources;
    private final ServiceExecutors executors;
    private final Map<Endpoints, ClientConnection> connections = new ConcurrentHashMap<>();
    private final TokenBucket acceptRate =
            new TokenBucket(MAX_ACCEPTS_PER_SECOND, MAX_ACCEPTS_PER_ITERATION, System.nanoTime());
    private @Nullable FairExecutor registrationExecutor;

    ConnectionTable(ApiLimits limits, ApiResources resources, ServiceExecutors executors) {
        this.limits = limits;
        this.resources = resources;
        this.executors = executors;
    }

    int getConnectionCount() {
        return connections.size();
    }

    /** Closes each present connection after a random time from minDelay to twice that. Thread-safe. */
    void closeConnections(Duration minDelay) {
        long minDelayMillis = minDelay.toMillis();
        connections
                .values()
                .forEach(connection -> connection.scheduleClose(
                        ThreadLocalRandom.current().nextLong(minDelayMillis, 2 * minDelayMillis + 1)));
    }

    /** Returns null if the call's connection has closed. */
    @Nullable
    ClientConnection findConnection(Attributes callAttributes) {
        return connections.get(new Endpoints(
                callAttributes.get(Grpc.TRANSPORT_ATTR_LOCAL_ADDR),
                callAttributes.get(Grpc.TRANSPORT_ATTR_REMOTE_ADDR)));
    }

    /**
     * By default Netty's epoll transport accepts one connection per iteration of the event loop. On a busy loop that is
     * a few per second, so clients time out in the listen backlog and none gets through.
     */
    @Override
    public void handlerAdded(ChannelHandlerContext context) {
        ServerChannelRecvByteBufAllocator allocator = new ServerChannelRecvByteBufAllocator();
        allocator.respectMaybeMoreData(false).maxMessagesPerRead(MAX_ACCEPTS_PER_ITERATION);
        context.channel().config().setRecvByteBufAllocator(allocator);
        registrationExecutor = executors.createRegistrationExecutor(context.executor());
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        Channel channel = (Channel) message;
        Endpoints endpoints = new Endpoints(channel.localAddress(), channel.remoteAddress());
        ClientConnection connection = new ClientConnection(channel, context.executor(), resources, executors, limits);
        connections.put(endpoints, connection);
        connection.runAtClose(() -> connections.remove(endpoints, connection));
        connection.submitTask(
                Objects.requireNonNull(registrationExecutor),
                () -> connection.registerChannel(() -> context.fireChannelRead(channel)));
        long delayNanos = acceptRate.consumeTokens(1, System.nanoTime());
        if (delayNanos > 0 || !hasFreeDescriptor()) {
            pauseAccepting(context, delayNanos);
        }
    }

    /** gRPC closes only the connections that it knows. */
    @Override
    public void channelInactive(ChannelHandlerContext context) {
        connections.values().forEach(ClientConnection::closeIfUnregistered);
        context.fireChannelInactive();
    }

    private boolean hasFreeDescriptor() {
        return connections.size() < limits.maxConnectionCount() + MAX_ACCEPTS_PER_ITERATION;
    }

    private void pauseAccepting(ChannelHandlerContext context, long delayNanos) {
        context.channel().config().setAutoRead(false);
        Runnable resumption = () -> {
            if (hasFreeDescriptor()) {
                context.channel().config().setAutoRead(true);
            } else {
                pauseAccepting(context, 0);
            }
        };
        var _ = context.executor().schedule(resumption, Math.max(MIN_PAUSE_NANOS, delayNanos), TimeUnit.NANOSECONDS);
    }
}
