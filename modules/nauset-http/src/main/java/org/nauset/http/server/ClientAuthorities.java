package org.nauset.http.server;

import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CRL;
import java.security.cert.Certificate;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.net.ssl.SSLSession;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509TrustManager;
import org.eclipse.jetty.io.EndPoint.SslSessionData;
import org.jspecify.annotations.Nullable;
import org.nauset.protocol.file.ConfigException;

/** The issuers of the callers' certificates and their revocation lists, which follow their PEM file. Thread-safe, except for reloading. */
final class ClientAuthorities implements X509TrustManager {
    /** About 230,000 revoked certificates. */
    private static final int MAX_FILE_BYTES = 16 << 20;

    private static final String VERIFIER_KEY = "nauset.verifier";

    private static final Pattern REVOCATION_LIST =
            Pattern.compile("(?s)-----BEGIN X509 CRL-----.*?-----END X509 CRL-----");

    /** The operator vouches for the file, so a list counts whatever its signature and its dates. */
    private static final class Verifier {
        /** Sessions hold this, so that they retain no replaced lists. */
        final Object identity = new Object();

        final X509TrustManager issuers;
        final List<CRL> revocationLists;

        Verifier(X509TrustManager issuers, List<CRL> revocationLists) {
            this.issuers = issuers;
            this.revocationLists = revocationLists;
        }

        void checkChain(X509Certificate[] chain, String authenticationType) throws CertificateException {
            if (issuers.getAcceptedIssuers().length == 0) {
                throw new CertificateException("every issuer in tls_client_ca is revoked");
            }
            issuers.checkClientTrusted(chain, authenticationType);
            for (X509Certificate certificate : chain) {
                if (revocationLists.stream().anyMatch(list -> list.isRevoked(certificate))) {
                    throw new CertificateException(
                            "serial_number=" + certificate.getSerialNumber().toString(16) + " is revoked");
                }
            }
        }
    }

    private final ReloadedValue<Verifier> verifier;

    ClientAuthorities(Path file, Instant now) {
        CachedTextFile text = new CachedTextFile(file, MAX_FILE_BYTES);
        verifier = new ReloadedValue<>(
                "tls_client_ca",
                () -> List.of(text.readText()),
                (texts, _) -> parseAuthorities(file, texts.getFirst()),
                now);
    }

    void reloadFile(Instant now) {
        verifier.reloadFiles(now);
    }

    /** Returns why the caller is refused, or null. A connection or a resumed session can outlast its certificate or its issuer. */
    @Nullable
    String findRefusal(@Nullable SslSessionData tls) {
        X509Certificate[] chain = tls == null ? null : tls.peerCertificates();
        if (tls == null || chain == null || chain.length == 0) {
            return "expected a TLS client certificate";
        }
        try {
            chain[0].checkValidity();
            SSLSession session = tls.sslSession();
            Verifier current = verifier.getValue();
            if (!current.identity.equals(session.getValue(VERIFIER_KEY))) {
                current.checkChain(chain, chain[0].getPublicKey().getAlgorithm());
                session.putValue(VERIFIER_KEY, current.identity);
            }
            return null;
        } catch (CertificateException exception) {
            return "the client certificate is no longer accepted: " + exception.getMessage();
        }
    }

    @Override
    public void checkClientTrusted(X509Certificate[] chain, String authenticationType) throws CertificateException {
        verifier.getValue().checkChain(chain, authenticationType);
    }

    @Override
    public void checkServerTrusted(X509Certificate[] chain, String authenticationType) throws CertificateException {
        throw new CertificateException("tls_client_ca verifies no server");
    }

    @Override
    public X509Certificate[] getAcceptedIssuers() {
        return verifier.getValue().issuers.getAcceptedIssuers();
    }

    private static Verifier parseAuthorities(Path file, String text) {
        try {
            CertificateFactory parser = CertificateFactory.getInstance("X.509");
            List<CRL> revocationLists = new ArrayList<>();
            for (Matcher match = REVOCATION_LIST.matcher(text); match.find(); ) {
                revocationLists.add(parser.generateCRL(ServerCertificate.openText(match.group())));
            }
            String certificateText = REVOCATION_LIST.matcher(text).replaceAll("");
            if (certificateText.contains("X509 CRL")) {
                throw new CertificateException("a revocation list is incomplete");
            }
            Collection<? extends Certificate> certificates =
                    parser.generateCertificates(ServerCertificate.openText(certificateText));
            if (certificates.isEmpty()) {
                throw new CertificateException("the file has none");
            }
            KeyStore store = KeyStore.getInstance(KeyStore.getDefaultType());
            store.load(null, null);
            for (Certificate certificate : certificates) {
                // A caller need not send an issuer that the file has.
                if (revocationLists.stream().noneMatch(list -> list.isRevoked(certificate))) {
                    store.setCertificateEntry(Integer.toString(store.size()), certificate);
                }
            }
            TrustManagerFactory factory = TrustManagerFactory.getInstance("PKIX");
            factory.init(store);
            return new Verifier((X509TrustManager) factory.getTrustManagers()[0], revocationLists);
        } catch (GeneralSecurityException | IOException exception) {
            throw new ConfigException(file, "expected PEM certificates: " + exception.getMessage(), exception);
        }
    }
}
