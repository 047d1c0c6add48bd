package org.nauset.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.nauset.consensus.crypto.ClusterContext;
import org.nauset.consensus.message.CheckpointShare;
import org.nauset.consensus.message.MessageVerifier;
import org.nauset.consensus.message.UnitMessage;
import org.nauset.consensus.port.CoreStatus;
import org.nauset.protocol.block.CertifiedBlock;
import org.nauset.protocol.block.Checkpoint;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.unit.UnitHeader;
import org.nauset.protocol.unit.UnitPayload;
import org.nauset.simulator.crypto.SignatureSuite;
import org.nauset.simulator.scenario.Fault;
import org.nauset.simulator.scenario.FaultAction;

/** Forks, invented parents and wrong shares. */
class ByzantineUnitTest {
    @Test
    void unitsWithInventedParentsLeaveMemoryAndRequestsAtAPlateau() {
        ScriptedCluster cluster = new ScriptedCluster(script -> script.byzantineIndexes = List.of(3));
        ByzantinePeer peer = cluster.getByzantinePeer(3);
        Bytes payload = ByzantinePeer.encodePayload(Bytes.EMPTY, List.of(Bytes.wrap(new byte[256 << 10])));
        for (int exponent = 10; exponent < 62; exponent++) {
            peer.network.send(0, peer.signUnitWithInventedParents(1L << exponent, payload));
        }
        cluster.runFor(500);
        assertThat(cluster.getEventCount("malformed_frames")).isZero();
        assertThat(cluster.getStatus(0).pendingBytes()).isZero();
        assertThat(cluster.getStatus(0).fetchRequestCount()).isZero();

        // 64 MiB in the highest rounds of the window, again and again, against a limit of 40 MiB per peer.
        long ceiling = cluster.getStatus(0).certifiedHeight() + 100 + 256;
        List<UnitMessage> units = LongStream.range(0, 256)
                .mapToObj(offset -> peer.signUnitWithInventedParents(ceiling - offset, payload))
                .toList();
        for (int second = 0; second < 4; second++) {
            CoreStatus before = cluster.getStatus(0);
            for (UnitMessage unit : units) {
                peer.network.send(0, unit);
                cluster.runFor(4);
            }
            CoreStatus after = cluster.getStatus(0);
            assertThat(after.pendingBytes()).isBetween(39L << 20, 40L << 20);
            assertThat(after.fetchRequestCount() - before.fetchRequestCount()).isLessThanOrEqualTo(2);
            assertThat(after.certifiedHeight() - before.certifiedHeight()).isGreaterThan(15);
        }
        assertThat(cluster.getStatus(0).fetchRequestCount()).isPositive();
        assertThat(cluster.getStatus(0).mutedValidators()).isEmpty();
        cluster.waitUntilAll("the pending units to expire", status -> status.pendingBytes() == 0);
    }

    @Test
    void futureUnitOfARoundThatNoHonestValidatorHasReachedExpires() {
        ScriptedCluster cluster = new ScriptedCluster(script -> script.byzantineIndexes = List.of(3));
        ByzantinePeer peer = cluster.getByzantinePeer(3);
        long futureRound = cluster.getStatus(0).certifiedHeight() + 350;
        peer.network.send(0, peer.signUnitWithInventedParents(futureRound, Bytes.EMPTY));
        cluster.runFor(1000);
        long startRound = cluster.getStatus(0).quorumRound();
        assertThat(cluster.getStatus(0).pendingBytes()).isPositive();

        // The timeout is 10 s, and pending units are examined at least once a second.
        cluster.runFor(11_000);
        cluster.pauseRounds();

        assertThat(cluster.getStatus(0).quorumRound()).isBetween(startRound + 100, futureRound - 1);
        assertThat(cluster.getStatus(0).pendingBytes()).isZero();
    }

    @Test
    void peersThatLinkDifferentVariantsObtainAllOfThemAndTheProof() {
        ScriptedCluster cluster = new ScriptedCluster(script -> script.byzantineIndexes = List.of(3));
        ByzantinePeer peer = cluster.getByzantinePeer(3);
        long round = cluster.pauseRounds();
        List<UnitMessage> variants = new ArrayList<>();
        for (int index = 0; index < 3; index++) {
            variants.add(peer.signUnit(round, UnitPayload.encode(List.of(cluster.signInstructions(index, "variant")))));
            peer.network.send(index, variants.getLast());
        }
        cluster.runFor(100);
        assertThat(cluster.getEventCount("mutings")).isZero();

        cluster.resumeRounds();
        List<CertifiedBlock> blocks = cluster.waitForIdenticalBlocks(20);

        assertThat(cluster.getHeaders(round + 1).values())
                .hasSize(3)
                .allMatch(header -> header.strongParentCreators().get(3))
                .extracting(UnitHeader::controlHash)
                .doesNotHaveDuplicates();
        assertThat(variants).allMatch(variant -> ScriptedCluster.findOrderingHeight(blocks, variant) > 0);
        assertThat(ScriptedCluster.listEntries(blocks)).hasSize(3);
        cluster.listRunningIndexes()
                .forEach(index ->
                        assertThat(cluster.getStatus(index).mutedValidators()).containsExactly(3));
    }

