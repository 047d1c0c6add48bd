package org.nauset.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.nauset.consensus.message.PeerMessage;
import org.nauset.consensus.message.PeerVersion;
import org.nauset.consensus.message.RecoveryReply;
import org.nauset.consensus.message.RecoveryRequest;
import org.nauset.consensus.message.RecoveryRequest.SigningProcess;
import org.nauset.consensus.message.SigningClaim;
import org.nauset.consensus.message.UnitMessage;
import org.nauset.consensus.port.CoreStatus;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.version.ProtocolRules;
import org.nauset.simulator.cluster.ValidatorDisk;
import org.nauset.simulator.engine.InvariantViolation;
import org.nauset.simulator.scenario.Fault;
import org.nauset.simulator.scenario.FaultAction;

/** A second instance with the same keys, and the operator's mark. */
class SigningPermissionTest {
    private static final int INDEX = 3;
    private static final long CLAIM_NONCE = 1;

    /** The lie never starts. It only lets validator 3 fork without failing the checkers. */
    private ScriptedCluster cluster = new ScriptedCluster(script ->
            script.lies = List.of(Fault.createLie(3600, Fault.NO_END_SECONDS, FaultAction.CENSOR, List.of(INDEX), 2)));

    private final ByzantinePeer otherInstance = new ByzantinePeer(cluster, INDEX);

    SigningPermissionTest() {
        cluster.observeDeliveries(delivery -> {
            if (delivery.message() instanceof UnitMessage message) {
                otherInstance.recordUnit(message);
            }
        });
        cluster.waitForHeight(10);
    }

    @Test
    void recoveringInstanceSignsOnlyAfterTheOtherHasStopped() {
        cluster.stopValidator(INDEX);
        cluster.wipeDisk(INDEX);
        cluster.runFor(200);
        cluster.startValidator(INDEX);

        for (int unitIndex = 0; unitIndex < 30; unitIndex++) {
            otherInstance.network.broadcast(
                    otherInstance.signUnit(cluster.getStatus(0).quorumRound(), Bytes.EMPTY));
            cluster.runFor(1000);
            assertThat(cluster.getStatus(INDEX).lastSignedRound()).isZero();
        }

        cluster.runFor(16_000);
        assertThat(cluster.getStatus(INDEX).phase()).isEqualTo(CoreStatus.Phase.ACTIVE);
        assertThat(cluster.getEventCount("mutings")).isZero();
    }

    @Test
    void resumedInstanceDoesNotSignTheRoundThatAnotherSignedMeanwhile() {
        long round = cluster.pauseRounds();
        cluster.getValidator(INDEX).changePauseCount(1);
        otherInstance.network.broadcast(otherInstance.signUnit(round + 1, Bytes.EMPTY));
        cluster.runFor(3000);
        cluster.resumeRounds();

        cluster.getValidator(INDEX).changePauseCount(-1);
        cluster.runFor(1000);

        assertThat(cluster.getStatus(INDEX).phase()).isEqualTo(CoreStatus.Phase.RECOVERING);
        assertThat(cluster.getEventCount("mutings")).isZero();
    }

    /** The other instance may sign at any moment, and this one would not see its unit in time. */
    @Test
    void firstInstanceDoesNotSignAfterAnotherHasFinishedItsRecovery() {
        assertFirstInstanceWaitsAfterARecovery();
    }

    @Test
    void instanceWhoseUnitsReachNoQuorumStopsSigningBeforeAClaimantStarts() {
        assertSigningStopsAfterAClaim(RecoveryRequest.class::isInstance);
    }

    @Test
    void instanceThatReachesNoQuorumStopsSigningBeforeAClaimantStarts() {
        assertSigningStopsAfterAClaim(message -> message instanceof RecoveryRequest request && request.claim() != null);
    }

