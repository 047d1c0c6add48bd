package org.nauset.consensus.resharing;

import java.util.EnumMap;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.function.Consumer;
import java.util.function.IntToLongFunction;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.nauset.consensus.crypto.SignatureSchemes;
import org.nauset.consensus.message.ResharingMessage;
import org.nauset.consensus.port.SecretStoreException;
import org.nauset.consensus.port.TaskRunner;
import org.nauset.protocol.control.ChangeState;
import org.nauset.protocol.control.ChangeStatus;
import org.nauset.protocol.control.ControlRecord;
import org.nauset.protocol.control.Epoch;
import org.nauset.protocol.encoding.MalformedException;
import org.nauset.protocol.genesis.Committee;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Produces this validator's control records in one epoch. It runs the {@link Attempt} and all erasure as one background
 * task at a time, so that they need no lock, no write follows its erasure, and other background work keeps a thread. No
 * step has a timeout: messages are repeated until the replicated state shows their effect.
 *
 * <p>All methods except {@link #addApprovals} belong to the consensus thread. Validators are named by member index.
 */
public final class ChangeDriver {
    private static final Logger LOGGER = LoggerFactory.getLogger(ChangeDriver.class);

    /** The interval doubles, so that repeated dealings do not fill a slow link. */
    private static final long MIN_REPEAT_INTERVAL_MILLIS = 500;

    private static final long MAX_REPEAT_INTERVAL_MILLIS = 4000;

    /** Per sender and kind. It bounds the work and the replies that a liar can cause. */
    private static final long MIN_MESSAGE_INTERVAL_MILLIS = 300;

    private static final long READINESS_INTERVAL_MILLIS = 100;
    private static final long ERASURE_RETRY_MILLIS = 30_000;

    /** Longer than the pacer's longest delay and the ordering of a unit. */
    private static final long RELAY_DELAY_MILLIS = 4000;

    private enum OwnJob {
        ERASE_CANCELLED_ATTEMPTS,
        ERASE_EARLIER_EPOCHS,
        REPEAT_MESSAGES
    }

    private record MessageSlot(int senderIndex, ResharingMessage.Kind kind) {}

    @FunctionalInterface
    private interface AttemptCall {
        Attempt.Progress callAttempt(Attempt attempt, ChangeState state, boolean isReady);
    }

    private final Epoch epoch;
    private final int ownIndex;
    private final SignatureSchemes schemes;
    private final EpochSecrets secrets;
    private final ChangePorts ports;
    private final ApprovalPool approvals;
    private final RecordPacer pacer;

    /** In order of arrival, at most one per OwnJob or MessageSlot. A job starts at most one task. */
    private final SequencedMap<Object, Runnable> jobs = new LinkedHashMap<>();

    private final Map<MessageSlot, Long> nextMessageMillis = new HashMap<>();
    private final EnumMap<OwnJob, Runnable> failedErasures = new EnumMap<>(OwnJob.class);
    private long erasureRetryMillis = Long.MAX_VALUE;
    private boolean isTaskRunning;
    private ChangeState state = ChangeState.INITIAL;
    private @Nullable Attempt attempt;
    private Attempt.Progress progress = Attempt.Progress.NONE;
    private @Nullable String readinessObstacle;

    /** When this validator completed the certificate in progress. */
    private long certificateMillis;

    private long readinessDueMillis;
    private long repeatIntervalMillis;
    private long repeatDueMillis;

    public ChangeDriver(Epoch epoch, int ownIndex, SignatureSchemes schemes, EpochSecrets secrets, ChangePorts ports) {
        this.epoch = epoch;
        this.ownIndex = ownIndex;
        this.schemes = schemes;
        this.secrets = secrets;
        this.ports = ports;
        approvals = new ApprovalPool(epoch, schemes);
        pacer = new RecordPacer(ports.clock(), ownIndex, epoch.committee().findCommitteeIndex(ownIndex));
    }

    /** Takes the state after a certified block. The block must be durable, because cancelled attempts are erased. */
    public void updateState(ChangeState newState) {
        ChangeState previous = state;
        state = newState;
        approvals.updateState(newState);
        if (newState.counter() == previous.counter() && newState.phase() == previous.phase()) {
            return;
        }
        LOGGER.info(
                "change of committee {} -> {} at epoch={} counter={}",
                previous.phase(),
                newState.phase(),
                epoch.getNumber(),
                newState.counter());
        boolean isRunning =
                newState.phase() == ChangeState.Phase.DEALING || newState.phase() == ChangeState.Phase.PREPARING;
        if (newState.counter() != previous.counter() || !isRunning) {
            attempt = isRunning ? new Attempt(epoch, newState, ownIndex, schemes, secrets) : null;
            progress = Attempt.Progress.NONE;
            readinessObstacle = null;
            nextMessageMillis.clear();
            queueErasure(
                    OwnJob.ERASE_CANCELLED_ATTEMPTS,
                    () -> secrets.eraseCancelledAttempts(epoch.getNumber() + 1, newState.counter()));
        }
        readinessDueMillis = Long.MIN_VALUE;
        restartRepetition();
    }

    /** Call once a checkpoint of this epoch is durable. Until then the previous epoch's shares may be needed again. */
    public void eraseEarlierEpochs(IntToLongFunction finalCounters) {
        queueErasure(OwnJob.ERASE_EARLIER_EPOCHS, () -> secrets.eraseEarlierEpochs(epoch, ownIndex, finalCounters));
    }

    public void handleMessage(int senderIndex, ResharingMessage message) {
        MessageSlot slot = new MessageSlot(senderIndex, message.kind());
        long nowMillis = ports.clock().getMonotonicMillis();
        if (message.epoch() == epoch.getNumber()
                && message.counter() == state.counter()
                && nowMillis >= nextMessageMillis.getOrDefault(slot, Long.MIN_VALUE)) {
            nextMessageMillis.put(slot, nowMillis + MIN_MESSAGE_INTERVAL_MILLIS);
            queueCall(
                    slot, (running, current, isReady) -> running.handleMessage(senderIndex, message, current, isReady));
        }
    }

    /** Call after any input or task result. Returns the monotonic time by which to call it again. */
    public long runStep() {
        long nowMillis = ports.clock().getMonotonicMillis();
        if (attempt != null && nowMillis >= readinessDueMillis) {
            readinessDueMillis = nowMillis + READINESS_INTERVAL_MILLIS;
            checkReadiness();
        }
        if (attempt != null && nowMillis >= repeatDueMillis) {
            if (readinessObstacle != null && repeatIntervalMillis == MAX_REPEAT_INTERVAL_MILLIS) {
                LOGGER.info("this validator is not ready for the next epoch: {}", readinessObstacle);
            }
            relayCertificateIfOverdue(nowMillis);
            queueRepetition(Math.min(MAX_REPEAT_INTERVAL_MILLIS, 2 * repeatIntervalMillis));
        }
        if (nowMillis >= erasureRetryMillis) {
            erasureRetryMillis = Long.MAX_VALUE;
            // A queued erasure of the same kind is newer, and covers the failed one.
            new EnumMap<>(failedErasures).forEach((job, erasure) -> {
                if (!jobs.containsKey(job)) {
                    queueErasure(job, erasure);
                }
            });
        }
        while (!isTaskRunning && !jobs.isEmpty()) {
            Objects.requireNonNull(jobs.pollFirstEntry()).getValue().run();
        }
        return Math.min(
                erasureRetryMillis, attempt == null ? Long.MAX_VALUE : Math.min(readinessDueMillis, repeatDueMillis));
    }

    /** Returns a verified record that applies to the decided state. The caller puts it in the unit that it is creating. */
    public @Nullable ControlRecord findRecord(ChangeState decided) {
        ControlRecord approved = approvals.getApprovedRecord();
        if (approved == null && attempt == null) {
            return null;
        }
        Stream<ControlRecord> candidates = approved != null
                ? Stream.of(approved)
                : Stream.concat(Stream.ofNullable(progress.certificate()), progress.relayedRecords().stream());
        for (ControlRecord record : candidates.filter(decided::isApplicable).toList()) {
            if (pacer.tryIncludeRecord(record)) {
                return record;
            }
        }
        return null;
    }

    /**
     * Verifies and keeps the approvals of a start or cancel record. It ignores a record with an outdated counter, because
     * other validators may order it before it arrives here. Thread-safe.
     *
     * @throws MalformedException with the reason, if the record is invalid or cannot apply yet
     */
    public void addApprovals(ControlRecord record) {
        approvals.addApprovals(record);
    }

    public ChangeStatus getStatus() {
        String obstacle = progress.obstacle() != null ? progress.obstacle() : readinessObstacle;
        return new ChangeStatus(
                epoch.getNumber(),
                state,
                approvals.listPendingApprovals(),
                progress.missingAcknowledgements(),
                progress.missingReadyMembers(),
                Objects.requireNonNullElse(obstacle, ""));
    }

    /** A validator whose units are late, or that has none, cannot get its record ordered, and the change may need it. */
    private void relayCertificateIfOverdue(long nowMillis) {
        ControlRecord certificate = progress.certificate();
        if (certificate != null
                && state.isApplicable(certificate)
                && nowMillis >= certificateMillis + RELAY_DELAY_MILLIS) {
            ResharingMessage message = new ResharingMessage(
                    epoch.getNumber(), state.counter(), ResharingMessage.Kind.RECORD, certificate.encode());
            epoch.committee().listRecipients().stream()
                    .filter(member -> member.memberIndex() != ownIndex)
                    .forEach(member -> ports.sender().send(member.memberIndex(), message));
        }
    }

    private void checkReadiness() {
        boolean wasReady = readinessObstacle == null;
        readinessObstacle = findReadinessObstacle(state.getStart().proposal().committee());
        if (!wasReady && readinessObstacle == null) {
            restartRepetition();
        }
    }

    private @Nullable String findReadinessObstacle(Committee next) {
        if (state.phase() != ChangeState.Phase.PREPARING || next.findRecipient(ownIndex) == null) {
            return null;
        } else if (!next.getRules().isImplemented()) {
            return "its software lacks protocol_version=" + next.protocolVersion();
        }
        try {
            // A validator of an earlier release may have ordered the start record.
            state.getStart().proposal().checkKeepsBlockTime();
        } catch (MalformedException exception) {
            return exception.getMessage();
        }
        return ports.readiness().findObstacle(next);
    }

    private void restartRepetition() {
        queueRepetition(MIN_REPEAT_INTERVAL_MILLIS);
    }

    private void queueRepetition(long nextIntervalMillis) {
        repeatIntervalMillis = nextIntervalMillis;
        repeatDueMillis = ports.clock().getMonotonicMillis() + nextIntervalMillis;
        queueCall(OwnJob.REPEAT_MESSAGES, Attempt::repeatMessages);
    }

    private void queueCall(Object jobKey, AttemptCall call) {
        Attempt running = attempt;
        if (running == null) {
            return;
        }
        jobs.put(jobKey, () -> {
            ChangeState current = state;
            boolean isReady = readinessObstacle == null;
            if (running.equals(attempt)) {
                startTask(() -> call.callAttempt(running, current, isReady), result -> handleProgress(running, result));
            }
        });
    }

    private void handleProgress(Attempt source, Attempt.Progress result) {
        if (!source.equals(attempt)) {
            return;
        }
        if (result.obstacle() != null && !result.obstacle().equals(progress.obstacle())) {
            LOGGER.warn("this validator cannot take part in the change of committee: {}", result.obstacle());
        }
        if (!Objects.equals(result.certificate(), progress.certificate())) {
            certificateMillis = ports.clock().getMonotonicMillis();
        }
        progress = result;
        for (AttemptContext.OutgoingMessage outgoing : result.messages()) {
            if (outgoing.memberIndex() == ownIndex) {
                handleMessage(ownIndex, outgoing.message());
            } else {
                ports.sender().send(outgoing.memberIndex(), outgoing.message());
            }
        }
    }

    private void queueErasure(OwnJob job, Runnable erasure) {
        failedErasures.remove(job);
        jobs.put(
                job,
                () -> startTask(() -> tryErase(erasure), isErased -> {
                    if (!isErased) {
                        failedErasures.put(job, erasure);
                        erasureRetryMillis = ports.clock().getMonotonicMillis() + ERASURE_RETRY_MILLIS;
                    }
                }));
    }

    private static boolean tryErase(Runnable erasure) {
        try {
            erasure.run();
            return true;
        } catch (SecretStoreException exception) {
            LOGGER.error(
                    "obsolete shares remain until the epoch key directory is writable: {}", exception.getMessage());
            return false;
        }
    }

    private <T> void startTask(Supplier<T> task, Consumer<T> onResult) {
        isTaskRunning = true;
        ports.tasks().runTask(TaskRunner.Priority.BACKGROUND, task, result -> {
            isTaskRunning = false;
            onResult.accept(result);
        });
    }
}
