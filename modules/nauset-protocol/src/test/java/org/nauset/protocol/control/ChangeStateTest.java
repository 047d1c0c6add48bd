package org.nauset.protocol.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.nauset.protocol.control.SampleChange.DECODER;
import static org.nauset.protocol.control.SampleChange.EPOCH;
import static org.nauset.protocol.control.SampleChange.approveProposal;
import static org.nauset.protocol.control.SampleChange.signRecord;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.encoding.MalformedException;
import org.nauset.protocol.genesis.EpochKeys;
import org.nauset.protocol.genesis.Member;

class ChangeStateTest {
    private final StartRecord start = approveProposal(
            new ProposalBuilder(EPOCH.committee(), 0)
                    .setAbsentMembers(List.of(6))
                    .build(),
            5);
    private ChangeState state = ChangeState.INITIAL;

    @Test
    void completesAfterAQuorumOfDealingsAndEveryRecipientsSignature() {
        acceptRecord(start);
        ControlRecord ready = signRecord(start.createReadyRecord(EPOCH.keys()), 6);
        for (int dealer = 0; dealer < 5; dealer++) {
            assertThat(state.isApplicable(ready)).isFalse();
            ControlRecord dealing = signRecord(start.createDealingRecord(dealer, Digest.ZERO), 6);
            acceptRecord(dealing);
            assertThat(state.isApplicable(dealing)).isFalse();
        }
        assertThat(state.isApplicable(start.createDealingRecord(5, Digest.ZERO)))
                .isFalse();
        assertRejected(signRecord(start.createReadyRecord(EPOCH.keys()), 5), "signatureCount=5");
        acceptRecord(ready);
        assertThat(state.phase()).isEqualTo(ChangeState.Phase.COMPLETE);
        assertThat(state.isApplicable(new CancelRecord(1, Signatures.NONE))).isFalse();
    }

    @Test
    void activatesAVersionWithAQuorumAndNoDealing() {
        StartRecord activation = approveProposal(Proposal.createActivation(EPOCH.committee(), 0, 2), 5);
        acceptRecord(activation);
        assertThat(state.isApplicable(start)).isFalse();
        acceptRecord(signRecord(activation.createReadyRecord(EPOCH.keys()), 5));
        assertThat(state.phase()).isEqualTo(ChangeState.Phase.COMPLETE);
    }

    @Test
    void rejectsTheApprovalsOfACancelledProposal() {
        acceptRecord(start);
        acceptRecord(signRecord(new CancelRecord(1, Signatures.NONE), 5));
        assertThat(state).isEqualTo(new ChangeState(ChangeState.Phase.STABLE, 2, null, List.of()));
        assertThat(state.isApplicable(start)).isFalse();
        assertRejected(
                new StartRecord(new Proposal(2, start.proposal().committee(), false, 0), start.signatures()),
                "member_index=0 is invalid");
    }

    @Test
    void rejectsTooFewApprovalsAndAKeyOfSmallOrder() {
        assertRejected(approveProposal(start.proposal(), 4), "signatureCount=4");
        Member added = SampleChange.createMember(7);
        Proposal proposal = new ProposalBuilder(EPOCH.committee(), 0)
                .putMember(added.withKeys(Digest.ZERO.toBytes(), added.memberPublicKey()))
                .build();
        assertRejected(approveProposal(proposal, 5), "prime order");
    }

    @Test
    void rejectsAbsentSignersAndDealersAndAnotherCheckpointKey() {
        acceptRecord(start);
        assertRejected(signRecord(start.createDealingRecord(0, Digest.ZERO), 7), "member_index=6 is invalid");
        assertRejected(signRecord(start.createDealingRecord(7, Digest.ZERO), 6), "dealer=7 has no share");
        EpochKeys keys = EPOCH.keys();
        EpochKeys changed = new EpochKeys(
                keys.beaconPublicKey(),
                keys.beaconPublicKey(),
                keys.beaconSharePublicKeys(),
                keys.beaconSharePublicKeys());
        assertRejected(signRecord(start.createReadyRecord(changed), 6), "must stay the same");
    }

    private void acceptRecord(ControlRecord record) {
        assertThat(ControlRecord.decode(record.encode())).isEqualTo(record);
        state.verifyRecord(record, EPOCH, DECODER);
        state = state.applyRecord(record, EPOCH.committee());
        ChangeStatus status = new ChangeStatus(
                0,
                state,
                List.of(new ChangeStatus.PendingApprovals(Digest.ZERO, record.signatures())),
                List.of(1),
                List.of(2, 3),
                "lag");
        assertThat(ChangeStatus.decode(status.encode())).isEqualTo(status);
    }

    private void assertRejected(ControlRecord record, String expectedReason) {
        assertThatThrownBy(() -> state.verifyRecord(record, EPOCH, DECODER))
                .isInstanceOf(MalformedException.class)
                .hasMessageContaining(expectedReason);
    }
}
