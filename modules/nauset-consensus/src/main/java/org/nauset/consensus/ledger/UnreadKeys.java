package org.nauset.consensus.ledger;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;
import org.nauset.protocol.block.EntryRun;
import org.nauset.protocol.encoding.ByteReader;
import org.nauset.protocol.encoding.ByteWriter;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.MalformedException;
import org.nauset.protocol.envelope.CheckedSession;
import org.nauset.protocol.envelope.Envelope;

/**
 * The keys of the newest entries of one {@link CheckedSession}, which a signer may not have read. A copy of the signer's process
 * can repeat only those (journal/bugs/memory-snapshot-pays-twice.md). A key is dropped once the signer has shown that it has read
 * the entry, or else when the period after the entry's has ended.
 */
final class UnreadKeys {
    /**
     * In positions; a protocol rule. An instruction is stale if it takes longer, which is at least 13 s at 40,000 per second. All
     * sessions together hold at most two periods: 8 MiB of a snapshot, and about 100 MB of heap.
     */
    static final int PERIOD_LENGTH = 1 << 19;

    /** Stands for an entry without a session. */
    private static final long NO_KEY = 0;

    /** By ordinal, up to nextOrdinal. */
    private Deque<Long> keys = new ArrayDeque<>();

    private Map<Long, Long> newestOrdinalsByKey = new HashMap<>();
    private int peakKeyCount;
    private long nextOrdinal;
    private long period;
    /** The session's entries in period, including dropped ones. */
    private int periodEntryCount;

    UnreadKeys(long nextOrdinal, long nextPosition) {
        this.nextOrdinal = nextOrdinal;
        period = nextPosition / PERIOD_LENGTH;
    }

    static UnreadKeys read(ByteReader reader, long nextOrdinal, long nextPosition) {
        List<Long> storedKeys = reader.readList("unreadKeyCount", 2 * PERIOD_LENGTH, ByteReader::readLong);
        MalformedException.checkRange("unreadKeyCount", storedKeys.size(), 0, nextOrdinal);
        UnreadKeys unread = new UnreadKeys(nextOrdinal - storedKeys.size(), nextPosition);
        storedKeys.forEach(unread::addKey);
        unread.periodEntryCount = reader.readCount("periodEntryCount", PERIOD_LENGTH);
        return unread;
    }

    void write(ByteWriter writer, long nextPosition) {
        enterPeriod(nextPosition);
        writer.writeInt(keys.size());
        keys.forEach(writer::writeLong);
        writer.writeInt(periodEntryCount);
    }

    /** True if an entry that the signer had not read has the same key, or has been dropped. */
    boolean isStale(Bytes requestDigest, long nextPosition) {
        enterPeriod(nextPosition);
        long unreadCount = CheckedSession.countUnreadEntries(requestDigest, nextOrdinal);
        Long ordinal = newestOrdinalsByKey.get(CheckedSession.readKeyPrefix(requestDigest));
        return unreadCount > keys.size() || (ordinal != null && ordinal >= nextOrdinal - unreadCount);
    }

    /**
     * Returns a filter for the consecutive payloads of a run that starts at nextPosition. It also rejects a payload that the run's
     * earlier entries may make stale, so that {@link #isStale} decides it after they have been applied.
     */
    IntPredicate createRunFilter(Envelope envelope, long nextPosition) {
        return new IntPredicate() {
            private final Set<Long> runKeys = new HashSet<>();
            private long maxUnreadCount = Long.MAX_VALUE;

            @Override
            public boolean test(int payloadIndex) {
                Bytes requestDigest = envelope.getAttributes(payloadIndex).getRequestDigest();
                long unreadCount = CheckedSession.countUnreadEntries(requestDigest, nextOrdinal);
                if (isStale(requestDigest, nextPosition)
                        || unreadCount > maxUnreadCount
                        || (nextPosition + runKeys.size()) / PERIOD_LENGTH > period) {
                    return false;
                }
                maxUnreadCount = unreadCount;
                return runKeys.add(CheckedSession.readKeyPrefix(requestDigest));
            }
        };
    }

    /**
     * The result does not depend on how entries are divided into runs.
     *
     * @param hasLowestOpenSequence then no open number of the same signer has a lower read ordinal
     */
    void applyEntries(EntryRun run, boolean hasLowestOpenSequence) {
        for (int index = 0; index < run.getEntryCount(); index++) {
            enterPeriod(run.position() + index);
            periodEntryCount++;
            if (!run.hasSessionRequestDigest()) {
                addKey(NO_KEY);
                continue;
            }
            Bytes requestDigest = run.getAttributes(index).getRequestDigest();
            if (hasLowestOpenSequence) {
                retainNewestKeys(CheckedSession.countUnreadEntries(requestDigest, nextOrdinal));
            }
            addKey(CheckedSession.readKeyPrefix(requestDigest));
        }
    }

    private void addKey(Long key) {
        keys.add(key);
        newestOrdinalsByKey.put(key, nextOrdinal++);
        peakKeyCount = Math.max(peakKeyCount, keys.size());
    }

    /** Several calls have the effect of the last one. */
    private void enterPeriod(long position) {
        long nextPeriod = position / PERIOD_LENGTH;
        if (nextPeriod > period) {
            retainNewestKeys(nextPeriod == period + 1 ? periodEntryCount : 0);
            period = nextPeriod;
            periodEntryCount = 0;
        }
    }

    private void retainNewestKeys(long count) {
        while (keys.size() > count) {
            long ordinal = nextOrdinal - keys.size();
            newestOrdinalsByKey.remove(keys.remove(), ordinal);
        }
        // Neither collection shrinks by itself.
        if (peakKeyCount > 8 * keys.size() + 64) {
            keys = new ArrayDeque<>(keys);
            newestOrdinalsByKey = new HashMap<>(newestOrdinalsByKey);
            peakKeyCount = keys.size();
        }
    }
}
