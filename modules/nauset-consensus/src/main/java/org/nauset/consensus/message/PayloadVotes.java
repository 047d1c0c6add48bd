package org.nauset.consensus.message;

import java.util.ArrayList;
import java.util.List;
import org.nauset.protocol.encoding.ByteReader;
import org.nauset.protocol.encoding.ByteWriter;
import org.nauset.protocol.encoding.MalformedException;

/** The sender's votes. Consecutive ones of one round share its encoding, and then take 18 bytes each. */
public record PayloadVotes(List<Vote> votes) implements PeerMessage {
    public static final int MAX_VOTE_COUNT = 1024;

    /** The sender has the payload, which has passed its pacing. */
    public static final int HELD = 0x01;

    /** The sender has seen votes of a quorum, or confirmations of f + 1 validators. */
    public static final int CONFIRMED = 0x02;

    /** The sender lacks confirmations, and asks for the recipient's vote again. */
    public static final int QUERY = 0x04;

    /** The key names an admitted unit, and not a staged payload. */
    public static final int UNIT = 0x08;

    /** The creator has not sent the payload to the sender, which fetches it. */
    public static final int WITHHELD = 0x10;

    /** The vote's round follows, because it differs from that of the previous vote. */
    private static final int ROUND = 0x20;

    public record Vote(PayloadKey key, int flags) {
        public boolean hasFlag(int flag) {
            return (flags & flag) != 0;
        }
    }

    static PayloadVotes read(ByteReader reader) {
        int voteCount = reader.readCount("votes", MAX_VOTE_COUNT);
        List<Vote> votes = new ArrayList<>();
        long round = 0;
        while (votes.size() < voteCount) {
            int flags = (int) MalformedException.checkRange("voteFlags", reader.readUnsignedByte(), 0, 2L * ROUND - 1);
            long previousRound = round;
            round = flags >= ROUND ? reader.readCounter("round") : round;
            if (flags >= ROUND && round == previousRound) {
                throw new MalformedException("round=" + round + " repeats that of the previous vote");
            }
            votes.add(new Vote(PayloadKey.readInRound(round, reader), flags & ~ROUND));
        }
        return new PayloadVotes(List.copyOf(votes));
    }

    @Override
    public Type getType() {
        return Type.PAYLOAD_VOTES;
    }

    @Override
    public int estimateEncodedBytes() {
        return ByteWriter.DEFAULT_CAPACITY_BYTES + 18 * votes.size();
    }

    @Override
    public void writeBody(ByteWriter writer) {
        writer.writeInt(votes.size());
        long round = 0;
        for (Vote vote : votes) {
            PayloadKey key = vote.key();
            if (key.round() == round) {
                writer.writeUnsignedByte(vote.flags());
            } else {
                round = key.round();
                writer.writeUnsignedByte(vote.flags() | ROUND).writeLong(round);
            }
            key.writeWithoutRound(writer);
        }
    }
}
