package org.nauset.http.reader;

import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.LongFunction;
import org.eclipse.jetty.http.HttpStatus;
import org.jspecify.annotations.Nullable;
import org.nauset.client.ClientContext;
import org.nauset.client.ClusterWatcher;
import org.nauset.client.Credentials;
import org.nauset.client.inbox.InboxReader;
import org.nauset.client.line.LineStream;
import org.nauset.client.line.LineStreams;
import org.nauset.client.line.StreamKind;
import org.nauset.client.reader.EntryReader;
import org.nauset.http.server.HttpReply;
import org.nauset.http.server.HttpService;
import org.nauset.metrics.MetricRegistry;
import org.nauset.protocol.api.CallerRole;
import org.nauset.protocol.block.BlockHeader;
import org.nauset.protocol.block.BlockTimes;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.sealing.Keyring;

/** The order and a member's inbox over HTTP. It stores nothing. docs/http-reader.md and openapi.json describe the paths. */
public final class ReaderService implements HttpService, AutoCloseable {
    private static final long MAINTENANCE_INTERVAL_MILLIS = 250;
    private static final List<String> METHODS = List.of("GET");

    /** @param isRecent false for the first header, which may have any age, and for one that was provably old at its arrival */
    private record Progress(BlockHeader header, long arrivalNanos, boolean isRecent) {}

    private final FeedLimits limits;
    private final ClusterWatcher watcher;
    private final @Nullable RemovedInboxProbe inboxProbe;
    private final KeyBlockCounter keyBlocks = new KeyBlockCounter();
    private final List<FeedPool> pools = new ArrayList<>();
    private final Map<String, PageResource> resourcesByPath = new LinkedHashMap<>();
    private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().daemon().name("nauset-reader-timer").factory());
    private final Future<?> maintenance;
    private volatile @Nullable Progress progress;

    /** @param keyring null serves only the order */
    public ReaderService(ClientContext context, Credentials credentials, @Nullable Keyring keyring) {
        this(context, credentials, keyring, FeedLimits.DEFAULTS, PageResource.MAX_RESPONSE_BYTES);
    }

    ReaderService(
            ClientContext context,
            Credentials credentials,
            @Nullable Keyring keyring,
            FeedLimits limits,
            int maxResponseBytes) {
        credentials.checkRole(CallerRole.READER);
        this.limits = limits;
        Digest clusterId = context.getSigningContext().clusterId();
        int memberIndex = credentials.getCaller().memberIndex();
        addResource(
                StreamKind.ENTRIES,
                StreamKind.ENTRIES.formatStreamId(clusterId, memberIndex),
                position -> LineStreams.wrapReader(EntryReader.open(context, credentials, position)),
                maxResponseBytes);
        if (keyring != null) {
            addResource(
                    StreamKind.INBOX,
                    StreamKind.INBOX.formatStreamId(clusterId, memberIndex),
                    ordinal -> keyBlocks.createCountedStream(InboxReader.open(context, credentials, keyring, ordinal)),
                    maxResponseBytes);
        }
        watcher = new ClusterWatcher(context, credentials);
        inboxProbe = keyring == null ? null : new RemovedInboxProbe(context, credentials);
        maintenance = timer.scheduleWithFixedDelay(
                this::runMaintenance, 0, MAINTENANCE_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
    }

    /** Completes only with an unexpected failure, or after {@link #close}. */
    public Future<?> waitForTermination() {
        return maintenance;
    }

    @Override
    public String getName() {
        return "reader";
    }

    @Override
    public List<String> listPathTemplates() {
        return List.copyOf(resourcesByPath.keySet());
    }

    @Override
    public @Nullable Route findRoute(String path) {
        Resource resource = resourcesByPath.get(path);
        if (resource == null && path.equals(formatPath(StreamKind.INBOX))) {
            resource = request -> CompletableFuture.completedFuture(HttpReply.createError(
                    HttpStatus.NOT_FOUND_404, "the service was started without --keyring, so it serves no inbox"));
        }
        return resource == null ? null : new Route(METHODS, resource);
    }

    @Override
    public Health getHealth() {
        if (inboxProbe != null && inboxProbe.isServed()) {
            return new Health(true, true, "ready: the member is removed, and a validator serves the rest of its inbox");
        }
        Progress newest = progress;
        if (newest == null) {
            return new Health(
                    true,
                    false,
                    "unavailable: no validator has sent a checkpoint; none is reachable, or the key is not enrolled");
        }
        Duration timeout = limits.progressTimeout();
        boolean isReady = newest.isRecent() && System.nanoTime() - newest.arrivalNanos() < timeout.toNanos();
        return new Health(
                true,
                isReady,
                (isReady ? "ready: verified" : "unavailable: no validator has recently sent a checkpoint above")
                        + " height=" + newest.header().height());
    }

    @Override
    public void registerMetrics(MetricRegistry registry) {
        resourcesByPath.values().forEach(resource -> resource.registerMetrics(registry));
        keyBlocks.registerMetrics(registry);
        registry.addGauge(
                "reader_ready",
                "1 while verified checkpoints advance.",
                () -> getHealth().isReady() ? 1 : 0);
        registry.addGauge("reader_certified_position", "The position after the newest verified block.", () -> {
            Progress newest = progress;
            return newest == null ? 0 : newest.header().getEndPosition();
        });
    }

    @Override
    public void close() {
        timer.shutdownNow();
        pools.forEach(FeedPool::close);
        watcher.close();
        if (inboxProbe != null) {
            inboxProbe.close();
        }
    }

    private static String formatPath(StreamKind kind) {
        return "/v1/" + kind.getName();
    }

    private void addResource(StreamKind kind, String streamId, LongFunction<LineStream> opener, int maxResponseBytes) {
        pools.add(new FeedPool(kind, opener, limits));
        resourcesByPath.put(formatPath(kind), new PageResource(kind, streamId, pools.getLast(), maxResponseBytes));
    }

    private void runMaintenance() {
        pools.forEach(pool -> pool.closeIdleFeeds(System.nanoTime()));
        BlockHeader header = watcher.getVerifiedHeader();
        Progress previous = progress;
        if (header != null
                && (previous == null || header.height() > previous.header().height())) {
            long nowNanos = System.nanoTime();
            boolean isRecent = previous != null
                    && BlockTimes.mayBeRecent(
                            TimeUnit.NANOSECONDS.toMillis(nowNanos - previous.arrivalNanos()),
                            header.timestampMillis() - previous.header().timestampMillis());
            progress = new Progress(header, nowNanos, isRecent);
        }
    }
}
