package org.nauset.admin.reconfigure;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.nauset.protocol.control.ChangeState;
import org.nauset.protocol.control.ChangeStatus;
import org.nauset.protocol.control.ControlRecord;
import org.nauset.protocol.control.Epoch;
import org.nauset.protocol.control.Signatures;
import org.nauset.protocol.control.StartRecord;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.epoch.EpochChain;
import org.nauset.protocol.genesis.Committee;
import org.nauset.protocol.genesis.Member;

/**
 * What the validators of the newest known epoch report. Validators are named by member index.
 *
 * @param state has a counter and a start record that f + 1 validators confirm, and no more progress than an honest one
 * @param statuses of the validators that confirm state
 * @param errors why other validators have not answered
 */
public record ClusterView(
        EpochChain epochs, ChangeState state, Map<Integer, ChangeStatus> statuses, Map<Integer, String> errors) {
    private record ChangeIdentity(long counter, @Nullable StartRecord start) {}

    /** Empty unless f + 1 validators are in the newest epoch and agree. */
    static Optional<ClusterView> findAgreement(
            EpochChain epochs, Map<Integer, ChangeStatus> reports, Map<Integer, String> errors) {
        Committee committee = epochs.getNewest().committee();
        Map<ChangeIdentity, Map<Integer, ChangeStatus>> groups = new HashMap<>();
        reports.forEach((memberIndex, status) -> {
            if (status.epoch() == committee.epoch() && committee.findMember(memberIndex) != null) {
                groups.computeIfAbsent(
                                new ChangeIdentity(
                                        status.state().counter(), status.state().start()),
                                _ -> new TreeMap<>())
                        .put(memberIndex, status);
            }
        });
        return groups.values().stream()
                .flatMap(group -> group.values().stream()
                        .map(ChangeStatus::state)
                        .sorted(Comparator.comparing(ChangeState::phase)
                                .thenComparingInt(state -> state.dealings().size())
                                .reversed())
                        .skip(committee.getFaultBound())
                        .limit(1)
                        .map(state -> new ClusterView(epochs, state, group, errors)))
                .max(Comparator.comparingLong(view -> view.state.counter()));
    }

    public Epoch getEpoch() {
        return epochs.getNewest();
    }

    public Committee getCommittee() {
        return getEpoch().committee();
    }

    public List<Integer> findBlockingMembers() {
        return ChangeStatus.findBlockingMembers(statuses.values(), getCommittee());
    }

    /**
     * Those of {@link #findBlockingMembers}. If there are none, the validators for which any other waits, and the dealers that
     * lack an ordered dealing and wait for nobody. These include the cause of a stall, but a liar can add others.
     */
    Set<Integer> findSuspectedMembers() {
        Set<Integer> suspects = new TreeSet<>(findBlockingMembers());
        if (!suspects.isEmpty()) {
            return suspects;
        }
        statuses.values().forEach(status -> suspects.addAll(listAwaitedMembers(status)));
        if (state.phase() == ChangeState.Phase.DEALING) {
            getCommittee().listRecipients().stream()
                    .map(Member::memberIndex)
                    .filter(dealer -> !state.hasDealing(dealer))
                    .filter(dealer -> Stream.ofNullable(statuses.get(dealer))
                            .allMatch(status -> listAwaitedMembers(status).isEmpty()))
                    .forEach(suspects::add);
        }
        return suspects;
    }

    /** Omits the indexes that are no recipients of the running change, which only a liar reports. */
    List<Integer> listAwaitedMembers(ChangeStatus status) {
        StartRecord start = state.start();
        return status.listAwaitedMembers().stream()
                .filter(index -> start != null && start.proposal().committee().findRecipient(index) != null)
                .toList();
    }

    /** The valid approvals that any validator holds, by statement digest. */
    Map<Digest, Signatures> collectApprovals() {
        Map<Digest, Signatures> collected = new TreeMap<>();
        statuses.values().forEach(status -> addValidApprovals(status, collected));
        return collected;
    }

    /** False for a statement that only liars may report: its approvals stay valid after a cancellation or a start. */
    boolean isPending(Digest statementDigest) {
        return statuses.values().stream()
                        .filter(status -> status.pendingApprovals().stream()
                                .anyMatch(pending -> pending.statementDigest().equals(statementDigest)))
                        .count()
                > getCommittee().getFaultBound();
    }

    /** Stops at the first invalid approval, which proves the validator faulty. */
    private void addValidApprovals(ChangeStatus status, Map<Digest, Signatures> collected) {
        for (ChangeStatus.PendingApprovals pending : status.pendingApprovals()) {
            Digest digest = pending.statementDigest();
            for (Map.Entry<Integer, Bytes> approval :
                    pending.signatures().byMember().entrySet()) {
                Signatures known = collected.getOrDefault(digest, Signatures.NONE);
                if (known.hasSigner(approval.getKey())) {
                    continue;
                }
                Member signer = getCommittee().findMember(approval.getKey());
                if (signer == null
                        || !signer.verifyMemberSignature(
                                ControlRecord.createSignedMessage(getEpoch().getSigningContext(), digest),
                                approval.getValue())) {
                    return;
                }
                collected.put(digest, known.addSignature(approval.getKey(), approval.getValue()));
            }
        }
    }
}
