package org.nauset.client.internal.routing;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.nauset.client.ClientException;
import org.nauset.client.internal.query.CompletionRule;
import org.nauset.client.internal.query.QueryResult;
import org.nauset.client.internal.query.QuerySchedule;
import org.nauset.client.internal.query.QuorumQuery;
import org.nauset.client.internal.transport.ValidatorConnection;
import org.nauset.protocol.api.ApiMessages;
import org.nauset.protocol.block.Receipt;

/**
 * After a link has answered PRUNED, runs a {@link QuorumQuery} for the receipts from the next ordinal, over connections of its own,
 * which liars cannot hold as they can the links. A validator that has the receipts streams them until the owner closes the search.
 */
final class RetentionSearch implements QuorumQuery.Transport {
    /** The time for another link to deliver, which is the usual case. */
    private static final long START_DELAY_MILLIS = 1000;
    /** After a query without a result, the first PRUNED was probably a lie, so the next query backs off. */
    private static final long MIN_RETRY_MILLIS = 10_000;

    private static final long MAX_RETRY_MILLIS = 3_600_000;

    /** The streams of an idle gateway are silent, so a shorter hedge delay would let a false PRUNED cause many handshakes. */
    private static final QuerySchedule SCHEDULE =
            QuerySchedule.createHedged(QuorumQuery.ANSWER_TIMEOUT_MILLIS, QuorumQuery.ANSWER_TIMEOUT_MILLIS);

    /** Per validator and ordinal, what counts as progress: the parts of two messages of the largest size. */
    private static final int MAX_PART_COUNT = 4 * ApiMessages.TARGET_MESSAGE_BYTES / ValidatorConnection.PROGRESS_BYTES;

    private final GatewayPorts ports;
    private final ReceiptSources sources;
    private final Consumer<List<Receipt>> receiptHandler;
    private final Runnable eventHandler;
    /** By validator index. Without a query, it has at most the stream that has supplied the last receipts. */
    private final Map<Integer, Stream> streams = new TreeMap<>();

    /** The validators whose links have answered PRUNED for this ordinal. */
    private final BitSet reportingValidators = new BitSet();

    // A validator's index for each part that has arrived on its link, or on a stream of this search.
    private final Multiset<Integer> linkParts = HashMultiset.create();
    private final Multiset<Integer> streamParts = HashMultiset.create();
    /** By validator index, when the last part that counts arrived on its link. */
    private final Map<Integer, Long> linkProgressMillis = new HashMap<>();

    private @Nullable QuorumQuery<Receipt, Receipt> query;
    private int queryEpoch;
    private long nextQueryMillis;
    /** The queries in a row in which no honest validator has answered. */
    private int attemptCount;

    private @Nullable ClientException prunedError;

    RetentionSearch(
            GatewayPorts ports, ReceiptSources sources, Consumer<List<Receipt>> receiptHandler, Runnable eventHandler) {
        this.ports = ports;
        this.sources = sources;
        this.receiptHandler = receiptHandler;
        this.eventHandler = eventHandler;
        nextQueryMillis = ports.getMillis() + START_DELAY_MILLIS;
    }

    /** Each validator can end the backoff once, but none can interrupt a stream that supplies receipts. */
    void recordPrunedLink(int validatorIndex) {
        if (!reportingValidators.get(validatorIndex) && streams.isEmpty()) {
            nextQueryMillis = Math.min(nextQueryMillis, ports.getMillis() + START_DELAY_MILLIS);
        }
        reportingValidators.set(validatorIndex);
    }

    void recordLinkProgress(int validatorIndex) {
        if (linkParts.add(validatorIndex, 1) < MAX_PART_COUNT) {
            linkProgressMillis.put(validatorIndex, ports.getMillis());
            if (query != null) {
                query.recordProgress(validatorIndex);
            }
        }
    }

    /** The end of the search, for which {@link ClientException#isPrunedAtQuorum} holds, or null. */
    @Nullable
    ClientException findPrunedError() {
        return prunedError;
    }

