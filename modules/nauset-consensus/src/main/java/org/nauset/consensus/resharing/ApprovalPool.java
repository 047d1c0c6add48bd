package org.nauset.consensus.resharing;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.nauset.protocol.control.CancelRecord;
import org.nauset.protocol.control.ChangeState;
import org.nauset.protocol.control.ChangeStatus;
import org.nauset.protocol.control.ControlRecord;
import org.nauset.protocol.control.Epoch;
import org.nauset.protocol.control.Signatures;
import org.nauset.protocol.control.StartRecord;
import org.nauset.protocol.crypto.KeyDecoder;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.encoding.MalformedException;

/** Collects the members' approvals of start and cancel records until one has a quorum. Thread-safe. */
final class ApprovalPool {
    private final Epoch epoch;
    private final KeyDecoder decoder;

    /** By statement digest. Each member's limit bounds it. */
    private final Map<Digest, ControlRecord> records = new TreeMap<>();

    private volatile ChangeState state = ChangeState.INITIAL;
    private volatile @Nullable ControlRecord approvedRecord;

    ApprovalPool(Epoch epoch, KeyDecoder decoder) {
        this.epoch = epoch;
        this.decoder = decoder;
    }

    synchronized void updateState(ChangeState newState) {
        if (newState.counter() != state.counter()) {
            records.clear();
            approvedRecord = null;
        }
        state = newState;
    }

    /** See {@link ChangeDriver#addApprovals}. */
    void addApprovals(ControlRecord record) {
        ChangeState current = state;
        if (!ChangeState.isApproval(record) || record.signatures().getCount() == 0) {
            throw new MalformedException("expected a start or cancel record with at least one approval");
        }
        int recordEpoch = record instanceof StartRecord start
                ? start.proposal().committee().epoch() - 1
                : epoch.getNumber();
        if (recordEpoch < epoch.getNumber()
                || (recordEpoch == epoch.getNumber() && record.counter() < current.counter())) {
            return;
        }
        if (!current.isApplicable(record)) {
            throw new MalformedException("a record with counter=%s does not apply in phase=%s at counter=%s"
                    .formatted(record.counter(), current.phase(), current.counter()));
        }
        if (record instanceof StartRecord start) {
            start.proposal().checkKeepsBlockTime();
        }
        // Outside the lock, for which the consensus thread may wait.
        current.verifyPartialRecord(record, epoch, decoder);
        mergeApprovals(record.computeStatementDigest(), record);
    }

    /** A record with exactly a quorum of approvals. A cancel record takes precedence. */
    @Nullable
    ControlRecord getApprovedRecord() {
        return approvedRecord;
    }

    synchronized List<ChangeStatus.PendingApprovals> listPendingApprovals() {
        return records.entrySet().stream()
                .map(entry -> new ChangeStatus.PendingApprovals(
                        entry.getKey(), entry.getValue().signatures()))
                .toList();
    }

    private synchronized void mergeApprovals(Digest statementDigest, ControlRecord record) {
        if (record.counter() != state.counter()) {
            return;
        }
        int quorumSize = epoch.committee().getQuorumSize();
        ControlRecord known = records.get(statementDigest);
        Signatures merged = known == null ? Signatures.NONE : known.signatures();
        for (Map.Entry<Integer, Bytes> approval : record.signatures().byMember().entrySet()) {
            if (merged.getCount() < quorumSize && (record instanceof CancelRecord || isBelowLimit(approval.getKey()))) {
                merged = merged.addSignature(approval.getKey(), approval.getValue());
            }
        }
        if (merged.getCount() < quorumSize
                && record.signatures().byMember().keySet().stream().noneMatch(merged::hasSigner)) {
            throw new MalformedException(
                    "a member may approve maxProposalCount=%s proposals at one counter; a cancellation withdraws them"
                            .formatted(ChangeStatus.MAX_PROPOSALS_PER_MEMBER));
        }
        records.put(statementDigest, record.withSignatures(merged));
        if (merged.getCount() == quorumSize && (approvedRecord == null || record instanceof CancelRecord)) {
            approvedRecord = record.withSignatures(merged);
        }
    }

    private boolean isBelowLimit(int memberIndex) {
        return records.values().stream()
                        .filter(record -> record instanceof StartRecord
                                && record.signatures().hasSigner(memberIndex))
                        .count()
                < ChangeStatus.MAX_PROPOSALS_PER_MEMBER;
    }
}
