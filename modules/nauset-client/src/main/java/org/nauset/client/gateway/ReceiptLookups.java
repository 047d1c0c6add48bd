package org.nauset.client.gateway;

import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.nauset.client.ClientException;
import org.nauset.client.internal.routing.GatewayConnection;
import org.nauset.client.internal.routing.GatewayPorts;
import org.nauset.client.internal.transport.ErrorTally;
import org.nauset.protocol.block.Receipt;
import org.nauset.protocol.grpc.ErrorCode;
import org.nauset.protocol.grpc.GatewayStatus;

/**
 * Requests the receipts that may precede a gateway's receipt stream, in rounds, over a connection of its own. A lookup
 * that fails is dropped, unless a validator has answered PRUNED or the gateway is revoked. It then goes from one validator to the
 * next until it is decided. Only the event loop uses it.
 */
final class ReceiptLookups implements GatewayConnection.Listener {
    interface Listener {
        void handleFoundReceipt(Receipt receipt);

        /** One validator has denied the number, or the lookup has been dropped after its error. */
        void handleFailedLookup(long sequence, ClientException error);

        void handlePrunedReceipt(long sequence, ClientException error);

        /** An honest validator that has the gateway's revocation has no entry with this number. */
        void handleUnusedSequence(long sequence);

        /** The validator that gets the gateway's envelopes, or -1. */
        int getPrimaryIndex();

        /** The owner must call {@link ReceiptLookups#runStep}. */
        void handleEvent();
    }

    static final int ROUND_SIZE = 16;

    private static final long IDLE_MILLIS = 10_000;

    /** The pause before the next validator is asked for the same numbers. */
    private static final long RETRY_DELAY_MILLIS = 100;

    private static final long STATUS_TIMEOUT_MILLIS = 3000;
    /** After this time without any reply in a round, the lookups move to the gateway's primary validator; after twice that, away from it. */
    private static final long HEDGE_DELAY_MILLIS = 1000;

    /** What validators have answered for one sequence number. */
    private static final class Evidence {
        final BitSet denyingValidators = new BitSet();

        /** From the first PRUNED on. */
        @Nullable
        ErrorTally errors;

        boolean hasAnswer(int validatorIndex) {
            // The rule for PRUNED needs a new denial.
            return errors == null ? denyingValidators.get(validatorIndex) : errors.hasPrunedAnswer(validatorIndex);
        }
    }

    private final GatewayPorts ports;
    private final Listener listener;
    private final PrunedLookups prunedLookups;

    /** By sequence number, the undecided lookups. Bounded by the instructions in flight. */
    private final Map<Long, Evidence> lookups = new HashMap<>();

    /** The lookups that the present validator has yet to get. */
    private final NavigableSet<Long> queuedSequences = new TreeSet<>();

    private @Nullable GatewayConnection connection;
    private int validatorIndex;
    private int openCount;
    private boolean needsNextValidator;
    private long roundEndMillis;
    /** Long.MAX_VALUE unless the round has had no reply. */
    private long hedgeMillis = Long.MAX_VALUE;
    /** Once per series of lookups, so that a primary that denies them cannot keep them from the other validators. */
    private boolean hasHedged;

    /** The ordinal of the gateway's revocation, or -1. */
    private long revocationOrdinal = -1;

    /** Whether the present validator has reported that it has the revocation. */
    private boolean hasRevocation;

    /** Long.MAX_VALUE unless a status request is open. */
    private long statusDeadlineMillis = Long.MAX_VALUE;

    ReceiptLookups(GatewayPorts ports, Listener listener) {
        this.ports = ports;
        this.listener = listener;
        prunedLookups = new PrunedLookups(ports, this::handleReceipt, this::tryDecidePruned, listener::handleEvent);
        validatorIndex = ports.getDirectory().listPreferred(ports.getIdentity().memberIndex()).stream()
                .findFirst()
                .orElseGet(() ->
                        ports.getDirectory().findSuccessor(ports.getIdentity().memberIndex()));
    }

    void addSequence(long sequence) {
        if (lookups.putIfAbsent(sequence, new Evidence()) == null) {
            queuedSequences.add(sequence);
        }
    }

