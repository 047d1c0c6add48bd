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

    /** The receipt of the gateway's revocation. */
    public @Nullable Receipt revocation;
}
