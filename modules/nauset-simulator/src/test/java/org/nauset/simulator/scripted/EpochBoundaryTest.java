package org.nauset.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nauset.consensus.collection.LongRanges;
import org.nauset.consensus.message.BlockReply;
import org.nauset.consensus.message.BlockRequest;
import org.nauset.consensus.message.CheckpointShare;
import org.nauset.consensus.message.MessageVerifier;
import org.nauset.consensus.message.RecoveryReply;
import org.nauset.consensus.message.ResharingMessage;
import org.nauset.consensus.message.UnitMessage;
import org.nauset.consensus.port.BlockArchive;
import org.nauset.consensus.port.EpochStatus;
import org.nauset.protocol.control.ChangeState;
import org.nauset.protocol.control.ControlRecord;
import org.nauset.protocol.envelope.EntryKind;
import org.nauset.protocol.envelope.Envelope;
import org.nauset.protocol.genesis.ClientIdentity;
import org.nauset.simulator.cluster.ProcessTiming;
import org.nauset.simulator.crypto.SimulatedSecretStore;
import org.nauset.simulator.disk.SimulatedDisk;
import org.nauset.simulator.scenario.Fault;
import org.nauset.simulator.scenario.FaultAction;
import org.nauset.simulator.scripted.ScriptedCluster.Delivery;
import org.nauset.storage.StoreSettings;

/** A quorum crosses an epoch boundary whichever validators hold its last blocks, and whatever their disks have lost. */
class EpochBoundaryTest {
    private ScriptedCluster cluster;
    private ScriptedChanges changes;

    @Test
    void observersThatLostTheirDisksVoteInASmallerCommittee() {
        startCluster(script -> script.validatorCount = 7);
        loseDisksWhileAbsent(List.of(5, 6));

        changes.changeCommittee(proposal -> proposal.removeMember(4));

        changes.waitForVoters(0, 1, 2, 3, 5, 6);
    }

    @Test
    void observerThatLostItsDiskVotesBesideAnAbsentMember() {
        startCluster(_ -> {});
        loseDisksWhileAbsent(List.of(3));

        changes.changeCommittee(proposal -> proposal.setAbsentMembers(List.of(2)));

        changes.waitForVoters(0, 1, 3);
    }

    /** The fault schedule relies on this to keep a second loss within the next committee's fault bound. */
    @Test
    void recoveredObserverIsFaultyButNeedsNoRecovery() {
        startCluster(_ -> {});
        loseDisksWhileAbsent(List.of(3));

        cluster.waitUntil("the recovery", () -> !cluster.getValidator(3).needsRecovery());
        assertThat(cluster.getValidator(3).isFaulty()).isTrue();

        cluster.replaceDisk(3);
        assertThat(cluster.getValidator(3).needsRecovery()).isTrue();
    }

    @Test
    void observerIsNotReadyUntilAQuorumHasAnsweredItsRecovery() {
        startCluster(_ -> {});
        cluster.dropDeliveries(delivery ->
                delivery.sender() == 0 && delivery.recipient() == 3 && delivery.message() instanceof RecoveryReply);
        loseDisksWhileAbsent(List.of(3));

        ControlRecord start = changes.submitProposal(proposal -> proposal);
        cluster.runFor(20_000);

        assertThat(changes.chain.getChange().phase()).isEqualTo(ChangeState.Phase.PREPARING);
        assertThat(cluster.getProcess(3).getChangeStatus().obstacle()).contains("signing record");
        cluster.dropDeliveries(_ -> false);
        changes.completeChange(start);
    }

    /** An observer signs no unit, which would make its fence durable. */
    @ParameterizedTest
    @ValueSource(longs = {1000, 4_000_000})
    void observerThatCrashesAfterItsReadySignatureKeepsItsFence(long writeMicros) {
        startCluster(script -> {
            script.snapshotInterval = 10_000;
            script.timingsByValidator = Map.of(3, new ProcessTiming(1000, 1000, writeMicros, 0));
        });
        cluster.dropDeliveries(delivery -> delivery.recipient() == 3 && delivery.message() instanceof RecoveryReply);
        loseDisksWhileAbsent(List.of(3));
        ControlRecord start = changes.submitProposal(proposal -> proposal.setAbsentMembers(List.of(2)));
        changes.waitForPhase(ChangeState.Phase.PREPARING);
        cluster.runFor(2000);
        cluster.dropDeliveries(_ -> false);
        waitForReadySignatures(0);

        cluster.stopValidator(3);
        cluster.getValidator(3).getDisk().losePower();
        changes.completeChange(start);
        cluster.startValidator(3);

        changes.waitForVoters(0, 1, 3);
    }

