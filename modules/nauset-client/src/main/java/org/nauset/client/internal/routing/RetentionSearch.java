package org.nauset.client.internal.routing;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.nauset.client.ClientException;
import org.nauset.client.internal.transport.ErrorTally;
import org.nauset.client.internal.transport.PauseDetector;
import org.nauset.client.internal.transport.ValidatorConnection;
import org.nauset.protocol.api.ApiMessages;
import org.nauset.protocol.block.Receipt;
import org.nauset.protocol.grpc.ErrorCode;

/**
 * After a link has answered PRUNED, asks all validators for the receipts from one ordinal, over connections of its own, which
 * liars cannot hold as they can the links. It ends with {@link ErrorTally#findPrunedError}, or when the owner closes it. A
 * validator that has the receipts streams them meanwhile.
 */
final class RetentionSearch {
    /** The time for another link to deliver, which is the usual case. */
    private static final long START_DELAY_MILLIS = 1000;
    /** Between passes over the validators that have not answered PRUNED. */
    private static final long PASS_DELAY_MILLIS = 1000;
    /** After more than f validators have failed, the first PRUNED was probably a lie, so the next attempt backs off. */
    private static final long MIN_RETRY_MILLIS = 10_000;

    private static final long MAX_RETRY_MILLIS = 3_600_000;

    /** Per validator and ordinal, what counts as progress: the parts of two messages of the largest size. */
    private static final int MAX_PART_COUNT = 4 * ApiMessages.TARGET_MESSAGE_BYTES / ValidatorConnection.PROGRESS_BYTES;

    private final GatewayPorts ports;
    private final ReceiptSources sources;
    private final Consumer<List<Receipt>> receiptHandler;
    private final Runnable eventHandler;
    private final ErrorTally errors;
    private final Queue<Integer> unaskedValidators = new ArrayDeque<>();
    private final List<Stream> streams = new ArrayList<>();

    /** The validators whose links have answered PRUNED for this ordinal. */
    private final BitSet reportingValidators = new BitSet();

    // A validator's index for each part that has arrived on its link, or on a stream of this search.
    private final Multiset<Integer> linkParts = HashMultiset.create();
    private final Multiset<Integer> streamParts = HashMultiset.create();
    /** By validator index, when the last part that counts arrived on its link. */
    private final Map<Integer, Long> linkProgressMillis = new HashMap<>();

    private long nextPassMillis = Long.MAX_VALUE;
    // Since the first pass of the present attempt began.
    private int prunedCount;
    private int failureCount;
    /** The attempts that have found neither a receipt nor a quorum. */
    private int attemptCount;

    RetentionSearch(
            GatewayPorts ports, ReceiptSources sources, Consumer<List<Receipt>> receiptHandler, Runnable eventHandler) {
        this.ports = ports;
        this.sources = sources;
        this.receiptHandler = receiptHandler;
        this.eventHandler = eventHandler;
        errors = new ErrorTally(ports::getCommittee, ports::getMillis);
        schedulePass();
    }

    /** Each validator can end the backoff once. */
    void recordPrunedLink(int validatorIndex) {
        if (!reportingValidators.get(validatorIndex)) {
            reportingValidators.set(validatorIndex);
            schedulePass();
        }
    }

    /** On a slow link, one message takes longer than any timeout. */
    void recordLinkProgress(int validatorIndex) {
        if (linkParts.add(validatorIndex, 1) < MAX_PART_COUNT) {
            linkProgressMillis.put(validatorIndex, ports.getMillis());
        }
    }

    @Nullable
    ClientException findPrunedError() {
        return linkProgressMillis.keySet().stream().anyMatch(this::isLinkDelivering) ? null : errors.findPrunedError();
    }

    /** Returns when to call it again. */
    long runStep(long nowMillis) {
        errors.recordStep();
        errors.removeExpiredErrors();
        for (Stream stream : List.copyOf(streams)) {
            if (nowMillis >= stream.deadlineMillis) {
                endStream(
                        stream,
                        new ClientException(
                                ErrorCode.UNAVAILABLE,
                                "validatorIndex=" + stream.validatorIndex + " delivers nothing"));
            }
        }
        if (streams.isEmpty() && unaskedValidators.isEmpty() && nowMillis >= nextPassMillis) {
            startPass();
        }
        // A false PRUNED therefore costs few handshakes at a time.
        while (countRecentStreams(nowMillis) < 2L * (prunedCount + 1) && !unaskedValidators.isEmpty()) {
            streams.add(new Stream(unaskedValidators.remove(), nowMillis));
        }
        long dueMillis = streams.stream()
                .mapToLong(stream -> stream.deadlineMillis)
                .min()
                .orElse(nextPassMillis);
        return errors.hasPrunedQuorum()
                ? Math.min(dueMillis, nowMillis + PauseDetector.STEP_INTERVAL_MILLIS)
                : dueMillis;
    }

