package org.nauset.admin.reconfigure;

import com.google.common.collect.Maps;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.nauset.protocol.control.CancelRecord;
import org.nauset.protocol.control.ChangeState;
import org.nauset.protocol.control.ChangeStatus;
import org.nauset.protocol.control.Signatures;
import org.nauset.protocol.control.StartRecord;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.genesis.Committee;
import org.nauset.protocol.genesis.Member;
import org.nauset.protocol.genesis.ProtocolParameters;

/**
 * The output of {@code reconfigure status}.
 *
 * @param members names by member index
 * @param waitingFor by name, the recipients whose signature each validator lacks, by its own account
 * @param obstacles by name, each validator's own account of why it is not ready
 */
public record StatusLine(
        int epoch,
        long startHeight,
        int protocolVersion,
        Map<Integer, String> members,
        List<String> absentMembers,
        int nextMemberIndex,
        ProtocolParameters parameters,
        ChangeState.Phase phase,
        @Nullable Bytes proposalDigest,
        int dealingCount,
        int quorumSize,
        List<ApprovalLine> pendingApprovals,
        List<String> blockingMembers,
        Map<String, List<String>> waitingFor,
        Map<String, String> obstacles,
        Map<String, String> errors) {

    /** @param proposalDigest null for the cancellation */
    public record ApprovalLine(@Nullable Bytes proposalDigest, int approvalCount, List<String> missingMembers) {
        public static ApprovalLine create(ClusterView view, Digest statementDigest, Signatures approvals) {
            boolean isCancellation = statementDigest.equals(
                    new CancelRecord(view.state().counter(), Signatures.NONE).computeStatementDigest());
            return new ApprovalLine(
                    isCancellation ? null : statementDigest.toBytes(),
                    approvals.getCount(),
                    listNames(view.getCommittee(), member -> !approvals.hasSigner(member.memberIndex())));
        }
    }

    public static StatusLine create(ClusterView view) {
        Committee committee = view.getCommittee();
        Map<Integer, String> names = new TreeMap<>();
        Map<String, String> obstacles = new LinkedHashMap<>();
        Map<String, String> errors = new LinkedHashMap<>();
        for (Member member : committee.members()) {
            names.put(member.memberIndex(), member.name());
            ChangeStatus status = view.statuses().get(member.memberIndex());
            obstacles.put(member.name(), status == null ? "" : status.obstacle());
            errors.put(member.name(), view.errors().getOrDefault(member.memberIndex(), ""));
        }
        obstacles.values().removeIf(String::isEmpty);
        errors.values().removeIf(String::isEmpty);
        StartRecord start = view.state().start();
        Map<Integer, String> allNames = new TreeMap<>(names);
        Stream.ofNullable(start)
                .flatMap(record -> record.proposal().committee().members().stream())
                .forEach(member -> allNames.put(member.memberIndex(), member.name()));
        Map<String, List<String>> waitingFor = new LinkedHashMap<>();
        view.statuses()
                .forEach((index, status) ->
                        waitingFor.put(names.get(index), selectNames(allNames, view.listAwaitedMembers(status))));
        waitingFor.values().removeIf(List::isEmpty);
        return new StatusLine(
                committee.epoch(),
                view.getEpoch().startHeight(),
                committee.protocolVersion(),
                names,
                listNames(committee, Member::isAbsent),
                committee.nextMemberIndex(),
                committee.parameters(),
                view.state().phase(),
                start == null ? null : start.computeStatementDigest().toBytes(),
                view.state().dealings().size(),
                committee.getQuorumSize(),
                view.collectApprovals().entrySet().stream()
                        .filter(entry -> view.isPending(entry.getKey()))
                        .map(entry -> ApprovalLine.create(view, entry.getKey(), entry.getValue()))
                        .toList(),
                selectNames(allNames, view.findSuspectedMembers()),
                waitingFor,
                obstacles,
                errors);
    }

    private static List<String> selectNames(Map<Integer, String> names, Collection<Integer> memberIndexes) {
        return List.copyOf(Maps.filterKeys(names, memberIndexes::contains).values());
    }

    private static List<String> listNames(Committee committee, Predicate<Member> filter) {
        return committee.members().stream().filter(filter).map(Member::name).toList();
    }
}
