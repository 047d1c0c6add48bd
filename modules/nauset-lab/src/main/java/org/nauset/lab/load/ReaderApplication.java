package org.nauset.lab.load;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.nauset.client.ClientContext;
import org.nauset.client.ClientException;
import org.nauset.client.Credentials;
import org.nauset.client.reader.EntryBlock;
import org.nauset.client.reader.EntryReader;
import org.nauset.lab.cluster.PreparedCluster;
import org.nauset.lab.history.EntryHashes;
import org.nauset.lab.history.OrderDigest;
import org.nauset.lab.history.ReaderHistory;
import org.nauset.lab.history.ViolationLog;
import org.nauset.lab.recording.OrderRecord;
import org.nauset.protocol.api.CallerRole;
import org.nauset.protocol.block.Entry;
import org.nauset.protocol.genesis.DealtCluster;
import org.nauset.simulator.scenario.Reader;
import org.nauset.simulator.scenario.Scenario;

/** One settlement system: it reads the order from position 0, and records when each block arrives. */
final class ReaderApplication {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
    /** Blocks are hashed on other threads, so that the check does not lower the measured read rate. */
    private static final int MAX_UNHASHED_BLOCK_COUNT = 32;

    private final int readerIndex;
    private final Reader settings;
    private final long startMicros;
    private final Credentials credentials;
    private final GatewayApplication.Environment environment;
    private final ViolationLog violations = new ViolationLog();
    private final List<Integer> entryCounts = new ArrayList<>();
    private final List<CompletableFuture<Long>> hashes = new ArrayList<>();
    private final List<Long> arrivalMillis = new ArrayList<>();
    private final AtomicLong nextPosition = new AtomicLong();
    private volatile boolean isStopped;

    ReaderApplication(
            GatewayApplication.Environment environment, Scenario scenario, DealtCluster cluster, int readerIndex) {
        this.environment = environment;
        this.readerIndex = readerIndex;
        settings = scenario.listReaders().get(readerIndex);
        startMicros = LoadRecorder.toMicros(scenario.load().warmupSeconds() + settings.atSeconds());
        credentials = Credentials.create(
                CallerRole.READER,
                scenario.computeReaderMembers().get(readerIndex),
                PreparedCluster.deriveReaderSeed(cluster.getReaderSeed(), readerIndex));
    }

    /**
     * Returns after {@link #stopReading}, or after an error of the client library, which is a violation.
     *
     * @param orderRecord null unless the run is recorded; this method closes it
     */
    ReaderHistory readOrder(@Nullable OrderRecord orderRecord) {
        environment.clock().sleepUntil(startMicros);
        try (orderRecord;
                ClientContext context = environment.contexts().openReaderContext(settings.validators());
                EntryReader reader = settings.validators().size() == 1
                        ? EntryReader.openPinned(
                                context, credentials, 0, settings.validators().getFirst())
                        : EntryReader.open(context, credentials, 0)) {
            while (!isStopped) {
                EntryBlock block = reader.readBlock(POLL_INTERVAL);
                if (block != null) {
                    recordBlock(block, orderRecord);
                }
            }
            if (orderRecord != null) {
                orderRecord.writeTime(environment.clock().getMicros());
            }
        } catch (ClientException exception) {
            violations.addViolation("reader=%d failed at position=%d: %s", readerIndex, nextPosition.get(), exception);
        } finally {
            isStopped = true;
        }
        return new ReaderHistory(
                readerIndex,
                environment.clock().getMicros() / 1000,
                new OrderDigest.Segment(
                        0,
                        entryCounts,
                        hashes.stream().map(CompletableFuture::join).toList()),
                arrivalMillis,
                violations.getViolations());
    }

    int getIndex() {
        return readerIndex;
    }

    boolean isReadingBefore(long endPosition) {
        return !isStopped && nextPosition.get() < endPosition;
    }

    void stopReading() {
        isStopped = true;
    }

    private void recordBlock(EntryBlock block, @Nullable OrderRecord orderRecord) {
        long nowMicros = environment.clock().getMicros();
        arrivalMillis.add(nowMicros / 1000);
        if (orderRecord != null) {
            orderRecord.writeTime(nowMicros);
            orderRecord.writeBlock(block);
        }
        List<Entry> entries = block.entries();
        long expectedPosition = nextPosition.getAndAdd(entries.size());
        if (entries.getFirst().position() != expectedPosition) {
            violations.addViolation(
                    "reader=%d received position=%d; expected %d",
                    readerIndex, entries.getFirst().position(), expectedPosition);
        }
        if (hashes.size() >= MAX_UNHASHED_BLOCK_COUNT) {
            hashes.get(hashes.size() - MAX_UNHASHED_BLOCK_COUNT).join();
        }
        entryCounts.add(entries.size());
        hashes.add(CompletableFuture.supplyAsync(() -> entries.stream()
                .mapToLong(entry -> EntryHashes.computeHash(entry.computeLeaf()))
                .sum()));
    }
}