    @Test
    void instanceWhoseUnitsReachAQuorumSignsThroughAClaimAndARestart() {
        sendClaim(0, cluster.getStatus(0).quorumRound() + 1);
        for (int stepIndex = 0; stepIndex < 10; stepIndex++) {
            long round = cluster.getStatus(0).lastSignedRound();
            cluster.runFor(1000);
            assertThat(cluster.getStatus(0).lastSignedRound()).isGreaterThan(round);
        }

        cluster.stopValidator(0);
        cluster.startValidator(0);
        cluster.runFor(2000);

        assertThat(cluster.getStatus(0).phase()).isEqualTo(CoreStatus.Phase.ACTIVE);
    }

    /** Validator 0 receives all units. The claimant's repliers see none of its units, so the claimant may sign after 5 s. */
    private void assertSigningStopsAfterAClaim(Predicate<PeerMessage> isDelivered) {
        cluster = new ScriptedCluster(_ -> {});
        cluster.waitForHeight(10);
        cluster.dropDeliveries(delivery -> (delivery.sender() == 0 && !isDelivered.test(delivery.message()))
                || (delivery.message() instanceof RecoveryReply reply && reply.nonce() == CLAIM_NONCE));
        cluster.runFor(500);
        sendClaim(0, cluster.getStatus(1).quorumRound() + 1);
        cluster.runFor(4100);
        long round = cluster.getStatus(0).lastSignedRound();

        cluster.runFor(2000);

        assertThat(cluster.getStatus(1).quorumRound()).isGreaterThan(round);
        assertThat(cluster.getStatus(0).lastSignedRound()).isEqualTo(round);
    }

    /** The claimant may have signed the round that the quorum now needs, and have sent it only to the stopped validator. */
    @Test
    void returningInstanceSkipsTheRoundsThatAClaimantMayHaveSigned() {
        cluster.limitRounds(0, 0);
        cluster.dropDeliveries(
                delivery -> delivery.message() instanceof RecoveryReply reply && reply.nonce() == CLAIM_NONCE);
        cluster.runFor(500);
        long lastRound = cluster.getValidator(0).getHighestSentRound();
        long fence = cluster.getStatus(1).quorumRound() + 1;
        cluster.simulation
                .getNetwork()
                .createPort(0)
                .broadcast(new RecoveryRequest(
                        CLAIM_NONCE, signClaim(false, 0, fence), 0, signClaim(true, 0, fence), null));
        cluster.runFor(200);
        cluster.stopValidator(0);
        cluster.runFor(8000);
        cluster.stopValidator(1);

        cluster.resumeRounds();
        cluster.startValidator(0);
        cluster.runFor(15_000);

        assertThat(cluster.getValidator(0).getHighestSentRound()).isEqualTo(lastRound);
        cluster.startValidator(1);
        cluster.waitUntil("a unit", () -> cluster.getValidator(0).getHighestSentRound() > lastRound);
    }

    /** The standby's only unit reaches nobody. The simulator fails the test if the first site signs that round too. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void returningFirstSiteDoesNotRepeatTheUnitOfItsStandby(boolean peersLosePower) {
        cluster = new ScriptedCluster(_ -> {});
        assertFirstSiteSkipsTheUnitOfItsStandby(peersLosePower);
    }

    /** Peers of release 0.4.0 keep no final claim. */
    @Test
    @ExpectedToFail(withExceptions = InvariantViolation.class)
    void returningFirstSiteDoesNotRepeatTheUnitOfItsStandbyBesideRelease040() {
        cluster = new ScriptedCluster(ClusterScript::startInPreviousVersion);
        List.of(1, 2, 3).forEach(peer -> cluster.simulation.getNetwork().setPeerVersion(peer, PeerVersion.V4));
        assertFirstSiteSkipsTheUnitOfItsStandby(false);
    }

