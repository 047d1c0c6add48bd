package org.nauset.cli.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.nauset.protocol.control.Proposal;
import org.nauset.protocol.control.SampleChange;
import org.nauset.protocol.control.Signatures;
import org.nauset.protocol.control.StartRecord;
import org.nauset.protocol.epoch.EpochChain;
import org.nauset.protocol.genesis.DealtCluster;
import org.nauset.protocol.grpc.HeightRange;
import org.nauset.protocol.grpc.ValidatorStatus;

class StatusTableTest {
    @Test
    void showsProgressAndRemovesControlCharacters() {
        ValidatorStatus.Builder status =
                ValidatorStatus.newBuilder().setCertifiedHeight(120).setClusterHeight(900);
        Map<Integer, StatusReport> reports = new TreeMap<>();
        reports.put(
                0,
                new StatusReport.Answer(
                        status.setPhase(ValidatorStatus.Phase.CATCHING_UP).build()));
        reports.put(
                1,
                new StatusReport.Answer(status.setPhase(ValidatorStatus.Phase.ACTIVE)
                        .setMissingBlockHeight(40)
                        .setMissingBlockCount(7)
                        .addMutedValidators(3)
                        .build()));
        reports.put(2, new StatusReport.Failure("refused\033[2J\nhere"));

        List<String> lines = StatusTable.formatTable(
                true,
                EpochChain.create(
                        DealtCluster.dealLocalCluster(4, 1, new Random(1)).genesis()),
                reports);

        assertThat(lines.get(0)).isEqualTo("1 of 3 validators are active; a quorum is 3; test-only dealer keys");
        assertThat(lines.get(2)).contains("catching_up").endsWith("  catch-up at height 120 of 900");
        assertThat(lines.get(3)).endsWith("  backfill from height 40, 7 blocks left; muted [3]");
        assertThat(lines.get(4)).endsWith("refused [2J here");
    }

    @Test
    void countsNoValidatorAsActiveThatIsBehindInHeightOrEpoch() {
        StartRecord start =
                new StartRecord(Proposal.createActivation(SampleChange.EPOCH.committee(), 0, 2), Signatures.NONE);
        EpochChain epochs =
                EpochChain.create(SampleChange.CLUSTER.genesis()).appendTrusted(SampleChange.createProof(start, 495));
        // The first two heights may be lies.
        List<Integer> heights = List.of(9000, 9000, 500, 500, 400, 399, 490);
        Map<Integer, StatusReport> reports = new TreeMap<>();
        for (int index = 0; index < heights.size(); index++) {
            reports.put(
                    index,
                    new StatusReport.Answer(ValidatorStatus.newBuilder()
                            .setPhase(ValidatorStatus.Phase.ACTIVE)
                            .setCertifiedHeight(heights.get(index))
                            .setEpoch(index == 6 ? 0 : 1)
                            .build()));
        }

        List<String> lines = StatusTable.formatTable(false, epochs, reports);

        assertThat(lines.get(0)).startsWith("5 of 7 validators are active");
        assertThat(lines.subList(7, 9)).allMatch(line -> line.contains(" behind "));
    }

    @Test
    void countsNeitherMutedNorStoppedValidatorsAsActive() {
        List<ValidatorStatus.Builder> statuses = List.of(
                ValidatorStatus.newBuilder()
                        .addMutedValidators(3)
                        .setIsSafeToRestart(true)
                        .addStoredHeights(
                                HeightRange.newBuilder().setFirstHeight(1).setLastHeight(9))
                        .addStoredHeights(
                                HeightRange.newBuilder().setFirstHeight(20).setLastHeight(30)),
                // One accusation of validator 0 may be a lie.
                ValidatorStatus.newBuilder()
                        .addAllMutedValidators(List.of(0, 3))
                        .setHasStoppedSigning(true),
                ValidatorStatus.newBuilder().addMutedValidators(2).setMaintenanceObstacle("signingPeerCount=0"),
                ValidatorStatus.newBuilder());
        Map<Integer, StatusReport> reports = new TreeMap<>();
        statuses.forEach(status -> reports.put(
                reports.size(),
                new StatusReport.Answer(
                        status.setPhase(ValidatorStatus.Phase.ACTIVE).build())));

        List<String> lines = StatusTable.formatTable(
                true,
                EpochChain.create(
                        DealtCluster.dealLocalCluster(4, 1, new Random(1)).genesis()),
                reports);

        assertThat(lines.get(0)).startsWith("1 of 4 validators are active");
        assertThat(lines.get(2)).contains(" active ", " restart 1-9,20-30 ");
        assertThat(lines.get(3)).contains("not signing");
        assertThat(lines.get(4)).contains(" nothing ").doesNotContain("active");
        assertThat(lines.get(5)).contains(" muted ", " unknown");
    }

    @Test
    void countsNoValidatorAsActiveWhileOrderingHasStopped() {
        Map<Integer, StatusReport> reports = new TreeMap<>();
        for (long ageMillis : List.of(5_000L, 5_001L, 35_000L, 35_000L)) {
            reports.put(
                    reports.size(),
                    new StatusReport.Answer(ValidatorStatus.newBuilder()
                            .setPhase(ValidatorStatus.Phase.ACTIVE)
                            .setMillisSinceCheckpoint(ageMillis)
                            .build()));
        }

        List<String> lines = StatusTable.formatTable(false, EpochChain.create(SampleChange.CLUSTER.genesis()), reports);

        assertThat(lines.get(0)).startsWith("1 of 4 validators are active");
        assertThat(lines.get(5)).contains(" stalled ").endsWith("no checkpoint for 35 s");
    }
}
