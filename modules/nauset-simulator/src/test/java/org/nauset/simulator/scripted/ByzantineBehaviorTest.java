package org.nauset.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.nauset.consensus.message.UnitMessage;
import org.nauset.consensus.port.CoreStatus;
import org.nauset.protocol.block.Entry;
import org.nauset.protocol.envelope.EntryKind;
import org.nauset.protocol.envelope.Envelope;
import org.nauset.protocol.unit.Unit;
import org.nauset.protocol.unit.UnitPayload;
import org.nauset.protocol.unit.UnitReference;
import org.nauset.protocol.version.ProtocolRules;
import org.nauset.simulator.scenario.Fault;
import org.nauset.simulator.scenario.FaultAction;

/** Shows that each lying action does what it claims, because an action without effect would pass every other test. */
class ByzantineBehaviorTest {
    private static final int LIAR = 3;

    private final Map<UnitReference, Unit> liarUnits = new TreeMap<>();

    @Test
    void censorSequencesIncludesOnlyOddSequenceNumbers() {
        ScriptedCluster cluster = startCluster(FaultAction.CENSOR_SEQUENCES);
        for (int sequence = 0; sequence < 6; sequence++) {
            cluster.submitEnvelope(LIAR, cluster.signInstructions(sequence, "payment"));
        }
        assertThat(readEntries(cluster, 10)).extracting(Entry::sequence).containsExactly(1L, 3L, 5L);
    }

    @Test
    void slowServiceIncludesAnEnvelopeAfterItsDelay() {
        ScriptedCluster cluster = startCluster(FaultAction.SLOW_SERVICE);
        cluster.runFor(10_000);
        cluster.submitEnvelope(LIAR, cluster.signInstructions(0, "payment"));
        cluster.runFor(750);
        assertThat(listLiarEnvelopes(cluster)).isEmpty();
        cluster.runFor(1000);
        assertThat(readEntries(cluster, 10)).hasSize(1);
    }

    @Test
    void forgedCopiesClaimTheNextSequenceNumbers() {
        ScriptedCluster cluster = startCluster(FaultAction.FORGED_COPIES);
        cluster.submitEnvelope(0, cluster.signInstructions(0, "first"));
        cluster.waitUntil("a forged copy", () -> !listLiarEnvelopes(cluster).isEmpty());
        assertThat(listLiarEnvelopes(cluster))
                .extracting(Envelope::getFirstSequence)
                .containsOnly(1L);

        cluster.submitEnvelope(0, cluster.signInstructions(1, "second"));

        assertThat(readEntries(cluster, 30))
                .extracting(Entry::payload)
                .containsExactly(ScriptedCluster.encodeText("first"), ScriptedCluster.encodeText("second"));
    }

    @Test
    void unorderedCopiesAreRepeatedAndAddNoEntry() {
        ScriptedCluster cluster = startCluster(FaultAction.UNORDERED_COPIES);
        Envelope envelope = cluster.signInstructions(0, "payment");
        cluster.submitEnvelope(LIAR, envelope);

        assertThat(readEntries(cluster, 60)).isEmpty();
        assertThat(listLiarEnvelopes(cluster))
                .extracting(Envelope::getEncoded)
                .hasSizeGreaterThan(2)
                .containsOnly(envelope.getEncoded());
        cluster.submitEnvelope(0, envelope);
        assertThat(readEntries(cluster, 30)).hasSize(1);
    }

    @Test
    void alternateEnrolmentsOrdersEachEnrolmentDirectlyBeforeItsInstruction() {
        List<Entry> entries = readEntries(startCluster(FaultAction.ALTERNATE_ENROLMENTS), 60);
        assertThat(Lists.partition(entries, 2)).hasSizeGreaterThan(1).allSatisfy(pair -> {
            assertThat(pair).extracting(Entry::kind).containsExactly(EntryKind.ENROLMENT, EntryKind.INSTRUCTION);
            assertThat(pair.getFirst().clientId()).isEqualTo(pair.getLast().clientId());
        });
    }

