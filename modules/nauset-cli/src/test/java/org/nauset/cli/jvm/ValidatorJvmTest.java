package org.nauset.cli.jvm;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ValidatorJvmTest {
    @TempDir
    Path directory;

    /** MaxRAM replaces the memory size that the JVM otherwise reads from the container's control group. */
    @ParameterizedTest
    @CsvSource({"-XX:MaxRAM=1g, 512", "-XX:MaxRAM=4g, 2048", "-XX:MaxRAM=128g, 3072", "-Xmx640m, 640", "-Xmx4g, 4096"})
    void sizesTheHeapByTheMemoryLimitOrTheUsersOption(String option, long expectedMebibytes)
            throws IOException, InterruptedException {
        Path logFile = directory.resolve("flags.log");
        Process process = ValidatorJvm.createProcessBuilder(
                        List.of(option, "-XX:+PrintFlagsFinal"), "-version", List.of(), logFile)
                .start();

        assertThat(process.waitFor()).isZero();
        assertThat(Files.readString(logFile))
                .containsPattern(" MaxHeapSize += " + (expectedMebibytes << 20) + " ")
                .containsPattern(" UseCompressedOops += true")
                .doesNotContain("warning");
    }
}
