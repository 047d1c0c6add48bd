package org.nauset.client.reader.internal;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Suppliers;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.function.IntUnaryOperator;
import java.util.function.LongUnaryOperator;
import java.util.stream.IntStream;
import org.nauset.client.ClientException;
import org.nauset.client.reader.ReaderStatistics;
import org.nauset.protocol.block.BlockHeader;
import org.nauset.protocol.block.Checkpoint;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.genesis.DealtCluster;
import org.nauset.protocol.grpc.ErrorCode;

/**
 * A selector in simulated time, against validators that certify 40,000 entries of 300 bytes per second. Connections have
 * a handshake, slow start and the window of default TCP buffers, and share the reader's link. The reader prefers validator
 * 0, and takes its standbys in index order.
 */
final class ReaderSimulation implements ReaderPort {
    private static final int TICK_MILLIS = 10;
    private static final int BLOCK_MILLIS = 50;
    private static final int BLOCK_ENTRY_COUNT = 2000;
    private static final long BLOCK_BYTES = createHeader(0).computeEntriesBytes();
    private static final long STATUS_TIMEOUT_MILLIS = 5000;
    private static final double INITIAL_WINDOW_BYTES = 14_600;
    private static final double MAX_WINDOW_BYTES = 3 << 20;

    /** One validator, and the reader's connection to it. */
    static final class Validator {
        /** From the current time to the time up to which it streams blocks. */
        LongUnaryOperator streamClock = LongUnaryOperator.identity();
        /** The same for its status. */
        LongUnaryOperator statusClock = LongUnaryOperator.identity();

        boolean isKilled;
        boolean isFrozen;
        boolean refusesStreams;
        long firstRetainedPosition;
        /** The present connection drops all packets; a new one works. */
        boolean isConnectionSilent;

        double maxBytesPerMilli = Double.MAX_VALUE;

        private int roundTripMillis;
        private long connectedMillis = -1;
        private long statusDueMillis = -1;
        private long streamStartMillis = -1;
        private long nextBlockIndex;
        private double transferredBytes;
        private double windowBytes;
        private long transferMillis;
        private boolean isPaused;

        private boolean isSilent() {
            return isFrozen || isConnectionSilent;
        }
    }

    final List<Validator> validators = new ArrayList<>();
    /** 1 Gbit/s. */
    double linkBytesPerMilli = 125_000;

    long applicationMillisPerBlock;
    boolean isApplicationPaused;
    /** When the last block is certified. */
    long idleFromMillis = Long.MAX_VALUE;

    final List<ClientException> searchErrors = new ArrayList<>();
    long nowMillis;
    long maxLagMillis;
    long maxBufferedBytes;
    long consumedPosition;
    int openedConnectionCount;
    int openedStreamCount;

    private final long historyMillis;
    private SourceSelector selector;
    private final PositionSearch search;
    private final Queue<VerifiedBlock> deliveredBlocks = new ArrayDeque<>();
    private long applicationFreeMillis;

    /** @param historyMillis the age of the cluster when the reader starts at position 0 */
    ReaderSimulation(int validatorCount, IntUnaryOperator roundTripMillis, long historyMillis, long seed) {
        this.historyMillis = historyMillis;
        for (int index = 0; index < validatorCount; index++) {
            validators.add(new Validator());
            validators.get(index).roundTripMillis = roundTripMillis.applyAsInt(index);
        }
        List<Integer> indexes = IntStream.range(0, validatorCount).boxed().toList();
        selector = new SourceSelector(indexes, 1, (validatorCount - 1) / 3, 0, this, new Random(seed));
        search = new PositionSearch(
                selector,
                Suppliers.memoize(() -> DealtCluster.dealLocalCluster(validatorCount, 1, new Random(1))
                        .genesis()
                        .createCommittee()),
                () -> nowMillis);
    }

    /** Before the first run: each validator then stands for one connection to the same validator. */
    void pinReader() {
        selector = SourceSelector.createPinned(0, this, new Random(1));
    }

