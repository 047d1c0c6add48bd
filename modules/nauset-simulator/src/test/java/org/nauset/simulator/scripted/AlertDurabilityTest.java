package org.nauset.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.nauset.consensus.ConsensusCore;
import org.nauset.consensus.ledger.Ledger;
import org.nauset.consensus.message.Alert;
import org.nauset.consensus.message.AlertCertificate;
import org.nauset.consensus.message.AlertShare;
import org.nauset.consensus.message.ForkProofMessage;
import org.nauset.consensus.message.MessageVerifier;
import org.nauset.consensus.message.PeerStatus;
import org.nauset.consensus.message.UnitMessage;
import org.nauset.consensus.message.WithholdingReport;
import org.nauset.consensus.port.Clock;
import org.nauset.consensus.port.CorePorts;
import org.nauset.consensus.port.CoreSettings;
import org.nauset.consensus.port.ParentOverride;
import org.nauset.consensus.port.ValidatorStore;
import org.nauset.consensus.recovery.SigningState;
import org.nauset.protocol.block.CertifiedBlock;
import org.nauset.protocol.block.Checkpoint;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.simulator.cluster.SimulatedWitness;
import org.nauset.simulator.disk.SimulatedDisk;
import org.nauset.storage.StoreSettings;
import org.nauset.storage.TestStore;
import org.nauset.validator.submission.SubmissionQueue;

/** Peers sign few alerts per sender and forker, so only a lost disk may let a validator raise another. */
class AlertDurabilityTest {
    @Test
    void syncThatReleasesAnAlertCoversTheForkProof() {
        ScriptedCluster cluster = createClusterWithoutQuotas(script -> script.byzantineIndexes = List.of(3));
        List<String> calls = new ArrayList<>();
        try (TestStore fixture = openStore(cluster)) {
            ConsensusCore core = startCore(cluster, cluster.getProcess(0), fixture, calls::add);
            deliverFork(cluster, 3, core);
            core.runStep();
        }

        // What survives a power loss is a prefix of these calls that may end at the sync.
        assertThat(calls).containsExactly("fork/3", "alert/DIGEST", "sync");
    }

    @Test
    void stepReturnsTheDeadlineOfAPostponedAlert() {
        ScriptedCluster cluster = createClusterWithoutQuotas(script -> {
            script.validatorCount = 7;
            script.byzantineIndexes = List.of(5, 6);
        });
        AtomicLong nowMillis = new AtomicLong();
        Clock clock = Reflection.newProxy(Clock.class, (_, _, _) -> nowMillis.get());
        List<Long> alertTimesMillis = new ArrayList<>();
        try (TestStore fixture = openStore(cluster)) {
            ConsensusCore core = startCore(cluster, clock, fixture, call -> {
                if (call.equals("alert/DIGEST")) {
                    alertTimesMillis.add(nowMillis.get());
                }
            });
            deliverFork(cluster, 5, core);
            assertThat(core.runStep()).isGreaterThan(40);

            nowMillis.set(10);
            deliverFork(cluster, 6, core);
            assertThat(core.runStep()).isEqualTo(40);

            nowMillis.set(40);
            assertThat(core.runStep()).isGreaterThan(40);
        }

        assertThat(alertTimesMillis).containsExactly(0L, 40L);
    }

