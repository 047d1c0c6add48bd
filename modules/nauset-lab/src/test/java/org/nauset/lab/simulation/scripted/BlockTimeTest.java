package org.nauset.lab.simulation.scripted;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.nauset.consensus.port.CoreStatus;
import org.nauset.lab.simulation.crypto.ClusterKeys;

/** Wrong clocks and stalls. */
class BlockTimeTest {
    private static final long YEAR_MILLIS = 365L * 86_400_000;

    private final ScriptedCluster cluster = new ScriptedCluster(_ -> {});

    @Test
    void clocksThatJumpAheadInTurnLeaveBlockTimeCorrect() {
        for (int index = 0; index < 3; index++) {
            cluster.getValidator(index).setWallOffsetMillis(YEAR_MILLIS);
            cluster.runFor(2000);
            cluster.getValidator(index).setWallOffsetMillis(0);
        }

        long submittedMillis = submitInstruction();

        assertThat(waitForReceiptMillis()).isBetween(submittedMillis - 100, getTrueMillis());
    }

    @Test
    void instructionSubmittedDuringAStallIsNotDatedBeforeItExisted() {
        cluster.pauseRounds();
        cluster.runFor(5000);

        long submittedMillis = submitToEveryValidator();
        cluster.resumeRounds();

        assertThat(waitForReceiptMillis()).isBetween(submittedMillis, getTrueMillis());
    }

    @Test
    void firstReceiptAfterALongOutageHasTheCurrentTime() {
        cluster.waitForHeight(10);
        List<Integer> indexes = cluster.listRunningIndexes();
        indexes.forEach(cluster::stopValidator);
        indexes.forEach(index -> cluster.getValidator(index).setWallOffsetMillis(YEAR_MILLIS));
        indexes.forEach(cluster::startValidator);
        cluster.waitUntilAll("the restart", status -> status.phase() == CoreStatus.Phase.ACTIVE);

        long submittedMillis = submitToEveryValidator();

        assertThat(waitForReceiptMillis() - YEAR_MILLIS).isBetween(submittedMillis - 100, getTrueMillis());
    }

    @Test
    void instructionIsOrderedWhenAllClocksDisagree() {
        cluster.listRunningIndexes()
                .forEach(index -> cluster.getValidator(index).setWallOffsetMillis((2 - index) * YEAR_MILLIS));

        submitInstruction();

        assertThat(ScriptedCluster.listEntries(cluster.waitForIdenticalBlocks(10)))
                .hasSize(1);
    }

    @Test
    void instructionIsOrderedWhileItsValidatorsClockAlternates() {
        cluster.waitForHeight(10);
        cluster.getValidator(0).setWallOffsetMillis(YEAR_MILLIS);
        submitInstruction();

        for (int unitIndex = 0; unitIndex < 10; unitIndex++) {
            long round = cluster.getStatus(0).lastSignedRound();
            cluster.waitUntil("the next unit", () -> cluster.getStatus(0).lastSignedRound() > round);
            cluster.getValidator(0).setWallOffsetMillis(unitIndex % 2 == 0 ? 0 : YEAR_MILLIS);
        }

        assertThat(cluster.getStatus(0).nextPosition()).isOne();
    }

    /** Returns the true time. */
    private long submitInstruction() {
        cluster.submitEnvelope(0, cluster.signInstructions(0, "pay"));
        return getTrueMillis();
    }

    /** Only the head's envelopes are in the first block after a stall, and any validator may create the head. */
    private long submitToEveryValidator() {
        cluster.listRunningIndexes()
                .forEach(index -> cluster.submitEnvelope(index, cluster.signInstructions(index, "pay")));
        return getTrueMillis();
    }

    private long waitForReceiptMillis() {
        return cluster.waitForIdenticalBlocks(12).stream()
                .filter(block -> !block.entries().isEmpty())
                .findFirst()
                .orElseThrow()
                .getHeader()
                .timestampMillis();
    }

    private long getTrueMillis() {
        return ClusterKeys.GENESIS_TIMESTAMP_MILLIS
                + cluster.simulation.getContext().getNowMicros() / 1000;
    }
}
