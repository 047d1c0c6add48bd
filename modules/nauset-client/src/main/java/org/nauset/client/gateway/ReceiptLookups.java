package org.nauset.client.gateway;

import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.nauset.client.ClientException;
import org.nauset.client.internal.routing.GatewayConnection;
import org.nauset.client.internal.routing.GatewayPorts;
import org.nauset.protocol.block.Receipt;
import org.nauset.protocol.grpc.ErrorCode;

/**
 * Requests the receipts that may precede a gateway's receipt stream, in rounds, over a connection of its own. It moves
 * to the next validator after each round with an error. Only the event loop uses it.
 */
final class ReceiptLookups {
    interface Listener {
        void handleFoundReceipt(Receipt receipt);

        /** @param error PRUNED if f + 1 validators have said so; any other code is one validator's claim */
        void handleMissingReceipt(long sequence, ClientException error);
    }

    static final int ROUND_SIZE = 16;
    private static final long IDLE_MILLIS = 10_000;

    private final GatewayPorts ports;
    private final Listener listener;
    /** By sequence number, the validators that have answered PRUNED. Bounded by the instructions in flight. */
    private final TreeMap<Long, BitSet> queuedLookups = new TreeMap<>();

    private @Nullable GatewayConnection connection;
    private int validatorIndex;
    private int openCount;
    private boolean needsNextValidator;
    private long roundEndMillis;

    ReceiptLookups(GatewayPorts ports, Listener listener) {
        this.ports = ports;
        this.listener = listener;
        validatorIndex = ports.getDirectory().listPreferred(ports.getIdentity().memberIndex()).stream()
                .findFirst()
                .orElseGet(() ->
                        ports.getDirectory().findSuccessor(ports.getIdentity().memberIndex()));
    }

    void addSequence(long sequence) {
        queuedLookups.computeIfAbsent(sequence, unusedSequence -> new BitSet());
    }

    void removeSequence(long sequence) {
        queuedLookups.remove(sequence);
    }

    /** Asks another validator, because NOT_FOUND may have been a lie. Does nothing while a round is open. */
    void repeatLookups(List<Long> sequences) {
        if (openCount == 0) {
            sequences.forEach(this::retryElsewhere);
        }
    }

    void retryElsewhere(long sequence) {
        needsNextValidator = true;
        addSequence(sequence);
    }

    /** The validator of the round whose results the listener is getting. */
    int getValidatorIndex() {
        return validatorIndex;
    }

    /** Returns when to call it again. */
    long runStep(long nowMillis) {
        if (openCount > 0) {
            return Long.MAX_VALUE;
        }
        if (!queuedLookups.isEmpty()) {
            startRound();
        } else if (nowMillis - roundEndMillis >= IDLE_MILLIS) {
            close();
        }
        return connection == null || openCount > 0 ? Long.MAX_VALUE : roundEndMillis + IDLE_MILLIS;
    }

    void close() {
        if (connection != null) {
            connection.close();
            connection = null;
        }
    }

    private void startRound() {
        if (needsNextValidator || !ports.getDirectory().hasValidator(validatorIndex)) {
            needsNextValidator = false;
            validatorIndex = ports.getDirectory().findSuccessor(validatorIndex);
            close();
        }
        if (connection == null) {
            // A failure of the connection also ends its lookups.
            connection = ports.openConnection(validatorIndex, new GatewayConnection.Listener() {});
        }
        for (; openCount < ROUND_SIZE && !queuedLookups.isEmpty(); openCount++) {
            Map.Entry<Long, BitSet> lookup = queuedLookups.pollFirstEntry();
            connection.requestReceipt(
                    lookup.getKey(),
                    receipt -> {
                        endLookup();
                        listener.handleFoundReceipt(receipt);
                    },
                    error -> handleError(lookup.getKey(), lookup.getValue(), error));
        }
    }

    private void handleError(long sequence, BitSet prunedValidators, ClientException error) {
        endLookup();
        needsNextValidator = needsNextValidator || error.getCode() != ErrorCode.NOT_FOUND;
        if (error.getCode() == ErrorCode.PRUNED) {
            prunedValidators.set(validatorIndex);
        }
        int nextIndex = ports.getDirectory().findSuccessor(validatorIndex);
        boolean isConclusive =
                prunedValidators.cardinality() > ports.getCommittee().getFaultBound();
        if (isConclusive || prunedValidators.isEmpty()) {
            listener.handleMissingReceipt(sequence, error);
        } else if (prunedValidators.get(nextIndex)) {
            listener.handleMissingReceipt(
                    sequence, new ClientException(ErrorCode.UNAVAILABLE, "every validator was asked"));
        } else {
            needsNextValidator = true;
            queuedLookups.put(sequence, prunedValidators);
            runStep(roundEndMillis);
        }
    }

    private void endLookup() {
        openCount--;
        roundEndMillis = ports.getMillis();
    }
}
