package org.nauset.cli.reconfigure;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.nauset.protocol.control.CancelRecord;
import org.nauset.protocol.control.ChangeState;
import org.nauset.protocol.control.ChangeStatus;
import org.nauset.protocol.control.ControlRecord;
import org.nauset.protocol.control.SampleChange;
import org.nauset.protocol.control.Signatures;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.epoch.EpochChain;

class ClusterViewTest {
    private final EpochChain epochs = EpochChain.create(SampleChange.CLUSTER.genesis());

    @Test
    void believesNoCounterThatOnlyTheFaultBoundReports() {
        Map<Integer, ChangeStatus> reports =
                new HashMap<>(Map.of(0, createStatus(9), 1, createStatus(9), 2, createStatus(1), 3, createStatus(1)));
        assertThat(ClusterView.findAgreement(epochs, reports, Map.of())).isEmpty();
        reports.put(4, createStatus(1));
        assertThat(ClusterView.findAgreement(epochs, reports, Map.of())
                        .orElseThrow()
                        .state()
                        .counter())
                .isEqualTo(1);
    }

    @Test
    void collectsOnlyValidApprovals() {
        ControlRecord cancel = SampleChange.signRecord(new CancelRecord(0, Signatures.NONE), 2);
        Digest digest = cancel.computeStatementDigest();
        Signatures forged =
                Signatures.NONE.addSignature(5, cancel.signatures().byMember().get(0));
        Map<Integer, ChangeStatus> reports = Map.of(
                0,
                createStatus(0, new ChangeStatus.PendingApprovals(digest, forged)),
                1,
                createStatus(0, new ChangeStatus.PendingApprovals(digest, cancel.signatures())),
                2,
                createStatus(0));
        assertThat(ClusterView.findAgreement(epochs, reports, Map.of())
                        .orElseThrow()
                        .collectApprovals())
                .isEqualTo(Map.of(digest, cancel.signatures()));
    }

    private static ChangeStatus createStatus(long counter, ChangeStatus.PendingApprovals... approvals) {
        return new ChangeStatus(
                0,
                new ChangeState(ChangeState.Phase.STABLE, counter, null, List.of()),
                List.of(approvals),
                List.of(),
                List.of(),
                "");
    }
}
