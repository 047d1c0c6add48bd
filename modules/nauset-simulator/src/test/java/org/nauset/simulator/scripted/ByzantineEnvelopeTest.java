package org.nauset.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.nauset.consensus.message.Attestation;
import org.nauset.consensus.message.MessageVerifier;
import org.nauset.consensus.message.UnitMessage;
import org.nauset.consensus.message.VerifiedMessage;
import org.nauset.protocol.block.CertifiedBlock;
import org.nauset.protocol.block.Entry;
import org.nauset.protocol.crypto.SigningKey;
import org.nauset.protocol.encoding.ByteWriter;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.SigningContext;
import org.nauset.protocol.envelope.EntryKind;
import org.nauset.protocol.envelope.Envelope;
import org.nauset.protocol.genesis.ClientIdentity;
import org.nauset.protocol.genesis.ClientRole;
import org.nauset.protocol.unit.UnitHeader;
import org.nauset.protocol.unit.UnitPayload;
import org.nauset.protocol.unit.UnitReference;
import org.nauset.simulator.crypto.SignatureSuite;
import org.nauset.simulator.engine.InvariantViolation;

/** A lying validator puts envelopes into its unit that no honest one would accept. */
class ByzantineEnvelopeTest {
    @Test
    void malformedEnvelopesAreSkippedAlikeLiveAndOnReplay() {
        ScriptedCluster cluster = new ScriptedCluster(script -> script.byzantineIndexes = List.of(3));
        Bytes valid = cluster.signInstructions(9, "valid only unaltered").getEncoded();
        Bytes payload = ByzantinePeer.encodePayload(
                Bytes.EMPTY,
                List.of(
                        Bytes.EMPTY,
                        cluster.signInstructions(0, "a", "b").getEncoded(),
                        valid.slice(0, valid.getLength() - 1),
                        new ByteWriter()
                                .writeFixedBytes(valid)
                                .writeUnsignedByte(0)
                                .toBytes(),
                        replaceByte(valid, 0, 4),
                        replaceByte(valid, 1, 7),
                        replaceByte(valid, 2, 2),
                        cluster.signInstructions(10, "x".repeat(1025)).getEncoded(),
                        cluster.signInstructions(2, "c").getEncoded()));
        long round = cluster.pauseRounds();
        UnitMessage unit = cluster.getByzantinePeer(3).signUnit(round, payload);
        linkUnit(cluster, unit);

        // The first restart replays the unordered unit; the second reads the entries back out of its payload.
        cluster.restartAllValidators();
        cluster.waitUntilAll(
                "the replayed unit", status -> status.newestRounds().get(3) == round && status.nextPosition() == 0);
        cluster.resumeRounds();
        List<CertifiedBlock> blocks = cluster.waitForIdenticalBlocks(10);
        cluster.restartAllValidators();
        cluster.waitForHeight(blocks.size());

        assertThat(ScriptedCluster.listEntries(blocks))
                .extracting(Entry::payload)
                .isEqualTo(Stream.of("a", "b", "c")
                        .map(ScriptedCluster::encodeText)
                        .toList());
        cluster.listRunningIndexes().forEach(index -> cluster.assertStoredBlocks(index, blocks));
        assertThat(ScriptedCluster.listEntries(cluster.waitForIdenticalBlocks(5)))
                .hasSize(3);
    }

    @Test
    void badSignatureWithFalseAttestationsFromAllLiarsIsNeverAccepted() {
        ScriptedCluster cluster = createClusterWithTwoLiars();
        UnitMessage unit = sendForgery(cluster, List.of(5, 6, 5, 6));

        List<CertifiedBlock> blocks = cluster.waitForIdenticalBlocks(10);

        assertThat(ScriptedCluster.findOrderingHeight(blocks, unit)).isPositive();
        assertThat(ScriptedCluster.listEntries(blocks))
                .extracting(Entry::sequence)
                .containsExactly(1L);
    }

