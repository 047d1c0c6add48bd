package org.nauset.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nauset.consensus.message.BlockReply;
import org.nauset.consensus.message.BlockRequest;
import org.nauset.consensus.message.CheckpointShare;
import org.nauset.consensus.message.MessageVerifier;
import org.nauset.consensus.message.ResharingMessage;
import org.nauset.consensus.message.UnitMessage;
import org.nauset.consensus.port.CoreStatus;
import org.nauset.consensus.port.EpochStatus;
import org.nauset.consensus.port.SecretStore;
import org.nauset.protocol.control.CancelRecord;
import org.nauset.protocol.control.ChangeState;
import org.nauset.protocol.control.ControlRecord;
import org.nauset.protocol.control.Proposal;
import org.nauset.protocol.control.ReadyRecord;
import org.nauset.protocol.control.Signatures;
import org.nauset.protocol.control.StartRecord;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.genesis.Committee;
import org.nauset.protocol.unit.UnitPayload;
import org.nauset.protocol.version.ProtocolRules;
import org.nauset.simulator.cluster.ProcessTiming;
import org.nauset.simulator.crypto.ClusterKeys;
import org.nauset.simulator.crypto.SimulatedSecretStore;
import org.nauset.simulator.engine.SeededRandom;

/** The failure cases of docs/epochs.md. */
class EpochFailureTest {
    private ScriptedCluster cluster;
    private ScriptedChanges changes;

    @Test
    void silentRecipientBlocksOnlyTheChangeAndVotesAgainAfterARefresh() {
        startCluster(_ -> {});
        cluster.stopValidator(3);
        changes.submitProposal(proposal -> proposal);
        cluster.waitForIdenticalBlocks(60);
        assertThat(changes.chain.getChange().phase()).isEqualTo(ChangeState.Phase.DEALING);
        assertThat(cluster.getProcess(0).getChangeStatus().missingAcknowledgements())
                .containsExactly(3);

        changes.cancelChange();
        cluster.waitForIdenticalBlocks(5);
        assertThat(changes.listSecrets(0)).isEmpty();
        changes.changeCommittee(proposal -> proposal.setAbsentMembers(List.of(3)));
        changes.changeCommittee(proposal -> proposal.setAbsentMembers(List.of(3)));
        cluster.startValidator(3);
        changes.waitForRole(3, EpochStatus.Role.OBSERVING);
        changes.changeCommittee(proposal -> proposal);

        changes.waitForVoters(0, 1, 2, 3);
        assertThat(changes.getEpoch(3)).isEqualTo(3);
    }

    @Test
    void joiningValidatorWithoutASigningRecordIsNotReady() {
        startCluster(script -> script.spareCount = 1);
        cluster.wipeDisk(4);
        cluster.startValidator(4);

        changes.submitProposal(proposal -> proposal.putMember(changes.consortium.createMember(4)));
        changes.waitForPhase(ChangeState.Phase.PREPARING);
        cluster.runFor(3000);

        assertThat(cluster.getProcess(0).getChangeStatus().missingReadyMembers())
                .containsExactly(4);
        assertThat(cluster.getProcess(4).getChangeStatus().obstacle()).contains("signing record");
    }

    @Test
    void onlyOneOfTwoCompetingProposalsStarts() {
        startCluster(script -> script.validatorCount = 10);
        // Validators 0 and 8 include a record without delay.
        for (int index : List.of(0, 8)) {
            cluster.getValidator(index)
                    .submitApprovals(changes.consortium.approveProposal(changes.consortium
                            .createProposal()
                            .removeMember(index + 1)
                            .build()));
        }
        cluster.waitUntil("epoch=1", () -> changes.getEpoch(0) == 1);
        changes.waitForVoters(0, 8);

        assertThat(listRecords(StartRecord.class))
                .singleElement()
                .extracting(start -> start.proposal().committee())
                .isEqualTo(changes.chain.getCommittee());
    }

    @Test
    void cancellationAfterTheReadyRecordIsIgnored() {
        startCluster(_ -> {});
        List<ControlRecord> sentRecords = observeRecords();
        ControlRecord start = changes.submitProposal(proposal -> proposal);
        cluster.waitUntil("the ready record", () -> sentRecords.stream().anyMatch(ReadyRecord.class::isInstance));

        changes.consortium.submitRecord(changes.consortium.approveCancellation());
        changes.completeChange(start);
        changes.waitForVoters(0, 1, 2, 3);

        assertThat(sentRecords).anyMatch(CancelRecord.class::isInstance);
        assertThat(listRecords(CancelRecord.class)).isEmpty();
    }