    void removeSequence(long sequence) {
        lookups.remove(sequence);
        prunedLookups.removeSequence(sequence);
        queuedSequences.remove(sequence);
    }

    /** Asks another validator, because NOT_FOUND may have been a lie. */
    void repeatLookups(List<Long> sequences) {
        needsNextValidator = needsNextValidator || (lookups.isEmpty() && !sequences.isEmpty());
        sequences.forEach(this::addSequence);
    }

    void retryElsewhere(long sequence) {
        needsNextValidator = true;
        addSequence(sequence);
    }

    /** From now on no number can become final, so NOT_FOUND from f + 1 validators that have the revocation decides a lookup. */
    void recordRevocation(long ordinal) {
        revocationOrdinal = ordinal;
        closeConnection();
        queuedSequences.addAll(lookups.keySet());
    }

    /** Returns when to call it again. */
    long runStep(long nowMillis) {
        return Math.min(advanceRounds(nowMillis), prunedLookups.runStep(nowMillis));
    }

    private long advanceRounds(long nowMillis) {
        if (nowMillis >= statusDeadlineMillis) {
            leaveValidator();
        }
        int primaryIndex = listener.getPrimaryIndex();
        if (nowMillis >= hedgeMillis && primaryIndex >= 0 && primaryIndex != validatorIndex) {
            hasHedged = true;
            selectValidator(primaryIndex, nowMillis);
        } else if (nowMillis - HEDGE_DELAY_MILLIS >= hedgeMillis && primaryIndex == validatorIndex) {
            // A deferred repeat sends no envelope, so the router does not notice that its primary is frozen.
            hasHedged = true;
            selectValidator(ports.getDirectory().findSuccessor(validatorIndex), nowMillis);
        }
        if (openCount > 0 || statusDeadlineMillis != Long.MAX_VALUE) {
            long dueMillis = hedgeMillis > nowMillis ? hedgeMillis : hedgeMillis + HEDGE_DELAY_MILLIS;
            return dueMillis > nowMillis ? Math.min(dueMillis, statusDeadlineMillis) : statusDeadlineMillis;
        }
        if (lookups.isEmpty()) {
            hasHedged = false;
            if (nowMillis - roundEndMillis >= IDLE_MILLIS) {
                closeConnection();
            }
            return connection == null ? Long.MAX_VALUE : roundEndMillis + IDLE_MILLIS;
        }
        if (needsNextValidator
                || queuedSequences.isEmpty()
                || !ports.getDirectory().hasValidator(validatorIndex)) {
            if (nowMillis - roundEndMillis < RETRY_DELAY_MILLIS && nowMillis >= roundEndMillis) {
                return roundEndMillis + RETRY_DELAY_MILLIS;
            }
            selectValidator(ports.getDirectory().findSuccessor(validatorIndex), nowMillis);
        }
        return startRound(nowMillis);
    }

    void close() {
        closeConnection();
        prunedLookups.close();
    }

    /** Discards the results of the open requests. */
    private void closeConnection() {
        if (connection != null) {
            connection.close();
            connection = null;
        }
        openCount = 0;
        hedgeMillis = Long.MAX_VALUE;
        hasRevocation = false;
        statusDeadlineMillis = Long.MAX_VALUE;
    }

    @Override
    public void handleStatus(@Nullable GatewayStatus status) {
        statusDeadlineMillis = Long.MAX_VALUE;
        hasRevocation = status != null && status.getNextOrdinal() > revocationOrdinal;
        if (!hasRevocation) {
            leaveValidator();
        }
        listener.handleEvent();
    }

    /** Open lookups fail by themselves. */
    @Override
    public void handleFailure(ClientException error) {
        if (openCount == 0) {
            leaveValidator();
            listener.handleEvent();
        } else {
            needsNextValidator = true;
        }
    }

    /** A validator that gives no usable status has failed every lookup. */
    private void leaveValidator() {
        ClientException error = new ClientException(
                ErrorCode.UNAVAILABLE, "validatorIndex=" + validatorIndex + " has not confirmed the revocation");
        if (statusDeadlineMillis != Long.MAX_VALUE || (revocationOrdinal >= 0 && !hasRevocation)) {
            List.copyOf(queuedSequences).forEach(sequence -> recordError(sequence, error));
        }
        closeConnection();
        needsNextValidator = true;
        roundEndMillis = ports.getMillis();
    }

