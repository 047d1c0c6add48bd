package org.nauset.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.nauset.admin.MemberProfile;
import org.nauset.protocol.genesis.Member;

class MemberProfileTest {
    private static final List<Member> MEMBERS = List.of(
            createMember(4, "bank"),
            createMember(3, "bank"),
            createMember(2, "1"),
            createMember(1, "other"),
            createMember(1, "other"));

    @Test
    void refusesANameThatSeveralMembersHaveHad() {
        assertThatThrownBy(() -> MemberProfile.findMemberIndex(MEMBERS, "bank")).hasMessageContaining("[3, 4]");
        assertThat(MemberProfile.findMemberIndex(MEMBERS, "3")).isEqualTo(3);
    }

    @Test
    void refusesANameThatIsAnotherMembersIndex() {
        assertThatThrownBy(() -> MemberProfile.findMemberIndex(MEMBERS, "1")).hasMessageContaining("[1, 2]");
        assertThat(MemberProfile.findMemberIndex(MEMBERS, "other")).isOne();
        assertThat(MemberProfile.findMemberIndex(MEMBERS, "index:1")).isOne();
    }

    private static Member createMember(int memberIndex, String name) {
        Member model = TestLog.GENESIS.createCommittee().members().getFirst();
        return new Member(
                memberIndex,
                name,
                model.peerAddress(),
                model.clientAddress(),
                model.validatorPublicKey(),
                model.memberPublicKey(),
                false);
    }
}