    void runFor(long durationMillis) {
        for (long endMillis = nowMillis + durationMillis; nowMillis < endMillis; nowMillis += TICK_MILLIS) {
            ClientException error = search.runStep();
            if (error != null) {
                searchErrors.add(error);
            }
            selector.advanceTime(nowMillis);
            double shareBytesPerMilli = computeFairShare();
            for (int index = 0; index < validators.size(); index++) {
                replyToStatus(index);
                transferBlocks(index, shareBytesPerMilli);
            }
            maxBufferedBytes = Math.max(maxBufferedBytes, getStatistics().bufferedBytes());
            consumeBlocks();
            maxLagMillis = Math.max(maxLagMillis, computeLagMillis());
        }
    }

    /** The age of the oldest entry that the application has not taken. */
    long computeLagMillis() {
        long blockIndex = consumedPosition / BLOCK_ENTRY_COUNT;
        return blockIndex >= countBlocks(nowMillis) ? 0 : historyMillis + nowMillis - (blockIndex + 1) * BLOCK_MILLIS;
    }

    ReaderStatistics getStatistics() {
        return selector.createStatistics(null, nowMillis);
    }

    @Override
    public void requestStatus(int validatorIndex) {
        Validator validator = validators.get(validatorIndex);
        validator.statusDueMillis = computeReplyMillis(validator);
    }

    @Override
    public void openStream(int validatorIndex, long fromPosition) {
        Validator validator = validators.get(validatorIndex);
        assertThat(validator.streamStartMillis).isNegative();
        openedStreamCount++;
        validator.streamStartMillis = computeReplyMillis(validator);
        validator.nextBlockIndex = fromPosition / BLOCK_ENTRY_COUNT;
        validator.transferredBytes = 0;
        validator.isPaused = false;
    }

    @Override
    public void setStreamPaused(int validatorIndex, boolean isPaused) {
        validators.get(validatorIndex).isPaused = isPaused;
    }

    @Override
    public void closeStream(int validatorIndex) {
        validators.get(validatorIndex).streamStartMillis = -1;
    }

    @Override
    public void closeConnection(int validatorIndex) {
        validators.get(validatorIndex).connectedMillis = -1;
        validators.get(validatorIndex).isConnectionSilent = false;
        validators.get(validatorIndex).statusDueMillis = -1;
    }

    @Override
    public void deliverBlock(VerifiedBlock block) {
        search.reset();
        deliveredBlocks.add(block);
    }

    private long computeReplyMillis(Validator validator) {
        if (validator.connectedMillis < 0) {
            openedConnectionCount++;
            validator.connectedMillis = nowMillis + 2L * validator.roundTripMillis;
            validator.windowBytes = INITIAL_WINDOW_BYTES;
        }
        return Math.max(nowMillis, validator.connectedMillis) + validator.roundTripMillis;
    }

    private void replyToStatus(int index) {
        Validator validator = validators.get(index);
        if (validator.statusDueMillis < 0
                || nowMillis < validator.statusDueMillis + (validator.isSilent() ? STATUS_TIMEOUT_MILLIS : 0)) {
            return;
        }
        validator.statusDueMillis = -1;
        if (validator.isKilled || validator.isSilent()) {
            selector.handleStatusFailure(index, nowMillis);
        } else {
            selector.handleStatus(index, countBlocks(validator, validator.statusClock) * BLOCK_ENTRY_COUNT, nowMillis);
        }
    }

