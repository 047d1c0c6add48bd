package org.nauset.consensus.message;

import java.util.BitSet;
import org.nauset.protocol.encoding.ByteReader;
import org.nauset.protocol.encoding.ByteWriter;
import org.nauset.protocol.genesis.Committee;
import org.nauset.protocol.genesis.Genesis;

/**
 * What the sender holds, so that the recipient repeats what was lost. Heights are unproven hints.
 *
 * @param snapshotHeight the height of the sender's newest snapshot that survives a power loss
 * @param recipientRound the highest round of the recipient's units that the sender holds or has ordered, or SUSPENDED_ROUND
 */
public record PeerStatus(
        long certifiedHeight, long snapshotHeight, long firstRetainedHeight, long recipientRound, BitSet knownForkers)
        implements PeerMessage {

    /** The sender needs no unit of any round, and no other round traffic. Release 0.4.0 then only stops its repetitions. */
    public static final long SUSPENDED_ROUND = ByteReader.MAX_COUNTER / 2;

    /** About this many validators announce a block to each follower. */
    private static final int ANNOUNCER_COUNT = 8;

    /**
     * Whether a validator sends its status to a follower as soon as it has certified height. The announcers rotate, which saves
     * statuses and keeps the nearest one from serving every block.
     */
    public static boolean isAnnouncer(Committee committee, int memberIndex, int followerMemberIndex, long height) {
        return (height + memberIndex + followerMemberIndex)
                        % Math.max(1, committee.getValidatorCount() / ANNOUNCER_COUNT)
                == 0;
    }

    static PeerStatus read(ByteReader reader) {
        return new PeerStatus(
                reader.readCounter("certifiedHeight"),
                reader.readCounter("snapshotHeight"),
                reader.readCounter("firstRetainedHeight"),
                reader.readCounter("recipientRound"),
                reader.readBitSet("knownForkers", Genesis.MAX_VALIDATOR_COUNT));
    }

    public boolean isSuspended() {
        return recipientRound == SUSPENDED_ROUND;
    }

    @Override
    public Type getType() {
        return Type.STATUS;
    }

    @Override
    public void writeBody(ByteWriter writer) {
        writer.writeLong(certifiedHeight);
        writer.writeLong(snapshotHeight);
        writer.writeLong(firstRetainedHeight);
        writer.writeLong(recipientRound);
        writer.writeBitSet(knownForkers);
    }
}
