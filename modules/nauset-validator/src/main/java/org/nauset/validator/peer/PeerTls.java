package org.nauset.validator.peer;

import io.netty.channel.Channel;
import io.netty.handler.ssl.ApplicationProtocolConfig;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslProvider;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Executor;
import javax.net.ssl.SSLException;
import javax.net.ssl.X509ExtendedKeyManager;
import javax.net.ssl.X509ExtendedTrustManager;
import org.nauset.consensus.message.PeerVersion;

/** Creates the handlers for mutual TLS 1.3 between validators. Thread-safe. */
final class PeerTls {
    private static final List<PeerVersion> VERSIONS_NEWEST_FIRST =
            List.copyOf(EnumSet.range(PeerVersion.OLDEST, PeerVersion.NEWEST)).reversed();

    private final SslContext serverContext;
    private final SslContext clientContext;
    private final Executor handshakeExecutor;

    /** @param handshakeExecutor runs the public-key operations, which would delay units on an event loop */
    PeerTls(X509ExtendedKeyManager keyManager, X509ExtendedTrustManager trustManager, Executor handshakeExecutor) {
        this.serverContext =
                buildContext(SslContextBuilder.forServer(keyManager).clientAuth(ClientAuth.REQUIRE), trustManager);
        this.clientContext = buildContext(SslContextBuilder.forClient().keyManager(keyManager), trustManager);
        this.handshakeExecutor = handshakeExecutor;
    }

    SslHandler createHandler(Channel channel, boolean isClient) {
        // A process that resumes from a freeze accepts thousands of connections that their dialers have abandoned.
        Executor executor = task -> handshakeExecutor.execute(() -> {
            if (channel.isOpen()) {
                task.run();
            }
        });
        SslHandler handler = (isClient ? clientContext : serverContext).newHandler(channel.alloc(), executor);
        // PeerConnection.HANDSHAKE_TIMEOUT covers the TLS handshake and the Hello exchange.
        handler.setHandshakeTimeoutMillis(0);
        return handler;
    }

    /** Returns NOT_CONNECTED if ALPN has found no version that both ends implement. */
    static PeerVersion getNegotiatedVersion(SslHandler handler) {
        return VERSIONS_NEWEST_FIRST.stream()
                .filter(version -> formatProtocolName(version).equals(handler.applicationProtocol()))
                .findFirst()
                .orElse(PeerVersion.NOT_CONNECTED);
    }

    private static String formatProtocolName(PeerVersion version) {
        return "nauset-peer/" + version.name().toLowerCase(Locale.ROOT);
    }

    private static SslContext buildContext(SslContextBuilder builder, X509ExtendedTrustManager trustManager) {
        try {
            return builder.trustManager(trustManager)
                    .endpointIdentificationAlgorithm(null)
                    .sslProvider(SslProvider.OPENSSL)
                    .protocols("TLSv1.3")
                    .ciphers(List.of("TLS_AES_128_GCM_SHA256"))
                    .applicationProtocolConfig(new ApplicationProtocolConfig(
                            ApplicationProtocolConfig.Protocol.ALPN,
                            ApplicationProtocolConfig.SelectorFailureBehavior.NO_ADVERTISE,
                            ApplicationProtocolConfig.SelectedListenerFailureBehavior.ACCEPT,
                            VERSIONS_NEWEST_FIRST.stream()
                                    .map(PeerTls::formatProtocolName)
                                    .toList()))
                    // No dialer resumes a session.
                    .sessionCacheSize(1)
                    .build();
        } catch (SSLException exception) {
            throw new IllegalStateException("cannot create the TLS context for peers", exception);
        }
    }
}
