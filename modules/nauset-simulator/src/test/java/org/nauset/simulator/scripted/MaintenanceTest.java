package org.nauset.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nauset.consensus.message.BlockReply;
import org.nauset.consensus.message.BlockRequest;
import org.nauset.consensus.message.PeerVersion;
import org.nauset.consensus.message.SnapshotRequest;
import org.nauset.consensus.message.StoredHeights;
import org.nauset.consensus.port.CoreStatus;
import org.nauset.consensus.port.EpochStatus;
import org.nauset.consensus.port.MaintenanceStatus;
import org.nauset.protocol.block.CertifiedBlock;
import org.nauset.protocol.control.ChangeState;
import org.nauset.simulator.cluster.ProcessTiming;
import org.nauset.simulator.cluster.SimulatedProcess;
import org.nauset.simulator.scenario.Fault;
import org.nauset.simulator.scenario.FaultAction;

/** What /maintenancez and /readyz learn from the core. */
class MaintenanceTest {
    @Test
    void replacingEveryDiskWhenItIsSafeLosesNoBlock() {
        ScriptedCluster cluster = new ScriptedCluster(script -> script.snapshotInterval = 10);
        cluster.runByteLoad(1000, 100, List.of(0));
        cluster.runFor(70_000);
        List<CertifiedBlock> blocks = cluster.waitForIdenticalBlocks(600);
        // Backfill takes far longer than rejoining.
        cluster.delayDeliveries(delivery -> delivery.message() instanceof BlockReply ? 2000 : 0);

        int historyWaitCount = 0;
        for (int index : cluster.listRunningIndexes()) {
            cluster.waitUntil(
                    "three signers", () -> getMaintenance(cluster, index).restartObstacle() == null);
            historyWaitCount += getMaintenance(cluster, index).wipeObstacle() == null ? 0 : 1;
            cluster.waitUntil("two copies", () -> getMaintenance(cluster, index).wipeObstacle() == null);
            cluster.replaceDisk(index);
            cluster.runFor(300);
            cluster.waitUntilAll("readiness", status -> status.phase() == CoreStatus.Phase.ACTIVE);
        }

        assertThat(historyWaitCount).isPositive();
        cluster.waitForHeight(cluster.getReportedHeight());
        cluster.listRunningIndexes().forEach(index -> cluster.assertStoredBlocks(index, blocks));
    }

    @Test
    void validatorWithAHungDiskIsNoSignerToItselfOrItsPeers() {
        ScriptedCluster cluster = new ScriptedCluster(_ -> {});
        cluster.runFor(5000);
        assertThat(getMaintenance(cluster, 1)).isEqualTo(new MaintenanceStatus(false, false, false, null, null));

        cluster.getValidator(0).getDisk().getData().setExtraDelayMicros(1_000_000_000);
        cluster.runFor(6000);

        assertThat(cluster.getStatus(0).phase()).isEqualTo(CoreStatus.Phase.ACTIVE);
        assertThat(getMaintenance(cluster, 0)).isEqualTo(new MaintenanceStatus(false, true, false, null, null));
        assertThat(getMaintenance(cluster, 1).restartObstacle()).contains("signingPeerCount=2", "Peers [0]");
    }

    @Test
    void validatorThatWaitsForAQuorumHasNotStoppedSigning() {
        ScriptedCluster cluster = new ScriptedCluster(_ -> {});
        cluster.stopValidator(2);
        cluster.stopValidator(3);
        cluster.runFor(300);
        assertThat(getMaintenance(cluster, 0).wipeObstacle()).contains("2, 3]");

        cluster.runFor(10_000);

        assertThat(getMaintenance(cluster, 0).hasStoppedSigning()).isFalse();
    }

    @Test
    void frozenProcessHasNotStoppedSigningWhenItResumes() {
        ScriptedCluster cluster = new ScriptedCluster(script -> script.timing = new ProcessTiming(1000, 0, 0, 20_000));
        cluster.pauseRounds();
        cluster.runFor(500);
        cluster.getValidator(0).changePauseCount(1);
        cluster.resumeRounds();
        cluster.runFor(6000);

        cluster.getValidator(0).changePauseCount(-1);

        for (int millis = 0; millis < 500; millis++) {
            cluster.runFor(1);
            assertThat(getMaintenance(cluster, 0).hasStoppedSigning()).isFalse();
        }
    }

    @Test
    void longestIdleIntervalKeepsCheckpointsRecentAndPeersSigning() {
        ScriptedCluster cluster = new ScriptedCluster(script -> script.idleRoundIntervalMillis = 5000);

        for (int sampleIndex = 0; sampleIndex < 2000; sampleIndex++) {
            cluster.runFor(5);
            assertThat(cluster.getStatus(0).millisSinceCheckpoint()).isLessThan(3000);
            assertThat(getMaintenance(cluster, 0).restartObstacle()).isNull();
        }
    }