    @Test
    void cancelledApprovalsCannotBeReplayed() {
        startCluster(script -> script.byzantineIndexes = List.of(3));
        ControlRecord start = changes.submitProposal(proposal -> proposal);
        cluster.waitForIdenticalBlocks(10);
        changes.cancelChange();

        orderRecordFrame(start.encode());

        assertThat(listRecords(ControlRecord.class)).hasExactlyElementsOfTypes(StartRecord.class, CancelRecord.class);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void invalidRecordChangesNoBlockAndExposesItsCreator(boolean isTruncated) {
        startCluster(script -> script.byzantineIndexes = List.of(3));
        ControlRecord record =
                new StartRecord(changes.consortium.createProposal().build(), Signatures.NONE);
        for (int index = 1; index < 4; index++) {
            record = record.addSignature(
                    cluster.getSigningContext(),
                    index,
                    cluster.keys.memberKeys().get(3));
        }

        orderRecordFrame(isTruncated ? record.encode().slice(0, 20) : record.encode());
        UnitMessage laterUnit = sendByzantineUnit(Bytes.EMPTY);

        assertThat(ScriptedCluster.findOrderingHeight(cluster.waitForIdenticalBlocks(10), laterUnit))
                .isZero();
        assertThat(listRecords(ControlRecord.class)).isEmpty();
    }

    /** The test signs ready in place of a quorum that runs a later release. */
    @Test
    void validatorStopsBeforeAnEpochWhoseVersionItLacks() {
        startCluster(_ -> {});
        int version = ProtocolRules.NEWEST_VERSION + 1;
        StartRecord start = (StartRecord)
                changes.consortium.approveProposal(Proposal.createActivation(changes.chain.getCommittee(), 0, version));
        changes.consortium.submitRecord(start);
        changes.waitForPhase(ChangeState.Phase.PREPARING);
        cluster.runFor(1000);
        ControlRecord ready =
                start.createReadyRecord(changes.chain.getEpochs().getNewest().keys());
        for (int index = 1; index < 4; index++) {
            ready = ready.addSignature(
                    cluster.getSigningContext(),
                    index,
                    cluster.keys.validatorKeys().get(index).validatorKey());
        }
        Bytes frame = new ResharingMessage(
                        0, changes.chain.getChange().counter(), ResharingMessage.Kind.RECORD, ready.encode())
                .encode();
        cluster.getProcess(0).handleMessage(1, new MessageVerifier(cluster.keys.clusterContext()).verifyFrame(frame));

        assertThatThrownBy(() -> cluster.runFor(10_000))
                .hasMessageContainingAll("epoch=1 has protocol_version=" + version, "upgrade this validator");
        assertThat(cluster.simulation.getValidators())
                .noneMatch(validator -> validator.getSecretStore().listNames().contains("entered-epoch"));
    }

    @Test
    void resetOfBlockTimeIsRefusedAndNeverCompletes() {
        startCluster(script -> script.byzantineIndexes = List.of(3));
        Committee next = changes.consortium
                .createProposal()
                .setAbsentMembers(List.of(3))
                .build()
                .committee();
        ControlRecord start =
                changes.consortium.approveProposal(new Proposal(0, next, false, ClusterKeys.GENESIS_TIMESTAMP_MILLIS));
        changes.consortium.submitRecord(start);
        cluster.runFor(5000);
        assertThat(listRecords(ControlRecord.class)).isEmpty();

        orderRecordFrame(start.encode());
        cluster.runFor(10_000);

        assertThat(changes.chain.getChange().phase()).isEqualTo(ChangeState.Phase.PREPARING);
        assertThat(cluster.getProcess(0).getChangeStatus().obstacle()).contains("--reset-block-time");
        changes.cancelChange();
    }

    /** A step is a change of a key directory, or a validator's certification of a block with a record. */
    @Test
    void changeSurvivesAPowerLossOfAllAtEveryStep() {
        int stepCount = runChangeWithPowerLoss(-1);
        assertThat(stepCount).isGreaterThan(60);
        for (int stepIndex = 0; stepIndex < stepCount; stepIndex++) {
            runChangeWithPowerLoss(stepIndex);
        }
    }

    @Test
    void onlyHolderOfTheLastCheckpointServesItAlthoughItHasLeft() {
        startCluster(script -> script.validatorCount = 5);
        List<ControlRecord> sentRecords = observeRecords();
        cluster.dropDeliveries(delivery -> delivery.recipient() != 4
                && sentRecords.stream().anyMatch(ReadyRecord.class::isInstance)
                && (delivery.message() instanceof CheckpointShare || delivery.message() instanceof BlockReply));
        changes.changeCommittee(proposal -> proposal.removeMember(4));
        changes.waitForRole(4, EpochStatus.Role.RETIRED);
        assertThat(Stream.of(0, 1, 2, 3).map(changes::getEpoch)).containsOnly(0);

        // The other three cannot form the checkpoint again.
        cluster.stopValidator(3);
        changes.cutPowerOfAll();
        cluster.dropDeliveries(delivery -> delivery.sender() >= 3 && delivery.message() instanceof CheckpointShare);

        changes.waitForVoters(0, 1, 2);
    }

    /** The ready record is in the block of its unit's round or in the next, which the round two above decides. */
    @ParameterizedTest
    @ValueSource(ints = {2, 3})
    void validatorThatAloneHasDecidedTheLastBlockStillLinksTheDecidingUnits(int roundDistance) {
        startCluster(_ -> {});
        List<ControlRecord> sentRecords = observeRecords();
        ControlRecord start = changes.submitProposal(proposal -> proposal);
        cluster.waitUntil("the ready record", () -> sentRecords.stream().anyMatch(ReadyRecord.class::isInstance));
        long round = cluster.getStatus(0).lastSignedRound() + roundDistance;
        cluster.limitRounds(round);
        cluster.limitRounds(0, round - 1);
        cluster.dropDeliveries(delivery -> delivery.sender() == 3
                && delivery.recipient() != 0
                && delivery.message() instanceof UnitMessage message
                && message.unit().getHeader().round() == round);
        cluster.runFor(400);
        assertThat(cluster.getStatus(0).decidedHeight())
                .isGreaterThan(cluster.getStatus(1).decidedHeight());

        cluster.stopValidator(3);
        cluster.resumeRounds();

        changes.completeChange(start);
        changes.waitForVoters(0, 1, 2);
    }

    @Test
    void wipedValidatorSignsNothingInAnEpochThatItHasLeft() {
        startCluster(_ -> {});
        changes.changeCommittee(proposal -> proposal);
        changes.waitForVoters(3);
        cluster.dropDeliveries(delivery ->
                delivery.recipient() == 3 && delivery.message().getType().isBulk());

        cluster.replaceDisk(3);
        cluster.runFor(10_000);

        assertThat(changes.getEpoch(3)).isZero();
        assertThat(cluster.getProcess(3).getEpochStatus().role()).isEqualTo(EpochStatus.Role.OBSERVING);
        cluster.dropDeliveries(_ -> false);
        changes.waitForVoters(3);
    }

    /** The validator signs in epoch 1, loses its whole machine, and recovers among peers that are still in epoch 0. */
    @Test
    void validatorThatRecoveredAboveTheBoundaryRecoversAgainInTheNextEpoch() {
        startCluster(script -> {
            script.startInPreviousVersion();
            script.gcDepth = 1000;
        });
        List<ControlRecord> sentRecords = observeRecords();
        cluster.dropDeliveries(delivery -> sentRecords.stream().anyMatch(ReadyRecord.class::isInstance)
                && (delivery.recipient() != 3 || changes.chain.getCommittee().epoch() == 1)
                && (delivery.message() instanceof CheckpointShare || delivery.message() instanceof BlockReply));
        changes.activateNewestVersion();
        cluster.runFor(200);
        assertThat(changes.getEpoch(3)).isEqualTo(1);
        cluster.stopValidator(3);
        cluster.wipeDisk(3);
        eraseSecrets(3, "");
        cluster.startValidator(3);
        cluster.waitUntil("the first recovery", () -> cluster.getStatus(3).phase() == CoreStatus.Phase.ACTIVE);
        assertThat(changes.getEpoch(3)).isZero();
        assertThat(cluster.getProcess(3).getEpochStatus().isUnconfirmed()).isTrue();

        cluster.dropDeliveries(_ -> false);
        cluster.waitUntil("epoch=1", () -> changes.getEpoch(3) == 1);

        assertThat(cluster.getStatus(3).phase()).isEqualTo(CoreStatus.Phase.RECOVERING);
        changes.waitForVoters(0, 1, 2, 3);
    }

    @Test
    void validatorThatLostItsSharesFollowsBlocksUntilARefresh() {
        startCluster(_ -> {});
        changes.changeCommittee(proposal -> proposal);
        changes.waitForVoters(3);
        cluster.stopValidator(3);
        eraseSecrets(3, "epoch-");
        cluster.startValidator(3);
        changes.waitForRole(3, EpochStatus.Role.OBSERVING);

        changes.changeCommittee(proposal -> proposal);

        changes.waitForVoters(0, 1, 2, 3);
        assertThat(changes.listSecrets(3)).containsExactly("epoch-2-attempt-1-shares");
    }

    /** A follower leaves no claim, so q - 1 replies would not exclude another process with these keys. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void validatorThatHasRecoveredWithoutItsSharesRecoversAgainWithThem(boolean hasActivation) {
        startCluster(ClusterScript::startInPreviousVersion);
        changes.changeCommittee(proposal -> proposal);
        changes.waitForVoters(3);
        cluster.stopValidator(3);
        SecretStore store = cluster.getValidator(3).getSecretStore();
        Bytes shares = store.readSecret("epoch-1-attempt-1-shares");
        eraseSecrets(3, "epoch-");
        cluster.wipeDisk(3);
        cluster.startValidator(3);
        cluster.runFor(20_000);
        if (hasActivation) {
            changes.activateNewestVersion();
            cluster.runFor(20_000);
        }
        List.of(2, 3).forEach(cluster::stopValidator);

        store.writeSecret("epoch-1-attempt-1-shares", shares);
        cluster.startValidator(3);
        cluster.runFor(20_000);

        assertThat(cluster.getStatus(3).phase()).isEqualTo(CoreStatus.Phase.RECOVERING);
        cluster.startValidator(2);
        changes.waitForVoters(0, 1, 2, 3);
    }

    @Test
    void proofsThatWereDeletedUnderARunningValidatorAreStoredAgain() {
        startCluster(ClusterScript::startInPreviousVersion);
        changes.activateNewestVersion();
        changes.waitForVoters(3);
        eraseSecrets(3, "");
        changes.changeCommittee(proposal -> proposal);
        changes.waitForVoters(3);

        cluster.restartAllValidators();

        changes.waitForVoters(3);
    }

    @Test
    void failedErasureIsRepeated() {
        startCluster(_ -> {});
        SimulatedSecretStore store = cluster.getValidator(3).getSecretStore();
        cluster.simulation.setChangeStepListener(
                () -> store.setReadOnly(store.listNames().contains("entered-epoch")));
        changes.changeCommittee(proposal -> proposal);
        changes.waitForVoters(3);
        cluster.runFor(1000);
        assertThat(changes.listSecrets(3)).contains("epoch-1-attempt-1-seed");

        cluster.simulation.setChangeStepListener(() -> {});
        store.setReadOnly(false);

        cluster.waitUntil("the erasure", () -> changes.listSecrets(3).equals(List.of("epoch-1-attempt-1-shares")));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void validatorWithADamagedEnteredEpochVotesAgain(boolean isEmpty) {
        startCluster(ClusterScript::startInPreviousVersion);
        changes.activateNewestVersion();
        changes.waitForVoters(3);
        cluster.stopValidator(3);
        SimulatedSecretStore store = cluster.getValidator(3).getSecretStore();
        Bytes intactContent = store.readSecret("entered-epoch");
        byte[] content = intactContent.toByteArray();
        content[2] ^= 1;
        store.writeSecret("entered-epoch", isEmpty ? Bytes.EMPTY : Bytes.wrap(content));

        cluster.startValidator(3);

        changes.waitForVoters(3);
        assertThat(store.readSecret("entered-epoch")).isEqualTo(intactContent);
    }

    @Test
    void storesTheEnteredEpochInTheFormatOfTheEarlierRelease() {
        startCluster(ClusterScript::startInPreviousVersion);
        changes.activateNewestVersion();
        changes.waitForVoters(3);

        assertThat(cluster.getValidator(3).getSecretStore().readSecret("entered-epoch"))
                .isEqualTo(Bytes.parseHex("00000001"));
    }

    /** The stale file is the epoch after a crash between the two writes, and the checksum after a run of release 0.2.0. */
    @ParameterizedTest
    @ValueSource(strings = {"entered-epoch", "entered-epoch-checksum"})
    void repairsAMismatchOfTheEnteredEpochAndItsChecksum(String staleName) {
        startCluster(ClusterScript::startInPreviousVersion);
        changes.activateNewestVersion();
        changes.waitForVoters(3);
        SimulatedSecretStore store = cluster.getValidator(3).getSecretStore();
        Bytes staleContent = store.readSecret(staleName);
        changes.changeCommittee(proposal -> proposal);
        changes.waitForVoters(3);
        cluster.stopValidator(3);
        Bytes expectedContent = store.readSecret(staleName);
        store.writeSecret(staleName, staleContent);

        cluster.startValidator(3);

        changes.waitForVoters(3);
        assertThat(store.readSecret(staleName)).isEqualTo(expectedContent).isNotEqualTo(staleContent);
    }

    @Test
    void votesWithAStaleChecksumThatItCannotRepair() {
        startCluster(ClusterScript::startInPreviousVersion);
        changes.activateNewestVersion();
        changes.waitForVoters(3);
        cluster.runFor(1000);
        cluster.stopValidator(3);
        SimulatedSecretStore store = cluster.getValidator(3).getSecretStore();
        store.writeSecret("entered-epoch-checksum", Bytes.parseHex("00000000"));
        store.setReadOnly(true);

        cluster.startValidator(3);

        changes.waitForVoters(3);
    }

    @Test
    void enteredEpochWithoutAChecksumStillCounts() {
        startCluster(ClusterScript::startInPreviousVersion);
        changes.activateNewestVersion();
        changes.waitForVoters(3);
        cluster.stopValidator(3);
        cluster.getValidator(3).getSecretStore().eraseSecret("entered-epoch-checksum");
        cluster.getValidator(3).getSecretStore().writeSecret("entered-epoch", Bytes.parseHex("00000002"));

        cluster.startValidator(3);
        cluster.runFor(5000);
        assertThat(cluster.getProcess(3).getEpochStatus().role()).isEqualTo(EpochStatus.Role.OBSERVING);

        changes.changeCommittee(proposal -> proposal);
        changes.waitForVoters(3);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 32})
    void dealerReplacesAnEmptyOrZeroedSeed(int seedBytes) {
        startCluster(_ -> {});
        SimulatedSecretStore store = cluster.getValidator(3).getSecretStore();
        Bytes damagedSeed = Bytes.wrap(new byte[seedBytes]);
        store.writeSecret("epoch-1-attempt-1-seed", damagedSeed);

        changes.submitProposal(proposal -> proposal);
        changes.waitForPhase(ChangeState.Phase.PREPARING);

        assertThat(store.readSecret("epoch-1-attempt-1-seed")).isNotNull().isNotEqualTo(damagedSeed);
    }