    @Test
    void mutedMemberThatLostItsDiskVotesBesideAnAbsentMember() {
        startCluster(script -> script.lies = List.of(Fault.createLie(0.5, 0.7, FaultAction.FORK, List.of(3), 2)));
        cluster.waitUntilAll("the muting", status -> status.mutedValidators().equals(List.of(3)));
        cluster.waitForIdenticalBlocks(40);
        cluster.replaceDisk(3);

        changes.changeCommittee(proposal -> proposal.setAbsentMembers(List.of(2)));

        changes.waitForVoters(0, 1, 3);
    }

    @Test
    void lastBlocksComeFromANewMemberThatAloneHoldsThem() {
        replaceTwoMembersWhileTwoRecipientsAreDown();

        List.of(0, 1, 2).forEach(cluster::stopValidator);
        List.of(3, 5).forEach(cluster::startValidator);

        changes.waitForVoters(3, 4, 5);
    }

    @Test
    void retiredValidatorIsNeededUntilTheNextEpochHasOrdered() {
        replaceTwoMembersWhileTwoRecipientsAreDown();
        cluster.runFor(10_000);

        assertThat(cluster.getStatus(0).maintenance().restartObstacle()).contains("report a block of epoch=1");
        assertThat(cluster.getStatus(0).maintenance().wipeObstacle()).contains("report a block of epoch=1");
        cluster.startValidator(3);
        cluster.waitUntil(
                "the permission", () -> cluster.getStatus(0).maintenance().wipeObstacle() == null);
    }

    @Test
    void retentionKeepsTheBlocksThatReadyNewcomersLack() {
        startCluster(script -> {
            script.spareCount = 2;
            usePruning(script);
        });
        ControlRecord start = proposeReplacementOfTwoMembers();
        // The last signature, that of validator 3, arrives long after the newcomers have signed.
        cluster.dropDeliveries(delivery -> delivery.recipient() == 3 && isReadySignature(delivery));
        cluster.delayDeliveries(delivery -> delivery.sender() == 3 && isReadySignature(delivery) ? 25_000 : 0);
        changes.waitForPhase(ChangeState.Phase.PREPARING);
        cluster.runFor(2000);
        List.of(4, 5).forEach(cluster::stopValidator);
        cluster.runFor(20_000);
        assertThat(cluster.getProcess(2).getArchive().getFirstRetainedHeight()).isGreaterThan(1);
        changes.completeChange(start);
        cluster.waitUntil("epoch=1", () -> changes.getEpoch(2) == 1);

        List.of(0, 1, 3).forEach(cluster::stopValidator);
        List.of(4, 5).forEach(cluster::startValidator);

        cluster.runFor(8000);
        assertThat(Stream.of(4, 5).map(changes::getEpoch)).containsOnly(1);
        changes.waitForVoters(2, 4, 5);
    }

    @Test
    void newcomerGetsASnapshotAfterAllButOneGenesisMemberHaveLeft() {
        startCluster(script -> {
            script.spareCount = 4;
            usePruning(script);
        });
        changes.completeChange(proposeReplacementOfTwoMembers());
        changes.waitForVoters(2, 3, 4, 5);
        cluster.startValidator(6);
        long startHeight = changes.changeCommittee(
                        proposal -> proposal.removeMember(2).putMember(changes.consortium.createMember(6)))
                .startHeight();
        changes.waitForVoters(3, 4, 5, 6);
        List.of(0, 1, 2).forEach(cluster::stopValidator);
        waitForPruningAbove(startHeight);

        cluster.startValidator(7);
        changes.changeCommittee(proposal -> proposal.putMember(changes.consortium.createMember(7)));

        changes.waitForVoters(3, 4, 5, 6, 7);
    }

