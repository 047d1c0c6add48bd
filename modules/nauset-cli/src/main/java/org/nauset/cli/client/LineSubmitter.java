package org.nauset.cli.client;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.nauset.admin.CommandException;
import org.nauset.cli.CommandRunner;
import org.nauset.cli.StandardOutput;
import org.nauset.cli.client.SubmitReport.SubmittedLine;
import org.nauset.client.ClientException;
import org.nauset.client.gateway.Gateway;
import org.nauset.client.gateway.GatewayClaim;
import org.nauset.client.gateway.Outcome;
import org.nauset.client.receipt.ReceiptJson;
import org.nauset.client.sealing.Instruction;
import org.nauset.client.sealing.PreparedInstruction;
import org.nauset.protocol.block.EntryLeaf;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.grpc.ErrorCode;

/**
 * Submits lines on one thread and prints their receipts on another, so that a receipt appears while the input is idle.
 * After a failure or a signal it submits no further line, and accounts for every line that it has submitted.
 */
final class LineSubmitter {
    /** Lines without a printed receipt, which is 100,000 per second at a latency of 0.3 s. The gateway bounds their payloads. */
    private static final int MAX_PENDING_LINES = 32_768;
    /** About one output buffer. After a failed write, these receipts count as not printed. */
    private static final int MAX_UNFLUSHED_LINES = 32;
    /** Above the promised latency, and below the 10 s after which container platforms send SIGKILL. */
    private static final long SIGNAL_GRACE_SECONDS = 5;

    private static final long POLL_MILLIS = 20;
    private static final long MIN_RETRY_MILLIS = 250;
    private static final long MAX_RETRY_MILLIS = 4000;

    private final Gateway gateway;
    private final GatewayClaim claim;
    private final LongSupplier highestFinalSequence;
    private final PayloadReader input;
    private final StandardOutput output = new StandardOutput();
    private final Duration timeout;
    private final Function<Bytes, Instruction> instructionFactory;
    private final BlockingQueue<SubmittedLine> pendingLines = new ArrayBlockingQueue<>(MAX_PENDING_LINES);
    private final CountDownLatch printingEnd = new CountDownLatch(1);

    // Only the printing thread uses these fields.
    private final List<SubmittedLine> unflushedLines = new ArrayList<>();
    private boolean hasOutputFailed;

    // Guarded by this, so that the set of submitted lines is fixed once isStopped is true.
    private final SubmitReport report = new SubmitReport();
    private long nextSequence;
    private boolean isStopped;
    private boolean isReported;

    /**
     * @param highestFinalSequence of the gateway's receipts so far, whichever process submitted it; or -1
     * @param instructionFactory adds the recipients and the deadline to a line that is about to be submitted
     */
    LineSubmitter(
            Gateway gateway,
            GatewayClaim claim,
            long nextSequence,
            LongSupplier highestFinalSequence,
            PayloadReader input,
            Duration timeout,
            Function<Bytes, Instruction> instructionFactory) {
        this.instructionFactory = instructionFactory;
        this.gateway = gateway;
        this.claim = claim;
        this.nextSequence = nextSequence;
        this.highestFinalSequence = highestFinalSequence;
        this.input = input;
        this.timeout = timeout;
    }

    /** Returns whether every line is final and printed. Otherwise it has named the other lines on standard error. */
    boolean submitLines() throws InterruptedException {
        Runtime.getRuntime().addShutdownHook(new Thread(this::handleSignal, "nauset-signal"));
        Thread.ofPlatform().daemon().name("nauset-input").start(this::readInput);
        printReceipts();
        flushOutput();
        boolean hasFailed = reportFailure();
        printingEnd.countDown();
        return !hasFailed;
    }

    private void handleSignal() {
        if (printingEnd.getCount() > 0) {
            stopSubmitting("terminated by a signal");
            if (!Uninterruptibles.awaitUninterruptibly(printingEnd, SIGNAL_GRACE_SECONDS, TimeUnit.SECONDS)) {
                reportFailure();
            }
        }
    }

    private void printReceipts() throws InterruptedException {
        long lineNumber = 0;
        while (!isLastLine(lineNumber)) {
            if (pendingLines.isEmpty()) {
                flushOutput();
            }
            SubmittedLine line = pendingLines.poll(POLL_MILLIS, TimeUnit.MILLISECONDS);
            if (line == null) {
                continue;
            }
            lineNumber = line.lineNumber();
            Outcome outcome = waitForOutcome(line);
            if (outcome == null || (outcome.status() == Outcome.Status.FINAL && !confirmOwnership(outcome))) {
                return;
            }
            if (outcome.status() == Outcome.Status.FINAL) {
                writeOutput(() -> {
                    output.writeJsonLine(ReceiptJson.createDocument(outcome.receipt()));
                    unflushedLines.add(line);
                });
            } else if (outcome.status() == Outcome.Status.EXPIRED || outcome.status() == Outcome.Status.UNDELIVERABLE) {
                // The line stays in the report, which names it as never final.
                writeOutput(() -> output.writeJsonLine(ReceiptJson.createDocument(outcome.receipt())));
                if (!hasFailed()) {
                    stopSubmitting("line " + lineNumber
                            + (outcome.status() == Outcome.Status.EXPIRED
                                    ? " has expired"
                                    : " is undeliverable: a recipient has left, or a party has retired its key"));
                }
            } else if (!hasFailed()) {
                stopSubmitting(
                        outcome.status() == Outcome.Status.REVOKED
                                ? "the gateway is revoked"
                                : describeConflict(line.submission().sequence()));
            }
        }
    }

