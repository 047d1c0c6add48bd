package org.nauset.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.BitSet;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nauset.consensus.block.ChainConflicts;
import org.nauset.consensus.epoch.EpochNetwork;
import org.nauset.consensus.message.BlockReply;
import org.nauset.consensus.message.BlockRequest;
import org.nauset.consensus.message.CheckpointShare;
import org.nauset.consensus.message.EpochProofReply;
import org.nauset.consensus.message.EpochProofRequest;
import org.nauset.consensus.message.PeerStatus;
import org.nauset.consensus.message.SnapshotReply;
import org.nauset.consensus.message.SnapshotRequest;
import org.nauset.consensus.port.BlockArchive;
import org.nauset.consensus.port.PeerNetwork;
import org.nauset.protocol.block.BlockHeader;
import org.nauset.protocol.block.CertifiedBlock;
import org.nauset.protocol.block.Snapshot;
import org.nauset.protocol.epoch.EpochChain;
import org.nauset.simulator.scenario.Fault;
import org.nauset.simulator.scenario.FaultAction;

/** Two clusters with the same keys certify different chains. Validator 0 of one then has only peers that serve the other. */
class ConflictingChainTest {
    private static final int OTHER_HEIGHT = 100;

    private ScriptedCluster cluster = new ScriptedCluster(script -> script.snapshotInterval = 10);
    private final ScriptedCluster otherCluster = new ScriptedCluster(script -> script.snapshotInterval = 10);

    @Test
    void stopsWhenItsOwnHeaderDiffersFromACheckpoint() {
        cluster.dropDeliveries(delivery -> delivery.message() instanceof CheckpointShare);
        submitPayment(cluster, "pay A");
        cluster.runFor(600);
        submitPayment(otherCluster, "pay B");

        serveOtherChain(() -> true, /* servesSnapshot= */ false);

        assertValidatorStops("differs from certified header");
    }

    @Test
    void stopsWhenTheNextBlockDoesNotFollowItsOwn() {
        certifyPayment(cluster, "pay A");
        submitPayment(otherCluster, "pay B");

        serveOtherChain(() -> true, /* servesSnapshot= */ false);

        assertValidatorStops("does not follow the own headerDigest");
    }

    @Test
    void stopsBeforeInstallingASnapshotThatLacksItsEntries() {
        certifyPayment(cluster, "pay A");

        serveOtherChain(() -> false, /* servesSnapshot= */ true);

        assertValidatorStops("nextOrdinal=0");
        assertThat(getSnapshotHeight()).isLessThan(OTHER_HEIGHT);
    }

    @Test
    void stopsWhenBackfillDoesNotJoinItsOwnBlocks() {
        // The lie only exempts validator 0 from the checkers, which would end the run at the snapshot.
        cluster = new ScriptedCluster(script -> {
            script.snapshotInterval = 10;
            script.lies = List.of(Fault.createLie(0, Fault.NO_END_SECONDS, FaultAction.CENSOR, List.of(0), 2));
        });
        certifyPayment(cluster, "pay A");
        submitPayment(otherCluster, "pay B");

        serveOtherChain(
                () -> cluster.getValidator(0).findProcess() != null && getSnapshotHeight() >= OTHER_HEIGHT,
                /* servesSnapshot= */ true);

        cluster.waitUntil("the stop", () -> cluster.getEventCount("liar_exceptions") == 1);
        cluster.startValidator(0);
        BlockArchive archive = cluster.getProcess(0).getArchive();
        BlockHeader missingHeader = otherCluster
                .getProcess(1)
                .getArchive()
                .readBlock(archive.findMissingHeight(1))
                .getHeader();
        assertThatThrownBy(() -> ChainConflicts.checkStoredPredecessor(archive, missingHeader))
                .hasMessageContaining("chain conflicts");
        cluster.waitUntil("the stop after a restart", () -> cluster.getEventCount("liar_exceptions") == 2);
    }

    /** The other chain has as many entries of each client, and no block of it is served. */
    @Test
    void stopsBeforeInstallingASnapshotThatLacksItsUnits() {
        otherCluster.stopValidator(0);
        certifyPayment(cluster, "pay A");
        submitPayment(otherCluster, "pay B");

        serveOtherChain(() -> false, /* servesSnapshot= */ true);

        assertValidatorStops("timestampMillis of creator=0");
        assertThat(getSnapshotHeight()).isLessThan(OTHER_HEIGHT);
    }