    @ParameterizedTest
    @CsvSource({"FLOOD_INSTRUCTIONS, INSTRUCTION, 1", "FLOOD_ENROLMENTS, ENROLMENT, 64"})
    void signatureFloodFillsItsUnitsAndAddsOnlyEnrolments(FaultAction action, EntryKind kind, int expectedEntryCount) {
        ScriptedCluster cluster = startCluster(action);

        assertThat(readEntries(cluster, 10))
                .extracting(Entry::kind)
                .hasSize(expectedEntryCount)
                .containsOnly(EntryKind.ENROLMENT);
        List<Envelope> envelopes = parseEnvelopes(cluster, Iterables.getLast(liarUnits.values()));
        assertThat(envelopes).hasSize(cluster.keys.getGenesis().parameters().maxUnitEnvelopes());
        assertThat(envelopes.getLast().getKind()).isEqualTo(kind);
    }

    /** After a pause, a validator asks its peers for the newest unit that they have from it. */
    @Test
    void flooderKeepsSigningAfterPeersReportItsInventedUnit() {
        ScriptedCluster cluster = startCluster(FaultAction.FLOOD);
        cluster.runFor(1000);
        cluster.limitRounds(cluster.getStatus(0).quorumRound() + 2);
        cluster.runFor(20_000);
        long pausedRound = cluster.getStatus(LIAR).lastSignedRound();

        cluster.resumeRounds();
        cluster.runFor(2000);

        assertThat(cluster.getStatus(LIAR).phase()).isEqualTo(CoreStatus.Phase.ACTIVE);
        assertThat(cluster.getStatus(LIAR).lastSignedRound()).isBetween(pausedRound + 10, pausedRound + 100);
    }

    @Test
    void silentRelayGivesAPeerNoUnitThatItLacks() {
        ScriptedCluster cluster = startCluster(FaultAction.SILENT_RELAY);
        cluster.dropDeliveries(delivery -> delivery.sender() == 1 && delivery.recipient() == 0);
        readEntries(cluster, 30);
        assertThat(liarUnits.keySet()).extracting(UnitReference::creator).containsOnly(LIAR);
    }

    @Test
    void staggeredForkersAreMutedOneAfterAnother() {
        ScriptedCluster cluster = new ScriptedCluster(script -> {
            script.validatorCount = 7;
            script.lies =
                    List.of(Fault.createLie(0, Fault.NO_END_SECONDS, FaultAction.STAGGERED_FORK, List.of(5, 6), 2));
        });
        cluster.waitUntil(
                "the first proof", () -> !cluster.getStatus(0).mutedValidators().isEmpty());
        cluster.runFor(300);
        assertThat(cluster.getStatus(0).mutedValidators()).containsExactly(5);
        cluster.runFor(2000);
        assertThat(cluster.getStatus(0).mutedValidators()).containsExactly(5, 6);
    }

    private ScriptedCluster startCluster(FaultAction action) {
        ScriptedCluster cluster = new ScriptedCluster(
                script -> script.lies = List.of(Fault.createLie(0, Fault.NO_END_SECONDS, action, List.of(LIAR), 2)));
        cluster.observeDeliveries(delivery -> {
            if (delivery.sender() == LIAR && delivery.message() instanceof UnitMessage message) {
                liarUnits.put(message.unit().getReference(), message.unit());
            }
        });
        return cluster;
    }

    private static List<Envelope> parseEnvelopes(ScriptedCluster cluster, Unit unit) {
        return UnitPayload.parseEnvelopes(
                unit.payload(), cluster.keys.getGenesis().parameters(), ProtocolRules.NEWEST_VERSION);
    }

    /** Returns the scripted gateway's envelopes in the units that the liar has sent. */
    private List<Envelope> listLiarEnvelopes(ScriptedCluster cluster) {
        return liarUnits.values().stream()
                .flatMap(unit -> parseEnvelopes(cluster, unit).stream())
                .filter(envelope ->
                        envelope.getClientId().equals(cluster.getGateway().computeId()))
                .toList();
    }

    private static List<Entry> readEntries(ScriptedCluster cluster, int blockCount) {
        return ScriptedCluster.listEntries(cluster.waitForIdenticalBlocks(blockCount));
    }
}
