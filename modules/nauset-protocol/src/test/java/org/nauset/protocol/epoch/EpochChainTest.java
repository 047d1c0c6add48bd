package org.nauset.protocol.epoch;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.nauset.protocol.control.SampleChange.CLUSTER;
import static org.nauset.protocol.control.SampleChange.DECODER;
import static org.nauset.protocol.control.SampleChange.EPOCH;
import static org.nauset.protocol.control.SampleChange.approveProposal;
import static org.nauset.protocol.control.SampleChange.createMember;
import static org.nauset.protocol.control.SampleChange.createProof;

import java.nio.file.Path;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.nauset.protocol.block.Checkpoint;
import org.nauset.protocol.control.Epoch;
import org.nauset.protocol.control.Proposal;
import org.nauset.protocol.control.ProposalBuilder;
import org.nauset.protocol.control.StartRecord;
import org.nauset.protocol.encoding.MalformedException;
import org.nauset.protocol.file.EpochProofFile;
import org.nauset.protocol.genesis.DealtCluster;
import org.nauset.protocol.genesis.Genesis;

class EpochChainTest {
    private final EpochChain first = EpochChain.create(CLUSTER.genesis());
    private final ProposalBuilder builder =
            new ProposalBuilder(EPOCH.committee(), 0).removeMember(0).putMember(createMember(7));
    private final EpochProof proof = createProof(approveProposal(builder.build(), 5), 40);

    @Test
    void startsTheNextEpochAboveTheProvenBlock(@TempDir Path directory) {
        Path file = directory.resolve("epochs.json");
        EpochProofFile.write(file, first.append(proof, DECODER));
        EpochChain chain = EpochProofFile.read(file, CLUSTER.genesis());
        assertThat(chain.getEpoch(0)).isEqualTo(EPOCH);
        assertThat(chain.getEpoch(1))
                .isEqualTo(new Epoch(EPOCH.clusterId(), builder.build().committee(), EPOCH.keys(), 40, 5000));
        assertThatThrownBy(() -> chain.append(proof, DECODER)).hasMessage("epoch=1; expected 2 to 2");
        Genesis other = DealtCluster.dealLocalCluster(4, 0, new Random(2)).genesis();
        assertThatThrownBy(() -> EpochProofFile.read(file, other)).hasMessageStartingWith(file + ": cluster_id=");
    }

    @Test
    void appliesATimestampReset() {
        EpochProof reset =
                createProof(approveProposal(new Proposal(0, builder.build().committee(), false, 7), 5), 40);
        assertThat(reset.verifyProof(EPOCH, DECODER).startTimestampMillis()).isEqualTo(7);
    }

    @Test
    void rejectsACheckpointWithoutAQuorumOfApprovals() {
        StartRecord start = approveProposal(builder.build(), 4);
        assertRejected(createProof(start, 40), "approvalCount=4");
        assertRejected(
                createProof(
                        start.withSignatures(start.signatures()
                                .addSignature(4, start.signatures().byMember().get(0))),
                        40),
                "member_index=4");
    }

    @Test
    void rejectsAnApprovedProposalThatTheBlockDidNotComplete() {
        StartRecord refresh = approveProposal(new ProposalBuilder(EPOCH.committee(), 0).build(), 5);
        assertRejected(
                new EpochProof(refresh, proof.keys(), proof.batchPrefix(), proof.checkpoint()), "does not start");
    }

    @Test
    void rejectsAnUncertifiedBlock() {
        Checkpoint forged = new Checkpoint(
                createProof(proof.start(), 41).checkpoint().header(),
                proof.checkpoint().signature());
        assertRejected(
                new EpochProof(proof.start(), proof.keys(), proof.batchPrefix(), forged), "checkpoint signature");
    }

    private void assertRejected(EpochProof invalid, String expectedReason) {
        assertThatThrownBy(() -> first.append(invalid, DECODER))
                .isInstanceOf(MalformedException.class)
                .hasMessageContaining(expectedReason);
    }
}
