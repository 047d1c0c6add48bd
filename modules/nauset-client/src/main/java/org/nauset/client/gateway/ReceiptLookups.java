package org.nauset.client.gateway;

import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.nauset.client.ClientException;
import org.nauset.client.internal.query.CompletionRule;
import org.nauset.client.internal.query.QueryResult;
import org.nauset.client.internal.query.QuerySchedule;
import org.nauset.client.internal.query.QuorumQuery;
import org.nauset.client.internal.routing.GatewayPorts;
import org.nauset.client.internal.routing.ValidatorDirectory;
import org.nauset.protocol.block.Receipt;
import org.nauset.protocol.genesis.Committee;
import org.nauset.protocol.grpc.ErrorCode;

/**
 * Requests the receipts that may precede a gateway's receipt stream, each with a {@link QuorumQuery}. Most numbers are simply not
 * final yet, so a lookup is dropped at its first error, unless a validator has answered PRUNED, the gateway is revoked, or a
 * session may have freed the number. Only the event loop uses it.
 */
final class ReceiptLookups implements LookupConnection.Listener {
    interface Listener {
        void handleFoundReceipt(Receipt receipt);

        /** One validator has denied the number, or the lookup has been dropped after its error. */
        void handleFailedLookup(long sequence, ClientException error);

        /** {@link ClientException#isPrunedAtQuorum} holds for error. */
        void handlePrunedReceipt(long sequence, ClientException error);

        /** An honest validator has no entry with this number, which a revocation or a session has closed. */
        void handleUnusedSequence(long sequence);

        /** The validator that gets the gateway's envelopes, or -1. */
        int getPrimaryIndex();

        /** The owner must call {@link ReceiptLookups#runStep}. */
        void handleEvent();
    }

    /** The number of concurrent lookups. */
    static final int ROUND_SIZE = 16;

    private static final QuerySchedule SCHEDULE = QuerySchedule.createHedged(1000, QuorumQuery.ANSWER_TIMEOUT_MILLIS);

    /** The pause before another validator is asked first. */
    private static final long ROTATION_DELAY_MILLIS = 100;

    /** The pause after a query in which too few validators have answered. */
    private static final long RETRY_DELAY_MILLIS = 2000;

    /** The pause after a suspected gap was not one. It limits the handshakes that a liar's status can cause. */
    private static final long GAP_RETRY_DELAY_MILLIS = 20_000;

    private final GatewayPorts ports;
    private final Listener listener;

    /** The lookups that have not started. Bounded by the instructions in flight. */
    private final Set<Long> queuedSequences = new LinkedHashSet<>();

    /** The queued or running lookups of {@link #addSuspectedGap}. */
    private final Set<Long> suspectedGaps = new HashSet<>();

    private final Map<Long, Lookup> lookupsBySequence = new TreeMap<>();
    private final Map<Integer, LookupConnection> connectionsByIndex = new TreeMap<>();

    private ValidatorDirectory directory;
    /** The validator that a new lookup asks first. */
    private int firstValidatorIndex;

    private int lastFailedIndex = -1;
    private long nextStartMillis;
    private long nextGapProofMillis = Long.MIN_VALUE;
    private long orderSeed;

    /** The last query that a quorum has answered with PRUNED, until a receipt arrives or no lookup remains. */
    private @Nullable QuorumQuery<Receipt, Receipt> prunedQuery;

    /** The ordinal of the gateway's revocation, or -1. */
    private long revocationOrdinal = -1;

    ReceiptLookups(GatewayPorts ports, Listener listener) {
        this.ports = ports;
        this.listener = listener;
        directory = ports.getDirectory();
        int memberIndex = ports.getIdentity().memberIndex();
        firstValidatorIndex =
                directory.listPreferred(memberIndex).stream().findFirst().orElse(directory.findSuccessor(memberIndex));
        nextStartMillis = ports.getMillis();
    }

    void addSequence(long sequence) {
        if (!lookupsBySequence.containsKey(sequence)) {
            queuedSequences.add(sequence);
        }
    }

    /** Asks for f + 1 denials from validators at which the number is no longer open, unless such a lookup has just failed. */
    void addSuspectedGap(long sequence) {
        if (ports.getMillis() >= nextGapProofMillis && !lookupsBySequence.containsKey(sequence)) {
            suspectedGaps.add(sequence);
            addSequence(sequence);
        }
    }

