package org.nauset.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.nauset.admin.jvm.ValidatorJvm;

/** The result of one nauset process. */
record CommandResult(int exitCode, String output, String errors) {
    private static final int TIMEOUT_MINUTES = 4;

    /** Runs the command in a new JVM, whose temporary directory is {@code directory}. */
    static CommandResult runCommand(Path directory, String input, Object... arguments)
            throws IOException, InterruptedException {
        Path inputFile = Files.writeString(directory.resolve("stdin"), input);
        Process process = createProcessBuilder(directory, arguments)
                .redirectInput(inputFile.toFile())
                .start();
        return waitForResult(directory, process);
    }

    /** The input is a pipe, and the output goes to files in {@code directory}. */
    static ProcessBuilder createProcessBuilder(Path directory, Object... arguments) throws IOException {
        Path outputFile = Files.write(Files.createDirectories(directory).resolve("stdout"), new byte[0]);
        return ValidatorJvm.createProcessBuilder(
                        List.of("-XX:TieredStopAtLevel=1", "-Djava.io.tmpdir=" + directory),
                        NausetCommand.class.getName(),
                        Arrays.stream(arguments).map(Object::toString).toList(),
                        outputFile)
                .redirectErrorStream(false)
                .redirectInput(ProcessBuilder.Redirect.PIPE)
                .redirectOutput(outputFile.toFile())
                .redirectError(directory.resolve("stderr").toFile());
    }

    static CommandResult waitForResult(Path directory, Process process) throws IOException, InterruptedException {
        try {
            assertThat(process.waitFor(TIMEOUT_MINUTES, TimeUnit.MINUTES))
                    .as("exit of %s", process.info().commandLine())
                    .isTrue();
        } finally {
            process.destroy();
        }
        return new CommandResult(
                process.exitValue(),
                Files.readString(directory.resolve("stdout")),
                Files.readString(directory.resolve("stderr")));
    }

    CommandResult assertSuccess() {
        assertThat(exitCode).as(errors).isZero();
        return this;
    }

    /** A failure is a non-zero exit code and one line that names the cause. */
    CommandResult assertFailure(String... expectedTexts) {
        assertThat(exitCode).as(errors).isNotZero();
        // On a slow machine, audits and imports also report their progress.
        assertThat(errors.replaceAll("(?m)^((Checked|Compared) up to .*|Added \\d+ blocks\\.)\\n", ""))
                .hasLineCount(1)
                .contains(expectedTexts);
        return this;
    }

    List<JsonNode> parseLines() throws IOException {
        return new ObjectMapper()
                .readerFor(JsonNode.class)
                .<JsonNode>readValues(output)
                .readAll();
    }
}