    @Test
    void dataDirectoryWithoutItsEpochProofsNamesTheRemedy() {
        startCluster(ClusterScript::startInPreviousVersion);
        changes.activateNewestVersion();
        changes.waitForVoters(3);
        cluster.stopValidator(3);
        eraseSecrets(3, "proof-");

        assertThatThrownBy(() -> cluster.startValidator(3))
                .hasMessageContaining("the data directory is in epoch=1")
                .hasMessageContaining("restore that directory")
                .hasMessageContaining("epochs.json");
    }

    @Test
    void wipedValidatorReturnsWhenOnlyOneOtherGenesisMemberRemains() {
        startCluster(script -> {
            script.spareCount = 2;
            script.snapshotInterval = 10;
            script.gcDepth = 10;
            script.storeCustomizer =
                    settings -> settings.withSegmentBytes(4 << 10).withRetention(1, null);
        });
        List.of(4, 5).forEach(cluster::startValidator);
        changes.changeCommittee(proposal -> proposal.removeMember(0)
                .removeMember(1)
                .putMember(changes.consortium.createMember(4))
                .putMember(changes.consortium.createMember(5)));
        changes.waitForVoters(2, 3, 4, 5);
        List.of(0, 1).forEach(cluster::stopValidator);
        cluster.waitUntil("retention", () -> cluster.getProcess(2).getArchive().getFirstRetainedHeight() > 1);

        cluster.replaceDisk(3);

        changes.waitForVoters(3);
        assertThat(cluster.getEventCount("snapshot_installs")).isPositive();
    }

