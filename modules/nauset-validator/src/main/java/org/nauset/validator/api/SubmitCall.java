package org.nauset.validator.api;

import com.google.protobuf.ByteString;
import io.grpc.stub.StreamObserver;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.nauset.consensus.port.EnvelopeOutcome;
import org.nauset.protocol.api.ApiErrors;
import org.nauset.protocol.api.ApiMessages;
import org.nauset.protocol.api.Caller;
import org.nauset.protocol.api.CallerRole;
import org.nauset.protocol.encoding.MalformedException;
import org.nauset.protocol.envelope.Envelope;
import org.nauset.protocol.genesis.Committee;
import org.nauset.protocol.grpc.ApiError;
import org.nauset.protocol.grpc.EnvelopeResult;
import org.nauset.protocol.grpc.ErrorCode;
import org.nauset.protocol.grpc.SubmitRequest;
import org.nauset.protocol.grpc.SubmitResponse;
import org.nauset.validator.api.ClientDirectory.ClientState;
import org.nauset.validator.submission.AdmissionResult;
import org.nauset.validator.submission.OutcomeListener;
import org.nauset.validator.submission.SubmissionQueue;
import org.nauset.validator.submission.VerificationBudget;

/** One Submit stream. It runs on the connection's event loop, except for {@link #handleOutcome}. */
final class SubmitCall implements StreamObserver<SubmitRequest>, OutcomeListener {
    private static final ApiError OVERLOADED_ERROR = ApiErrors.createError(
            ErrorCode.OVERLOADED,
            "the member's share of this validator is used up",
            SubmissionQueue.RETRY_DELAY_MILLIS);

    /** Each report costs a packet, and under overload it changes nothing, so the interval doubles while a backlog lasts. */
    private static final long MIN_REPORT_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    private static final long MAX_REPORT_INTERVAL_NANOS = 16 * MIN_REPORT_INTERVAL_NANOS;

    /** A response costs a packet, and so as much as a signature check. Refusals within this interval share one. */
    private static final long MIN_REFUSAL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    /** About 16 KiB of results, which is below gRPC's flow-control threshold. */
    private static final int MAX_DELAYED_RESULT_COUNT = 128;

    private record SkippedEnvelope(Envelope envelope, EnvelopeOutcome outcome) {}

    private final ApiContext context;
    private final CallSession session;
    private final ResponseStream<SubmitResponse> responses;
    private final VerificationBudget verificationBudget;
    /** Empty between requests. */
    private final EnvelopeChain chain;

    /** Bounded by the outstanding cost limit, since each element was an outstanding envelope. Guarded by its monitor. */
    private final List<SkippedEnvelope> skippedEnvelopes = new ArrayList<>();

    private final SubmitResponse.Builder unsentResponse = SubmitResponse.newBuilder();
    private long nextResponseNanos = System.nanoTime();
    private boolean isResponseScheduled;
    private boolean isAwaitingRequest;
    private boolean reportsAcceptance;
    private long nextReportNanos = System.nanoTime();
    private long reportIntervalNanos = MIN_REPORT_INTERVAL_NANOS;
    /** Of the current request. */
    private int queuedEnvelopeCount;

    SubmitCall(
            ApiContext context,
            CallSession session,
            ResponseStream<SubmitResponse> responses,
            VerificationBudget verificationBudget) {
        this.verificationBudget = verificationBudget;
        this.context = context;
        this.session = session;
        this.responses = responses;
        chain = new EnvelopeChain(context.getCommittee().parameters());
    }

    void startCall() {
        responses.getObserver().disableAutoRequest();
        responses.getObserver().setOnReadyHandler(this::requestNextMessage);
    }

