package org.nauset.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.nauset.consensus.message.Acknowledgement;
import org.nauset.consensus.message.PeerMessage;
import org.nauset.consensus.message.PeerVersion;
import org.nauset.consensus.message.UnitMessage;
import org.nauset.consensus.port.CoreStatus;
import org.nauset.consensus.port.CoreTuning;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.encoding.WireFormat;
import org.nauset.protocol.envelope.EntryKind;
import org.nauset.protocol.envelope.Envelope;
import org.nauset.protocol.envelope.EnvelopeHeader;
import org.nauset.protocol.unit.UnitPayload;
import org.nauset.protocol.unit.UnitReference;
import org.nauset.protocol.version.ProtocolRules;
import org.nauset.simulator.engine.EventScheduler;
import org.nauset.simulator.scenario.Fault;
import org.nauset.simulator.scenario.FaultAction;

/** Heavy units in protocol version 4: when they are linked, fetched and dropped. */
class AcknowledgedParentsTest {
    private static final int MAX_UNIT_BYTES = 65 << 10;
    private static final int FULL_PAYLOAD_COUNT = 60;

    private long nextSequence;

    @Test
    void heavyUnitIsLinkedAndFetchedOnlyAfterAQuorumHoldsIt() {
        ScriptedCluster cluster = startCluster(script -> script.byzantineIndexes = List.of(3));
        ByzantinePeer liar = cluster.getByzantinePeer(3);
        UnitMessage unit = signFullUnit(cluster, liar);
        liar.network.send(0, unit);
        liar.network.broadcast(createAcknowledgement(unit));

        assertThat(ScriptedCluster.findOrderingHeight(cluster.waitForIdenticalBlocks(12), unit))
                .isZero();
        assertThat(countFetches(cluster)).isZero();

        liar.network.send(1, unit);
        assertThat(ScriptedCluster.findOrderingHeight(cluster.waitForIdenticalBlocks(12), unit))
                .isPositive();
    }

    /** A unit is classified by its bytes and envelopes, and not by its instructions (journal/bugs/reconnecting-gateway-blocks-credit.md). */
    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void unitFullOfEmptyInstructionsIsLinkedOnlyAfterAQuorumHoldsIt() {
        ScriptedCluster cluster = startCluster(script -> script.byzantineIndexes = List.of(3));
        ByzantinePeer liar = cluster.getByzantinePeer(3);
        String[] payloads = Collections.nCopies(256, "").toArray(String[]::new);
        List<Envelope> envelopes = IntStream.range(0, 8)
                .mapToObj(index -> cluster.signInstructions(256L * index, payloads))
                .toList();
        UnitMessage unit = liar.signUnit(cluster.pauseRounds(), UnitPayload.encode(envelopes));
        cluster.resumeRounds();

        liar.network.send(0, unit);

        assertThat(ScriptedCluster.findOrderingHeight(cluster.waitForIdenticalBlocks(12), unit))
                .isZero();
    }

    @Test
    void quorumThatOnlyOneValidatorSeesStopsNoRound() {
        ScriptedCluster cluster = startCluster(script -> script.byzantineIndexes = List.of(3));
        ByzantinePeer liar = cluster.getByzantinePeer(3);
        UnitMessage unit = signFullUnit(cluster, liar);
        liar.network.send(0, unit);
        liar.network.send(1, unit);
        liar.network.send(0, createAcknowledgement(unit));

        cluster.runFor(600);

        assertThat(cluster.getStatus(2).nextPosition()).isEqualTo(FULL_PAYLOAD_COUNT);
    }

    @Test
    void heavyForkVariantThatNobodyLinksIsNotPushed() {
        ScriptedCluster cluster = startCluster(script -> script.byzantineIndexes = List.of(3));
        ByzantinePeer liar = cluster.getByzantinePeer(3);
        Set<Integer> senders = new TreeSet<>();
        cluster.observeDeliveries(delivery -> {
            if (isFullUnit(delivery.message())) {
                senders.add(delivery.sender());
            }
        });
        long round = cluster.pauseRounds();
        for (int peer : List.of(0, 1, 2, 0)) {
            liar.network.send(peer, liar.signUnit(round, UnitPayload.encode(List.of(signFullEnvelope(cluster)))));
        }

        cluster.resumeRounds();
        cluster.waitForIdenticalBlocks(10);

        assertThat(cluster.getStatus(1).mutedValidators()).containsExactly(3);
        assertThat(senders).containsExactly(3);
    }

