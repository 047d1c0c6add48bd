package org.nauset.validator.api;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.nauset.validator.peer.SocketTransport;

final class ConnectionTableTest {
    private static final int CONNECTION_COUNT = 40;

    @AutoClose
    private final ApiFixture fixture = new ApiFixture();

    @AutoClose
    private final ServiceExecutors executors = new ServiceExecutors(0.5, fixture.failures::add);

    @Test
    void acceptsAllWaitingConnectionsInOneIteration() throws Exception {
        ApiLimits limits = ApiLimits.createDefaults(ApiLimits.DEFAULT_MAX_CONNECTION_COUNT);
        ConnectionTable table = new ConnectionTable(limits, new ApiResources(fixture.context, limits), executors);
        EventLoopGroup eventLoops =
                SocketTransport.createEventLoops(1, Thread.ofPlatform().factory());
        CompletableFuture<Void> connected = new CompletableFuture<>();
        CompletableFuture<Integer> firstBatchCount = new CompletableFuture<>();
        List<Socket> sockets = new ArrayList<>();
        try {
            Channel listener = new ServerBootstrap()
                    .group(eventLoops)
                    .channel(SocketTransport.getServerChannelType())
                    .handler(table)
                    .childHandler(new ChannelInitializer<>() {
                        @Override
                        protected void initChannel(Channel channel) {}
                    })
                    .bind(InetAddress.getLoopbackAddress(), 0)
                    .sync()
                    .channel();
            listener.pipeline().addFirst(new ChannelInboundHandlerAdapter() {
                @Override
                public void channelReadComplete(ChannelHandlerContext context) {
                    firstBatchCount.complete(table.getConnectionCount());
                }
            });
            CompletableFuture<Void> blocked = new CompletableFuture<>();
            eventLoops.execute(() -> {
                blocked.complete(null);
                connected.join();
            });
            blocked.join();
            while (sockets.size() < CONNECTION_COUNT) {
                sockets.add(new Socket(
                        InetAddress.getLoopbackAddress(), ((InetSocketAddress) listener.localAddress()).getPort()));
            }
            connected.complete(null);

            assertThat(firstBatchCount.get(1, TimeUnit.MINUTES)).isEqualTo(CONNECTION_COUNT);
        } finally {
            connected.complete(null);
            for (Socket socket : sockets) {
                socket.close();
            }
            SocketTransport.stopEventLoops(eventLoops);
        }
    }
}