    /** Returns null, and stops submitting, if the outcome is unknown. */
    private @Nullable Outcome waitForOutcome(SubmittedLine line) throws InterruptedException {
        if (!line.submission().outcome().isDone() || unflushedLines.size() >= MAX_UNFLUSHED_LINES) {
            flushOutput();
        }
        try {
            return line.submission().outcome().get(timeout.toNanos(), TimeUnit.NANOSECONDS);
        } catch (TimeoutException e) {
            ClientException error = gateway.getLastError();
            stopSubmitting("no receipt within timeoutSeconds=" + timeout.toSeconds()
                    + (error == null ? "" : " (" + error.getMessage() + ")"));
        } catch (ExecutionException e) {
            stopSubmitting(CommandRunner.describeFailure(e));
        }
        return null;
    }

    /** Returns false, and stops submitting, if the entry may be another process's equal payload. */
    private boolean confirmOwnership(Outcome outcome) throws InterruptedException {
        EntryLeaf leaf = outcome.receipt().leaf();
        if (!claim.isOwned(leaf)) {
            flushOutput();
        }
        try {
            claim.confirmOwnership(leaf, timeout);
            return true;
        } catch (ClientException e) {
            stopSubmitting(CommandRunner.describeFailure(e));
            return false;
        }
    }

    private void flushOutput() {
        writeOutput(() -> {
            output.flush();
            synchronized (this) {
                unflushedLines.forEach(report::markPrinted);
            }
            unflushedLines.clear();
        });
    }

    private void writeOutput(Runnable write) {
        try {
            if (!hasOutputFailed) {
                write.run();
            }
        } catch (CommandException e) {
            hasOutputFailed = true;
            stopSubmitting(CommandRunner.describeFailure(e));
        }
    }

    private void readInput() {
        try {
            for (Bytes payload = input.readPayload(); payload != null; payload = input.readPayload()) {
                SubmittedLine line = submitWhenPossible(payload);
                if (line == null) {
                    break;
                }
                pendingLines.put(line);
            }
            synchronized (this) {
                isStopped = true;
            }
        } catch (IOException | InterruptedException | RuntimeException e) {
            stopSubmitting(CommandRunner.describeFailure(e));
        }
    }

    /** Returns null if submission has been stopped. */
    private @Nullable SubmittedLine submitWhenPossible(Bytes payload) throws InterruptedException {
        while (true) {
            try {
                gateway.waitForCapacity().get(timeout.toNanos(), TimeUnit.NANOSECONDS);
            } catch (ExecutionException | TimeoutException e) {
                // The cancellations of an earlier process's gaps can fill the gateway without any line.
                throw new CommandException("no capacity within timeoutSeconds=" + timeout.toSeconds(), e);
            }
            claim.waitUntilHeld(timeout);
            try {
                // Sealing may wait for the cluster, so it must not hold the lock.
                return submitUnlessStopped(prepareInstruction(payload));
            } catch (ClientException e) {
                if (e.getCode() != ErrorCode.OVERLOADED) {
                    throw e;
                }
            }
        }
    }

    /** Names and keys cannot be confirmed while ordering is paused, which may last as long as the wait for a receipt. */
    private PreparedInstruction prepareInstruction(Bytes payload) throws InterruptedException {
        long startNanos = System.nanoTime();
        for (long delayMillis = MIN_RETRY_MILLIS; ; delayMillis = Math.min(2 * delayMillis, MAX_RETRY_MILLIS)) {
            try {
                return gateway.sealInstruction(instructionFactory.apply(payload));
            } catch (ClientException e) {
                if (e.getCode() != ErrorCode.UNAVAILABLE || System.nanoTime() - startNanos >= timeout.toNanos()) {
                    throw e;
                }
            }
            Thread.sleep(delayMillis);
        }
    }

    private synchronized @Nullable SubmittedLine submitUnlessStopped(PreparedInstruction instruction) {
        if (isStopped) {
            return null;
        }
        // An application that uses the library takes no claim.
        if (highestFinalSequence.getAsLong() >= nextSequence) {
            throw new CommandException(describeConflict(highestFinalSequence.getAsLong()));
        }
        SubmittedLine line = new SubmittedLine(input.getLineNumber(), gateway.submit(instruction, sequence -> {}));
        var _ = line.submission().outcome().thenAccept(this::recordOutcome);
        nextSequence = line.submission().sequence() + 1;
        report.addLine(line);
        return line;
    }

    private void recordOutcome(Outcome outcome) {
        if (outcome.status() == Outcome.Status.FINAL) {
            claim.recordFinalEntry(outcome.receipt().leaf());
        }
    }

    private static String describeConflict(long sequence) {
        return "another process has used sequence=" + sequence + " of this gateway key";
    }

    private synchronized void stopSubmitting(String cause) {
        isStopped = true;
        report.addCause(cause);
    }

    private synchronized boolean isLastLine(long lineNumber) {
        return isStopped && lineNumber == report.getLastLineNumber();
    }

    private synchronized boolean hasFailed() {
        return report.hasFailed();
    }

    /** Prints the failure once, and returns whether there is one. */
    private synchronized boolean reportFailure() {
        if (report.hasFailed() && !isReported) {
            CommandRunner.printError(
                    "nauset",
                    report.formatFailure(
                            outcome -> claim.isOwned(outcome.receipt().leaf())));
        }
        isReported = true;
        return report.hasFailed();
    }
}
