package org.nauset.gateway.internal.migration;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.nauset.gateway.internal.port.EarlierRecords;
import org.nauset.gateway.internal.port.JournalException;
import org.nauset.gateway.internal.port.OutcomeRow;
import org.nauset.gateway.internal.store.CachedTable;
import org.nauset.gateway.internal.store.OutcomeTable;
import org.nauset.gateway.internal.store.StoredRow;
import org.nauset.protocol.block.EntryLeaf;
import org.nauset.protocol.block.Receipt;
import org.nauset.protocol.encoding.ByteReader;
import org.nauset.protocol.encoding.ByteWriter;
import org.nauset.protocol.encoding.Digest;

/**
 * Attributes the entries from before protocol version 4 to keys: by the old journal's outcomes, by the sequence numbers of its
 * pending rows, and by tags. For one thread.
 */
public final class EarlierEntries implements EarlierRecords {
    private final Digest gatewayId;
    private final VerifiedHistory history;
    private final MigrationState state;
    private final CachedTable openSequences;
    private final Orphans orphans;
    private final UnconfirmedKeys unconfirmedKeys;
    private final UnattributedEntries unattributedEntries;
    private final @Nullable OldOutcomes oldOutcomes;
    /** A binding's key is listed only once its number is closed. Until then, the gateway accepts only the journal's keys. */
    private final Set<Query> deferredConfirmations = new LinkedHashSet<>();

    /** @param oldOutcomes null if the journal cannot have had an earlier format */
    public EarlierEntries(
            Digest gatewayId,
            VerifiedHistory history,
            MigrationState state,
            OutcomeTable outcomes,
            CachedTable openSequences,
            @Nullable OldOutcomes oldOutcomes) {
        this.gatewayId = gatewayId;
        this.history = history;
        this.state = state;
        this.openSequences = openSequences;
        this.oldOutcomes = oldOutcomes;
        orphans = new Orphans(outcomes, state, gatewayId);
        unconfirmedKeys = new UnconfirmedKeys(outcomes, state);
        unattributedEntries = new UnattributedEntries(state, history);
    }

    /** Returns false if the old outcomes have changed since the conversion. They are then no longer used. */
    public boolean loadOldOutcomes() throws JournalException {
        if (oldOutcomes == null
                || state.oldOutcomeTotals == null
                || oldOutcomes.loadIndex().equals(state.oldOutcomeTotals)) {
            return true;
        }
        state.oldOutcomeTotals = null;
        oldOutcomes.releaseIndex();
        return false;
    }

    @Override
    public OptionalLong recordReceipt(Receipt receipt, long nowMillis) {
        EntryLeaf leaf = receipt.leaf();
        long blockMillis = receipt.checkpoint().header().timestampMillis();
        List<Digest> tagDigests = updateOpenTags(leaf);
        StoredRow bindingRow = openSequences.removeRow(RowKeys.computeBindingKey(leaf.sequence()));
        KeyBinding binding = bindingRow == null ? null : ByteReader.decode(bindingRow.content(), KeyBinding::read);
        long decidedMillis = Math.max(nowMillis, blockMillis);

        boolean isForeign = true;
        if (binding != null && binding.matchesReceipt(receipt, tagDigests, gatewayId)) {
            isForeign = false;
            orphans.addBoundReceipt(receipt, binding, decidedMillis);
        } else if (binding == null && Tags.isUntaggedCancellation(leaf)) {
            isForeign = !state.isInOwnFence(leaf.sequence());
        } else {
            orphans.addReceipt(receipt, tagDigests, decidedMillis);
            if (binding != null && binding.matchesSimilarKey(receipt, tagDigests, gatewayId)) {
                orphans.addUnknownOutcome(receipt, binding, decidedMillis);
            }
        }
        if (binding != null && (isForeign || tagDigests.isEmpty())) {
            unconfirmedKeys.addKey(binding, decidedMillis);
        }
        boolean isUnattributed = unattributedEntries.recordReceipt(receipt, isForeign, !tagDigests.isEmpty());
        state.hasUnattributedEntry |= isUnattributed;
        return isUnattributed
                ? OptionalLong.of(OutcomeRow.computeFinalMillis(receipt, nowMillis))
                : OptionalLong.empty();
    }

    @Override
    public void closeSequences(long nowMillis) {
        for (StoredRow row : openSequences.listRows()) {
            openSequences.removeRow(row.key());
            if (row.key().equals(RowKeys.computeBindingKey(row.sortValue()))) {
                unconfirmedKeys.addKey(ByteReader.decode(row.content(), KeyBinding::read), nowMillis);
            }
        }
    }

