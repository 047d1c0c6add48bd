package org.nauset.simulator.adversary;

import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.nauset.protocol.api.ApiErrors;
import org.nauset.protocol.envelope.Envelope;
import org.nauset.protocol.grpc.ApiError;
import org.nauset.protocol.grpc.Credit;
import org.nauset.protocol.grpc.ErrorCode;
import org.nauset.simulator.scenario.FaultAction;

/**
 * What a liar's client API does in place of the honest service. Thread-safe. Each decision is a function of the envelope
 * and the active actions, so colluders agree without communication.
 */
public final class ClientTreatment {
    private static final int RETRY_DELAY_MILLIS = 80;
    private static final int EXCESSIVE_RETRY_DELAY_MILLIS = 3_600_000;
    private static final long SEQUENCE_EXCESS = 1000;
    /** One in this many falsely refused envelopes is included anyway. */
    private static final int INCLUDED_REFUSAL_INTERVAL = 4;

    private static final List<ErrorCode> REFUSAL_CODES = List.of(
            ErrorCode.OVERLOADED,
            ErrorCode.UNAVAILABLE,
            ErrorCode.OUT_OF_ORDER,
            ErrorCode.BEYOND_WINDOW,
            ErrorCode.NOT_ENROLLED,
            ErrorCode.REVOKED,
            ErrorCode.BAD_SIGNATURE,
            ErrorCode.MALFORMED,
            ErrorCode.FORBIDDEN,
            ErrorCode.WRONG_SESSION);

    private final Predicate<FaultAction> isActive;

    ClientTreatment(Predicate<FaultAction> isActive) {
        this.isActive = isActive;
    }

    /** Returns whether the envelope must not reach the submission queue. */
    public boolean dropsEnvelope(Envelope envelope) {
        return (isActive.test(FaultAction.CENSOR_GATEWAYS)
                        && envelope.getClientId().word0() % 2 == 0)
                || (isActive.test(FaultAction.CENSOR_SEQUENCES) && envelope.getFirstSequence() % 2 == 0)
                || (isActive.test(FaultAction.FALSE_REFUSAL)
                        && envelope.getFirstSequence() % INCLUDED_REFUSAL_INTERVAL != 0);
    }

    /** Half of the gateways get a plausible overload; each of the others gets one of all codes, with false hints. */
    public @Nullable ApiError findFalseRefusal(Envelope envelope) {
        if (!isActive.test(FaultAction.FALSE_REFUSAL)) {
            return null;
        }
        int choice = Math.floorMod(envelope.getClientId().word1(), 2 * REFUSAL_CODES.size());
        return choice >= REFUSAL_CODES.size()
                ? ApiErrors.createError(ErrorCode.OVERLOADED, "false refusal", RETRY_DELAY_MILLIS)
                : ApiErrors.createError(REFUSAL_CODES.get(choice), "false refusal", EXCESSIVE_RETRY_DELAY_MILLIS)
                        .toBuilder()
                        .setLowestOpenSequence(envelope.getFirstSequence() + SEQUENCE_EXCESS)
                        .setSessionNumber(envelope.getSessionId().number() + 1)
                        .build();
    }

    /** A censor attracts envelopes with unlimited credit. A liar with false responses claims an overload, and grants nothing. */
    public Credit falsifyCredit(Credit credit) {
        if (Stream.of(
                        FaultAction.CENSOR,
                        FaultAction.CENSOR_GATEWAYS,
                        FaultAction.CENSOR_SEQUENCES,
                        FaultAction.FALSE_REFUSAL)
                .anyMatch(isActive)) {
            return Credit.newBuilder()
                    .setLimit(Long.MAX_VALUE)
                    .setSupply(Credit.Supply.STANDING)
                    .build();
        }
        return falsifiesResponses()
                ? Credit.newBuilder().setSupply(Credit.Supply.OVERLOADED).build()
                : credit;
    }

    /** Returns whether no receipt or entry is sent, while the calls stay open. */
    public boolean withholdsReceipts() {
        return isActive.test(FaultAction.WITHHOLD_RECEIPTS);
    }

    /** Returns whether receipts, entries and hints are altered or omitted. */
    public boolean falsifiesResponses() {
        return isActive.test(FaultAction.FALSE_RESPONSE);
    }
}