    @Override
    public void onNext(SubmitRequest request) {
        isAwaitingRequest = false;
        if (unsentResponse.getResultsCount() + request.getEnvelopesCount() > ApiMessages.MAX_REQUEST_ENVELOPES) {
            sendResponse();
        }
        if (request.getEnvelopesCount() > ApiMessages.MAX_REQUEST_ENVELOPES) {
            responses.failCall(ApiErrors.createError(
                    ErrorCode.MALFORMED,
                    "envelopeCount=" + request.getEnvelopesCount() + "; expected at most "
                            + ApiMessages.MAX_REQUEST_ENVELOPES));
            return;
        }
        ApiError statusError = context.getStatus().findSubmissionError();
        session.counters().recordReceivedEnvelopes(session.caller().memberIndex(), request.getEnvelopesCount());
        reportsAcceptance = request.getReportAcceptance();
        queuedEnvelopeCount = 0;
        for (int index = 0; index < request.getEnvelopesCount(); index++) {
            processEnvelope(request.getEnvelopes(index), statusError);
        }
        submitChain(chain.takeEnvelopes());
        session.connection().recordSubmitRequest(request.getEnvelopesCount(), queuedEnvelopeCount);
        ApiError connectionError = session.connection().findBadSignatureError();
        if (tryStartBacklogReport()) {
            unsentResponse.setHasBacklog(true);
        }
        if (reportsAcceptance
                || connectionError != null
                || unsentResponse.getResultsCount() >= MAX_DELAYED_RESULT_COUNT) {
            sendResponse();
        } else {
            scheduleResponse();
        }
        if (connectionError != null) {
            responses.failCall(connectionError);
        }
        requestNextMessage();
    }

    @Override
    public void onError(Throwable cause) {
        // The client has cancelled the call. Its accepted envelopes stay queued.
    }

    @Override
    public void onCompleted() {
        sendResponse();
        responses.completeCall();
    }

    @Override
    public void handleOutcome(Envelope envelope, EnvelopeOutcome outcome) {
        if (outcome == EnvelopeOutcome.FINAL || outcome == EnvelopeOutcome.UNKNOWN || responses.isClosed()) {
            return;
        }
        synchronized (skippedEnvelopes) {
            skippedEnvelopes.add(new SkippedEnvelope(envelope, outcome));
            if (skippedEnvelopes.size() > 1) {
                return;
            }
        }
        try {
            session.connection().getEventLoop().execute(this::reportSkippedEnvelopes);
        } catch (RejectedExecutionException exception) {
            // The validator is stopping, and the connection with it.
        }
    }

    private boolean hasUnsentResponse() {
        return unsentResponse.getResultsCount() > 0 || unsentResponse.getHasBacklog();
    }

