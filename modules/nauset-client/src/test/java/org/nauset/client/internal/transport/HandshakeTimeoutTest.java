package org.nauset.client.internal.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslProvider;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLException;
import org.junit.jupiter.api.Test;
import org.nauset.client.internal.routing.GatewayConnection;

class HandshakeTimeoutTest {
    /** Like gRPC, it adds a TLS handler with the default timeout of 10 s to a connected channel. */
    @Test
    void keepsAHandshakeForAsLongAsAValidatorMayQueueIt() throws SSLException {
        EmbeddedChannel channel = new EmbeddedChannel();
        channel.freezeTime();
        FrameGuard.guardChannel(channel);
        SslHandler tls = SslContextBuilder.forClient()
                .sslProvider(SslProvider.OPENSSL)
                .build()
                .newHandler(channel.alloc());
        channel.pipeline().addLast(tls);

        channel.advanceTimeBy(GatewayConnection.HANDSHAKE_TIMEOUT_MILLIS - 1, TimeUnit.MILLISECONDS);
        channel.runScheduledPendingTasks();
        assertThat(tls.handshakeFuture().isDone()).isFalse();

        channel.advanceTimeBy(1, TimeUnit.MILLISECONDS);
        channel.runScheduledPendingTasks();
        assertThat(tls.handshakeFuture().isDone()).isTrue();
        channel.releaseOutbound();
    }
}
