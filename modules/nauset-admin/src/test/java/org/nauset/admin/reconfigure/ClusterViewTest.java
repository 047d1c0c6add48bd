package org.nauset.admin.reconfigure;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.nauset.protocol.control.CancelRecord;
import org.nauset.protocol.control.ChangeState;
import org.nauset.protocol.control.ChangeStatus;
import org.nauset.protocol.control.ControlRecord;
import org.nauset.protocol.control.ProposalBuilder;
import org.nauset.protocol.control.SampleChange;
import org.nauset.protocol.control.Signatures;
import org.nauset.protocol.control.StartRecord;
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

    @Test
    void showsNoApprovalsThatOnlyTheFaultBoundReports() {
        ControlRecord cancel = SampleChange.signRecord(new CancelRecord(0, Signatures.NONE), 5);
        ChangeStatus holder = createStatus(
                1, new ChangeStatus.PendingApprovals(cancel.computeStatementDigest(), cancel.signatures()));
        Map<Integer, ChangeStatus> reports = new HashMap<>(Map.of(0, holder, 1, holder, 2, createStatus(1)));
        assertThat(StatusLine.create(ClusterView.findAgreement(epochs, reports, Map.of())
                                .orElseThrow())
                        .pendingApprovals())
                .isEmpty();

        reports.put(3, holder);

        assertThat(StatusLine.create(ClusterView.findAgreement(epochs, reports, Map.of())
                                .orElseThrow())
                        .pendingApprovals())
                .hasSize(1);
    }

    /** Seven members, so three reports would confirm a blocking one. Dealers 0 to 3 are ordered, and 6 gives no answer. */
    @Test
    void namesTheValidatorsThatFewerThanTheFaultBoundWaitFor() {
        StatusLine line = createStalledLine(ChangeState.Phase.DEALING, Map.of(4, List.of(1), 5, List.of(1)));

        assertThat(line.blockingMembers())
                .containsExactly(line.members().get(1), line.members().get(6));
        assertThat(line.waitingFor())
                .containsOnlyKeys(line.members().get(4), line.members().get(5));
    }

    @Test
    void namesTheDealersThatWaitForNobodyAndHaveNoOrderedDealing() {
        StatusLine line = createStalledLine(ChangeState.Phase.DEALING, Map.of(4, List.of(99)));

        assertThat(line.blockingMembers())
                .containsExactly(
                        line.members().get(4),
                        line.members().get(5),
                        line.members().get(6));
    }

    @Test
    void namesOnlyTheConfirmedValidatorsIfThereAreAny() {
        StatusLine line =
                createStalledLine(ChangeState.Phase.PREPARING, Map.of(0, List.of(6), 1, List.of(6), 2, List.of(3, 6)));

        assertThat(line.blockingMembers()).containsExactly(line.members().get(6));
    }

    private StatusLine createStalledLine(ChangeState.Phase phase, Map<Integer, List<Integer>> awaitedMembers) {
        ChangeState state = new ChangeState(
                phase,
                1,
                new StartRecord(new ProposalBuilder(epochs.getNewest().committee(), 0).build(), Signatures.NONE),
                IntStream.range(0, 4)
                        .mapToObj(dealer -> new ChangeState.SelectedDealing(dealer, Digest.ZERO))
                        .toList());
        Map<Integer, ChangeStatus> reports = new HashMap<>();
        IntStream.range(0, 6)
                .forEach(index -> reports.put(
                        index,
                        new ChangeStatus(
                                0, state, List.of(), awaitedMembers.getOrDefault(index, List.of()), List.of(), "")));
        return StatusLine.create(
                ClusterView.findAgreement(epochs, reports, Map.of()).orElseThrow());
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
