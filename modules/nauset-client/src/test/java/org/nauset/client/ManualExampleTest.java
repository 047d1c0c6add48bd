package org.nauset.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.nauset.client.fake.FakeCluster.assertAllFinal;
import static org.nauset.client.fake.FakeCluster.waitUntil;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nauset.client.fake.Behavior;
import org.nauset.client.fake.FakeCluster;
import org.nauset.client.fake.MemberKeyrings;
import org.nauset.client.gateway.Gateway;
import org.nauset.client.gateway.GatewaySettings;
import org.nauset.client.gateway.GatewayStart;
import org.nauset.client.gateway.Outcome;
import org.nauset.client.gateway.Submission;
import org.nauset.client.reader.EntryBlock;
import org.nauset.client.reader.EntryReader;
import org.nauset.client.receipt.ReceiptJson;
import org.nauset.client.sealing.Instruction;
import org.nauset.client.sealing.PreparedInstruction;
import org.nauset.protocol.api.CallerRole;
import org.nauset.protocol.block.Entry;
import org.nauset.protocol.block.Receipt;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.envelope.EntryKind;
import org.nauset.protocol.sealing.OpenedPayload;

/** Runs the Java examples of docs/client-api.md. */
final class ManualExampleTest {
    private interface Settlement {
        void apply(Entry entry);
    }

    private static final class Journal {
        private final TreeMap<Long, Bytes> instructions = new TreeMap<>();

        void save(long sequence, Bytes encoded) {
            instructions.put(sequence, encoded);
        }

        Map<Long, Bytes> getInstructionsToResend() {
            return instructions;
        }

        Set<Long> getSequencesToCancel() {
            return Set.of();
        }

        long getLastOrdinal() {
            return -1;
        }

        long getHighestSequence() {
            return instructions.lastKey();
        }
    }

    @AutoClose
    private final FakeCluster cluster = new FakeCluster(4, 1);

    @TempDir
    private Path directory;

    private final byte[] payment = "pay 100".getBytes(UTF_8);
    private final Journal journal = new Journal();
    private final CompletableFuture<Outcome> result = new CompletableFuture<>();
    private boolean isRunning = true;

    ManualExampleTest() throws IOException {}

    @Test
    void everyExampleOfTheManualIsInThisFile() throws IOException {
        String source = Files.readString(Path.of("src/test/java/org/nauset/client/ManualExampleTest.java"));

        assertThat(Pattern.compile("(?s)```java(.*?)```")
                        .matcher(Files.readString(Path.of("../../docs/client-api.md")))
                        .results())
                .isNotEmpty()
                .allSatisfy(example -> assertThat(source).containsIgnoringWhitespaces(example.group(1)));
    }

    @Test
    void submitsAPayment() throws IOException {
        Path configFile = cluster.writeConfig(directory, CallerRole.GATEWAY);

        ClientConfig config = ClientConfig.read(configFile);
        Credentials credentials = config.readCredentials(CallerRole.GATEWAY);
        try (ClientContext context = ClientContext.open(config)) {
            GatewayStart start = GatewayStart.discover(context, credentials, Duration.ofSeconds(30));
            try (Gateway gateway =
                    Gateway.open(context, credentials, GatewaySettings.fromConfig(config), start, receipt -> {})) {
                Outcome outcome = gateway.submit(Bytes.wrap(payment)).outcome().join();
                System.out.println(outcome.status() + " " + ReceiptJson.formatReceipt(outcome.receipt()));
            }
        }

        assertThat(cluster.getLedger().getEntries()).extracting(Entry::payload).containsExactly(Bytes.wrap(payment));
    }

    @Test
    @SuppressWarnings("FutureReturnValueIgnored") // handleResult gets the failure.
    void submitsAsynchronously() {
        Gateway gateway = cluster.openGateway(0);

        gateway.submitAsync(Bytes.wrap(payment))
                .thenCompose(Submission::outcome)
                .whenComplete(this::handleResult);

        assertThat(result)
                .succeedsWithin(FakeCluster.TIMEOUT)
                .extracting(Outcome::status)
                .isEqualTo(Outcome.Status.FINAL);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void resumesASealedPaymentAfterACrash(boolean isFinalBeforeCrash) {
        MemberKeyrings keyrings = new MemberKeyrings(cluster, directory);
        keyrings.publishKeys(0, 2);
        submitAndCrash(isFinalBeforeCrash);
        Credentials credentials = cluster.getGatewayCredentials(0);
        GatewaySettings settings = GatewaySettings.DEFAULTS;
        Queue<Receipt> receiptQueue = new ConcurrentLinkedQueue<>();

        try (ClientContext context = cluster.openContext(directory.resolve("epochs.json"))) {
            Map<Long, PreparedInstruction> resent = new HashMap<>();
            journal.getInstructionsToResend()
                    .forEach((sequence, saved) -> resent.put(sequence, PreparedInstruction.decode(saved)));
            GatewayStart start = new GatewayStart(
                            journal.getLastOrdinal() + 1,
                            journal.getHighestSequence() + 1,
                            Map.of(),
                            journal.getSequencesToCancel())
                    .withResentInstructions(resent);
            Gateway gateway = Gateway.open(context, credentials, settings, start, receiptQueue::add);
            List<Submission> resumed = gateway.getResumedSubmissions();

            assertAllFinal(resumed);
            gateway.close();
        }
        assertThat(receiptQueue)
                .singleElement()
                .satisfies(receipt ->
                        assertThat(receipt.leaf().attributes().getRecipients()).containsExactly(2));
        assertThat(keyrings.openInstructions(2))
                .extracting(OpenedPayload::plaintext)
                .containsExactly(Bytes.wrap(payment));
    }

    @Test
    void readsTheOrder() throws IOException {
        assertAllFinal(List.of(cluster.openGateway(0).submit(Bytes.wrap(payment))));
        ClientConfig config = ClientConfig.read(cluster.writeConfig(directory, CallerRole.READER));
        ClientContext context = cluster.getContext();
        long nextPosition = 0;
        List<Bytes> payloads = new ArrayList<>();
        Settlement settlement = entry -> {
            isRunning = false;
            payloads.add(entry.payload());
        };

        try (EntryReader reader = EntryReader.open(context, config.readCredentials(CallerRole.READER), nextPosition)) {
            while (isRunning) {
                EntryBlock block = reader.readBlock(Duration.ofSeconds(1)); // null on timeout
                if (block != null) {
                    block.entries().stream()
                            .filter(entry -> entry.kind() == EntryKind.INSTRUCTION)
                            .forEach(settlement::apply);
                }
            }
        }

        assertThat(payloads).containsExactly(Bytes.wrap(payment));
    }

    private void submitAndCrash(boolean isFinalBeforeCrash) {
        cluster.getValidators()
                .forEach(validator -> validator.setBehavior(isFinalBeforeCrash ? Behavior.HONEST : Behavior.CENSOR));
        try (Gateway gateway = cluster.openGateway(0)) {
            PreparedInstruction prepared =
                    gateway.prepareInstruction(Instruction.createSealed(Bytes.wrap(payment), Set.of(2)));
            Submission submission = gateway.submit(prepared, sequence -> journal.save(sequence, prepared.encode()));

            waitUntil(() -> !isFinalBeforeCrash || submission.outcome().isDone());
        }
        cluster.getValidators().forEach(validator -> validator.setBehavior(Behavior.HONEST));
    }

    private void handleResult(Outcome outcome, Throwable failure) {
        if (failure == null) {
            result.complete(outcome);
        } else {
            result.completeExceptionally(failure);
        }
    }
}
