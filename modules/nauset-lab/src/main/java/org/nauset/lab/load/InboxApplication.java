package org.nauset.lab.load;

import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.nauset.client.ClientContext;
import org.nauset.client.ClientException;
import org.nauset.client.Credentials;
import org.nauset.client.inbox.InboxBlock;
import org.nauset.client.inbox.InboxEntry;
import org.nauset.client.inbox.InboxReader;
import org.nauset.client.sealing.KeyPublisher;
import org.nauset.lab.cluster.PreparedCluster;
import org.nauset.lab.history.EntryHashes;
import org.nauset.lab.history.InboxHistory;
import org.nauset.lab.history.ViolationLog;
import org.nauset.lab.process.Directories;
import org.nauset.protocol.api.CallerRole;
import org.nauset.protocol.block.BlockHeader;
import org.nauset.protocol.genesis.DealtCluster;
import org.nauset.protocol.sealing.Keyring;
import org.nauset.protocol.sealing.PayloadStatus;

/** The receiving side of one member: it publishes a key, opens its inbox from ordinal 0, and records when each block arrives. */
final class InboxApplication {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

    private final DealtCluster cluster;
    private final ClientContexts contexts;
    private final LoadClock clock;
    private final int memberIndex;
    private final Path keyringDirectory;
    private final ViolationLog violations = new ViolationLog();
    private final Map<Long, Long> hashes = new HashMap<>();
    private final Map<Long, Long> arrivalMillis = new HashMap<>();
    private long entryCount;
    private long entryBytes;
    private volatile Instant watermark = Instant.EPOCH;
    private volatile boolean isStopped;

    InboxApplication(DealtCluster cluster, ClientContexts contexts, LoadClock clock, int memberIndex) {
        this.cluster = cluster;
        this.contexts = contexts;
        this.clock = clock;
        this.memberIndex = memberIndex;
        try {
            keyringDirectory = Files.createTempDirectory("nauset-lab-keyring-");
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    void publishKey(Duration timeout) {
        Credentials credentials = Credentials.create(
                CallerRole.MEMBER,
                memberIndex,
                cluster.memberSecrets().get(memberIndex).memberSeed().toByteArray());
        new KeyPublisher(contexts.getGatewayContext(), credentials)
                .publishKey(Keyring.open(keyringDirectory), false, timeout);
    }

    /** Returns after {@link #stopReading}, or after an error of the client library, which is a violation. Deletes the keyring. */
    InboxHistory.Inbox readInbox() {
        Credentials credentials = Credentials.create(
                CallerRole.READER,
                memberIndex,
                PreparedCluster.deriveInboxReaderSeed(cluster.getReaderSeed(), memberIndex));
        long receivedBytes = 0;
        try (Closeable _ = () -> Directories.deleteTree(keyringDirectory);
                ClientContext context = contexts.openReaderContext(List.of());
                InboxReader reader = InboxReader.open(context, credentials, Keyring.open(keyringDirectory), 0)) {
            while (!isStopped) {
                InboxBlock block = reader.readBlock(POLL_INTERVAL);
                if (block != null) {
                    recordBlock(block);
                }
                watermark = reader.getWatermark();
            }
            receivedBytes = reader.getStatistics().receivedBytes();
        } catch (ClientException | IOException exception) {
            violations.addViolation(
                    "the inbox of member=%d failed at ordinal=%d: %s", memberIndex, entryCount, exception);
        } finally {
            isStopped = true;
        }
        return new InboxHistory.Inbox(
                memberIndex,
                entryCount,
                entryBytes,
                receivedBytes,
                watermark.toEpochMilli(),
                hashes,
                arrivalMillis,
                violations.getViolations());
    }

    boolean isReadingBefore(Instant time) {
        return !isStopped && watermark.isBefore(time);
    }

    void stopReading() {
        isStopped = true;
    }

    private void recordBlock(InboxBlock block) {
        BlockHeader header = block.checkpoint().header();
        arrivalMillis.put(header.getEndPosition(), clock.getMicros() / 1000);
        if (!block.entries().isEmpty() && header.timestampMillis() < watermark.toEpochMilli()) {
            violations.addViolation(
                    "the inbox of member=%d has ordinal=%d dated before watermark=%s",
                    memberIndex, entryCount, watermark);
        }
        for (InboxEntry entry : block.entries()) {
            if (entry.ordinal() != entryCount || entry.status() != PayloadStatus.VALID) {
                violations.addViolation(
                        "the inbox of member=%d has ordinal=%d with status=%s; expected ordinal=%d and VALID",
                        memberIndex, entry.ordinal(), entry.status(), entryCount);
            }
            entryCount++;
            entryBytes += entry.entry().getEncodedBytes();
            hashes.merge(
                    header.timestampMillis() / 1000,
                    EntryHashes.computeDeliveryHash(entry.entry().computeLeaf(), entry.plaintext()),
                    Long::sum);
        }
    }
}