    /** No peer supplies a block, so only a snapshot just above the last block ends the epoch at validator 3. */
    @Test
    void validatorThatDecidedBeyondTheLastBlockInstallsItsSnapshot() {
        // Validator 3 receives the last rounds in one step, and decides them all before it executes the ready record.
        startCluster(script -> script.timingsByValidator = Map.of(3, new ProcessTiming(20_000, 20_000, 0, 0)));
        ClusterScript next = new ClusterScript();
        next.snapshotInterval = 1;
        ControlRecord start = changes.submitProposal(proposal -> proposal.setParameters(next.createParameters()));
        waitForReadySignatures(0);
        cluster.dropDeliveries(delivery -> delivery.recipient() == 3
                && (delivery.message() instanceof CheckpointShare || delivery.message() instanceof BlockReply));
        cluster.delayDeliveries(delivery -> delivery.message() instanceof CheckpointShare ? 200 : 0);
        cluster.getValidator(3).changePauseCount(1);
        long lastHeight = changes.completeChange(start).startHeight();
        cluster.limitRounds(lastHeight + 3);
        cluster.runFor(2000);
        cluster.getValidator(3).changePauseCount(-1);
        cluster.runFor(2000);
        assertThat(cluster.getReportedHeight())
                .isBetween(lastHeight + 1, cluster.getStatus(3).decidedHeight());

        cluster.waitUntil("epoch=1", () -> changes.getEpoch(3) == 1);
    }

    @Test
    void removedMemberWhoseShareIsNeededGetsASnapshot() {
        startCluster(script -> {
            script.validatorCount = 5;
            usePruning(script);
        });
        cluster.stopValidator(4);
        waitForPruningAbove(cluster.getReportedHeight());
        removeMemberWithoutItsLastCheckpoints();
        cluster.startValidator(4);

        changes.waitForVoters(1, 2, 3);
    }

    @Test
    void checkpointInTheStoredProofCertifiesTheLastBlock() {
        startCluster(_ -> {});
        ControlRecord start = changes.submitProposal(proposal -> proposal);
        waitForReadySignatures(0);
        // Validator 3 receives no block or snapshot, and the shares of every height but the last.
        List<Delivery> shares = new ArrayList<>();
        cluster.dropDeliveries(delivery -> delivery.recipient() == 3
                && (delivery.message() instanceof CheckpointShare
                        ? shares.add(delivery)
                        : delivery.message().getType().isBulk()));
        long lastHeight = changes.completeChange(start).startHeight();
        for (Delivery delivery : List.copyOf(shares)) {
            if (((CheckpointShare) delivery.message()).height() < lastHeight) {
                cluster.getProcess(3)
                        .handleMessage(
                                delivery.sender(),
                                new MessageVerifier(cluster.keys.clusterContext())
                                        .verifyFrame(delivery.message().encode()));
            }
        }

        cluster.waitUntil("epoch=1", () -> changes.getEpoch(3) == 1);
    }

    @Test
    void retiredValidatorMayBeWipedOnlyOnceItsArchiveIsComplete() {
        startCluster(script -> {
            script.validatorCount = 5;
            script.storeCustomizer = settings -> settings.withFileBlockCount(10_000)
                    .withRetention(StoreSettings.UNLIMITED_RETENTION, new SimulatedDisk());
        });
        long lastHeight =
                changes.changeCommittee(proposal -> proposal.removeMember(4)).startHeight();
        changes.waitForRole(4, EpochStatus.Role.RETIRED);

        cluster.waitUntil(
                "the permission", () -> cluster.getStatus(4).maintenance().wipeObstacle() == null);

        assertThat(cluster.getValidator(4).getDisk().getArchive().readIntactHeights())
                .isEqualTo(LongRanges.of(1, lastHeight));
    }

    @Test
    void memberThatWasRemovedWhileDownRetiresWithoutThePrunedBlocks() {
        startCluster(script -> {
            script.validatorCount = 5;
            usePruning(script);
        });
        changes.changeCommittee(proposal -> proposal);
        changes.waitForVoters(4);
        cluster.stopValidator(4);
        waitForPruningAbove(
                changes.changeCommittee(proposal -> proposal.removeMember(4)).startHeight());

        for (int startCount = 0; startCount < 2; startCount++) {
            cluster.startValidator(4);
            changes.waitForRole(4, EpochStatus.Role.RETIRED);
            cluster.runFor(5000);

            assertThat(changes.listSecrets(4)).isEmpty();
            assertThat(cluster.getStatus(4).maintenance().restartObstacle()).isNull();
            assertThat(cluster.getStatus(4).maintenance().wipeObstacle()).contains("of this log, from height=");
            cluster.stopValidator(4);
        }
    }