    private void assertFirstSiteSkipsTheUnitOfItsStandby(boolean peersLosePower) {
        long round = cluster.pauseRounds();
        cluster.stopValidator(0);
        Runnable restoreFirstDisk = cluster.getValidator(0).getDisk().createBackup();
        cluster.wipeDisk(0);
        cluster.startValidator(0);
        cluster.waitUntil("the fence", () -> cluster.getStatus(0).lastSignedRound() > 0);
        cluster.dropDeliveries(delivery -> delivery.sender() == 0 && delivery.message() instanceof UnitMessage);
        cluster.limitRounds(round + 1);
        cluster.limitRounds(0, round + 2);
        cluster.waitUntil("the standby's unit", () -> cluster.getValidator(0).getHighestSentRound() == round + 2);
        cluster.stopValidator(0);
        cluster.runFor(100);
        cluster.dropDeliveries(_ -> false);
        if (peersLosePower) {
            new ScriptedChanges(cluster).cutPowerOfAll();
        }

        restoreFirstDisk.run();
        cluster.getValidator(0).getWitness().eraseRound();
        cluster.startValidator(0);
        cluster.runFor(20_000);

        assertThat(cluster.getStatus(1).newestRounds().getFirst()).isEqualTo(round);
        cluster.resumeRounds();
        cluster.waitForIdenticalBlocks(10);
    }

    /** The standby's only unit of the new epoch reaches nobody, and its claims were of the previous epoch. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void returningFirstSiteDoesNotRepeatTheFirstUnitOfAnEpoch(boolean peersLosePower) {
        cluster = new ScriptedCluster(ClusterScript::startInPreviousVersion);
        cluster.waitForHeight(10);
        cluster.stopValidator(0);
        Runnable restoreFirstDisk = cluster.getValidator(0).getDisk().createBackup();
        cluster.wipeDisk(0);
        cluster.startValidator(0);
        ScriptedChanges changes = new ScriptedChanges(cluster);
        changes.waitForVoters(0);
        // Every round now needs validator 0.
        cluster.limitRounds(INDEX, 0);
        cluster.dropDeliveries(delivery -> delivery.message() instanceof UnitMessage
                && delivery.sender() == 0
                && cluster.getProcess(0).getEpochStatus().epoch().getNumber() == 1);
        long startHeight = changes.activateNewestVersion().startHeight();
        cluster.waitUntil(
                "the standby's unit",
                () -> changes.getEpoch(0) == 1 && cluster.getStatus(0).lastSignedRound() > startHeight);
        cluster.runFor(200);
        cluster.stopValidator(0);
        cluster.runFor(100);
        cluster.dropDeliveries(_ -> false);
        if (peersLosePower) {
            changes.cutPowerOfAll();
        }

        cluster.wipeDisk(0);
        restoreFirstDisk.run();
        cluster.getValidator(0).getWitness().eraseRound();
        cluster.startValidator(0);
        cluster.runFor(20_000);

        assertThat(changes.getEpoch(0)).isOne();
        assertThat(cluster.getStatus(1).newestRounds().getFirst()).isLessThanOrEqualTo(startHeight);
        cluster.resumeRounds();
        changes.waitForVoters(0);
    }

    /** The first site cannot tell this from a partition, behind which the standby signs with the third peer and a liar. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void returningFirstSiteRecoversAfterAPromotionInAnEarlierEpoch(boolean peersLosePower) {
        cluster = new ScriptedCluster(ClusterScript::startInPreviousVersion);
        cluster.waitForHeight(10);
        cluster.stopValidator(0);
        Runnable restoreFirstDisk = cluster.getValidator(0).getDisk().createBackup();
        cluster.wipeDisk(0);
        // No block reveals the standby, as when the first site enters the epoch by a snapshot.
        cluster.dropDeliveries(delivery -> delivery.sender() == 0 && delivery.message() instanceof UnitMessage);
        cluster.startValidator(0);
        cluster.waitUntil("the fence", () -> cluster.getStatus(0).lastSignedRound() > 0);
        cluster.stopValidator(0);
        cluster.runFor(100);
        cluster.dropDeliveries(_ -> false);
        ScriptedChanges changes = new ScriptedChanges(cluster);
        long startHeight = changes.activateNewestVersion().startHeight();
        cluster.waitForHeight(startHeight + 10);
        if (peersLosePower) {
            changes.cutPowerOfAll();
        }
        cluster.stopValidator(INDEX);

        cluster.wipeDisk(0);
        restoreFirstDisk.run();
        cluster.getValidator(0).getWitness().eraseRound();
        cluster.startValidator(0);
        cluster.runFor(20_000);

        assertThat(changes.getEpoch(0)).isOne();
        assertThat(cluster.getStatus(0).phase()).isEqualTo(CoreStatus.Phase.RECOVERING);
        assertThat(cluster.getStatus(1).newestRounds().getFirst()).isLessThanOrEqualTo(startHeight);
        cluster.startValidator(INDEX);
        changes.waitForVoters(0);
    }

    @Test
    void finalClaimOutlastsAChangeOfItsCommitteeIndex() {
        cluster = new ScriptedCluster(script -> script.validatorCount = 5);
        cluster.limitRounds(INDEX, 0);
        cluster.replaceDisk(INDEX);
        cluster.waitUntil("the fence", () -> cluster.getStatus(INDEX).lastSignedRound() > 0);
        List<RecoveryReply> replies = new ArrayList<>();
        ScriptedChanges changes = new ScriptedChanges(cluster);
        cluster.observeDeliveries(delivery -> {
            if (delivery.recipient() == INDEX
                    && delivery.message() instanceof RecoveryReply reply
                    && changes.getEpoch(INDEX) == 1) {
                replies.add(reply);
            }
        });

        changes.changeCommittee(proposal -> proposal.removeMember(0));
        cluster.runFor(1000);

        assertThat(replies)
                .isNotEmpty()
                .allMatch(reply ->
                        reply.finalClaim() != null && reply.finalClaim().creator() == INDEX - 1);
    }

    /** The standby reaches none of the repliers after their replacement. With f liars among them, two replacements would suffice. */
    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void returningFirstSiteRecoversAlthoughItsRepliersHaveReplacedTheirDisks() {
        cluster = new ScriptedCluster(script -> script.validatorCount = 7);
        cluster.waitForHeight(10);
        cluster.stopValidator(0);
        Runnable restoreFirstDisk = cluster.getValidator(0).getDisk().createBackup();
        cluster.wipeDisk(0);
        cluster.limitRounds(0, 0);
        cluster.startValidator(0);
        cluster.waitUntil("the fence", () -> cluster.getStatus(0).lastSignedRound() > 0);
        cluster.stopValidator(0);
        for (int index : List.of(2, 3, 4, 5)) {
            cluster.replaceDisk(index);
            waitUntilSigning(index);
        }
        List.of(1, 6).forEach(cluster::stopValidator);

        cluster.wipeDisk(0);
        restoreFirstDisk.run();
        cluster.startValidator(0);
        cluster.runFor(20_000);

        assertThat(cluster.getStatus(0).phase()).isEqualTo(CoreStatus.Phase.RECOVERING);
    }

