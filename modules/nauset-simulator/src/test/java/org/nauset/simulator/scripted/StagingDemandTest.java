package org.nauset.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nauset.consensus.message.PeerStatus;
import org.nauset.consensus.message.StagingDemand;
import org.nauset.consensus.message.UnitMessage;
import org.nauset.consensus.message.WithholdingReport;
import org.nauset.consensus.port.CoreStatus;
import org.nauset.protocol.block.CertifiedBlock;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.unit.Unit;
import org.nauset.protocol.unit.UnitPayload;
import org.nauset.simulator.scenario.Fault;
import org.nauset.simulator.scenario.FaultAction;

/** When validators demand staging, and how they begin and end it. */
class StagingDemandTest {
    private static final List<Integer> HONEST_INDEXES = List.of(0, 1, 2, 3, 4);

    private final Set<Integer> demandingIndexes = new TreeSet<>();
    private ScriptedCluster cluster;

    @Test
    void crashesAndAPauseUnderAnUnevenLoadCauseNoDemand() {
        startCluster(_ -> {});
        List<Integer> creators = List.of(0, 0, 0, 0, 1, 2, 3, 4);
        cluster.runByteLoad(1000, 2000, creators);

        List.of(5, 6).forEach(cluster::stopValidator);
        cluster.stallOutput(4, 1);
        cluster.runByteLoad(500, 2000, creators);
        cluster.stallOutput(4, -1);
        cluster.runByteLoad(1000, 2000, creators);

        assertThat(demandingIndexes).isEmpty();
        assertThat(cluster.getEventCount("staged_units")).isZero();
    }

    /** A message takes 60 ms, so a round that waited for a relay would take 120 ms. Without reports, only the demand ends that. */
    @Test
    void unitsThatOnlyOneValidatorGetsStopBeingRelayed() {
        startCluster(script -> {
            script.validatorCount = 16;
            script.delayModel = (_, _) -> 60_000;
        });
        List<Integer> creators = cluster.listRunningIndexes();
        cluster.runByteLoad(1000, 3000, creators);
        cluster.dropDeliveries(delivery -> delivery.message() instanceof WithholdingReport
                || (delivery.sender() >= 11 && delivery.recipient() > 0 && delivery.recipient() < 11));
        cluster.runByteLoad(2500, 3000, creators);
        long round = cluster.getStatus(1).quorumRound();
        long[] relayedBytes = {0};
        cluster.observeDeliveries(delivery -> {
            if (delivery.message() instanceof UnitMessage(List<Digest> _, Unit unit)
                    && unit.getHeader().creator() != delivery.sender()) {
                relayedBytes[0] += unit.payload().getLength();
            }
        });

        cluster.runByteLoad(3000, 3000, HONEST_INDEXES);

        assertThat(demandingIndexes).containsAll(HONEST_INDEXES);
        assertThat(relayedBytes[0]).isZero();
        assertThat(cluster.getStatus(1).quorumRound() - round).isGreaterThan(45);
    }

    /** The copies of the large unit take 300 ms to reach five validators, which fetch it from the sixth. */
    @Test
    void oneLargeUnitThatArrivesLateCausesNoDemand() {
        startCluster(_ -> {});
        cluster.waitForHeight(5);
        cluster.delayDeliveries(delivery -> delivery.sender() == 0 && delivery.recipient() > 1 ? 300 : 0);
        String[] payloads = Collections.nCopies(60, "x".repeat(1000)).toArray(String[]::new);

        IntStream.range(0, 3)
                .forEach(index -> cluster.submitEnvelope(0, cluster.signInstructions(60L * index, payloads)));
        cluster.runFor(1000);

        assertThat(cluster.getStatus(2).nextPosition()).isEqualTo(180);
        assertThat(cluster.getStatus(2).fetchRequestCount()).isPositive();
        assertThat(demandingIndexes).isEmpty();
    }