    /** The other chain has as many entries of each client after its change, and no block of it is served. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void stopsBeforeEnteringAnEpochThatStartsBelowItsOwnHeightOrPosition(boolean isOwnChainLonger) {
        certifyPayment(cluster, "pay A");
        otherCluster.waitForHeight(30);
        if (isOwnChainLonger) {
            certifyPayment(otherCluster, "pay B");
        }
        long lastHeight = new ScriptedChanges(otherCluster)
                .changeCommittee(proposal -> proposal)
                .startHeight();
        if (isOwnChainLonger) {
            cluster.waitForHeight(lastHeight + 1);
        } else {
            otherCluster.waitForHeight(lastHeight + 5);
            certifyPayment(otherCluster, "pay B");
        }

        serveOtherChain(() -> false, /* servesSnapshot= */ true);

        assertValidatorStops("the epoch ends");
        assertThat(getSnapshotHeight()).isLessThan(OTHER_HEIGHT);
    }

    /** A copy of validator 0 has signed the other chain's units too, and a snapshot commits to no earlier header (journal/bugs/k11-two-chains.md). */
    @Test
    void keepsItsOwnBlocksAsEvidenceAtASnapshotOfAnotherChainWhoseBlocksNoPeerRetains() {
        cluster = new ScriptedCluster(script -> {
            script.snapshotInterval = 10;
            script.lies = List.of(Fault.createLie(0, Fault.NO_END_SECONDS, FaultAction.CENSOR, List.of(0), 2));
        });
        certifyPayment(cluster, "pay A");
        submitPayment(otherCluster, "pay B");
        List<CertifiedBlock> ownBlocks = cluster.waitForIdenticalBlocks(1);

        serveOtherChain(() -> false, /* servesSnapshot= */ true);
        cluster.runFor(20_000);

        assertThat(getSnapshotHeight()).isEqualTo(OTHER_HEIGHT);
        cluster.assertStoredBlocks(0, ownBlocks);
    }

    private static void submitPayment(ScriptedCluster target, String payload) {
        target.submitEnvelope(1, target.signInstructions(0, payload));
    }

    private static void certifyPayment(ScriptedCluster target, String payload) {
        submitPayment(target, payload);
        assertThat(ScriptedCluster.listEntries(target.waitForIdenticalBlocks(12)))
                .hasSize(1);
    }

    private long getSnapshotHeight() {
        return cluster.getProcess(0).getArchive().readNewestSnapshot().getHeight();
    }

    private void serveOtherChain(BooleanSupplier servesBlocks, boolean servesSnapshot) {
        otherCluster.waitForHeight(OTHER_HEIGHT + 1);
        BlockArchive archive = otherCluster.getProcess(1).getArchive();
        Snapshot snapshot = archive.readNewestSnapshot();
        EpochChain epochs = new ScriptedChanges(otherCluster).chain.getEpochs();
        for (int index = 1; index < 4; index++) {
            cluster.stopValidator(index);
            ByzantinePeer source = new ByzantinePeer(cluster, index);
            PeerNetwork epochNetwork = new EpochNetwork(
                    cluster.simulation.getNetwork().createMemberPort(index),
                    epochs.getNewest().getNumber(),
                    IntStream.range(0, 4),
                    index,
                    (_, _) -> {});
            source.setResponder((peer, message) -> {
                if (message instanceof PeerStatus && peer == 0) {
                    epochNetwork.send(0, new PeerStatus(OTHER_HEIGHT, OTHER_HEIGHT, 1, 0, new BitSet()));
                } else if (message instanceof EpochProofRequest) {
                    epochNetwork.send(0, new EpochProofReply(epochs.getProofs().getFirst()));
                } else if (message instanceof SnapshotRequest request && servesSnapshot) {
                    source.network.send(
                            0, new SnapshotReply(request.requestId(), snapshot.checkpoint(), snapshot.state()));
                } else if (message instanceof BlockRequest request && servesBlocks.getAsBoolean()) {
                    CertifiedBlock block = archive.readBlock(request.firstHeight());
                    BlockReply.Part part = new BlockReply.Part(block);
                    source.network.send(0, new BlockReply(request.requestId(), List.of(part)));
                }
            });
            cluster.simulation.getNetwork().attachEndpoint(index, source);
        }
    }

    private void assertValidatorStops(String expectedEvidence) {
        assertThatThrownBy(() -> cluster.runFor(60_000))
                .hasMessageContaining("validator=0 threw")
                .rootCause()
                .hasMessageContainingAll("chain conflicts", expectedEvidence);
    }
}