    /** A returning first site may reach no other honest peer. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void peerThatLacksTheFinalClaimOfAPromotionReceivesIt(boolean hasLostItsDisk) {
        cluster = new ScriptedCluster(ClusterScript::startInPreviousVersion);
        cluster.simulation.getNetwork().setPeerVersion(INDEX, hasLostItsDisk ? PeerVersion.NEWEST : PeerVersion.V4);
        cluster.replaceDisk(0);
        waitUntilSigning(0);
        if (hasLostItsDisk) {
            cluster.replaceDisk(INDEX);
        } else {
            cluster.simulation.getNetwork().setPeerVersion(INDEX, PeerVersion.NEWEST);
        }
        waitUntilSigning(INDEX);
        cluster.runFor(3000);
        List<RecoveryReply> replies = new ArrayList<>();
        cluster.observeDeliveries(delivery -> {
            if (delivery.sender() == INDEX
                    && delivery.recipient() == 0
                    && delivery.message() instanceof RecoveryReply reply) {
                replies.add(reply);
            }
        });

        cluster.runFor(2000);

        assertThat(replies).isNotEmpty().allMatch(reply -> reply.finalClaim() != null);
    }

    private void waitUntilSigning(int index) {
        long round = cluster.getStatus(1).quorumRound() + 10;
        cluster.waitUntil(
                "units of validator=" + index,
                () -> cluster.getStatus(1).newestRounds().get(index) > round);
    }

    /** The peers show it its own final claim, and every quorum needs it. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void promotedStandbyThatHasMissedAnEpochChangeNeedsNoRecovery(boolean hasSigned) {
        cluster = new ScriptedCluster(ClusterScript::startInPreviousVersion);
        cluster.limitRounds(0, hasSigned ? Long.MAX_VALUE : 0);
        cluster.replaceDisk(0);
        cluster.waitUntil("the fence", () -> cluster.getStatus(0).lastSignedRound() > 0);
        cluster.runFor(1000);
        cluster.stopValidator(0);
        long startHeight = new ScriptedChanges(cluster).activateNewestVersion().startHeight();
        cluster.waitForHeight(startHeight + 10);
        cluster.stopValidator(INDEX);

        cluster.resumeRounds();
        cluster.startValidator(0);

        cluster.waitForIdenticalBlocks(20);
    }

    @Test
    void abortedPromotionAndALostDiskDoNotStopTheCluster() {
        cluster = new ScriptedCluster(_ -> {});
        cluster.waitForHeight(10);
        cluster.stopValidator(0);
        Runnable restoreFirstDisk = cluster.getValidator(0).getDisk().createBackup();
        cluster.wipeDisk(0);
        cluster.startValidator(0);
        cluster.runFor(3000);
        cluster.stopValidator(1);
        cluster.runFor(10_000);
        cluster.stopValidator(0);

        restoreFirstDisk.run();
        cluster.startValidator(0);
        cluster.runFor(15_000);
        cluster.wipeDisk(1);
        cluster.startValidator(1);

        cluster.waitForIdenticalBlocks(10);
    }

    @Test
    void claimsOfProcessesThatNeverSignedStopNoIntactValidators() {
        long round = cluster.pauseRounds();
        List.of(0, 1).forEach(index -> sendClaim(index, round + 1));
        cluster.runFor(100);

        List.of(0, 1).forEach(cluster::stopValidator);
        List.of(0, 1).forEach(cluster::startValidator);
        cluster.resumeRounds();

        cluster.waitForIdenticalBlocks(10);
    }

    @Test
    void repliesThatPrecedeAClaimPermitNoUnitAfterALongPause() {
        long round = cluster.pauseRounds();
        cluster.stopValidator(0);
        cluster.resumeRounds();
        cluster.delayDeliveries(
                delivery -> delivery.message() instanceof RecoveryReply reply && reply.claim() == null ? 6000 : 0);
        cluster.startValidator(0);
        cluster.runFor(200);
        cluster.dropDeliveries(delivery -> delivery.message() instanceof RecoveryReply);
        sendClaim(0, round + 5);

        cluster.runFor(6200);
        cluster.dropDeliveries(_ -> false);
        cluster.runFor(2000);

        assertThat(cluster.getValidator(0).getHighestSentRound()).isEqualTo(round);
    }

    /** The first instance may sign until 14 s after its request, and its unit may take 10 s more. */
    @Test
    void recoveryOutlastsTheExtendedPassOfAnotherInstance() {
        otherInstance.network.broadcast(new RecoveryRequest(1, null, 10_000));
        cluster.runFor(100);

        cluster.replaceDisk(INDEX);
        cluster.runFor(24_000);

        assertThat(cluster.getStatus(INDEX).lastSignedRound()).isZero();
        cluster.runFor(6000);
        assertThat(cluster.getStatus(INDEX).phase()).isEqualTo(CoreStatus.Phase.ACTIVE);
    }

