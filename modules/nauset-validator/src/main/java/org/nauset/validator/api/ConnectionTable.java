package org.nauset.validator.api;

import io.grpc.Attributes;
import io.grpc.Grpc;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ServerChannelRecvByteBufAllocator;
import java.net.SocketAddress;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.nauset.protocol.api.Caller;

/**
 * Tracks client connections from their acceptance, because gRPC exposes neither their channels nor a limit on them. It
 * sits in the listening channel's pipeline. At the limit, a new connection evicts the oldest unauthenticated one.
 */
@ChannelHandler.Sharable
final class ConnectionTable extends ChannelInboundHandlerAdapter {
    /** Their handshakes take about 100 ms of the event loops, which is as long as other clients should wait for them. */
    private static final int MAX_ACCEPTS_PER_ITERATION = 128;

    private record Endpoints(
            @Nullable SocketAddress local, @Nullable SocketAddress remote) {}

    private final int maxConnectionCount;
    private final Duration authenticationTimeout;
    private final KeyedCounter<Caller> connectionCounts = new KeyedCounter<>(ApiLimits.MAX_CONNECTIONS_PER_CALLER);
    private final Map<Endpoints, ClientConnection> connections = new ConcurrentHashMap<>();

    /** The timeout of each unauthenticated connection, oldest first. Guarded by the monitor of this object. */
    private final LinkedHashMap<Channel, Future<?>> authenticationTimers = new LinkedHashMap<>();

    ConnectionTable(int maxConnectionCount, Duration authenticationTimeout) {
        this.maxConnectionCount = maxConnectionCount;
        this.authenticationTimeout = authenticationTimeout;
    }

    int getConnectionCount() {
        return connections.size();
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
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        Channel channel = (Channel) message;
        if (connections.size() >= maxConnectionCount && !evictUnauthenticated()) {
            // The channel is not registered with an event loop yet, so close() is unavailable.
            channel.unsafe().closeForcibly();
            return;
        }
        Endpoints endpoints = new Endpoints(channel.localAddress(), channel.remoteAddress());
        ClientConnection connection = new ClientConnection(channel, connectionCounts, () -> cancelTimer(channel));
        connections.put(endpoints, connection);
        synchronized (this) {
            authenticationTimers.put(
                    channel,
                    context.executor()
                            .schedule(
                                    () -> ClientConnection.closeChannel(channel),
                                    authenticationTimeout.toMillis(),
                                    TimeUnit.MILLISECONDS));
        }
        context.fireChannelRead(channel);
        var _ = channel.closeFuture().addListener(future -> {
            connections.remove(endpoints, connection);
            cancelTimer(channel);
        });
    }

    private synchronized boolean evictUnauthenticated() {
        Map.Entry<Channel, Future<?>> oldest = authenticationTimers.pollFirstEntry();
        if (oldest == null) {
            return false;
        }
        oldest.getValue().cancel(false);
        ClientConnection.closeChannel(oldest.getKey());
        return true;
    }

    private synchronized void cancelTimer(Channel channel) {
        Future<?> timer = authenticationTimers.remove(channel);
        if (timer != null) {
            timer.cancel(false);
        }
    }
}
