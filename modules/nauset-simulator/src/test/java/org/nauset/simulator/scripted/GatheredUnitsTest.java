package org.nauset.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Preconditions;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.nauset.consensus.message.UnitMessage;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.envelope.EntryKind;
import org.nauset.protocol.envelope.Envelope;
import org.nauset.protocol.unit.UnitPayload;

/**
 * Liars 7 and 8 send units only to validator 0, which does not link them. Liar 9 then links them all in a small unit, so six validators
 * fetch them from validator 0.
 */
class GatheredUnitsTest {
    private static final List<Integer> WITHHOLDER_INDEXES = List.of(7, 8);
    private static final int COLLUDER_INDEX = 9;

    /** Two full units reach 6 peers in the time that 20 need for 42 peers on 1 Gbit/s. */
    private static final long UPLINK_BYTES_PER_SECOND = 1_800_000;

    private static final long MAX_PAUSE_MILLIS = 1000;

    private final ScriptedCluster cluster = new ScriptedCluster(script -> {
        script.validatorCount = 10;
        script.byzantineIndexes = List.of(7, 8, 9);
    });
    private final Bytes largePayload = UnitPayload.encode(Collections.nCopies(
            10,
            cluster.signInstructions(
                    0, Collections.nCopies(48, "x".repeat(1000)).toArray(String[]::new))));
    private long round;

    @Test
    void gatheredEmptyUnitsCauseNoPause() {
        sendRounds(30, WITHHOLDER_INDEXES, Bytes.EMPTY);

        assertThat(measurePauseAfterLink()).isLessThan(MAX_PAUSE_MILLIS);
    }

    /** Each creator stays below the full unit at which a validator demands staging. */
    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void oneLargeUnitOfEachReportedWithholderCausesNoPause() {
        sendRounds(30, WITHHOLDER_INDEXES, Bytes.EMPTY);
        sendRounds(1, WITHHOLDER_INDEXES, largePayload);
        sendRounds(5, WITHHOLDER_INDEXES, Bytes.EMPTY);

        assertThat(measurePauseAfterLink()).isLessThan(MAX_PAUSE_MILLIS);
    }

    /** Nobody links a forger's units, but it is not muted. */
    @Test
    void largeUnitsOfAProvenForgerCauseNoPause() {
        Envelope forged = Envelope.createUnsigned(
                EntryKind.INSTRUCTION,
                /* isOrdered= */ false,
                cluster.getGateway().computeId(),
                1000,
                List.of(Bytes.EMPTY));
        sendRounds(1, List.of(7), UnitPayload.encode(List.of(forged)));
        sendRounds(10, List.of(7), Bytes.EMPTY);
        sendRounds(8, List.of(7), largePayload);

        assertThat(measurePauseAfterLink()).isLessThan(MAX_PAUSE_MILLIS);
    }

    /** A muted creator's further units need a quota, so it cannot gather them. */
    @Test
    void largeUnitsOfAProvenForkerCauseNoPause() {
        ByzantinePeer forker = cluster.getByzantinePeer(7);
        // Honest validators send a muted peer nothing.
        cluster.getByzantinePeer(COLLUDER_INDEX).setResponder((_, message) -> {
            if (message instanceof UnitMessage unit && unit.unit().getHeader().creator() != 7) {
                forker.recordUnit(unit);
            }
        });
        sendRounds(15, List.of(7), Bytes.EMPTY);
        forker.network.send(0, forker.signUnit(round, Bytes.EMPTY));
        sendRounds(12, List.of(7), largePayload);

        assertThat(measurePauseAfterLink()).isLessThan(MAX_PAUSE_MILLIS);
    }

    private void sendRounds(int roundCount, List<Integer> creators, Bytes payload) {
        for (int count = 0; count < roundCount; count++) {
            advanceRound();
            for (int creator : creators) {
                ByzantinePeer liar = cluster.getByzantinePeer(creator);
                UnitMessage unit = liar.signUnit(round, payload);
                liar.recordUnit(unit);
                cluster.getByzantinePeer(COLLUDER_INDEX).recordUnit(unit);
                liar.network.send(0, unit);
            }
        }
    }

    /** A timeout must not count as the expected failure. */
    private void advanceRound() {
        round = round == 0 ? cluster.getStatus(0).quorumRound() + 1 : round + 1;
        for (int millis = 0; cluster.getStatus(0).quorumRound() < round; millis++) {
            Preconditions.checkState(millis < MAX_PAUSE_MILLIS, "no quorum at round=%s before the link", round);
            cluster.runFor(1);
        }
    }

    /** Returns the longest time without a new block, in milliseconds. */
    private long measurePauseAfterLink() {
        cluster.listRunningIndexes()
                .forEach(index -> cluster.simulation.getNetwork().setSendRate(index, UPLINK_BYTES_PER_SECOND));
        advanceRound();
        ByzantinePeer colluder = cluster.getByzantinePeer(COLLUDER_INDEX);
        colluder.network.send(0, colluder.signUnit(round, Bytes.EMPTY));
        long longestPauseMillis = 0;
        for (int blockCount = 0; blockCount < 15; blockCount++) {
            long height = cluster.getReportedHeight();
            long pauseMillis = 0;
            while (cluster.getReportedHeight() == height && pauseMillis < 20_000) {
                cluster.runFor(1);
                pauseMillis++;
            }
            longestPauseMillis = Math.max(longestPauseMillis, pauseMillis);
        }
        return longestPauseMillis;
    }
}
