package org.nauset.lab.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.nauset.admin.jvm.ValidatorJvm;
import org.nauset.lab.LabCommand;
import org.nauset.protocol.file.JsonDocuments;

/** One nauset-lab command in its own JVM. Closing it ends the process and its descendants. */
record LabProcess(Process process, Path logFile) implements AutoCloseable {
    static final Duration TIMEOUT = Duration.ofMinutes(5);

    static LabProcess startCommand(Path directory, Object... arguments) throws IOException {
        Path logFile = Files.createTempFile(directory, arguments[0].toString(), ".log");
        List<String> texts = Stream.of(arguments).map(String::valueOf).toList();
        ProcessBuilder builder =
                ValidatorJvm.createProcessBuilder(List.of(), LabCommand.class.getName(), texts, logFile);
        // Many JVMs share few cores, and the optimizing compiler would use most of them.
        builder.environment().put("NAUSET_JAVA_OPTS", "-XX:TieredStopAtLevel=1");
        return new LabProcess(builder.start(), logFile);
    }

    void waitForSuccess() throws IOException, InterruptedException {
        boolean hasSucceeded = process.waitFor(TIMEOUT) && process.exitValue() == 0;
        assertThat(hasSucceeded).as(Files.readString(logFile)).isTrue();
    }

    JsonNode waitForSummary() throws IOException, InterruptedException {
        waitForSuccess();
        return JsonDocuments.parseDocument(Files.readAllLines(logFile).getLast(), JsonNode.class);
    }

    @Override
    public void close() {
        List<ProcessHandle> descendants = process.descendants().toList();
        process.destroyForcibly().onExit().join();
        descendants.forEach(ProcessHandle::destroyForcibly);
    }
}
