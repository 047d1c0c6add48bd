package org.nauset.http.gateway;

import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.eclipse.jetty.server.Request;
import org.jspecify.annotations.Nullable;
import org.nauset.client.Delivery;
import org.nauset.client.gateway.Outcome;
import org.nauset.gateway.DurableGateway;
import org.nauset.gateway.DurableSubmission;
import org.nauset.http.server.HttpRefusalException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.spi.LoggingEventBuilder;

/** Logs each outcome with its caller's trace ID and its stages, and each refusal; never a payload. Thread-safe. */
final class OutcomeLog {
    private static final Logger LOGGER = LoggerFactory.getLogger(OutcomeLog.class);

    /** W3C Trace Context, section 3.2. Only a version above 00 may have further fields. */
    private static final Pattern TRACEPARENT_FORMAT = Pattern.compile(
            "(?!ff|00.{54})[0-9a-f]{2}-(?!0{32})([0-9a-f]{32})-(?!0{16})[0-9a-f]{16}-[0-9a-f]{2}(?:-.*)?");

    /** What outlives the request. The times are those of System.nanoTime. */
    record Trace(String method, String key, @Nullable String traceId, long beginNanos, long bodyNanos) {
        /** Follows the arrival of the body. */
        static Trace create(Request request, String key) {
            return new Trace(
                    request.getMethod(),
                    key,
                    parseTraceId(request.getHeaders().getValuesList("traceparent")),
                    request.getBeginNanoTime(),
                    System.nanoTime());
        }
    }

    private final DurableGateway gateway;

    /** The pending keys whose outcome an earlier request will log. The gateway bounds them. */
    private final Set<String> watchedKeys = ConcurrentHashMap.newKeySet();

    OutcomeLog(DurableGateway gateway) {
        this.gateway = gateway;
    }

    /** Returns null unless there is one valid header. An invalid one must not refuse a payment. */
    static @Nullable String parseTraceId(List<String> headerValues) {
        Matcher matcher = TRACEPARENT_FORMAT.matcher(headerValues.size() == 1 ? headerValues.getFirst() : "");
        return matcher.matches() ? matcher.group(1) : null;
    }

    /**
     * The first request for a pending key logs its outcome, even after a response of 202. A request for a decided key logs the
     * stored one. The result replaces submission's outcome for a caller that stops waiting by completing it.
     */
    @SuppressWarnings("FutureReturnValueIgnored") // The callback handles the failure.
    CompletableFuture<Outcome> watchOutcome(Trace trace, DurableSubmission submission) {
        long journalNanos = System.nanoTime();
        CompletableFuture<Outcome> source = submission.outcome();
        boolean isRepeat = source.isDone();
        if (!isRepeat && !watchedKeys.add(trace.key())) {
            return source;
        }
        source.whenCompleteAsync((outcome, failure) -> {
            if (!isRepeat) {
                watchedKeys.remove(trace.key());
            }
            if (failure == null) {
                logOutcome(trace, outcome, isRepeat, journalNanos);
            } else {
                startEvent(trace).addKeyValue("error", failure.getMessage()).log("Stopped waiting for an outcome");
            }
        });
        return source.copy();
    }

    void logRefusal(Trace trace, HttpRefusalException refusal) {
        startEvent(trace)
                .addKeyValue("code", refusal.getStatusCode())
                .addKeyValue("error", refusal.getMessage())
                .addKeyValue("total_ms", computeMillis(trace.beginNanos(), System.nanoTime()))
                .log("Refused a request");
    }

    private void logOutcome(Trace trace, Outcome outcome, boolean isRepeat, long journalNanos) {
        LoggingEventBuilder event = startEvent(trace)
                .addKeyValue("status", outcome.status().name().toLowerCase(Locale.ROOT))
                .addKeyValue("is_repeat", isRepeat)
                .addKeyValue("position", outcome.receipt().leaf().position())
                .addKeyValue("height", outcome.receipt().checkpoint().header().height())
                .addKeyValue("read_ms", computeMillis(trace.beginNanos(), trace.bodyNanos()))
                .addKeyValue("journal_ms", computeMillis(trace.bodyNanos(), journalNanos));
        Delivery delivery = isRepeat ? null : gateway.findDelivery(outcome, journalNanos);
        if (delivery != null) {
            event = event.addKeyValue("credit_ms", delivery.creditMillis())
                    .addKeyValue("cluster_ms", delivery.clusterMillis())
                    .addKeyValue("validators", delivery.validatorIndexes())
                    .addKeyValue("resend_count", delivery.resendCount());
        } else if (!isRepeat) {
            // An earlier process has sent the instruction.
            event = event.addKeyValue("cluster_ms", computeMillis(journalNanos, System.nanoTime()));
        }
        event.addKeyValue("total_ms", computeMillis(trace.beginNanos(), System.nanoTime()))
                .log("Outcome");
    }

    private static LoggingEventBuilder startEvent(Trace trace) {
        LoggingEventBuilder event = LOGGER.atInfo();
        return (trace.traceId() == null ? event : event.addKeyValue("trace_id", trace.traceId()))
                .addKeyValue("method", trace.method())
                .addKeyValue("idempotency_key", trace.key());
    }

    private static long computeMillis(long startNanos, long endNanos) {
        return TimeUnit.NANOSECONDS.toMillis(endNanos - startNanos);
    }
}
