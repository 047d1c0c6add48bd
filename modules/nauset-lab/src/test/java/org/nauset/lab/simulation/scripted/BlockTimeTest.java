package org.nauset.lab.simulation.scripted;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nauset.consensus.port.CoreStatus;
import org.nauset.lab.simulation.crypto.ClusterKeys;
import org.nauset.protocol.block.CertifiedBlock;
import org.nauset.protocol.unit.UnitPayload;

/** Wrong clocks and stalls. */
class BlockTimeTest {
    private static final long YEAR_MILLIS = 365L * 86_400_000;

    private static final String LARGE_PAYLOAD = "x".repeat(30_000);

    /** The true times, by sequence number. */
    private final List<Long> submissionMillis = new ArrayList<>();

    private ScriptedCluster cluster = new ScriptedCluster(_ -> {});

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

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void repeatedStallsMisdateNoInstruction(int roundsBetweenStalls) {
        long round = cluster.pauseRounds();
        for (int stallIndex = 1; stallIndex <= 10; stallIndex++) {
            cluster.runFor(4000);
            submitToEveryValidator();
            cluster.limitRounds(round + (long) stallIndex * roundsBetweenStalls);
        }
        assertThat(cluster.getStatus(0).nextPosition())
                .as("entries between the stalls")
                .isPositive();
        cluster.resumeRounds();

        assertAllReceiptsAreTimely();
    }

    @Test
    void timeAdvancesAtOnceAfterAStallAlthoughItsBacklogFillsEveryUnit() {
        int envelopeBytes = UnitPayload.getFramedBytes(cluster.signInstructions(0, LARGE_PAYLOAD));
        cluster = new ScriptedCluster(script -> {
            script.maxPayloadBytes = LARGE_PAYLOAD.length();
            script.maxUnitBytes = 3 * envelopeBytes;
        });
        cluster.pauseRounds();
        for (int sequence = 0; sequence < 4 * 3 * 8; sequence++) {
            cluster.submitEnvelope(sequence % 4, cluster.signInstructions(sequence, LARGE_PAYLOAD));
        }
        cluster.runFor(30_000);
        long resumedMillis = getTrueMillis();
        long height = cluster.getStatus(0).lastSignedRound() + 3;

        cluster.resumeRounds();

        cluster.waitForHeight(height);
        assertThat(cluster.readBlocks(0, height).getLast().getHeader().timestampMillis())
                .isGreaterThanOrEqualTo(resumedMillis);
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
        submitToValidator(0);
        return getTrueMillis();
    }

    private void submitToValidator(int index) {
        cluster.submitEnvelope(index, cluster.signInstructions(submissionMillis.size(), "pay"));
        submissionMillis.add(getTrueMillis());
    }

    private void assertAllReceiptsAreTimely() {
        List<CertifiedBlock> blocks = cluster.waitForIdenticalBlocks(12);
        assertThat(ScriptedCluster.listEntries(blocks)).hasSameSizeAs(submissionMillis);
        for (CertifiedBlock block : blocks) {
            block.entries()
                    .forEach(entry -> assertThat(block.getHeader().timestampMillis())
                            .isGreaterThanOrEqualTo(submissionMillis.get((int) entry.sequence()) - 1000));
        }
    }

    /** Only the head's envelopes are in the first block after a stall, and any validator may create the head. */
    private long submitToEveryValidator() {
        cluster.listRunningIndexes().forEach(this::submitToValidator);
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
