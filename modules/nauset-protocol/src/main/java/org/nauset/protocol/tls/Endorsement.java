package org.nauset.protocol.tls;

import java.io.IOException;
import java.security.PublicKey;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.List;
import org.bouncycastle.asn1.ASN1ObjectIdentifier;
import org.bouncycastle.asn1.ASN1OctetString;
import org.bouncycastle.asn1.DEROctetString;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.nauset.protocol.crypto.Ed25519Keys;
import org.nauset.protocol.crypto.SigningKey;
import org.nauset.protocol.crypto.VerifyingKey;
import org.nauset.protocol.encoding.ByteReader;
import org.nauset.protocol.encoding.ByteWriter;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.Domain;
import org.nauset.protocol.encoding.MalformedException;
import org.nauset.protocol.encoding.SigningContext;

/** The signatures of a TLS public key by one member's validator keys, carried in certificate extensions. */
record Endorsement(int validatorIndex, List<Bytes> signatures) {
    /** From the arc for UUID-derived identifiers whose components fit in 32 bits, as some X.509 parsers require. */
    static final String EXTENSION_OID = "1.2.840.113556.1.8000.2554.20817.44893.7210.18532.41307.9561120.3380417";

    /** Holds the signatures after the first. A certificate with one signature omits it. */
    private static final String FURTHER_SIGNATURES_OID =
            "1.2.840.113556.1.8000.2554.20817.44893.7210.18532.41307.9561120.3380418";

    static Endorsement sign(
            SigningContext context, int validatorIndex, PublicKey tlsPublicKey, List<SigningKey> validatorKeys) {
        MalformedException.checkRange(
                "validatorKeyCount", validatorKeys.size(), 1, TlsIdentity.MAX_VALIDATOR_KEY_COUNT);
        byte[] message = createMessage(context, validatorIndex, tlsPublicKey);
        return new Endorsement(
                validatorIndex,
                validatorKeys.stream().map(key -> Bytes.wrap(key.sign(message))).toList());
    }

    /** Parses the extensions without verifying a signature. */
    static Endorsement readFrom(X509Certificate certificate) throws CertificateException {
        if (certificate.getExtensionValue(EXTENSION_OID) == null) {
            throw new CertificateException("the certificate has no validator endorsement");
        }
        try {
            ByteReader reader = new ByteReader(readExtension(certificate, EXTENSION_OID));
            int validatorIndex = reader.readUnsignedShort();
            List<Bytes> signatures = new ArrayList<>(List.of(reader.copyFixedBytes(Ed25519Keys.SIGNATURE_SIZE_BYTES)));
            ByteReader furtherReader = new ByteReader(readExtension(certificate, FURTHER_SIGNATURES_OID));
            while (furtherReader.getRemainingBytes() > 0) {
                signatures.add(furtherReader.copyFixedBytes(Ed25519Keys.SIGNATURE_SIZE_BYTES));
                MalformedException.checkRange(
                        "signatureCount", signatures.size(), 1, TlsIdentity.MAX_VALIDATOR_KEY_COUNT);
            }
            return new Endorsement(validatorIndex, signatures);
        } catch (IllegalArgumentException | IllegalStateException | MalformedException e) {
            throw new CertificateException("the certificate has a malformed validator endorsement", e);
        }
    }

    boolean isSignedBy(SigningContext context, PublicKey tlsPublicKey, Bytes validatorPublicKey) {
        byte[] message = createMessage(context, validatorIndex, tlsPublicKey);
        VerifyingKey key = Ed25519Keys.decodeVerifyingKey(validatorPublicKey.toByteArray());
        return signatures.stream().anyMatch(signature -> key.verify(message, signature.toByteArray()));
    }

    /** The first extension is an octet string of the 2-byte validator index and the first signature. */
    void addExtensions(X509v3CertificateBuilder builder) throws IOException {
        addExtension(
                builder,
                EXTENSION_OID,
                new ByteWriter().writeUnsignedShort(validatorIndex).writeFixedBytes(signatures.get(0)));
        if (signatures.size() > 1) {
            ByteWriter writer = new ByteWriter();
            signatures.subList(1, signatures.size()).forEach(writer::writeFixedBytes);
            addExtension(builder, FURTHER_SIGNATURES_OID, writer);
        }
    }

    private static void addExtension(X509v3CertificateBuilder builder, String oid, ByteWriter value)
            throws IOException {
        builder.addExtension(
                new ASN1ObjectIdentifier(oid),
                false,
                new DEROctetString(value.toBytes().toByteArray()));
    }

    /** An absent extension is empty. */
    private static Bytes readExtension(X509Certificate certificate, String oid) {
        byte[] extension = certificate.getExtensionValue(oid);
        if (extension == null) {
            return Bytes.EMPTY;
        }
        // getExtensionValue wraps the value, itself an octet string, in another octet string.
        byte[] value = ASN1OctetString.getInstance(extension).getOctets();
        return Bytes.wrap(ASN1OctetString.getInstance(value).getOctets());
    }

    /** The signed body is the 2-byte validator index followed by the DER SubjectPublicKeyInfo. */
    private static byte[] createMessage(SigningContext context, int validatorIndex, PublicKey tlsPublicKey) {
        return context.createMessage(
                Domain.TLS_ENDORSEMENT,
                new ByteWriter()
                        .writeUnsignedShort(validatorIndex)
                        .writeFixedBytes(Bytes.wrap(tlsPublicKey.getEncoded()))
                        .toBytes());
    }
}
