package org.nauset.http.server;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.Collection;
import java.util.List;
import javax.net.ssl.SSLSession;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509TrustManager;
import org.eclipse.jetty.io.EndPoint.SslSessionData;
import org.jspecify.annotations.Nullable;
import org.nauset.protocol.file.ConfigException;
import org.nauset.protocol.file.TextFiles;

/** The issuers of the callers' certificates, which follow their PEM file. Thread-safe, except for reloading. */
final class ClientAuthorities implements X509TrustManager {
    private static final int MAX_FILE_BYTES = 1 << 20;
    private static final String VERIFIER_KEY = "nauset.verifier";

    private final ReloadedValue<X509TrustManager> verifier;

    ClientAuthorities(Path file, Instant now) {
        verifier = new ReloadedValue<>(
                "tls_client_ca",
                () -> List.of(TextFiles.readText(file, MAX_FILE_BYTES)),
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
            X509TrustManager current = verifier.getValue();
            if (!current.equals(session.getValue(VERIFIER_KEY))) {
                current.checkClientTrusted(chain, chain[0].getPublicKey().getAlgorithm());
                session.putValue(VERIFIER_KEY, current);
            }
            return null;
        } catch (CertificateException exception) {
            return "the client certificate is no longer accepted: " + exception.getMessage();
        }
    }

    @Override
    public void checkClientTrusted(X509Certificate[] chain, String authenticationType) throws CertificateException {
        verifier.getValue().checkClientTrusted(chain, authenticationType);
    }

    @Override
    public void checkServerTrusted(X509Certificate[] chain, String authenticationType) throws CertificateException {
        throw new CertificateException("tls_client_ca verifies no server");
    }

    @Override
    public X509Certificate[] getAcceptedIssuers() {
        return verifier.getValue().getAcceptedIssuers();
    }

    private static X509TrustManager parseAuthorities(Path file, String text) {
        try {
            Collection<? extends Certificate> certificates = CertificateFactory.getInstance("X.509")
                    .generateCertificates(new ByteArrayInputStream(text.getBytes(StandardCharsets.UTF_8)));
            if (certificates.isEmpty()) {
                throw new CertificateException("the file has none");
            }
            KeyStore store = KeyStore.getInstance(KeyStore.getDefaultType());
            store.load(null, null);
            for (Certificate certificate : certificates) {
                store.setCertificateEntry(Integer.toString(store.size()), certificate);
            }
            TrustManagerFactory factory = TrustManagerFactory.getInstance("PKIX");
            factory.init(store);
            return (X509TrustManager) factory.getTrustManagers()[0];
        } catch (GeneralSecurityException | IOException exception) {
            throw new ConfigException(file, "expected PEM certificates: " + exception.getMessage(), exception);
        }
    }
}