    @Test
    void mutedPeerIsNoSigner() {
        ScriptedCluster cluster = new ScriptedCluster(script ->
                script.lies = List.of(Fault.createLie(2, Fault.NO_END_SECONDS, FaultAction.FORK, List.of(3), 2)));
        cluster.runFor(1000);
        assertThat(getMaintenance(cluster, 0).restartObstacle()).isNull();

        cluster.waitUntilAll(
                "the fork proof", status -> status.mutedValidators().contains(3));
        cluster.runFor(300);

        assertThat(getMaintenance(cluster, 0).restartObstacle()).contains("Peers [3]");
    }

    @Test
    void peersWhoseReportsAreLostPermitARestartButVouchForNoBlock() {
        ScriptedCluster cluster = new ScriptedCluster(_ -> {});
        cluster.dropDeliveries(delivery -> delivery.sender() >= 2 && delivery.message() instanceof StoredHeights);
        for (int peer : List.of(2, 3)) {
            cluster.runFor(100);
            cluster.simulation.getNetwork().resetConnection(0, peer);
        }

        cluster.runFor(5000);

        assertThat(getMaintenance(cluster, 0).restartObstacle()).isNull();
        assertThat(getMaintenance(cluster, 0).wipeObstacle()).contains("fewer than 2 peers", "from height=1 ");
    }

