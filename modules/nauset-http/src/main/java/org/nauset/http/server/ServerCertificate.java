package org.nauset.http.server;

import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslProvider;
import io.netty.handler.ssl.util.InsecureTrustManagerFactory;
import java.io.ByteArrayInputStream;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import javax.net.ssl.SSLException;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.util.ssl.SslContextFactory;
import org.jspecify.annotations.Nullable;
import org.nauset.protocol.file.ConfigException;
import org.nauset.protocol.file.TextFiles;

/** The listener's certificate chain and private key, and the issuers of its callers' certificates, which follow their files. */
public final class ServerCertificate {
    private static final int MAX_FILE_BYTES = 1 << 20;

    private record Identity(JdkSslContext context, Instant expiry) {}

    private final Path certificateFile;
    private final Path keyFile;
    private final @Nullable ClientAuthorities clientAuthorities;
    private final SslContextFactory.Server tlsFactory = new SslContextFactory.Server();
    private final ReloadedValue<Identity> identity;

    /** @param clientAuthorityFile if null, callers need no certificate */
    public ServerCertificate(Path certificateFile, Path keyFile, @Nullable Path clientAuthorityFile, Instant now) {
        this.certificateFile = certificateFile;
        this.keyFile = keyFile;
        clientAuthorities = clientAuthorityFile == null ? null : new ClientAuthorities(clientAuthorityFile, now);
        identity = new ReloadedValue<>(
                "tls_certificate",
                () -> List.of(
                        TextFiles.readText(certificateFile, MAX_FILE_BYTES),
                        TextFiles.readText(keyFile, MAX_FILE_BYTES)),
                (texts, time) -> parseIdentity(texts.get(0), texts.get(1), time),
                now);
        tlsFactory.setSslContext(identity.getValue().context().context());
        // Probes have no certificate, so the handshake cannot require one.
        tlsFactory.setWantClientAuth(clientAuthorities != null);
    }

    SslContextFactory.Server getTlsFactory() {
        return tlsFactory;
    }

    /** Returns why the request's client certificate is refused, or null. */
    @Nullable
    String findRefusal(Request request) {
        return clientAuthorities == null
                ? null
                : clientAuthorities.findRefusal(request.getConnectionMetaData()
                        .getConnection()
                        .getEndPoint()
                        .getSslSessionData());
    }

    /**
     * Serves the files' content to new connections if it is valid. For one thread.
     *
     * @throws ConfigException if the served certificate has expired, so that the process ends and a standby takes the journal
     */
    public void reloadFiles(Instant now) throws Exception {
        if (clientAuthorities != null) {
            clientAuthorities.reloadFile(now);
        }
        if (identity.reloadFiles(now)) {
            tlsFactory.reload(factory ->
                    factory.setSslContext(identity.getValue().context().context()));
        }
        checkExpiry(identity.getValue().expiry(), now);
    }

    private Identity parseIdentity(String chain, String key, Instant now) {
        try {
            SslContextBuilder builder =
                    SslContextBuilder.forServer(openText(chain), openText(key)).sslProvider(SslProvider.JDK);
            if (clientAuthorities != null) {
                builder.trustManager(clientAuthorities);
            }
            JdkSslContext context = (JdkSslContext) builder.build();
            X509Certificate certificate = runHandshake(context);
            Instant start = certificate.getNotBefore().toInstant();
            if (now.isBefore(start)) {
                throw new ConfigException(
                        "tls_certificate=" + certificateFile + " is not yet valid: not_before=" + start);
            }
            Instant expiry = certificate.getNotAfter().toInstant();
            checkExpiry(expiry, now);
            return new Identity(context, expiry);
        } catch (SSLException | IllegalArgumentException exception) {
            throw new ConfigException(
                    "tls_certificate=" + certificateFile + " or tls_key=" + keyFile + " is invalid: "
                            + exception.getMessage(),
                    exception);
        }
    }

    private void checkExpiry(Instant expiry, Instant now) {
        if (now.isAfter(expiry)) {
            throw new ConfigException("tls_certificate=" + certificateFile + " has expired: not_after=" + expiry);
        }
    }

    static InputStream openText(String text) {
        return new ByteArrayInputStream(text.getBytes(StandardCharsets.UTF_8));
    }

    /** Only a handshake shows whether the key belongs to the certificate. It runs in memory, so it needs no trust. */
    private X509Certificate runHandshake(SslContext serverContext) throws SSLException {
        SslContext clientContext = SslContextBuilder.forClient()
                .sslProvider(SslProvider.JDK)
                .trustManager(InsecureTrustManagerFactory.INSTANCE)
                .build();
        EmbeddedChannel server = new EmbeddedChannel(serverContext.newHandler(ByteBufAllocator.DEFAULT));
        EmbeddedChannel client = new EmbeddedChannel(clientContext.newHandler(ByteBufAllocator.DEFAULT));
        try {
            while (!client.outboundMessages().isEmpty()) {
                server.writeInbound(client.<Object>readOutbound());
                while (!server.outboundMessages().isEmpty()) {
                    client.writeInbound(server.<Object>readOutbound());
                }
            }
            return (X509Certificate) client.pipeline()
                    .get(SslHandler.class)
                    .engine()
                    .getSession()
                    .getPeerCertificates()[0];
        } catch (DecoderException exception) {
            throw new ConfigException(
                    "tls_key=" + keyFile + " fails a handshake with tls_certificate=" + certificateFile,
                    Objects.requireNonNullElse(exception.getCause(), exception));
        } finally {
            server.finishAndReleaseAll();
            client.finishAndReleaseAll();
        }
    }
}
