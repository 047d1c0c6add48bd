package org.nauset.client.gateway;

import com.google.common.collect.HashBasedTable;
import com.google.common.collect.Table;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Queue;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.nauset.client.ClientException;
import org.nauset.client.internal.routing.GatewayConnection;
import org.nauset.client.internal.routing.GatewayPorts;
import org.nauset.client.internal.transport.ErrorTally;
import org.nauset.client.internal.transport.PauseDetector;
import org.nauset.protocol.block.Receipt;
import org.nauset.protocol.grpc.ErrorCode;

/**
 * Asks validators in parallel for the receipts that one has reported as PRUNED, because that result needs an answer from each. It only
 * adds to the answers of {@link ReceiptLookups}, which asks them in turn. Only the event loop uses it.
 */
final class PrunedLookups {
    interface ErrorHandler {
        void handleError(int validatorIndex, long sequence, ClientException error);
    }

    /** The time in which the next validator usually refutes a false PRUNED, and the pause between passes. */
    private static final long DELAY_MILLIS = 1000;

    /** A pass covers the lowest numbers. With rounds of 5 s, it ends within the lifetime of an {@link ErrorTally}'s errors. */
    private static final int PASS_SIZE = 512;

    /** A round of this length whose lookups have all failed has met their timeout. */
    private static final long ROUND_TIMEOUT_MILLIS = 4500;

    private final GatewayPorts ports;
    private final Consumer<Receipt> receiptHandler;
    private final ErrorHandler errorHandler;
    private final Runnable eventHandler;
    private final PauseDetector pauseDetector;
    private final NavigableMap<Long, ErrorTally> errorsBySequence = new TreeMap<>();
    private final Map<Integer, Source> sourcesByIndex = new TreeMap<>();
    /** The validators that have answered PRUNED since startMillis. */
    private final BitSet reportingValidators = new BitSet();

    // By validator index, when it last sent a receipt, and when it first failed after its last receipt or answer.
    private final Map<Integer, Long> deliveryMillis = new HashMap<>();
    private final Map<Integer, Long> outageStartMillis = new HashMap<>();
    /** By sequence number and validator index. */
    private final Table<Long, Integer, Long> firstFailureMillis = HashBasedTable.create();

    private long startMillis;

    PrunedLookups(
            GatewayPorts ports, Consumer<Receipt> receiptHandler, ErrorHandler errorHandler, Runnable eventHandler) {
        this.ports = ports;
        this.receiptHandler = receiptHandler;
        this.errorHandler = errorHandler;
        this.eventHandler = eventHandler;
        pauseDetector = new PauseDetector(ports::getMillis);
    }

    /** @param errors the sequence number's answers, which the owner updates */
    void recordPrunedAnswer(int validatorIndex, long sequence, ErrorTally errors) {
        if (errorsBySequence.isEmpty()) {
            startMillis = ports.getMillis();
        }
        errorsBySequence.put(sequence, errors);
        reportingValidators.set(validatorIndex);
    }

    /** The validator has sent a receipt. */
    void recordDelivery(int validatorIndex) {
        deliveryMillis.put(validatorIndex, ports.getMillis());
        outageStartMillis.remove(validatorIndex);
    }

    /**
     * Returns whether error counts towards PRUNED. A slow validator gets a number long after the quorum has answered, so it has
     * ANSWER_TIMEOUT_MILLIS from its own first failure, from its last receipt, and from the end of a pause of this process.
     */
    boolean recordError(int validatorIndex, long sequence, ClientException error) {
        if (isAnswer(error)) {
            outageStartMillis.remove(validatorIndex);
            return true;
        }
        long nowMillis = ports.getMillis();
        long failureMillis = Math.min(
                outageStartMillis.computeIfAbsent(validatorIndex, index -> nowMillis),
                firstFailureMillis.row(sequence).computeIfAbsent(validatorIndex, index -> nowMillis));
        long silenceStartMillis = Math.max(failureMillis, deliveryMillis.getOrDefault(validatorIndex, failureMillis));
        return nowMillis - Math.max(silenceStartMillis, pauseDetector.recordStep()) >= ErrorTally.ANSWER_TIMEOUT_MILLIS;
    }

    void removeSequence(long sequence) {
        firstFailureMillis.row(sequence).clear();
        if (errorsBySequence.remove(sequence) != null && errorsBySequence.isEmpty()) {
            close();
        }
    }

    /** Returns when to call it again. */
    long runStep(long nowMillis) {
        if (errorsBySequence.isEmpty()) {
            return Long.MAX_VALUE;
        }
        if (nowMillis < startMillis + DELAY_MILLIS) {
            return startMillis + DELAY_MILLIS;
        }
        updateSources(nowMillis);
        pauseDetector.recordStep();
        long dueMillis = nowMillis + PauseDetector.STEP_INTERVAL_MILLIS;
        for (Source source : sourcesByIndex.values()) {
            dueMillis = Math.min(dueMillis, source.startRound(nowMillis));
        }
        return dueMillis;
    }

    void close() {
        sourcesByIndex.values().forEach(Source::closeConnection);
        sourcesByIndex.clear();
        errorsBySequence.clear();
        reportingValidators.clear();
        outageStartMillis.clear();
    }

