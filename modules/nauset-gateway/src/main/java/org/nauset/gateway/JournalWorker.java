package org.nauset.gateway;

import static org.nauset.gateway.internal.session.GatewayStateMachine.MAX_STEP_PAYLOAD_BYTES;
import static org.nauset.gateway.internal.session.GatewayStateMachine.MAX_STEP_REQUEST_COUNT;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.nauset.client.ClientException;
import org.nauset.client.concurrent.CallbackGuard;
import org.nauset.gateway.DurableStatus.Phase;
import org.nauset.gateway.internal.port.GatewayClock;
import org.nauset.gateway.internal.session.GatewayStateMachine;
import org.nauset.gateway.internal.session.InstanceContext;
import org.nauset.gateway.internal.session.Request;
import org.nauset.protocol.grpc.ErrorCode;

/** The thread that runs the state machine. The requests that arrive during one step share the next step's commit. */
final class JournalWorker {
    /** Covers a commit that stalls for 1.6 s at 10,000 requests per second. */
    private static final int MAX_QUEUED_REQUEST_COUNT = 16_384;

    /** Half of the promised 3 s, because the request's own step and its receipt follow. */
    private static final long MAX_QUEUE_MILLIS = 1500;

    /** A commit costs as much as ten payments. Under load, this halves the thread's CPU time, and adds 1 ms on average. */
    private static final long MIN_STEP_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

    private final GatewayStateMachine machine;
    private final GatewayClock clock;
    private final Supplier<@Nullable String> journalStallReader;
    private final Runnable portCloser;
    private final BlockingQueue<Request> requests = new ArrayBlockingQueue<>(MAX_QUEUED_REQUEST_COUNT);
    private final Semaphore wakeUpSignal = new Semaphore(0);
    private final CompletableFuture<Boolean> startResult = new CompletableFuture<>();
    private final CompletableFuture<Void> termination = new CompletableFuture<>();
    /** Only the thread uses it. */
    private final List<Request> stepRequests = new ArrayList<>();

    private volatile int queueLimit = MAX_QUEUED_REQUEST_COUNT;
    private volatile @Nullable DurableStatus closedStatus;
    private volatile boolean isDraining;
    private volatile boolean isClosing;

    /**
     * @param journalStallReader describes a journal that has not answered for too long, or returns null. Thread-safe.
     * @param portCloser runs after the last step
     */
    JournalWorker(InstanceContext context, Supplier<@Nullable String> journalStallReader, Runnable portCloser) {
        machine = new GatewayStateMachine(context, wakeUpSignal::release);
        clock = context.clock();
        this.journalStallReader = journalStallReader;
        this.portCloser = portCloser;
    }

    /** Throws a permanent failure that occurs within timeout. */
    void start(Duration timeout) {
        CallbackGuard.createThreadFactory("nauset-journal")
                .newThread(this::runThread)
                .start();
        try {
            startResult
                    .completeOnTimeout(false, timeout.toMillis(), TimeUnit.MILLISECONDS)
                    .join();
        } catch (CompletionException exception) {
            throw exception.getCause() instanceof RuntimeException cause ? cause : exception;
        }
    }

    void addRequest(Request request) {
        int limit = queueLimit;
        if (requests.size() >= limit || !requests.offer(request)) {
            request.reply()
                    .completeExceptionally(new ClientException(
                            ErrorCode.OVERLOADED, "request_count=" + limit + " are waiting for the journal"));
            return;
        }
        // The thread sets the status before it empties the queue, so one of the two refuses the request.
        DurableStatus current = getStatus();
        if (holdsJournal(current)) {
            wakeUpSignal.release();
        } else if (requests.remove(request)) {
            request.refuseAsUnavailable(current.detail());
        }
    }

    DurableStatus getStatus() {
        DurableStatus current = Objects.requireNonNullElse(closedStatus, machine.getStatus());
        if (isDraining) {
            return new DurableStatus(
                    Phase.CLOSED, "the gateway is stopping", current.pendingCount(), current.gateway());
        }
        // A standby may take a stalled journal at any moment.
        String stall = holdsJournal(current) ? journalStallReader.get() : null;
        return stall == null ? current : new DurableStatus(Phase.CONNECTING, stall, 0, null);
    }

    void drain(Duration timeout) {
        isDraining = true;
        wakeUpSignal.release();
        termination
                .handle((result, failure) -> true)
                .completeOnTimeout(false, timeout.toMillis(), TimeUnit.MILLISECONDS)
                .join();
    }

    CompletableFuture<Void> getTermination() {
        return termination;
    }

    void close() {
        isClosing = true;
        wakeUpSignal.release();
        termination.handle((result, failure) -> true).join();
    }

    private void runThread() {
        try {
            try (machine) {
                runSteps();
            } finally {
                portCloser.run();
            }
        } catch (InterruptedException | RuntimeException | Error failure) {
            refuseRequests("the gateway has failed: " + failure.getMessage());
            startResult.completeExceptionally(failure);
            termination.completeExceptionally(failure);
            return;
        }
        refuseRequests("the gateway is closed");
        termination.complete(null);
    }

    private void runSteps() throws InterruptedException {
        while (!isClosing
                && !(isDraining && requests.isEmpty() && machine.getStatus().pendingCount() == 0)) {
            long startNanos = System.nanoTime();
            wakeUpSignal.drainPermits();
            boolean isFull = takeStepRequests();
            long startMillis = clock.getMonotonicMillis();
            boolean hasMoreEvents = machine.runStep(stepRequests);
            // Only a full step shows the journal's capacity.
            queueLimit = isFull
                    ? computeQueueLimit(stepRequests.size(), clock.getMonotonicMillis() - startMillis)
                    : MAX_QUEUED_REQUEST_COUNT;
            stepRequests.clear();
            Phase phase = machine.getStatus().phase();
            if (phase == Phase.ACTIVE || phase == Phase.STANDBY) {
                startResult.complete(true);
            }
            if (!hasMoreEvents) {
                LockSupport.parkNanos(startNanos + MIN_STEP_INTERVAL_NANOS - System.nanoTime());
            }
            if (requests.isEmpty() && !hasMoreEvents) {
                boolean unusedIsSignalled =
                        wakeUpSignal.tryAcquire(GatewayStateMachine.STEP_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
            }
        }
    }

    /** Returns whether the step is full. */
    private boolean takeStepRequests() {
        int payloadBytes = 0;
        while (stepRequests.size() < MAX_STEP_REQUEST_COUNT && payloadBytes < MAX_STEP_PAYLOAD_BYTES) {
            Request request = requests.poll();
            if (request == null) {
                return false;
            }
            stepRequests.add(request);
            payloadBytes += request.payload().getLength();
        }
        return true;
    }

    /** A slow journal refuses the excess at once, instead of answering every request late. */
    private static int computeQueueLimit(int requestCount, long stepMillis) {
        long servedCount = requestCount * MAX_QUEUE_MILLIS / Math.max(1, stepMillis);
        return (int) Math.max(MAX_STEP_REQUEST_COUNT, Math.min(MAX_QUEUED_REQUEST_COUNT, servedCount));
    }

    private void refuseRequests(String detail) {
        closedStatus = new DurableStatus(Phase.CLOSED, detail, 0, null);
        requests.drainTo(stepRequests);
        stepRequests.forEach(request -> request.refuseAsUnavailable(detail));
    }

    private static boolean holdsJournal(DurableStatus status) {
        return status.phase() == Phase.ACTIVE || status.phase() == Phase.RECOVERING;
    }
}
