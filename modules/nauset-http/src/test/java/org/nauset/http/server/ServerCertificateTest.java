package org.nauset.http.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.handler.ssl.util.InsecureTrustManagerFactory;
import java.io.IOException;
import java.net.InetAddress;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.security.cert.Certificate;
import java.time.Instant;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;
import org.eclipse.jetty.server.handler.DefaultHandler;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.nauset.protocol.encoding.SampleValues;
import org.nauset.protocol.file.NetworkAddress;
import org.nauset.protocol.tls.TlsIdentity;

class ServerCertificateTest {
    private static final Instant VALID_TIME = Instant.parse("2027-01-01T00:00:00Z");

    @TempDir
    Path directory;

    @BeforeEach
    void writeFiles() throws IOException {
        TlsIdentity.generate(SampleValues.CONTEXT, 0, SampleValues.GATEWAY_KEY).write(directory.resolve("first.pem"));
        TlsIdentity.generate(SampleValues.CONTEXT, 0, SampleValues.GATEWAY_KEY).write(directory.resolve("second.pem"));
        copyFile("first.pem", "chain.pem");
        copyFile("first.pem", "key.pem");
    }

    @Test
    void servesARenewedCertificateOnceBothFilesAreReplaced() throws Exception {
        ServerCertificate certificate = loadCertificate(VALID_TIME);
        try (HttpServer server = new HttpServer(NetworkAddress.parse("127.0.0.1:0"), certificate, 64)) {
            server.startServing(new DefaultHandler());
            Certificate first = fetchCertificate(server);
            Files.delete(directory.resolve("chain.pem"));
            certificate.reloadFiles(VALID_TIME);
            Files.writeString(directory.resolve("chain.pem"), "-----BEGIN CERTIFICATE-----");
            certificate.reloadFiles(VALID_TIME);
            copyFile("second.pem", "chain.pem");
            certificate.reloadFiles(VALID_TIME);
            assertThat(fetchCertificate(server)).isEqualTo(first);

            copyFile("second.pem", "key.pem");
            certificate.reloadFiles(VALID_TIME);
            assertThat(fetchCertificate(server)).isNotEqualTo(first);
        }
    }

    @Test
    void idleConnectionEndsWithAnEncryptedRefusal() throws Exception {
        // With one connection, none is persistent, so the idle timeout is the short one.
        try (HttpServer server = new HttpServer(NetworkAddress.parse("127.0.0.1:0"), loadCertificate(VALID_TIME), 1)) {
            server.startServing(new DefaultHandler());
            try (SSLSocket socket = openSocket(server)) {
                assertThat(new String(socket.getInputStream().readAllBytes(), StandardCharsets.UTF_8))
                        .startsWith("HTTP/1.1 503 ");
            }
        }
    }

    @Test
    void expiredCertificateFailsTheStartAndEndsTheService() {
        assertThatThrownBy(() -> loadCertificate(Instant.MAX)).hasMessageContaining("chain.pem has expired");
        ServerCertificate certificate = loadCertificate(VALID_TIME);
        assertThatThrownBy(() -> certificate.reloadFiles(Instant.MAX)).hasMessageContaining("chain.pem has expired");
    }

    @Test
    void refusesACertificateThatIsNotYetValid() {
        assertThatThrownBy(() -> loadCertificate(Instant.MIN)).hasMessageContaining("chain.pem is not yet valid");
    }

    @Test
    void rejectsAKeyThatDoesNotMatchItsCertificate() throws IOException {
        copyFile("second.pem", "key.pem");
        assertThatThrownBy(() -> loadCertificate(VALID_TIME)).hasMessageContaining("key.pem fails a handshake");
    }

    private ServerCertificate loadCertificate(Instant now) {
        return new ServerCertificate(directory.resolve("chain.pem"), directory.resolve("key.pem"), null, now);
    }

    private void copyFile(String sourceName, String targetName) throws IOException {
        Files.copy(directory.resolve(sourceName), directory.resolve(targetName), StandardCopyOption.REPLACE_EXISTING);
    }

    private static SSLSocket openSocket(HttpServer server) throws Exception {
        SSLContext context = SSLContext.getInstance("TLS");
        context.init(null, InsecureTrustManagerFactory.INSTANCE.getTrustManagers(), null);
        return (SSLSocket) context.getSocketFactory()
                .createSocket(
                        InetAddress.getLoopbackAddress(),
                        URI.create(server.getUrl()).getPort());
    }

    private static Certificate fetchCertificate(HttpServer server) throws Exception {
        try (SSLSocket socket = openSocket(server)) {
            return socket.getSession().getPeerCertificates()[0];
        }
    }
}
