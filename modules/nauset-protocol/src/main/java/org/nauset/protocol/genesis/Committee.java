package org.nauset.protocol.genesis;

import com.google.common.collect.Lists;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.nauset.protocol.encoding.ByteReader;
import org.nauset.protocol.encoding.ByteWriter;
import org.nauset.protocol.encoding.MalformedException;
import org.nauset.protocol.encoding.WireFormat;
import org.nauset.protocol.version.ProtocolRules;

/**
 * The members and rules of one epoch.
 *
 * @param members in ascending order of member index. The index in this list is the committee index, which units and
 *     threshold shares use.
 * @param nextMemberIndex above the index of every current or former member
 */
public record Committee(
        int epoch, int protocolVersion, ProtocolParameters parameters, List<Member> members, int nextMemberIndex) {

    public Committee {
        members = List.copyOf(members);
        Genesis.checkValidatorCount(members.size());
        MalformedException.checkRange("epoch", epoch, 0, Integer.MAX_VALUE - 1);
        MalformedException.checkRange("protocol_version", protocolVersion, ProtocolRules.FIRST_VERSION, 0xFFFF);
        MalformedException.checkRange("next_member_index", nextMemberIndex, members.size(), Member.MAX_MEMBER_COUNT);
        parameters.checkPriorityTierSize(members.size());
        long previousIndex = -1;
        for (Member member : members) {
            previousIndex = MalformedException.checkRange(
                    "member_index", member.memberIndex(), previousIndex + 1, nextMemberIndex - 1L);
        }
    }

    public static Committee read(ByteReader reader) {
        return new Committee(
                reader.readInt(),
                reader.readUnsignedShort(),
                ProtocolParameters.read(reader),
                reader.readList("memberCount", Genesis.MAX_VALIDATOR_COUNT, Member::read),
                reader.readUnsignedShort());
    }

    public void write(ByteWriter writer) {
        writer.writeInt(epoch).writeUnsignedShort(protocolVersion);
        parameters.write(writer);
        writer.writeList(members, Member::write).writeUnsignedShort(nextMemberIndex);
    }

    public WireFormat getWireFormat() {
        return WireFormat.forRules(getRules());
    }

    public ProtocolRules getRules() {
        return new ProtocolRules(protocolVersion);
    }

    public int getValidatorCount() {
        return members.size();
    }

    public int getFaultBound() {
        return Genesis.computeFaultBound(members.size());
    }

    public int getQuorumSize() {
        return Genesis.computeQuorumSize(members.size());
    }

    /** Returns -1 if memberIndex is not in this committee. */
    public int findCommitteeIndex(int memberIndex) {
        return Math.max(-1, Collections.binarySearch(listMemberIndexes(), memberIndex));
    }

    public @Nullable Member findMember(int memberIndex) {
        int committeeIndex = findCommitteeIndex(memberIndex);
        return committeeIndex < 0 ? null : members.get(committeeIndex);
    }

    /** Returns null if memberIndex is absent or not in this committee. */
    public @Nullable Member findRecipient(int memberIndex) {
        Member member = findMember(memberIndex);
        return member == null || member.isAbsent() ? null : member;
    }

    /** True if memberIndex has been used or skipped, and is not in this committee. */
    public boolean isRemoved(int memberIndex) {
        return memberIndex < nextMemberIndex && findMember(memberIndex) == null;
    }

    /** In ascending order. */
    public List<Integer> listMemberIndexes() {
        return Lists.transform(members, Member::memberIndex);
    }

    /** The members that receive shares. */
    public List<Member> listRecipients() {
        return members.stream().filter(member -> !member.isAbsent()).toList();
    }

    public int getAbsentCount() {
        return members.size() - listRecipients().size();
    }
}
