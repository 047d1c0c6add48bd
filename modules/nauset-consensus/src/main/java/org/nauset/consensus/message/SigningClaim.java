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
 * @param isFinal false while the process waits for another one; true once it may sign. The position in a message encodes it
 * @param rank orders the claims of one round; it is random, so it also identifies the process
 */
public record SigningClaim(boolean isFinal, int creator, long round, long rank, Bytes signature) {
    private static final Comparator<SigningClaim> ORDER =
            Comparator.comparingLong(SigningClaim::round).thenComparingLong(SigningClaim::rank);

    public static SigningClaim sign(
            SigningContext context, SigningKey key, boolean isFinal, int creator, long round, long rank) {
        return new SigningClaim(
                isFinal,
                creator,
                round,
                rank,
                Bytes.wrap(key.sign(createMessage(context, isFinal, creator, round, rank))));
    }

    public static SigningClaim read(ByteReader reader) {
        return read(reader, false);
    }

    public static SigningClaim readFinal(ByteReader reader) {
        return read(reader, true);
    }

    private static SigningClaim read(ByteReader reader, boolean isFinal) {
        return new SigningClaim(
                isFinal,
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
        return key.verify(createMessage(context, isFinal, creator, round, rank), signature.toByteArray());
    }

    private static byte[] createMessage(SigningContext context, boolean isFinal, int creator, long round, long rank) {
        return context.createMessage(
                isFinal ? Domain.FINAL_SIGNING_CLAIM : Domain.SIGNING_CLAIM,
                new ByteWriter()
                        .writeUnsignedShort(creator)
                        .writeLong(round)
                        .writeLong(rank)
                        .toBytes());
    }
}
