package org.nauset.consensus.message;

import org.nauset.protocol.encoding.ByteReader;
import org.nauset.protocol.encoding.ByteWriter;
import org.nauset.protocol.encoding.Digest;

/**
 * Names a staged payload, or in a vote for a unit, that unit.
 *
 * @param round of the unit with which the payload was staged
 * @param digestPrefix a digest, of which the key keeps 16 bytes. A collision would let a payload use another's confirmation.
 */
public record PayloadKey(int creator, long round, Digest digestPrefix) {
    public PayloadKey {
        digestPrefix = truncateDigest(digestPrefix);
    }

    public static Digest truncateDigest(Digest digest) {
        return digest.word2() == 0 && digest.word3() == 0 ? digest : new Digest(digest.word0(), digest.word1(), 0, 0);
    }

    public static boolean haveEqualPrefixes(Digest first, Digest second) {
        return first.word0() == second.word0() && first.word1() == second.word1();
    }

    static PayloadKey read(ByteReader reader) {
        return readInRound(reader.readCounter("round"), reader);
    }

    static PayloadKey readInRound(long round, ByteReader reader) {
        return new PayloadKey(reader.readUnsignedByte(), round, new Digest(reader.readLong(), reader.readLong(), 0, 0));
    }

    void write(ByteWriter writer) {
        writeWithoutRound(writer.writeLong(round));
    }

    void writeWithoutRound(ByteWriter writer) {
        writer.writeUnsignedByte(creator).writeLong(digestPrefix.word0()).writeLong(digestPrefix.word1());
    }
}
