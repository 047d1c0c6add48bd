package org.nauset.consensus.block;

import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.nauset.consensus.context.CoreContext;
import org.nauset.consensus.dag.AdmittedUnit;
import org.nauset.consensus.dag.UnitGraph;
import org.nauset.consensus.port.TaskRunner;
import org.nauset.protocol.control.ChangeState;
import org.nauset.protocol.control.ControlRecord;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.MalformedException;
import org.nauset.protocol.unit.UnitPayload;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Applies the control records of each batch in order. Workers verify all applicable records of a batch in parallel. */
final class RecordExecutor {
    private static final Logger LOGGER = LoggerFactory.getLogger(RecordExecutor.class);

    /** The control record of one unit of a batch. */
    record Candidate(int creator, ControlRecord record) {}

    private enum CheckState {
        RUNNING,
        VALID,
        INVALID,
        CANCELLED
    }

    private static final class Check {
        volatile CheckState state = CheckState.RUNNING;
    }

    private final CoreContext context;
    private final ReplicatedState state;
    private final UnitGraph graph;
    private final BitSet forgers = new BitSet();

    /** For the current batch. Many units carry equal records, and a verdict is the same wherever its record applies. */
    private final Map<ControlRecord, Check> checks = new HashMap<>();

    RecordExecutor(CoreContext context, ReplicatedState state, UnitGraph graph) {
        this.context = context;
        this.state = state;
        this.graph = graph;
    }

    /** True if a unit of creator had a malformed or badly signed record. This is local, and changes no block. */
    boolean isForger(int creator) {
        return forgers.get(creator);
    }

    void addCandidate(AdmittedUnit unit, BlockDraft draft) {
        int creator = unit.getReference().creator();
        Bytes frame = Objects.requireNonNull(
                UnitPayload.findRecordFrame(graph.loadUnit(unit).payload()));
        try {
            draft.recordCandidates.add(new Candidate(creator, ControlRecord.decode(frame)));
        } catch (MalformedException exception) {
            addForger(creator);
        }
    }

    /** Returns false if a verdict is still being computed. */
    boolean executeRecords(BlockDraft draft) {
        for (; !draft.recordCandidates.isEmpty(); draft.recordCandidates.removeFirst()) {
            Candidate next = draft.recordCandidates.getFirst();
            if (!state.getChange().isApplicable(next.record())) {
                continue;
            }
            Check check = checks.get(next.record());
            if (check == null) {
                draft.recordCandidates.stream()
                        .map(Candidate::record)
                        .filter(state.getChange()::isApplicable)
                        .forEach(record -> checks.computeIfAbsent(record, this::startCheck));
                return false;
            } else if (check.state == CheckState.RUNNING) {
                return false;
            } else if (check.state == CheckState.VALID) {
                state.applyRecord(next.record());
                draft.records.add(next.record());
            } else {
                addForger(next.creator());
            }
        }
        cancelChecks();
        return true;
    }

    void cancelChecks() {
        checks.values().forEach(check -> check.state = CheckState.CANCELLED);
        checks.clear();
    }

    private Check startCheck(ControlRecord record) {
        Check check = new Check();
        ChangeState change = state.getChange();
        context.ports()
                .tasks()
                .runTask(
                        TaskRunner.Priority.VERIFICATION,
                        () -> check.state == CheckState.CANCELLED ? CheckState.CANCELLED : verifyRecord(change, record),
                        result -> check.state = result);
        return check;
    }

    /** Runs on a worker. */
    private CheckState verifyRecord(ChangeState change, ControlRecord record) {
        try {
            change.verifyRecord(
                    record, context.cluster().getEpoch(), context.cluster().getSchemes());
            return CheckState.VALID;
        } catch (MalformedException exception) {
            return CheckState.INVALID;
        }
    }

    private void addForger(int creator) {
        if (creator != context.getOwnIndex() && !forgers.get(creator)) {
            LOGGER.warn(
                    "validator={} included an invalid control record; its units are no longer linked",
                    context.getMemberIndex(creator));
            forgers.set(creator);
        }
    }
}