    private void selectValidator(int nextIndex, long nowMillis) {
        closeConnection();
        needsNextValidator = false;
        validatorIndex = nextIndex;
        roundEndMillis = nowMillis;
        queuedSequences.clear();
        lookups.forEach((sequence, evidence) -> {
            if (!evidence.hasAnswer(validatorIndex)) {
                queuedSequences.add(sequence);
            }
        });
    }

    /** Returns when to call {@link #runStep} again. */
    private long startRound(long nowMillis) {
        if (queuedSequences.isEmpty()) {
            return nowMillis + RETRY_DELAY_MILLIS;
        }
        if (connection == null) {
            connection = ports.openConnection(validatorIndex, this);
        }
        if (revocationOrdinal >= 0 && !hasRevocation) {
            statusDeadlineMillis = nowMillis + STATUS_TIMEOUT_MILLIS;
            connection.requestStatus();
            return statusDeadlineMillis;
        }
        hedgeMillis = hasHedged || revocationOrdinal >= 0 ? Long.MAX_VALUE : nowMillis + HEDGE_DELAY_MILLIS;
        for (; openCount < ROUND_SIZE && !queuedSequences.isEmpty(); openCount++) {
            long sequence = queuedSequences.first();
            queuedSequences.remove(sequence);
            connection.requestReceipt(
                    sequence,
                    receipt -> endLookup(() -> {
                        prunedLookups.recordDelivery(validatorIndex);
                        handleReceipt(receipt);
                    }),
                    error -> endLookup(() -> recordError(sequence, error)));
        }
        return hedgeMillis;
    }

    private void handleReceipt(Receipt receipt) {
        removeSequence(receipt.leaf().sequence());
        listener.handleFoundReceipt(receipt);
    }

    private void endLookup(Runnable resultHandler) {
        openCount--;
        hedgeMillis = Long.MAX_VALUE;
        roundEndMillis = ports.getMillis();
        resultHandler.run();
        listener.handleEvent();
    }

    private void recordError(long sequence, ClientException error) {
        ErrorCode code = error.getCode();
        needsNextValidator = needsNextValidator || (code != ErrorCode.NOT_FOUND && code != ErrorCode.PRUNED);
        Evidence evidence = lookups.get(sequence);
        if (evidence == null) {
            return;
        }
        if (code == ErrorCode.PRUNED && evidence.errors == null) {
            evidence.errors = new ErrorTally(ports::getCommittee, ports::getMillis);
        }
        if (code == ErrorCode.NOT_FOUND && hasRevocation) {
            evidence.denyingValidators.set(validatorIndex);
        }
        if (tryDecidePruned(validatorIndex, sequence, error)) {
            return;
        }
        if (countDenials(evidence) > ports.getCommittee().getFaultBound()) {
            removeSequence(sequence);
            listener.handleUnusedSequence(sequence);
        } else if (evidence.errors == null && revocationOrdinal < 0) {
            removeSequence(sequence);
            listener.handleFailedLookup(sequence, error);
        } else if (code == ErrorCode.NOT_FOUND) {
            // The PRUNED may have been a lie.
            listener.handleFailedLookup(sequence, error);
        }
    }

    /** Records the answer if any validator has answered PRUNED, and returns whether that ends the lookup. */
    private boolean tryDecidePruned(int answeringIndex, long sequence, ClientException error) {
        Evidence evidence = lookups.get(sequence);
        ErrorTally errors = evidence == null ? null : evidence.errors;
        if (errors == null || !prunedLookups.recordError(answeringIndex, sequence, error)) {
            return false;
        }
        errors.addError(answeringIndex, error);
        if (error.getCode() == ErrorCode.PRUNED) {
            prunedLookups.recordPrunedAnswer(answeringIndex, sequence, errors);
        }
        ClientException pruned = errors.findPrunedError();
        if (pruned != null) {
            removeSequence(sequence);
            listener.handlePrunedReceipt(sequence, pruned);
        }
        return pruned != null;
    }

    private long countDenials(Evidence evidence) {
        return evidence.denyingValidators.stream()
                .filter(ports.getDirectory()::hasValidator)
                .count();
    }
}
