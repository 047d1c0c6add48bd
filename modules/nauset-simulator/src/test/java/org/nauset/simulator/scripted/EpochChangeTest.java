package org.nauset.simulator.scripted;

import static org.assertj.core.api.Assertions.as;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.InstanceOfAssertFactories.LONG;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.nauset.consensus.crypto.SignatureSchemes;
import org.nauset.consensus.crypto.ValidatorKeys;
import org.nauset.consensus.message.BlockReply;
import org.nauset.consensus.message.BlockRequest;
import org.nauset.consensus.message.UnitMessage;
import org.nauset.consensus.port.EpochStatus;
import org.nauset.consensus.resharing.EpochSecrets;
import org.nauset.protocol.block.CertifiedBlock;
import org.nauset.protocol.block.Checkpoint;
import org.nauset.protocol.block.Entry;
import org.nauset.protocol.control.Epoch;
import org.nauset.protocol.crypto.SigningKey;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.envelope.EntryKind;
import org.nauset.protocol.envelope.Envelope;
import org.nauset.protocol.genesis.ClientIdentity;
import org.nauset.protocol.genesis.ClientRole;
import org.nauset.protocol.unit.Unit;
import org.nauset.protocol.unit.UnitPayload;
import org.nauset.protocol.version.ProtocolRules;
import org.nauset.simulator.crypto.ClusterKeys;
import org.nauset.simulator.crypto.SignatureSuite;
import org.nauset.simulator.scenario.Fault;
import org.nauset.simulator.scenario.FaultAction;

/** What each kind of change achieves. */
class EpochChangeTest {
    private ScriptedCluster cluster;
    private ScriptedChanges changes;

    @Test
    void envelopesAcceptedBeforeABoundaryBecomeFinalOnceWithoutBeingSentAgain() {
        startCluster(script -> script.delayModel = (_, _) -> 40_000);
        changes.submitProposal(proposal -> proposal);
        List<Long> latenciesMicros = new ArrayList<>();
        for (int sequence = 0; sequence < 400; sequence++) {
            // The second validator holds its copy while an ancestor has the first.
            Envelope envelope = cluster.signInstructions(sequence, "payment");
            cluster.getValidator(sequence % 4).submitEnvelopes(List.of(envelope), latenciesMicros::add);
            if (sequence >= 10) {
                cluster.getValidator(sequence % 4)
                        .submitEnvelopes(
                                List.of(cluster.signInstructions(sequence - 10, "payment")), latenciesMicros::add);
            }
            cluster.runFor(10);
        }
        assertThat(changes.getEpoch(0)).isEqualTo(1);

        assertThat(ScriptedCluster.listEntries(cluster.waitForIdenticalBlocks(20)))
                .hasSize(400);
        assertThat(latenciesMicros).hasSize(790).allMatch(micros -> micros < 900_000);
        assertThat(cluster.getProcess(0).getQueueStatistics().requeuedCount()).isPositive();
        assertThat(changes.listSecrets(0)).containsExactly("epoch-1-attempt-1-shares");
    }

    @Test
    void instructionOfAnEarlierEpochStaysADuplicate() {
        startCluster(_ -> {});
        cluster.submitEnvelope(0, cluster.signInstructions(1, "first"));
        changes.changeCommittee(proposal -> proposal);
        changes.waitForVoters(1);

        cluster.submitEnvelope(1, cluster.signInstructions(0, "new", "second"));

        assertThat(ScriptedCluster.listEntries(cluster.waitForIdenticalBlocks(10)))
                .extracting(Entry::payload)
                .containsExactly(ScriptedCluster.encodeText("first"), ScriptedCluster.encodeText("new"));
    }

    @Test
    void grownCommitteeSurvivesMoreFaultsAndHasTheWholeHistory() {
        startCluster(script -> {
            script.spareCount = 6;
            script.snapshotInterval = 20;
        });
        cluster.runLoad(0, 400, List.of(0, 1));
        IntStream.range(4, 10).forEach(cluster::startValidator);

        changes.changeCommittee(proposal -> {
            IntStream.range(4, 10).forEach(index -> proposal.putMember(changes.consortium.createMember(index)));
            return proposal;
        });
        cluster.waitForIdenticalBlocks(5);
        List.of(0, 1, 2).forEach(cluster::stopValidator);
        cluster.runLoad(400, 10, List.of(9));

        assertThat(ScriptedCluster.listEntries(cluster.waitForIdenticalBlocks(20)))
                .hasSize(410);
        assertThat(cluster.getEventCount("snapshot_installs")).isPositive();
    }