    @Test
    void instanceDoesNotSignBesideACopyThatHasJustGotItsPermission() {
        AtomicLong previousId = new AtomicLong();
        cluster.observeDeliveries(delivery -> {
            if (delivery.sender() == INDEX
                    && delivery.message() instanceof RecoveryRequest request
                    && request.process() != null) {
                previousId.compareAndSet(0, request.process().id());
            }
        });
        cluster.waitUntil("a request", () -> previousId.get() != 0);
        long round = cluster.pauseRounds();
        otherInstance.network.broadcast(new RecoveryRequest(1, null, 0, null, new SigningProcess(1, previousId.get())));
        cluster.runFor(100);
        cluster.stopValidator(INDEX);

        cluster.resumeRounds();
        cluster.startValidator(INDEX);
        cluster.runFor(1500);

        assertThat(cluster.getStatus(INDEX).lastSignedRound()).isEqualTo(round);
    }

    @Test
    void secondCopyOfADiskSignsOnlyAfterThePermissionOfTheFirstHasEnded() {
        long round = cluster.pauseRounds();
        cluster.stopValidator(0);
        Runnable restoreCopy = cluster.getValidator(0).getDisk().createBackup();
        cluster.startValidator(0);
        cluster.runFor(200);
        assertThat(cluster.getStatus(0).phase()).isEqualTo(CoreStatus.Phase.ACTIVE);
        cluster.stopValidator(0);

        restoreCopy.run();
        cluster.resumeRounds();
        cluster.startValidator(0);
        cluster.runFor(4500);

        assertThat(cluster.getStatus(0).lastSignedRound()).isEqualTo(round);
        cluster.runFor(1500);
        assertThat(cluster.getStatus(0).lastSignedRound()).isGreaterThan(round);
    }

