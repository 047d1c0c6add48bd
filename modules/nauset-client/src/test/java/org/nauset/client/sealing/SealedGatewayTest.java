package org.nauset.client.sealing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.nauset.client.fake.FakeCluster.waitForOutcome;

import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.nauset.client.ClientException;
import org.nauset.client.fake.FakeCluster;
import org.nauset.client.fake.FakeValidator;
import org.nauset.client.gateway.Gateway;
import org.nauset.client.gateway.GatewaySettings;
import org.nauset.client.gateway.GatewayStart;
import org.nauset.client.gateway.Outcome;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.sealing.OpenedPayload;
import org.nauset.protocol.sealing.PayloadStatus;

class SealedGatewayTest extends SealingFixture {
    @Test
    void theFirstCallSealsAndOnlyThePartiesRead() {
        Gateway gateway = cluster.openGateway(0);
        assertThat(waitForOutcome(gateway.submit(SEALED)).status()).isEqualTo(Outcome.Status.FINAL);
        Outcome unsealed = waitForOutcome(gateway.submit(Instruction.createUnsealed(PAYMENT, Set.of(3, 1))));

        assertThat(unsealed.receipt().leaf().attributes().getRecipients()).containsExactly(1, 3);
        assertThat(keyrings.openInstructions(0))
                .extracting(OpenedPayload::plaintext)
                .containsExactly(PAYMENT, PAYMENT);
        assertThat(keyrings.openInstructions(2))
                .extracting(OpenedPayload::plaintext)
                .containsExactly(PAYMENT, PAYMENT);
        assertThat(keyrings.openInstructions(1))
                .extracting(OpenedPayload::status)
                .containsExactly(PayloadStatus.KEY_UNAVAILABLE, PayloadStatus.VALID);
    }

    @Test
    void aSealedInstructionKeepsItsDeadline() {
        assertThat(waitForOutcome(cluster.openGateway(0).submit(SEALED.withDeadline(Instant.EPOCH)))
                        .status())
                .isEqualTo(Outcome.Status.EXPIRED);
    }

    @Test
    void eachRefusalNamesItsCauseAndSignsNothing() {
        Gateway gateway = cluster.openGateway(0);
        int maxBytes = cluster.getContext().getCommittee().parameters().maxPayloadBytes() - 188;

        assertThatThrownBy(() -> gateway.submit(Instruction.createSealed(PAYMENT, Set.of(2, 4))))
                .hasMessageContainingAll("MALFORMED", "memberIndex=4 is not a member");
        assertThatThrownBy(() -> gateway.submit(Instruction.createSealed(PAYMENT, Set.of(3))))
                .hasMessageContainingAll("MALFORMED", "the recipient", "memberIndex=3 has no encryption key");
        assertThatThrownBy(() -> cluster.openGateway(1).submit(SEALED))
                .hasMessageContainingAll("MALFORMED", "the sender's own member", "memberIndex=1 has no encryption key");
        assertThatThrownBy(
                        () -> gateway.submit(Instruction.createSealed(Bytes.wrap(new byte[maxBytes + 1]), Set.of(2))))
                .hasMessageContainingAll("MALFORMED", "expected at most " + maxBytes, "sealing adds 188");
        assertThatThrownBy(() -> Instruction.createSealed(PAYMENT, Set.of())).hasMessageContaining("recipientCount=0");

        assertThat(cluster.getValidators())
                .extracting(FakeValidator::getEnvelopeCount)
                .containsOnly(0);
        Outcome largest =
                waitForOutcome(gateway.submit(Instruction.createSealed(Bytes.wrap(new byte[maxBytes]), Set.of(2))));
        assertThat(largest.status()).isEqualTo(Outcome.Status.FINAL);
        assertThat(largest.receipt().leaf().sequence()).isZero();
    }

    @Test
    void aKeyThatWasJustPublishedIsNotReportedAsMissing() {
        Gateway gateway = cluster.openGateway(0);
        waitForOutcome(gateway.submit(SEALED));
        keyrings.orderKey(3, false);

        assertThat(waitForOutcome(gateway.submit(Instruction.createSealed(PAYMENT, Set.of(3))))
                        .status())
                .isEqualTo(Outcome.Status.FINAL);
    }

    @Test
    void aRotationFailsNoPaymentAndARetirementOnlyThoseSealedBeforeItsNews() {
        Gateway gateway = cluster.openGateway(0);
        PreparedInstruction forFirstKey = gateway.sealInstruction(SEALED);
        keyrings.orderKey(2, false);
        assertThat(waitForOutcome(gateway.submit(forFirstKey, sequence -> {})).status())
                .isEqualTo(Outcome.Status.FINAL);

        PreparedInstruction forSecondKey = gateway.sealInstruction(SEALED);
        assertThat(forSecondKey.attributes().getDirectoryVersion()).isEqualTo(3);
        keyrings.orderKey(2, true);
        assertThat(waitForOutcome(gateway.submit(forSecondKey, sequence -> {})).status())
                .isEqualTo(Outcome.Status.UNDELIVERABLE);
        assertThat(waitForOutcome(gateway.submit(SEALED)).status()).isEqualTo(Outcome.Status.FINAL);
    }

    @Test
    void aSavedInstructionResumesAndOneSealedAgainConflicts() {
        Gateway first = cluster.openGateway(0);
        PreparedInstruction prepared = first.sealInstruction(SEALED);
        Outcome outcome = waitForOutcome(first.submit(prepared, sequence -> {}));
        first.close();
        PreparedInstruction saved = PreparedInstruction.decode(prepared.encode());

        GatewayStart start =
                new GatewayStart(0, 2, Map.of(), Set.of()).withResentInstructions(Map.of(0L, saved, 1L, saved));
        Gateway second = cluster.openGateway(0, GatewaySettings.DEFAULTS, start, receipt -> {});
        FakeCluster.assertAllFinal(second.getResumedSubmissions());
        assertThat(waitForOutcome(second.submit(0, saved))).isEqualTo(outcome);
        assertThat(waitForOutcome(second.submit(0, second.sealInstruction(SEALED)))
                        .status())
                .isEqualTo(Outcome.Status.CONFLICT);
        assertThatThrownBy(() -> cluster.openGateway(1).submit(0, saved))
                .hasMessageContaining("was prepared for gatewayId=");
    }

    @Test
    void aCallbackGetsUnavailableInsteadOfWaiting() {
        Gateway gateway = cluster.openGateway(0);
        assertThatThrownBy(() -> ClientException.joinCall(CompletableFuture.supplyAsync(
                        () -> gateway.submit(SEALED), cluster.getContext().selectEventLoop())))
                .hasMessageContainingAll("UNAVAILABLE", "submit again");

        gateway.waitForKeyDirectory().join();
        assertThat(waitForOutcome(CompletableFuture.supplyAsync(
                                        () -> gateway.submit(SEALED),
                                        cluster.getContext().selectEventLoop())
                                .join())
                        .status())
                .isEqualTo(Outcome.Status.FINAL);
    }

    @Test
    void protocolVersion3RefusesRecipients() throws IOException {
        try (FakeCluster oldCluster = new FakeCluster(4, 1, List.of(), 3)) {
            oldCluster.getLedger().certifiesEmptyBlocks = true;
            assertThatThrownBy(() -> oldCluster.openGateway(0).submit(SEALED))
                    .hasMessageContainingAll("MALFORMED", "need protocolVersion=4");
        }
    }
}
