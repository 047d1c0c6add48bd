package org.nauset.validator.peer;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.ServerChannel;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.nauset.protocol.file.ConfigException;
import org.nauset.protocol.file.NetworkAddress;

/** Netty's epoll transport on Linux, and its NIO transport on development machines with other systems. */
public final class SocketTransport {
    private static final long SHUTDOWN_TIMEOUT_SECONDS = 2;

    private SocketTransport() {}

    public static EventLoopGroup createEventLoops(int threadCount, ThreadFactory threadFactory) {
        return new MultiThreadIoEventLoopGroup(
                threadCount,
                threadFactory,
                Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory());
    }

    /** Closes their channels and waits for their threads. */
    public static void stopEventLoops(EventLoopGroup eventLoops) {
        eventLoops
                .shutdownGracefully(0, SHUTDOWN_TIMEOUT_SECONDS, TimeUnit.SECONDS)
                .awaitUninterruptibly();
    }

    public static Class<? extends ServerChannel> getServerChannelType() {
        return Epoll.isAvailable() ? EpollServerSocketChannel.class : NioServerSocketChannel.class;
    }

    static Class<? extends Channel> getChannelType() {
        return Epoll.isAvailable() ? EpollSocketChannel.class : NioSocketChannel.class;
    }

    /**
     * Returns the listening channel. Close it before the event loops stop, which could not register a connection.
     *
     * @throws ConfigException if address, the value of configKey, cannot be bound
     */
    public static Channel bindAddress(
            String configKey,
            NetworkAddress address,
            EventLoopGroup eventLoops,
            ConnectionLimiter limiter,
            Consumer<Channel> initializer) {
        ChannelFuture result = new ServerBootstrap()
                .group(eventLoops)
                .channel(getServerChannelType())
                .option(ChannelOption.SO_REUSEADDR, true)
                .handler(limiter)
                .childHandler(createInitializer(initializer))
                .bind(address.resolveAddress())
                .awaitUninterruptibly();
        if (!result.isSuccess()) {
            throw new ConfigException("cannot listen on %s=%s: %s".formatted(configKey, address, result.cause()));
        }
        return result.channel();
    }

    static ChannelHandler createInitializer(Consumer<Channel> initializer) {
        return new ChannelInitializer<Channel>() {
            @Override
            protected void initChannel(Channel channel) {
                initializer.accept(channel);
            }
        };
    }

    /** The kernel's smoothed estimate for an open channel, or 0 with the NIO transport. Call it on the channel's event loop. */
    static long readRoundTripMillis(Channel channel) {
        return channel instanceof EpollSocketChannel socket
                ? TimeUnit.MICROSECONDS.toMillis(socket.tcpInfo().rtt())
                : 0;
    }

    /** Bypasses the channel's handlers: SslHandler would wait for a stalled peer to accept its close_notify. */
    static void closeSocket(Channel channel) {
        executeTask(channel, () -> {
            ChannelHandlerContext socketContext = channel.pipeline().firstContext();
            if (socketContext != null) {
                var _ = socketContext.close();
            }
        });
    }

    static void executeTask(Channel channel, Runnable task) {
        try {
            channel.eventLoop().execute(task);
        } catch (RejectedExecutionException exception) {
            // The event loop has shut down, which closed the channel.
        }
    }
}