    /** Every signature is by the wrong key. Only the first two envelopes can add no entry whatever their signature. */
    @Test
    void obsoleteEnvelopesAreNotCheckedAndForgeriesBesideThemAre() {
        ScriptedCluster cluster = new ScriptedCluster(script -> script.byzantineIndexes = List.of(3));
        cluster.submitEnvelope(0, cluster.signInstructions(0, "final"));
        cluster.waitForIdenticalBlocks(10);
        long earlierCheckCount = cluster.getStatus(1).verifiedSignatureCount();
        SigningContext context = cluster.getSigningContext();
        SigningKey wrongKey = cluster.keys.validatorKeys().get(3).validatorKey();
        ClientIdentity gateway = cluster.getGateway();
        IntFunction<Envelope> instructionFactory = count -> Envelope.sign(
                context,
                wrongKey,
                EntryKind.INSTRUCTION,
                /* isOrdered= */ false,
                gateway.computeId(),
                0,
                Collections.nCopies(count, Bytes.EMPTY));
        List<Envelope> envelopes = List.of(
                instructionFactory.apply(1),
                Envelope.signRegistration(context, wrongKey, EntryKind.ENROLMENT, gateway),
                instructionFactory.apply(2),
                Envelope.signRegistration(context, wrongKey, EntryKind.REVOCATION, gateway));
        UnitMessage unit = cluster.getByzantinePeer(3).signUnit(cluster.pauseRounds(), UnitPayload.encode(envelopes));
        linkUnit(cluster, unit);
        cluster.resumeRounds();

        List<CertifiedBlock> blocks = cluster.waitForIdenticalBlocks(10);

        assertThat(ScriptedCluster.findOrderingHeight(blocks, unit)).isPositive();
        assertThat(ScriptedCluster.listEntries(blocks)).hasSize(1);
        assertThat(cluster.getStatus(1).verifiedSignatureCount()).isEqualTo(earlierCheckCount + 2);
    }

    /** The forgery's number becomes final after its block, so a lagging validator that believed an attestation would execute it. */
    @Test
    void orderedUnitThatIsReplayedFromTheLogIsNotAttested() {
        ScriptedCluster cluster = new ScriptedCluster(script -> {
            script.validatorCount = 7;
            script.byzantineIndexes = List.of(6);
        });
        List<UnitReference> attestedUnits = new ArrayList<>();
        cluster.observeDeliveries(delivery -> {
            if (delivery.message() instanceof Attestation attestation) {
                attestedUnits.addAll(attestation.units());
            }
        });
        UnitMessage unit = cluster.getByzantinePeer(6)
                .signUnit(cluster.pauseRounds(), UnitPayload.encode(List.of(signForgery(cluster))));
        linkUnit(cluster, unit);
        cluster.resumeRounds();
        assertThat(ScriptedCluster.findOrderingHeight(cluster.waitForIdenticalBlocks(8), unit))
                .isPositive();
        cluster.submitEnvelope(5, cluster.signInstructions(0, "genuine"));
        cluster.waitUntilAll("the entry", status -> status.nextPosition() == 1);
        cluster.waitForIdenticalBlocks(5);

        cluster.restartAllValidators();
        cluster.waitForIdenticalBlocks(10);

        assertThat(attestedUnits).isNotEmpty().doesNotContain(unit.unit().getReference());
    }

    /** Shows that the attestations in the test of a bad signature are counted, and that f is the exact limit. */
    @Test
    void oneFalseAttestationBeyondTheFaultBoundIsBelieved() {
        ScriptedCluster cluster = createClusterWithTwoLiars();
        long height = cluster.getReportedHeight();
        sendForgery(cluster, List.of(4, 5));

        // Validator 4 does not receive the attestation that is sent in its name, so it builds another block.
        assertThatThrownBy(() -> cluster.waitForHeight(height + 20))
                .isInstanceOf(InvariantViolation.class)
                .hasMessageStartingWith("agreement");
    }

    /** A pending key is used before its enrolment is judged. These are of small order, off the curve and non-canonical. */
    @ParameterizedTest
    @CsvSource({"01, 00", "02, 00", "ff, ff"})
    void instructionUnderAnInadmissiblePendingKeyAddsNoEntry(String firstByte, String otherByte) {
        ScriptedCluster cluster = new ScriptedCluster(script -> {
            script.suite = SignatureSuite.NATIVE;
            script.byzantineIndexes = List.of(3);
        });
        ClientIdentity gateway = new ClientIdentity(
                ClientRole.GATEWAY, 3, Bytes.wrap(HexFormat.of().parseHex(firstByte + otherByte.repeat(31))));
        List<Envelope> envelopes = List.of(
                Envelope.signRegistration(
                        cluster.getSigningContext(), cluster.keys.memberKeys().get(3), EntryKind.ENROLMENT, gateway),
                Envelope.createUnsigned(
                        EntryKind.INSTRUCTION, /* isOrdered= */ false, gateway.computeId(), 0, List.of(Bytes.EMPTY)));
        UnitMessage unit = cluster.getByzantinePeer(3).signUnit(cluster.pauseRounds(), UnitPayload.encode(envelopes));
        linkUnit(cluster, unit);
        cluster.resumeRounds();

        List<CertifiedBlock> blocks = cluster.waitForIdenticalBlocks(8);
        assertThat(ScriptedCluster.findOrderingHeight(blocks, unit)).isPositive();
        assertThat(ScriptedCluster.listEntries(blocks)).isEmpty();
    }

