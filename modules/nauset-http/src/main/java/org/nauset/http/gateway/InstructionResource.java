package org.nauset.http.gateway;

import java.net.URI;
import java.time.DateTimeException;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import org.eclipse.jetty.http.HttpStatus;
import org.eclipse.jetty.server.Request;
import org.jspecify.annotations.Nullable;
import org.nauset.client.ClientException;
import org.nauset.client.gateway.Outcome;
import org.nauset.client.receipt.ReceiptJson;
import org.nauset.client.sealing.Instruction;
import org.nauset.gateway.AmbiguousKeyException;
import org.nauset.gateway.DurableGateway;
import org.nauset.gateway.DurableSubmission;
import org.nauset.gateway.KeyConflictException;
import org.nauset.http.server.HttpRefusalException;
import org.nauset.http.server.HttpReply;
import org.nauset.http.server.HttpService;
import org.nauset.http.server.QueryParameters;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.IsoTimes;

/** {@code /v1/instructions/{idempotency_key}}. Thread-safe. */
final class InstructionResource implements HttpService.Resource {
    static final String PATH_PREFIX = "/v1/instructions/";
    static final List<String> METHODS = List.of("PUT", "GET", "DELETE");

    private static final List<String> PUT_PARAMETERS = List.of("wait_seconds", "deadline", "recipients", "sealed");
    private static final List<String> OTHER_PARAMETERS = List.of("wait_seconds");
    private static final int DEFAULT_WAIT_SECONDS = 5;
    private static final int JOURNAL_TIMEOUT_SECONDS = 10;
    /** A body above the current limit may be that of a known key, so a few of them are kept for the lookup. */
    private static final int MAX_OVERSIZED_BODY_COUNT = 64;

    record InstructionBody(
            String idempotencyKey,
            String status,
            long sequence,
            @Nullable String deadline,
            boolean isRecovered,
            @Nullable Object receipt) {}

    /** @param outcome null while it is pending */
    private record Answer(
            DurableSubmission submission, @Nullable Outcome outcome) {}

    private final DurableGateway gateway;
    private final @Nullable OutcomeLog log;
    private final Semaphore oversizedBodyPermits = new Semaphore(MAX_OVERSIZED_BODY_COUNT);
    private final BodyBudget bodyBudget;
    private final SealingExecutor sealingExecutor;

    InstructionResource(
            DurableGateway gateway, @Nullable OutcomeLog log, BodyBudget bodyBudget, SealingExecutor sealingExecutor) {
        this.sealingExecutor = sealingExecutor;
        this.bodyBudget = bodyBudget;
        this.gateway = gateway;
        this.log = log;
    }

    @Override
    public CompletableFuture<HttpReply> answerRequest(Request request) {
        String key = decodeKey(request);
        RequestBody body = new RequestBody(request, gateway.getMaxPayloadBytes(), oversizedBodyPermits, bodyBudget);
        // The journal's thread completes the answer, and must not format or write responses.
        return body.readPayload()
                .thenCompose(payload -> executeRequest(request, key, payload, body))
                .handleAsync((answer, failure) -> {
                    body.close();
                    if (failure == null) {
                        return createReply(key, answer.submission(), answer.outcome());
                    }
                    HttpRefusalException refusal = createRefusal(failure, body.isOversized());
                    if (log != null) {
                        log.logRefusal(OutcomeLog.Trace.create(request, key), refusal);
                    }
                    return refusal.createReply();
                });
    }

    private CompletableFuture<Answer> executeRequest(Request request, String key, Bytes payload, RequestBody body) {
        OutcomeLog.Trace trace = log == null ? null : OutcomeLog.Trace.create(request, key);
        String method = request.getMethod();
        QueryParameters parameters =
                new QueryParameters(request, method.equals("PUT") ? PUT_PARAMETERS : OTHER_PARAMETERS);
        int waitSeconds = parameters.parseWaitSeconds(method.equals("GET") ? 0 : DEFAULT_WAIT_SECONDS);
        CompletableFuture<DurableSubmission> reply = switch (method) {
            case "PUT" -> submitInstruction(key, payload, parameters, body);
            case "DELETE" -> gateway.cancel(key);
            default -> gateway.find(key);
        };
        body.holdBytesUntil(reply);
        return reply.copy()
                .orTimeout(JOURNAL_TIMEOUT_SECONDS, TimeUnit.SECONDS)
                .thenCompose(submission -> waitForOutcome(
                        submission,
                        log == null || trace == null ? submission.outcome() : log.watchOutcome(trace, submission),
                        waitSeconds));
    }