    @Override
    public void confirmKeys(List<Query> submissions) throws JournalException {
        if (openSequences.getTotals().rowCount() > 0) {
            deferredConfirmations.addAll(submissions);
            return;
        }
        // Adding the submissions to the set would hash every payload.
        unconfirmedKeys.removeKeys(deferredConfirmations);
        deferredConfirmations.clear();
        unconfirmedKeys.removeKeys(submissions);
    }

    @Override
    public boolean mayHaveEntries() {
        return !history.hasStartedWithSessions();
    }

    @Override
    public Map<String, Match> findMatches(List<Query> queries, long retentionStartMillis) throws JournalException {
        Map<String, Decided> outcomes = oldOutcomes == null
                        || state.oldOutcomeTotals == null
                        || state.oldOutcomeEndMillis < retentionStartMillis
                ? Map.of()
                : oldOutcomes.findOutcomes(queries.stream().map(Query::key).toList(), retentionStartMillis);
        Map<String, Match> matches = new HashMap<>(outcomes);
        // Only an entry that names the key, as after its reuse, replaces an old outcome. An equal payload may be
        // another key's.
        orphans.findMatches(
                        queries.stream()
                                .map(query -> outcomes.containsKey(query.key()) ? new Query(query.key(), null) : query)
                                .toList(),
                        retentionStartMillis)
                .forEach((key, match) -> {
                    Decided outcome = outcomes.get(key);
                    if (outcome == null || (match instanceof Decided orphan && replacesOutcome(orphan, outcome))) {
                        matches.put(key, match);
                    }
                });
        unconfirmedKeys.findMatches(queries, retentionStartMillis).forEach(matches::putIfAbsent);
        return matches;
    }

    /** The orphans are rows of the outcome table, and expire there. */
    public void removeExpiredOutcomes(long endMillis, int maxCount) throws JournalException {
        if (state.orphanEndMillis < endMillis) {
            state.orphanEndMillis = 0;
        }
        if (oldOutcomes == null) {
            return;
        }
        if (state.oldOutcomeTotals != null && state.oldOutcomeEndMillis < endMillis) {
            state.oldOutcomeTotals = null;
            state.isRemovingOldOutcomes = true;
            oldOutcomes.releaseIndex();
        }
        state.isRemovingOldOutcomes = state.isRemovingOldOutcomes && oldOutcomes.removeRows(Math.max(1, maxCount)) > 0;
    }

    /** Must precede each commit. */
    public void writeChanges() throws JournalException {
        openSequences.writeChanges();
        orphans.writeChanges();
        unconfirmedKeys.writeChanges();
    }

    MigrationState getState() {
        return state;
    }

    void addBinding(KeyBinding binding) {
        openSequences.putRow(
                RowKeys.computeBindingKey(binding.sequence()),
                binding.sequence(),
                binding.write(new ByteWriter()).toBytes());
    }

    /** Gets the old journal's orphans by ascending sequence number, also those that a key has claimed. */
    void importOrphans(List<Receipt> receipts, long decidedMillis) throws JournalException {
        receipts.forEach(receipt -> orphans.addReceipt(receipt, updateOpenTags(receipt.leaf()), decidedMillis));
        orphans.writeChanges();
    }

    private static boolean replacesOutcome(Decided orphan, Decided outcome) {
        return orphan.sequence() > outcome.sequence()
                || (orphan.sequence() == outcome.sequence() && outcome.receipt() == null);
    }

    /** Stores the entry if it is a key's tag. Removes the tags that name its number, and returns the digests of the earlier ones. */
    private List<Digest> updateOpenTags(EntryLeaf leaf) {
        List<Digest> tagDigests = new ArrayList<>();
        for (Tags.Kind kind : Tags.KEY_KINDS) {
            StoredRow row = openSequences.removeRow(RowKeys.computeOpenTagKey(leaf.sequence(), kind));
            if (row != null) {
                ByteReader reader = new ByteReader(row.content());
                if (reader.readLong() < leaf.ordinal()) {
                    tagDigests.add(reader.readDigest());
                }
            }
        }
        Tags.Kind kind = Tags.findKind(leaf);
        if (kind != null && kind.keyOffset > 0) {
            long keySequence = leaf.sequence() + kind.keyOffset;
            openSequences.putRow(
                    RowKeys.computeOpenTagKey(keySequence, kind),
                    keySequence,
                    new ByteWriter()
                            .writeLong(leaf.ordinal())
                            .writeDigest(leaf.payloadDigest())
                            .toBytes());
        }
        return tagDigests;
    }
}
