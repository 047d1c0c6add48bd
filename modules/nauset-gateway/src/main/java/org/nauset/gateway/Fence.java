package org.nauset.gateway;

import java.util.List;
import java.util.NavigableSet;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.nauset.client.gateway.GatewayStart;
import org.nauset.gateway.internal.journal.Journal;
import org.nauset.gateway.internal.journal.JournalCounters;
import org.nauset.protocol.block.EntryLeaf;
import org.nauset.protocol.encoding.Bytes;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The sequence numbers that a session cancels before it accepts a new key. Any journal may be an old copy, whose lost successor
 * has signed instructions that a validator still holds, so every session has a fence. Only the journal's thread uses it.
 *
 * <p>An instance signs only within the reservation that was committed with a row that is final. So the lost instance either stayed
 * within this copy's reservation, or the order has a foreign entry, which no row accounts for. Only then must the fence span
 * maxPendingSpan numbers. Its last number carries the session's random tag, whose receipt proves that the session has seen every
 * earlier entry, whatever the validators have said about the history, and that no other session starts from the same number.
 * The tag is ordered before the other numbers, as the {@link FenceMarker}. Before protocol version 3, a random marker replaces it.
 */
final class Fence {
    private static final Logger LOGGER = LoggerFactory.getLogger(Fence.class);
    private static final int MAX_SAVED_TAG_COUNT = 64;
    /** With validators of earlier releases, the next discovery looks up each open number below the marker. */
    private static final int MAX_UNTAGGED_MARKER_DISTANCE = 512;

    private final SessionContext context;
    private final Journal journal;
    private final JournalCounters counters;
    private final Bytes startTag;
    private final FenceMarker marker;
    private final long sessionStartSequence;
    private final boolean isInheritedFenceSealed;
    /** The first marker above the sealed numbers, if no earlier session has recorded one since; otherwise 0. */
    private final long inheritedMarkerSequence;
    /** Null until the start; empty before protocol version 3. */
    private @Nullable Bytes tag;

    private long markerDeadlineNanos;
    private boolean isTagFinal;
    private boolean hasWarned;
    private long highestFinalSequence = -1;

    Fence(SessionContext context, Journal journal) {
        this.context = context;
        this.journal = journal;
        counters = journal.getCounters();
        startTag = context.createFenceStartTag();
        marker = new FenceMarker(counters);
        sessionStartSequence = counters.nextSequence;
        isInheritedFenceSealed = counters.sealedEndSequence >= counters.fenceEndSequence;
        inheritedMarkerSequence =
                counters.sealedEndSequence >= counters.deferredStartSequence ? counters.deferredEndSequence : 0;
    }

    void startFence(GatewayStart history) {
        long firstSequence = tag == null ? sessionStartSequence : counters.nextSequence;
        if (isInheritedFenceSealed) {
            counters.sealedEndSequence = sessionStartSequence;
        }
        tag = context.supportsTags() ? createSessionTag() : Bytes.EMPTY;
        long reservedEndSequence = Math.max(
                counters.reservedEndSequence,
                counters.nextSequence + context.limits().minReservedCount());
        if (history.nextSequence() > counters.nextSequence) {
            coverPendingSpan(history.nextSequence());
        }
        extendFence(reservedEndSequence);
        counters.hasUntaggedSession |= tag.isEmpty();
        List<Integer> offsets = tag.isEmpty() ? context.limits().markerOffsets().get() : List.of(0);
        journal.extendFence(counters.fenceEndSequence + offsets.get(offsets.size() - 1));
        int maxDistance =
                Math.min(context.getSequenceWindow(), tag.isEmpty() ? MAX_UNTAGGED_MARKER_DISTANCE : Integer.MAX_VALUE);
        marker.startMarker(firstSequence, offsets, history, maxDistance);
        markerDeadlineNanos =
                System.nanoTime() + context.limits().markerTimeout().toNanos();
    }

    /** A marker needs a gap, which a member at its limit lacks. With tags, exactly once does not depend on it. */
    boolean abandonLateMarker() {
        if (marker.getOpenSequences().isEmpty()
                || !context.supportsTags()
                || markerDeadlineNanos - System.nanoTime() > 0) {
            return false;
        }
        marker.abandonMarker();
        journal.markChanged();
        return true;
    }

    /**
     * After pruning, a newer copy of the journal can tell only the first marker from its own, so that one must be final. A higher
     * final number may be that copy's marker, with which it sealed its own fence earlier.
     */
    boolean canSealFence(GatewayStart history) {
        return isTagFinal
                && (isInheritedFenceSealed
                        || (inheritedMarkerSequence != 0
                                && history.nextSequence() == inheritedMarkerSequence + 1
                                && HistoryDiscovery.isFinal(inheritedMarkerSequence, history)));
    }

    /** Records that every open number of the fence gets a cancellation, unless a foreign entry has preceded. */
    void sealFence() {
        counters.sealedEndSequence = counters.fenceEndSequence;
        journal.markChanged();
    }

    void completeFence() {
        counters.foreignEndSequence = 0;
        counters.fenceTagSubjects = "";
        sealFence();
    }

