package org.nauset.protocol.block;

import com.google.common.primitives.Ints;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;
import org.nauset.protocol.encoding.ByteReader;
import org.nauset.protocol.encoding.ByteWriter;
import org.nauset.protocol.encoding.MalformedException;
import org.nauset.protocol.encoding.WireFormat;
import org.nauset.protocol.genesis.Genesis;

/** The length of each committee member's inbox after one block. A block's entries and these lengths determine its heads. Immutable. */
public final class InboxLengths {
    /** Those of a block from before protocol version 4. */
    public static final InboxLengths NONE = new InboxLengths(new int[0], new long[0]);

    /** Ascending. */
    private final int[] memberIndexes;

    private final long[] endOrdinals;

    private InboxLengths(int[] memberIndexes, long[] endOrdinals) {
        this.memberIndexes = memberIndexes;
        this.endOrdinals = endOrdinals;
    }

    /** @param memberIndexes ascending */
    public static InboxLengths create(List<Integer> memberIndexes, IntToLongFunction endOrdinalByMember) {
        int[] indexes = Ints.toArray(memberIndexes);
        return new InboxLengths(
                indexes, Arrays.stream(indexes).mapToLong(endOrdinalByMember).toArray());
    }

    /** @param format that of the block; {@link WireFormat#V1} encodes nothing */
    public static InboxLengths read(ByteReader reader, WireFormat format) {
        if (format == WireFormat.V1) {
            return NONE;
        }
        int[] memberIndexes = new int[reader.readCount("inboxCount", Genesis.MAX_VALIDATOR_COUNT)];
        long[] endOrdinals = new long[memberIndexes.length];
        for (int headIndex = 0, previous = -1; headIndex < memberIndexes.length; headIndex++) {
            previous = (int)
                    MalformedException.checkRange("memberIndex", reader.readUnsignedShort(), previous + 1L, 0xFFFF);
            memberIndexes[headIndex] = previous;
            endOrdinals[headIndex] = reader.readCounter("endOrdinal");
        }
        return new InboxLengths(memberIndexes, endOrdinals);
    }

    public void write(ByteWriter writer, WireFormat format) {
        if (format != WireFormat.V1) {
            writer.writeInt(memberIndexes.length);
            for (int headIndex = 0; headIndex < memberIndexes.length; headIndex++) {
                writer.writeUnsignedShort(memberIndexes[headIndex]).writeLong(endOrdinals[headIndex]);
            }
        }
    }

    /** The encoded size without the count. */
    public int getContentBytes() {
        return memberIndexes.length * (Short.BYTES + Long.BYTES);
    }

    public int getHeadCount() {
        return memberIndexes.length;
    }

    /** Negative unless the member is in the block's committee. */
    public int findHeadIndex(int memberIndex) {
        return Arrays.binarySearch(memberIndexes, memberIndex);
    }

    public int getMemberIndex(int headIndex) {
        return memberIndexes[headIndex];
    }

    public long getEndOrdinal(int headIndex) {
        return endOrdinals[headIndex];
    }

    /**
     * Returns, for each head, the ascending indexes of the entries that are addressed to its member.
     *
     * @throws MalformedException if a recipient has no head
     */
    public int[][] routeEntries(List<Entry> entries) {
        int[][] entryIndexes = new int[memberIndexes.length][0];
        int[] counts = new int[memberIndexes.length];
        int firstIndex = 0;
        for (EntryRun run : EntryList.listRuns(entries)) {
            for (int index = 0; index < run.getEntryCount() && run.mayHaveRecipients(); index++) {
                for (int recipient : run.getAttributes(index).getRecipients()) {
                    int headIndex = findHeadIndex(recipient);
                    if (headIndex < 0) {
                        throw new MalformedException("recipient=" + recipient + " has no inbox in its block");
                    }
                    entryIndexes[headIndex] =
                            Ints.ensureCapacity(entryIndexes[headIndex], counts[headIndex] + 1, counts[headIndex] + 15);
                    entryIndexes[headIndex][counts[headIndex]++] = firstIndex + index;
                }
            }
            firstIndex += run.getEntryCount();
        }
        Arrays.setAll(entryIndexes, headIndex -> Arrays.copyOf(entryIndexes[headIndex], counts[headIndex]));
        return entryIndexes;
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof InboxLengths that
                && Arrays.equals(memberIndexes, that.memberIndexes)
                && Arrays.equals(endOrdinals, that.endOrdinals);
    }

    @Override
    public int hashCode() {
        return Arrays.hashCode(endOrdinals);
    }

    @Override
    public String toString() {
        return "InboxLengths[memberIndexes=" + Arrays.toString(memberIndexes) + ", endOrdinals="
                + Arrays.toString(endOrdinals) + "]";
    }
}
