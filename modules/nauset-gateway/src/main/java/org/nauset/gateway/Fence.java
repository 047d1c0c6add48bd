package org.nauset.gateway;

import java.util.UUID;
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
 * Before protocol version 3, a random length and the session's first instruction stand in for the tag.
 */
final class Fence {
    private static final Logger LOGGER = LoggerFactory.getLogger(Fence.class);

    private final SessionContext context;
    private final Journal journal;
    private final JournalCounters counters;
    private final Bytes startTag;
    /** Null until the start; empty before protocol version 3. */
    private @Nullable Bytes tag;

    private boolean isTagFinal;
    private boolean hasFinalInstruction;
    private boolean hasWarned;
    private long highestFinalSequence = -1;

    Fence(SessionContext context, Journal journal) {
        this.context = context;
        this.journal = journal;
        counters = journal.getCounters();
        startTag = context.createFenceStartTag();
    }

    void startFence(GatewayStart history) {
        tag = context.supportsTags()
                ? context.createTag(Tags.Kind.SESSION, UUID.randomUUID().toString())
                : Bytes.EMPTY;
        long reservedEndSequence = Math.max(
                counters.reservedEndSequence,
                counters.nextSequence + context.limits().minReservedCount());
        if (history.nextSequence() > counters.nextSequence) {
            coverPendingSpan(history.nextSequence());
        }
        extendFence(reservedEndSequence);
        if (tag.isEmpty()) {
            counters.hasUntaggedSession = true;
            // Of two sessions that start together, the one with the shorter fence then sees the other.
            journal.extendFence(
                    counters.fenceEndSequence + context.limits().fencePadding().getAsInt());
        }
    }

    /** Gets the sequence number of each row whose instruction is final. */
    void recordInstruction(long sequence) {
        hasFinalInstruction |= isTagFinal && sequence >= counters.fenceEndSequence;
    }

    /** Whether another session may start from the same number, so that this one must sign one new row at a time. */
    boolean mayBeShared() {
        return tag != null && tag.isEmpty() && !hasFinalInstruction;
    }

    /** Whether the untagged cancellation, which matches no row, may be from this journal. */
    boolean mayBeOwnCancellation(EntryLeaf leaf, boolean hasRow, GatewayStart history) {
        return leaf.ordinal() >= history.nextOrdinal()
                ? leaf.sequence() < counters.fenceEndSequence
                : leaf.sequence() < counters.ownFenceEndSequence && !hasRow;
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
        return leaf.sequence() < counters.fenceEndSequence && (isInnerCancellation(leaf) || hasOwnTag(leaf));
    }

    /** Gets every entry that has a sequence number. */
    void recordEntry(EntryLeaf leaf, boolean isForeign, GatewayStart history) {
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