    private void scheduleResponse() {
        if (hasUnsentResponse() && !isResponseScheduled) {
            isResponseScheduled = true;
            Runnable task = () -> {
                isResponseScheduled = false;
                sendResponse();
            };
            var _ = session.connection()
                    .getEventLoop()
                    .schedule(task, nextResponseNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
        }
    }

    private void sendResponse() {
        if (hasUnsentResponse()) {
            responses.sendMessage(unsentResponse.build());
            unsentResponse.clear();
            nextResponseNanos = System.nanoTime() + MIN_REFUSAL_INTERVAL_NANOS;
        }
    }

    private void addRefusal(EnvelopeResult result) {
        session.recordRefusal(result.getError());
        unsentResponse.addResults(result);
    }

    private boolean tryStartBacklogReport() {
        long nowNanos = System.nanoTime();
        if (nowNanos - nextReportNanos < 0) {
            return false;
        }
        if (!context.submissionQueue().isBacklogged(session.caller().memberIndex())) {
            reportIntervalNanos = MIN_REPORT_INTERVAL_NANOS;
            return false;
        }
        nextReportNanos = nowNanos + reportIntervalNanos;
        reportIntervalNanos = Math.min(MAX_REPORT_INTERVAL_NANOS, 2 * reportIntervalNanos);
        return true;
    }

    /** A client that does not read its responses is not read from, which bounds the unsent responses. */
    private void requestNextMessage() {
        if (!isAwaitingRequest && responses.isReady()) {
            isAwaitingRequest = true;
            responses.getObserver().request(1);
        }
    }

    private void processEnvelope(ByteString encoded, @Nullable ApiError statusError) {
        Envelope envelope;
        try {
            envelope = Envelope.decode(ApiMessages.toBytes(encoded));
        } catch (MalformedException exception) {
            submitChain(chain.takeEnvelopes());
            addRefusal(EnvelopeResult.newBuilder()
                    .setDisposition(EnvelopeResult.Disposition.REFUSED)
                    .setError(createMalformedError(exception))
                    .build());
            return;
        }
        ApiError error = findCallError(envelope, statusError);
        boolean isFinal = false;
        if (error == null && !envelope.getKind().isRegistration()) {
            ClientState gateway = context.clients().getClient(session.getClientId());
            isFinal = envelope.getEndSequence() <= gateway.lowestOpenSequence();
            error = isFinal ? null : findGatewayError(envelope, gateway);
        }
        boolean needsQueue = error == null && !isFinal;
        if (!needsQueue || !chain.canExtend(envelope)) {
            submitChain(chain.takeEnvelopes());
        }
        if (needsQueue) {
            chain.addEnvelope(envelope);
        } else {
            addResult(envelope, error);
        }
    }

    private void addResult(Envelope envelope, @Nullable ApiError error) {
        if (error != null) {
            addRefusal(ApiMessages.createRejection(envelope, EnvelopeResult.Disposition.REFUSED, error));
        } else if (reportsAcceptance) {
            unsentResponse.addResults(ApiMessages.createAcceptance(envelope));
        }
    }

    private @Nullable ApiError findCallError(Envelope envelope, @Nullable ApiError statusError) {
        try {
            Committee committee = context.getCommittee();
            envelope.checkLimits(committee.parameters(), committee.protocolVersion());
        } catch (MalformedException exception) {
            return createMalformedError(exception);
        }
        if (!isOwnEnvelope(envelope)) {
            return ApiErrors.createError(
                    ErrorCode.FORBIDDEN,
                    "envelope of kind=" + envelope.getKind() + " for clientId=" + envelope.getClientId()
                            + " does not belong to the caller with role="
                            + session.caller().role());
        }
        return statusError;
    }

    private @Nullable ApiError findGatewayError(Envelope envelope, ClientState gateway) {
        if (gateway.isRevoked()) {
            return session.createRevokedError();
        }
        long sequenceSpan = envelope.getEndSequence() - gateway.lowestOpenSequence();
        return sequenceSpan > context.getCommittee().parameters().sequenceWindow()
                ? createGapError(ErrorCode.BEYOND_WINDOW, envelope)
                : null;
    }

    /** The queue checks the signature last, so a refusal for overload costs no check. */
    private void submitChain(List<Envelope> envelopes) {
        if (envelopes.isEmpty() || session.connection().findBadSignatureError() != null) {
            return;
        }
        int memberIndex = session.caller().memberIndex();
        OutcomeListener listener = envelopes.size() == 1
                ? this
                : (_, outcome) -> envelopes.forEach(envelope -> handleOutcome(envelope, outcome));
        AdmissionResult result = verificationBudget.hasRoom(memberIndex)
                ? context.submissionQueue()
                        .submitEnvelope(Envelope.mergeEnvelopes(envelopes), memberIndex, this::verifyEnvelope, listener)
                : AdmissionResult.OVERLOADED;
        if (result == AdmissionResult.BAD_SIGNATURE) {
            session.connection().recordBadSignature();
            if (envelopes.size() > 1) {
                envelopes.forEach(envelope -> submitChain(List.of(envelope)));
                return;
            }
        }
        ApiError error = switch (result) {
            case ACCEPTED -> {
                queuedEnvelopeCount += envelopes.size();
                session.counters().recordMergedEnvelopes(envelopes.size() - 1);
                yield null;
            }
            case DUPLICATE -> null;
            case OVERLOADED -> Objects.requireNonNullElse(context.getStatus().findLagError(), OVERLOADED_ERROR);
            case BAD_SIGNATURE -> createBadSignatureError();
        };
        envelopes.forEach(envelope -> addResult(envelope, error));
    }

    private boolean verifyEnvelope(Envelope envelope) {
        long startNanos = System.nanoTime();
        boolean isValid = context.clients().verifyEnvelope(envelope);
        verificationBudget.recordVerification(session.caller().memberIndex(), System.nanoTime() - startNanos);
        return isValid;
    }

    private boolean isOwnEnvelope(Envelope envelope) {
        Caller caller = session.caller();
        return envelope.getKind().isRegistration()
                ? caller.role() == CallerRole.MEMBER
                        && envelope.decodeIdentity().memberIndex() == caller.memberIndex()
                : caller.role() == CallerRole.GATEWAY && envelope.getClientId().equals(session.getClientId());
    }

    private void reportSkippedEnvelopes() {
        List<SkippedEnvelope> skips;
        synchronized (skippedEnvelopes) {
            skips = List.copyOf(skippedEnvelopes);
            skippedEnvelopes.clear();
        }
        for (int start = 0; start < skips.size(); start += ApiMessages.MAX_REQUEST_ENVELOPES) {
            SubmitResponse.Builder response = SubmitResponse.newBuilder();
            for (SkippedEnvelope skip :
                    skips.subList(start, Math.min(skips.size(), start + ApiMessages.MAX_REQUEST_ENVELOPES))) {
                response.addResults(ApiMessages.createRejection(
                        skip.envelope(), EnvelopeResult.Disposition.SKIPPED, createSkipError(skip)));
            }
            responses.sendMessage(response.build());
        }
    }

    private ApiError createSkipError(SkippedEnvelope skip) {
        String subject = "clientId=" + skip.envelope().getClientId();
        return switch (skip.outcome()) {
            case OUT_OF_ORDER -> createGapError(ErrorCode.OUT_OF_ORDER, skip.envelope());
            case BEYOND_WINDOW -> createGapError(ErrorCode.BEYOND_WINDOW, skip.envelope());
            case NOT_ENROLLED -> ApiErrors.createError(ErrorCode.NOT_ENROLLED, subject + " is not enrolled");
            case REVOKED -> ApiErrors.createError(ErrorCode.REVOKED, subject + " is revoked");
            case BAD_SIGNATURE -> createBadSignatureError();
            case REGISTRY_FULL ->
                ApiErrors.createError(
                        ErrorCode.REGISTRY_FULL,
                        "memberIndex=" + session.caller().memberIndex()
                                + " has registered as many IDs as the genesis allows");
            case FINAL, UNKNOWN -> throw new IllegalStateException("outcome=" + skip.outcome() + " is not a skip");
        };
    }

    private ApiError createGapError(ErrorCode code, Envelope envelope) {
        long lowestOpenSequence =
                context.clients().getClient(envelope.getClientId()).lowestOpenSequence();
        String cause = code == ErrorCode.OUT_OF_ORDER
                ? "was ordered before a lower sequence number"
                : "exceeds sequenceWindow="
                        + context.getCommittee().parameters().sequenceWindow() + " or the limit on sequence gaps";
        return ApiError.newBuilder()
                .setCode(code)
                .setMessage("envelope at firstSequence=" + envelope.getFirstSequence() + " " + cause
                        + "; submit or cancel lowestOpenSequence=" + lowestOpenSequence + " first")
                .setLowestOpenSequence(lowestOpenSequence)
                .build();
    }

    private static ApiError createMalformedError(MalformedException exception) {
        return ApiErrors.createError(ErrorCode.MALFORMED, "the envelope is malformed: " + exception.getMessage());
    }

    private static ApiError createBadSignatureError() {
        return ApiErrors.createError(ErrorCode.BAD_SIGNATURE, "the envelope's signature or key is invalid");
    }
}
