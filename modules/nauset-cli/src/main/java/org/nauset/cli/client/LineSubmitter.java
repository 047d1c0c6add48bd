package org.nauset.cli.client;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;
import org.nauset.cli.CommandException;
import org.nauset.cli.StandardOutput;
import org.nauset.client.ClientException;
import org.nauset.client.gateway.Gateway;
import org.nauset.client.gateway.Outcome;
import org.nauset.client.gateway.Submission;
import org.nauset.client.receipt.ReceiptJson;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.grpc.ErrorCode;

/**
 * Submits lines on one thread and prints their receipts on another, so that a receipt appears while the input is idle.
 * After a failure it submits no further line, but still prints the receipts of the lines already submitted.
 */
final class LineSubmitter {
    /** Lines without a printed receipt; at most 256 MiB with the default payload limit. */
    private static final int MAX_PENDING_LINES = 8192;

    private final Gateway gateway;
    private final LineReader input;
    private final StandardOutput output;
    private final Duration receiptTimeout;
    private final BlockingQueue<InputEvent> events = new ArrayBlockingQueue<>(MAX_PENDING_LINES);

    // Guarded by this, so that the set of submitted lines is fixed once stopSubmitting has returned.
    private boolean isStopped;
    private long lastSubmittedLine;

    private sealed interface InputEvent {}

    private record SubmittedLine(long lineNumber, Submission submission) implements InputEvent {}

    private record InputEnd(@Nullable Exception failure) implements InputEvent {}

    LineSubmitter(Gateway gateway, LineReader input, StandardOutput output, Duration receiptTimeout) {
        this.gateway = gateway;
        this.input = input;
        this.output = output;
        this.receiptTimeout = receiptTimeout;
    }

    /** Returns when every line is final, and otherwise throws a {@link CommandException} that names the lines. */
    void submitLines() throws InterruptedException {
        Thread.ofPlatform().daemon().name("nauset-input").start(this::readInput);
        List<String> failures = new ArrayList<>();
        long endLine = Long.MAX_VALUE;
        long lineNumber = 0;
        while (lineNumber < endLine) {
            if (events.isEmpty()) {
                output.flush();
            }
            switch (events.take()) {
                case SubmittedLine line -> {
                    lineNumber = line.lineNumber();
                    Outcome outcome = waitForOutcome(line);
                    if (outcome.status() == Outcome.Status.FINAL) {
                        output.writeLine(ReceiptJson.formatReceipt(outcome.receipt()));
                    } else {
                        failures.add("line %s will never be final (%s)".formatted(lineNumber, outcome.status()));
                        endLine = stopSubmitting();
                    }
                }
                case InputEnd(Exception failure) -> {
                    if (failure != null) {
                        failures.add(String.valueOf(failure.getMessage()));
                    }
                    endLine = lineNumber;
                }
            }
        }
        if (!failures.isEmpty()) {
            throw new CommandException(
                    "%s; nothing after line %s was submitted".formatted(String.join(", ", failures), endLine));
        }
    }

    private Outcome waitForOutcome(SubmittedLine line) throws InterruptedException {
        if (!line.submission().outcome().isDone()) {
            output.flush();
        }
        try {
            return line.submission().outcome().get(receiptTimeout.toNanos(), TimeUnit.NANOSECONDS);
        } catch (TimeoutException | ExecutionException e) {
            String reason = e.getCause() == null
                    ? "no receipt within timeoutSeconds=" + receiptTimeout.toSeconds()
                    : e.getCause().getMessage();
            throw new CommandException(
                    "%s; lines %s to %s, from sequence=%s, may still become final"
                            .formatted(
                                    reason,
                                    line.lineNumber(),
                                    stopSubmitting(),
                                    line.submission().sequence()),
                    e);
        }
    }

    private void readInput() {
        try {
            events.put(new InputEnd(submitUntilFailure()));
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    private @Nullable Exception submitUntilFailure() throws InterruptedException {
        try {
            for (byte[] line = input.readLine(); line != null; line = input.readLine()) {
                Submission submission = submitWhenPossible(Bytes.wrap(line));
                if (submission == null) {
                    break;
                }
                events.put(new SubmittedLine(input.getLineNumber(), submission));
            }
            return null;
        } catch (IOException | RuntimeException e) {
            return e;
        }
    }

    /** Returns null if submission has been stopped. */
    private @Nullable Submission submitWhenPossible(Bytes payload) {
        while (true) {
            gateway.waitForCapacity().join();
            try {
                return submitUnlessStopped(payload);
            } catch (ClientException e) {
                if (e.getCode() != ErrorCode.OVERLOADED) {
                    throw e;
                }
            }
        }
    }

    private synchronized @Nullable Submission submitUnlessStopped(Bytes payload) {
        if (isStopped) {
            return null;
        }
        Submission submission = gateway.submit(payload);
        lastSubmittedLine = input.getLineNumber();
        return submission;
    }

    /** Returns the number of the last line that was submitted. */
    private synchronized long stopSubmitting() {
        isStopped = true;
        return lastSubmittedLine;
    }
}
