package org.nauset.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.nauset.consensus.port.CoreStatus;
import org.nauset.protocol.block.CertifiedBlock;
import org.nauset.simulator.cluster.ProcessTiming;
import org.nauset.simulator.cluster.ValidatorDisk;

/** Crashes, frozen processes and lost or damaged disks. */
class CrashFailureTest {
    private static final List<Integer> ALL_INDEXES = List.of(0, 1, 2, 3);
    private static final ProcessTiming SLOW_SYNC = new ProcessTiming(100, 100, 2_000, 20_000);

    /** With 7 validators a quorum replies without the slow peer; with 4 it does not. */
    @ParameterizedTest
    @CsvSource({"4, false", "4, true", "7, false", "7, true"})
    void lostDiskWithTheNewestUnitAtOneSlowPeerCausesNoConflictingSignature(int validatorCount, boolean hasBackup) {
        ScriptedCluster cluster = new ScriptedCluster(script -> script.validatorCount = validatorCount);
        ValidatorDisk disk = cluster.getValidator(0).getDisk();
        Runnable restoreBackup = disk.createBackup();
        cluster.waitForHeight(10);
        long newestRound = cluster.pauseRounds() + 1;
        cluster.stallOutput(1, 1);
        cluster.dropDeliveries(delivery -> delivery.sender() == 0 && delivery.recipient() != 1);
        cluster.limitRounds(0, Long.MAX_VALUE);
        cluster.runFor(200);
        assertThat(cluster.listRunningIndexes().stream()
                        .filter(index -> cluster.getStatus(index).newestRounds().get(0) == newestRound))
                .containsExactly(0, 1);

        cluster.stopValidator(0);
        cluster.wipeDisk(0);
        if (hasBackup) {
            restoreBackup.run();
            disk.markRecovering();
        }
        cluster.runFor(100);
        cluster.dropDeliveries(_ -> false);
        cluster.startValidator(0);
        cluster.runFor(13_000);

        // With 7 validators it has the parents for a second unit in newestRound, and only the fence stops it.
        assertThat(cluster.getStatus(0).quorumRound()).isEqualTo(newestRound - (validatorCount == 7 ? 1 : 2));
        assertThat(cluster.getStatus(0).phase()).isEqualTo(CoreStatus.Phase.RECOVERING);
        assertThat(cluster.getStatus(0).lastSignedRound()).isEqualTo(validatorCount == 7 ? newestRound : 0);
        cluster.stallOutput(1, -1);
        cluster.resumeRounds();
        cluster.waitForIdenticalBlocks(10);
        assertThat(cluster.getStatus(0).lastSignedRound()).isGreaterThan(newestRound);
        assertThat(cluster.getEventCount("mutings")).isZero();
    }

