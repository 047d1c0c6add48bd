package org.nauset.admin.jvm;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ValidatorJvmTest {
    @TempDir
    Path directory;

    /** Most process tests run on one machine, and must use the scheduling that users get. */
    @Test
    void machineShareOverridesOnlySizes() {
        assertThat(ValidatorJvm.createMachineShareOptions(4))
                .allMatch(option -> option.startsWith("-Xmx") || option.startsWith("-XX:ActiveProcessorCount="));
    }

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

    @ParameterizedTest
    @CsvSource({"-XX:ActiveProcessorCount=1, G1", "-XX:+UseZGC, Z", "-XX:+UseSerialGC, Serial"})
    void usesG1UnlessTheUserSelectsACollector(String option, String expectedCollector)
            throws IOException, InterruptedException {
        Path logFile = directory.resolve("flags.log");
        Process process = ValidatorJvm.createProcessBuilder(
                        List.of(option, "-Xmx64m", "-XX:+PrintFlagsFinal"), "-version", List.of(), logFile)
                .start();

        assertThat(process.waitFor()).isZero();
        assertThat(Files.readString(logFile)).containsPattern(" Use" + expectedCollector + "GC += true");
    }

    @ParameterizedTest
    @CsvSource({
        "status, NAUSET_JAVA_OPTS, G1",
        "tail, JAVA_TOOL_OPTIONS, Parallel",
        "audit, JDK_JAVA_OPTIONS, Serial",
        "gateway serve, _JAVA_OPTIONS, Serial",
        "validator run, NAUSET_JAVA_OPTS, Z"
    })
    void launcherUsesTheCollectorOfAnEnvironmentVariable(String command, String variable, String collector)
            throws IOException, InterruptedException {
        Path logFile = directory.resolve("flags.log");
        String script =
                "source ../../scripts/lib/java.sh; exec_nauset lib src/main/resources/org/nauset/admin/jvm " + command;
        ProcessBuilder builder = new ProcessBuilder("bash", "-euc", script)
                .redirectErrorStream(true)
                .redirectOutput(logFile.toFile());
        builder.environment().put("JAVA_HOME", System.getProperty("java.home"));
        builder.environment().put("NAUSET_AOT_CACHE_DIR", "");
        builder.environment().put("NAUSET_JAVA_OPTS", "-Xmx64m -XX:+PrintFlagsFinal -version");
        builder.environment()
                .merge(variable, "-XX:+Use" + collector + "GC", (existing, added) -> added + " " + existing);

        assertThat(builder.start().waitFor()).isZero();
        assertThat(Files.readString(logFile)).containsPattern(" Use" + collector + "GC += true");
    }
}
