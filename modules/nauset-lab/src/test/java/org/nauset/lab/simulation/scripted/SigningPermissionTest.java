package org.nauset.lab.simulation.scripted;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.nauset.consensus.message.UnitMessage;
import org.nauset.consensus.port.CoreStatus;
import org.nauset.lab.scenario.Fault;
import org.nauset.lab.scenario.FaultAction;
import org.nauset.lab.simulation.cluster.ValidatorDisk;
import org.nauset.protocol.encoding.Bytes;

/** A second instance with the same keys, and the operator's mark. */
class SigningPermissionTest {
    private static final int INDEX = 3;

    /** The lie never starts. It only lets validator 3 fork without failing the checkers. */
    private final ScriptedCluster cluster = new ScriptedCluster(script ->
            script.lies = List.of(Fault.createLie(3600, Fault.NO_END_SECONDS, FaultAction.CENSOR, List.of(INDEX), 2)));

    private final ByzantinePeer otherInstance = new ByzantinePeer(cluster, INDEX);

    SigningPermissionTest() {
        cluster.observeDeliveries(delivery -> {
            if (delivery.message() instanceof UnitMessage message) {
                otherInstance.recordUnit(message);
            }
        });
        cluster.waitForHeight(10);
    }

    @Test
    void recoveringInstanceSignsOnlyAfterTheOtherHasStopped() {
        cluster.stopValidator(INDEX);
        cluster.wipeDisk(INDEX);
        cluster.runFor(200);
        cluster.startValidator(INDEX);

        for (int unitIndex = 0; unitIndex < 30; unitIndex++) {
            otherInstance.network.broadcast(
                    otherInstance.signUnit(cluster.getStatus(0).quorumRound(), Bytes.EMPTY));
            cluster.runFor(1000);
            assertThat(cluster.getStatus(INDEX).lastSignedRound()).isZero();
        }

        cluster.runFor(16_000);
        assertThat(cluster.getStatus(INDEX).phase()).isEqualTo(CoreStatus.Phase.ACTIVE);
        assertThat(cluster.getEventCount("mutings")).isZero();
    }

    @Test
    void resumedInstanceDoesNotSignTheRoundThatAnotherSignedMeanwhile() {
        long round = cluster.pauseRounds();
        cluster.getValidator(INDEX).changePauseCount(1);
        otherInstance.network.broadcast(otherInstance.signUnit(round + 1, Bytes.EMPTY));
        cluster.runFor(3000);
        cluster.resumeRounds();

        cluster.getValidator(INDEX).changePauseCount(-1);
        cluster.runFor(1000);

        assertThat(cluster.getStatus(INDEX).phase()).isEqualTo(CoreStatus.Phase.RECOVERING);
        assertThat(cluster.getEventCount("mutings")).isZero();
    }

    @Test
    void validatorThatWasMutedWhileStoppedLearnsItAtItsStart() {
        long round = cluster.pauseRounds();
        UnitMessage conflictingUnit = otherInstance.signUnit(round, Bytes.EMPTY);
        otherInstance.network.broadcast(conflictingUnit);
        cluster.runFor(10);
        cluster.stopValidator(INDEX);
        cluster.runFor(2000);

        cluster.startValidator(INDEX);
        assertThat(cluster.getStatus(INDEX).mutedValidators()).isEmpty();
        cluster.runFor(1000);

        assertThat(cluster.getStatus(INDEX).mutedValidators()).containsExactly(INDEX);
    }

    @Test
    void clusterResumesWhenTheMarkIsRemovedFromOneOfTwoIntactDisks() {
        for (int index : List.of(0, 1)) {
            cluster.stopValidator(index);
            cluster.getValidator(index).getDisk().markRecovering();
            cluster.startValidator(index);
        }
        cluster.runFor(20_000);
        assertThat(cluster.getStatus(0).phase()).isEqualTo(CoreStatus.Phase.RECOVERING);

        cluster.stopValidator(0);
        cluster.getValidator(0).getDisk().removeMark();
        cluster.startValidator(0);

        cluster.waitForIdenticalBlocks(10);
        assertThat(cluster.getEventCount("mutings")).isZero();
    }

    @Test
    void markStaysOnABackupThatAPeerHasShownToBeStale() {
        ValidatorDisk disk = cluster.getValidator(0).getDisk();
        Runnable restoreBackup = disk.createBackup();
        cluster.waitForHeight(20);
        cluster.stopValidator(0);
        cluster.wipeDisk(0);
        restoreBackup.run();
        disk.markRecovering();
        cluster.startValidator(0);
        cluster.runFor(2000);
        cluster.stopValidator(0);

        disk.removeMark();

        cluster.startValidator(0);
        cluster.dropDeliveries(delivery -> delivery.recipient() == 0);
        assertThat(cluster.getStatus(0).phase()).isEqualTo(CoreStatus.Phase.RECOVERING);
    }
}
