package org.nauset.protocol.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.nauset.protocol.control.SampleChange.EPOCH;
import static org.nauset.protocol.control.SampleChange.createMember;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.nauset.protocol.genesis.Committee;
import org.nauset.protocol.genesis.Member;
import org.nauset.protocol.genesis.ProtocolParameters;

class ProposalTest {
    private final Committee current = EPOCH.committee();
    private final ProposalBuilder builder = new ProposalBuilder(current, 0);

    @Test
    void keepsMemberIndexesAndRenumbersTheCommittee() {
        Committee next =
                builder.removeMember(2).putMember(createMember(9)).build().committee();
        assertThat(IntStream.of(1, 2, 3, 7, 9).map(next::findCommitteeIndex)).containsExactly(1, -1, 2, -1, 6);
        assertThat(next.nextMemberIndex()).isEqualTo(10);
    }

    @Test
    void neverReusesTheIndexOfARemovedMember() {
        Committee next = builder.removeMember(6).build().committee();
        assertThatThrownBy(new ProposalBuilder(next, 0).putMember(createMember(6))::build)
                .hasMessageContaining("member_index=6 cannot be reused");
    }

    @Test
    void growsFrom64To150WithTheDefaultParameters() {
        IntStream.range(7, 64).forEach(index -> builder.putMember(createMember(index)));
        ProposalBuilder second = new ProposalBuilder(builder.build().committee(), 0);
        IntStream.range(64, 150).forEach(index -> second.putMember(createMember(index)));
        assertThat(second.build().committee().parameters()).isEqualTo(ProtocolParameters.createDefaults(150));
    }

    @Test
    void rejectsACommitteeWhoseRefreshWouldNotFitAUnit() {
        builder.setParameters(
                new ProtocolParameters(32 << 10, 64 << 10, 65_540, 8, 256, "1", 86, 100, 65_536, 9, 9, 9));
        IntStream.range(7, 256).forEach(index -> builder.putMember(createMember(index)));
        assertThatThrownBy(builder::build).hasMessageContaining("the next epoch has max_unit_bytes=65540");
    }

    @Test
    void limitsAbsentMembersAndReinstatesThemInARefresh() {
        assertThatThrownBy(builder.setAbsentMembers(List.of(0, 1, 2))::build)
                .hasMessage("absent_count=3; expected 0 to 2");
        Committee next = builder.setAbsentMembers(List.of(0, 1)).build().committee();
        assertThat(next.listRecipients()).hasSize(5);
        assertThat(new ProposalBuilder(next, 0).build().committee().members()).isEqualTo(current.members());
    }

    @Test
    void rejectsACommitteeThatKeepsOnlyTheFaultBoundOfMembers() {
        IntStream.range(0, 5).forEach(index -> builder.removeMember(index).putMember(createMember(7 + index)));
        assertThatThrownBy(builder::build).hasMessage("remaining_member_count=2; expected at least 3");
    }

    @Test
    void rejectsAnotherMembersKey() {
        Member added = createMember(7);
        builder.putMember(added.withKeys(current.members().get(0).memberPublicKey(), added.memberPublicKey()));
        assertThatThrownBy(builder::build).hasMessageContaining("occurs twice");
    }

    @ParameterizedTest
    @CsvSource({
        "32767, 65536, 65536, max_payload_bytes",
        "32768, 65535, 65536, max_envelope_bytes",
        "32768, 65536, 65535, sequence_window"
    })
    void rejectsALowerClientLimit(int payloadBytes, int envelopeBytes, int window, String name) {
        builder.setParameters(
                new ProtocolParameters(payloadBytes, envelopeBytes, 1 << 20, 8, 256, "1", 3, 100, window, 9, 9, 9));
        assertThatThrownBy(builder::build).hasMessageStartingWith(name);
    }

    @Test
    void keepsSharesOnlyForAHigherVersionAlone() {
        assertThatThrownBy(() -> Proposal.createActivation(current, 0, 1).checkSuccessor(current))
                .hasMessage("protocol_version=1; expected at least 2");
        Committee smaller =
                builder.removeMember(0).setProtocolVersion(2).build().committee();
        assertThatThrownBy(() -> new Proposal(0, smaller, true, 0).checkSuccessor(current))
                .hasMessageContaining("may change only protocol_version");
    }
}
