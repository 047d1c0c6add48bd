package org.nauset.client.reader.internal;

/** The selector's view of one {@link EntryCall}. */
final class EntryStream {
    private static final long NO_TIMESTAMP = Long.MAX_VALUE;

    final ReaderLink link;
    /** A position in the stream's next block. */
    long position;
    /** Where another stream takes over, or Long.MAX_VALUE. */
    long endPosition;
    /** The block time supplied in the current step of a race. */
    long stepProgressMillis;
    /** Whether the stream had supplied a block before that step. */
    boolean isMeasured;

    boolean isPaused;
    private long timestampMillis = NO_TIMESTAMP;

    EntryStream(ReaderLink link, long position, long endPosition) {
        this.link = link;
        this.position = position;
        this.endPosition = endPosition;
    }

    void startStep() {
        isMeasured = timestampMillis != NO_TIMESTAMP;
        stepProgressMillis = 0;
    }

    /** Returns the block time since the stream's previous block. */
    long recordBlock(VerifiedBlock block) {
        long progressMillis = Math.max(0, block.getTimestampMillis() - timestampMillis);
        stepProgressMillis += progressMillis;
        timestampMillis = block.getTimestampMillis();
        position = block.getEndPosition();
        return progressMillis;
    }
}
