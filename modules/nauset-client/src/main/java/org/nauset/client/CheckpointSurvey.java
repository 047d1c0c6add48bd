package org.nauset.client;

import io.netty.channel.EventLoop;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.nauset.client.internal.routing.HeightHistory;
import org.nauset.client.internal.routing.ValidatorHealth;
import org.nauset.client.internal.transport.ValidatorConnection;
import org.nauset.protocol.api.ApiMessages;
import org.nauset.protocol.block.Checkpoint;
import org.nauset.protocol.encoding.MalformedException;
import org.nauset.protocol.grpc.ValidatorStatus;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Polls every validator's checkpoint while many receipts of this process are late. A newer verified checkpoint at
 * f + 1 validators proves that the cluster is running without those that lack it, and they are marked as lagging. While
 * the whole cluster is stalled no such checkpoint exists, so no gateway moves. See journal/regional-failover.md.
 *
 * <p>One instance covers one period of late receipts. Its state is confined to one event loop, except where noted.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Each callback handles its own failure.
final class CheckpointSurvey {
    private static final Logger LOGGER = LoggerFactory.getLogger(CheckpointSurvey.class);
    private static final long FAST_INTERVAL_MILLIS = 100;
    /** A failover is decided within this time. After it the cause is a stall or an overload, and polls slow down. */
    private static final long FAST_PERIOD_NANOS = TimeUnit.SECONDS.toNanos(3);

    private static final long SLOW_INTERVAL_MILLIS = 400;
    /** Limits a process to one handshake per validator in this time. */
    private static final long IDLE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

    /** A cluster that has instructions to order certifies about 12 blocks per timeout. */
    private static final int MIN_PROGRESS_BLOCK_COUNT = 2;

    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(3);
    /** A healthy validator can take a second to accept a connection while it is busy with a stall's backlog. */
    private static final long MIN_SILENCE_NANOS = TimeUnit.MILLISECONDS.toNanos(1500);
    /** TCP, TLS, the HTTP/2 preface and the call. */
    private static final int FIRST_REPLY_ROUND_TRIP_COUNT = 4;
    /** Used for a validator whose round trip has not been measured. */
    private static final long MAX_ROUND_TRIP_NANOS = TimeUnit.MILLISECONDS.toNanos(400);

    private final ClientContext context;
    private final EventLoop eventLoop;
    private final List<Probe> probes;
    private final HeightHistory history;
    private final long startNanos;
    private volatile long requestNanos;
    private volatile boolean isClosed;

    CheckpointSurvey(ClientContext context, Credentials credentials, long nowNanos) {
        this.context = context;
        eventLoop = context.selectEventLoop();
        history = new HeightHistory(context.getGenesis().getFaultBound());
        startNanos = nowNanos;
        requestNanos = nowNanos;
        probes = IntStream.range(0, context.getGenesis().getValidatorCount())
                .mapToObj(index -> new Probe(context.openConnection(credentials, index, eventLoop)))
                .toList();
        eventLoop.execute(this::pollValidators);
    }

    /** Keeps the survey running. Returns false if it has ended. Thread-safe. */
    boolean extendSurvey(long nowNanos) {
        requestNanos = nowNanos;
        return !isClosed;
    }

    /** Thread-safe. */
    HeightHistory getHistory() {
        return history;
    }

    /** Thread-safe. */
    void close() {
        isClosed = true;
        probes.forEach(probe -> probe.connection.close());
    }

    private void pollValidators() {
        long nowNanos = System.nanoTime();
        if (isClosed || nowNanos - requestNanos > IDLE_TIMEOUT_NANOS) {
            close();
            return;
        }
        // All verdicts come first and together, so that gateways do not move from one lagging validator to another.
        if (isQuorumRunning(nowNanos) && !history.isResuming(nowNanos)) {
            probes.forEach(probe -> probe.markIfLagging(nowNanos));
        }
        probes.forEach(probe -> probe.requestStatus(nowNanos));
        long intervalMillis = nowNanos - startNanos < FAST_PERIOD_NANOS ? FAST_INTERVAL_MILLIS : SLOW_INTERVAL_MILLIS;
        eventLoop.schedule(this::pollValidators, intervalMillis, TimeUnit.MILLISECONDS);
    }

    /** When the whole cluster stalls, a few validators can hold checkpoints that the others never get. */
    private boolean isQuorumRunning(long nowNanos) {
        return history.countBlocksSince(nowNanos - context.getProgress().getTimeoutNanos()) >= MIN_PROGRESS_BLOCK_COUNT
                && probes.stream().filter(probe -> probe.isStuck).count()
                        <= context.getGenesis().getFaultBound();
    }

