package org.nauset.client.sealing;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.nauset.protocol.block.BlockHeader;
import org.nauset.protocol.encoding.Digest;

/** A lease of 20 s, which is confirmed at the local time 0 with the block time 1,000 s. */
final class DirectoryLeaseTest {
    private long nowSeconds;
    private final DirectoryLease lease =
            new DirectoryLease(() -> TimeUnit.SECONDS.toNanos(nowSeconds), Duration.ofSeconds(20));

    @BeforeEach
    void confirmLease() {
        assertThat(lease.isExpired()).isTrue();
        lease.recordConfirmation(createHeader(1000), 0);
    }

    @Test
    void currentBlocksKeepItValid() {
        for (nowSeconds = 15; nowSeconds < 300; nowSeconds += 15) {
            lease.recordBlock(createHeader(1000 + nowSeconds));
        }
        assertThat(lease.isExpired()).isFalse();
    }

    @Test
    void slowlyReleasedBlocksExtendItOnlyByTheirBlockTime() {
        nowSeconds = 15;
        lease.recordBlock(createHeader(1001));
        nowSeconds = 20;
        assertThat(lease.isExpired()).isFalse();
        nowSeconds = 21;
        assertThat(lease.isExpired()).isTrue();
    }

    @Test
    void aJumpOfBlockTimeGivesNoCreditAndEndsNoExpiry() {
        nowSeconds = 5;
        lease.recordBlock(createHeader(2000));
        nowSeconds = 25;
        lease.recordBlock(createHeader(2020));
        assertThat(lease.isExpired()).isTrue();
    }

    private static BlockHeader createHeader(long timeSeconds) {
        return new BlockHeader(1, Digest.ZERO, 0, 0, 0, Digest.ZERO, Digest.ZERO, 1000 * timeSeconds, Digest.ZERO, 0);
    }
}
