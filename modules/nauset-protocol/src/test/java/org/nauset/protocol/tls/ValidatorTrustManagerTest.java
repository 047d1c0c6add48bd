package org.nauset.protocol.tls;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.Random;
import java.util.concurrent.FutureTask;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLServerSocket;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.TrustManager;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.nauset.protocol.crypto.Ed25519Keys;
import org.nauset.protocol.crypto.SigningKey;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.encoding.SigningContext;
import org.nauset.protocol.genesis.DealtCluster;

class ValidatorTrustManagerTest {
    private final DealtCluster cluster = DealtCluster.dealLocalCluster(4, 0, new Random(1));
    private final SigningContext context = cluster.genesis().computeSigningContext();
    private final ValidatorTrustManager anyValidator = ValidatorTrustManager.createForAnyValidator(
            context, index -> index < 4 ? List.of(getPublicKey(index)) : List.of());

    @Test
    @Timeout(60)
    void authenticatesBothSidesOfAHandshake(@TempDir Path directory) throws Exception {
        Path file = directory.resolve("tls.pem");
        generateIdentity(context, 1, 1).write(file);
        SSLContext serverContext = createSslContext(TlsIdentity.read(file), anyValidator);
        SSLContext clientContext = createSslContext(
                generateIdentity(context, 2, 2), ValidatorTrustManager.createForValidator(context, 1, getPublicKey(1)));
        InetAddress loopback = InetAddress.getLoopbackAddress();
        try (SSLServerSocket listener =
                        (SSLServerSocket) serverContext.getServerSocketFactory().createServerSocket(0, 1, loopback);
                SSLSocket client =
                        (SSLSocket) clientContext.getSocketFactory().createSocket(loopback, listener.getLocalPort());
                SSLSocket server = (SSLSocket) listener.accept()) {
            server.setNeedClientAuth(true);
            FutureTask<Integer> clientIndex = new FutureTask<>(() -> getPeerIndex(server));
            new Thread(clientIndex).start();
            assertThat(getPeerIndex(client)).isEqualTo(1);
            assertThat(clientIndex.get()).isEqualTo(2);
        }
    }

    @Test
    void rejectsAnotherValidatorThanTheExpectedOne() {
        assertThatThrownBy(() -> ValidatorTrustManager.createForValidator(context, 1, getPublicKey(1))
                        .checkCertificate(generateIdentity(context, 2, 2).getCertificate()))
                .hasMessageContaining("validatorIndex=2; expected 1");
    }

    @Test
    void rejectsAnEndorsementByAnotherKeyOrForAnotherCluster() {
        assertThatThrownBy(() -> anyValidator.checkCertificate(
                        generateIdentity(context, 1, 2).getCertificate()))
                .hasMessageContainingAll("not endorsed", "epoch_file");
        assertThatThrownBy(() -> anyValidator.checkCertificate(
                        generateIdentity(context, 4, 2).getCertificate()))
                .hasMessageContaining("validatorIndex=4");
        SigningContext otherContext = new SigningContext(Digest.ZERO, 0);
        assertThatThrownBy(() -> anyValidator.checkCertificate(
                        generateIdentity(otherContext, 1, 1).getCertificate()))
                .hasMessageContaining("not endorsed");
    }

    @Test
    void namesAFileThatIsNoIdentity(@TempDir Path directory) throws IOException {
        Path file = Files.writeString(directory.resolve("tls.pem"), "text");
        assertThatThrownBy(() -> TlsIdentity.read(file)).hasMessageContainingAll("tls.pem", "PRIVATE KEY");
    }

    @Test
    void acceptsEachEndorsingKeyAndNoOther() throws Exception {
        X509Certificate certificate =
                TlsIdentity.generate(context, 1, List.of(getKey(1), getKey(2))).getCertificate();
        for (int keyIndex : List.of(1, 2)) {
            assertThat(ValidatorTrustManager.createForAnyValidator(
                                    context, index -> List.of(getPublicKey(3), getPublicKey(keyIndex), getPublicKey(1)))
                            .checkCertificate(certificate))
                    .isEqualTo(getPublicKey(keyIndex));
        }
        assertThatThrownBy(() -> ValidatorTrustManager.createForValidator(context, 1, getPublicKey(3))
                        .checkCertificate(certificate))
                .hasMessageContaining("not endorsed");
    }

    private Bytes getPublicKey(int validatorIndex) {
        return cluster.genesis().members().get(validatorIndex).validatorPublicKey();
    }

    private SigningKey getKey(int validatorIndex) {
        return Ed25519Keys.createSigningKey(
                cluster.memberSecrets().get(validatorIndex).validatorSeed().toByteArray());
    }

    private TlsIdentity generateIdentity(SigningContext signingContext, int claimedIndex, int signerIndex) {
        return TlsIdentity.generate(signingContext, claimedIndex, getKey(signerIndex));
    }

    private static SSLContext createSslContext(TlsIdentity identity, TrustManager trustManager)
            throws GeneralSecurityException {
        SSLContext sslContext = SSLContext.getInstance("TLSv1.3");
        sslContext.init(new KeyManager[] {identity.createKeyManager()}, new TrustManager[] {trustManager}, null);
        return sslContext;
    }

    private static int getPeerIndex(SSLSocket socket) throws IOException {
        socket.startHandshake();
        return ValidatorTrustManager.getValidatorIndex(socket.getSession().getPeerCertificates()[0]);
    }
}