    /** Each of the liars' units has 512 signatures, and the pacer passes 10,000 a second. */
    @Test
    void floodOfUnstagedUnitsStopsBeingOrdered() {
        startCluster(script -> script.lies = List.of(
                Fault.createLie(0, Fault.NO_END_SECONDS, FaultAction.FLOOD_INSTRUCTIONS, List.of(5, 6), 2),
                Fault.createLie(0, Fault.NO_END_SECONDS, FaultAction.SKIP_STAGING, List.of(5, 6), 2)));
        cluster.runByteLoad(2000, 500, HONEST_INDEXES);
        long height = cluster.getReportedHeight();

        cluster.runByteLoad(2000, 500, HONEST_INDEXES);

        assertThat(cluster.getReportedHeight() - height).isGreaterThan(35);
        assertThat(cluster.readBlocks(0, cluster.getStatus(0).certifiedHeight()).stream()
                        .skip(height)
                        .flatMap(block -> block.batch().stream()))
                .noneMatch(unit -> unit.reference().creator() >= 5);
    }

    /** Otherwise validator 0 would wait for confirmations of units that nobody stages. */
    @ParameterizedTest
    @ValueSource(ints = {2, 70})
    void demandToOneValidatorReachesAllSlowsNoRoundAndEnds(int roundCount) {
        startCluster(script -> script.byzantineIndexes = List.of(5, 6));
        cluster.runByteLoad(500, 2000, HONEST_INDEXES);
        long round = cluster.getStatus(0).quorumRound();

        for (int count = 0; count < 10; count++) {
            long endRound = cluster.getStatus(0).quorumRound() + roundCount;
            cluster.getByzantinePeer(6).network.send(0, new StagingDemand(endRound));
            cluster.runByteLoad(300, 2000, HONEST_INDEXES);
        }

        assertThat(demandingIndexes).containsAll(HONEST_INDEXES);
        assertThat(cluster.getStatus(0).quorumRound() - round).isGreaterThan(55);
        cluster.runByteLoad(7500, 2000, HONEST_INDEXES);
        long stagedCount = cluster.getEventCount("staged_units");
        cluster.runByteLoad(500, 2000, HONEST_INDEXES);
        assertThat(cluster.getEventCount("staged_units")).isPositive().isEqualTo(stagedCount);
        cluster.runFor(500);
        assertThat(cluster.getStatus(1).nextPosition()).isEqualTo(2 * 11_500);
    }

    /** No validator can be left where it enforces staging, but does not know whether the others do. */
    @Test
    void shortestDemandsLeaveNoUnstagedUnitLinkable() {
        startCluster(script -> script.byzantineIndexes = List.of(5, 6));
        ByzantinePeer liar = cluster.getByzantinePeer(6);
        cluster.waitForHeight(3);
        for (int count = 0; count < 10; count++) {
            liar.network.broadcast(new StagingDemand(cluster.getStatus(0).quorumRound() + 2));
            cluster.runFor(50);
        }
        cluster.dropDeliveries(delivery -> delivery.message() instanceof WithholdingReport);

        UnitMessage unit = signLargeUnit(liar);
        liar.network.broadcast(unit);

        assertThat(ScriptedCluster.findOrderingHeight(cluster.waitForIdenticalBlocks(12), unit))
                .isZero();
    }

    @Test
    void unitFromBeforeTheDemandThatArrivesLaterIsNotLinked() {
        startCluster(script -> script.byzantineIndexes = List.of(5, 6));
        cluster.dropDeliveries(delivery -> delivery.message() instanceof WithholdingReport);
        ByzantinePeer liar = cluster.getByzantinePeer(6);
        cluster.waitForHeight(3);
        UnitMessage unit = signLargeUnit(liar);
        liar.network.broadcast(new StagingDemand(1000));
        cluster.waitForHeight(20);

        liar.network.send(0, unit);

        assertThat(ScriptedCluster.findOrderingHeight(cluster.waitForIdenticalBlocks(12), unit))
                .isZero();
    }

