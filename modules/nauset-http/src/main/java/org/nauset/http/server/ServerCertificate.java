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
import java.util.Objects;
import javax.net.ssl.SSLException;
import org.eclipse.jetty.util.ssl.SslContextFactory;
import org.nauset.protocol.file.ConfigException;
import org.nauset.protocol.file.TextFiles;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The listener's certificate chain and private key, which follow their files. For one thread. */
public final class ServerCertificate {
    private static final Logger LOGGER = LoggerFactory.getLogger(ServerCertificate.class);
    private static final int MAX_FILE_BYTES = 1 << 20;

    private record PemTexts(String chain, String key) {}

    private record Identity(PemTexts texts, JdkSslContext context, Instant expiry) {}

    private final Path certificateFile;
    private final Path keyFile;
    private final SslContextFactory.Server tlsFactory = new SslContextFactory.Server();
    private Identity identity;
    private String loggedError = "";

    public ServerCertificate(Path certificateFile, Path keyFile, Instant now) {
        this.certificateFile = certificateFile;
        this.keyFile = keyFile;
        identity = parseIdentity(readFiles(), now);
        tlsFactory.setSslContext(identity.context().context());
    }

    SslContextFactory.Server getTlsFactory() {
        return tlsFactory;
    }

    /**
     * Serves the files' content to new connections if it is valid. A renewal replaces the two files one after the other, so
     * invalid content is no failure.
     *
     * @throws ConfigException if the served certificate has expired, so that the process ends and a standby takes the journal
     */
    public void reloadFiles(Instant now) throws Exception {
        try {
            PemTexts texts = readFiles();
            if (!texts.equals(identity.texts())) {
                identity = parseIdentity(texts, now);
                tlsFactory.reload(
                        factory -> factory.setSslContext(identity.context().context()));
                LOGGER.info(
                        "Serving the renewed tls_certificate={} with not_after={}", certificateFile, identity.expiry());
            }
            loggedError = "";
        } catch (ConfigException exception) {
            if (!loggedError.equals(exception.getMessage())) {
                loggedError = String.valueOf(exception.getMessage());
                LOGGER.warn("Keeping the certificate with not_after={}: {}", identity.expiry(), loggedError);
            }
        }
        checkExpiry(identity.expiry(), now);
    }

    private PemTexts readFiles() {
        return new PemTexts(
                TextFiles.readText(certificateFile, MAX_FILE_BYTES), TextFiles.readText(keyFile, MAX_FILE_BYTES));
    }

    private Identity parseIdentity(PemTexts texts, Instant now) {
        try {
            JdkSslContext context =
                    (JdkSslContext) SslContextBuilder.forServer(openText(texts.chain()), openText(texts.key()))
                            .sslProvider(SslProvider.JDK)
                            .build();
            Instant expiry = runHandshake(context).getNotAfter().toInstant();
            checkExpiry(expiry, now);
            return new Identity(texts, context, expiry);
        } catch (SSLException | IllegalArgumentException exception) {
            throw new ConfigException(
                    "tls_certificate=" + certificateFile + " or tls_key=" + keyFile + " is invalid", exception);
        }
    }

    private void checkExpiry(Instant expiry, Instant now) {
        if (now.isAfter(expiry)) {
            throw new ConfigException("tls_certificate=" + certificateFile + " has expired: not_after=" + expiry);
        }
    }

    private static InputStream openText(String text) {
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
