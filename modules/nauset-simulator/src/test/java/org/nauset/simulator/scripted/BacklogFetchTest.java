package org.nauset.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.nauset.consensus.message.BlockReply;
import org.nauset.consensus.message.FetchRequest;
import org.nauset.consensus.message.UnitMessage;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.simulator.scenario.Fault;
import org.nauset.simulator.scenario.FaultAction;

/** A distant validator lacks many rounds of the units that f validators withhold, under the standard load of 17 MB/s. */
class BacklogFetchTest {
    private static final int LIAR_COUNT = 3;
    private static final int LAGGING_INDEX = 3 * LIAR_COUNT;
    private static final int BYTES_PER_MILLISECOND = 17_000;
    private static final String PAYLOAD = "x".repeat(BYTES_PER_MILLISECOND);

    private long nextSequence;
    private long fetchedBytes;

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5})
    void validatorThatEveryCheckpointNeedsFetchesEachUnitAboutOnce(long seed) {
        ScriptedCluster cluster = createCluster(
                seed,
                List.of(Fault.createLie(
                        0,
                        Fault.NO_END_SECONDS,
                        FaultAction.WITHHOLD,
                        IntStream.range(0, LIAR_COUNT).boxed().toList(),
                        2)));
        cluster.dropDeliveries(delivery -> isWithheldUnit(delivery) || delivery.message() instanceof BlockReply);
        runLoad(cluster, 1500);
        assertThat(computeLagRounds(cluster)).isGreaterThan(10);

        cluster.dropDeliveries(delivery -> delivery.message() instanceof BlockReply);
        runLoad(cluster, 1500);

        assertThat(computeLagRounds(cluster)).isLessThanOrEqualTo(4);
        assertThat(fetchedBytes).isLessThan(3000L * BYTES_PER_MILLISECOND / 3);
    }

    /** After a restart, a quorum of each round has arrived, but not the units of the peers that connected later. */
    @Test
    void unitsOfOldBlocksAreFetchedSeveralTimesFasterThanTheClusterAdvances() {
        ScriptedCluster cluster = createCluster(1, List.of());
        cluster.dropDeliveries(delivery -> isWithheldUnit(delivery) || delivery.message() instanceof BlockReply);
        runLoad(cluster, 2500);
        assertThat(computeLagRounds(cluster)).isGreaterThan(45);

        cluster.dropDeliveries(delivery -> delivery.message() instanceof BlockReply);
        runLoad(cluster, 800);

        assertThat(computeLagRounds(cluster)).isLessThanOrEqualTo(2);
        assertThat(fetchedBytes).isLessThan(3000L * BYTES_PER_MILLISECOND / 3);
    }

    @Test
    void sourcesThatIgnoreRequestsDelayTheBacklogBriefly() {
        ScriptedCluster cluster = createCluster(1, List.of());
        cluster.dropDeliveries(delivery -> isWithheldUnit(delivery) || delivery.message() instanceof BlockReply);
        cluster.runFor(3000);

        cluster.dropDeliveries(delivery -> delivery.message() instanceof BlockReply
                || (delivery.message() instanceof FetchRequest && delivery.recipient() < LIAR_COUNT));
        cluster.runFor(2000);

        assertThat(computeLagRounds(cluster)).isLessThanOrEqualTo(2);
    }

    @ParameterizedTest
    @CsvSource({"true, 0, 1, 400000", "true, 1100, 1000000, 1700000", "false, 0, 3500000, 4400000"})
    void onlyALaggingPeerReceivesTheWholeBurst(boolean isCurrent, long unitAgeMillis, long minBytes, long maxBytes) {
        ScriptedCluster cluster = new ScriptedCluster(script -> script.byzantineIndexes = List.of(3));
        ByzantinePeer requester = cluster.getByzantinePeer(3);
        cluster.runByteLoad(1000, 6000, List.of(0, 1, 2));
        long round = cluster.pauseRounds();
        if (isCurrent) {
            requester.network.broadcast(requester.signUnit(round, Bytes.EMPTY));
        }
        cluster.runFor(unitAgeMillis);
        requester.setResponder((_, message) -> {
            if (message instanceof UnitMessage reply) {
                fetchedBytes += reply.unit().payload().getLength();
            }
        });
        BitSet creators = new BitSet();
        creators.set(0, 4);

        requester.network.send(
                0,
                new FetchRequest(
                        cluster.readBlocks(0, cluster.getReportedHeight())
                                .getLast()
                                .batch()
                                .getLast()
                                .reference(),
                        creators,
                        Collections.nCopies(4, new FetchRequest.Holding(0, 0))));
        cluster.runFor(100);

        assertThat(fetchedBytes).isBetween(minBytes, maxBytes);
    }

    /** A busy validator reads its connections unevenly, so the units on some are many rounds ahead of their parents. */
    @Test
    void unitsThatWaitInTheOwnQueuesAreNotFetched() {
        ScriptedCluster cluster = new ScriptedCluster(script -> {
            script.validatorCount = 22;
            script.delayModel = (sender, recipient) -> 5_000 + (recipient == 0 ? 33_000L * sender : 0);
        });
        cluster.runFor(1000);
        List<UnitMessage> copies = new ArrayList<>();
        cluster.observeDeliveries(delivery -> {
            if (delivery.message() instanceof UnitMessage message
                    && message.unit().getHeader().creator() != delivery.sender()) {
                copies.add(message);
            }
        });

        cluster.runFor(3000);

        // Of 1,260 units.
        assertThat(copies.size()).isLessThan(130);
    }

    private ScriptedCluster createCluster(long seed, List<Fault> lies) {
        ScriptedCluster cluster = new ScriptedCluster(script -> {
            script.validatorCount = LAGGING_INDEX + 1;
            script.maxPayloadBytes = BYTES_PER_MILLISECOND;
            script.seed = seed;
            script.lies = lies;
            script.delayModel = (sender, recipient) ->
                    (Math.max(sender, recipient) == LAGGING_INDEX ? 35_000 : 10_000) + 500L * (sender + recipient);
        });
        cluster.observeDeliveries(delivery -> {
            if (delivery.recipient() == LAGGING_INDEX
                    && delivery.message() instanceof UnitMessage message
                    && !message.strongParentDigests().isEmpty()) {
                fetchedBytes += message.unit().payload().getLength();
            }
        });
        cluster.runFor(1000);
        return cluster;
    }

    private void runLoad(ScriptedCluster cluster, int millis) {
        for (int offset = 0; offset < millis; offset++) {
            cluster.submitEnvelope(offset % LAGGING_INDEX, cluster.signInstructions(nextSequence++, PAYLOAD));
            cluster.runFor(1);
        }
    }

    private static boolean isWithheldUnit(ScriptedCluster.Delivery delivery) {
        return delivery.recipient() == LAGGING_INDEX
                && delivery.message() instanceof UnitMessage message
                && message.unit().getHeader().creator() < LIAR_COUNT - 1;
    }

    private static long computeLagRounds(ScriptedCluster cluster) {
        return cluster.getStatus(LAGGING_INDEX - 1).quorumRound()
                - cluster.getStatus(LAGGING_INDEX).quorumRound();
    }
}
