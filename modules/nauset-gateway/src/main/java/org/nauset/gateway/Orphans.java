package org.nauset.gateway;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.nauset.gateway.internal.journal.Journal;
import org.nauset.gateway.internal.journal.KeyBinding;
import org.nauset.gateway.internal.journal.OutcomeRow;
import org.nauset.gateway.internal.journal.PendingRow;
import org.nauset.protocol.block.EntryLeaf;
import org.nauset.protocol.block.Receipt;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.envelope.EntryKind;

/** Matches the unknown keys of one batch to the receipts whose rows the journal has lost. */
final class Orphans {
    /** A shorter scan is repeated, which keeps the cache far smaller than the orphans. */
    private static final int MIN_CACHED_ORPHAN_COUNT = 8;

    private final Journal journal;
    private final Digest gatewayId;
    /** Those of the submissions' payload and tag digests that an orphan has. */
    private final Set<Digest> presentDigests;
    /** By payload digest, the number from which no orphan lacks a tag. An active session adds no orphan, so that stays true. */
    private final Map<Digest, Long> taggedStartSequences;

    Orphans(Journal journal, Digest gatewayId, List<Request> submissions, Map<Digest, Long> taggedStartSequences)
            throws SQLException {
        this.taggedStartSequences = taggedStartSequences;
        this.journal = journal;
        this.gatewayId = gatewayId;
        List<Digest> digests = new ArrayList<>();
        if (journal.hasOrphans()) {
            for (Request request : submissions) {
                digests.add(request.payloadDigest());
                Tags.KEY_KINDS.forEach(kind -> digests.add(computeTagDigest(kind, request)));
                digests.add(computeTagDigest(Tags.Kind.CANCELLATION, request));
            }
        }
        presentDigests = journal.findOrphanDigests(digests);
    }

    /** Stores the receipts that have no pending row. One that counted as pruned returns to its key, or else displaces that. */
    static void storeReceipts(Journal journal, Digest gatewayId, List<Receipt> receipts) throws SQLException {
        Map<Long, Receipt> orphansBySequence = new TreeMap<>();
        receipts.forEach(receipt -> orphansBySequence.put(receipt.leaf().sequence(), receipt));
        List<KeyBinding> prunedBindings = journal.findPrunedBindings(List.copyOf(orphansBySequence.keySet()));
        List<OutcomeRow> outcomes = new ArrayList<>();
        for (KeyBinding binding : prunedBindings) {
            PendingKey key =
                    new PendingKey(new PendingRow(binding, Bytes.EMPTY, 0, PendingRow.CancelRequest.NONE), gatewayId);
            key.applyDisplacement(journal.getCounters());
            if (key.matchesReceipt(Objects.requireNonNull(orphansBySequence.get(binding.sequence())))) {
                outcomes.add(new OutcomeRow(binding, orphansBySequence.remove(binding.sequence()), false));
            }
        }
        journal.removeOutcomeRows(
                prunedBindings.stream().map(KeyBinding::sequence).toList());
        journal.addOutcomes(outcomes);
        journal.addOrphans(List.copyOf(orphansBySequence.values()));
    }

    /**
     * Gives the request's key the outcome that it had in the lost journal, or returns null if it had none.
     *
     * @throws AmbiguousKeyException if an equal payload may or may not be the key's
     */
    @Nullable
    OutcomeRow claimOutcome(Request request) throws SQLException {
        if (presentDigests.isEmpty()) {
            return null;
        }
        Receipt receipt = findByTag(request);
        Receipt untagged = findUntagged(request.payloadDigest());
        if (untagged != null && request.isKeyReference()) {
            receipt = selectLater(receipt, untagged);
        } else if (untagged != null && receipt == null) {
            throw new AmbiguousKeyException(request.key(), untagged.leaf());
        }
        if (receipt == null) {
            return null;
        }
        EntryLeaf leaf = receipt.leaf();
        Digest payloadDigest = leaf.kind() == EntryKind.INSTRUCTION ? leaf.payloadDigest() : request.payloadDigest();
        OutcomeRow row =
                new OutcomeRow(new KeyBinding(request.key(), leaf.sequence(), payloadDigest, null), receipt, true);
        journal.claimOrphan(row);
        return row;
    }

    private @Nullable Receipt findByTag(Request request) throws SQLException {
        Receipt newest = null;
        for (Tags.Kind kind : Tags.KEY_KINDS) {
            for (long sequence : listSequences(computeTagDigest(kind, request))) {
                // A key's tag names no orphan if a fence has cancelled the instruction, which nobody was told.
                Receipt receipt = journal.findOrphan(sequence + kind.keyOffset);
                if (receipt != null && hasKeyTag(journal, receipt, kind)) {
                    newest = selectLater(newest, receipt);
                }
            }
        }
        for (long sequence : listSequences(computeTagDigest(Tags.Kind.CANCELLATION, request))) {
            Receipt receipt = Objects.requireNonNull(journal.findOrphan(sequence));
            if (Tags.findKind(receipt.leaf()) == Tags.Kind.CANCELLATION) {
                newest = selectLater(newest, receipt);
            }
        }
        return newest;
    }

    private @Nullable Receipt findUntagged(Digest payloadDigest) throws SQLException {
        long endSequence = taggedStartSequences.getOrDefault(payloadDigest, Long.MAX_VALUE);
        if (endSequence == 0) {
            return null;
        }
        List<Long> sequences = listSequences(payloadDigest).stream()
                .filter(sequence -> sequence < endSequence)
                .toList();
        Receipt receipt = findFirstUntagged(sequences);
        if (sequences.size() >= MIN_CACHED_ORPHAN_COUNT) {
            taggedStartSequences.put(
                    payloadDigest, receipt == null ? 0 : receipt.leaf().sequence() + 1);
        }
        return receipt;
    }

    private @Nullable Receipt findFirstUntagged(List<Long> sequences) throws SQLException {
        for (long sequence : sequences) {
            Receipt receipt = Objects.requireNonNull(journal.findOrphan(sequence));
            if (receipt.leaf().kind() == EntryKind.INSTRUCTION && !hasKeyTag(journal, receipt)) {
                return receipt;
            }
        }
        return null;
    }

    /** A key that was used again after its retention has several outcomes, of which the last counts. */
    private static Receipt selectLater(@Nullable Receipt first, Receipt second) {
        return first != null && first.leaf().sequence() > second.leaf().sequence() ? first : second;
    }

    private List<Long> listSequences(Digest digest) throws SQLException {
        return presentDigests.contains(digest) ? journal.listOrphanSequences(digest) : List.of();
    }

    static boolean hasKeyTag(Journal journal, Receipt receipt) throws SQLException {
        for (Tags.Kind kind : Tags.KEY_KINDS) {
            if (hasKeyTag(journal, receipt, kind)) {
                return true;
            }
        }
        return false;
    }

    /** No instance signs a key's entry before its tag is final. */
    private static boolean hasKeyTag(Journal journal, Receipt receipt, Tags.Kind kind) throws SQLException {
        Receipt previous = journal.findOrphan(receipt.leaf().sequence() - kind.keyOffset);
        return previous != null
                && Tags.findKind(previous.leaf()) == kind
                && previous.leaf().ordinal() < receipt.leaf().ordinal();
    }

    private Digest computeTagDigest(Tags.Kind kind, Request request) {
        return EntryLeaf.computePayloadDigest(Tags.createTag(kind, gatewayId, request.key()));
    }
}
