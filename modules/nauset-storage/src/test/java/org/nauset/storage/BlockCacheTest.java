package org.nauset.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class BlockCacheTest {
    @Test
    void blockAboveTheLimitIsLoadedOnceForAllOfItsPartsWhileOthersAreAppended() {
        TestLedger ledger = new TestLedger(1);
        BlockCache cache = new BlockCache(100);
        AtomicInteger loadCount = new AtomicInteger();

        for (long height = 2; height < 10; height++) {
            cache.addBlock(ledger.getBlock(height));
            assertThat(cache.loadBlock(1, () -> {
                        loadCount.incrementAndGet();
                        return ledger.getBlock(1);
                    }))
                    .isSameAs(ledger.getBlock(1));
        }

        assertThat(loadCount).hasValue(1);
        assertThat(cache.findBlock(8)).isNull();
        assertThat(cache.findBlock(9)).isSameAs(ledger.getBlock(9));
    }
}
