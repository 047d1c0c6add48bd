package org.nauset.client.sealing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.nauset.client.fake.FakeCluster.waitForOutcome;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.nauset.client.ClientConfig;
import org.nauset.client.ClientContext;
import org.nauset.client.fake.Behavior;
import org.nauset.client.gateway.Gateway;
import org.nauset.client.gateway.Submission;
import org.nauset.protocol.api.CallerRole;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.encoding.MalformedException;
import org.nauset.protocol.envelope.KeyPublication;
import org.nauset.protocol.file.JsonDocuments;
import org.nauset.protocol.sealing.Disclosure;
import org.nauset.protocol.sealing.OpenedPayload;
import org.nauset.protocol.sealing.PayloadStatus;

class DisclosureTest extends SealingFixture {
    private Gateway gateway;
    private Digest clusterId;

    @BeforeEach
    void openGateway() {
        gateway = cluster.openGateway(0);
        clusterId = cluster.getContext().getSigningContext().clusterId();
    }

    @Test
    void bothPartiesGiveTheSameDisclosureAlsoAfterARotation() {
        Submission submission = gateway.submit(SEALED);
        String line = DisclosureJson.formatDisclosure(fetchDisclosure(2, submission));
        keyrings.orderKey(2, true);
        waitForOutcome(gateway.submit(PAYMENT));

        assertThat(DisclosureJson.formatDisclosure(fetchDisclosure(0, submission)))
                .isEqualTo(line);
        assertThat(verifyLine(line).openPayload(clusterId)).isEqualTo(new OpenedPayload(PayloadStatus.VALID, PAYMENT));
    }

    @Test
    void anImportOpensOnlyThatEntry() {
        Disclosure disclosure = fetchDisclosure(0, gateway.submit(SEALED));
        waitForOutcome(gateway.submit(SEALED));
        waitForOutcome(gateway.submit(Instruction.createSealed(PAYMENT, Set.of(0, 2))));

        disclosure.importSeed(clusterId, keyrings.openKeyring(3));
        assertThat(keyrings.openInstructions(3))
                .extracting(OpenedPayload::status)
                .containsExactly(PayloadStatus.VALID, PayloadStatus.KEY_UNAVAILABLE, PayloadStatus.KEY_UNAVAILABLE);
    }

