package org.nauset.simulator.check;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.nauset.protocol.block.Entry;
import org.nauset.protocol.encoding.ByteReader;
import org.nauset.protocol.encoding.Bytes;

/** The rule for stale entries of one checked session, written from docs/protocol.md and docs/wire-format.md. */
final class SessionKeyModel {
    private static final int PERIOD_LENGTH = 1 << 19;

    /** @param key null for an entry without a session's request digest */
    private record KeyUse(@Nullable Bytes key, long position) {}

    private final long firstOrdinal;
    /** By ordinal, from firstOrdinal. */
    private final List<KeyUse> keyUses = new ArrayList<>();

    private long firstRetainedOrdinal;

    SessionKeyModel(long firstOrdinal) {
        this.firstOrdinal = firstOrdinal;
        firstRetainedOrdinal = firstOrdinal;
    }

    /** True if the ledger must reject requestDigest as the next entry. */
    boolean isStale(Bytes requestDigest, Entry entry) {
        long readOrdinal = decodeReadOrdinal(requestDigest);
        if (readOrdinal < firstRetainedOrdinal || readOrdinal > entry.ordinal()) {
            return true;
        }
        Bytes key = decodeKey(requestDigest);
        return keyUses.subList(Math.toIntExact(readOrdinal - firstOrdinal), keyUses.size()).stream()
                .anyMatch(use ->
                        key.equals(use.key()) || use.position() / PERIOD_LENGTH + 1 < entry.position() / PERIOD_LENGTH);
    }

    void applyEntry(Entry entry, boolean hasLowestOpenSequence) {
        Bytes key = null;
        if (entry.hasSessionRequestDigest()) {
            Bytes requestDigest = entry.attributes().getRequestDigest();
            key = decodeKey(requestDigest);
            if (hasLowestOpenSequence) {
                firstRetainedOrdinal = decodeReadOrdinal(requestDigest);
            }
        }
        keyUses.add(new KeyUse(key, entry.position()));
    }

    private static Bytes decodeKey(Bytes requestDigest) {
        return requestDigest.slice(4, 8);
    }

    /** No run reaches an ordinal that has an upper half. */
    private static long decodeReadOrdinal(Bytes requestDigest) {
        return Integer.toUnsignedLong(new ByteReader(requestDigest.slice(28, 4)).readInt());
    }
}