    @Test
    void restartedValidatorLearnsOfTheDemand() {
        startCluster(script -> script.byzantineIndexes = List.of(6));
        cluster.stopValidator(0);
        cluster.runFor(500);
        cluster.getByzantinePeer(6).network.send(1, new StagingDemand(60_000));
        cluster.runFor(1000);
        cluster.startValidator(0);
        cluster.waitUntilAll("the restart", status -> status.phase() == CoreStatus.Phase.ACTIVE);

        cluster.runByteLoad(500, 1000, List.of(0));
        cluster.runFor(500);

        assertThat(cluster.getEventCount("staged_units")).isPositive();
        assertThat(cluster.getStatus(1).nextPosition()).isEqualTo(500);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void payloadThatItsCreatorsNewestUnitDoesNotLinkCausesADemand(boolean arrivesLast) {
        startCluster(script -> script.byzantineIndexes = List.of(6));
        ByzantinePeer liar = cluster.getByzantinePeer(6);
        cluster.waitForHeight(6);
        UnitMessage large = signLargeUnit(liar);
        UnitMessage newest = liar.signUnit(cluster.pauseRounds(), Bytes.EMPTY);

        (arrivesLast ? List.of(newest, large) : List.of(large, newest)).forEach(unit -> liar.network.send(0, unit));
        cluster.runFor(100);

        assertThat(demandingIndexes).containsAll(HONEST_INDEXES);
    }

    /** Validator 0 neither links nor relays the units of a creator that the others report. */
    @Test
    void payloadsThatGatherUnlinkedAtOneValidatorCauseADemand() {
        startCluster(script -> script.maxUnitBytes = 128 << 10);
        cluster.runByteLoad(500, 100, HONEST_INDEXES);
        cluster.dropDeliveries(delivery -> delivery.sender() == 6 && delivery.recipient() > 0);
        cluster.runByteLoad(3000, 100, HONEST_INDEXES);
        assertThat(demandingIndexes).isEmpty();

        cluster.runByteLoad(500, 4000, List.of(6));

        assertThat(demandingIndexes).containsAll(HONEST_INDEXES);
    }

    /** Validator 0 gets only the statuses for 30 rounds. It then gets those rounds, and a chain of nearly full units that no peer has. */
    @Test
    void chainThatReachesOnlyALaggingValidatorIsNotOrdered() {
        startCluster(script -> {
            script.maxUnitBytes = 65 << 10;
            script.validatorCount = 10;
            script.byzantineIndexes = List.of(9);
        });
        ByzantinePeer liar = cluster.getByzantinePeer(9);
        Bytes payload = UnitPayload.encode(List.of(cluster.signInstructions(
                0, Collections.nCopies(60, "x".repeat(1000)).toArray(String[]::new))));
        cluster.waitForHeight(5);
        long firstRound = cluster.getStatus(0).quorumRound() + 1;
        long endMillis = cluster.simulation.getContext().getNowMicros() / 1000 + 1600;
        cluster.delayDeliveries(delivery -> delivery.recipient() == 0 && !(delivery.message() instanceof PeerStatus)
                ? Math.max(0, endMillis - cluster.simulation.getContext().getNowMicros() / 1000)
                : 0);
        List<UnitMessage> chain = new ArrayList<>();
        for (long round = firstRound; round < firstRound + 20; round++) {
            long parentRound = round - 1;
            cluster.waitUntil("round=" + parentRound, () -> cluster.getStatus(1).quorumRound() > parentRound);
            chain.add(liar.signUnit(round, payload));
            liar.recordUnit(chain.getLast());
            liar.network.send(0, chain.getLast());
        }

        cluster.runFor(2000);

        List<CertifiedBlock> blocks = cluster.waitForIdenticalBlocks(20);
        assertThat(chain.stream().filter(unit -> ScriptedCluster.findOrderingHeight(blocks, unit) > 0))
                .hasSizeLessThanOrEqualTo(5);
    }

    /** The chain abandons its first unit, which causes a demand. For 400 ms, only its last unit completes a quorum at validator 0. */
    @Test
    void chainThatARoundOfALaggingValidatorNeedsIsNotOrdered() {
        startCluster(script -> {
            script.maxUnitBytes = 65 << 10;
            script.validatorCount = 10;
            script.byzantineIndexes = List.of(9);
        });
        ByzantinePeer liar = cluster.getByzantinePeer(9);
        Bytes payload = UnitPayload.encode(List.of(cluster.signInstructions(
                0, Collections.nCopies(60, "x".repeat(1000)).toArray(String[]::new))));
        cluster.waitForHeight(25);
        long lastRound = cluster.pauseRounds() + 1;
        cluster.dropDeliveries(delivery -> delivery.recipient() == 0
                && delivery.sender() != 9
                && !(delivery.message() instanceof PeerStatus)
                && !(delivery.sender() <= 5
                        && delivery.message() instanceof UnitMessage message
                        && message.unit().getHeader().round() == lastRound
                        && message.unit().getHeader().creator() <= 5));
        cluster.resumeRounds();
        cluster.waitUntil("the lag", () -> cluster.getStatus(0).clusterHeight() > lastRound + 6);
        List<UnitMessage> chain = new ArrayList<>();
        for (long round = lastRound - 19; round <= lastRound; round++) {
            chain.add(liar.signUnit(round, payload));
            if (chain.size() > 1) {
                liar.recordUnit(chain.getLast());
            }
            liar.network.send(0, chain.getLast());
        }

        cluster.runFor(400);
        cluster.dropDeliveries(_ -> false);
        cluster.runFor(2000);

        List<CertifiedBlock> blocks = cluster.waitForIdenticalBlocks(20);
        assertThat(chain.stream().filter(unit -> ScriptedCluster.findOrderingHeight(blocks, unit) > 0))
                .hasSizeLessThanOrEqualTo(5);
    }

    @Test
    void shortDemandOfALiarDoesNotResetTheEscalation() {
        startCluster(script -> script.byzantineIndexes = List.of(6));
        ByzantinePeer liar = cluster.getByzantinePeer(6);
        long[] endRound = {0};
        cluster.observeDeliveries(delivery -> {
            if (delivery.message() instanceof StagingDemand demand) {
                endRound[0] = Math.max(endRound[0], demand.endRound());
            }
        });
        for (int roundCount : List.of(256, 2)) {
            liar.network.broadcast(new StagingDemand(cluster.getStatus(0).quorumRound() + roundCount));
            cluster.runFor(100);
            cluster.waitForHeight(endRound[0] + 2);
        }
        UnitMessage large = signLargeUnit(liar);
        long round = cluster.pauseRounds();

        List.of(large, liar.signUnit(round, Bytes.EMPTY)).forEach(unit -> liar.network.send(0, unit));
        cluster.runFor(100);

        assertThat(endRound[0] - round).isGreaterThanOrEqualTo(4 * 256);
    }

    /** The units that it had admitted are ordered in the snapshot, and it never sees their successors. */
    @Test
    void validatorThatInstallsASnapshotCausesNoDemand() {
        startCluster(script -> script.snapshotInterval = 20);
        List<Integer> creators = List.of(1, 2, 3, 4);
        cluster.runByteLoad(500, 1000, creators);
        cluster.dropDeliveries(delivery -> delivery.recipient() == 0);
        cluster.runByteLoad(3500, 1000, creators);
        cluster.dropDeliveries(_ -> false);

        cluster.runByteLoad(3000, 1000, creators);

        assertThat(cluster.getEventCount("snapshot_installs")).isPositive();
        assertThat(demandingIndexes).isEmpty();
    }

    /** A validator drops the messages of its first connections while it is two epochs behind. */
    @Test
    void validatorThatHasDroppedTheDemandLearnsOfIt() {
        startCluster(script -> script.byzantineIndexes = List.of(6));
        cluster.dropDeliveries(delivery -> delivery.recipient() == 0 && delivery.message() instanceof StagingDemand);
        cluster.getByzantinePeer(6).network.send(1, new StagingDemand(60_000));
        cluster.runFor(500);
        cluster.dropDeliveries(_ -> false);
        cluster.runFor(1500);

        cluster.runByteLoad(500, 1000, List.of(0));
        cluster.runFor(500);

        assertThat(cluster.getStatus(1).nextPosition()).isEqualTo(500);
    }

    private UnitMessage signLargeUnit(ByzantinePeer liar) {
        String[] payloads = Collections.nCopies(10, "x".repeat(1000)).toArray(String[]::new);
        UnitMessage unit = liar.signUnit(
                cluster.pauseRounds(), UnitPayload.encode(List.of(cluster.signInstructions(0, payloads))));
        cluster.resumeRounds();
        return unit;
    }

    private void startCluster(Consumer<ClusterScript> customizer) {
        cluster = new ScriptedCluster(script -> {
            script.validatorCount = 7;
            customizer.accept(script);
        });
        cluster.observeDeliveries(delivery -> {
            if (delivery.message() instanceof StagingDemand) {
                demandingIndexes.add(delivery.sender());
            }
        });
    }
}