    private void transferBlocks(int index, double shareBytesPerMilli) {
        Validator validator = validators.get(index);
        if (isStreaming(validator) && (validator.isKilled || validator.refusesStreams)) {
            selector.handleFailure(index, nowMillis);
        }
        if (isStreaming(validator) && validator.nextBlockIndex * BLOCK_ENTRY_COUNT < validator.firstRetainedPosition) {
            search.recordStreamError(index, new ClientException(ErrorCode.PRUNED, "test"));
            selector.handleFailure(index, nowMillis);
        }
        if (isSending(validator) || validator.isPaused) {
            search.recordProgress(index);
        }
        if (!isSending(validator)) {
            return;
        }
        if (nowMillis - validator.transferMillis > 200 + 2L * validator.roundTripMillis) {
            validator.windowBytes = INITIAL_WINDOW_BYTES;
        }
        validator.transferMillis = nowMillis;
        validator.windowBytes = Math.min(
                MAX_WINDOW_BYTES,
                validator.windowBytes * Math.pow(2, (double) TICK_MILLIS / validator.roundTripMillis));
        validator.transferredBytes += Math.min(computeDemand(validator), shareBytesPerMilli) * TICK_MILLIS;
        while (isSending(validator) && validator.transferredBytes >= BLOCK_BYTES) {
            validator.transferredBytes -= (double) BLOCK_BYTES;
            Checkpoint checkpoint = new Checkpoint(createHeader(validator.nextBlockIndex++), Bytes.EMPTY);
            selector.handleBlock(
                    index,
                    new VerifiedBlock(
                            checkpoint,
                            checkpoint.header().firstPosition(),
                            Collections.nCopies(BLOCK_ENTRY_COUNT, null),
                            BLOCK_BYTES),
                    nowMillis);
        }
        if (!isSending(validator)) {
            validator.transferredBytes = 0;
        }
    }

    /** The max-min fair limit of one connection, in bytes per millisecond. */
    private double computeFairShare() {
        double[] demands = validators.stream()
                .filter(this::isSending)
                .mapToDouble(ReaderSimulation::computeDemand)
                .sorted()
                .toArray();
        double remaining = linkBytesPerMilli;
        for (int index = 0; index < demands.length; index++) {
            if (demands[index] * (demands.length - index) > remaining) {
                return remaining / (demands.length - index);
            }
            remaining -= demands[index];
        }
        return linkBytesPerMilli;
    }

    private static double computeDemand(Validator validator) {
        return Math.min(validator.windowBytes / validator.roundTripMillis, validator.maxBytesPerMilli);
    }

    private void consumeBlocks() {
        applicationFreeMillis = Math.max(applicationFreeMillis, nowMillis - TICK_MILLIS);
        while (!isApplicationPaused && !deliveredBlocks.isEmpty() && applicationFreeMillis <= nowMillis) {
            VerifiedBlock block = deliveredBlocks.remove();
            BlockHeader header = block.checkpoint().header();
            assertThat(header.firstPosition()).isEqualTo(consumedPosition);
            consumedPosition = header.getEndPosition();
            applicationFreeMillis += applicationMillisPerBlock;
            selector.handleConsumption(block);
        }
    }

    private boolean isStreaming(Validator validator) {
        return validator.streamStartMillis >= 0 && nowMillis >= validator.streamStartMillis;
    }

    private boolean isSending(Validator validator) {
        return isStreaming(validator)
                && !validator.isPaused
                && !validator.isSilent()
                && validator.nextBlockIndex < countBlocks(validator, validator.streamClock);
    }

    private long countBlocks(Validator validator, LongUnaryOperator clock) {
        return countBlocks(clock.applyAsLong(nowMillis - validator.roundTripMillis / 2));
    }

    private long countBlocks(long timeMillis) {
        return (historyMillis + Math.min(timeMillis, idleFromMillis)) / BLOCK_MILLIS;
    }

    private static BlockHeader createHeader(long blockIndex) {
        return new BlockHeader(
                blockIndex + 1,
                Digest.ZERO,
                blockIndex * BLOCK_ENTRY_COUNT,
                BLOCK_ENTRY_COUNT,
                300L * BLOCK_ENTRY_COUNT,
                Digest.ZERO,
                Digest.ZERO,
                (blockIndex + 1) * BLOCK_MILLIS,
                Digest.ZERO,
                0);
    }
}
