package org.nauset.consensus.message;

import java.util.Comparator;
import org.jspecify.annotations.Nullable;
import org.nauset.protocol.crypto.Ed25519Keys;
import org.nauset.protocol.crypto.SigningKey;
import org.nauset.protocol.crypto.VerifyingKey;
import org.nauset.protocol.encoding.ByteReader;
import org.nauset.protocol.encoding.ByteWriter;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.Domain;
import org.nauset.protocol.encoding.SigningContext;

/**
 * Announces that a recovering process of creator will sign above round. It is signed with the validator key, so that no
 * peer can invent one.
 *
 * @param rank orders the claims of one round; it is random, so it also identifies the process
 */
public record SigningClaim(int creator, long round, long rank, Bytes signature) {
    private static final Comparator<SigningClaim> ORDER =
            Comparator.comparingLong(SigningClaim::round).thenComparingLong(SigningClaim::rank);

    public static SigningClaim sign(SigningContext context, SigningKey key, int creator, long round, long rank) {
        return new SigningClaim(
                creator, round, rank, Bytes.wrap(key.sign(createMessage(context, creator, round, rank))));
    }

    public static SigningClaim read(ByteReader reader) {
        return new SigningClaim(
                reader.readUnsignedShort(),
                reader.readCounter("round"),
                reader.readCounter("rank"),
                reader.copyFixedBytes(Ed25519Keys.SIGNATURE_SIZE_BYTES));
    }

    public void write(ByteWriter writer) {
        writer.writeUnsignedShort(creator).writeLong(round).writeLong(rank).writeFixedBytes(signature);
    }

    public boolean isAbove(@Nullable SigningClaim other) {
        return other == null || ORDER.compare(this, other) > 0;
    }

    boolean verifySignature(SigningContext context, VerifyingKey key) {
        return key.verify(createMessage(context, creator, round, rank), signature.toByteArray());
    }

    private static byte[] createMessage(SigningContext context, int creator, long round, long rank) {
        return context.createMessage(
                Domain.SIGNING_CLAIM,
                new ByteWriter()
                        .writeUnsignedShort(creator)
                        .writeLong(round)
                        .writeLong(rank)
                        .toBytes());
    }
}
