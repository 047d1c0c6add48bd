package org.nauset.protocol.tls;

import java.net.Socket;
import java.security.cert.Certificate;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.function.IntFunction;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.X509ExtendedTrustManager;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.SigningContext;
import org.nauset.protocol.genesis.Member;

/**
 * Trusts only a certificate whose public key a validator of this cluster has endorsed. The TLS handshake proves
 * possession of that key, so host names, issuers and validity dates are ignored.
 */
public final class ValidatorTrustManager extends X509ExtendedTrustManager {
    private static final int ANY_VALIDATOR = -1;

    private final SigningContext context;
    private final IntFunction<List<Bytes>> validatorKeys;
    private final int expectedIndex;

    private ValidatorTrustManager(SigningContext context, IntFunction<List<Bytes>> validatorKeys, int expectedIndex) {
        this.context = context;
        this.validatorKeys = validatorKeys;
        this.expectedIndex = expectedIndex;
    }

    /** @param validatorKeys by member index, the public keys that may endorse a certificate now; thread-safe */
    public static ValidatorTrustManager createForAnyValidator(
            SigningContext context, IntFunction<List<Bytes>> validatorKeys) {
        return new ValidatorTrustManager(context, validatorKeys, ANY_VALIDATOR);
    }

    public static ValidatorTrustManager createForValidator(
            SigningContext context, int expectedIndex, Bytes validatorPublicKey) {
        return new ValidatorTrustManager(context, index -> List.of(validatorPublicKey), expectedIndex);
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

    /** Returns the first of the validator's public keys that endorses certificate. */
    public Bytes checkCertificate(X509Certificate certificate) throws CertificateException {
        Endorsement endorsement = Endorsement.readFrom(certificate);
        int validatorIndex = endorsement.validatorIndex();
        if (expectedIndex != ANY_VALIDATOR && validatorIndex != expectedIndex) {
            throw new CertificateException("the certificate has validatorIndex=%s; expected %s"
                    .formatted(describeIndex(validatorIndex), describeIndex(expectedIndex)));
        }
        List<Bytes> publicKeys = validatorKeys.apply(validatorIndex);
        if (publicKeys.isEmpty()) {
            throw new CertificateException(
                    "the certificate has validatorIndex=%s; expected the index of a member".formatted(validatorIndex));
        }
        for (Bytes publicKey : publicKeys) {
            if (endorsement.isSignedBy(context, certificate.getPublicKey(), publicKey)) {
                return publicKey;
            }
        }
        if (validatorIndex == Member.OBSERVER_INDEX) {
            throw new CertificateException(
                    "the certificate is not endorsed by observer_public_key for clusterId=" + context.clusterId());
        }
        // Clients truncate the message after 300 characters.
        throw new CertificateException(
                "the certificate is not endorsed by validatorIndex=%s of clusterId=%s; it may be for another cluster's genesis file, the genesis file was edited, or epoch_file lacks a key replacement (see `nauset reconfigure status --export-epochs`)"
                        .formatted(validatorIndex, context.clusterId()));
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

    private static String describeIndex(int index) {
        return index == Member.OBSERVER_INDEX ? "observer" : Integer.toString(index);
    }

    private void checkChain(X509Certificate[] chain) throws CertificateException {
        if (chain.length != 1) {
            throw new CertificateException("certificateCount=%s; expected 1".formatted(chain.length));
        }
        checkCertificate(chain[0]);
    }
}
