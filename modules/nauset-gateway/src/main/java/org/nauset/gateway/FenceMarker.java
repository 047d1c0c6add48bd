package org.nauset.gateway;

import java.security.SecureRandom;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.nauset.client.gateway.GatewayStart;
import org.nauset.gateway.internal.journal.JournalCounters;

/**
 * The numbers at a fence's end that a session cancels before the others: the tag's, or a random subset. Without tags, the
 * cancellations of two journals have equal receipts, but until the marker is final, any other one is foreign. After that, every other
 * instance has seen a foreign entry, and acts on no later receipt. Only the journal's thread uses it.
 */
final class FenceMarker {
    /** With the shortest fence, it fits the smallest sequence window. */
    private static final int SPAN = 128;
    /** Gives 63 random bits, and needs at most 16 gaps. */
    private static final int RANDOM_COUNT = 15;

    private final JournalCounters counters;
    private final NavigableSet<Long> openSequences = new TreeSet<>();
    /** No earlier session or fence of this journal has signed this number or a higher one. */
    private long fenceStartSequence;

    private long endSequence;
    private boolean isContested;

    FenceMarker(JournalCounters counters) {
        this.counters = counters;
    }

    /** In ascending order. No result is a subset of another. */
    static List<Integer> drawOffsets() {
        return IntStream.concat(
                        new SecureRandom().ints(0, SPAN - 1).distinct().limit(RANDOM_COUNT), IntStream.of(SPAN - 1))
                .sorted()
                .boxed()
                .toList();
    }

    /** Puts the marker at the end of the fence, but within maxDistance of its lowest open number. */
    void startMarker(long firstSequence, List<Integer> offsets, GatewayStart history, int maxDistance) {
        fenceStartSequence = firstSequence;
        isContested = false;
        boolean isInherited = counters.deferredEndSequence != 0;
        long deferredSequence = isInherited ? counters.deferredStartSequence : firstSequence;
        long unusedSequence = Math.max(deferredSequence, history.nextSequence());
        long lowestOpenSequence = history.cancelledSequences().stream()
                .filter(sequence -> sequence >= deferredSequence)
                .reduce(unusedSequence, Math::min);
        endSequence = Math.min(counters.fenceEndSequence, lowestOpenSequence + maxDistance);
        long startSequence = endSequence - 1 - offsets.get(offsets.size() - 1);
        offsets.forEach(offset -> openSequences.add(startSequence + offset));
        openSequences.removeIf(sequence -> sequence < deferredSequence || HistoryDiscovery.isFinal(sequence, history));
        counters.deferredStartSequence = deferredSequence;
        counters.deferredEndSequence =
                isInherited ? Math.min(counters.deferredEndSequence, startSequence) : startSequence;
        // The journal may have the receipt of a lower number that a stale history reports as open.
        if (openSequences.isEmpty()
                || (endSequence < counters.fenceEndSequence && history.nextOrdinal() < counters.nextOrdinal)) {
            abandonMarker();
        }
    }

    /** Lets the whole fence be signed at once. */
    void abandonMarker() {
        isContested = true;
        openSequences.clear();
        counters.deferredEndSequence = 0;
    }

    /** Gets the number of every entry. */
    void recordSequence(long sequence) {
        if (openSequences.isEmpty()) {
            return;
        }
        isContested |= isUnsigned(sequence);
        openSequences.remove(sequence);
        if (openSequences.isEmpty()) {
            counters.deferredEndSequence = 0;
        }
    }

    /** Whether this journal has deferred the cancellation of sequence. */
    boolean isUnsigned(long sequence) {
        return (sequence >= counters.deferredStartSequence && sequence < counters.deferredEndSequence)
                || (!openSequences.isEmpty() && sequence >= fenceStartSequence && !openSequences.contains(sequence));
    }

    /** Of two fences with one end, this holds for at most one, unless their markers are equal. */
    boolean isExclusive() {
        return !isContested && endSequence == counters.fenceEndSequence;
    }

    NavigableSet<Long> getOpenSequences() {
        return openSequences;
    }
}
