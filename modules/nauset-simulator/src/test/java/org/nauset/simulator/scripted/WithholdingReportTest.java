package org.nauset.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.LongUnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nauset.consensus.message.UnitMessage;
import org.nauset.consensus.message.WithholdingReport;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.unit.UnitPayload;
import org.nauset.protocol.unit.UnitReference;

/** Validator 6 sends each of its units to only one peer. */
class WithholdingReportTest {
    private static final int CREATOR = 6;

    private ScriptedCluster cluster = new ScriptedCluster(script -> script.validatorCount = 7);

    @ParameterizedTest
    @ValueSource(ints = {1, 1000})
    void unitsThatMostValidatorsLackAreNeitherFetchedNorRelayed(int roundsPerRecipient) {
        withholdUnits(round -> round / roundsPerRecipient % CREATOR);
        cluster.runFor(1000);
        List<UnitReference> copies = new ArrayList<>();
        cluster.observeDeliveries(delivery -> {
            if (delivery.message() instanceof UnitMessage message
                    && delivery.sender() != CREATOR
                    && message.unit().getReference().creator() == CREATOR) {
                copies.add(message.unit().getReference());
            }
        });
        long height = cluster.getReportedHeight();

        cluster.runFor(2000);

        assertThat(copies).isEmpty();
        assertThat(cluster.getReportedHeight()).isGreaterThanOrEqualTo(height + 39);
    }

    /** Validator 0 gets the liars' units of a round before it has the last honest one of the previous round. */
    @Test
    void recipientSkipsNoRoundThatOnlyWithheldUnitsComplete() {
        cluster.dropDeliveries(delivery -> delivery.sender() >= CREATOR - 1
                && delivery.recipient() > 0
                && delivery.recipient() < CREATOR - 1
                && delivery.message() instanceof UnitMessage);
        cluster.runFor(1500);
        cluster.delayDeliveries(delivery -> delivery.sender() == 4 && delivery.recipient() == 0 ? 120 : 0);
        long firstRound = cluster.getStatus(0).lastSignedRound() + 1;

        cluster.runFor(3000);

        for (long round = firstRound; round < firstRound + 20; round++) {
            assertThat(cluster.getHeaders(round)).containsKey(0);
            assertThat(cluster.getHeaders(round).get(0).strongParentCreators().length())
                    .isEqualTo(CREATOR - 1);
        }
    }

    @Test
    void quorumThatNeedsAReportedCreatorPaysNoTimeoutPerRound() {
        withholdUnits(_ -> 0);
        cluster.runFor(1000);
        cluster.stopValidator(4);
        cluster.stopValidator(5);
        cluster.runFor(1000);
        long height = cluster.getReportedHeight();

        cluster.runFor(2000);

        assertThat(cluster.getReportedHeight()).isGreaterThan(height + 8);
    }

    /** Validator 6 delivers again, and stays reported for eight units. Validator 5 sends one in every round, but they descend from one without a confirmation. */
    @Test
    void quorumThatNeedsAReportedCreatorDoesNotWaitForUnlinkableUnits() {
        cluster = new ScriptedCluster(script -> {
            script.validatorCount = 7;
            script.byzantineIndexes = List.of(5);
            script.demandsStaging = true;
        });
        ByzantinePeer liar = cluster.getByzantinePeer(5);
        withholdUnits(_ -> 0);
        cluster.runFor(1000);
        long firstRound = cluster.pauseRounds() + 1;
        cluster.stopValidator(4);
        cluster.dropDeliveries(_ -> false);
        Bytes largePayload = UnitPayload.encode(List.of(cluster.signInstructions(
                0, Collections.nCopies(10, "x".repeat(1000)).toArray(String[]::new))));
        cluster.resumeRounds();
        long startMicros = cluster.simulation.getContext().getNowMicros();

        for (long round = firstRound; round < firstRound + 8; round++) {
            UnitMessage unit = liar.signUnit(round, round == firstRound ? largePayload : Bytes.EMPTY);
            liar.recordUnit(unit);
            liar.network.broadcast(new UnitMessage(List.of(), unit.unit()));
            long signedRound = round;
            cluster.waitUntilAll("round=" + round, status -> status.lastSignedRound() >= signedRound);
            cluster.runFor(10);
        }

        assertThat(cluster.simulation.getContext().getNowMicros() - startMicros).isLessThan(3_000_000);
    }

    @Test
    void creatorThatDeliversAgainIsOrdered() {
        withholdUnits(_ -> 0);
        cluster.runFor(1000);
        cluster.submitEnvelope(CREATOR, cluster.signInstructions(0, "delayed"));

        cluster.dropDeliveries(_ -> false);

        assertThat(ScriptedCluster.listEntries(cluster.waitForIdenticalBlocks(20)))
                .hasSize(1);
    }

    /** A validator drops the messages of its first connections while it is two epochs behind. */
    @Test
    void unchangedReportIsRepeated() {
        withholdUnits(_ -> 0);
        cluster.runFor(2000);
        Set<Integer> reporters = new TreeSet<>();
        cluster.observeDeliveries(delivery -> {
            if (delivery.recipient() == 0
                    && delivery.message() instanceof WithholdingReport report
                    && report.creators().get(CREATOR)) {
                reporters.add(delivery.sender());
            }
        });

        cluster.runFor(1500);

        assertThat(reporters).containsExactly(1, 2, 3, 4, 5);
    }

    @Test
    void reportsOfFLiarsAndOneHonestValidatorExcludeNobody() {
        BitSet creators = new BitSet();
        creators.set(CREATOR);
        for (int reporter = 1; reporter <= 3; reporter++) {
            for (int peer : List.of(0, 1, 2, 3, 4, 5)) {
                if (peer != reporter) {
                    cluster.simulation.getNetwork().createPort(reporter).send(peer, new WithholdingReport(creators));
                }
            }
        }
        cluster.runFor(100);

        cluster.submitEnvelope(CREATOR, cluster.signInstructions(0, "reported"));

        assertThat(ScriptedCluster.listEntries(cluster.waitForIdenticalBlocks(10)))
                .hasSize(1);
    }

    private void withholdUnits(LongUnaryOperator recipientByRound) {
        cluster.dropDeliveries(delivery -> delivery.sender() == CREATOR
                && delivery.message() instanceof UnitMessage message
                && delivery.recipient()
                        != recipientByRound.applyAsLong(
                                message.unit().getHeader().round()));
    }
}
