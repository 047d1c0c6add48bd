package org.nauset.protocol.api;

import io.grpc.Metadata;
import org.nauset.protocol.crypto.Ed25519Keys;
import org.nauset.protocol.crypto.SigningKey;
import org.nauset.protocol.crypto.VerifyingKey;
import org.nauset.protocol.encoding.ByteReader;
import org.nauset.protocol.encoding.ByteWriter;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.Domain;
import org.nauset.protocol.encoding.MalformedException;
import org.nauset.protocol.encoding.SigningContext;

/**
 * Proves possession of the caller's key to one validator of one cluster. It is a bearer credential at that validator,
 * so it must never reach a log.
 */
public record AuthenticationToken(Caller caller, Bytes signature) {
    public static final Metadata.Key<byte[]> METADATA_KEY =
            Metadata.Key.of("nauset-token-bin", Metadata.BINARY_BYTE_MARSHALLER);

    public static AuthenticationToken sign(
            SigningContext context, Caller caller, SigningKey key, TokenAudience audience) {
        return new AuthenticationToken(caller, Bytes.wrap(key.sign(createMessage(context, caller, audience))));
    }

    /** @throws MalformedException if encoded is not exactly one token */
    public static AuthenticationToken decode(byte[] encoded) {
        return ByteReader.decode(
                Bytes.wrap(encoded),
                reader -> new AuthenticationToken(
                        Caller.read(reader), reader.copyFixedBytes(Ed25519Keys.SIGNATURE_SIZE_BYTES)));
    }

    public byte[] encode() {
        return caller.write(new ByteWriter())
                .writeFixedBytes(signature)
                .toBytes()
                .toByteArray();
    }

    /**
     * @param audience the verifier itself
     * @param key the caller's key as the client registry or the genesis holds it
     */
    public boolean verifySignature(SigningContext context, TokenAudience audience, VerifyingKey key) {
        return key.verify(createMessage(context, caller, audience), signature.toByteArray());
    }

    private static byte[] createMessage(SigningContext context, Caller caller, TokenAudience audience) {
        return context.createMessage(
                Domain.CLIENT_AUTHENTICATION,
                caller.write(new ByteWriter())
                        .writeUnsignedShort(audience.validatorIndex())
                        .writeFixedBytes(audience.coveredKey())
                        .toBytes());
    }
}