    @Test
    void retiredValidatorMayBeWipedOnceItHasSuppliedTheBlocksThatOnlyItHolds() {
        startCluster(script -> {
            script.validatorCount = 5;
            script.snapshotInterval = 10;
            script.gcDepth = 10;
        });
        cluster.runLoad(0, 200, List.of(0));
        cluster.waitForIdenticalBlocks(10);
        cluster.dropDeliveries(
                delivery -> delivery.message() instanceof BlockRequest request && request.firstHeight() <= 20);
        for (int index = 0; index < 4; index++) {
            cluster.replaceDisk(index);
            changes.waitForVoters(index);
        }
        changes.changeCommittee(proposal -> proposal.removeMember(4));
        changes.waitForRole(4, EpochStatus.Role.RETIRED);
        cluster.runFor(5000);
        assertThat(cluster.getStatus(4).maintenance().wipeObstacle()).contains("from height=1 to");

        cluster.dropDeliveries(_ -> false);
        cluster.waitUntil("the copies", () -> cluster.getStatus(4).maintenance().wipeObstacle() == null);
        cluster.stopValidator(4);

        cluster.waitUntilAll(
                "the whole history",
                status -> status.backfill().unobtainableHeights().isEmpty());
        assertThat(ScriptedCluster.listEntries(cluster.waitForIdenticalBlocks(5)))
                .hasSize(200);
    }

