package org.nauset.gateway;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.nauset.client.fake.FakeCluster.waitUntil;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.EnumSource;
import org.nauset.client.Credentials;
import org.nauset.client.fake.Behavior;
import org.nauset.client.fake.FakeValidator;
import org.nauset.client.fake.MemberKeyrings;
import org.nauset.client.gateway.Outcome;
import org.nauset.client.sealing.Instruction;
import org.nauset.gateway.internal.store.SqliteDatabases;
import org.nauset.gateway.internal.store.TestDatabases;
import org.nauset.protocol.api.CallerRole;
import org.nauset.protocol.control.ProposalBuilder;
import org.nauset.protocol.control.SampleChange;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.epoch.EpochProof;
import org.nauset.protocol.genesis.Committee;
import org.nauset.protocol.genesis.Member;
import org.nauset.protocol.grpc.ErrorCode;
import org.nauset.protocol.sealing.OpenedPayload;

/** The gateway belongs to member 0. */
@ParameterizedClass
@EnumSource(TestDatabases.Product.class)
class SealedInstructionTest extends GatewayFixture {
    private static final String SECRET_TEXT = "pay 100 to account CH9300762011623852957";
    private static final Bytes PAYMENT = Bytes.wrap(SECRET_TEXT.getBytes(ISO_8859_1));
    private static final Instruction SEALED = Instruction.createSealed(PAYMENT, Set.of(2));

    private MemberKeyrings keyrings;

    @BeforeEach
    void publishKeys(@TempDir Path directory) {
        keyrings = new MemberKeyrings(cluster, directory);
        keyrings.publishKeys(0, 2);
    }

    @Test
    void aRetryWithOtherCiphertextPaysOnceEvenAfterTheJournalIsLost() throws Exception {
        DurableGateway gateway = openActiveGateway("a");
        Outcome outcome = waitForOutcome(gateway.submit("k", SEALED));
        assertThat(outcome.status()).isEqualTo(Outcome.Status.FINAL);
        assertThat(waitForOutcome(gateway.submit("k", SEALED))).isEqualTo(outcome);
        gateway.close();
        keyrings.publishKey(2, false);

        assertThat(waitForOutcome(openActiveGateway("b").submit("k", SEALED))).isEqualTo(outcome);
        assertThat(keyrings.openInstructions(2))
                .extracting(OpenedPayload::plaintext)
                .containsExactly(PAYMENT);
    }

    @Test
    void otherRecipientsOrAnotherModeConflictEvenIfTheyCannotBeSealed() throws Exception {
        DurableGateway gateway = openActiveGateway("a");
        waitForOutcome(gateway.submit("k", SEALED));

        for (Instruction other : List.of(
                Instruction.createPublic(PAYMENT),
                Instruction.createUnsealed(PAYMENT, Set.of(2)),
                Instruction.createSealed(PAYMENT, Set.of(0, 2)),
                Instruction.createSealed(PAYMENT, Set.of(3)),
                Instruction.createSealed(PAYMENT, Set.of(99)),
                Instruction.createSealed(createPayload(0), Set.of(2)))) {
            assertConflict(gateway.submit("k", other));
        }
    }

    @Test
    void aPendingRowHoldsOnlyCiphertextAndSurvivesARestart() throws Exception {
        DurableGateway gateway = openActiveGateway("a");
        setBehavior(Behavior.CENSOR);
        waitForResult(gateway.submit("k", SEALED));
        waitForResult(gateway.submit("public", Bytes.wrap("a public payload".getBytes(ISO_8859_1))));
        endCensorship(gateway);
        if (databases instanceof SqliteDatabases sqlite) {
            // Both products store the same row content.
            assertThat(readFiles(sqlite.directory()))
                    .contains("a public payload")
                    .doesNotContain(SECRET_TEXT);
        }

        assertThat(waitForOutcome(openActiveGateway("a").find("k")).status()).isEqualTo(Outcome.Status.FINAL);
        assertThat(keyrings.openInstructions(2))
                .extracting(OpenedPayload::plaintext)
                .containsOnlyOnce(PAYMENT);
    }

    @Test
    void aPendingRowForARetiredKeyStaysUndeliverableAndANewKeyPays() throws Exception {
        DurableGateway first = openActiveGateway("a");
        setBehavior(Behavior.CENSOR);
        waitForResult(first.submit("k", SEALED));
        endCensorship(first);
        keyrings.publishKey(2, true);

        DurableGateway second = openActiveGateway("a");
        for (int attempt = 0; attempt < 2; attempt++) {
            assertThat(waitForOutcome(second.submit("k", SEALED)).status()).isEqualTo(Outcome.Status.UNDELIVERABLE);
        }
        assertThat(waitForOutcome(second.submit("k2", SEALED)).status()).isEqualTo(Outcome.Status.FINAL);
    }

    @Test
    void aRefusalLeavesTheKeyUnusedAndEndsWithThePublication() throws Exception {
        DurableGateway gateway = openActiveGateway("a");
        Instruction instruction = Instruction.createSealed(PAYMENT, Set.of(3));
        assertThatThrownBy(() -> waitForResult(gateway.submit("k", instruction)))
                .hasMessageContainingAll("MALFORMED", "memberIndex=3 has no encryption key");
        assertThatThrownBy(() -> waitForResult(gateway.submit("k", Instruction.createUnsealed(PAYMENT, Set.of(4)))))
                .hasMessageContainingAll("MALFORMED", "memberIndex=4 is not a member");
        assertNotFound(gateway, "k");

        keyrings.publishKey(3, false);
        assertThat(waitForOutcome(gateway.submit("k", instruction)).status()).isEqualTo(Outcome.Status.FINAL);
    }

