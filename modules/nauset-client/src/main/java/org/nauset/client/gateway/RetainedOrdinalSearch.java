package org.nauset.client.gateway;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.nauset.client.ClientException;
import org.nauset.client.internal.query.QuerySchedule;
import org.nauset.client.internal.routing.GatewayPorts;
import org.nauset.protocol.block.Receipt;
import org.nauset.protocol.grpc.ErrorCode;
import org.nauset.protocol.grpc.GatewayStatus;

/**
 * Finds where a gateway's receipts continue after a pruned one. It bisects the ordinals at each validator, for the first that the
 * validator delivers or has yet to assign. Of a quorum's results it takes the (f + 1)th lowest, which lies between those of two
 * honest validators, or a lower one that a receipt proves. Only the event loop uses it.
 */
final class RetainedOrdinalSearch {
    interface Listener {
        /**
         * @param includesRevocation true if the entry before ordinal is the gateway's revocation
         * @param prunedEndMillis no entry before ordinal has a later block time
         */
        void handleRetainedOrdinal(long ordinal, boolean includesRevocation, long prunedEndMillis);
    }

    /** After a quorum has finished, the time for the other validators, which may be reading an archive. */
    private static final long STRAGGLER_TIMEOUT_MILLIS = 5000;

    /** The same after f + 1 validators have delivered a receipt, if the others ignore the gateway. The caller may ask again later. */
    private static final long QUORUM_TIMEOUT_MILLIS = 15_000;

    private final GatewayPorts ports;
    private final Listener listener;
    private final Runnable eventHandler;
    private final List<Bisection> bisections = new ArrayList<>();

    /** Each validator's proof lowers one result. A liar could otherwise release its receipts one search at a time. */
    private final BitSet followedValidators = new BitSet();

    private @Nullable StatusQuery query;
    private long prunedOrdinal;
    /** Long.MAX_VALUE until enough validators have finished. */
    private long deadlineMillis;

    RetainedOrdinalSearch(GatewayPorts ports, Listener listener, Runnable eventHandler) {
        this.ports = ports;
        this.listener = listener;
        this.eventHandler = eventHandler;
    }

    void startSearch(long ordinal) {
        stopSearch();
        prunedOrdinal = ordinal;
        deadlineMillis = Long.MAX_VALUE;
        query = new StatusQuery(ports, ports.getCommittee().getQuorumSize(), 0, QuerySchedule.NEVER, eventHandler) {
            @Override
            Exchange createExchange(int validatorIndex) {
                Bisection bisection = new Bisection(this, validatorIndex);
                bisections.add(bisection);
                return bisection;
            }
        };
    }

    boolean isRunning() {
        return query != null;
    }

    /** Returns when to call it again. */
    long runStep(long nowMillis) {
        if (query != null && query.hasEpochEnded()) {
            startSearch(prunedOrdinal);
        }
        if (query == null) {
            return Long.MAX_VALUE;
        }
        long dueMillis = query.runStep();
        List<Bisection> finished = bisections.stream()
                .filter(bisection -> bisection.isFinished)
                .sorted(Comparator.comparingLong(bisection -> bisection.highOrdinal))
                .toList();
        if (finished.size() >= query.committee.getQuorumSize()) {
            deadlineMillis = Math.min(deadlineMillis, nowMillis + STRAGGLER_TIMEOUT_MILLIS);
            if (finished.size() == bisections.size() || nowMillis >= deadlineMillis) {
                finishSearch(finished, query.committee.getFaultBound());
                return nowMillis;
            }
        } else {
            // Without a quorum, a liar's claim could be the result, so only receipts count.
            List<Bisection> proven =
                    finished.stream().filter(bisection -> bisection.hasReceipt).toList();
            if (proven.size() > query.committee.getFaultBound()) {
                deadlineMillis = Math.min(deadlineMillis, nowMillis + QUORUM_TIMEOUT_MILLIS);
                if (nowMillis >= deadlineMillis) {
                    finishSearch(proven, query.committee.getFaultBound());
                    return nowMillis;
                }
            } else {
                deadlineMillis = Long.MAX_VALUE;
            }
        }
        return Math.min(dueMillis, deadlineMillis);
    }

