package org.nauset.storage.index;

import org.nauset.consensus.port.BlockArchive;
import org.nauset.protocol.encoding.ByteReader;
import org.nauset.protocol.encoding.ByteWriter;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.Digest;
import org.nauset.storage.file.Varints;

/** The position, ordinal and sequence number of some entries of one client, as differences in log order. */
final class PostingChunk {
    /** Bounds the scan of one lookup to about 4 KiB. */
    private static final int MAX_POSTING_COUNT = 1024;

    private final Digest clientId;
    private final ByteWriter postings = new ByteWriter(32);
    private int postingCount;
    private long lastPosition;
    private long lastOrdinal;
    private long lastSequence;
    private long minOrdinal = Long.MAX_VALUE;
    private long maxOrdinal = -1;
    private long minSequence = Long.MAX_VALUE;
    private long maxSequence = -1;

    PostingChunk(Digest clientId) {
        this.clientId = clientId;
    }

    /** The position of the entry that key names in encoded postings, or NOT_FOUND. */
    static long findPosition(Bytes postings, EntryKey key) {
        ByteReader reader = new ByteReader(postings);
        long position = 0;
        long ordinal = 0;
        long sequence = 0;
        while (reader.getRemainingBytes() > 0) {
            position += Varints.readVarint(reader);
            ordinal += Varints.readVarint(reader);
            sequence += Varints.readVarint(reader);
            if (key.matchesNumbers(ordinal, sequence)) {
                return position;
            }
        }
        return BlockArchive.NOT_FOUND;
    }

    void addPosting(long position, long ordinal, long sequence) {
        Varints.writeVarint(postings, position - lastPosition);
        Varints.writeVarint(postings, ordinal - lastOrdinal);
        Varints.writeVarint(postings, sequence - lastSequence);
        postingCount++;
        lastPosition = position;
        lastOrdinal = ordinal;
        lastSequence = sequence;
        minOrdinal = Math.min(minOrdinal, lastOrdinal);
        maxOrdinal = Math.max(maxOrdinal, lastOrdinal);
        if (sequence != EntryKey.NO_SEQUENCE) {
            minSequence = Math.min(minSequence, sequence);
            maxSequence = Math.max(maxSequence, sequence);
        }
    }

    boolean isFull() {
        return postingCount == MAX_POSTING_COUNT;
    }

    Bytes getPostings() {
        return postings.toBytes();
    }

    ClientRange createRange(int postingsOffset) {
        return new ClientRange(clientId, minOrdinal, maxOrdinal, minSequence, maxSequence, postingsOffset);
    }
}