    void close() {
        streams.forEach(stream -> stream.connection.close());
        streams.clear();
        unaskedValidators.clear();
    }

    /** Liars can keep their streams open for over an hour with the parts of one message. */
    private long countRecentStreams(long nowMillis) {
        return streams.stream()
                .filter(stream -> nowMillis - stream.startMillis < ErrorTally.ANSWER_TIMEOUT_MILLIS)
                .count();
    }

    private boolean isLinkDelivering(int validatorIndex) {
        return ports.getMillis() - linkProgressMillis.getOrDefault(validatorIndex, ClusterTiming.DISTANT_PAST)
                < ErrorTally.ANSWER_TIMEOUT_MILLIS;
    }

    private void schedulePass() {
        nextPassMillis = Math.min(nextPassMillis, ports.getMillis() + START_DELAY_MILLIS);
    }

    private void startPass() {
        nextPassMillis = ports.getMillis() + PASS_DELAY_MILLIS;
        if (!errors.hasPrunedQuorum()) {
            errors.clear();
            prunedCount = 0;
            failureCount = 0;
        }
        ports
                .getDirectory()
                .listValidators(
                        ports.getIdentity().memberIndex(),
                        new Random(ports.getRandom().nextLong()))
                .stream()
                .filter(index -> !isLinkDelivering(index) && (!errors.hasPrunedQuorum() || !errors.lacksData(index)))
                .forEach(unaskedValidators::add);
    }

    private void endStream(Stream stream, ClientException error) {
        streams.remove(stream);
        stream.connection.close();
        errors.addError(stream.validatorIndex, error);
        if (error.getCode() == ErrorCode.PRUNED) {
            prunedCount++;
        } else if (++failureCount > ports.getCommittee().getFaultBound() + 2 * prunedCount) {
            unaskedValidators.clear();
        }
        if (streams.isEmpty() && unaskedValidators.isEmpty()) {
            nextPassMillis = ports.getMillis() + drawPassDelay();
        }
    }

    private long drawPassDelay() {
        if (errors.hasHonestPrunedAnswer()) {
            return errors.hasPrunedQuorum() ? PASS_DELAY_MILLIS : MIN_RETRY_MILLIS;
        }
        return Backoff.drawDelay(MIN_RETRY_MILLIS, attemptCount++, MAX_RETRY_MILLIS, ports.getRandom());
    }

    private final class Stream implements GatewayConnection.Listener {
        final int validatorIndex;
        final GatewayConnection connection;
        final long startMillis;
        long deadlineMillis;

        Stream(int validatorIndex, long nowMillis) {
            this.validatorIndex = validatorIndex;
            startMillis = nowMillis;
            deadlineMillis = nowMillis + ErrorTally.ANSWER_TIMEOUT_MILLIS;
            connection = ports.openConnection(validatorIndex, this);
            connection.startReceipts(sources.getNextOrdinal());
        }

        @Override
        public void handleConnected() {
            deadlineMillis = ports.getMillis() + ErrorTally.ANSWER_TIMEOUT_MILLIS;
        }

        @Override
        public void handleStreamProgress() {
            if (streamParts.add(validatorIndex, 1) < MAX_PART_COUNT) {
                deadlineMillis = ports.getMillis() + ErrorTally.ANSWER_TIMEOUT_MILLIS;
            }
        }

        @Override
        public void handleReceipts(List<Receipt> receipts, long endOrdinal) {
            if (endOrdinal <= sources.getNextOrdinal()) {
                return;
            }
            // The other answers concern an earlier ordinal.
            streams.remove(this);
            close();
            errors.clear();
            if (isLinkDelivering(validatorIndex)) {
                // A second stream of the same receipts would halve the rate.
                connection.close();
                nextPassMillis = ports.getMillis() + ErrorTally.ANSWER_TIMEOUT_MILLIS;
            } else {
                streams.add(this);
            }
            linkParts.clear();
            streamParts.clear();
            reportingValidators.clear();
            attemptCount = 0;
            deadlineMillis = ports.getMillis() + ErrorTally.ANSWER_TIMEOUT_MILLIS;
            receiptHandler.accept(receipts);
        }

        @Override
        public void handleFailure(ClientException error) {
            endStream(this, error);
            eventHandler.run();
        }
    }
}
