package org.nauset.consensus.sync;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nauset.consensus.message.PeerMessage;
import org.nauset.consensus.message.SnapshotRequest;
import org.nauset.protocol.block.BlockHeader;
import org.nauset.protocol.block.Checkpoint;
import org.nauset.protocol.block.Snapshot;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.Digest;

/** All times are simulated. The newest snapshot's height equals nowMillis. */
class SnapshotLeasesTest {
    private static final int CHUNK_COUNT = 4;
    private static final Bytes STATE = Bytes.wrap(new byte[CHUNK_COUNT * PeerMessage.SYNC_REPLY_BYTES]);
    private static final long TIMEOUT_MILLIS = 20;
    private static final long REFUSED = 0;

    private final SnapshotLeases leases = new SnapshotLeases(this::createSnapshot, TIMEOUT_MILLIS);
    private long nowMillis = 1;

    @Test
    void otherPeersNeitherEndADownloadNorRetainMoreThanTwoSnapshotsNorKeepAnOldOneOffered() {
        int peerCount = 22;
        Random random = new Random(1);
        int[] nextChunks = new int[peerCount];
        long[] heights = new long[peerCount];
        for (; nowMillis < 5000; nowMillis++) {
            // Each peer requests just before its lease expires. All but peer 0 also start again at random.
            for (int peer = 0; peer < peerCount; peer++) {
                if ((nowMillis + peer) % (TIMEOUT_MILLIS - 1) != 0) {
                    continue;
                }
                int chunkIndex = peer != 0 && random.nextInt(4) == 0 ? 0 : nextChunks[peer];
                long height = requestChunk(peer, chunkIndex);
                if (chunkIndex == 0) {
                    assertThat(height).isPositive().isGreaterThan(nowMillis - CHUNK_COUNT * TIMEOUT_MILLIS);
                    heights[peer] = height;
                } else {
                    assertThat(height).isEqualTo(heights[peer]);
                }
                nextChunks[peer] = (chunkIndex + 1) % CHUNK_COUNT;
            }
            assertThat(IntStream.range(0, peerCount)
                            .filter(peer -> nextChunks[peer] > 0)
                            .mapToLong(peer -> heights[peer])
                            .distinct())
                    .hasSizeLessThanOrEqualTo(2);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3, 1000})
    void repeatedOrSkippedChunkEndsTheLease(int chunkIndex) {
        requestChunk(0, 0);
        assertThat(requestChunk(0, 1)).isEqualTo(1);

        assertThat(requestChunk(0, chunkIndex)).isEqualTo(REFUSED);
        assertThat(requestChunk(0, 2)).isEqualTo(REFUSED);
    }

    @Test
    void expiredLeaseLetsTheNewestSnapshotBeOffered() {
        requestChunk(0, 0);
        nowMillis = 5;
        requestChunk(1, 0);
        nowMillis = TIMEOUT_MILLIS;
        assertThat(requestChunk(2, 0)).isEqualTo(5);

        nowMillis++;
        assertThat(requestChunk(2, 0)).isEqualTo(nowMillis);
        assertThat(requestChunk(0, 1)).isEqualTo(REFUSED);
    }

    /** Returns the height of the served snapshot, or REFUSED. */
    private long requestChunk(int peer, int chunkIndex) {
        leases.expireLeases(nowMillis);
        SnapshotRequest request = new SnapshotRequest(0, chunkIndex * PeerMessage.SYNC_REPLY_BYTES);
        Checkpoint checkpoint = leases.serveChunk(peer, request, nowMillis).checkpoint();
        return checkpoint == null ? REFUSED : checkpoint.header().height();
    }

    private Snapshot createSnapshot() {
        BlockHeader header = new BlockHeader(
                nowMillis, Digest.ZERO, 0, 0, 0, Digest.ZERO, Digest.ZERO, 0, Digest.ZERO, STATE.getLength());
        return new Snapshot(new Checkpoint(header, Bytes.wrap(new byte[Checkpoint.SIGNATURE_BYTES])), STATE);
    }
}