    @Test
    void removedMemberThatPeersRefuseRetiresWithImportedProofs() {
        startCluster(script -> script.validatorCount = 5);
        changes.changeCommittee(proposal -> proposal);
        changes.waitForVoters(4);
        cluster.stopValidator(4);
        changes.changeCommittee(proposal -> proposal.removeMember(4));
        changes.changeCommittee(proposal -> proposal);
        changes.waitForVoters(0, 1, 2, 3);
        changes.chain
                .getEpochs()
                .getProofs()
                .forEach(proof -> cluster.getValidator(4)
                        .getSecretStore()
                        .writeSecret("proof-" + proof.getEpochNumber(), proof.encode()));

        cluster.startValidator(4);

        cluster.waitUntil("the erasure", () -> changes.listSecrets(4).isEmpty());
    }

    /** Members deny the first blocks, and the retired validator holds them or has stopped. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void prunesNoBlockThatARetiredValidatorOffers(boolean isStopped) {
        startCluster(script -> {
            script.validatorCount = 5;
            script.snapshotInterval = 10;
            script.gcDepth = 10;
            script.storeCustomizer = settings -> settings.withSegmentBytes(16 << 10)
                    .withRetention(settings.validatorIndex() % 4 == 0 ? StoreSettings.UNLIMITED_RETENTION : 1, null);
        });
        cluster.waitForIdenticalBlocks(5);
        cluster.runFor(10_000);
        changes.changeCommittee(proposal -> proposal.removeMember(4));
        changes.waitForRole(4, EpochStatus.Role.RETIRED);
        assertThat(cluster.getProcess(1).getArchive().getFirstRetainedHeight()).isGreaterThan(1);
        if (isStopped) {
            cluster.stopValidator(4);
        }
        // For longer than the retired validator has to connect, and too briefly to discredit its claim.
        AtomicBoolean isSlow = new AtomicBoolean(true);
        cluster.dropDeliveries(
                delivery -> isSlow.get() && delivery.recipient() == 4 && delivery.message() instanceof BlockRequest);

        cluster.replaceDisk(0);
        cluster.runFor(10_700);

        BlockArchive archive = cluster.getProcess(0).getArchive();
        assertThat(archive.getStoredHeights().contains(1)).isFalse();
        assertThat(isStopped || archive.getAbandonedHeights().isEmpty()).isTrue();
        isSlow.set(false);
        cluster.waitUntil(
                "the first block or its loss",
                () -> archive.getStoredHeights().contains(1)
                        || !archive.getAbandonedHeights().isEmpty());
        assertThat(archive.getAbandonedHeights().contains(1)).isEqualTo(isStopped);
    }

    @Test
    void retiredValidatorSuppliesTheBlocksThatMembersOnlyClaim() {
        startCluster(script -> {
            script.validatorCount = 5;
            script.snapshotInterval = 10;
            script.gcDepth = 10;
        });
        cluster.waitForIdenticalBlocks(100);
        changes.changeCommittee(proposal -> proposal.removeMember(4));
        changes.waitForRole(4, EpochStatus.Role.RETIRED);
        cluster.dropDeliveries(delivery -> delivery.recipient() != 4
                && delivery.message() instanceof BlockRequest request
                && request.firstHeight() <= 100);

        cluster.replaceDisk(0);

        changes.waitForVoters(0);
        cluster.waitUntil(
                "the history",
                () -> cluster.getProcess(0).getArchive().getStoredHeights().containsAll(LongRanges.of(1, 100)));
    }

    /** The validator builds the proof itself, or has been down and requests it. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void validatorWaitsAtTheBoundaryUntilItsKeyDirectoryIsWritable(boolean isDownAtTheBoundary) {
        startCluster(ClusterScript::startInPreviousVersion);
        cluster.getValidator(3).getSecretStore().setReadOnly(true);
        if (isDownAtTheBoundary) {
            cluster.stopValidator(3);
        }
        changes.activateNewestVersion();
        if (isDownAtTheBoundary) {
            cluster.startValidator(3);
        }
        cluster.runFor(5000);
        cluster.stopValidator(3);
        cluster.startValidator(3);
        cluster.runFor(5000);
        assertThat(changes.getEpoch(3)).isZero();
        assertThat(cluster.getStatus(3).maintenance().restartObstacle()).contains("between two epochs");
        assertThat(cluster.getProcess(3).getEpochStatus().isKeyDirectoryUnwritable())
                .isTrue();

        cluster.getValidator(3).getSecretStore().setReadOnly(false);

        changes.waitForVoters(3);
    }

    @Test
    void validatorSignsNothingInAnEpochUntilItHasRecordedIt() {
        startCluster(ClusterScript::startInPreviousVersion);
        SimulatedSecretStore store = cluster.getValidator(3).getSecretStore();
        cluster.simulation.setChangeStepListener(
                () -> store.setReadOnly(store.listNames().contains("proof-1")));
        changes.activateNewestVersion();
        cluster.runFor(3000);
        long sentRound = cluster.getValidator(3).getHighestSentRound();
        cluster.stopValidator(3);
        cluster.startValidator(3);
        cluster.runFor(5000);
        assertThat(cluster.getValidator(3).getHighestSentRound()).isEqualTo(sentRound);
        assertThat(cluster.getProcess(3).getEpochStatus().isKeyDirectoryUnwritable())
                .isTrue();

        cluster.simulation.setChangeStepListener(() -> {});
        store.setReadOnly(false);

        changes.waitForVoters(3);
        assertThat(cluster.getProcess(3).getEpochStatus().isKeyDirectoryUnwritable())
                .isFalse();
    }

    @Test
    void validatorStartsFromASnapshotOfAnEpochThatItCouldNotRecord() {
        startCluster(script -> {
            script.startInPreviousVersion();
            script.snapshotInterval = 10;
        });
        cluster.stopValidator(3);
        changes.activateNewestVersion();
        cluster.waitForHeight(cluster.getStatus(0).certifiedHeight() + 400);
        SimulatedSecretStore store = cluster.getValidator(3).getSecretStore();
        cluster.simulation.setChangeStepListener(
                () -> store.setReadOnly(store.listNames().contains("proof-1")));
        cluster.startValidator(3);
        cluster.runFor(10_000);
        cluster.stopValidator(3);

        cluster.startValidator(3);
        cluster.runFor(2000);
        assertThat(cluster.getStatus(3).certifiedHeight()).isGreaterThan(300);
        assertThat(cluster.getProcess(3).getEpochStatus().isKeyDirectoryUnwritable())
                .isTrue();

        cluster.simulation.setChangeStepListener(() -> {});
        store.setReadOnly(false);
        changes.waitForVoters(3);
    }

    /** Only three validators can deal, and no unit of the third is ever ordered. */
    @Test
    void recordOfADealerWhoseUnitsAreAlwaysLateIsOrdered() {
        startCluster(script -> script.gcDepth = 2);
        cluster.getValidator(2).getSecretStore().setReadOnly(true);
        cluster.delayDeliveries(
                delivery -> delivery.sender() == 3 && delivery.message() instanceof UnitMessage ? 400 : 0);

        changes.changeCommittee(proposal -> proposal.setAbsentMembers(List.of(2)));

        changes.waitForVoters(0, 1, 3);
    }

