package org.nauset.protocol.control;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.nauset.protocol.encoding.Codec;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.epoch.EpochProof;

class ControlEncodingTest {
    private final StartRecord start =
            SampleChange.approveProposal(new ProposalBuilder(SampleChange.EPOCH.committee(), 0).build(), 5);

    @Test
    void everyMutatedRecordIsMalformedOrCanonical() {
        for (ControlRecord statement : List.of(
                start,
                new CancelRecord(1, Signatures.NONE),
                start.createDealingRecord(1, Digest.ZERO),
                start.createReadyRecord(SampleChange.EPOCH.keys()))) {
            new Codec<>(
                            "record",
                            samples -> SampleChange.signRecord(statement, 5),
                            ControlRecord::write,
                            ControlRecord::read)
                    .assertMutationsAreCanonical(1);
        }
    }

    @Test
    void everyMutatedProofIsMalformedOrCanonical() {
        new Codec<>("epoch proof", samples -> SampleChange.createProof(start, 9), EpochProof::write, EpochProof::read)
                .assertMutationsAreCanonical(1);
    }
}
