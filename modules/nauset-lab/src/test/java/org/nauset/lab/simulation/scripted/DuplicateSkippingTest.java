package org.nauset.lab.simulation.scripted;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;
import org.nauset.consensus.message.UnitMessage;
import org.nauset.protocol.block.Entry;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.envelope.Envelope;
import org.nauset.protocol.unit.UnitPayload;

/** Validator 3 includes a copy of an envelope that validator 0 has accepted. */
class DuplicateSkippingTest {
    private final ScriptedCluster cluster = new ScriptedCluster(script -> script.byzantineIndexes = List.of(3));
    private final Set<Long> inclusionRounds = new TreeSet<>();

    DuplicateSkippingTest() {
        cluster.observeDeliveries(delivery -> {
            if (delivery.message() instanceof UnitMessage message
                    && message.unit().getHeader().creator() == 0
                    && !UnitPayload.parseEnvelopes(
                                    message.unit().payload(),
                                    cluster.keys.getGenesis().parameters())
                            .isEmpty()) {
                inclusionRounds.add(message.unit().getHeader().round());
            }
        });
    }

    @Test
    void envelopeThatAParentHoldsAsPartOfALargerOneIsOmitted() {
        raceCopy(cluster.signInstructions(0, "a", "b", "c"), cluster.signInstructions(1, "b"));

        assertThat(listFinalSequences()).containsExactly(0L, 1L, 2L);
        assertThat(inclusionRounds).isEmpty();
    }

    @Test
    void forgedCopyDelaysAnEnvelopeByAFewRoundsAndOnlyOnce() {
        Envelope first = cluster.signInstructions(0, "a");
        long firstRound = raceCopy(corruptSignature(first), first);
        assertThat(listFinalSequences()).containsExactly(0L);
        assertThat(inclusionRounds)
                .singleElement()
                .satisfies(round -> assertThat(round).isBetween(firstRound + 2, firstRound + 8));

        inclusionRounds.clear();
        Envelope second = cluster.signInstructions(1, "b");
        long secondRound = raceCopy(corruptSignature(second), second);
        assertThat(listFinalSequences()).containsExactly(0L, 1L);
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

    /** Returns the round of the copy's unit. */
    private long raceCopy(Envelope copy, Envelope envelope) {
        long round = cluster.pauseRounds();
        ByzantinePeer peer = cluster.getByzantinePeer(3);
        peer.network.broadcast(peer.signUnit(round, UnitPayload.encode(List.of(copy))));
        submitAndResume(envelope);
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