    @Test
    void validatorWhoseUnitsAreAlwaysLateEndsTheEnvelopesThatCannotBecomeFinal() {
        startCluster(script -> script.gcDepth = 2);
        cluster.delayDeliveries(
                delivery -> delivery.sender() == 3 && delivery.message() instanceof UnitMessage ? 400 : 0);
        cluster.runFor(1000);
        ClientIdentity gateway = cluster.getGateway();
        Envelope revocation = cluster.recordSigned(
                gateway,
                Envelope.signRegistration(
                        cluster.getSigningContext(),
                        cluster.keys.memberKeys().get(gateway.memberIndex()),
                        EntryKind.REVOCATION,
                        gateway));
        cluster.submitEnvelope(3, cluster.signInstructions(0, "payment"));
        cluster.submitEnvelope(3, revocation);
        cluster.runFor(5000);
        assertThat(cluster.getProcess(3).getQueueStatistics().outstandingCount())
                .isEqualTo(2);

        cluster.submitEnvelope(0, revocation);

        cluster.waitUntil(
                "the outcomes", () -> cluster.getProcess(3).getQueueStatistics().outstandingCount() == 0);
        assertThat(cluster.getEventCount("outcome_revoked")).isOne();
    }

    @Test
    void validatorWithAFullDiskReportsItAsItsObstacle() {
        startCluster(_ -> {});
        cluster.dropDeliveries(delivery -> delivery.message() instanceof ResharingMessage);
        changes.submitProposal(proposal -> proposal);
        cluster.waitUntil(
                "the start",
                () -> cluster.getProcess(3).getChangeStatus().state().start() != null);

        cluster.getValidator(3).getDisk().getData().setFull(true);
        cluster.runFor(5000);

        assertThat(cluster.getProcess(3).getChangeStatus().obstacle()).contains("disk is full");
    }

