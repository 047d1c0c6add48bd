package org.nauset.consensus.block;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.nauset.consensus.dag.AdmittedUnit;
import org.nauset.consensus.dag.UnitGraph;
import org.nauset.consensus.ledger.Ledger;
import org.nauset.consensus.port.EnvelopeOutcome;
import org.nauset.consensus.port.ValidatorStore;
import org.nauset.consensus.verification.EnvelopeVerification;
import org.nauset.consensus.verification.UnitVerdicts;
import org.nauset.protocol.block.BatchUnit;
import org.nauset.protocol.encoding.WireFormat;
import org.nauset.protocol.envelope.Envelope;
import org.nauset.protocol.genesis.ProtocolParameters;

/** Runs decided batches through the ledger in order. It pauses at an envelope whose verdict is still being computed. */
final class BatchExecutor {
    private final int ownIndex;
    private final ProtocolParameters parameters;
    private final Ledger ledger;
    private final UnitGraph graph;
    private final EnvelopeVerification verification;
    private final RecordExecutor records;
    private final Deque<BlockDraft> drafts = new ArrayDeque<>();

    // The cursor in the first draft.
    private boolean isStarted;
    private int unitIndex;
    private @Nullable UnitCursor cursor;

    private static final class UnitCursor {
        final UnitVerdicts verdicts;
        final List<Envelope> envelopes;
        final List<EnvelopeOutcome> outcomes = new ArrayList<>();
        final BitSet includedInstructions = new BitSet();
        int instructionIndex;

        UnitCursor(UnitVerdicts verdicts, List<Envelope> envelopes) {
            this.verdicts = verdicts;
            this.envelopes = envelopes;
        }
    }

    BatchExecutor(
            int ownIndex,
            ProtocolParameters parameters,
            Ledger ledger,
            UnitGraph graph,
            EnvelopeVerification verification,
            RecordExecutor records) {
        this.ownIndex = ownIndex;
        this.parameters = parameters;
        this.ledger = ledger;
        this.graph = graph;
        this.verification = verification;
        this.records = records;
    }

    void addDraft(BlockDraft draft) {
        drafts.add(draft);
        BatchLimit limit = new BatchLimit(parameters);
        for (BatchUnit batchUnit : draft.batch) {
            AdmittedUnit unit = getUnit(batchUnit);
            if (!limit.tryAddUnit(unit)) {
                continue;
            }
            if (unit.hasRecord()) {
                records.addCandidate(unit, draft);
            }
            if (unit.getEnvelopeCount() > 0) {
                draft.executedUnits.add(unit);
                draft.checkedUnitsByPayload.putIfAbsent(new BlockDraft.PayloadKey(unit), unit);
                ledger.addPendingEnrolments(graph.loadEnvelopes(unit), draft.height);
            }
        }
        draft.checkedUnitsByPayload.values().forEach(verification::requireVerdicts);
    }

    int getDraftCount() {
        return drafts.size();
    }

    /** Continues the oldest draft, and returns it if it is complete. */
    @Nullable
    BlockDraft pollExecutedDraft() {
        BlockDraft draft = drafts.peek();
        if (draft == null) {
            return null;
        }
        if (!isStarted) {
            isStarted = true;
            ledger.startBlock(draft.timestampMillis).forEach(draft::addEntries);
            draft.hasGeneratedEntries = draft.getEntryCount() > 0;
        }
        for (; unitIndex < draft.executedUnits.size(); unitIndex++) {
            if (!executeUnit(draft.executedUnits.get(unitIndex), draft)) {
                return null;
            }
        }
        if (!records.executeRecords(draft)) {
            return null;
        }
        isStarted = false;
        unitIndex = 0;
        draft.inboxState = ledger.getFormat() == WireFormat.V1 ? null : ledger.copyInboxState();
        ledger.removePendingEnrolments(draft.height);
        return drafts.poll();
    }

    void discardDrafts() {
        drafts.clear();
        ledger.removePendingEnrolments(Long.MAX_VALUE);
        records.cancelChecks();
        isStarted = false;
        unitIndex = 0;
        cursor = null;
    }

    private boolean executeUnit(AdmittedUnit unit, BlockDraft draft) {
        if (cursor == null) {
            AdmittedUnit checkedUnit =
                    Objects.requireNonNull(draft.checkedUnitsByPayload.get(new BlockDraft.PayloadKey(unit)));
            cursor = new UnitCursor(verification.getVerdicts(checkedUnit), graph.loadEnvelopes(unit));
        }
        UnitCursor current = cursor;
        Ledger.EntrySink sink = (payloadIndex, run) -> {
            int firstIndex = current.instructionIndex + payloadIndex;
            current.includedInstructions.set(firstIndex, firstIndex + run.getEntryCount());
            draft.addEntries(run);
        };
        for (int index = current.outcomes.size(); index < current.envelopes.size(); index++) {
            Envelope envelope = current.envelopes.get(index);
            EnvelopeOutcome outcome = ledger.executeEnvelope(envelope, current.verdicts.getVerdict(index), sink);
            if (outcome == null) {
                return false;
            }
            current.outcomes.add(outcome);
            current.instructionIndex += envelope.getPayloadCount();
        }
        if (!current.includedInstructions.isEmpty()) {
            draft.sources.add(new ValidatorStore.EntrySource(unit.getLocation(), current.includedInstructions));
            draft.sourceBytes += unit.getPayloadBytes();
        }
        if (unit.getReference().creator() == ownIndex) {
            draft.ownOutcomes.put(unit.getReference(), current.outcomes);
        }
        cursor = null;
        return true;
    }

    private AdmittedUnit getUnit(BatchUnit unit) {
        AdmittedUnit admitted = graph.findUnit(unit.reference());
        if (admitted == null) {
            throw new IllegalStateException("ordered unit=" + unit.reference() + " is not admitted");
        }
        return admitted;
    }
}
