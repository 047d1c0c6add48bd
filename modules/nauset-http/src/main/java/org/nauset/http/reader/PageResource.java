package org.nauset.http.reader;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import org.eclipse.jetty.http.HttpStatus;
import org.eclipse.jetty.server.Request;
import org.nauset.client.line.StreamKind;
import org.nauset.http.server.HttpRefusalException;
import org.nauset.http.server.HttpReply;
import org.nauset.http.server.HttpService;
import org.nauset.http.server.QueryParameters;
import org.nauset.metrics.MetricRegistry;
import org.nauset.protocol.encoding.ByteReader;

/** {@code /v1/entries} or {@code /v1/inbox}. Thread-safe; each request waits on a virtual thread. */
final class PageResource implements HttpService.Resource {
    /** The responses that are being written. A consumer that stops reading holds its share until the idle timeout. */
    static final int MAX_RESPONSE_BYTES = 128 << 20;

    private static final long DEFAULT_LIMIT = 1000;
    private static final long MAX_LIMIT = 10_000;

    private final StreamKind kind;
    private final String streamId;
    private final FeedPool feeds;
    private final Semaphore responseBytes;
    private final LongAdder servedCount = new LongAdder();
    private final LongAdder undecidedPageCount = new LongAdder();

    PageResource(StreamKind kind, String streamId, FeedPool feeds, int maxResponseBytes) {
        this.streamId = streamId;
        this.kind = kind;
        this.feeds = feeds;
        responseBytes = new Semaphore(maxResponseBytes);
    }

    @Override
    public CompletableFuture<HttpReply> answerRequest(Request request) {
        return CompletableFuture.supplyAsync(
                () -> {
                    try {
                        return waitForReply(request);
                    } catch (InterruptedException exception) {
                        throw new CompletionException(exception);
                    }
                },
                Thread::startVirtualThread);
    }

    private HttpReply waitForReply(Request request) throws InterruptedException {
        String cursorName = "from_" + kind.getCursorName();
        QueryParameters parameters =
                new QueryParameters(request, List.of(cursorName, "limit", "wait_seconds", "stream"));
        long cursor = parameters.parseInteger(cursorName, null, 0, ByteReader.MAX_COUNTER);
        String expectedStreamId = parameters.getValue("stream");
        if (expectedStreamId != null && !expectedStreamId.equals(streamId)) {
            throw new HttpRefusalException(
                    HttpStatus.CONFLICT_409,
                    "the cursor belongs to stream=" + expectedStreamId + ", but this service has stream=" + streamId);
        }
        Page page = feeds.readPage(
                cursor,
                (int) parameters.parseInteger("limit", DEFAULT_LIMIT, 1, MAX_LIMIT),
                System.nanoTime() + TimeUnit.SECONDS.toNanos(parameters.parseWaitSeconds(0)));
        int sizeBytes = page.computeMaxSizeBytes();
        if (!responseBytes.tryAcquire(sizeBytes)) {
            throw new HttpRefusalException(
                    HttpStatus.TOO_MANY_REQUESTS_429,
                    "responses that other consumers have not read leave no memory for size_bytes=" + sizeBytes);
        }
        Request.addCompletionListener(request, failure -> responseBytes.release(sizeBytes));
        servedCount.add(page.lines().size());
        if (page.nextCursor() < cursor + page.lines().size()) {
            undecidedPageCount.increment();
        }
        return new HttpReply(HttpStatus.OK_200, "application/json", page.encodeJson(kind, streamId));
    }

    void registerMetrics(MetricRegistry registry) {
        String[] labels = {"stream", kind.getName()};
        registry.addCounter("reader_served_entries", "Entries in responses.", servedCount::sum, labels);
        registry.addGauge("reader_open_streams", "Streams from the cluster.", feeds::getFeedCount, labels);
        registry.addCounter(
                "reader_opened_streams",
                "Streams that a request has opened. If this keeps rising, add an instance.",
                feeds::getOpenedCount,
                labels);
        registry.addGauge("reader_buffered_bytes", "Formatted entries in memory.", feeds::getSizeBytes, labels);
        if (kind == StreamKind.INBOX) {
            registry.addCounter(
                    "reader_key_unavailable_pages",
                    "Responses that end with an entry whose key the keyring lacks. Alert on any increase.",
                    undecidedPageCount::sum);
        }
    }
}
