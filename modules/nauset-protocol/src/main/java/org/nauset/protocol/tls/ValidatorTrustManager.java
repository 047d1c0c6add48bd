package org.nauset.protocol.tls;

import java.net.Socket;
import java.security.cert.Certificate;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.List;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.X509ExtendedTrustManager;
import org.nauset.protocol.crypto.Ed25519Keys;
import org.nauset.protocol.encoding.SigningContext;
import org.nauset.protocol.genesis.Genesis;
import org.nauset.protocol.genesis.GenesisMember;

/**
 * Trusts only a certificate whose public key a validator of this cluster has endorsed. The TLS handshake proves
 * possession of that key, so host names, issuers and validity dates are ignored.
 */
public final class ValidatorTrustManager extends X509ExtendedTrustManager {
    private static final int ANY_VALIDATOR = -1;

    private final List<GenesisMember> members;
    private final SigningContext context;
    private final int expectedIndex;

    private ValidatorTrustManager(Genesis genesis, SigningContext context, int expectedIndex) {
        this.members = genesis.members();
        this.context = context;
        this.expectedIndex = expectedIndex;
    }

    public static ValidatorTrustManager createForAnyValidator(Genesis genesis, SigningContext context) {
        return new ValidatorTrustManager(genesis, context, ANY_VALIDATOR);
    }

    public static ValidatorTrustManager createForValidator(Genesis genesis, SigningContext context, int expectedIndex) {
        if (expectedIndex < 0 || expectedIndex >= genesis.getValidatorCount()) {
            throw new IllegalArgumentException(
                    "expectedIndex=%s; expected 0 to %s".formatted(expectedIndex, genesis.getValidatorCount() - 1));
        }
        return new ValidatorTrustManager(genesis, context, expectedIndex);
    }

    /**
     * Returns the index that {@code certificate} claims. It is authentic only if a trust manager has accepted the
     * certificate, as for the first peer certificate of an established session.
     *
     * @throws IllegalArgumentException if the certificate carries no endorsement
     */
    public static int getValidatorIndex(Certificate certificate) {
        try {
            return Endorsement.readFrom((X509Certificate) certificate).validatorIndex();
        } catch (CertificateException e) {
            throw new IllegalArgumentException(e.getMessage(), e);
        }
    }

    /** Checks the endorsement of one certificate; a validator also applies it to its own at start-up. */
    public void checkCertificate(X509Certificate certificate) throws CertificateException {
        Endorsement endorsement = Endorsement.readFrom(certificate);
        int validatorIndex = endorsement.validatorIndex();
        if (validatorIndex >= members.size()) {
            throw new CertificateException("the certificate has validatorIndex=%s; expected below validatorCount=%s"
                    .formatted(validatorIndex, members.size()));
        }
        if (expectedIndex != ANY_VALIDATOR && validatorIndex != expectedIndex) {
            throw new CertificateException(
                    "the certificate has validatorIndex=%s; expected %s".formatted(validatorIndex, expectedIndex));
        }
        byte[] message = Endorsement.createMessage(context, validatorIndex, certificate.getPublicKey());
        byte[] validatorKey = members.get(validatorIndex).validatorPublicKey().toByteArray();
        if (!Ed25519Keys.decodeVerifyingKey(validatorKey)
                .verify(message, endorsement.signature().toByteArray())) {
            throw new CertificateException(
                    "the certificate is not endorsed by validatorIndex=%s of clusterId=%s; it may have been made for another cluster's genesis file, or the genesis file was edited"
                            .formatted(validatorIndex, context.clusterId()));
        }
    }

    @Override
    public void checkClientTrusted(X509Certificate[] chain, String authType) throws CertificateException {
        checkChain(chain);
    }

    @Override
    public void checkClientTrusted(X509Certificate[] chain, String authType, Socket socket)
            throws CertificateException {
        checkChain(chain);
    }

    @Override
    public void checkClientTrusted(X509Certificate[] chain, String authType, SSLEngine engine)
            throws CertificateException {
        checkChain(chain);
    }

    @Override
    public void checkServerTrusted(X509Certificate[] chain, String authType) throws CertificateException {
        checkChain(chain);
    }

    @Override
    public void checkServerTrusted(X509Certificate[] chain, String authType, Socket socket)
            throws CertificateException {
        checkChain(chain);
    }

    @Override
    public void checkServerTrusted(X509Certificate[] chain, String authType, SSLEngine engine)
            throws CertificateException {
        checkChain(chain);
    }

    @Override
    public X509Certificate[] getAcceptedIssuers() {
        return new X509Certificate[0];
    }

    private void checkChain(X509Certificate[] chain) throws CertificateException {
        if (chain.length != 1) {
            throw new CertificateException("certificateCount=%s; expected 1".formatted(chain.length));
        }
        checkCertificate(chain[0]);
    }
}