    @Test
    void removedMemberLosesItsClientsAndItsAccessToBlocks() {
        startCluster(script -> {
            script.validatorCount = 5;
            script.gatewayCount = 5 * 4100;
        });
        Epoch epoch = changes.changeCommittee(proposal -> proposal.removeMember(0));
        cluster.waitUntil("epoch=1", () -> changes.getEpoch(1) == 1);
        cluster.submitEnvelope(1, cluster.signInstructions(0, "after the removal"));
        changes.waitForRole(0, EpochStatus.Role.RETIRED);
        changes.waitForVoters(1, 2, 3, 4);
        List<Long> servedHeights = new ArrayList<>();
        cluster.observeDeliveries(delivery -> {
            if (delivery.recipient() == 0 && delivery.message() instanceof BlockReply reply) {
                reply.parts()
                        .forEach(part ->
                                servedHeights.add(part.checkpoint().header().height()));
            }
        });
        cluster.restartAllValidators();
        changes.waitForVoters(1);
        cluster.simulation.getNetwork().createPort(0).send(1, new BlockRequest(1, epoch.startHeight(), 0, 5));
        changes.waitForVoters(1);

        List<CertifiedBlock> blocks = cluster.readBlocks(1, cluster.getStatus(1).certifiedHeight());
        assertThat(blocks.stream()
                        .skip(epoch.startHeight())
                        .limit(3)
                        .map(block -> block.entries().size()))
                .containsExactly(4096, 4, 0);
        assertThat(ScriptedCluster.listEntries(blocks))
                .hasSize(4100)
                .allMatch(entry -> entry.kind() == EntryKind.REVOCATION && entry.memberIndex() == 0);
        assertThat(servedHeights).containsExactly(epoch.startHeight());
        assertThat(cluster.getStatus(0).certifiedHeight()).isEqualTo(epoch.startHeight());
        assertThat(changes.listSecrets(0)).isEmpty();
    }

    @Test
    void refreshReinstatesAMutedValidator() {
        startCluster(script -> script.lies = List.of(Fault.createLie(0.5, 0.7, FaultAction.FORK, List.of(3), 2)));
        cluster.waitUntilAll("the muting", status -> status.mutedValidators().equals(List.of(3)));
        cluster.waitForIdenticalBlocks(40);

        changes.changeCommittee(proposal -> proposal);
        changes.waitForVoters(3);
        cluster.stopValidator(0);
        cluster.restartAllValidators();

        changes.waitForVoters(1, 2, 3);
        assertThat(cluster.getStatus(1).mutedValidators()).isEmpty();
    }

    @Test
    void versionIsActivatedWhileOneValidatorIsDown() {
        startCluster(ClusterScript::startInPreviousVersion);
        cluster.stopValidator(3);

        Epoch epoch = changes.activateNewestVersion();
        changes.waitForVoters(0, 1, 2);
        cluster.startValidator(3);
        cluster.stopValidator(0);

        changes.waitForVoters(1, 2, 3);
        assertThat(epoch.committee().protocolVersion()).isEqualTo(ProtocolRules.NEWEST_VERSION);
        assertThat(epoch.keys()).isEqualTo(cluster.keys.getGenesis().createEpochKeys());
    }

    @Test
    void storedUnitsAreParsedWithTheLimitsOfTheirEpoch() {
        startCluster(script -> script.lies = List.of(Fault.createLie(0, 0, FaultAction.CENSOR, List.of(3), 2)));
        String largePayload = "x".repeat(2000);
        cluster.submitEnvelope(3, cluster.signInstructions(0, largePayload));
        cluster.submitEnvelope(3, cluster.signInstructions(1, "small"));
        cluster.waitForIdenticalBlocks(10);
        ClusterScript raised = new ClusterScript();
        raised.maxPayloadBytes = largePayload.length();

        changes.changeCommittee(proposal -> proposal.setParameters(raised.createParameters()));
        changes.waitForVoters(0);
        cluster.submitEnvelope(0, cluster.signInstructions(2, largePayload));
        cluster.waitForIdenticalBlocks(10);
        cluster.restartAllValidators();

        assertThat(ScriptedCluster.listEntries(cluster.waitForIdenticalBlocks(5)))
                .extracting(Entry::sequence)
                .containsExactly(1L, 2L);
    }

