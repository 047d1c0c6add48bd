package org.nauset.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;

class SimulateCommandTest {
    private final StringWriter output = new StringWriter();

    @Test
    void timedModeFinalizesEveryInstruction() {
        assertThat(runCommand("--profile", "atlantic", "--validators", "7", "--crashed", "2", "--seconds", "2"))
                .isZero();
        assertThat(output.toString()).contains("\"finalized_count\":1000", "\"unfinished_count\":0");
    }

    @Test
    void longRunOrdersTheRequestedUnits() {
        assertThat(runCommand("--long-run", "--units", "8000")).isZero();
        String lastLine = output.toString().lines().toList().getLast();
        assertThat(Long.parseLong(lastLine.substring(0, lastLine.indexOf(',')))).isGreaterThanOrEqualTo(8000);
    }

    @Test
    void tooFewValidatorsIsAUsageErrorThatNamesTheOption() {
        assertThat(runCommand("--validators", "3")).isEqualTo(CommandLine.ExitCode.USAGE);
        assertThat(output.toString()).contains("--validators=3; expected 4 to 256");
    }

    private int runCommand(String... arguments) {
        PrintWriter writer = new PrintWriter(output, true);
        return new CommandLine(new SimulateCommand())
                .setOut(writer)
                .setErr(writer)
                .execute(arguments);
    }
}
