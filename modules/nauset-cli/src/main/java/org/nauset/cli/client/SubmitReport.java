package org.nauset.cli.client;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.Future;
import java.util.function.Predicate;
import org.nauset.client.gateway.Outcome;
import org.nauset.client.gateway.Submission;

/** Accounts for every submitted line whose receipt has not reached standard output. Not thread-safe. */
final class SubmitReport {
    record SubmittedLine(long lineNumber, Submission submission) {}

    /** In input order. */
    private final Deque<SubmittedLine> unprintedLines = new ArrayDeque<>();

    private final List<String> causes = new ArrayList<>();
    private long lastLineNumber;

    void addLine(SubmittedLine line) {
        unprintedLines.add(line);
        lastLineNumber = line.lineNumber();
    }

    void markPrinted(SubmittedLine line) {
        unprintedLines.remove(line);
    }

    void addCause(String cause) {
        causes.add(cause);
    }

    boolean hasFailed() {
        return !causes.isEmpty();
    }

    long getLastLineNumber() {
        return lastLineNumber;
    }

    /**
     * The causes, and the present state of each run of unprinted lines.
     *
     * @param isOwn whether a final entry is known to be this process's
     */
    String formatFailure(Predicate<Outcome> isOwn) {
        List<String> parts = new ArrayList<>(causes);
        List<SubmittedLine> lines = List.copyOf(unprintedLines);
        List<String> states =
                lines.stream().map(line -> describeState(line, isOwn)).toList();
        int startIndex = 0;
        for (int index = 0; index < lines.size(); index++) {
            // Printed lines have left the list, so its neighbours need not be neighbours in the input.
            if (index + 1 == lines.size()
                    || !states.get(index + 1).equals(states.get(index))
                    || lines.get(index + 1).submission().sequence()
                            != lines.get(index).submission().sequence() + 1) {
                SubmittedLine first = lines.get(startIndex);
                parts.add("lines %s to %s, from sequence=%s, %s"
                        .formatted(
                                first.lineNumber(),
                                lines.get(index).lineNumber(),
                                first.submission().sequence(),
                                states.get(index)));
                startIndex = index + 1;
            }
        }
        parts.add(
                lastLineNumber == 0
                        ? "nothing was submitted"
                        : "nothing after line " + lastLineNumber + " was submitted");
        return String.join("; ", parts);
    }

    private static String describeState(SubmittedLine line, Predicate<Outcome> isOwn) {
        Future<Outcome> outcome = line.submission().outcome();
        if (outcome.state() != Future.State.SUCCESS) {
            return "may still become final";
        }
        Outcome.Status status = outcome.resultNow().status();
        if (status == Outcome.Status.FINAL && !isOwn.test(outcome.resultNow())) {
            return "are final, unless another process with this gateway key has submitted equal lines under those numbers";
        }
        return status == Outcome.Status.FINAL
                ? "are final, but their receipts may be missing from the output"
                : "will never be final (" + status + ")";
    }
}
