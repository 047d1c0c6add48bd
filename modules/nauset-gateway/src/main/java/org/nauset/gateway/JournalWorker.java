package org.nauset.gateway;

import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.nauset.client.ClientException;
import org.nauset.client.internal.transport.CallbackGuard;
import org.nauset.gateway.DurableStatus.Phase;
import org.nauset.gateway.internal.journal.Database;
import org.nauset.gateway.internal.journal.Journal;
import org.nauset.gateway.internal.journal.JournalSchema;
import org.nauset.protocol.grpc.ErrorCode;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The thread that owns the database connection. It waits for the journal's lock, runs a session, and repeats after a failure. */
final class JournalWorker {
    private static final Logger LOGGER = LoggerFactory.getLogger(JournalWorker.class);
    private static final long HEARTBEAT_INTERVAL_MILLIS = 500;
    private static final long RETRY_INTERVAL_MILLIS = 250;
    /** Covers a commit that stalls for 1.6 s at 10,000 requests per second. */
    private static final int MAX_QUEUED_REQUEST_COUNT = 16_384;

    private static final int MAX_STEP_REQUEST_COUNT = 1024;

    private final SessionContext context;
    private final BlockingQueue<Request> requests = new ArrayBlockingQueue<>(MAX_QUEUED_REQUEST_COUNT);
    private final Semaphore wakeUpSignal = new Semaphore(0);
    private final CountDownLatch closeSignal = new CountDownLatch(1);
    private final CompletableFuture<Boolean> startResult = new CompletableFuture<>();
    private final CompletableFuture<Void> termination = new CompletableFuture<>();
    private volatile DurableStatus status = new DurableStatus(Phase.CONNECTING, "the gateway is starting", 0, null);
    private final JournalWatchdog watchdog = new JournalWatchdog();
    private volatile boolean isDraining;

    // Only the thread uses these fields.
    private final List<Request> stepRequests = new ArrayList<>();
    private boolean hasConnected;
    /** If true, missing tables may be those of a restore that is about to begin. */
    private boolean hasSeenTables;

    JournalWorker(SessionContext context) {
        this.context = context;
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
        if (!requests.offer(request)) {
            request.reply()
                    .completeExceptionally(new ClientException(
                            ErrorCode.OVERLOADED,
                            "request_count=" + MAX_QUEUED_REQUEST_COUNT + " are waiting for the journal"));
            return;
        }
        // The thread sets the status before it empties the queue, so one of the two refuses the request.
        DurableStatus current = getStatus();
        if (current.phase() == Phase.ACTIVE || current.phase() == Phase.RECOVERING) {
            wakeUpSignal.release();
        } else if (requests.remove(request)) {
            refuseRequest(request, current);
        }
    }

    DurableStatus getStatus() {
        DurableStatus current = status;
        if (isDraining) {
            return new DurableStatus(
                    Phase.CLOSED, "the gateway is stopping", current.pendingCount(), current.gateway());
        }
        Duration silence = watchdog.getSilence();
        if ((current.phase() == Phase.ACTIVE || current.phase() == Phase.RECOVERING)
                && silence.compareTo(context.limits().journalTimeout()) > 0) {
            // A standby may take the journal at any moment now.
            return new DurableStatus(
                    Phase.CONNECTING, "the journal has not answered for " + silence.toSeconds() + " s", 0, null);
        }
        return current;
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
        closeSignal.countDown();
        wakeUpSignal.release();
        termination.handle((result, failure) -> true).join();
    }

    private void runThread() {
        try (watchdog;
                CommitteeSource unusedCommittees = context.committees()) {
            do {
                runConnection();
            } while (waitForRetry());
        } catch (InterruptedException | RuntimeException | Error failure) {
            refuseRequests(Phase.CLOSED, "the gateway has failed: " + failure.getMessage());
            startResult.completeExceptionally(failure);
            termination.completeExceptionally(failure);
            return;
        }
        refuseRequests(Phase.CLOSED, "the gateway is closed");
        termination.complete(null);
    }

    private void runConnection() throws InterruptedException {
        try (Database database = context.journalSettings()
                .opener
                .openDatabase(context.credentials().getClientId())) {
            watchdog.watchConnection(database.getConnection());
            while (!database.tryLock()) {
                hasConnected = true;
                hasSeenTables = hasSeenTables || JournalSchema.hasTables(database.getConnection());
                watchdog.recordProgress();
                refuseRequests(Phase.STANDBY, "this instance is a standby; another one holds the journal");
                if (!waitForRetry()) {
                    return;
                }
            }
            if (status.phase() == Phase.STANDBY) {
                refuseRequests(Phase.STANDBY, "this instance is taking the journal, and checks that it is whole");
            }
            runSession(context.openJournal(database, !hasSeenTables, watchdog::recordProgress));
        } catch (SQLException exception) {
            if (!hasConnected) {
                throw new IllegalStateException("cannot open the journal: " + exception.getMessage(), exception);
            }
            refuseRequests(Phase.CONNECTING, "the journal is unavailable: " + exception.getMessage());
        } catch (ClientException error) {
            switch (error.getCode()) {
                case UNAVAILABLE, REVOKED ->
                    refuseRequests(Phase.CONNECTING, "the session has ended: " + error.getMessage());
                case PRUNED ->
                    throw new IllegalStateException(
                            "the journal lacks receipts that the validators no longer retain; reconcile with an archive, and use a new gateway key: "
                                    + error.getMessage(),
                            error);
                default -> throw error;
            }
        }
    }

    private void runSession(Journal journal) throws SQLException, InterruptedException {
        try (Session session = new Session(context, journal, wakeUpSignal::release)) {
            hasConnected = true;
            hasSeenTables = true;
            while (closeSignal.getCount() > 0 && !(isDraining && requests.isEmpty() && !session.hasOpenSequences())) {
                wakeUpSignal.drainPermits();
                requests.drainTo(stepRequests, MAX_STEP_REQUEST_COUNT - stepRequests.size());
                session.runStep(stepRequests);
                watchdog.recordProgress();
                updateStatus(session.createStatus());
                if (requests.isEmpty() && !session.hasQueuedReceipts()) {
                    boolean unusedIsSignalled =
                            wakeUpSignal.tryAcquire(HEARTBEAT_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
                }
            }
        }
    }

    /** Returns false if the gateway is closed. */
    private boolean waitForRetry() throws InterruptedException {
        return !isDraining && !closeSignal.await(RETRY_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
    }

    private void refuseRequests(Phase phase, String detail) {
        updateStatus(new DurableStatus(phase, detail, 0, null));
        requests.drainTo(stepRequests);
        stepRequests.forEach(request -> refuseRequest(request, status));
        stepRequests.clear();
    }

    private static void refuseRequest(Request request, DurableStatus status) {
        request.reply().completeExceptionally(new ClientException(ErrorCode.UNAVAILABLE, status.detail()));
    }

    private void updateStatus(DurableStatus next) {
        if (next.phase() == Phase.CONNECTING) {
            if (!next.detail().equals(status.detail())) {
                LOGGER.warn("phase={}: {}", next.phase(), next.detail());
            }
        } else if (next.phase() != status.phase() && next.phase() != Phase.CLOSED) {
            LOGGER.info("phase={}: {}", next.phase(), next.detail());
        }
        status = next;
        if (next.phase() == Phase.ACTIVE || next.phase() == Phase.STANDBY) {
            startResult.complete(true);
        }
    }
}