    @Test
    void leaseOfACopyOutlastsItsEpoch() {
        cluster = new ScriptedCluster(script -> script.protocolVersion = ProtocolRules.SESSION_VERSION);
        cluster.limitRounds(0, 0);
        cluster.runFor(200);
        cluster.stopValidator(0);
        Runnable restoreCopy = cluster.getValidator(0).getDisk().createBackup();
        cluster.startValidator(0);
        cluster.runFor(200);
        cluster.stopValidator(0);
        new ScriptedChanges(cluster).activateNewestVersion();

        restoreCopy.run();
        cluster.resumeRounds();
        cluster.startValidator(0);
        cluster.runFor(2000);

        assertThat(cluster.getProcess(0).getEpochStatus().epoch().getNumber()).isEqualTo(1);
        assertThat(cluster.getStatus(0).phase()).isEqualTo(CoreStatus.Phase.STARTING);
        cluster.waitForIdenticalBlocks(10);
    }

    @Test
    void instanceThatSeesAnotherSignRenewsNoClaim() {
        Set<SigningClaim> claims = new HashSet<>();
        cluster.observeDeliveries(delivery -> {
            if (delivery.message() instanceof RecoveryRequest request && request.claim() != null) {
                claims.add(request.claim());
            }
        });
        cluster.replaceDisk(INDEX);

        for (int unitIndex = 0; unitIndex < 30; unitIndex++) {
            cluster.runFor(1000);
            otherInstance.network.broadcast(
                    otherInstance.signUnit(cluster.getStatus(0).quorumRound(), Bytes.EMPTY));
        }

        assertThat(claims).hasSize(1);
    }

    /** Its claim was of the previous epoch, and an observer makes none, so another process may enter the epoch beside it. */
    @Test
    void instanceThatHasNotSignedSinceItsRecoveryClaimsTheNextEpochFirst() {
        cluster = new ScriptedCluster(ClusterScript::startInPreviousVersion);
        cluster.limitRounds(0, 0);
        cluster.replaceDisk(0);
        cluster.waitUntil("the fence", () -> cluster.getStatus(0).lastSignedRound() > 0);
        cluster.runFor(1000);
        ScriptedChanges changes = new ScriptedChanges(cluster);
        long startHeight = changes.activateNewestVersion().startHeight();
        cluster.waitUntil("the next epoch", () -> changes.getEpoch(0) == 1);

        cluster.resumeRounds();
        cluster.runFor(4000);

        assertThat(cluster.getStatus(0).lastSignedRound()).isEqualTo(startHeight);
        changes.waitForVoters(0);
    }

    @Test
    void recoveringInstanceYieldsToALaterClaim() {
        cluster.replaceDisk(INDEX);
        cluster.runFor(3000);

        sendClaim(INDEX, cluster.getStatus(0).quorumRound() + 1);
        cluster.runFor(10_000);

        assertThat(cluster.getStatus(INDEX).lastSignedRound()).isZero();
        cluster.waitUntil("a unit", () -> cluster.getStatus(INDEX).phase() == CoreStatus.Phase.ACTIVE);
    }

