package org.nauset.http.reader;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.nauset.http.reader.ScriptedStreams.IDLE_WATERMARK_MILLIS;
import static org.nauset.http.reader.ScriptedStreams.computeTimestamp;
import static org.nauset.protocol.Polling.waitUntil;

import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.nauset.client.ClientException;
import org.nauset.client.line.StreamKind;
import org.nauset.http.server.HttpRefusalException;
import org.nauset.protocol.file.JsonDocuments;
import org.nauset.protocol.grpc.ErrorCode;

@Timeout(120)
class FeedPoolTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(60);

    private final ScriptedStreams streams = new ScriptedStreams();
    private final ExecutorService consumers = Executors.newVirtualThreadPerTaskExecutor();
    private FeedPool pool = createPool(new FeedLimits(2, TIMEOUT, TIMEOUT, TIMEOUT, Duration.ZERO));

    @AfterEach
    void closePool() {
        pool.close();
        consumers.close();
        waitUntil("every stream is closed", TIMEOUT, () -> streams.openCount.get() == 0);
    }

    @Test
    void watermarkOfAShortenedPageDoesNotPassTheLinesThatItOmits() throws Exception {
        streams.endCursor = 30;
        assertThat(readUntil(0, 30)).isEqualTo(listRange(0, 30));
        assertThat(readPage(30, 1).watermarkMillis()).isEqualTo(IDLE_WATERMARK_MILLIS);

        Page page = readPage(12, 3);

        assertThat(listCursors(page)).containsExactly(12L, 13L, 14L);
        assertThat(page.nextCursor()).isEqualTo(15);
        assertThat(page.watermarkMillis()).isEqualTo(computeTimestamp(15));
        assertThat(pool.getOpenedCount()).isEqualTo(1);
    }

    @Test
    void firstPageOfANewStreamHasMoreThanItsFirstBlock() throws Exception {
        streams.endCursor = 95;
        assertThat(listCursors(readPage(0, 1000))).isEqualTo(listRange(0, 95));
    }

    @Test
    void waitingConsumersShareOneStreamAndGetANewLine() throws Exception {
        assertThat(readPage(0, 1).lines()).isEmpty();
        List<Future<Page>> pages = new ArrayList<>();
        for (long cursor = 0; cursor < 20; cursor++) {
            pages.add(startLongPoll(cursor));
        }
        streams.endCursor = 20;

        for (int cursor = 0; cursor < 20; cursor++) {
            assertThat(listCursors(pages.get(cursor).get())).containsExactly((long) cursor);
        }
        assertThat(pool.getOpenedCount()).isEqualTo(1);
    }

    @Test
    void moreConsumersThanStreamsEachGetEveryLineOnce() throws Exception {
        streams.endCursor = 1_000_000;
        streams.payload = "x".repeat(20_000);
        List<Future<List<Long>>> results = new ArrayList<>();
        for (int index = 0; index < 6; index++) {
            long fromCursor = index * 100_003L;
            results.add(consumers.submit(() -> readUntil(fromCursor, fromCursor + 100)));
        }

        for (int index = 0; index < 6; index++) {
            assertThat(results.get(index).get()).isEqualTo(listRange(index * 100_003L, index * 100_003L + 100));
        }
        assertThat(pool.getFeedCount()).isEqualTo(2);
    }

    @Test
    void memoryAndPagesStayBoundedAndAnEvictedLineIsReadAgain() throws Exception {
        streams.endCursor = 1_000_000;
        streams.payload = "x".repeat(20_000);
        long blockBytes = 21_000L * ScriptedStreams.BLOCK_LINE_COUNT;
        long cursor = 0;
        while (cursor < 3000) {
            Page page = readPage(cursor, 10_000);
            cursor = page.nextCursor();
            assertThat(page.computeMaxSizeBytes()).isLessThan(Page.MAX_BYTES + 25_000);
            assertThat(pool.getSizeBytes()).isLessThan(LineWindow.MAX_BYTES + blockBytes);
        }
        assertThat(streams.readLineCount.get()).isLessThan(cursor + 500);

        assertThat(listCursors(readPage(0, 1))).containsExactly(0L);
        assertThat(pool.getOpenedCount()).isEqualTo(2);
    }

    @Test
    void cursorAndWatermarkStopAtAnUndecidedLineUnlessTheConsumerSkipsIt() throws Exception {
        streams.endCursor = 30;
        streams.undecidedCursors.addAll(Set.of(12L, 13L));
        readUntil(0, 12);
        waitUntil("the feed has all lines", TIMEOUT, () -> streams.readLineCount.get() == 30);

        Page page = readPage(11, 100);
        assertThat(listCursors(page)).containsExactly(11L, 12L, 13L);
        assertThat(page.nextCursor()).isEqualTo(12);
        assertThat(page.watermarkMillis()).isEqualTo(computeTimestamp(12));
        assertThat(readPage(12, 100).nextCursor()).isEqualTo(12);

        assertThat(readUntil(14, 30)).isEqualTo(listRange(14, 30));
        assertThat(readPage(30, 1).watermarkMillis()).isEqualTo(IDLE_WATERMARK_MILLIS);
    }

    @Test
    void longPollAtAnUndecidedLineReturnsOnceItsKeyIsInstalled() throws Exception {
        pool = createPool(new FeedLimits(2, TIMEOUT, TIMEOUT, Duration.ofMillis(50), TIMEOUT));
        streams.endCursor = 1;
        streams.undecidedCursors.add(0L);
        Future<Page> page = startLongPoll(0);
        waitUntil("the line has been read again", TIMEOUT, () -> streams.readLineCount.get() > 3);
        assertThat(page).isNotDone();

        streams.undecidedCursors.clear();

        assertThat(page.get().nextCursor()).isEqualTo(1);
    }

    @Test
    void pageThatStartsEarlierOmitsALineWhoseKeyMayHaveBeenInstalled() throws Exception {
        pool = createPool(new FeedLimits(2, TIMEOUT, TIMEOUT, Duration.ZERO, TIMEOUT));
        streams.endCursor = 14;
        streams.undecidedCursors.add(12L);
        readPage(10, 1);
        streams.undecidedCursors.clear();

        assertThat(listCursors(readPage(10, 100))).containsExactly(10L, 11L);
        assertThat(readPage(12, 100).nextCursor()).isEqualTo(14);
    }

    @Test
    void streamWithoutProgressGivesItsCauseInPlaceOfAnEmptyPage() {
        pool = createPool(new FeedLimits(2, Duration.ofMillis(20), TIMEOUT, TIMEOUT, TIMEOUT));
        streams.lastError = new ClientException(ErrorCode.UNAVAILABLE, "connection refused");
        waitUntil("the refusal has the cause", TIMEOUT, () -> readRefusal(0).contains("connection refused"));
    }

    @Test
    void streamWhoseNextLineIsPrunedDoesNotRefuseAHigherCursor() throws Exception {
        assertThat(readPage(0, 1).lines()).isEmpty();
        streams.firstRetainedCursor = 20;
        streams.endCursor = 30;
        assertThatThrownBy(() -> startLongPoll(0).get()).hasMessageContaining("cannot read ordinal=0: PRUNED");

        assertThat(listCursors(readPage(20, 1))).containsExactly(20L);
    }

    @Test
    void endThatAnEarlierStreamHasFoundDoesNotRefuseALaterRequest() throws Exception {
        long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
        long earlierNanos = System.nanoTime();
        streams.thrownError = new ClientException(ErrorCode.NOT_FOUND, "beyond the end");
        try (Feed feed = new Feed(StreamKind.INBOX, streams::openStream, 5, FeedLimits.DEFAULTS)) {
            assertThatThrownBy(() -> feed.readPage(5, 1, earlierNanos, deadlineNanos))
                    .hasMessageContaining("beyond the end");
            assertThat(feed.readPage(5, 1, System.nanoTime(), deadlineNanos)).isNull();
            assertThat(feed.isClosed()).isTrue();
        }
    }

    @Test
    void onlyTheLastUsedStreamStaysOpenForLong() throws Exception {
        pool = createPool(new FeedLimits(8, TIMEOUT, TIMEOUT, TIMEOUT, Duration.ofHours(1)));
        streams.endCursor = 3;
        for (long cursor = 2; cursor >= 0; cursor--) {
            readPage(cursor, 1);
        }

        pool.closeIdleFeeds(System.nanoTime() + Duration.ofSeconds(3).toNanos());

        assertThat(pool.getFeedCount()).isOne();
        readPage(0, 1);
        assertThat(pool.getOpenedCount()).isEqualTo(3);
    }

    @Test
    void failureOfTheProcessIsReportedAndTheNextRequestOpensAStream() throws Exception {
        streams.thrownError = new IllegalStateException("broken");
        assertThat(readRefusal(0)).contains("broken");
        waitUntil("the stream is closed", TIMEOUT, () -> {
            pool.closeIdleFeeds(System.nanoTime());
            return streams.openCount.get() == 0;
        });

        streams.thrownError = null;
        streams.endCursor = 1;

        assertThat(listCursors(readPage(0, 1))).containsExactly(0L);
    }

    @Test
    void requestIsRefusedWhileLongPollsHoldEveryStream() throws Exception {
        pool = createPool(new FeedLimits(1, Duration.ofMillis(20), TIMEOUT, TIMEOUT, Duration.ZERO));
        Future<Page> page = startLongPoll(1_000_000);
        waitUntil("the stream is open", TIMEOUT, () -> pool.getFeedCount() == 1);
        pool.closeIdleFeeds(System.nanoTime());

        assertThatThrownBy(() -> readPage(0, 1)).hasMessageContaining("all stream_count=1 streams");
        streams.endCursor = 1_000_001;
        assertThat(listCursors(page.get())).containsExactly(1_000_000L);
        pool.closeIdleFeeds(System.nanoTime());
        assertThat(pool.getFeedCount()).isZero();
    }

    @Test
    void streamWhoseKeyHasNoFreeConnectionIsReportedAsBusy() {
        pool = createPool(new FeedLimits(2, Duration.ofMillis(20), TIMEOUT, TIMEOUT, TIMEOUT));
        streams.thrownError = new ClientException(ErrorCode.OVERLOADED, "connectionCount=32");
        waitUntil("the refusal has the cause", TIMEOUT, () -> readRefusal(0).contains("connectionCount=32"));

        assertThatThrownBy(() -> readPage(0, 1)).hasFieldOrPropertyWithValue("statusCode", 429);
    }

    @Test
    void smallHeapHasFewerStreams() {
        assertThat(FeedLimits.createForHeap(4L << 30).maxFeedCount()).isEqualTo(8);
        assertThat(FeedLimits.createForHeap(2560L << 20).maxFeedCount()).isEqualTo(5);
    }

    private FeedPool createPool(FeedLimits limits) {
        return new FeedPool(StreamKind.INBOX, streams::openStream, limits);
    }

    private Future<Page> startLongPoll(long cursor) {
        return consumers.submit(() -> pool.readPage(cursor, 1, System.nanoTime() + TIMEOUT.toNanos()));
    }

    private Page readPage(long cursor, int maxLineCount) throws HttpRefusalException, InterruptedException {
        return pool.readPage(cursor, maxLineCount, System.nanoTime());
    }

    private String readRefusal(long cursor) {
        try {
            throw new AssertionError("expected a refusal, but got " + readPage(cursor, 1));
        } catch (HttpRefusalException | InterruptedException exception) {
            return exception.getMessage();
        }
    }

    private List<Long> readUntil(long fromCursor, long endCursor) throws HttpRefusalException, InterruptedException {
        List<Long> cursors = new ArrayList<>();
        for (long cursor = fromCursor; cursor < endCursor; ) {
            Page page = readPage(cursor, (int) Math.min(25, endCursor - cursor));
            cursors.addAll(listCursors(page));
            cursor = page.nextCursor();
        }
        return cursors;
    }

    private static List<Long> listRange(long fromCursor, long endCursor) {
        return LongStream.range(fromCursor, endCursor).boxed().toList();
    }

    private static List<Long> listCursors(Page page) {
        return page.lines().stream()
                .map(line -> JsonDocuments.parseFields(new String(line.json().toByteArray(), StandardCharsets.UTF_8)))
                .map(fields -> ((Number) fields.get("ordinal")).longValue())
                .toList();
    }
}