    void stopSearch() {
        if (query != null) {
            query.close();
            query = null;
        }
        bisections.clear();
    }

    /** @param finished lowest result first */
    private void finishSearch(List<Bisection> finished, int faultBound) {
        long commonOrdinal = finished.get(faultBound).highOrdinal;
        Bisection lowest = bisections.stream()
                .filter(bisection -> bisection.hasReceipt
                        && bisection.highOrdinal < commonOrdinal
                        && !followedValidators.get(bisection.validatorIndex))
                .min(Comparator.comparingLong(bisection -> bisection.highOrdinal))
                .orElse(null);
        long prunedEndMillis = computePrunedEndMillis(lowest == null ? commonOrdinal : lowest.highOrdinal, faultBound);
        stopSearch();
        if (lowest != null) {
            followedValidators.set(lowest.validatorIndex);
            listener.handleRetainedOrdinal(lowest.highOrdinal, false, prunedEndMillis);
            return;
        }
        long revokedCount = finished.stream()
                .filter(bisection ->
                        bisection.isRevoked && !bisection.hasReceipt && bisection.highOrdinal == commonOrdinal)
                .count();
        listener.handleRetainedOrdinal(commonOrdinal, revokedCount > faultBound, prunedEndMillis);
    }

    /** The (f + 1)th lowest time for the entries before ordinal, which is at least an honest validator's; or Long.MAX_VALUE. */
    private long computePrunedEndMillis(long ordinal, int faultBound) {
        return bisections.stream()
                .filter(bisection -> bisection.lowOrdinal >= ordinal - 1 && bisection.prunedEndMillis > 0)
                .mapToLong(bisection -> bisection.prunedEndMillis)
                .sorted()
                .skip(faultBound)
                .findFirst()
                .orElse(Long.MAX_VALUE);
    }

    private final class Bisection extends StatusQuery.Exchange {
        /** Pruned, or below the search. The first ordinal is probed again, because its archive may have returned. */
        long lowOrdinal = prunedOrdinal - 1;

        /** What the validator has reported for lowOrdinal, or 0. */
        long prunedEndMillis;
        /** Delivered if hasReceipt, and otherwise the validator's next ordinal. */
        long highOrdinal;

        long probedOrdinal;
        boolean hasReceipt;
        boolean isRevoked;
        boolean isFinished;

        Bisection(StatusQuery owner, int validatorIndex) {
            owner.super(validatorIndex);
        }

        @Override
        void processStatus(GatewayStatus status) {
            if (status.getNextOrdinal() > Math.max(lowOrdinal, prunedOrdinal)) {
                highOrdinal = hasReceipt ? highOrdinal : status.getNextOrdinal();
                isRevoked = status.getIsRevoked();
                probeMidpoint();
            } else {
                failRequest("the validator lags, with nextOrdinal=" + status.getNextOrdinal());
            }
        }

        @Override
        public void handleReceipts(List<Receipt> receipts, long endOrdinal) {
            continueRequest().stopReceipts();
            highOrdinal = probedOrdinal;
            hasReceipt = true;
            probeMidpoint();
            eventHandler.run();
        }

        @Override
        public void handleFailure(ClientException error) {
            if (error.getCode() == ErrorCode.PRUNED && probedOrdinal > lowOrdinal && probedOrdinal < highOrdinal) {
                lowOrdinal = probedOrdinal;
                prunedEndMillis = error.getError().getPrunedEndMillis();
                probeMidpoint();
                eventHandler.run();
            } else {
                super.handleFailure(error);
            }
        }

        private void probeMidpoint() {
            isFinished = highOrdinal - lowOrdinal == 1;
            if (isFinished) {
                closeConnection();
                completeRequest();
            } else {
                probedOrdinal = lowOrdinal + (highOrdinal - lowOrdinal) / 2;
                continueRequest().startReceipts(probedOrdinal);
            }
        }
    }
}