    @Test
    void queuedRegistrationWithAReplacedMemberKeyEntersNoUnit() {
        startCluster(_ -> {});
        List<Unit> laterUnits = new ArrayList<>();
        cluster.observeDeliveries(delivery -> {
            if (changes.chain.getCommittee().epoch() == 1
                    && delivery.message() instanceof UnitMessage message
                    && message.unit()
                            .signedHeader()
                            .verifySignature(
                                    changes.chain.getEpochs().getNewest().getSigningContext(),
                                    cluster.keys
                                            .clusterContext()
                                            .getValidatorKeys()
                                            .get(1))) {
                laterUnits.add(message.unit());
            }
        });
        changes.submitProposal(
                proposal -> proposal.putMember(changes.consortium.replaceKeys(0, /* replacesMemberKey= */ true)));
        while (changes.chain.getCommittee().epoch() == 0) {
            SigningKey key = cluster.keys
                    .suite()
                    .generateSigningKey(cluster.simulation.getContext().random());
            ClientIdentity identity = new ClientIdentity(ClientRole.GATEWAY, 0, Bytes.wrap(key.getPublicKey()));
            cluster.submitEnvelope(
                    1,
                    cluster.recordSigned(
                            identity,
                            Envelope.signRegistration(
                                    cluster.getSigningContext(),
                                    cluster.keys.memberKeys().getFirst(),
                                    EntryKind.ENROLMENT,
                                    identity)));
            cluster.runFor(30);
        }
        cluster.submitEnvelope(1, cluster.signInstructions(0, "payment"));
        changes.waitForVoters(0, 1, 2, 3);

        assertThat(laterUnits.stream()
                        .flatMap(unit -> UnitPayload.parseEnvelopes(
                                unit.payload(), changes.chain.getCommittee().parameters(), ProtocolRules.NEWEST_VERSION)
                                .stream())
                        .map(Envelope::getKind))
                .containsOnly(EntryKind.INSTRUCTION);
        assertThat(cluster.getEventCount("outcome_bad_signature")).isPositive();
        assertThat(cluster.getProcess(1).getQueueStatistics().outstandingCount())
                .isZero();
    }

    @Test
    void changeKeepsABlockTimeThatWrongClocksHaveAdvanced() {
        startCluster(_ -> {});
        long dayMillis = 86_400_000;
        cluster.simulation.getValidators().forEach(validator -> validator.setWallOffsetMillis(dayMillis));
        // Only a start follows such a step at once.
        cluster.restartAllValidators();
        cluster.waitForIdenticalBlocks(20);
        cluster.simulation.getValidators().forEach(validator -> validator.setWallOffsetMillis(0));

        changes.changeCommittee(proposal -> proposal);

        assertThat(cluster.waitForIdenticalBlocks(20).stream()
                        .map(block -> block.getHeader().timestampMillis()))
                .isSorted()
                .last(as(LONG))
                .isGreaterThan(ClusterKeys.GENESIS_TIMESTAMP_MILLIS + dayMillis);
    }

    /** The checkpoint key never changes, so a whole quorum of replaced shares does sign (journal/bugs/k27-old-shares.md). */
    @ParameterizedTest
    @CsvSource({"0, true", "1, false", "2, false", "3, true"})
    void sharesOfTwoCommitteesCombineToNoCheckpoint(int replacedCount, boolean isValid) {
        startCluster(script -> script.suite = SignatureSuite.NATIVE);
        Epoch epoch = changes.changeCommittee(proposal -> proposal);
        changes.waitForVoters(0, 1, 2, 3);
        SignatureSchemes schemes = cluster.keys.clusterContext().getSchemes();
        byte[] message = Checkpoint.createMessage(epoch.getClusterSigningContext(), Digest.ZERO);
        byte[][] shares = new byte[3][];
        for (int index = 0; index < 3; index++) {
            ValidatorKeys replaced = cluster.keys.validatorKeys().get(index);
            ValidatorKeys current = new EpochSecrets(
                            cluster.getValidator(index).getSecretStore(), schemes, replaced.validatorKey(), null)
                    .findKeys(epoch, index);
            shares[index] = (index < replacedCount ? replaced : current)
                    .checkpointShareKey()
                    .sign(message);
        }

        assertThat(cluster.keys
                        .clusterContext()
                        .getCheckpointKey()
                        .verify(message, schemes.combineShares(new int[] {0, 1, 2}, shares)))
                .isEqualTo(isValid);
    }

    private void startCluster(Consumer<ClusterScript> customizer) {
        cluster = new ScriptedCluster(customizer);
        changes = new ScriptedChanges(cluster);
    }
}