    @Test
    void validatorFrozenForMinutesKeepsMemoryBoundedAndCatchesUp() {
        int gcDepth = 20;
        ScriptedCluster cluster = new ScriptedCluster(script -> {
            script.gcDepth = gcDepth;
            script.laneCapacityBytes = 256 << 10;
        });
        int maxRetainedUnitCount = 4 * (gcDepth + 10);
        cluster.getValidator(3).changePauseCount(1);
        for (int second = 0; second < 120; second++) {
            cluster.runLoad(100L * second, 100, List.of(0, 1, 2));
            assertThat(cluster.getStatus(0).retainedUnitCount()).isLessThan(maxRetainedUnitCount);
            assertThat(cluster.getStatus(0).pendingBytes()).isZero();
        }
        assertThat(cluster.getEventCount("lane_overflows")).isPositive();
        assertThat(cluster.getStatus(0).certifiedHeight() - cluster.getStatus(3).certifiedHeight())
                .isGreaterThan(2000);

        cluster.getValidator(3).changePauseCount(-1);

        assertThat(ScriptedCluster.listEntries(cluster.waitForIdenticalBlocks(2 * gcDepth)))
                .hasSize(12_000);
        assertThat(cluster.getEventCount("snapshot_installs")).isPositive();
        assertThat(cluster.getStatus(3).retainedUnitCount()).isLessThan(maxRetainedUnitCount);
        assertThat(cluster.getStatus(3).lastSignedRound()).isGreaterThan(2000);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void everyReceiptHoldsAfterAllValidatorsStop(boolean losesPower) {
        ScriptedCluster cluster = new ScriptedCluster(script -> script.timing = SLOW_SYNC);
        int lostBlockCount = 0;
        for (int trial = 0; trial < 10; trial++) {
            cluster.runLoad(40L * trial, 40, ALL_INDEXES);
            // The stop follows within a millisecond of the first validator's report of a block.
            long height = cluster.getReportedHeight() + 1;
            cluster.waitUntil("height=" + height, () -> cluster.getReportedHeight() >= height);
            int reporter = ALL_INDEXES.stream()
                    .filter(index -> cluster.getProcess(index).getArchive().readBlock(height) != null)
                    .findFirst()
                    .orElseThrow();
            List<CertifiedBlock> reportedBlocks = cluster.readBlocks(reporter, height);
            assertThat(reportedBlocks.getLast().entries()).isNotEmpty();

            ALL_INDEXES.forEach(cluster::stopValidator);
            if (losesPower) {
                ALL_INDEXES.forEach(
                        index -> cluster.getValidator(index).getDisk().losePower());
            }
            ALL_INDEXES.forEach(cluster::startValidator);

            if (ALL_INDEXES.stream()
                    .allMatch(index -> cluster.getProcess(index).getArchive().readBlock(height) == null)) {
                lostBlockCount++;
            }
            cluster.waitForIdenticalBlocks(3);
            ALL_INDEXES.forEach(index -> cluster.assertStoredBlocks(index, reportedBlocks));
        }
        assertThat(lostBlockCount)
                .as("reported blocks that were on no disk after the stop")
                .isPositive();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8})
    void powerLossDuringAnAppendAndAgainDuringRecoveryHeals(int recoveryMutationCount) {
        ScriptedCluster cluster = new ScriptedCluster(script -> script.timing = SLOW_SYNC);
        ValidatorDisk disk = cluster.getValidator(0).getDisk();
        cluster.stopValidator(0);
        disk.schedulePowerLoss(100 + recoveryMutationCount);
        cluster.startValidator(0);
        disk.schedulePowerLoss(recoveryMutationCount);
        cluster.waitForHeight(cluster.getReportedHeight() + 1);
        assertThat(cluster.getEventCount("stops_by_power_loss")).isZero();

        cluster.runLoad(0, 500, List.of(1, 2, 3));

        assertThat(cluster.getEventCount("stops_by_power_loss")).isEqualTo(2);
        assertThat(ScriptedCluster.listEntries(cluster.waitForIdenticalBlocks(10)))
                .hasSize(500);
        assertThat(cluster.listRunningIndexes()).isEqualTo(ALL_INDEXES);
        assertThat(cluster.getEventCount("phase_recovering"))
                .as("a torn tail is not damage")
                .isZero();
    }

    @Test
    void flippedByteInASyncedRecordIsDetectedAndRepairedFromPeers() throws IOException {
        ScriptedCluster cluster = new ScriptedCluster(_ -> {});
        cluster.runLoad(0, 100, ALL_INDEXES);
        List<CertifiedBlock> blocks = cluster.waitForIdenticalBlocks(10);
        cluster.stopValidator(0);
        // Only a flip in a unit needs a recovery, and the flips in random files may all miss those.
        IntStream.range(0, 10).forEach(_ -> cluster.getValidator(0).getDisk().flipByte());
        for (int tenth = 1; tenth < 10; tenth++) {
            cluster.getValidator(0).getDisk().flipSegmentByte(tenth / 10.0);
        }

        cluster.getValidator(0).endOutage();

        assertThat(cluster.listRunningIndexes()).contains(0);
        cluster.waitForIdenticalBlocks(10);
        cluster.assertStoredBlocks(0, blocks);
        assertThat(cluster.getEventCount("fences")).isEqualTo(1);
    }
}