    /** The creator is validator 5. A unit is 0.9 full, so nine fill the window. */
    @ParameterizedTest
    @ValueSource(ints = {5, 6})
    void senderPutsOnlyOneWindowOfUnlinkedUnitsInTheLog(int sender) {
        ScriptedCluster cluster = startCluster(script -> {
            script.validatorCount = 7;
            script.byzantineIndexes = List.of(5, 6);
        });
        Set<Long> admittedRounds = new TreeSet<>();
        cluster.observeDeliveries(delivery -> {
            if (delivery.message() instanceof Acknowledgement acknowledgement) {
                acknowledgement.items().stream()
                        .filter(item -> item.creator() == 5)
                        .forEach(item -> admittedRounds.add(item.round()));
            }
        });
        long startMicros = cluster.simulation.getContext().getNowMicros();

        for (int count = 0; count < 30; count++) {
            cluster.getByzantinePeer(sender).network.send(0, signFullUnit(cluster, cluster.getByzantinePeer(5)));
        }
        // The creator's own connection is not read for 2 s. Liveness needs its window to admit a unit after that.
        cluster.runFor(sender == 5 ? 2000 : 0);

        long elapsedSeconds =
                (cluster.simulation.getContext().getNowMicros() - startMicros) / EventScheduler.MICROS_PER_SECOND;
        assertThat(elapsedSeconds).isLessThan(10);
        assertThat(admittedRounds).hasSizeBetween(10, 9 + (int) elapsedSeconds / 2);
    }

    @Test
    void creatorThatOverflowsItsWindowIsNotReadForAWhile() {
        ScriptedCluster cluster = startCluster(script -> script.byzantineIndexes = List.of(3));
        ByzantinePeer liar = cluster.getByzantinePeer(3);
        int[] deliveredCount = {0};
        cluster.observeDeliveries(delivery -> deliveredCount[0] += isFullUnit(delivery.message()) ? 1 : 0);

        for (int count = 0; count < 25; count++) {
            liar.network.send(0, signFullUnit(cluster, liar));
        }

        // Nine units fill the window, and nine more overflow it.
        assertThat(deliveredCount[0]).isEqualTo(18);
        cluster.waitUntil("the end of the pause", () -> deliveredCount[0] == 25);
    }

    @Test
    void creatorHoldsEnvelopesBackUntilLostAcknowledgementsAreRepeated() {
        ScriptedCluster cluster = startCluster(_ -> {});
        Set<UnitReference> fullUnits = new TreeSet<>();
        cluster.observeDeliveries(delivery -> {
            if (isFullUnit(delivery.message())) {
                fullUnits.add(((UnitMessage) delivery.message()).unit().getReference());
            }
        });
        cluster.dropDeliveries(delivery -> delivery.message() instanceof Acknowledgement);

        submitFullUnits(cluster, 20);

        assertThat(fullUnits).hasSize(7);
        assertThat(cluster.getStatus(1).nextPosition()).isZero();
        cluster.dropDeliveries(_ -> false);
        long acceptedCount = cluster.getProcess(0).getQueueStatistics().acceptedCount();
        assertThat(acceptedCount).isGreaterThan(7);
        cluster.waitUntilAll(
                "every accepted envelope", status -> status.nextPosition() == acceptedCount * FULL_PAYLOAD_COUNT);
        assertThat(cluster.getProcess(0).getQueueStatistics().requeuedCount()).isZero();
    }

