package org.nauset.protocol.control;

import java.util.Collection;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.nauset.protocol.encoding.MalformedException;
import org.nauset.protocol.genesis.Committee;
import org.nauset.protocol.genesis.Member;
import org.nauset.protocol.genesis.ProtocolParameters;

/** Derives a proposal that reshares. Without any change it is a refresh, in which no member is absent. */
public final class ProposalBuilder {
    private final Committee current;
    private final long counter;
    private final NavigableMap<Integer, Member> members = new TreeMap<>();
    private Set<Integer> absentMembers = Set.of();
    private @Nullable ProtocolParameters parameters;
    private int protocolVersion;

    public ProposalBuilder(Committee current, long counter) {
        this.current = current;
        this.counter = counter;
        protocolVersion = current.protocolVersion();
        current.members().forEach(member -> members.put(member.memberIndex(), member));
    }

    /** Adds a member, or replaces the one with its index. */
    public ProposalBuilder putMember(Member member) {
        members.put(member.memberIndex(), member);
        return this;
    }

    public ProposalBuilder removeMember(int memberIndex) {
        checkMember(memberIndex);
        members.remove(memberIndex);
        return this;
    }

    public ProposalBuilder setAbsentMembers(Collection<Integer> memberIndexes) {
        absentMembers = new TreeSet<>(memberIndexes);
        return this;
    }

    public ProposalBuilder setParameters(ProtocolParameters newParameters) {
        parameters = newParameters;
        return this;
    }

    public ProposalBuilder setProtocolVersion(int newVersion) {
        protocolVersion = newVersion;
        return this;
    }

    /** Unless they were set, the current ones adapted to the new validator count. */
    public ProtocolParameters getParameters() {
        return parameters != null
                ? parameters
                : current.parameters().adaptToValidatorCount(current.getValidatorCount(), members.size());
    }

    /** @throws MalformedException if the result is not a valid successor */
    public Proposal build() {
        absentMembers.forEach(this::checkMember);
        Committee next = new Committee(
                current.epoch() + 1,
                protocolVersion,
                getParameters(),
                members.values().stream()
                        .map(member -> member.withAbsence(absentMembers.contains(member.memberIndex())))
                        .toList(),
                members.keySet().stream().mapToInt(index -> index + 1).reduce(current.nextMemberIndex(), Math::max));
        Proposal proposal = new Proposal(counter, next, false, 0);
        proposal.checkSuccessor(current);
        return proposal;
    }

    private void checkMember(int memberIndex) {
        if (!members.containsKey(memberIndex)) {
            throw new MalformedException("member_index=" + memberIndex + " is not in the committee");
        }
    }
}