    private CompletableFuture<DurableSubmission> submitInstruction(
            String key, Bytes payload, QueryParameters parameters, RequestBody body) {
        Instant deadline = parseDeadline(parameters.getValue("deadline"));
        String recipientList = parameters.getValue("recipients");
        String sealed = parameters.getValue("sealed");
        if (sealed != null
                && (recipientList == null || !List.of("true", "false").contains(sealed))) {
            throw new HttpRefusalException(
                    HttpStatus.BAD_REQUEST_400,
                    "sealed=" + sealed + "; expected true or false, together with recipients");
        }
        if (recipientList == null) {
            return gateway.submit(key, payload, deadline);
        }
        boolean isSealed = !"false".equals(sealed);
        Function<Set<Integer>, CompletableFuture<DurableSubmission>> submitter = recipients -> {
            Instruction instruction;
            try {
                instruction = new Instruction(payload, recipients, isSealed, deadline);
            } catch (IllegalArgumentException exception) {
                throw new HttpRefusalException(HttpStatus.BAD_REQUEST_400, String.valueOf(exception.getMessage()));
            }
            body.lowerLimit(gateway.getMaxPayloadBytes(instruction));
            return isSealed
                    ? sealingExecutor.runSubmission(() -> gateway.submitToNames(key, instruction, recipientList))
                    : gateway.submitToNames(key, instruction, recipientList);
        };
        CompletableFuture<Set<Integer>> resolution = gateway.resolveRecipients(recipientList);
        return resolution.isDone()
                ? resolution.thenCompose(submitter)
                : gateway.findByNames(key, payload, isSealed, recipientList)
                        .exceptionallyCompose(failure -> resolution.thenCompose(submitter));
    }

    /** The timeout releases the outcome's future, and does not affect the instruction. */
    private static CompletableFuture<Answer> waitForOutcome(
            DurableSubmission submission, CompletableFuture<Outcome> outcome, int waitSeconds) {
        if (waitSeconds == 0) {
            outcome.complete(null);
        }
        return outcome.completeOnTimeout(null, waitSeconds, TimeUnit.SECONDS)
                .thenApply(result -> new Answer(submission, result));
    }

    private static HttpReply createReply(String key, DurableSubmission submission, @Nullable Outcome outcome) {
        return HttpReply.createJson(
                outcome == null ? HttpStatus.ACCEPTED_202 : HttpStatus.OK_200,
                new InstructionBody(
                        key,
                        outcome == null ? "pending" : outcome.status().name().toLowerCase(Locale.ROOT),
                        // A new session may have renumbered the key during the wait.
                        outcome == null || outcome.status() == Outcome.Status.REVOKED
                                ? submission.sequence()
                                : outcome.receipt().leaf().sequence(),
                        submission.deadline() == null
                                ? null
                                : submission.deadline().toString(),
                        submission.isRecovered(),
                        outcome == null ? null : ReceiptJson.createDocument(outcome.receipt())));
    }

    /** The decoded path of the server omits what follows a semicolon, which would merge distinct keys. */
    private static String decodeKey(Request request) {
        try {
            return URI.create(request.getHttpURI().getPath()).getPath().substring(PATH_PREFIX.length());
        } catch (IllegalArgumentException exception) {
            throw new HttpRefusalException(
                    HttpStatus.BAD_REQUEST_400, "the idempotency key is invalid: " + exception.getMessage());
        }
    }

    private static @Nullable Instant parseDeadline(@Nullable String text) {
        try {
            return text == null ? null : IsoTimes.parseTime(text);
        } catch (DateTimeException exception) {
            throw new HttpRefusalException(
                    HttpStatus.BAD_REQUEST_400, "deadline=" + text + "; expected " + IsoTimes.EXPECTED_FORMAT);
        }
    }

    private static HttpRefusalException createRefusal(Throwable failure, boolean isOversized) {
        return switch (failure) {
            case CompletionException wrapper -> createRefusal(Objects.requireNonNull(wrapper.getCause()), isOversized);
            case HttpRefusalException refusal -> refusal;
            case TimeoutException _ ->
                new HttpRefusalException(
                        HttpStatus.SERVICE_UNAVAILABLE_503,
                        "the journal has not answered within " + JOURNAL_TIMEOUT_SECONDS
                                + " s; the request may still take effect");
            case KeyConflictException conflict ->
                new HttpRefusalException(HttpStatus.CONFLICT_409, String.valueOf(conflict.getMessage()));
            case AmbiguousKeyException ambiguity ->
                new HttpRefusalException(HttpStatus.UNPROCESSABLE_ENTITY_422, String.valueOf(ambiguity.getMessage()));
            case ClientException error ->
                new HttpRefusalException(
                        switch (error.getCode()) {
                            case MALFORMED ->
                                isOversized ? HttpStatus.PAYLOAD_TOO_LARGE_413 : HttpStatus.BAD_REQUEST_400;
                            case PRUNED -> HttpStatus.GONE_410;
                            case NOT_FOUND -> HttpStatus.NOT_FOUND_404;
                            case OVERLOADED -> HttpStatus.TOO_MANY_REQUESTS_429;
                            default -> HttpStatus.SERVICE_UNAVAILABLE_503;
                        },
                        error.getError().getMessage());
            default -> throw new IllegalStateException("the durable gateway failed a request unexpectedly", failure);
        };
    }
}
