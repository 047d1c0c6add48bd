package org.nauset.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.IntStream;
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
class BusyCreatorTest {
    private static final int BUSY_INDEX = 0;

    private ScriptedCluster cluster;

    /** Each round needs a heavy unit, and the liar's is the cheaper one. */
    @Test
    void neededUnitsOfALiarStarveNoBusyCreator() {
        startCluster(7);
        startLiars(5, List.of(3), 4);

        cluster.runByteLoad(4000, 3500, List.of(BUSY_INDEX));

        // The load is 14,000 instructions.
        assertThat(cluster.getStatus(1).nextPosition()).isGreaterThan(5000);
    }

    /** No round needs a heavy unit. The busy validator's units have a sixteenth of the size of the liar's. */
    @Test
    void fullUnitsOfALiarStarveNoCreatorOfSmallerHeavyUnits() {
        startCluster(7);
        cluster.simulation.getNetwork().changeStallCount(5, 6, 1);
        startLiars(5, List.of(10, 0), 4);

        cluster.runByteLoad(4000, 600, List.of(BUSY_INDEX));

        assertThat(computeLagRounds()).isLessThan(15);
    }

    /** Validators 1 to 6 have the cheapest heavy units, and form a quorum with the five liars. */
    @Test
    void quorumOfLiarsAndHeavyCreatorsStarvesNoOtherCreator() {
        startCluster(16);
        startLiars(11, Collections.nCopies(5, 0), 6);

        // Validator 0 gets 2,000 kB/s, and the other six 600 kB/s each.
        long sequence = 0;
        for (int count = 0; count < 400; count++) {
            for (int index = 0; index <= 6; index++) {
                int payloadCount = index == BUSY_INDEX ? 20 : 6;
                String[] payloads =
                        Collections.nCopies(payloadCount, "x".repeat(1000)).toArray(String[]::new);
                cluster.submitEnvelope(index, cluster.signInstructions(sequence, payloads));
                sequence += payloadCount;
            }
            cluster.runFor(10);
        }

        assertThat(computeLagRounds()).isLessThan(15);
    }

    /** The fifth liar completes every quorum without the busy validator. */
    @Test
    void floodersDelayNoBusyCreatorThatNoQuorumNeeds() {
        startCluster(16);
        IntStream.range(11, 15).forEach(index -> cluster.simulation.getNetwork().changeStallCount(index, 15, 1));
        startLiars(11, List.of(10, 10, 10, 10, 0), 10);

        cluster.runByteLoad(2000, 6000, List.of(BUSY_INDEX));

        assertThat(computeLagRounds()).isLessThan(15);
    }

    private void startCluster(int validatorCount) {
        cluster = new ScriptedCluster(script -> {
            script.validatorCount = validatorCount;
            script.byzantineIndexes = IntStream.range(validatorCount - (validatorCount - 1) / 3, validatorCount)
                    .boxed()
                    .toList();
            // Otherwise the busy validator forwards its envelopes.
            script.tuning = CoreTuning.DEFAULTS.withUplink(1L << 40);
        });
    }

    /** In every round, each liar sends its count of copies of 48 KB. It links liars, and validators 1 to linkedCount. */
    private void startLiars(int firstLiarIndex, List<Integer> envelopeCounts, int linkedCount) {
        Envelope envelope = cluster.signInstructions(
                60_000, Collections.nCopies(48, "x".repeat(1000)).toArray(String[]::new));
        long firstRound = cluster.pauseRounds() + 1;
        for (int offset = 0; offset < envelopeCounts.size(); offset++) {
            int liarIndex = firstLiarIndex + offset;
            cluster.listRunningIndexes().stream()
                    .filter(index -> index == BUSY_INDEX || index > linkedCount)
                    .forEach(index -> cluster.simulation.getNetwork().changeStallCount(index, liarIndex, 1));
            startLiar(
                    cluster.getByzantinePeer(liarIndex),
                    UnitPayload.encode(Collections.nCopies(envelopeCounts.get(offset), envelope)),
                    firstRound,
                    linkedCount);
        }
        cluster.resumeRounds();
        cluster.runFor(500);
    }

    private void startLiar(ByzantinePeer liar, Bytes payload, long firstRound, int linkedCount) {
        int quorumSize = cluster.keys.clusterContext().getCommittee().getQuorumSize();
        Map<Long, BitSet> creatorsByRound = new HashMap<>();
        long[] nextRound = {firstRound};
        Runnable sendUnit = () -> {
            UnitMessage unit = liar.signUnit(nextRound[0]++, payload);
            liar.recordUnit(unit);
            liar.network.broadcast(unit);
            liar.network.broadcast(new PeerStatus(0, 0, 1, 0, new BitSet()));
        };
        Predicate<BitSet> hasAllParents =
                creators -> creators.nextClearBit(1) > linkedCount && creators.cardinality() >= quorumSize - 1;
        sendUnit.run();
        liar.setResponder((_, message) -> {
            if (message instanceof UnitMessage unit) {
                UnitReference reference = unit.unit().getReference();
                creatorsByRound
                        .computeIfAbsent(reference.round(), _ -> new BitSet())
                        .set(reference.creator());
                while (hasAllParents.test(creatorsByRound.getOrDefault(nextRound[0] - 1, new BitSet()))) {
                    sendUnit.run();
                }
            }
        });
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