    /** Whether each entry of history that the journal lacks is a signed row's, or else ends no key. */
    boolean excludesLostKeys(GatewayStart history) {
        if (counters.foreignEndSequence != 0
                || history.nextSequence() > counters.ownFenceEndSequence
                || !HistoryDiscovery.isConsistent(history, context.getFirstOrdinal())) {
            return false;
        }
        if (counters.deferredEndSequence == 0) {
            // Another copy's keys may be under the rows that were never signed.
            return Math.min(counters.sealedEndSequence, counters.signableEndSequence) >= history.nextSequence();
        }
        // Another instance reaches the marker only through these numbers.
        return counters.sealedEndSequence >= counters.deferredStartSequence
                && LongStream.range(
                                Math.min(counters.signableEndSequence, counters.deferredStartSequence),
                                counters.deferredEndSequence)
                        .noneMatch(sequence -> HistoryDiscovery.isFinal(sequence, history));
    }

    /** The other numbers are signed only once these are final. */
    NavigableSet<Long> getOpenMarkerSequences() {
        return marker.getOpenSequences();
    }

    /** Whether another session's fence may have the same end, so that a further fence must follow this one. */
    boolean mayBeShared() {
        return tag != null && tag.isEmpty() && !marker.isExclusive();
    }

    /** Whether the entry is from a later fence. Without tags, two instances would repeat their fences for ever unless one stops. */
    boolean isSupersededBy(EntryLeaf leaf) {
        return tag != null
                && tag.isEmpty()
                && marker.getOpenSequences().isEmpty()
                && leaf.sequence() >= counters.fenceEndSequence
                && Tags.isUntaggedCancellation(leaf);
    }

    /** Whether the untagged cancellation, which does not match the row with its number, may be from this journal. */
    boolean mayBeOwnCancellation(EntryLeaf leaf, @Nullable PendingKey pending, GatewayStart history) {
        if (marker.isUnsigned(leaf.sequence())) {
            return false;
        }
        return leaf.ordinal() >= history.nextOrdinal()
                ? leaf.sequence() < counters.fenceEndSequence && (pending == null || pending.isDisplaced)
                : leaf.sequence() < counters.ownFenceEndSequence && pending == null;
    }

    @Nullable
    Bytes getTag() {
        return tag;
    }

    boolean isTagFinal() {
        return isTagFinal;
    }

    /** Whether the entry, whose number has no row, may be one of this journal's cancellations and needs no further one. */
    boolean isOwnEntry(EntryLeaf leaf) {
        return leaf.sequence() < (tag == null ? sessionStartSequence : counters.fenceEndSequence)
                && !marker.isUnsigned(leaf.sequence())
                && (isInnerCancellation(leaf) || hasOwnTag(leaf));
    }

    /** Whether the entry is the tag of an earlier session that did not complete its fence. */
    boolean isInheritedTag(EntryLeaf leaf) {
        return Tags.findKind(leaf) == Tags.Kind.SESSION
                && streamTagSubjects()
                        .anyMatch(subject ->
                                Tags.isCancellationWith(leaf, context.createTag(Tags.Kind.SESSION, subject)));
    }

    /** Gets every entry that has a sequence number. */
    void recordEntry(EntryLeaf leaf, boolean isForeign, GatewayStart history) {
        marker.recordSequence(leaf.sequence());
        highestFinalSequence = Math.max(highestFinalSequence, leaf.sequence());
        if (tag != null && leaf.sequence() >= counters.fenceEndSequence - 1 && !isTagFinal) {
            if (hasOwnTag(leaf)) {
                isTagFinal = true;
            } else {
                extendFence(0);
            }
        }
        if (!isForeign) {
            return;
        }
        if (isInnerCancellation(leaf)) {
            // If each of these moved the span, two recovering instances would extend each other's fence for ever.
            coverPendingSpan(history.nextSequence());
        } else if (Tags.findKind(leaf) == Tags.Kind.SESSION) {
            extendFence(leaf.sequence() + 1 + context.limits().minReservedCount());
        } else {
            coverPendingSpan(Math.max(history.nextSequence(), leaf.sequence() + 1));
        }
    }

    private Bytes createSessionTag() {
        String subject = UUID.randomUUID().toString();
        counters.fenceTagSubjects = Stream.concat(Stream.of(subject), streamTagSubjects())
                .limit(MAX_SAVED_TAG_COUNT)
                .collect(Collectors.joining(" "));
        return context.createTag(Tags.Kind.SESSION, subject);
    }

    private Stream<String> streamTagSubjects() {
        return Stream.of(counters.fenceTagSubjects.split(" ", -1)).filter(subject -> !subject.isEmpty());
    }

    /** Whether the entry may be any fence's, below its last number. */
    private boolean isInnerCancellation(EntryLeaf leaf) {
        return Tags.isUntaggedCancellation(leaf) || Tags.isCancellationWith(leaf, startTag);
    }

    private boolean hasOwnTag(EntryLeaf leaf) {
        return tag != null && Tags.isCancellationWith(leaf, tag);
    }

    private void coverPendingSpan(long lowestOpenSequence) {
        long endSequence = lowestOpenSequence + context.limits().maxPendingSpan();
        if (!hasWarned) {
            hasWarned = true;
            LOGGER.warn(
                    "The journal may be stale: nextSequence={}. No new key is accepted until the numbers below {} are final.",
                    counters.nextSequence,
                    endSequence);
        }
        extendFence(endSequence);
    }

    /** The tag takes the number after those that another instance may have signed, and after every final one. */
    private void extendFence(long signedEndSequence) {
        boolean hasOpenTag = highestFinalSequence < counters.fenceEndSequence - 1;
        if (signedEndSequence >= counters.fenceEndSequence || !hasOpenTag) {
            journal.extendFence(Math.max(signedEndSequence, highestFinalSequence + 1) + 1);
            isTagFinal = false;
        }
    }
}
