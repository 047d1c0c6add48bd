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
import org.nauset.protocol.genesis.Committee;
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
    /** The numbers after the foreign key tags of this session, until their entries arrive. It saves a query for each. */
    private final Set<Long> taggedSequences = new HashSet<>();

    UnattributedEntries(SessionContext context, Journal journal) {
        this.context = context;
        this.journal = journal;
        counters = journal.getCounters();
    }

    /** Gets each entry that is not this journal's, before it is stored as an orphan. */
    void recordForeignEntry(Receipt receipt) throws SQLException {
        EntryLeaf leaf = receipt.leaf();
        BlockHeader header = receipt.checkpoint().header();
        boolean isTagged = taggedSequences.remove(leaf.sequence());
        if (Tags.findKind(leaf) == Tags.Kind.KEY) {
            taggedSequences.add(leaf.sequence() + 1);
        } else if (!isTagged && mayBeUntaggedOutcome(leaf, header.height())) {
            recordEntry(
                    leaf.ordinal(),
                    Math.min(System.currentTimeMillis(), header.timestampMillis() + MAX_OUTAGE.toMillis()));
        }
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

    private boolean mayBeUntaggedOutcome(EntryLeaf leaf, long height) throws SQLException {
        boolean mayFollowFormat1 = counters.ownFenceEndSequence == JournalCounters.FORMAT_1_FENCE_END;
        boolean precedesTags = context.committees().getProtocolVersion(height) < Committee.TAG_PROTOCOL_VERSION;
        if (leaf.kind() == EntryKind.CANCELLATION && !leaf.isExpiry()) {
            // An instance with tags cancels no key without one.
            return Tags.isUntaggedCancellation(leaf) && (mayFollowFormat1 || precedesTags);
        }
        // An instruction that was signed before the activation can be ordered after it. On a cluster that has always
        // had tags,
        // one without a tag is from another program, such as `nauset submit`, and has no key.
        return (mayFollowFormat1
                        || !context.committees().hasStartedWithTags()
                        || (precedesTags && counters.ownFenceEndSequence > 0))
                && !Tags.isKeyTag(journal.findOrphan(leaf.sequence() - 1), leaf);
    }
}