    /** Release 0.4.0 sealed all entries in this way. */
    @Test
    void entriesWithASharedKeyBlockOpenWithTheKeyOrOneImport() throws IOException {
        discloseEntryWithASharedKeyBlock();

        assertThat(keyrings.openInstructions(2))
                .extracting(OpenedPayload::plaintext)
                .containsExactly(PAYMENT, PAYMENT, PAYMENT);
        assertThat(keyrings.openInstructions(3))
                .extracting(OpenedPayload::status)
                .containsExactly(PayloadStatus.VALID, PayloadStatus.VALID, PayloadStatus.KEY_UNAVAILABLE);
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void disclosureOpensNoOtherEntryWithTheSameKeyBlock() throws IOException {
        discloseEntryWithASharedKeyBlock();

        assertThat(keyrings.openInstructions(3))
                .extracting(OpenedPayload::status)
                .containsExactly(PayloadStatus.VALID, PayloadStatus.KEY_UNAVAILABLE, PayloadStatus.KEY_UNAVAILABLE);
    }

    /** Seals three entries, the first two with one key block, and discloses the first to member 3. */
    private void discloseEntryWithASharedKeyBlock() throws IOException {
        ClientConfig config =
                ClientConfig.read(cluster.writeConfig(directory, CallerRole.GATEWAY, "shares_key_blocks = true"));
        try (ClientContext context = ClientContext.open(config)) {
            InstructionSealer sealer = new InstructionSealer(context, cluster.getGatewayCredentials(0));
            Disclosure disclosure = fetchDisclosure(0, gateway.submit(0, sealer.waitForPreparation(SEALED)));
            waitForOutcome(gateway.submit(1, sealer.waitForPreparation(SEALED)));
            waitForOutcome(
                    gateway.submit(2, sealer.waitForPreparation(Instruction.createSealed(PAYMENT, Set.of(0, 2)))));
            disclosure.importSeed(clusterId, keyrings.openKeyring(3));
        }
    }

    @Test
    void ignoresAValidatorThatAltersThePayload() {
        Submission submission = gateway.submit(SEALED);
        waitForOutcome(submission);
        cluster.getValidator(0).setBehavior(Behavior.ALTER_CONTENT);

        assertThat(fetchDisclosure(2, submission).openPayload(clusterId).plaintext())
                .isEqualTo(PAYMENT);
    }

    @Test
    void everyFieldIsVerified() {
        Disclosure disclosure = fetchDisclosure(2, gateway.submit(SEALED));
        Disclosure other = fetchDisclosure(2, gateway.submit(SEALED));
        List<String> keys = disclosure.directory().getPublications().stream()
                .map(KeyPublication::encode)
                .map(Bytes::toHex)
                .toList();

        assertRejected(
                disclosure, fields -> fields.put("payload", other.payload().toHex()), "payload digest");
        assertRejected(disclosure, fields -> fields.put("seed", "00".repeat(32)), "seed does not give");
        assertRejected(disclosure, fields -> fields.put("seed", "00"), "seedBytes=1");
        assertRejected(disclosure, fields -> fields.put("directory", keys.subList(0, 1)), "directory");
        assertRejected(
                disclosure,
                fields -> fields.put("directory", List.of(keys.get(0), keys.get(1), keys.get(1))),
                "directory");
        assertRejected(disclosure, fields -> fields.put("plaintext", "pay 900"), "unknown field");
        assertRejected(disclosure, fields -> fields.remove("receipt"), "receipt");
        assertThatThrownBy(() -> verifyLine(
                        DisclosureJson.formatDisclosure(disclosure).replace("\"sequence\":0", "\"sequence\":1")))
                .hasMessageContaining("is not in the block");
    }

    @Test
    void aDamagedCiphertextIsProvedInvalidAndADamagedKeyBlockHasNoDisclosure() {
        assertThat(fetchDisclosure(2, submitDamaged(190)).openPayload(clusterId).status())
                .isEqualTo(PayloadStatus.INVALID);
        Submission damagedSlot = submitDamaged(100);
        for (int memberIndex : List.of(0, 2)) {
            assertThatThrownBy(() -> fetchDisclosure(memberIndex, damagedSlot)).hasMessageContaining("status=invalid");
        }
    }

    @Test
    void aPublicEntryOrAThirdMemberGetsAnError() {
        assertThatThrownBy(() -> fetchDisclosure(2, gateway.submit(PAYMENT))).hasMessageContaining("is not sealed");
        assertThatThrownBy(() -> fetchDisclosure(3, gateway.submit(SEALED)))
                .hasMessageContaining("status=key_unavailable");
    }

    private Submission submitDamaged(int byteIndex) {
        PreparedInstruction prepared = gateway.sealInstruction(SEALED);
        byte[] payload = prepared.payload().toByteArray();
        payload[byteIndex] ^= 1;
        return gateway.submit(
                new PreparedInstruction(prepared.gatewayId(), prepared.attributes(), Bytes.wrap(payload)),
                sequence -> {});
    }

    private Disclosure fetchDisclosure(int memberIndex, Submission submission) {
        return Disclosures.fetchDisclosure(
                cluster.getContext(),
                cluster.getReaderCredentials(),
                keyrings.openKeyring(memberIndex),
                waitForOutcome(submission).receipt().leaf().position());
    }

    private void assertRejected(Disclosure disclosure, Consumer<Map<String, Object>> change, String expectedText) {
        Map<String, Object> fields = JsonDocuments.parseFields(DisclosureJson.formatDisclosure(disclosure));
        change.accept(fields);
        assertThatThrownBy(() -> verifyLine(JsonDocuments.formatDocument(fields, false)))
                .isInstanceOf(MalformedException.class)
                .hasMessageContaining(expectedText);
    }

    private Disclosure verifyLine(String line) {
        return DisclosureJson.verifyLine(line, cluster.getContext().getVerifier());
    }
}