    @Test
    void oneAlertCoversTheForkersOfAnIntervalAndSurvivesARestartBeforeIt() {
        ScriptedCluster cluster = createClusterWithoutQuotas(script -> {
            script.validatorCount = 13;
            script.byzantineIndexes = List.of(7, 8, 9, 10);
        });
        Set<Alert> alerts = new LinkedHashSet<>();
        cluster.observeDeliveries(delivery -> {
            if (delivery.sender() == 0 && delivery.message() instanceof Alert alert) {
                alerts.add(alert);
            }
        });
        long round = cluster.pauseRounds();
        List<ByzantinePeer> forkers =
                Stream.of(7, 8, 9).map(cluster::getByzantinePeer).toList();
        List<UnitMessage> linkedUnits = forkers.stream()
                .map(forker -> forker.signUnit(round, Bytes.EMPTY))
                .toList();
        List<UnitMessage> variants = forkers.stream()
                .map(forker -> forker.signUnit(round, Bytes.EMPTY))
                .toList();
        for (int index = 0; index < forkers.size(); index++) {
            forkers.get(index).network.send(0, linkedUnits.get(index));
        }
        cluster.runFor(100);
        cluster.limitRounds(0, round + 1);
        cluster.runFor(100);

        // The first fork is alerted at once. The others are proven, but not yet alerted, when the process stops.
        for (int index = 0; index < forkers.size(); index++) {
            forkers.get(index).network.send(0, variants.get(index));
            cluster.runFor(8);
        }
        // Signing this alert syncs the proofs. After the restart they can come only from the disk.
        cluster.getByzantinePeer(10)
                .network
                .send(0, new Alert(10, List.of(variants.getFirst().unit().getReference())));
        cluster.runFor(8);
        cluster.dropDeliveries(delivery -> delivery.recipient() == 0 && delivery.message() instanceof ForkProofMessage);
        assertThat(cluster.getStatus(0).mutedValidators()).containsExactly(7, 8, 9);
        assertThat(alerts).hasSize(1);
        cluster.stopValidator(0);
        cluster.startValidator(0);
        cluster.resumeRounds();
        List<CertifiedBlock> blocks = cluster.waitForIdenticalBlocks(10);

        assertThat(alerts)
                .extracting(alert -> alert.collectForkers().toString())
                .containsExactly("{7}", "{8, 9}");
        assertThat(linkedUnits).allMatch(unit -> ScriptedCluster.findOrderingHeight(blocks, unit) > 0);
    }

    @Test
    void uncertifiedAlertIsRepeatedUnchangedAfterARestartUntilItsUnitsAreBelowTheFloor() {
        ScriptedCluster cluster = createClusterWithoutQuotas(script -> {
            script.validatorCount = 7;
            script.byzantineIndexes = List.of(5, 6);
            script.gcDepth = 10;
        });
        List<Alert> alerts = new ArrayList<>();
        cluster.observeDeliveries(delivery -> {
            if (delivery.sender() == 0 && delivery.message() instanceof Alert alert) {
                alerts.add(alert);
            }
        });
        cluster.dropDeliveries(delivery -> delivery.recipient() == 0 && delivery.message() instanceof AlertShare);
        long round = cluster.pauseRounds();
        for (ByzantinePeer forker : List.of(cluster.getByzantinePeer(5), cluster.getByzantinePeer(6))) {
            forker.network.send(0, forker.signUnit(round, Bytes.EMPTY));
            forker.network.send(0, forker.signUnit(round, Bytes.EMPTY));
            cluster.runFor(100);
        }
        // Without their records, the restart would merge these two.
        Set<Alert> originals = Set.copyOf(alerts);
        assertThat(originals).hasSize(2);

        cluster.stopValidator(0);
        alerts.clear();
        cluster.startValidator(0);
        cluster.runFor(2000);
        assertThat(Set.copyOf(alerts)).isEqualTo(originals);

        cluster.resumeRounds();
        cluster.waitForHeight(round + 30);
        cluster.runFor(100);
        alerts.clear();
        cluster.runFor(2000);
        assertThat(alerts).isEmpty();
    }