    private static boolean isAnswer(ClientException error) {
        return error.getCode() == ErrorCode.PRUNED || error.getCode() == ErrorCode.NOT_FOUND;
    }

    private boolean hasHonestReport() {
        return reportingValidators.cardinality() > ports.getCommittee().getFaultBound();
    }

    /** Each reporting validator adds two sources, so a false PRUNED costs few handshakes. */
    private void updateSources(long nowMillis) {
        for (Source source : List.copyOf(sourcesByIndex.values())) {
            if (!ports.getDirectory().hasValidator(source.validatorIndex)) {
                source.closeConnection();
                sourcesByIndex.remove(source.validatorIndex);
            }
        }
        int validatorCount = ports.getCommittee().listRecipients().size();
        long silentCount = sourcesByIndex.values().stream()
                .filter(source -> source.isSilent(nowMillis))
                .count();
        long targetCount = hasHonestReport()
                ? validatorCount
                : Math.min(
                        validatorCount,
                        2L * reportingValidators.cardinality()
                                + Math.min(silentCount, ports.getCommittee().getFaultBound()));
        if (sourcesByIndex.size() < targetCount) {
            for (int index : ports.getDirectory()
                    .listValidators(
                            ports.getIdentity().memberIndex(),
                            new Random(ports.getRandom().nextLong()))) {
                if (sourcesByIndex.size() < targetCount) {
                    sourcesByIndex.computeIfAbsent(index, added -> new Source(added, nowMillis));
                }
            }
        }
    }

    private final class Source implements GatewayConnection.Listener {
        final int validatorIndex;
        /** The rest of the present pass. */
        private final Queue<Long> queuedSequences = new ArrayDeque<>();

        private @Nullable GatewayConnection connection;
        private int openCount;
        private long roundStartMillis;
        private long nextPassMillis;
        /** When the validator last sent a receipt, PRUNED or NOT_FOUND. */
        private long answerMillis;

        Source(int validatorIndex, long nowMillis) {
            this.validatorIndex = validatorIndex;
            nextPassMillis = nowMillis;
            answerMillis = nowMillis;
        }

        boolean isSilent(long nowMillis) {
            return nowMillis - answerMillis >= ErrorTally.ANSWER_TIMEOUT_MILLIS;
        }

        /** Does nothing while a round is open. Returns when to call it again. */
        long startRound(long nowMillis) {
            if (openCount > 0) {
                return Long.MAX_VALUE;
            }
            if (queuedSequences.isEmpty() && nowMillis >= nextPassMillis) {
                errorsBySequence.keySet().stream().limit(PASS_SIZE).forEach(queuedSequences::add);
                schedulePass(nowMillis);
            }
            roundStartMillis = nowMillis;
            while (openCount < ReceiptLookups.ROUND_SIZE && !queuedSequences.isEmpty()) {
                long sequence = queuedSequences.remove();
                if (needsAnswer(sequence)) {
                    requestReceipt(sequence);
                }
            }
            return openCount > 0 ? Long.MAX_VALUE : nextPassMillis;
        }

        void closeConnection() {
            if (connection != null) {
                connection.close();
                connection = null;
            }
        }

        private void schedulePass(long nowMillis) {
            nextPassMillis = nowMillis + (hasHonestReport() ? DELAY_MILLIS : ErrorTally.ANSWER_TIMEOUT_MILLIS);
        }

        private boolean needsAnswer(long sequence) {
            ErrorTally errors = errorsBySequence.get(sequence);
            return errors != null
                    && !errors.hasPrunedAnswer(validatorIndex)
                    && !(errors.hasPrunedQuorum() && errors.lacksData(validatorIndex));
        }

        private void requestReceipt(long sequence) {
            if (connection == null) {
                connection = ports.openConnection(validatorIndex, this);
            }
            openCount++;
            connection.requestReceipt(sequence, this::handleReceipt, error -> handleError(sequence, error));
        }

        private void handleReceipt(Receipt receipt) {
            answerMillis = ports.getMillis();
            recordDelivery(validatorIndex);
            receiptHandler.accept(receipt);
            endLookup();
        }

        private void handleError(long sequence, ClientException error) {
            long nowMillis = ports.getMillis();
            boolean isAnswer = isAnswer(error);
            if (isAnswer) {
                answerMillis = nowMillis;
            }
            errorHandler.handleError(validatorIndex, sequence, error);
            if (openCount == 1 && isSilent(nowMillis) && nowMillis - roundStartMillis >= ROUND_TIMEOUT_MILLIS) {
                // A frozen validator would otherwise take a timeout for each round.
                while (!queuedSequences.isEmpty()) {
                    long queuedSequence = queuedSequences.remove();
                    if (needsAnswer(queuedSequence)) {
                        errorHandler.handleError(validatorIndex, queuedSequence, error);
                    }
                }
            }
            if (openCount == 1 && !isAnswer && queuedSequences.isEmpty()) {
                closeConnection();
            }
            endLookup();
        }

        private void endLookup() {
            openCount--;
            schedulePass(ports.getMillis());
            eventHandler.run();
        }
    }
}