    @Test
    void markCanBeRemovedAfterTheMarkedDiskHasMadeAClaim() {
        cluster.stopValidator(0);
        cluster.getValidator(0).getDisk().markRecovering();
        cluster.startValidator(0);
        cluster.runFor(2000);
        cluster.stopValidator(1);

        cluster.stopValidator(0);
        cluster.getValidator(0).getDisk().removeMark();
        cluster.startValidator(0);

        cluster.waitForIdenticalBlocks(10);
    }

    @Test
    void unmarkedBackupDoesNotRepeatAUnitThatOnlyAnUnreachablePeerHolds() {
        restoreBackupWithoutTheNewestUnit(() -> {});

        assertThat(cluster.getStatus(0).phase()).isEqualTo(CoreStatus.Phase.RECOVERING);
    }

    @Test
    void markedMachineSnapshotDoesNotRepeatAUnitThatOnlyAnUnreachablePeerHolds() {
        restoreBackupWithoutTheNewestUnit(() -> {
            cluster.getValidator(0).getWitness().eraseRound();
            cluster.getValidator(0).getDisk().markRecovering();
        });

        assertThat(cluster.getStatus(0).phase()).isEqualTo(CoreStatus.Phase.RECOVERING);
    }

    /** Nothing distinguishes it from a restart (journal/bugs/unmarked-rollback-fork.md), so it counts among the f. */
    @Test
    void unmarkedMachineSnapshotThatSignsARoundTwiceLeavesTheOthersInAgreement() {
        cluster = new ScriptedCluster(script ->
                script.lies = List.of(Fault.createLie(3600, Fault.NO_END_SECONDS, FaultAction.CENSOR, List.of(0), 2)));
        SetMultimap<Long, Digest> digestsByRound = HashMultimap.create();
        cluster.observeDeliveries(delivery -> {
            if (delivery.message() instanceof UnitMessage message
                    && message.unit().getHeader().creator() == 0) {
                digestsByRound.put(
                        message.unit().getHeader().round(),
                        message.unit().getReference().digest());
            }
        });
        restoreBackupWithoutTheNewestUnit(cluster.getValidator(0).getWitness()::eraseRound);

        cluster.startValidator(INDEX);

        assertThat(digestsByRound.asMap().values()).anyMatch(digests -> digests.size() == 2);
        cluster.waitForIdenticalBlocks(10);
    }

    @Test
    void staleDiskStaysKnownAfterAPowerLossInAStoppedCluster() {
        ValidatorDisk disk = cluster.getValidator(0).getDisk();
        cluster.pauseRounds();
        Runnable restoreBackup = disk.createBackup();
        cluster.resumeRounds();
        cluster.waitForHeight(20);
        cluster.stopValidator(1);
        cluster.stopValidator(0);
        cluster.wipeDisk(0);
        restoreBackup.run();
        cluster.getValidator(0).getWitness().eraseRound();
        disk.markRecovering();
        cluster.dropDeliveries(delivery -> delivery.recipient() == 0 && !(delivery.message() instanceof RecoveryReply));
        cluster.startValidator(0);
        cluster.runFor(2000);

        cluster.stopValidator(0);
        disk.losePower();
        disk.removeMark();
        cluster.dropDeliveries(delivery -> delivery.recipient() == 0);
        cluster.startValidator(0);

        assertThat(cluster.getStatus(0).phase()).isEqualTo(CoreStatus.Phase.RECOVERING);
    }

