package org.nauset.client.receipt;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.nauset.client.fake.FakeCluster;
import org.nauset.protocol.block.Receipt;
import org.nauset.protocol.encoding.MalformedException;
import org.nauset.protocol.genesis.DealtCluster;

class ReceiptJsonTest {
    @Test
    void ignoresTheCaseRulesAndDigitsOfTheDefaultLocale() throws IOException {
        Locale previousLocale = Locale.getDefault();
        Locale.setDefault(Locale.forLanguageTag("tr-TR-u-nu-arab"));
        try (FakeCluster cluster = new FakeCluster(4, 1)) {
            Receipt receipt = FakeCluster.waitForOutcome(cluster.openGateway(0).submit(FakeCluster.createPayload(0)))
                    .receipt();
            ReceiptVerifier verifier = cluster.getContext().getVerifier();
            String line = ReceiptJson.formatReceipt(receipt);
            assertThat(line).startsWith("{\"position\":0,\"kind\":\"instruction\",");
            assertThatThrownBy(() -> ReceiptJson.verifyLine("", verifier)).hasMessageContaining("8192");
            assertThat(ReceiptJson.verifyLine(line, verifier)).isEqualTo(receipt);
        } finally {
            Locale.setDefault(previousLocale);
        }
    }

    @Test
    void verifiesALineAndRejectsAChangeToAnyField() throws IOException {
        try (FakeCluster cluster = new FakeCluster(4, 1)) {
            Receipt receipt = FakeCluster.waitForOutcome(FakeCluster.submitPayloads(cluster.openGateway(0), 0, 9)
                            .get(4))
                    .receipt();
            ReceiptVerifier verifier = new ReceiptVerifier(cluster.getContext().getGenesis());
            String line = ReceiptJson.formatReceipt(receipt);
            assertThat(line).startsWith("{\"position\":4,\"kind\":\"instruction\",\"gateway\":\"");
            assertThat(ReceiptJson.verifyLine(line, verifier)).isEqualTo(receipt);

            List<String> alteredLines = new ArrayList<>(List.of(
                    line.replace("instruction", "cancellation"), line.replace("}", ",\"amount\":5}"), "{}", "["));
            for (int index = 0; index < line.length(); index++) {
                if (Character.isDigit(line.charAt(index))) {
                    alteredLines.add(
                            line.substring(0, index) + (char) (line.charAt(index) ^ 1) + line.substring(index + 1));
                }
            }
            for (String altered : alteredLines) {
                assertThatThrownBy(() -> ReceiptJson.verifyLine(altered, verifier), altered)
                        .isInstanceOf(MalformedException.class);
            }
            ReceiptVerifier otherCluster = new ReceiptVerifier(
                    DealtCluster.dealLocalCluster(4, 1, new Random(2)).genesis());
            // Completing the returned future must not decide the cached verdict.
            List<Runnable> checks = new ArrayList<>();
            otherCluster
                    .verifyCheckpointAsync(receipt.checkpoint(), checks::add)
                    .complete(true);
            checks.forEach(Runnable::run);
            assertThatThrownBy(() -> ReceiptJson.verifyLine(line, otherCluster)).hasMessageContaining("signature");
        }
    }

    @Test
    void rejectsOtherSpellingsOfTheKind() throws IOException {
        try (FakeCluster cluster = new FakeCluster(4, 1)) {
            String line = ReceiptJson.formatReceipt(
                    FakeCluster.waitForOutcome(cluster.openGateway(0).submit(FakeCluster.createPayload(0)))
                            .receipt());
            for (String kind : List.of("INSTRUCTION", "Instruction", " instruction", "instruction\\t", "ınstruction")) {
                assertThatThrownBy(
                                () -> ReceiptJson.verifyLine(
                                        line.replace("instruction", kind),
                                        cluster.getContext().getVerifier()),
                                kind)
                        .hasMessageContaining("kind");
            }
        }
    }

    @Test
    void rejectsAKindWithDotlessLetters() throws IOException {
        try (FakeCluster cluster = new FakeCluster(4, 1)) {
            String line = ReceiptJson.formatReceipt(
                    FakeCluster.waitForOutcome(cluster.openGateway(0).cancel(0)).receipt());
            assertThatThrownBy(() -> ReceiptJson.verifyLine(
                            line.replace("cancellation", "cancellatıon"),
                            cluster.getContext().getVerifier()))
                    .hasMessageContainingAll("kind", "replace it by \"cancellation\"");
        }
    }
}