    private void loseDisksWhileAbsent(List<Integer> indexes) {
        indexes.forEach(cluster::stopValidator);
        indexes.forEach(cluster::wipeDisk);
        changes.changeCommittee(proposal -> proposal.setAbsentMembers(indexes));
        indexes.forEach(cluster::startValidator);
        indexes.forEach(index -> changes.waitForRole(index, EpochStatus.Role.OBSERVING));
    }

    private ControlRecord proposeReplacementOfTwoMembers() {
        List.of(4, 5).forEach(cluster::startValidator);
        return changes.submitProposal(proposal -> proposal.removeMember(0)
                .removeMember(1)
                .putMember(changes.consortium.createMember(4))
                .putMember(changes.consortium.createMember(5)));
    }

    /** Validators 3 and 5 stop after they have signed the ready record, so only 2 and 4 enter the next committee. */
    private void replaceTwoMembersWhileTwoRecipientsAreDown() {
        startCluster(script -> script.spareCount = 2);
        ControlRecord start = proposeReplacementOfTwoMembers();
        waitForReadySignatures(2);
        List.of(3, 5).forEach(cluster::stopValidator);
        changes.completeChange(start);
        cluster.waitUntil("epoch=1", () -> Stream.of(0, 1, 2, 4).allMatch(index -> changes.getEpoch(index) == 1));
    }

    /** Afterwards validators 1 to 3 hold the proof, validator 0 is down, and none has the last two checkpoints. */
    private void removeMemberWithoutItsLastCheckpoints() {
        ControlRecord start = changes.submitProposal(proposal -> proposal.removeMember(4));
        waitForReadySignatures(1);
        cluster.dropDeliveries(delivery -> delivery.sender() == 0
                && (delivery.message() instanceof CheckpointShare
                        || delivery.message().getType().isBulk()));
        changes.completeChange(start);
        cluster.waitUntil(
                "the proofs",
                () -> Stream.of(1, 2, 3)
                        .allMatch(index -> cluster.getValidator(index)
                                .getSecretStore()
                                .listNames()
                                .contains("proof-1")));
        cluster.stopValidator(0);
        assertThat(Stream.of(1, 2, 3).map(changes::getEpoch)).containsOnly(0);
    }

    private void waitForReadySignatures(int collectorIndex) {
        BitSet signers = new BitSet();
        cluster.observeDeliveries(delivery -> {
            if (delivery.recipient() == collectorIndex && isReadySignature(delivery)) {
                signers.set(delivery.sender());
            }
        });
        changes.waitForPhase(ChangeState.Phase.PREPARING);
        int peerCount = changes.chain.getChange().getStart().proposal().getReadyThreshold() - 1;
        cluster.waitUntil("the ready signatures", () -> signers.cardinality() == peerCount);
    }

    private static boolean isReadySignature(Delivery delivery) {
        return delivery.message() instanceof ResharingMessage message && message.kind() == ResharingMessage.Kind.READY;
    }

    private static void usePruning(ClusterScript script) {
        script.snapshotInterval = 10;
        script.gcDepth = 10;
        script.storeCustomizer = settings -> settings.withSegmentBytes(4 << 10).withRetention(1, null);
    }

    private void waitForPruningAbove(long height) {
        cluster.waitUntil(
                "retention",
                () -> cluster.listRunningIndexes().stream()
                        .allMatch(
                                index -> cluster.getProcess(index).getArchive().getFirstRetainedHeight() > height + 1));
    }

    private void startCluster(Consumer<ClusterScript> customizer) {
        cluster = new ScriptedCluster(customizer);
        changes = new ScriptedChanges(cluster);
    }
}
