package org.nauset.consensus.message;

import java.util.Comparator;
import org.jspecify.annotations.Nullable;
import org.nauset.consensus.crypto.ClusterContext;
import org.nauset.protocol.crypto.Ed25519Keys;
import org.nauset.protocol.crypto.SigningKey;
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
 * @param epoch that of a final claim, which outlasts it. The signing context of any other claim names its epoch, and this is 0
 * @param rank orders the claims of one round; it is random, so it also identifies the process
 */
public record SigningClaim(boolean isFinal, int epoch, int creator, long round, long rank, Bytes signature) {
    private static final Comparator<SigningClaim> ORDER = Comparator.comparingInt(SigningClaim::epoch)
            .thenComparingLong(SigningClaim::round)
            .thenComparingLong(SigningClaim::rank);

    /** @param context the cluster's for a final claim, and otherwise the epoch's */
    public static SigningClaim sign(
            SigningContext context, SigningKey key, boolean isFinal, int epoch, int creator, long round, long rank) {
        byte[] message = new SigningClaim(isFinal, epoch, creator, round, rank, Bytes.EMPTY).createMessage(context);
        return new SigningClaim(isFinal, epoch, creator, round, rank, Bytes.wrap(key.sign(message)));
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
                isFinal ? reader.readCount("epoch", Integer.MAX_VALUE) : 0,
                reader.readUnsignedShort(),
                reader.readCounter("round"),
                reader.readCounter("rank"),
                reader.copyFixedBytes(Ed25519Keys.SIGNATURE_SIZE_BYTES));
    }

    public void write(ByteWriter writer) {
        if (isFinal) {
            writer.writeInt(epoch);
        }
        writer.writeUnsignedShort(creator).writeLong(round).writeLong(rank).writeFixedBytes(signature);
    }

    /** For a final claim of an earlier committee. Its signature omits the creator, whom the key identifies. */
    public SigningClaim withCreator(int committeeIndex) {
        return new SigningClaim(isFinal, epoch, committeeIndex, round, rank, signature);
    }

    public boolean isAbove(@Nullable SigningClaim other) {
        return other == null || ORDER.compare(this, other) > 0;
    }

    /** True if it is of no later epoch than cluster's, and signed by the key that creator has there. */
    public boolean isValidIn(ClusterContext cluster) {
        return epoch <= cluster.getEpoch().getNumber()
                && cluster.getValidatorKeys()
                        .get(creator)
                        .verify(createMessage(selectContext(cluster, isFinal)), signature.toByteArray());
    }

    public static SigningContext selectContext(ClusterContext cluster, boolean isFinal) {
        return isFinal ? cluster.getSigningContext() : cluster.getEpochSigningContext();
    }

    private byte[] createMessage(SigningContext context) {
        ByteWriter writer = isFinal ? new ByteWriter().writeInt(epoch) : new ByteWriter().writeUnsignedShort(creator);
        return context.createMessage(
                isFinal ? Domain.FINAL_SIGNING_CLAIM : Domain.SIGNING_CLAIM,
                writer.writeLong(round).writeLong(rank).toBytes());
    }
}