    @Test
    void unitWithAForgedCertificateIsNotAdmitted() {
        ScriptedCluster cluster = createClusterWithoutQuotas(script -> {
            script.validatorCount = 7;
            script.byzantineIndexes = List.of(5, 6);
        });
        ByzantinePeer relay = cluster.getByzantinePeer(5);
        ByzantinePeer forker = cluster.getByzantinePeer(6);
        long round = cluster.pauseRounds();
        forker.network.send(0, forker.signUnit(round, Bytes.EMPTY));
        forker.network.send(0, forker.signUnit(round, Bytes.EMPTY));
        cluster.runFor(200);
        int retainedCount = cluster.getStatus(0).retainedUnitCount();

        UnitMessage variant = forker.signUnit(round, Bytes.EMPTY);
        Alert alert = new Alert(5, List.of(variant.unit().getReference()));
        relay.network.send(0, new AlertCertificate(alert, Bytes.wrap(new byte[Checkpoint.SIGNATURE_BYTES])));
        relay.network.send(0, variant);
        cluster.runFor(200);

        assertThat(cluster.getStatus(0).retainedUnitCount()).isEqualTo(retainedCount);
        assertThat(cluster.getStatus(0).pendingBytes()).isZero();
    }

    @Test
    void secondAlertOfAWipedValidatorIsCertified() {
        ScriptedCluster cluster = createClusterWithoutQuotas(script -> {
            script.validatorCount = 7;
            script.byzantineIndexes = List.of(6);
        });
        ByzantinePeer forker = cluster.getByzantinePeer(6);
        Set<Alert> alerts = new HashSet<>();
        cluster.observeDeliveries(delivery -> {
            if (delivery.message() instanceof UnitMessage unit) {
                forker.recordUnit(unit);
            } else if (delivery.sender() == 0 && delivery.message() instanceof Alert alert) {
                alerts.add(alert);
            }
        });
        long forkRound = cluster.pauseRounds();
        forker.network.send(0, forker.signUnit(forkRound, Bytes.EMPTY));
        forker.network.send(0, forker.signUnit(forkRound, Bytes.EMPTY));
        cluster.runFor(100);
        assertThat(alerts).hasSize(1);

        cluster.stopValidator(0);
        cluster.wipeDisk(0);
        // Its peers' statuses and reports omit the forker, as if it had been proven at too few of them.
        cluster.dropDeliveries(delivery -> delivery.recipient() == 0
                && (delivery.message() instanceof ForkProofMessage || delivery.message() instanceof WithholdingReport));
        cluster.startValidator(0);
        cluster.runFor(200);
        IntStream.rangeClosed(1, 5)
                .forEach(peer -> cluster.simulation
                        .getNetwork()
                        .createPort(peer)
                        .send(0, new PeerStatus(0, 0, 1, 0, new BitSet())));
        cluster.resumeRounds();
        cluster.waitForIdenticalBlocks(5);
        long round = cluster.pauseRounds();
        UnitMessage lateUnit = forker.signUnit(round, Bytes.EMPTY);
        forker.network.send(0, lateUnit);
        cluster.runFor(100);
        cluster.limitRounds(0, round + 1);
        cluster.runFor(100);
        assertThat(cluster.getHeaders(round + 1).get(0).strongParentCreators().get(6))
                .isTrue();

        // Every quorum now needs the unit of validator 0, whose parent only its second alert lists.
        cluster.stopValidator(5);
        cluster.dropDeliveries(_ -> false);
        cluster.resumeRounds();
        List<CertifiedBlock> blocks = cluster.waitForIdenticalBlocks(10);

        assertThat(alerts).hasSize(2);
        assertThat(ScriptedCluster.findOrderingHeight(blocks, lateUnit)).isPositive();
    }

