package org.nauset.cli.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.nauset.cli.client.SubmitReport.SubmittedLine;
import org.nauset.client.gateway.Outcome;
import org.nauset.client.gateway.Submission;

class SubmitReportTest {
    @ParameterizedTest
    @EnumSource(names = {"EXPIRED", "CONFLICT"})
    void namesNoPrintedLineAsNeverFinal(Outcome.Status status) {
        SubmitReport report = new SubmitReport();
        // Line 2 is blank, and line 4 is final.
        report.addLine(createLine(1, 10, status));
        report.addLine(createLine(3, 11, status));
        SubmittedLine finalLine = createLine(4, 12, Outcome.Status.FINAL);
        report.addLine(finalLine);
        report.addLine(createLine(5, 13, status));
        report.markPrinted(finalLine);

        assertThat(report.formatFailure(outcome -> true).split("; "))
                .containsExactly(
                        "lines 1 to 3, from sequence=10, will never be final (" + status + ")",
                        "lines 5 to 5, from sequence=13, will never be final (" + status + ")",
                        "nothing after line 5 was submitted");
    }

    @Test
    void qualifiesAFinalLineThatMayBeFromAnotherProcess() {
        SubmitReport report = new SubmitReport();
        report.addLine(createLine(1, 10, Outcome.Status.FINAL));

        assertThat(report.formatFailure(outcome -> false)).contains("are final, unless another process");
    }

    private static SubmittedLine createLine(long lineNumber, long sequence, Outcome.Status status) {
        return new SubmittedLine(
                lineNumber, new Submission(sequence, CompletableFuture.completedFuture(new Outcome(status, null))));
    }
}