    @Test
    void unitThatEveryQuorumNeedsIsAcknowledgedAfterARestartOfAll() {
        ScriptedCluster cluster = startCluster(_ -> {});
        cluster.stopValidator(3);
        cluster.dropDeliveries(delivery -> delivery.message() instanceof Acknowledgement);
        submitFullUnits(cluster, 1);
        cluster.runFor(1000);
        assertThat(cluster.getStatus(1).nextPosition()).isZero();

        cluster.restartAllValidators();
        cluster.dropDeliveries(_ -> false);

        assertThat(ScriptedCluster.listEntries(cluster.waitForIdenticalBlocks(10)))
                .hasSize(FULL_PAYLOAD_COUNT);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void peerOfVersion3AcknowledgesEverythingOnlyBeforeProtocolVersion4(boolean isPreviousVersion) {
        ScriptedCluster cluster = startCluster(script -> {
            if (isPreviousVersion) {
                script.startInPreviousVersion();
            }
        });
        List.of(2, 3).forEach(peer -> cluster.simulation.getNetwork().setPeerVersion(peer, PeerVersion.V3));

        submitFullUnits(cluster, 1);
        cluster.runFor(1000);

        assertThat(cluster.getStatus(1).nextPosition()).isEqualTo(isPreviousVersion ? FULL_PAYLOAD_COUNT : 0);
    }

    /** The creator's uplink sends the 15 copies of a unit one after another, within 150 ms. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void unitThatIsQueuedOnItsCreatorsUplinkIsFetchedOnlyWithoutAcknowledgements(boolean ignoresAcknowledgements) {
        ScriptedCluster cluster = startCluster(script -> {
            script.validatorCount = 16;
            script.delayModel = (_, _) -> 15_000;
            // Otherwise the creator forwards its envelopes, and its units are not full.
            script.tuning = CoreTuning.DEFAULTS.withUplink(1L << 40);
            script.ignoresAcknowledgements = ignoresAcknowledgements;
        });
        int[] copyCount = {0};
        cluster.observeDeliveries(
                delivery -> copyCount[0] += isFullUnit(delivery.message()) && delivery.sender() != 0 ? 1 : 0);
        for (int peer = 1; peer < 16; peer++) {
            cluster.simulation.getNetwork().setExtraDelayMicros(0, peer, 10_000L * peer);
        }

        submitFullUnits(cluster, 40);

        if (ignoresAcknowledgements) {
            assertThat(copyCount[0]).isGreaterThan(40);
        } else {
            assertThat(copyCount[0]).isZero();
            assertThat(cluster.getStatus(1).suspectedCreatorCount()).isZero();
        }
        assertThat(cluster.getStatus(1).nextPosition()).isGreaterThan(nextSequence / 2);
    }

    @Test
    void creatorIsSuspectedForAWhileAfterMoreThanFValidatorsHaveFetchedItsLightUnit() {
        ScriptedCluster cluster = startCluster(_ -> {});
        // The units of 25 kB are light, although they are not ordinary.
        List<Integer> creators = List.of(3);
        cluster.runByteLoad(1000, 500, creators);
        assertThat(cluster.getStatus(0).suspectedCreatorCount()).isZero();

        cluster.dropDeliveries(delivery -> delivery.sender() == 3 && delivery.recipient() != 0);
        cluster.runByteLoad(1000, 500, creators);
        long fetchCount = countFetches(cluster);
        cluster.runByteLoad(1000, 500, creators);

        assertThat(cluster.getStatus(0).suspectedCreatorCount()).isEqualTo(1);
        assertThat(countFetches(cluster)).isEqualTo(fetchCount);
        assertThat(cluster.getStatus(1).newestRounds().get(3)).isLessThan(cluster.getReportedHeight() - 15);
        cluster.dropDeliveries(_ -> false);
        cluster.waitUntilAll("the end of the suspicion", status -> status.suspectedCreatorCount() == 0);
    }

    /** A message takes 60 ms, so a round that waited for acknowledgements would take 140 ms. */
    @Test
    void ordinaryUnitsOfASuspectedCreatorCostNoSecondMessageDelay() {
        ScriptedCluster cluster = startCluster(script -> script.delayModel = (_, _) -> 60_000);
        List<Integer> creators = List.of(0, 1, 2, 3);
        cluster.dropDeliveries(delivery ->
                delivery.sender() == 3 && delivery.recipient() != 0 && delivery.message() instanceof UnitMessage);
        cluster.runByteLoad(2000, 1600, creators);
        assertThat(cluster.getStatus(1).suspectedCreatorCount()).isEqualTo(1);
        cluster.dropDeliveries(_ -> false);
        cluster.stopValidator(2);
        cluster.runByteLoad(1000, 1200, List.of(0, 1, 3));
        long round = cluster.getStatus(1).quorumRound();

        cluster.runByteLoad(3000, 1200, List.of(0, 1, 3));

        assertThat(cluster.getStatus(1).quorumRound() - round).isGreaterThan(45);
    }

    /** Seven validators have units of over 100 kB. The withholders send theirs only to validator 0. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void largeOrdinaryUnitsAreRelayedOnlyForFewWithholders(int withholderCount) {
        ScriptedCluster cluster = new ScriptedCluster(script -> {
            script.protocolVersion = ProtocolRules.SESSION_VERSION;
            script.validatorCount = 7;
            script.delayModel = (_, _) -> 140_000;
        });
        List<Integer> creators = cluster.listRunningIndexes();
        cluster.runByteLoad(1500, 6000, creators);
        cluster.dropDeliveries(delivery -> delivery.sender() >= 7 - withholderCount
                && delivery.recipient() != 0
                && delivery.message() instanceof UnitMessage);

        cluster.runByteLoad(5000, 6000, creators);

        CoreStatus status = cluster.getStatus(1);
        assertThat(status.suspectedCreatorCount()).isEqualTo(withholderCount);
        long lagRounds = status.quorumRound() - status.newestRounds().get(6);
        assertThat(lagRounds <= 2).as("lagRounds=%d", lagRounds).isEqualTo(withholderCount == 1);
    }

    /** The liar sends every unit to f + 1 honest validators, and completes their quorum. The third must fetch what they link. */
    @Test
    void floodThatAQuorumAcknowledgesIsLinkedAtALimitedRate() {
        ScriptedCluster cluster = new ScriptedCluster(script -> {
            script.protocolVersion = ProtocolRules.SESSION_VERSION;
            script.maxUnitEnvelopes = 2048;
            script.lies = List.of(
                    Fault.createLie(0, Fault.NO_END_SECONDS, FaultAction.FLOOD_INSTRUCTIONS, List.of(3), 2),
                    Fault.createLie(0, Fault.NO_END_SECONDS, FaultAction.WITHHOLD, List.of(3), 2)
                            .withRecipients(2, /* sharesRecipients= */ true));
        });
        Set<UnitReference> relayedUnits = new TreeSet<>();
        cluster.observeDeliveries(delivery -> {
            if (delivery.sender() != 3 && isFullUnit(delivery.message())) {
                relayedUnits.add(((UnitMessage) delivery.message()).unit().getReference());
            }
        });

        cluster.runByteLoad(3000, 100, List.of(0, 1, 2));

        // 8,000 signatures per second are 12 such units, and the cluster has 60 rounds.
        assertThat(relayedUnits).hasSizeBetween(5, 15);
        assertThat(cluster.getStatus(2).quorumRound()).isGreaterThan(50);
    }

    /** A message takes 60 ms, so a round that waited for acknowledgements would take 140 ms. */
    @Test
    void busyCreatorThatEveryQuorumNeedsCostsNoSecondMessageDelay() {
        ScriptedCluster cluster = startCluster(script -> script.delayModel = (_, _) -> 60_000);
        cluster.stopValidator(3);
        cluster.runByteLoad(1000, 400, List.of(0));
        long round = cluster.getStatus(1).quorumRound();

        cluster.runByteLoad(3000, 400, List.of(0));

        assertThat(cluster.getStatus(1).quorumRound() - round).isGreaterThan(45);
    }

    /** Validator 3 creates units, so no quorum needs the busy validator 0, whose units it never acknowledges. */
    @Test
    void busyCreatorBesideAPeerThatAcknowledgesNothingKeepsItsRate() {
        ScriptedCluster cluster = startCluster(_ -> {});
        cluster.dropDeliveries(delivery -> delivery.sender() == 3 && delivery.message() instanceof Acknowledgement);

        submitFullUnits(cluster, 100);
        cluster.runFor(300);

        assertThat(cluster.getStatus(1).nextPosition()).isEqualTo(nextSequence);
    }

    /** The unit is no larger than the others. Liars that link it must stay linkable, or every round needs the slowest honest validator. */
    @Test
    void unitWithUnknownGatewaysIsOrderedWithoutAPostponement() {
        ScriptedCluster cluster = startCluster(script -> script.byzantineIndexes = List.of(3));
        long round = cluster.pauseRounds();
        for (int count = 0; count < 3 * 80; count++) {
            cluster.submitEnvelope(count % 3, cluster.signInstructions(2L * count, ""));
        }
        cluster.limitRounds(round + 1);
        cluster.runFor(100);
        ByzantinePeer liar = cluster.getByzantinePeer(3);
        UnitMessage unit = liar.signUnit(round + 1, encodeUnknownGateways(cluster, 70));
        liar.network.broadcast(unit);
        cluster.runFor(20);
        cluster.resumeRounds();

        assertThat(ScriptedCluster.findOrderingHeight(cluster.waitForIdenticalBlocks(12), unit))
                .isPositive();
    }

    /** Every validator acknowledges these units at no cost, which must earn their creator no higher rate. */
    @Test
    void floodOfUnknownGatewaysIsAcknowledgedAtALimitedRate() {
        ScriptedCluster cluster = new ScriptedCluster(script -> {
            script.protocolVersion = ProtocolRules.SESSION_VERSION;
            script.byzantineIndexes = List.of(3);
            script.maxUnitEnvelopes = 2048;
        });
        ByzantinePeer liar = cluster.getByzantinePeer(3);
        Set<Long> acknowledgedRounds = new TreeSet<>();
        cluster.observeDeliveries(delivery -> {
            if (delivery.message() instanceof Acknowledgement acknowledgement && delivery.sender() == 0) {
                acknowledgement.items().forEach(item -> acknowledgedRounds.add(item.round()));
            }
        });
        long startMicros = cluster.simulation.getContext().getNowMicros();

        for (int count = 0; count < 30; count++) {
            UnitMessage unit = liar.signUnit(cluster.pauseRounds(), encodeUnknownGateways(cluster, 2000));
            liar.network.broadcast(unit);
            liar.network.broadcast(createAcknowledgement(unit));
            cluster.resumeRounds();
        }

        // Each unit takes 250 ms of the pacer.
        long elapsedMillis =
                (cluster.simulation.getContext().getNowMicros() - startMicros) / EventScheduler.MICROS_PER_MILLI;
        assertThat(elapsedMillis).isLessThan(5000);
        assertThat(acknowledgedRounds).hasSizeBetween(5, 2 + (int) elapsedMillis / 250);
    }

    private static Bytes encodeUnknownGateways(ScriptedCluster cluster, int envelopeCount) {
        Envelope envelope = Envelope.sign(
                cluster.getSigningContext(),
                cluster.keys.gatewayKeys().getFirst(),
                EntryKind.INSTRUCTION,
                /* isOrdered= */ false,
                Digest.ZERO,
                0,
                List.of(Bytes.EMPTY));
        return UnitPayload.encode(Collections.nCopies(envelopeCount, envelope));
    }

    private static ScriptedCluster startCluster(Consumer<ClusterScript> customizer) {
        return new ScriptedCluster(script -> {
            script.protocolVersion = ProtocolRules.SESSION_VERSION;
            script.maxUnitBytes = MAX_UNIT_BYTES;
            customizer.accept(script);
        });
    }

    private static boolean isFullUnit(PeerMessage message) {
        return message instanceof UnitMessage unit && unit.unit().payload().getLength() > MAX_UNIT_BYTES / 2;
    }

    private static Acknowledgement createAcknowledgement(UnitMessage unit) {
        return new Acknowledgement(
                List.of(new Acknowledgement.Item(unit.unit().getReference(), /* isFetched= */ false, 0)));
    }

    private static long countFetches(ScriptedCluster cluster) {
        return cluster.listRunningIndexes().stream()
                .mapToLong(index -> cluster.getStatus(index).fetchRequestCount())
                .sum();
    }

    private void submitFullUnits(ScriptedCluster cluster, int unitCount) {
        for (int count = 0; count < unitCount; count++) {
            cluster.submitEnvelope(0, signFullEnvelope(cluster));
            cluster.runFor(50);
        }
    }

    private UnitMessage signFullUnit(ScriptedCluster cluster, ByzantinePeer creator) {
        UnitMessage unit =
                creator.signUnit(cluster.pauseRounds(), UnitPayload.encode(List.of(signFullEnvelope(cluster))));
        cluster.resumeRounds();
        return unit;
    }

    private Envelope signFullEnvelope(ScriptedCluster cluster) {
        nextSequence += FULL_PAYLOAD_COUNT;
        EnvelopeHeader header = new EnvelopeHeader(
                WireFormat.forRules(cluster.keys.clusterContext().getCommittee().getRules()),
                EntryKind.INSTRUCTION,
                /* isOrdered= */ false,
                cluster.getGateway().computeId());
        List<Bytes> payloads = Collections.nCopies(FULL_PAYLOAD_COUNT, Bytes.wrap(new byte[1000]));
        return cluster.recordSigned(
                cluster.getGateway(),
                Envelope.createUnsigned(header, nextSequence - FULL_PAYLOAD_COUNT, payloads, List.of())
                        .copyWithSignature(
                                cluster.getSigningContext(),
                                cluster.keys.gatewayKeys().getFirst()));
    }
}
