package org.nauset.gateway.internal.journal;

import org.jspecify.annotations.Nullable;
import org.nauset.protocol.block.Receipt;

/** The journal's progress, which {@link Journal#commitChanges} saves with each transaction. */
public final class JournalCounters {
    /** No instance with this journal has signed this sequence number or a higher one. */
    public long nextSequence;

    /** The journal reflects every receipt below this ordinal. */
    public long nextOrdinal;

    /** Every sequence number below this one must be final before a new key is accepted. */
    public long fenceEndSequence;

    /** Until a row that this journal lacks is final, no instance signs this sequence number or a higher one. */
    public long reservedEndSequence;

    /** Another journal has replaced this one, and may have paid the keys of the pending rows below this number. */
    public long displacedEndSequence;

    /** The displaced rows from this number on were never signed, so each entry under their numbers is the other journal's. */
    public long displacedUnsignedSequence;

    /** That holds only once this many more of their numbers are cancelled. Before, the lost successor may have signed them. */
    public long missingFenceCount;

    /** The space-separated subjects of the newest fence tags since the journal was last active. */
    public String fenceTagSubjects = "";

    /** No row has been signed from this number on. The fence of any other copy of the journal ends above it. */
    public long signableEndSequence;

    /** The fence's end when the journal last accounted for every number that was final at its session's start. */
    public long ownFenceEndSequence;

    /** The first number of the fence whose cancellation waits for a marker. */
    public long deferredStartSequence;

    /** The end of those numbers, which no session has signed; 0 without any. */
    public long deferredEndSequence;

    /** The number after the highest foreign entry since the journal was last active, its own fence tags apart; 0 without one. */
    public long foreignEndSequence;

    /** While foreignEndSequence is 0, no entry that the journal lacks under a signed number below this one ends a lost key. */
    public long sealedEndSequence;

    /** By when the newest entry that may be any lost key's outcome was final; 0 without one. */
    public long unattributedMillis;

    /** That entry's ordinal. */
    public long unattributedOrdinal;

    /** Whether the gateway key has had an instance without tags, whose keys are those below firstTagSequence. */
    public boolean hasUntaggedSession;

    /** The lowest known sequence number of a key's tag, or Long.MAX_VALUE. */
    public long firstTagSequence;

    /** The same for a fence's tag, if that is lower. */
    public long firstSessionTagSequence;

    /** The receipt of the gateway's revocation. */
    public @Nullable Receipt revocation;
}
