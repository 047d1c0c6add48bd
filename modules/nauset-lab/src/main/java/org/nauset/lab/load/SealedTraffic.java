package org.nauset.lab.load;

import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import org.nauset.admin.CommandException;
import org.nauset.client.Credentials;
import org.nauset.client.sealing.Instruction;
import org.nauset.client.sealing.KeyDirectoryClient;
import org.nauset.lab.history.EntryHashes;
import org.nauset.lab.history.InboxHistory;
import org.nauset.lab.history.OrderReader;
import org.nauset.protocol.block.Receipt;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.genesis.DealtCluster;
import org.nauset.simulator.scenario.Scenario;

/** One shard's part of a sealed load: the recipients of its instructions, and its members' keys and inboxes. Thread-safe. */
final class SealedTraffic {
    /** Every shard waits for the keys of the others, whose processes may start later. */
    private static final Duration PUBLICATION_TIMEOUT = Duration.ofMinutes(2);

    private final Scenario scenario;
    private final KeyDirectoryClient directoryClient;
    private final Credentials readerCredentials;
    private final List<InboxApplication> inboxes;
    private final Map<Integer, Map<Long, Long>> sentHashes = new ConcurrentHashMap<>();
    private final AtomicLong lastReceiptUnixMillis = new AtomicLong();
    private List<CompletableFuture<InboxHistory.Inbox>> results = List.of();

    SealedTraffic(Scenario scenario, LoadPlan plan, DealtCluster cluster, ClientContexts contexts, LoadClock clock) {
        this.scenario = scenario;
        directoryClient = contexts.getGatewayContext().getKeyDirectoryClient();
        readerCredentials = OrderReader.createCredentials(cluster);
        inboxes = plan.getInboxMembers().stream()
                .map(memberIndex -> new InboxApplication(cluster, contexts, clock, memberIndex))
                .toList();
    }

    /** Publishes the keys of the shard's members, and returns when those of all members are final. */
    void publishKeys() {
        try (var executor = Executors.newVirtualThreadPerTaskExecutor()) {
            inboxes.stream()
                    .map(inbox -> CompletableFuture.runAsync(() -> inbox.publishKey(PUBLICATION_TIMEOUT), executor))
                    .toList()
                    .forEach(CompletableFuture::join);
        }
        Instant deadline = Instant.now().plus(PUBLICATION_TIMEOUT);
        // Each fetch waits for the next block.
        while (directoryClient.fetchConfirmedDirectory(readerCredentials).join().getVersion()
                < scenario.validatorCount()) {
            if (Instant.now().isAfter(deadline)) {
                throw new CommandException("only keyCount=%s members have published a key; expected %s"
                        .formatted(directoryClient.getDirectory().getVersion(), scenario.validatorCount()));
            }
        }
    }

    Instruction createInstruction(int gatewayIndex, int memberIndex, long arrivalIndex, Bytes plaintext) {
        return Instruction.createSealed(
                plaintext,
                Set.of(SeededStreams.drawRecipient(
                        scenario.seed(), gatewayIndex, arrivalIndex, memberIndex, scenario.validatorCount())));
    }

    /** The recipient comes from what the application submitted, not from the receipt. */
    void recordReceipt(Instruction instruction, Receipt receipt) {
        long unixMillis = receipt.checkpoint().header().timestampMillis();
        lastReceiptUnixMillis.accumulateAndGet(unixMillis, Math::max);
        long hash = EntryHashes.computeDeliveryHash(receipt.leaf(), instruction.payload());
        for (int recipientIndex : instruction.recipients()) {
            sentHashes
                    .computeIfAbsent(recipientIndex, _ -> new ConcurrentHashMap<>())
                    .merge(unixMillis / 1000, hash, Long::sum);
        }
    }

    void startReaders(Executor executor) {
        results = inboxes.stream()
                .map(inbox -> CompletableFuture.supplyAsync(inbox::readInbox, executor))
                .toList();
    }

    /** The margin covers the receipts of other shards, and the rest of the last second. */
    boolean isDrained() {
        Instant endTime = Instant.ofEpochMilli(lastReceiptUnixMillis.get()).plusSeconds(2);
        return inboxes.stream().noneMatch(inbox -> inbox.isReadingBefore(endTime));
    }

    InboxHistory stopReaders() {
        inboxes.forEach(InboxApplication::stopReading);
        return new InboxHistory(
                sentHashes, results.stream().map(CompletableFuture::join).toList());
    }
}