    @Test
    void aPaidKeyIsAnsweredWithoutTheCluster() throws Exception {
        DurableGateway gateway = openActiveGateway("a");
        Outcome outcome = waitForOutcome(gateway.submit("k", SEALED));
        cluster.getValidators()
                .forEach(validator -> validator.directoryFilter =
                        page -> page.toBuilder().clearCheckpoint().build());
        keyrings.orderKey(1, false);
        waitForOutcome(gateway.submit("public", PAYMENT));
        cluster.getValidators().forEach(FakeValidator::crash);

        assertThat(waitForOutcome(gateway.submit("k", SEALED))).isEqualTo(outcome);
        assertRefused(gateway.submit("k2", SEALED), ErrorCode.UNAVAILABLE);
    }

    @Test
    void aPaidKeyIsAnsweredAfterItsRecipientsRemoval() throws Exception {
        DurableGateway gateway = openActiveGateway("a");
        Committee committee = cluster.getContext().getCommittee();
        String recipientName = committee.members().get(2).name();
        Outcome outcome = waitForOutcome(gateway.submit("k", SEALED));
        EpochProof proof = cluster.createEpochProof(
                new ProposalBuilder(committee, 0)
                        .removeMember(2)
                        .putMember(SampleChange.createMember(4))
                        .build(),
                4);
        cluster.getValidators().forEach(validator -> validator.setEpochProofs(proof));
        waitForOutcome(gateway.submit("public", PAYMENT));
        waitUntil(() -> cluster.getContext().getCommittee().epoch() == 1);

        assertThat(waitForResult(gateway.resolveRecipients(recipientName))).containsExactly(2);
        assertThat(waitForOutcome(gateway.submit("k", SEALED))).isEqualTo(outcome);
        assertThatThrownBy(() -> waitForResult(gateway.submit("k2", SEALED)))
                .hasMessageContainingAll("MALFORMED", "memberIndex=2 is not a member");
    }

    @Test
    void aPaidKeyIsAnsweredAfterItsRecipientsNameHasPassedToAnotherMember() throws Exception {
        DurableGateway gateway = openActiveGateway("a");
        Committee committee = cluster.getContext().getCommittee();
        String name = committee.members().get(2).name();
        Outcome outcome = waitForOutcome(gateway.submitToNames("k", SEALED, name));
        Member added = SampleChange.createMember(4);
        Member namesake = new Member(
                4,
                name,
                added.peerAddress(),
                added.clientAddress(),
                added.validatorPublicKey(),
                added.memberPublicKey(),
                false);
        EpochProof proof = cluster.createEpochProof(
                new ProposalBuilder(committee, 0)
                        .removeMember(2)
                        .putMember(namesake)
                        .build(),
                4);
        cluster.getValidators().forEach(validator -> validator.setEpochProofs(proof));
        waitForOutcome(gateway.submit("public", PAYMENT));
        waitUntil(() -> cluster.getContext().getCommittee().epoch() == 1);
        Instruction retry = Instruction.createSealed(PAYMENT, waitForResult(gateway.resolveRecipients(name)));

        assertThat(retry.recipients()).containsExactly(4);
        assertThat(waitForOutcome(gateway.submitToNames("k", retry, name))).isEqualTo(outcome);
        assertConflict(gateway.submitToNames("k", retry, "index:4"));
        assertConflict(gateway.submitToNames("k", Instruction.createSealed(createPayload(0), Set.of(4)), name));
    }

    @Test
    void theSizeLimitCountsTheKeyBlock() throws Exception {
        DurableGateway gateway = openActiveGateway("a");
        int maxBytes = gateway.getMaxPayloadBytes(SEALED);
        assertThat(maxBytes).isEqualTo(gateway.getMaxPayloadBytes() - 188);

        assertThatThrownBy(() -> waitForResult(
                        gateway.submit("k", Instruction.createSealed(Bytes.wrap(new byte[maxBytes + 1]), Set.of(2)))))
                .hasMessageContainingAll("MALFORMED", "max_payload_bytes=" + maxBytes, "sealing_bytes=188");
        assertThat(waitForOutcome(gateway.submit(
                                "k", Instruction.createSealed(Bytes.wrap(new byte[maxBytes]), Set.of(2))))
                        .status())
                .isEqualTo(Outcome.Status.FINAL);
    }

    @Test
    void sealingIsRefusedWithAPublicRequestSecret() throws Exception {
        Credentials credentials = Credentials.create(
                CallerRole.GATEWAY, 0, cluster.getGatewayCredentials(0).getKey());
        DurableGateway gateway = openGateway(
                getJournal("a"),
                credentials.withRequestSecret(
                        credentials.getClientId().toBytes().toByteArray()));
        assertThatThrownBy(() -> waitForResult(gateway.submit("k", SEALED))).hasMessageContaining("withRequestSecret");
    }

    private static String readFiles(Path directory) throws IOException {
        StringBuilder content = new StringBuilder();
        try (Stream<Path> files = Files.walk(directory)) {
            for (Path file : files.filter(Files::isRegularFile).toList()) {
                content.append(Files.readString(file, ISO_8859_1));
            }
        }
        return content.toString();
    }
}