    /** Returns when to call it again. */
    long runStep(long nowMillis) {
        if (query == null
                ? nowMillis >= nextQueryMillis
                : queryEpoch != ports.getCommittee().epoch()) {
            startQuery();
        }
        if (query == null) {
            return nextQueryMillis;
        }
        long dueMillis = query.runStep();
        if (!(query.findResult() instanceof QueryResult.Failure<Receipt> failure)) {
            return dueMillis;
        }
        prunedError = failure.error().isPrunedAtQuorum() ? failure.error() : null;
        nextQueryMillis = nowMillis + drawRetryDelay(query);
        close();
        return nextQueryMillis;
    }

    void close() {
        List.copyOf(streams.keySet()).forEach(this::abortRequest);
        query = null;
    }

    @Override
    public boolean trySendRequest(int validatorIndex) {
        if (isLinkDelivering(validatorIndex)) {
            return false;
        }
        streams.put(validatorIndex, new Stream(validatorIndex));
        return true;
    }

    @Override
    public void abortRequest(int validatorIndex) {
        Stream stream = streams.remove(validatorIndex);
        if (stream != null) {
            stream.connection.close();
        }
    }

    /** If so, a second stream of the same receipts would halve the rate. */
    private boolean isLinkDelivering(int validatorIndex) {
        Long progressMillis = linkProgressMillis.get(validatorIndex);
        return progressMillis != null && ports.getMillis() - progressMillis < QuorumQuery.RECONNECT_TIMEOUT_MILLIS;
    }

    private long drawRetryDelay(QuorumQuery<?, ?> endedQuery) {
        if (endedQuery.hasHonestPrunedAnswer()) {
            return MIN_RETRY_MILLIS;
        }
        // Without a report for this ordinal, the gateway has passed the deleted receipts and is idle.
        return reportingValidators.isEmpty()
                ? MAX_RETRY_MILLIS
                : Backoff.drawDelay(MIN_RETRY_MILLIS, attemptCount++, MAX_RETRY_MILLIS, ports.getRandom());
    }

    private void startQuery() {
        close();
        ValidatorDirectory directory = ports.getDirectory();
        // The reporting validators are responsive, and each answer adds two validators.
        List<Integer> validators =
                directory
                        .listHolders(
                                ports.getIdentity().memberIndex(),
                                new Random(ports.getRandom().nextLong()))
                        .stream()
                        .sorted(Comparator.comparing(index -> !reportingValidators.get(index)))
                        .toList();
        queryEpoch = directory.getCommittee().epoch();
        query = new QuorumQuery<>(
                directory.getCommittee(),
                validators,
                CompletionRule.acceptFirstReply(Integer.MAX_VALUE),
                SCHEDULE,
                this,
                ports::getMillis);
    }

    private final class Stream implements GatewayConnection.Listener {
        final int validatorIndex;
        final GatewayConnection connection;

        Stream(int validatorIndex) {
            this.validatorIndex = validatorIndex;
            connection = ports.openConnection(validatorIndex, this);
            connection.startReceipts(sources.getNextOrdinal());
        }

        @Override
        public void handleStreamProgress() {
            if (streamParts.add(validatorIndex, 1) >= MAX_PART_COUNT) {
                return;
            }
            if (query != null) {
                query.recordProgress(validatorIndex);
            } else {
                nextQueryMillis = ports.getMillis() + QuorumQuery.ANSWER_TIMEOUT_MILLIS;
            }
        }

        @Override
        public void handleReceipts(List<Receipt> receipts, long endOrdinal) {
            if (endOrdinal <= sources.getNextOrdinal()) {
                return;
            }
            // The other answers concern an earlier ordinal.
            streams.remove(validatorIndex);
            close();
            if (isLinkDelivering(validatorIndex)) {
                connection.close();
            } else {
                streams.put(validatorIndex, this);
            }
            linkParts.clear();
            streamParts.clear();
            reportingValidators.clear();
            attemptCount = 0;
            prunedError = null;
            nextQueryMillis = ports.getMillis() + QuorumQuery.ANSWER_TIMEOUT_MILLIS;
            receiptHandler.accept(receipts);
        }

        @Override
        public void handleFailure(ClientException error) {
            abortRequest(validatorIndex);
            if (query != null) {
                query.recordError(validatorIndex, error);
            } else {
                nextQueryMillis = ports.getMillis() + START_DELAY_MILLIS;
            }
            eventHandler.run();
        }
    }
}
