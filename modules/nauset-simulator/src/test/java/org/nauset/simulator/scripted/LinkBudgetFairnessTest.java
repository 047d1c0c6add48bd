package org.nauset.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.nauset.consensus.message.PeerStatus;
import org.nauset.consensus.message.UnitMessage;
import org.nauset.consensus.port.CoreTuning;
import org.nauset.protocol.block.BatchUnit;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.envelope.Envelope;
import org.nauset.protocol.unit.UnitPayload;
import org.nauset.protocol.unit.UnitReference;

/** Validator 0 is honest and busy. A liar is responsive and acknowledges nothing, so no heavy unit is free. */
class LinkBudgetFairnessTest {
    private static final int BUSY_INDEX = 0;

    private final ScriptedCluster cluster = new ScriptedCluster(script -> {
        script.validatorCount = 7;
        script.byzantineIndexes = List.of(5, 6);
        // Otherwise the busy validator forwards its envelopes.
        script.tuning = CoreTuning.DEFAULTS.withUplink(1L << 40);
    });

    /** Each round needs a heavy unit, and the liar's is the cheaper one. */
    @Test
    void neededUnitsOfALiarStarveNoBusyCreator() {
        startLiar(5, 3);
        cluster.runFor(500);

        cluster.runByteLoad(4000, 3500, List.of(BUSY_INDEX));

        // The load is 14,000 instructions, and exceeds the budget.
        assertThat(cluster.getStatus(1).nextPosition()).isGreaterThan(5000);
    }

    /** No round needs a heavy unit. The busy validator's units have a sixteenth of the size of the liar's. */
    @Test
    void fullUnitsOfALiarStarveNoCreatorOfSmallerHeavyUnits() {
        cluster.simulation.getNetwork().changeStallCount(5, 6, 1);
        startLiar(5, 10);
        startLiar(6, 0);
        cluster.runFor(500);

        cluster.runByteLoad(4000, 600, List.of(BUSY_INDEX));

        assertThat(computeLagRounds()).isLessThan(15);
    }

    /** In every round, the liar sends envelopeCount copies of 48 KB, and links no unit of the busy validator. */
    private void startLiar(int liarIndex, int envelopeCount) {
        ByzantinePeer liar = cluster.getByzantinePeer(liarIndex);
        Envelope envelope = cluster.signInstructions(
                60_000, Collections.nCopies(48, "x".repeat(1000)).toArray(String[]::new));
        Bytes payload = UnitPayload.encode(Collections.nCopies(envelopeCount, envelope));
        long firstRound = cluster.pauseRounds();
        UnitMessage firstUnit = liar.signUnit(firstRound, payload);
        liar.recordUnit(firstUnit);
        liar.network.broadcast(firstUnit);
        cluster.simulation.getNetwork().changeStallCount(BUSY_INDEX, liarIndex, 1);
        Map<Long, BitSet> creatorsByRound = new HashMap<>();
        long[] nextRound = {firstRound + 1};
        Runnable sendUnit = () -> {
            UnitMessage unit = liar.signUnit(nextRound[0]++, payload);
            liar.recordUnit(unit);
            liar.network.broadcast(unit);
            liar.network.broadcast(new PeerStatus(0, 0, 1, 0, new BitSet()));
        };
        sendUnit.run();
        liar.setResponder((peer, message) -> {
            if (message instanceof UnitMessage unit) {
                UnitReference reference = unit.unit().getReference();
                if (reference.creator() >= 1 && reference.creator() <= 4) {
                    creatorsByRound
                            .computeIfAbsent(reference.round(), _ -> new BitSet())
                            .set(reference.creator());
                }
                while (creatorsByRound
                                .getOrDefault(nextRound[0] - 1, new BitSet())
                                .cardinality()
                        == 4) {
                    sendUnit.run();
                }
            }
        });
        cluster.resumeRounds();
    }

    /** How far the busy validator's newest ordered unit is below the certified height. */
    private long computeLagRounds() {
        long height = cluster.getStatus(1).certifiedHeight();
        return height
                - cluster.readBlocks(1, height).stream()
                        .flatMap(block -> block.batch().stream())
                        .map(BatchUnit::reference)
                        .filter(unit -> unit.creator() == BUSY_INDEX)
                        .mapToLong(UnitReference::round)
                        .max()
                        .orElseThrow();
    }
}