    private void assertFirstInstanceWaitsAfterARecovery() {
        cluster.limitRounds(INDEX, 0);
        cluster.runFor(200);
        long round = cluster.getStatus(INDEX).lastSignedRound();
        cluster.stopValidator(INDEX);
        Runnable restoreFirstDisk = cluster.getValidator(INDEX).getDisk().createBackup();
        cluster.wipeDisk(INDEX);
        cluster.startValidator(INDEX);
        cluster.waitUntil("the fence", () -> cluster.getStatus(INDEX).lastSignedRound() > 0);

        cluster.stopValidator(INDEX);
        restoreFirstDisk.run();
        cluster.resumeRounds();
        cluster.startValidator(INDEX);
        cluster.runFor(4000);

        assertThat(cluster.getStatus(0).newestRounds().get(INDEX)).isEqualTo(round);
        cluster.waitUntil("a unit", () -> cluster.getStatus(0).newestRounds().get(INDEX) > round);
    }

    private void sendClaim(int index, long round) {
        cluster.simulation
                .getNetwork()
                .createPort(index)
                .broadcast(new RecoveryRequest(CLAIM_NONCE, signClaim(false, index, round), 0));
    }

    private SigningClaim signClaim(boolean isFinal, int index, long round) {
        return SigningClaim.sign(
                cluster.getSigningContext(),
                cluster.keys.validatorKeys().get(index).validatorKey(),
                isFinal,
                0,
                index,
                round,
                1);
    }

    private void restoreBackupWithoutTheNewestUnit(Runnable restoreKeyDirectory) {
        long round = cluster.pauseRounds();
        Runnable restoreBackup = cluster.getValidator(0).getDisk().createBackup();
        cluster.dropDeliveries(delivery -> delivery.sender() == 0 && delivery.recipient() != INDEX);
        cluster.limitRounds(0, round + 1);
        cluster.runFor(200);
        assertThat(cluster.getStatus(INDEX).newestRounds().getFirst()).isEqualTo(round + 1);
        cluster.stopValidator(INDEX);
        cluster.stopValidator(0);
        cluster.wipeDisk(0);
        restoreBackup.run();
        restoreKeyDirectory.run();
        cluster.runFor(100);

        cluster.dropDeliveries(_ -> false);
        cluster.resumeRounds();
        cluster.startValidator(0);
        cluster.runFor(2000);
    }

    @Test
    void validatorThatWasMutedWhileStoppedLearnsItAtItsStart() {
        long round = cluster.pauseRounds();
        UnitMessage conflictingUnit = otherInstance.signUnit(round, Bytes.EMPTY);
        otherInstance.network.broadcast(conflictingUnit);
        cluster.runFor(10);
        cluster.stopValidator(INDEX);
        cluster.runFor(2000);

        cluster.startValidator(INDEX);
        assertThat(cluster.getStatus(INDEX).mutedValidators()).isEmpty();
        cluster.runFor(1000);

        assertThat(cluster.getStatus(INDEX).mutedValidators()).containsExactly(INDEX);
    }

    @Test
    void clusterResumesWhenTheMarkIsRemovedFromOneOfTwoIntactDisks() {
        for (int index : List.of(0, 1)) {
            cluster.stopValidator(index);
            cluster.getValidator(index).getDisk().markRecovering();
            cluster.startValidator(index);
        }
        cluster.runFor(20_000);
        assertThat(cluster.getStatus(0).phase()).isEqualTo(CoreStatus.Phase.RECOVERING);

        cluster.stopValidator(0);
        cluster.getValidator(0).getDisk().removeMark();
        cluster.startValidator(0);

        cluster.waitForIdenticalBlocks(10);
        assertThat(cluster.getEventCount("mutings")).isZero();
    }

    @Test
    void markStaysOnABackupThatAPeerHasShownToBeStale() {
        ValidatorDisk disk = cluster.getValidator(0).getDisk();
        Runnable restoreBackup = disk.createBackup();
        cluster.waitForHeight(20);
        cluster.stopValidator(0);
        cluster.wipeDisk(0);
        restoreBackup.run();
        disk.markRecovering();
        cluster.startValidator(0);
        cluster.runFor(2000);
        cluster.stopValidator(0);

        disk.removeMark();

        cluster.startValidator(0);
        cluster.dropDeliveries(delivery -> delivery.recipient() == 0);
        assertThat(cluster.getStatus(0).phase()).isEqualTo(CoreStatus.Phase.RECOVERING);
    }
}