    @Test
    void validatorSignsThreeAlertsPerSenderAndForkerAcrossRestarts() {
        ScriptedCluster cluster = createClusterWithoutQuotas(script -> {
            script.validatorCount = 7;
            script.byzantineIndexes = List.of(5, 6);
        });
        ByzantinePeer sender = cluster.getByzantinePeer(5);
        ByzantinePeer forker = cluster.getByzantinePeer(6);
        Set<Bytes> shares = new HashSet<>();
        sender.setResponder((_, message) -> {
            if (message instanceof AlertShare share) {
                shares.add(share.share());
            }
        });
        long round = cluster.pauseRounds();
        List<UnitMessage> variants = Stream.generate(() -> forker.signUnit(round, Bytes.EMPTY))
                .limit(6)
                .toList();
        variants.forEach(variant -> forker.network.send(0, variant));
        cluster.runFor(100);

        for (UnitMessage variant : variants) {
            sender.network.send(0, new Alert(5, List.of(variant.unit().getReference())));
            cluster.runFor(100);
            cluster.stopValidator(0);
            cluster.startValidator(0);
            cluster.runFor(1000);
        }

        assertThat(shares).hasSize(3);
    }

    /** A validator whose recovery is unconfirmed opens no quota, so each muting causes an alert at once. */
    private static ScriptedCluster createClusterWithoutQuotas(Consumer<ClusterScript> customizer) {
        ScriptedCluster cluster = new ScriptedCluster(customizer);
        List<Integer> indexes = cluster.listRunningIndexes();
        indexes.forEach(cluster::stopValidator);
        indexes.forEach(index ->
                cluster.getValidator(index).getDisk().runOperatorCommand(AlertDurabilityTest::raiseRecoveryFence));
        indexes.forEach(cluster::startValidator);
        cluster.waitForIdenticalBlocks(3);
        return cluster;
    }

    /** The fence is the last field of the signing record. */
    private static void raiseRecoveryFence(ValidatorStore store) {
        byte[] record = store.getSafetyRecords().get(SigningState.RECORD_KEY).toByteArray();
        ByteBuffer.wrap(record).putLong(record.length - Long.BYTES, 1_000_000);
        store.putSafetyRecord(SigningState.RECORD_KEY, Bytes.wrap(record));
    }

    private static TestStore openStore(ScriptedCluster cluster) {
        return new TestStore(new SimulatedDisk(), StoreSettings.createDefaults(cluster.keys.getGenesis(), 0));
    }

    /** Starts a second core of validator 0 that only the test calls. callObserver receives its safety record keys and syncs. */
    private static ConsensusCore startCore(
            ScriptedCluster cluster, Clock clock, TestStore fixture, Consumer<String> callObserver) {
        SigningState.initializeStore(fixture.getStore());
        raiseRecoveryFence(fixture.getStore());
        ValidatorStore store = Reflection.newProxy(ValidatorStore.class, (_, method, arguments) -> {
            switch (method.getName()) {
                case "putSafetyRecord" ->
                    callObserver.accept(((String) arguments[0]).replaceAll("[0-9a-f]{64}", "DIGEST"));
                case "requestSync" -> callObserver.accept("sync");
                default -> {}
            }
            return method.invoke(fixture.getStore(), arguments);
        });
        CorePorts ports = new CorePorts(
                clock,
                cluster.getProcess(0),
                cluster.simulation.getNetwork().createPort(0),
                store,
                new SubmissionQueue(cluster.keys.getGenesis(), 0, clock, () -> {}, _ -> {}),
                _ -> {},
                ParentOverride.NONE);
        ConsensusCore core = new ConsensusCore(
                cluster.keys.clusterContext(),
                CoreSettings.createDefaults(0, 0),
                cluster.keys.validatorKeys().getFirst(),
                ports,
                new SimulatedWitness(),
                new Ledger(cluster.keys.clusterContext()),
                _ -> null);
        core.start();
        return core;
    }

    private static void deliverFork(ScriptedCluster cluster, int forker, ConsensusCore core) {
        // Units of round 1 need no admitted parents.
        for (int count = 0; count < 2; count++) {
            UnitMessage variant = cluster.getByzantinePeer(forker).signUnitWithInventedParents(1, Bytes.EMPTY);
            core.handleMessage(
                    forker, new MessageVerifier(cluster.keys.clusterContext()).verifyFrame(variant.encode()));
        }
    }
}
