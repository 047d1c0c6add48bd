package org.nauset.protocol.tls;

import io.grpc.util.AdvancedTlsX509KeyManager;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.StringReader;
import java.io.StringWriter;
import java.math.BigInteger;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.ECGenParameterSpec;
import java.security.spec.PKCS8EncodedKeySpec;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.encoders.DecoderException;
import org.bouncycastle.util.io.pem.PemObject;
import org.bouncycastle.util.io.pem.PemReader;
import org.bouncycastle.util.io.pem.PemWriter;
import org.nauset.protocol.crypto.SigningKey;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.SigningContext;
import org.nauset.protocol.file.ConfigException;
import org.nauset.protocol.file.TextFiles;

/**
 * A validator's P-256 TLS key and self-signed certificate. The validator key endorses the TLS key inside the
 * certificate, so the TLS key can be rotated without a change of the genesis file.
 */
public final class TlsIdentity {
    /** Bounds the signature checks that one handshake causes. */
    public static final int MAX_VALIDATOR_KEY_COUNT = 4;

    private static final String PRIVATE_KEY_LABEL = "PRIVATE KEY";
    private static final String CERTIFICATE_LABEL = "CERTIFICATE";
    private static final int MAX_FILE_SIZE_BYTES = 16 << 10;
    /** RFC 5280's value for "no expiration". Connectivity must not depend on a clock. */
    private static final Instant NOT_AFTER = Instant.parse("9999-12-31T23:59:59Z");

    private final PrivateKey privateKey;
    private final X509Certificate certificate;

    private TlsIdentity(PrivateKey privateKey, X509Certificate certificate) {
        this.privateKey = privateKey;
        this.certificate = certificate;
    }

    /** Generates a new TLS key and endorses it with {@code validatorKey}. */
    public static TlsIdentity generate(SigningContext context, int validatorIndex, SigningKey validatorKey) {
        return generate(context, validatorIndex, List.of(validatorKey));
    }

    /** Generates a new TLS key and endorses it with each of {@code validatorKeys}. Release 0.1.0 checks only the first. */
    public static TlsIdentity generate(SigningContext context, int validatorIndex, List<SigningKey> validatorKeys) {
        try {
            KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
            generator.initialize(new ECGenParameterSpec("secp256r1"));
            KeyPair keyPair = generator.generateKeyPair();
            Endorsement endorsement = Endorsement.sign(context, validatorIndex, keyPair.getPublic(), validatorKeys);
            String serverName = getServerName(validatorIndex);
            X500Name subject = new X500Name("CN=" + serverName);
            X509v3CertificateBuilder builder = new JcaX509v3CertificateBuilder(
                            subject,
                            new BigInteger(
                                    1,
                                    endorsement.signatures().get(0).slice(0, 16).toByteArray()),
                            Date.from(Instant.EPOCH),
                            Date.from(NOT_AFTER),
                            subject,
                            keyPair.getPublic())
                    .addExtension(
                            Extension.subjectAlternativeName,
                            false,
                            new GeneralNames(new GeneralName(GeneralName.dNSName, serverName)));
            endorsement.addExtensions(builder);
            byte[] encodedCertificate = builder.build(
                            new JcaContentSignerBuilder("SHA256withECDSA").build(keyPair.getPrivate()))
                    .getEncoded();
            return new TlsIdentity(keyPair.getPrivate(), decodeCertificate(encodedCertificate));
        } catch (GeneralSecurityException | IOException | OperatorCreationException e) {
            throw new IllegalStateException("cannot generate a TLS identity for validatorIndex=" + validatorIndex, e);
        }
    }

    /** The DNS name in a validator's certificate, for clients that pin the certificate in a stock TLS library. */
    public static String getServerName(int validatorIndex) {
        return "validator-" + validatorIndex + ".nauset.invalid";
    }

    /** Reads a PEM file that holds the PKCS #8 private key and then the certificate. */
    public static TlsIdentity read(Path file) {
        try (PemReader reader = new PemReader(new StringReader(TextFiles.readText(file, MAX_FILE_SIZE_BYTES)))) {
            PrivateKey privateKey = KeyFactory.getInstance("EC")
                    .generatePrivate(new PKCS8EncodedKeySpec(readPemContent(reader, PRIVATE_KEY_LABEL)));
            X509Certificate certificate = decodeCertificate(readPemContent(reader, CERTIFICATE_LABEL));
            Endorsement.readFrom(certificate);

            return new TlsIdentity(privateKey, certificate);
        } catch (GeneralSecurityException | IOException | DecoderException e) {
            throw new ConfigException(file, "invalid TLS identity: " + e.getMessage(), e);
        }
    }

    /** Creates the PEM file with mode 0600, and fails if it exists. */
    public void write(Path file) {
        StringWriter text = new StringWriter();
        try (PemWriter writer = new PemWriter(text)) {
            writer.writeObject(new PemObject(PRIVATE_KEY_LABEL, privateKey.getEncoded()));
            writer.writeObject(new PemObject(CERTIFICATE_LABEL, certificate.getEncoded()));
        } catch (GeneralSecurityException | IOException e) {
            throw new IllegalStateException("cannot encode the TLS identity", e);
        }
        TextFiles.writeSecretText(file, text.toString());
    }

    public boolean isEndorsedBy(SigningContext context, int validatorIndex, Bytes validatorPublicKey) {
        try {
            ValidatorTrustManager.createForValidator(context, validatorIndex, validatorPublicKey)
                    .checkCertificate(getCertificate());
            return true;
        } catch (CertificateException exception) {
            return false;
        }
    }

    public X509Certificate getCertificate() {
        return certificate;
    }

    /** Returns a key manager that presents this identity, as a server or as a client. */
    public AdvancedTlsX509KeyManager createKeyManager() {
        AdvancedTlsX509KeyManager keyManager = new AdvancedTlsX509KeyManager();
        updateKeyManager(keyManager);
        return keyManager;
    }

    /** Makes keyManager present this identity in later handshakes. */
    public void updateKeyManager(AdvancedTlsX509KeyManager keyManager) {
        keyManager.updateIdentityCredentials(new X509Certificate[] {certificate}, privateKey);
    }

    private static byte[] readPemContent(PemReader reader, String expectedLabel) throws IOException {
        PemObject pemObject = reader.readPemObject();
        if (pemObject == null || !pemObject.getType().equals(expectedLabel)) {
            throw new IOException("expected a PEM block with label=" + expectedLabel);
        }
        return pemObject.getContent();
    }

    private static X509Certificate decodeCertificate(byte[] encodedCertificate) throws GeneralSecurityException {
        return (X509Certificate) CertificateFactory.getInstance("X.509")
                .generateCertificate(new ByteArrayInputStream(encodedCertificate));
    }
}
