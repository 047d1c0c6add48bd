package org.nauset.gateway.internal.port;

import java.security.GeneralSecurityException;
import java.util.Arrays;
import java.util.Set;
import java.util.TreeSet;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.nauset.protocol.encoding.ByteWriter;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.Domain;

/** Computes request digests. These rules are a stored format, because receipts and journals hold their results. Thread-safe. */
public final class RequestSecret {
    private static final String ALGORITHM = "HmacSHA256";

    private final Mac mac;
    private final Bytes secretId;

    /** @param secret see {@link org.nauset.client.Credentials#deriveRequestSecret} */
    public RequestSecret(byte[] secret) {
        try {
            mac = Mac.getInstance(ALGORITHM);
            mac.init(new SecretKeySpec(secret, ALGORITHM));
        } catch (GeneralSecurityException exception) {
            throw new IllegalStateException("cannot initialize algorithm=" + ALGORITHM, exception);
        }
        secretId = computeMac(Domain.REQUEST_SECRET_ID, new ByteWriter(), RequestDigest.SECRET_ID_BYTES);
    }

    public Bytes getSecretId() {
        return secretId;
    }

    public Bytes computeKeyDigest(String key) {
        return computeMac(Domain.REQUEST_KEY, new ByteWriter().writeString(key), RequestDigest.KEY_DIGEST_BYTES);
    }

    /** For an unencrypted instruction without recipients. */
    public RequestDigest computeRequestDigest(String key, Bytes plaintext) {
        return computeRequestDigest(key, plaintext, Set.of(), 0);
    }

    /** @param encryptionMode 0 for none */
    public RequestDigest computeRequestDigest(
            String key, Bytes plaintext, Set<Integer> recipientIndexes, int encryptionMode) {
        ByteWriter content = new ByteWriter(ByteWriter.DEFAULT_CAPACITY_BYTES + plaintext.getLength())
                .writeString(key)
                .writeBytes(plaintext)
                .writeList(new TreeSet<>(recipientIndexes), (index, writer) -> writer.writeUnsignedShort(index))
                .writeUnsignedByte(encryptionMode);
        return new RequestDigest(new ByteWriter(RequestDigest.SIZE_BYTES)
                .writeFixedBytes(secretId)
                .writeFixedBytes(computeKeyDigest(key))
                .writeFixedBytes(computeMac(Domain.REQUEST_CONTENT, content, RequestDigest.CONTENT_DIGEST_BYTES))
                .toBytes());
    }

    private synchronized Bytes computeMac(Domain domain, ByteWriter input, int sizeBytes) {
        mac.update(domain.getTag().toByteBuffer());
        mac.update(input.toBytes().toByteBuffer());
        return Bytes.wrap(Arrays.copyOf(mac.doFinal(), sizeBytes));
    }
}