    /** Replaces validator 0 with validator 4, and returns the number of steps. */
    private int runChangeWithPowerLoss(int stepIndex) {
        startCluster(script -> {
            script.spareCount = 1;
            script.timing = ProcessTiming.drawTiming(new SeededRandom(stepIndex));
        });
        cluster.startValidator(4);
        AtomicInteger stepCount = new AtomicInteger();
        cluster.simulation.setChangeStepListener(() -> {
            if (stepCount.getAndIncrement() == stepIndex) {
                cluster.simulation.getContext().scheduler().scheduleAfter(0, changes::cutPowerOfAll);
            }
        });
        changes.changeCommittee(proposal -> proposal.removeMember(0).putMember(changes.consortium.createMember(4)));
        changes.waitForVoters(1, 2, 3, 4);
        changes.waitForRole(0, EpochStatus.Role.RETIRED);
        cluster.waitUntil(
                "the erasure after a power loss at stepIndex=" + stepIndex,
                () -> IntStream.range(0, 5)
                        .allMatch(index -> changes.listSecrets(index).size() == Math.min(index, 1)));
        return stepCount.get();
    }

    private void eraseSecrets(int index, String prefix) {
        SecretStore store = cluster.getValidator(index).getSecretStore();
        store.listNames().stream().filter(name -> name.startsWith(prefix)).forEach(store::eraseSecret);
    }

