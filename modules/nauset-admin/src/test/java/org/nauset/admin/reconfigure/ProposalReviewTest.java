package org.nauset.admin.reconfigure;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.nauset.protocol.control.SampleChange.EPOCH;
import static org.nauset.protocol.control.SampleChange.createKey;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.nauset.admin.MemberProfile;
import org.nauset.protocol.control.Announcement;
import org.nauset.protocol.control.Proposal;
import org.nauset.protocol.control.ProposalBuilder;
import org.nauset.protocol.control.SampleChange;
import org.nauset.protocol.control.Signatures;
import org.nauset.protocol.control.StartRecord;
import org.nauset.protocol.epoch.EpochChain;
import org.nauset.protocol.file.ApprovalFile;
import org.nauset.protocol.file.NetworkAddress;
import org.nauset.protocol.genesis.Member;
import org.nauset.protocol.genesis.ProtocolParameters;
import org.nauset.protocol.grpc.ValidatorStatus;

class ProposalReviewTest {
    private EpochChain epochs = EpochChain.create(SampleChange.CLUSTER.genesis());

    @Test
    void refusesAnAddressThatTheMemberHasNotAnnounced() {
        Announcement announced = announceMember(7, "bank", "a:1");
        assertThatCode(() -> checkProposal(announced.member(), announced)).doesNotThrowAnyException();
        assertThatThrownBy(() -> checkProposal(announceMember(7, "bank", "b:1").member(), announced))
                .hasMessage("member 7 (bank) has not announced these keys and addresses");
    }

    @ParameterizedTest
    @CsvSource({"6, bank, announces the index of member 6", "7, member-2, name=member-2 occurs twice"})
    void refusesAnotherMembersIndexOrName(int index, String name, String expectedReason) {
        Announcement announced = announceMember(index, name, "a:1");
        assertThatThrownBy(() -> checkProposal(announced.member(), announced)).hasMessageContaining(expectedReason);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void refusesANameThatAnotherMemberHasHad(boolean isRemoved) {
        Member holder = EPOCH.committee().findMember(2);
        ProposalBuilder builder = new ProposalBuilder(EPOCH.committee(), 0);
        if (isRemoved) {
            builder.removeMember(2);
        } else {
            builder.putMember(SampleChange.renameMember(holder, "legacy-bank"));
        }
        epochs = epochs.appendTrusted(SampleChange.createProof(new StartRecord(builder.build(), Signatures.NONE), 9));
        Announcement announced = announceMember(7, holder.name(), "a:1");

        assertThatThrownBy(() -> checkProposal(announced.member(), announced))
                .hasMessageStartingWith("member 7 announces name=member-2, which member 2 had in epoch=0");
    }

    @Test
    void refusesAnotherMembersAddress() {
        Proposal proposal = new ProposalBuilder(EPOCH.committee(), 0)
                .putMember(SampleChange.createMember(7))
                .build();
        epochs = epochs.appendTrusted(SampleChange.createProof(new StartRecord(proposal, Signatures.NONE), 9));
        Announcement announced = announceMember(8, "bank", "localhost:2");
        assertThatThrownBy(() -> checkProposal(announced.member(), announced))
                .hasMessage("member 8 (bank) announces address=localhost:2, which belongs to member 7 (bank-7)");
    }

    @Test
    void refusesAnOutdatedValidatorUnlessItIsAbsentOrRemoved() {
        Proposal proposal = new ProposalBuilder(EPOCH.committee(), 0)
                .removeMember(5)
                .setAbsentMembers(List.of(6))
                .setProtocolVersion(3)
                .build();
        ProposalReview review = new ProposalReview(
                epochs, new ApprovalFile(EPOCH.clusterId(), new StartRecord(proposal, Signatures.NONE), List.of()));
        assertThatCode(() -> review.checkVersions(Map.of(5, 2, 6, 2))).doesNotThrowAnyException();
        assertThatThrownBy(() -> review.checkVersions(Map.of(4, 2, 5, 2, 6, 2)))
                .hasMessageStartingWith("the validators of [member-4] lack protocol_version=3");
    }

    @Test
    void refusesTheReplayedAnnouncementOfAReplacedKey() {
        Announcement replayed = announceMember(6, "member-6", "a:1");
        for (Member member : List.of(replayed.member(), EPOCH.committee().findMember(6))) {
            Proposal proposal = new ProposalBuilder(epochs.getNewest().committee(), 0)
                    .putMember(member)
                    .build();
            epochs = epochs.appendTrusted(SampleChange.createProof(new StartRecord(proposal, Signatures.NONE), 9));
        }
        assertThatThrownBy(() -> checkProposal(replayed.member(), replayed))
                .hasMessageContaining("has been in use before");
    }

    @Test
    void refusesAVersionThatARunningValidatorLacks() {
        ProposalReview review = new ProposalReview(
                epochs,
                new ApprovalFile(
                        EPOCH.clusterId(),
                        new StartRecord(Proposal.createActivation(EPOCH.committee(), 0, 3), Signatures.NONE),
                        List.of()));

        assertThatCode(() -> review.checkVersions(Map.of(0, 3, 1, 4))).doesNotThrowAnyException();
        assertThatThrownBy(() -> review.checkVersions(Map.of(0, 3, 4, 2)))
                .hasMessageStartingWith("the validators of [member-4] lack protocol_version=3");
        assertThat(review.describeOutdatedClients(List.of(ValidatorStatus.getDefaultInstance())))
                .isEmpty();
        assertThat(review.describeOutdatedClients(List.of(
                                ValidatorStatus.getDefaultInstance(),
                                ValidatorStatus.newBuilder()
                                        .addAllMembersWithOutdatedClients(List.of(2, 999))
                                        .build()))
                        .orElseThrow())
                .contains("clients of [member-2] lack protocol_version=3");
    }

    @Test
    void refusesAResetOfBlockTime() {
        Proposal reset = new Proposal(
                0, new ProposalBuilder(EPOCH.committee(), 0).build().committee(), false, 7);
        ProposalReview review = new ProposalReview(
                epochs, new ApprovalFile(EPOCH.clusterId(), new StartRecord(reset, Signatures.NONE), List.of()));

        assertThatThrownBy(() -> review.checkProposal(false)).hasMessageContaining("--reset-block-time");
    }

    @Test
    void namesAnUnknownOrMalformedParameter() {
        ProtocolParameters parameters = EPOCH.committee().parameters();
        assertThat(ParameterFields.replaceFields(parameters, Map.of("fixed_votes", "10"))
                        .fixedVotes())
                .isEqualTo("10");
        assertThatThrownBy(() -> ParameterFields.replaceFields(parameters, Map.of("color", "1")))
                .hasMessageStartingWith("--set: name=color; expected one of [max_payload_bytes, ");
        assertThatThrownBy(() -> ParameterFields.replaceFields(parameters, Map.of("sequence_window", "x")))
                .hasMessage("--set: invalid field .sequence_window: expected an integer");
    }

    private Announcement announceMember(int index, String name, String peerAddress) {
        return new MemberProfile(index, name, NetworkAddress.parse(peerAddress), NetworkAddress.parse("a:2"))
                .signAnnouncement(epochs, createKey(1), createKey(2));
    }

    private void checkProposal(Member member, Announcement announcement) {
        Proposal proposal = new ProposalBuilder(epochs.getNewest().committee(), 0)
                .putMember(member)
                .build();
        new ProposalReview(
                        epochs,
                        new ApprovalFile(
                                EPOCH.clusterId(), new StartRecord(proposal, Signatures.NONE), List.of(announcement)))
                .checkProposal(false);
    }
}
