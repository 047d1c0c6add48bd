package org.nauset.consensus.sync;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.nauset.consensus.message.BlockReply;
import org.nauset.consensus.message.BlockRequest;
import org.nauset.consensus.message.PeerMessage;
import org.nauset.consensus.message.SnapshotRequest;
import org.nauset.consensus.port.BlockArchive;
import org.nauset.consensus.port.BlockListener;
import org.nauset.consensus.port.Clock;
import org.nauset.consensus.port.CorePorts;
import org.nauset.consensus.port.EnvelopeQueue;
import org.nauset.consensus.port.ParentOverride;
import org.nauset.consensus.port.PeerNetwork;
import org.nauset.consensus.port.TaskRunner;
import org.nauset.consensus.port.TaskRunner.Priority;
import org.nauset.consensus.port.ValidatorStore;
import org.nauset.protocol.block.BlockHeader;
import org.nauset.protocol.block.CertifiedBlock;
import org.nauset.protocol.block.Checkpoint;
import org.nauset.protocol.block.Entry;
import org.nauset.protocol.block.Snapshot;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.encoding.SampleValues;
import org.nauset.protocol.envelope.EntryKind;

/** All times are simulated. */
class SyncServerTest implements TaskRunner {
    private static final Bytes PAYLOAD = Bytes.wrap(new byte[32 << 10]);
    private static final int ENTRY_COUNT = 2048;
    private static final int HONEST_PEER = 0;
    private static final long SNAPSHOT_INTERVAL_MILLIS = 3000;

    private final Queue<Runnable> completions = new ArrayDeque<>();
    private final Map<Integer, PeerMessage> repliesByPeer = new HashMap<>();
    private long nowMillis;

    @Override
    public <T> void runTask(Priority priority, Supplier<T> task, Consumer<T> onResult) {
        completions.add(() -> onResult.accept(task.get()));
    }

    /** A download starts again at the first entry after a timeout, so one late part would prevent it for ever. */
    @ParameterizedTest
    @CsvSource({"64, 0", "64, 21", "150, 49"})
    void answersEveryPartOfALargeBlockWithinTheRequestersTimeout(int validatorCount, int flooderCount) {
        SyncServer server = new SyncServer(validatorCount, createPorts(createLargeBlock()));
        // The remainder of the timeout is for the transfer.
        long maxWaitMillis = SyncServer.computeMaxWaitMillis(validatorCount, (validatorCount - 1) / 3) + 100;

        for (int entryIndex = 0; entryIndex < ENTRY_COUNT; ) {
            server.handleBlockRequest(HONEST_PEER, new BlockRequest(0, 1, entryIndex, 1));
            long deadlineMillis = nowMillis + maxWaitMillis;
            for (; !repliesByPeer.containsKey(HONEST_PEER) && nowMillis < deadlineMillis; nowMillis++) {
                IntStream.rangeClosed(1, flooderCount)
                        .forEach(peer -> server.handleBlockRequest(peer, new BlockRequest(0, 1, 0, 1)));
                server.serveRequests();
                while (!completions.isEmpty()) {
                    completions.remove().run();
                }
            }
            assertThat(repliesByPeer.keySet()).as("entryIndex=%d", entryIndex).contains(HONEST_PEER);
            entryIndex += ((BlockReply) repliesByPeer.remove(HONEST_PEER))
                    .parts()
                    .getFirst()
                    .entries()
                    .size();
        }
    }

    @Test
    void servesASnapshotOfFourChunksBeforeTheNextIsTaken() {
        assertThat(measureSnapshotDownloadMillis(0)).isLessThan(SNAPSHOT_INTERVAL_MILLIS);
    }

    /** An older snapshot leaves the requester to catch up by blocks, of which it gets the same share: less than the standard load. */
    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void servesASnapshotOfFourChunksBesideFaultyRequestersBeforeTheNextIsTaken() {
        assertThat(measureSnapshotDownloadMillis(21)).isLessThan(SNAPSHOT_INTERVAL_MILLIS);
    }

    /** Among 64 validators, of which flooderCount keep requesting the first chunk. */
    private long measureSnapshotDownloadMillis(int flooderCount) {
        Snapshot snapshot = new Snapshot(
                new SampleValues(1).createCheckpoint(), Bytes.wrap(new byte[4 * PeerMessage.SYNC_REPLY_BYTES]));
        SyncServer server = new SyncServer(64, createPorts(snapshot));
        Runnable runMillisecond = () -> {
            IntStream.rangeClosed(1, flooderCount)
                    .forEach(peer -> server.handleSnapshotRequest(peer, new SnapshotRequest(0, 0), Long.MAX_VALUE));
            server.serveRequests();
            while (!completions.isEmpty()) {
                completions.remove().run();
            }
            nowMillis++;
        };
        // The flood has used up the initial budget.
        while (nowMillis < 10_000) {
            runMillisecond.run();
        }
        long startMillis = nowMillis;
        for (int offset = 0; offset < snapshot.state().getLength(); offset += PeerMessage.SYNC_REPLY_BYTES) {
            server.handleSnapshotRequest(HONEST_PEER, new SnapshotRequest(0, offset), Long.MAX_VALUE);
            while (repliesByPeer.remove(HONEST_PEER) == null) {
                runMillisecond.run();
            }
        }
        return nowMillis - startMillis;
    }

    @Test
    void burstsOfManyPeersDoNotAddUp() {
        SyncServer server = new SyncServer(150, createPorts(createLargeBlock()));
        IntStream.range(64, 150).forEach(peer -> server.handleBlockRequest(peer, new BlockRequest(0, 1, 0, 1)));

        for (; nowMillis < 1000; nowMillis++) {
            server.serveRequests();
            while (!completions.isEmpty()) {
                completions.remove().run();
            }
        }

        // Twice the rate of 16 MiB/s, in replies of 2 MiB, and one burst.
        assertThat(repliesByPeer).hasSizeBetween(16, 19);
    }

    /** 64 MiB. The server reads only the sizes from its header. */
    private static CertifiedBlock createLargeBlock() {
        CertifiedBlock sample = new SampleValues(1).createBlock(1);
        List<Entry> entries = LongStream.range(0, ENTRY_COUNT)
                .mapToObj(index -> new Entry(index, EntryKind.INSTRUCTION, 0, Digest.ZERO, index, index, PAYLOAD))
                .toList();
        long payloadBytes = (long) ENTRY_COUNT * PAYLOAD.getLength();
        BlockHeader header = new BlockHeader(
                1, Digest.ZERO, 0, ENTRY_COUNT, payloadBytes, Digest.ZERO, Digest.ZERO, 0, Digest.ZERO, 0);
        return new CertifiedBlock(
                new Checkpoint(header, sample.checkpoint().signature()), List.of(), entries, sample.tree());
    }

    /** @param content the block or snapshot that every read returns */
    private CorePorts createPorts(Object content) {
        BlockArchive archive = createStub(BlockArchive.class, _ -> content);
        return new CorePorts(
                createStub(Clock.class, _ -> nowMillis),
                this,
                createStub(
                        PeerNetwork.class,
                        arguments -> repliesByPeer.put((Integer) arguments[0], (PeerMessage) arguments[1])),
                createStub(ValidatorStore.class, _ -> archive),
                createStub(EnvelopeQueue.class, _ -> null),
                createStub(BlockListener.class, _ -> null),
                createStub(ParentOverride.class, _ -> null));
    }

    /** The server calls at most one method of each port. */
    private static <T> T createStub(Class<T> type, Function<Object[], @Nullable Object> handler) {
        return Reflection.newProxy(type, (_, _, arguments) -> handler.apply(arguments));
    }
}