    /** The records in the units that are delivered from now on. */
    private List<ControlRecord> observeRecords() {
        List<ControlRecord> records = new ArrayList<>();
        cluster.observeDeliveries(delivery -> {
            if (delivery.message() instanceof UnitMessage message) {
                Stream.ofNullable(UnitPayload.findRecordFrame(message.unit().payload()))
                        .map(ControlRecord::decode)
                        .forEach(records::add);
            }
        });
        return records;
    }

    private <T> List<T> listRecords(Class<T> type) {
        return cluster.readBlocks(0, cluster.getStatus(0).certifiedHeight()).stream()
                .flatMap(block -> block.records().stream())
                .filter(type::isInstance)
                .map(type::cast)
                .toList();
    }

    private void orderRecordFrame(Bytes frame) {
        UnitMessage unit = sendByzantineUnit(ByzantinePeer.encodePayload(frame, List.of()));
        assertThat(ScriptedCluster.findOrderingHeight(cluster.waitForIdenticalBlocks(10), unit))
                .isPositive();
    }

    private UnitMessage sendByzantineUnit(Bytes payload) {
        ByzantinePeer liar = cluster.getByzantinePeer(3);
        UnitMessage unit = liar.signUnit(cluster.pauseRounds(), payload);
        liar.network.broadcast(unit);
        cluster.runFor(20);
        cluster.resumeRounds();
        return unit;
    }

    private void startCluster(Consumer<ClusterScript> customizer) {
        cluster = new ScriptedCluster(customizer);
        changes = new ScriptedChanges(cluster);
    }
}