    @Test
    void senderOfTenThousandConflictingUnitsIsMutedByAllAcrossRestartsAndByALaterJoiner() {
        ScriptedCluster cluster = new ScriptedCluster(script -> {
            script.validatorCount = 7;
            script.byzantineIndexes = List.of(6);
        });
        MessageVerifier verifier = new MessageVerifier(cluster.keys.clusterContext());
        cluster.stopValidator(5);
        long round = cluster.pauseRounds();
        long height = cluster.getReportedHeight();
        cluster.resumeRounds();

        // Muting closes the forker's connection, so the units go straight to the core, half of them as if relayed.
        for (int count = 1; count <= 10_000; count++) {
            UnitMessage variant = cluster.getByzantinePeer(6).signUnit(round, Bytes.EMPTY);
            cluster.getProcess(0).handleMessage(count % 2 == 0 ? 6 : 5, verifier.verifyFrame(variant.encode()));
            if (count % 10 == 0) {
                cluster.runFor(1);
            }
        }

        assertThat(cluster.getReportedHeight() - height)
                .as("blocks during the second of the flood")
                .isGreaterThan(15);
        assertThat(cluster.getStatus(0).retainedUnitCount())
                .isLessThan(7 * (int) cluster.getStatus(0).quorumRound());
        assertThat(cluster.getStatus(0).pendingBytes()).isZero();
        List<Integer> witnesses = cluster.listRunningIndexes();
        witnesses.forEach(
                index -> assertThat(cluster.getStatus(index).mutedValidators()).containsExactly(6));
        witnesses.forEach(cluster::stopValidator);
        for (int index : witnesses) {
            // No peer is running, so the proof comes from the disk.
            cluster.getValidator(index).getDisk().losePower();
            cluster.startValidator(index);
            assertThat(cluster.getStatus(index).mutedValidators()).containsExactly(6);
            cluster.stopValidator(index);
        }
        witnesses.forEach(cluster::startValidator);
        cluster.waitForIdenticalBlocks(120);
        cluster.startValidator(5);
        assertThat(cluster.getStatus(5).mutedValidators()).isEmpty();
        cluster.waitForIdenticalBlocks(5);
        assertThat(cluster.getStatus(5).mutedValidators()).containsExactly(6);
    }

    /** ShareCombinerTest counts the cost. */
    @Test
    void wrongSharesThatArriveFirstDoNotChangeTheCheckpoints() {
        ScriptedCluster cluster = new ScriptedCluster(script -> {
            script.suite = SignatureSuite.NATIVE;
            script.lies = List.of(Fault.createLie(0, Fault.NO_END_SECONDS, FaultAction.BAD_SHARES, List.of(3), 2));
            script.delayModel = (sender, recipient) -> sender == 3 || recipient == 3 ? 100 : 20_000;
        });
        NavigableMap<Long, ScriptedCluster.Delivery> firstShares = new TreeMap<>();
        cluster.observeDeliveries(delivery -> {
            if (delivery.recipient() == 0 && delivery.message() instanceof CheckpointShare share) {
                firstShares.putIfAbsent(share.height(), delivery);
            }
        });

        CertifiedBlock block = cluster.waitForIdenticalBlocks(8).getLast();

        ClusterContext context = cluster.keys.clusterContext();
        ScriptedCluster.Delivery first = firstShares.get(block.getHeight());
        CheckpointShare share = (CheckpointShare) first.message();
        assertThat(first.sender()).isEqualTo(3);
        assertThat(share.headerDigest()).isEqualTo(block.getHeader().computeDigest());
        assertThat(context.getCheckpointThresholdKey()
                        .shareKeys()
                        .get(3)
                        .verify(
                                Checkpoint.createMessage(context.getSigningContext(), share.headerDigest()),
                                share.share().toByteArray()))
                .isFalse();
        block.checkpoint().verifySignature(context.getSigningContext(), context.getCheckpointKey());
    }
}
