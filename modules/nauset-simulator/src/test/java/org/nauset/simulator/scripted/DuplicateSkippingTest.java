package org.nauset.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.TreeSet;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.nauset.consensus.message.UnitMessage;
import org.nauset.protocol.block.Entry;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.envelope.Envelope;
import org.nauset.protocol.unit.UnitPayload;
import org.nauset.protocol.version.ProtocolRules;

/** Validator 3 includes a copy of an envelope that an honest validator has accepted. */
class DuplicateSkippingTest {
    private final ScriptedCluster cluster = new ScriptedCluster(script -> {
        script.validatorCount = 10;
        script.byzantineIndexes = List.of(3);
    });
    private final TreeSet<Long> inclusionRounds = new TreeSet<>();

    DuplicateSkippingTest() {
        cluster.observeDeliveries(delivery -> {
            if (delivery.message() instanceof UnitMessage message
                    && message.unit().getHeader().creator() != 3
                    && !UnitPayload.parseEnvelopes(
                                    message.unit().payload(),
                                    cluster.keys.getGenesis().parameters(),
                                    ProtocolRules.NEWEST_VERSION)
                            .isEmpty()) {
                inclusionRounds.add(message.unit().getHeader().round());
            }
        });
    }

    @Test
    void envelopeThatAParentHoldsAsPartOfALargerOneIsOmitted() {
        sendCopies(List.of(cluster.signInstructions(0, "a", "b", "c")));
        submitAndResume(cluster.signInstructions(1, "b"));

        assertThat(listFinalSequences()).containsExactly(0L, 1L, 2L);
        assertThat(inclusionRounds).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"127, 0", "128, 1"})
    void onlyTheFirst128CopiesOfAGatewayAreSearched(long sequence, int expectedInclusionCount) {
        sendCopies(LongStream.range(0, 200)
                .mapToObj(first -> cluster.signInstructions(first, "a"))
                .toList());
        submitAndResume(cluster.signInstructions(sequence, "a"));

        assertThat(listFinalSequences()).hasSize(200);
        assertThat(inclusionRounds).hasSize(expectedInclusionCount);
    }

    @Test
    void forgedCopyDelaysNoEnvelope() {
        long firstRound = raceForgedCopies(0);
        assertThat(listFinalSequences()).hasSize(49);
        assertThat(inclusionRounds).containsExactly(firstRound + 1);

        long secondRound = raceForgedCopies(50);
        assertThat(listFinalSequences()).hasSize(98);
        assertThat(inclusionRounds).containsExactly(secondRound + 1);
    }

    @Test
    void copyInAUnitThatIsNeverOrderedDelaysNothing() {
        Envelope envelope = cluster.signInstructions(0, "a");
        long round = cluster.pauseRounds();
        ByzantinePeer liar = cluster.getByzantinePeer(3);
        // The newer unit does not link the older one, and honest validators link only a creator's newest unit.
        liar.network.broadcast(liar.signUnit(round - 1, UnitPayload.encode(List.of(envelope))));
        liar.network.broadcast(liar.signUnit(round, Bytes.EMPTY));
        submitAndResume(envelope);

        assertThat(listFinalSequences()).containsExactly(0L);
        assertThat(inclusionRounds).containsExactly(round + 1);
    }

    /** Each honest validator gets its own envelope, because those that check the liar's unit expose it at once. */
    private long raceForgedCopies(long firstSequence) {
        List<Envelope> envelopes = LongStream.range(firstSequence, firstSequence + 10)
                .mapToObj(sequence -> cluster.signInstructions(sequence, "a"))
                .toList();
        // Without recent attestations, every validator would check every unit.
        cluster.runLoad(firstSequence + 10, 40, cluster.listRunningIndexes());
        long round = sendCopies(
                envelopes.stream().map(DuplicateSkippingTest::corruptSignature).toList());
        cluster.runFor(100);
        inclusionRounds.clear();
        cluster.listRunningIndexes().forEach(index -> cluster.submitEnvelope(index, envelopes.get(index)));
        cluster.resumeRounds();
        return round;
    }

    /** Pauses the cluster, and returns the round of the copies' unit. */
    private long sendCopies(List<Envelope> copies) {
        long round = cluster.pauseRounds();
        ByzantinePeer peer = cluster.getByzantinePeer(3);
        peer.network.broadcast(peer.signUnit(round, UnitPayload.encode(copies)));
        return round;
    }

    private void submitAndResume(Envelope envelope) {
        cluster.runFor(100);
        cluster.submitEnvelope(0, envelope);
        cluster.resumeRounds();
    }

    private List<Long> listFinalSequences() {
        return ScriptedCluster.listEntries(cluster.waitForIdenticalBlocks(20)).stream()
                .map(Entry::sequence)
                .toList();
    }

    private static Envelope corruptSignature(Envelope envelope) {
        byte[] encoded = envelope.getEncoded().toByteArray();
        encoded[encoded.length - Envelope.SIGNATURE_BYTES]++;
        return Envelope.decode(Bytes.wrap(encoded));
    }
}
