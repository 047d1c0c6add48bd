package org.nauset.admin.ceremony.dkg;

import java.nio.charset.StandardCharsets;
import org.nauset.protocol.crypto.Ed25519Keys;
import org.nauset.protocol.crypto.SigningKey;
import org.nauset.protocol.encoding.ByteWriter;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.encoding.Domain;
import org.nauset.protocol.encoding.SigningContext;
import org.nauset.protocol.file.JsonDocuments;

/**
 * JSON text and a member key's signature of it. Signing the text, not the parsed value, makes a malformed document
 * attributable to its author.
 */
public record SignedDocument(DocumentKind kind, String member, String content, Bytes signature) {
    static SignedDocument signDocument(
            SigningContext context, DocumentKind kind, String member, Object value, SigningKey memberKey) {
        String content = JsonDocuments.formatDocument(value, false);
        byte[] message = new SignedDocument(kind, member, content, Bytes.EMPTY).createMessage(context);
        return new SignedDocument(kind, member, content, Bytes.wrap(memberKey.sign(message)));
    }

    /** Covers everything but the signature. */
    public Digest computeDigest() {
        return Digest.compute(
                Domain.CEREMONY,
                new ByteWriter()
                        .writeString(kind.name())
                        .writeString(member)
                        .writeBytes(Bytes.wrap(content.getBytes(StandardCharsets.UTF_8)))
                        .toBytes());
    }

    /** @throws IllegalArgumentException if the content is not a {@code type} */
    public <T> T parseContent(Class<T> type) {
        return JsonDocuments.parseDocument(content, type);
    }

    /** @throws IllegalArgumentException if the signature is invalid */
    void checkSignature(SigningContext context, Bytes memberPublicKey) {
        if (!Ed25519Keys.decodeVerifyingKey(memberPublicKey.toByteArray())
                .verify(createMessage(context), signature.toByteArray())) {
            throw new IllegalArgumentException("invalid signature: the file was altered or is for another roster");
        }
    }

    private byte[] createMessage(SigningContext context) {
        return context.createMessage(Domain.CEREMONY, computeDigest().toBytes());
    }
}
