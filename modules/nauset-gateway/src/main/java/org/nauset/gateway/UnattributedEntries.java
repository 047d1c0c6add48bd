package org.nauset.gateway;

import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.nauset.gateway.internal.journal.Journal;
import org.nauset.gateway.internal.journal.JournalCounters;
import org.nauset.protocol.block.BlockHeader;
import org.nauset.protocol.block.EntryLeaf;
import org.nauset.protocol.block.Receipt;
import org.nauset.protocol.envelope.EntryKind;
import org.nauset.protocol.version.ProtocolRules;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tracks the newest entry that may be the outcome of any lost key. For the key retention after it, an unknown key cannot be told
 * from a retry. Only the journal's thread uses it.
 */
final class UnattributedEntries {
    private static final Logger LOGGER = LoggerFactory.getLogger(UnattributedEntries.class);
    /** A block's time can precede its finality by a whole outage. */
    private static final Duration MAX_OUTAGE = Duration.ofDays(7);

    private final SessionContext context;
    private final Journal journal;
    private final JournalCounters counters;
    /** The open numbers that the foreign key tags of this session name. */
    private final Set<Long> taggedSequences = new HashSet<>();

    UnattributedEntries(SessionContext context, Journal journal) {
        this.context = context;
        this.journal = journal;
        counters = journal.getCounters();
    }

    /** Gets each entry that has a sequence number. Only release 0.2.0 adds a key without a tag above a key's tag. */
    void recordReceipt(Receipt receipt, boolean isForeign) throws SQLException {
        EntryLeaf leaf = receipt.leaf();
        BlockHeader header = receipt.checkpoint().header();
        int keyOffset = Tags.getKeyOffset(leaf);
        if (isForeign && keyOffset > 0) {
            taggedSequences.add(leaf.sequence() + keyOffset);
        }
        boolean hasTag = taggedSequences.remove(leaf.sequence());
        if (leaf.sequence() >= counters.firstTagSequence) {
            boolean isInstruction = leaf.kind() == EntryKind.INSTRUCTION || leaf.isExpiry();
            if (!isForeign || !isInstruction || hasTag || Orphans.hasKeyTag(journal, receipt)) {
                return;
            }
            counters.firstTagSequence = Long.MAX_VALUE;
            counters.firstSessionTagSequence = Long.MAX_VALUE;
        }
        if (Tags.isUntaggedCancellation(leaf)
                && context.committees().getProtocolVersion(header.height()) < ProtocolRules.TAG_VERSION) {
            counters.hasUntaggedSession = true;
        }
        Tags.Kind tagKind = Tags.findKind(leaf);
        if (keyOffset > 0) {
            counters.firstTagSequence = leaf.sequence();
        } else if (tagKind == Tags.Kind.SESSION) {
            counters.firstSessionTagSequence = Math.min(counters.firstSessionTagSequence, leaf.sequence());
        } else if (isForeign && tagKind == null && mayHaveKey(leaf)) {
            recordEntry(
                    leaf.ordinal(),
                    Math.min(System.currentTimeMillis(), header.timestampMillis() + MAX_OUTAGE.toMillis()));
        }
    }

    /** Whether a lost instance may have added a key without a tag above the journal's rows. */
    boolean mayHaveUntaggedKeys() {
        return counters.firstTagSequence == Long.MAX_VALUE && mayHaveUntaggedSession();
    }

    /** @param finalMillis the entry was final by this time */
    void recordEntry(long ordinal, long finalMillis) {
        if (finalMillis > counters.unattributedMillis) {
            boolean wasRefusing = describeRefusal() != null;
            counters.unattributedOrdinal = ordinal;
            counters.unattributedMillis = finalMillis;
            if (!wasRefusing && describeRefusal() != null) {
                LOGGER.warn("{}; see \"Unattributed entries\" in docs/durable-gateway.md", describeRefusal());
            }
        }
    }

    /** Returns null if unknown keys are accepted. */
    @Nullable
    String describeRefusal() {
        if (counters.unattributedMillis == 0) {
            return null;
        }
        Instant endTime =
                Instant.ofEpochMilli(counters.unattributedMillis).plus(context.journalSettings().keyRetention);
        return Instant.now().isAfter(endTime)
                ? null
                : "unknown keys are refused until " + endTime + ", because the journal cannot attribute the entry with"
                        + " ordinal=" + counters.unattributedOrdinal + ", which may be a lost key's outcome";
    }

    private boolean mayHaveKey(EntryLeaf leaf) {
        if (Tags.isUntaggedCancellation(leaf) && leaf.sequence() > counters.firstSessionTagSequence) {
            // It is part of that fence, or its instance was lost before it could answer.
            return false;
        }
        // Otherwise the entry is from another program, such as `nauset submit`.
        return mayHaveUntaggedSession();
    }

    /** Release 0.2.0 leaves no fence at its first start. */
    private boolean mayHaveUntaggedSession() {
        return counters.hasUntaggedSession || !context.committees().hasStartedWithTags();
    }
}