    @Test
    void validatorThatAloneConnectsAPeerIsNeeded() {
        ScriptedCluster cluster = new ScriptedCluster(_ -> {});
        List.of(2, 3).forEach(peer -> cluster.simulation.getNetwork().changeCutCount(1, peer, 1));
        cluster.runFor(5000);

        for (int sampleIndex = 0; sampleIndex < 100; sampleIndex++) {
            cluster.runFor(100);
            assertThat(getMaintenance(cluster, 0).restartObstacle()).contains("Peers [1]");
        }
        List.of(2, 3).forEach(peer -> cluster.simulation.getNetwork().changeCutCount(1, peer, -1));
        cluster.waitUntil("the connections", () -> getMaintenance(cluster, 0).restartObstacle() == null);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void unitThatArrivesLateIsNoRecentSignature(boolean isFrozen) {
        ScriptedCluster cluster = new ScriptedCluster(_ -> {});
        cluster.simulation.getNetwork().resetConnection(0, 1);
        cluster.waitUntil("three signers", () -> getMaintenance(cluster, 0).restartObstacle() == null);
        if (isFrozen) {
            cluster.getValidator(0).changePauseCount(1);
        } else {
            cluster.stopValidator(0);
        }
        cluster.runFor(500);
        cluster.getValidator(1).getDisk().getData().setExtraDelayMicros(1_000_000_000);
        cluster.runFor(13_000);
        if (isFrozen) {
            cluster.getValidator(0).changePauseCount(-1);
        } else {
            cluster.startValidator(0);
        }

        for (int sampleIndex = 0; sampleIndex < 800; sampleIndex++) {
            cluster.runFor(10);
            assertThat(getMaintenance(cluster, 0).restartObstacle()).isNotNull();
        }
    }

    @Test
    void unreadableBlocksThatNoPeerHoldsForbidAWipe() {
        ScriptedCluster cluster = new ScriptedCluster(script -> {
            script.snapshotInterval = 10;
            script.gcDepth = 10;
            script.storeCustomizer = settings -> settings.withSegmentBytes(4 << 10);
        });
        cluster.waitForIdenticalBlocks(100);
        cluster.dropDeliveries(
                delivery -> delivery.message() instanceof BlockRequest request && request.firstHeight() <= 50);
        for (int index = 1; index < 4; index++) {
            cluster.replaceDisk(index);
            ScriptedChanges changes = new ScriptedChanges(cluster);
            changes.waitForVoters(index);
        }
        cluster.stopValidator(0);
        cluster.startValidator(0);
        cluster.runFor(10_000);
        String obstacle = getMaintenance(cluster, 0).wipeObstacle();
        assertThat(obstacle).contains("from height=1 to");

        SimulatedProcess process = cluster.getProcess(0);
        cluster.getValidator(0).getDisk().getData().setReadErrorProbability(1);
        process.runAction(() -> LongStream.rangeClosed(1, 10).forEach(process.getArchive()::readBlock));
        cluster.runFor(500);

        assertThat(process.getArchive().getLogHeights().getFirst()).isGreaterThan(1);
        assertThat(getMaintenance(cluster, 0).wipeObstacle()).isEqualTo(obstacle);
    }

    /** The next committee is 0 to 4 without the absent 3, so its quorum needs every recipient. Validator 4 is not ready. */
    @Test
    void recipientOfAPreparingChangeIsNeeded() {
        ScriptedCluster cluster = new ScriptedCluster(script -> script.spareCount = 1);
        ScriptedChanges changes = new ScriptedChanges(cluster);
        cluster.wipeDisk(4);
        cluster.startValidator(4);
        changes.submitProposal(proposal ->
                proposal.putMember(changes.consortium.createMember(4)).setAbsentMembers(List.of(3)));
        changes.waitForPhase(ChangeState.Phase.PREPARING);
        cluster.runFor(5000);

        assertThat(getMaintenance(cluster, 0).restartObstacle()).contains("the running change");
        assertThat(getMaintenance(cluster, 0).wipeObstacle()).contains("the running change");
        assertThat(getMaintenance(cluster, 4).wipeObstacle()).contains("the running change");
        assertThat(getMaintenance(cluster, 3).wipeObstacle()).isNull();
        changes.cancelChange();
        cluster.waitUntil("the permission", () -> getMaintenance(cluster, 0).wipeObstacle() == null);
    }

    @Test
    void recipientWithASpareMayRestartButKeepsItsData() {
        ScriptedCluster cluster = new ScriptedCluster(script -> script.spareCount = 1);
        ScriptedChanges changes = new ScriptedChanges(cluster);
        cluster.wipeDisk(4);
        cluster.startValidator(4);
        changes.submitProposal(proposal -> proposal.putMember(changes.consortium.createMember(4)));
        changes.waitForPhase(ChangeState.Phase.PREPARING);
        cluster.runFor(5000);

        assertThat(getMaintenance(cluster, 0).restartObstacle()).isNull();
        assertThat(getMaintenance(cluster, 0).wipeObstacle()).contains("signing record");
    }

    /** Validator 3 has been absent, and has signed ready. Validator 4 never does. */
    @Test
    void observerThatARunningChangeGivesSharesKeepsItsData() {
        ScriptedCluster cluster = new ScriptedCluster(script -> script.spareCount = 1);
        ScriptedChanges changes = new ScriptedChanges(cluster);
        changes.changeCommittee(proposal -> proposal.setAbsentMembers(List.of(3)));
        changes.waitForRole(3, EpochStatus.Role.OBSERVING);
        cluster.waitUntil("the permission", () -> getMaintenance(cluster, 3).wipeObstacle() == null);
        cluster.wipeDisk(4);
        cluster.startValidator(4);

        changes.submitProposal(proposal -> proposal.putMember(changes.consortium.createMember(4)));
        changes.waitForPhase(ChangeState.Phase.PREPARING);
        cluster.runFor(5000);

        assertThat(cluster.getProcess(3).getEpochStatus().role()).isEqualTo(EpochStatus.Role.OBSERVING);
        assertThat(getMaintenance(cluster, 3).wipeObstacle()).contains("signing record");
        changes.cancelChange();
        cluster.waitUntil("the permission", () -> getMaintenance(cluster, 3).wipeObstacle() == null);
    }

    /** Peers send their stored heights to no joining validator, and this one has not reached the start record. */
    @Test
    void joinerDoesNotTakeItsPeersForTheFirstRelease() {
        ScriptedCluster cluster = new ScriptedCluster(script -> script.spareCount = 1);
        ScriptedChanges changes = new ScriptedChanges(cluster);
        cluster.waitForIdenticalBlocks(300);
        cluster.dropDeliveries(delivery -> delivery.sender() == 4
                && (delivery.message() instanceof SnapshotRequest
                        || (delivery.message() instanceof BlockRequest request && request.firstHeight() > 1)));
        cluster.startValidator(4);

        changes.submitProposal(proposal -> proposal.putMember(changes.consortium.createMember(4)));
        cluster.runFor(15_000);

        assertThat(getMaintenance(cluster, 4).wipeObstacle())
                .contains("of this log, from height=1")
                .doesNotContain("0.1.0");
    }

    @Test
    void peerWhoseReleaseLacksTheEpochsVersionCountsAsStopped() {
        ScriptedCluster cluster = new ScriptedCluster(ClusterScript::startInPreviousVersion);
        ScriptedChanges changes = new ScriptedChanges(cluster);
        cluster.simulation.getNetwork().setPeerVersion(3, PeerVersion.OLDEST);
        changes.activateNewestVersion();
        changes.waitForVoters(0, 1, 2);
        cluster.runFor(5000);

        assertThat(getMaintenance(cluster, 0).restartObstacle()).contains("Peers [3]");
        assertThat(cluster.getStatus(0).newestRounds().get(3))
                .isLessThanOrEqualTo(changes.chain.getEpochs().getNewest().startHeight());
        cluster.stopValidator(3);
        cluster.simulation.getNetwork().setPeerVersion(3, PeerVersion.NEWEST);
        cluster.startValidator(3);
        cluster.waitUntil(
                "the upgraded signer", () -> getMaintenance(cluster, 0).restartObstacle() == null);
    }

    @Test
    void obstacleNamesPeersByMemberIndex() {
        ScriptedCluster cluster = new ScriptedCluster(script -> script.validatorCount = 5);
        ScriptedChanges changes = new ScriptedChanges(cluster);
        changes.changeCommittee(proposal -> proposal.removeMember(0));
        changes.waitForVoters(1, 2, 3, 4);
        cluster.runFor(2000);

        cluster.stopValidator(3);
        cluster.runFor(1000);

        assertThat(getMaintenance(cluster, 1).restartObstacle()).contains("Peers [3]");
    }

    private static MaintenanceStatus getMaintenance(ScriptedCluster cluster, int index) {
        return cluster.getStatus(index).maintenance();
    }
}
