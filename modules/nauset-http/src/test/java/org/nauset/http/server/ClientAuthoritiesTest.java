package org.nauset.http.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.Writer;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.security.KeyPairGenerator;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.Date;
import org.bouncycastle.cert.X509v2CRLBuilder;
import org.bouncycastle.cert.jcajce.JcaX509v2CRLBuilder;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.io.pem.PemObject;
import org.bouncycastle.util.io.pem.PemWriter;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.nauset.protocol.encoding.SampleValues;
import org.nauset.protocol.tls.TlsIdentity;

class ClientAuthoritiesTest {
    @TempDir
    Path directory;

    @Test
    void revocationListOfSeveralMegabytesExcludesItsCaller() throws Exception {
        X509Certificate[] chain = {generateCertificate(0)};
        Path file = directory.resolve("ca.pem");
        appendPem(file, "CERTIFICATE", chain[0].getEncoded());
        appendPem(file, "CERTIFICATE", generateCertificate(1).getEncoded());
        ClientAuthorities authorities = new ClientAuthorities(file, Instant.EPOCH);
        for (int pollIndex = 0; pollIndex < 3; pollIndex++) {
            authorities.reloadFile(Instant.EPOCH);
        }
        authorities.checkClientTrusted(chain, "EC");

        appendRevocationList(file, chain[0], 50_000);
        authorities.reloadFile(Instant.EPOCH);

        assertThatThrownBy(() -> authorities.checkClientTrusted(chain, "EC")).isInstanceOf(CertificateException.class);
    }

    @Test
    void revocationOfTheOnlyIssuerExcludesEveryCaller() throws Exception {
        X509Certificate[] chain = {generateCertificate(0)};
        Path file = directory.resolve("ca.pem");
        appendPem(file, "CERTIFICATE", chain[0].getEncoded());
        ClientAuthorities authorities = new ClientAuthorities(file, Instant.EPOCH);
        authorities.checkClientTrusted(chain, "EC");

        appendRevocationList(file, chain[0], 1);
        authorities.reloadFile(Instant.EPOCH);

        assertThatThrownBy(() -> authorities.checkClientTrusted(chain, "EC"))
                .isInstanceOf(CertificateException.class)
                .hasMessageContaining("revoked");
        assertThat(authorities.getAcceptedIssuers()).isEmpty();
    }

    /** Revokes certificate, and the serial numbers after it. */
    private static void appendRevocationList(Path file, X509Certificate certificate, int entryCount) throws Exception {
        Date date = Date.from(Instant.EPOCH);
        X509v2CRLBuilder list = new JcaX509v2CRLBuilder(certificate, date);
        for (int offset = 0; offset < entryCount; offset++) {
            list.addCRLEntry(certificate.getSerialNumber().add(BigInteger.valueOf(offset)), date, 0);
        }
        var signer = new JcaContentSignerBuilder("SHA256withECDSA")
                .build(KeyPairGenerator.getInstance("EC").generateKeyPair().getPrivate());
        appendPem(file, "X509 CRL", list.build(signer).getEncoded());
    }

    private static X509Certificate generateCertificate(int index) {
        return TlsIdentity.generate(SampleValues.CONTEXT, index, SampleValues.GATEWAY_KEY)
                .getCertificate();
    }

    private static void appendPem(Path file, String label, byte[] content) throws IOException {
        try (Writer text = Files.newBufferedWriter(file, StandardOpenOption.CREATE, StandardOpenOption.APPEND);
                PemWriter writer = new PemWriter(text)) {
            writer.writeObject(new PemObject(label, content));
        }
    }
}
