package org.nauset.client.internal.query;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.nauset.client.fake.FakeCluster;

class SharedEndQueryTest {
    private final SharedEndQuery queries = new SharedEndQuery();
    private final CompletableFuture<Long> firstHeight = new CompletableFuture<>();

    @AfterEach
    void endQueries() {
        firstHeight.complete(0L);
        queries.close();
    }

    @Test
    void answersEveryCallAlthoughTheFirstQueryDoesNotEnd() {
        CompletableFuture<Long> firstResult = queries.findEndHeight(firstHeight::join);
        CompletableFuture<Long> secondResult = queries.findEndHeight(() -> 7);

        assertThat(secondResult).succeedsWithin(FakeCluster.TIMEOUT).isEqualTo(7L);
        assertThat(firstResult).succeedsWithin(FakeCluster.TIMEOUT).isEqualTo(7L);
    }

    @Test
    void sharesOnlyTheResultOfAQueryThatBeganAfterTheCall() {
        CompletableFuture<Long> secondHeight = new CompletableFuture<>();
        CompletableFuture<Long> firstResult;
        CompletableFuture<Long> secondResult;
        CompletableFuture<Long> thirdResult;
        // The monitor keeps the second query from starting between these calls.
        synchronized (queries) {
            firstResult = queries.findEndHeight(firstHeight::join);
            secondResult = queries.findEndHeight(secondHeight::join);
            thirdResult = queries.findEndHeight(() -> new CompletableFuture<Long>().join());
        }

        firstHeight.complete(1L);
        assertThat(firstResult).succeedsWithin(FakeCluster.TIMEOUT).isEqualTo(1L);
        secondHeight.complete(2L);

        assertThat(secondResult).succeedsWithin(FakeCluster.TIMEOUT).isEqualTo(2L);
        assertThat(thirdResult).succeedsWithin(FakeCluster.TIMEOUT).isEqualTo(2L);
    }

    @Test
    void failsOnlyTheCallWhoseQueryHasFailed() {
        CompletableFuture<Long> firstResult = queries.findEndHeight(firstHeight::join);
        firstHeight.completeExceptionally(new IllegalStateException("test"));
        assertThat(firstResult)
                .failsWithin(FakeCluster.TIMEOUT)
                .withThrowableThat()
                .withMessageContaining("test");

        assertThat(queries.findEndHeight(() -> 7))
                .succeedsWithin(FakeCluster.TIMEOUT)
                .isEqualTo(7L);
    }
}