    void removeSequence(long sequence) {
        suspectedGaps.remove(sequence);
        lookupsBySequence.remove(sequence);
        queuedSequences.remove(sequence);
    }

    /** Asks another validator, because NOT_FOUND may have been a lie. */
    void repeatLookups(List<Long> sequences) {
        if (isIdle() && !sequences.isEmpty()) {
            leaveValidator(firstValidatorIndex);
        }
        sequences.forEach(this::addSequence);
    }

    void retryElsewhere(long sequence) {
        leaveValidator(lastFailedIndex);
        addSequence(sequence);
    }

    /** From now on no number can become final, so NOT_FOUND from f + 1 validators that have the revocation decides a lookup. */
    void recordRevocation(long ordinal) {
        revocationOrdinal = ordinal;
        restartLookups();
    }

    /** Returns when to call it again. */
    long runStep(long nowMillis) {
        if (!directory.equals(ports.getDirectory())) {
            directory = ports.getDirectory();
            restartLookups();
        }
        if (isIdle()) {
            prunedQuery = null;
            return closeExpiredConnections(nowMillis);
        }
        List.copyOf(lookupsBySequence.values()).forEach(Lookup::reportResult);
        while (nowMillis >= nextStartMillis && lookupsBySequence.size() < ROUND_SIZE && !queuedSequences.isEmpty()) {
            long sequence = queuedSequences.iterator().next();
            queuedSequences.remove(sequence);
            lookupsBySequence.put(sequence, new Lookup(sequence));
        }
        long dueMillis = Long.MAX_VALUE;
        for (Lookup lookup : List.copyOf(lookupsBySequence.values())) {
            if (lookup.isActive()) {
                dueMillis = Math.min(dueMillis, lookup.query.runStep());
            }
        }
        if (isIdle()) {
            prunedQuery = null;
        } else if (!queuedSequences.isEmpty() && lookupsBySequence.size() < ROUND_SIZE) {
            dueMillis = Math.min(dueMillis, Math.max(nowMillis, nextStartMillis));
        }
        return Math.min(dueMillis, closeExpiredConnections(nowMillis));
    }

    void close() {
        restartLookups();
        queuedSequences.clear();
    }

    @Override
    public void handleReceipt(int validatorIndex, Receipt receipt) {
        long sequence = receipt.leaf().sequence();
        if (prunedQuery != null || lookupsBySequence.containsKey(sequence)) {
            firstValidatorIndex = validatorIndex;
        }
        prunedQuery = null;
        removeSequence(sequence);
        listener.handleFoundReceipt(receipt);
    }

    @Override
    public void handleError(int validatorIndex, long sequence, ClientException error) {
        // Such a denial answers an earlier lookup.
        if (error.getCode() != ErrorCode.NOT_FOUND || !needsPermanentDenial(sequence)) {
            recordError(validatorIndex, sequence, error);
        }
    }

    @Override
    public void handlePermanentDenial(int validatorIndex, long sequence, ClientException error) {
        recordError(validatorIndex, sequence, error);
    }

    private boolean needsPermanentDenial(long sequence) {
        return revocationOrdinal >= 0 || suspectedGaps.contains(sequence);
    }

    private void recordError(int validatorIndex, long sequence, ClientException error) {
        Lookup lookup = lookupsBySequence.get(sequence);
        if (lookup == null) {
            return;
        }
        ErrorCode code = error.getCode();
        lastFailedIndex = validatorIndex;
        lookup.query.recordError(validatorIndex, error);
        lookup.needsResult |= code == ErrorCode.PRUNED;
        if (!lookup.needsResult) {
            removeSequence(sequence);
            if (code != ErrorCode.NOT_FOUND) {
                leaveValidator(validatorIndex);
            }
            listener.handleFailedLookup(sequence, error);
        } else if (code == ErrorCode.NOT_FOUND) {
            // The PRUNED may have been a lie.
            listener.handleFailedLookup(sequence, error);
        }
    }

    @Override
    public void handleEvent() {
        listener.handleEvent();
    }

    private boolean isIdle() {
        return lookupsBySequence.isEmpty() && queuedSequences.isEmpty();
    }