    /** The calls to one validator, at most one at a time. */
    private final class Probe {
        private final ValidatorConnection connection;
        private final ValidatorHealth health;
        private boolean isWaiting;
        private long sendNanos;
        /** When the last status arrived, or else when the survey began. */
        private long statusNanos = startNanos;
        /** Whether the last reply showed no recent checkpoint. */
        private boolean isStuck;
        /** Whether it also lacked a block that another validator had certified well before. */
        private boolean isBehind;

        Probe(ValidatorConnection connection) {
            this.connection = connection;
            health = context.getDirectory().getHealth(connection.getValidatorIndex());
        }

        void requestStatus(long nowNanos) {
            if (!isWaiting) {
                isWaiting = true;
                sendNanos = nowNanos;
                connection.requestStatus(CALL_TIMEOUT).whenCompleteAsync(this::handleStatus, eventLoop);
            }
        }

        void markIfLagging(long nowNanos) {
            long halfTimeoutNanos = context.getProgress().getTimeoutNanos() / 2;
            long replyNanos = FIRST_REPLY_ROUND_TRIP_COUNT * Math.min(health.getRoundTripNanos(), MAX_ROUND_TRIP_NANOS);
            boolean isSilent = nowNanos - statusNanos > Math.max(MIN_SILENCE_NANOS, halfTimeoutNanos) + replyNanos;
            if ((isBehind || isSilent)
                    && !health.hasDeliveredSince(nowNanos - halfTimeoutNanos)
                    && health.markLagging(nowNanos)) {
                LOGGER.info(
                        "Avoiding validatorIndex={}: it {} while the cluster is at height={}",
                        connection.getValidatorIndex(),
                        isBehind ? "certifies no block" : "does not reply",
                        history.getHighestHeight());
            }
        }

        private void handleStatus(@Nullable ValidatorStatus status, @Nullable Throwable failure) {
            isWaiting = false;
            if (status != null) {
                statusNanos = System.nanoTime();
                recordMutedValidators(status);
            }
            isStuck = false;
            isBehind = false;
            if (status == null || status.getCheckpoint().isEmpty()) {
                return;
            }
            Checkpoint checkpoint;
            try {
                checkpoint = ApiMessages.decodeCheckpoint(status.getCheckpoint());
            } catch (MalformedException exception) {
                health.markFaulty(System.nanoTime());
                return;
            }
            long timeoutNanos = context.getProgress().getTimeoutNanos();
            long height = checkpoint.header().height();
            // A quarter of the timeout is about the time in which a checkpoint reaches the farthest validator.
            boolean lacksBlock = height < history.getHeightAt(sendNanos - timeoutNanos / 4);
            // A validator that is behind but advancing is overloaded, and moving its gateways would spread that.
            isStuck = TimeUnit.MILLISECONDS.toNanos(status.getMillisSinceCheckpoint()) > timeoutNanos * 2 / 3;
            isBehind = lacksBlock && isStuck;
            if (!lacksBlock && !isStuck) {
                health.clearLagging(System.nanoTime());
            }
            recordCheckpoint(checkpoint);
        }

        /** A forker is known as soon as it is proven, also while the forks still stall the cluster. */
        private void recordMutedValidators(ValidatorStatus status) {
            int faultBound = context.getGenesis().getFaultBound();
            status.getMutedValidatorsList().stream()
                    .limit(probes.size())
                    .filter(index -> index >= 0 && index < probes.size())
                    .forEach(index -> {
                        if (context.getDirectory()
                                .getHealth(index)
                                .recordMuteReport(connection.getValidatorIndex(), faultBound)) {
                            LOGGER.warn(
                                    "Avoiding validatorIndex={}: more than faultBound={} validators have muted it",
                                    index,
                                    faultBound);
                        }
                    });
        }

        private void recordCheckpoint(Checkpoint checkpoint) {
            long height = checkpoint.header().height();
            if (height <= history.getHighestHeight()) {
                history.recordHeight(connection.getValidatorIndex(), height, System.nanoTime());
                return;
            }
            context.verifyCheckpoint(checkpoint).thenAccept(isValid -> {
                if (isValid) {
                    history.recordHeight(connection.getValidatorIndex(), height, System.nanoTime());
                } else {
                    health.markFaulty(System.nanoTime());
                }
            });
        }
    }
}