    @Test
    void edgeCaseSignaturesGetOneVerdictLiveOnReplayAndInCatchUp() {
        ScriptedCluster cluster = new ScriptedCluster(script -> {
            script.suite = SignatureSuite.NATIVE;
            script.byzantineIndexes = List.of(3);
        });
        ClientIdentity gateway =
                new ClientIdentity(ClientRole.GATEWAY, 0, Bytes.wrap(CraftedSignature.CANONICAL.getPublicKey()));
        ClientIdentity smallOrderGateway =
                new ClientIdentity(ClientRole.GATEWAY, 0, replaceByte(Bytes.wrap(new byte[32]), 0, 1));
        List<Envelope> envelopes = new ArrayList<>();
        for (ClientIdentity identity : List.of(gateway, smallOrderGateway)) {
            envelopes.add(cluster.recordSigned(
                    identity,
                    Envelope.signRegistration(
                            cluster.getSigningContext(),
                            cluster.keys.memberKeys().getFirst(),
                            EntryKind.ENROLMENT,
                            identity)));
        }
        for (CraftedSignature key : CraftedSignature.values()) {
            envelopes.add(cluster.recordSigned(
                    gateway,
                    Envelope.sign(
                            cluster.getSigningContext(),
                            key,
                            EntryKind.INSTRUCTION,
                            /* isOrdered= */ false,
                            gateway.computeId(),
                            envelopes.size(),
                            List.of(ScriptedCluster.encodeText(key.name())))));
        }
        long round = cluster.pauseRounds();
        linkUnit(cluster, cluster.getByzantinePeer(3).signUnit(round, UnitPayload.encode(envelopes)));

        // Validator 0 judges the unit live, and validator 1 after it has replayed it.
        cluster.stopValidator(1);
        cluster.startValidator(1);
        assertThat(cluster.getStatus(1).newestRounds().get(3)).isEqualTo(round);
        cluster.resumeRounds();
        List<CertifiedBlock> blocks = cluster.waitForIdenticalBlocks(8);
        // Validator 2 then gets nothing but certified blocks.
        cluster.stopValidator(2);
        cluster.wipeDisk(2);
        cluster.dropDeliveries(delivery -> delivery.message() instanceof UnitMessage);
        cluster.startValidator(2);
        cluster.waitUntilAll("catch-up", status -> status.certifiedHeight() >= blocks.size());

        cluster.assertStoredBlocks(2, blocks);
        assertThat(ScriptedCluster.listEntries(blocks))
                .extracting(Entry::payload)
                .containsExactly(
                        gateway.encode(),
                        ScriptedCluster.encodeText("CANONICAL"),
                        ScriptedCluster.encodeText("IDENTITY_R"));
    }

    /**
     * Every validator signs one more round, in the step that admits unit and so before it can find a forgery there. The
     * unit is then linked and synced everywhere, but not ordered.
     */
    private static void linkUnit(ScriptedCluster cluster, UnitMessage unit) {
        UnitHeader header = unit.unit().getHeader();
        VerifiedMessage verified = new MessageVerifier(cluster.keys.clusterContext()).verifyFrame(unit.encode());
        cluster.limitRounds(header.round() + 1);
        cluster.listRunningIndexes()
                .forEach(index -> cluster.getProcess(index).handleMessage(header.creator(), verified));
        cluster.runFor(100);
    }

    private static ScriptedCluster createClusterWithTwoLiars() {
        return new ScriptedCluster(script -> {
            script.validatorCount = 7;
            script.byzantineIndexes = List.of(5, 6);
        });
    }

    /** Validator 6 includes a badly signed sequence 0 and a valid sequence 1. The attestations arrive before the unit. */
    private static UnitMessage sendForgery(ScriptedCluster cluster, List<Integer> attesters) {
        ByzantinePeer creator = cluster.getByzantinePeer(6);
        UnitMessage unit = creator.signUnit(
                cluster.pauseRounds(),
                UnitPayload.encode(List.of(signForgery(cluster), cluster.signInstructions(1, "valid"))));
        attesters.forEach(attester -> cluster.simulation
                .getNetwork()
                .createPort(attester)
                .broadcast(new Attestation(List.of(unit.unit().getReference()))));
        cluster.runFor(20);
        linkUnit(cluster, unit);
        cluster.resumeRounds();
        return unit;
    }

    private static Envelope signForgery(ScriptedCluster cluster) {
        return Envelope.sign(
                cluster.getSigningContext(),
                cluster.keys.validatorKeys().get(6).validatorKey(),
                EntryKind.INSTRUCTION,
                /* isOrdered= */ false,
                cluster.getGateway().computeId(),
                0,
                List.of(ScriptedCluster.encodeText("forged")));
    }

    private static Bytes replaceByte(Bytes original, int offset, int value) {
        byte[] copy = original.toByteArray();
        copy[offset] = (byte) value;
        return Bytes.wrap(copy);
    }
}