    private void leaveValidator(int validatorIndex) {
        if (validatorIndex == firstValidatorIndex) {
            firstValidatorIndex = directory.findSuccessor(validatorIndex);
        }
        nextStartMillis = Math.max(nextStartMillis, ports.getMillis() + ROTATION_DELAY_MILLIS);
    }

    /** Discards all connections and answers. */
    private void restartLookups() {
        connectionsByIndex.values().forEach(LookupConnection::close);
        connectionsByIndex.clear();
        queuedSequences.addAll(lookupsBySequence.keySet());
        lookupsBySequence.clear();
        prunedQuery = null;
    }

    /** Returns when the next one expires. */
    private long closeExpiredConnections(long nowMillis) {
        long dueMillis = Long.MAX_VALUE;
        for (LookupConnection connection : connectionsByIndex.values()) {
            if (nowMillis >= connection.getExpiryMillis()) {
                connection.close();
            } else {
                dueMillis = Math.min(dueMillis, connection.getExpiryMillis());
            }
        }
        connectionsByIndex.values().removeIf(LookupConnection::isClosed);
        return dueMillis;
    }

    /** Concurrent lookups use the same order, so that they share their connections. */
    private List<Integer> listValidators() {
        int primaryIndex = listener.getPrimaryIndex();
        if (connectionsByIndex.isEmpty() && lookupsBySequence.isEmpty()) {
            orderSeed = ports.getRandom().nextLong();
        }
        return directory.listHolders(ports.getIdentity().memberIndex(), new Random(orderSeed)).stream()
                .sorted(Comparator.<Integer, Boolean>comparing(index -> index != firstValidatorIndex)
                        .thenComparing(index -> index != primaryIndex))
                .toList();
    }

    private final class Lookup implements QuorumQuery.Transport {
        final long sequence;
        final QuorumQuery<Receipt, Receipt> query;
        /** If false, the first error drops the lookup. */
        boolean needsResult;

        Lookup(long sequence) {
            this.sequence = sequence;
            Committee committee = directory.getCommittee();
            query = new QuorumQuery<>(
                    committee,
                    listValidators(),
                    CompletionRule.acceptFirstReply(
                            needsPermanentDenial(sequence) ? committee.getFaultBound() + 1 : committee.getQuorumSize()),
                    SCHEDULE,
                    this,
                    ports::getMillis);
            needsResult = needsPermanentDenial(sequence) || prunedQuery != null;
            if (prunedQuery != null) {
                query.continueSeries(prunedQuery);
            }
        }

        /** Any call of the listener may remove lookups. */
        boolean isActive() {
            return equals(lookupsBySequence.get(sequence));
        }

        void reportResult() {
            if (!isActive() || !(query.findResult() instanceof QueryResult.Failure<Receipt> failure)) {
                return;
            }
            boolean isAbsent = failure instanceof QueryResult.Absent;
            boolean isUnused = isAbsent && needsPermanentDenial(sequence);
            boolean isSuspectedGap = revocationOrdinal < 0 && suspectedGaps.contains(sequence);
            removeSequence(sequence);
            if (failure.error().isPrunedAtQuorum()) {
                prunedQuery = query;
                listener.handlePrunedReceipt(sequence, failure.error());
            } else if (isUnused) {
                listener.handleUnusedSequence(sequence);
            } else if (isSuspectedGap) {
                nextGapProofMillis = ports.getMillis() + GAP_RETRY_DELAY_MILLIS;
                listener.handleFailedLookup(sequence, failure.error());
            } else if (isAbsent || !needsResult) {
                listener.handleFailedLookup(sequence, failure.error());
            } else {
                queuedSequences.add(sequence);
                nextStartMillis = ports.getMillis() + RETRY_DELAY_MILLIS;
            }
        }

        @Override
        public boolean trySendRequest(int validatorIndex) {
            if (!isActive()) {
                return false;
            }
            LookupConnection connection = connectionsByIndex.get(validatorIndex);
            if (connection == null || connection.isClosed()) {
                connection = new LookupConnection(ports, validatorIndex, revocationOrdinal, ReceiptLookups.this);
                connectionsByIndex.put(validatorIndex, connection);
            }
            return connection.tryRequestReceipt(sequence, needsPermanentDenial(sequence));
        }

        @Override
        public void abortRequest(int validatorIndex) {
            LookupConnection connection = connectionsByIndex.get(validatorIndex);
            if (connection != null) {
                connection.abortRequest(sequence);
            }
        }
    }
}
