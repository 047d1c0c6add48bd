package org.nauset.admin.jvm;

import com.google.common.base.Joiner;
import com.google.common.base.Splitter;
import com.sun.management.OperatingSystemMXBean;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** Builds validator processes with this JVM's class path and the option files that the launcher scripts read. */
public final class ValidatorJvm {
    /** Below this count, the JVM and the validator size their thread pools for a machine too small to be typical. */
    private static final int MIN_PROCESSOR_COUNT = 2;

    private static final long MIN_HEAP_MEBIBYTES = 512;
    /** The limit in validator.options. */
    private static final long MAX_HEAP_MEBIBYTES = 3072;

    private ValidatorJvm() {}

    /**
     * Returns a builder whose process appends its output to {@code logFile}. Later JVM options take precedence: the
     * option files, then {@code extraJvmOptions}, then NAUSET_JAVA_OPTS.
     */
    public static ProcessBuilder createProcessBuilder(
            List<String> extraJvmOptions, String mainClass, List<String> arguments, Path logFile) {
        List<String> options = new ArrayList<>();
        AotCache.findForThisJvm().ifPresent(cache -> options.addAll(cache.createJvmOptions()));
        options.addAll(extraJvmOptions);
        String userOptions =
                System.getenv().getOrDefault("NAUSET_JAVA_OPTS", "").strip();
        if (!userOptions.isEmpty()) {
            options.addAll(List.of(userOptions.split("\\s+", -1)));
        }
        return createBuilder(options, mainClass, arguments, logFile);
    }

    /**
     * Returns a builder whose process writes an {@link AotCache} to {@code outputFile} when it exits. The process has the
     * lowest scheduling priority, because it may share the machine with a validator under load.
     */
    public static ProcessBuilder createTrainingProcessBuilder(
            Path outputFile, String mainClass, List<String> arguments, Path logFile) {
        // Under another ThreadPriorityPolicy, a JVM with the privilege would undo the effect of nice.
        List<String> options = List.of(
                "-XX:AOTCacheOutput=" + outputFile,
                "-XX:ThreadPriorityPolicy=0",
                "-XX:ActiveProcessorCount=4",
                "-Xmx1g");
        ProcessBuilder builder = createBuilder(options, mainClass, arguments, logFile);
        builder.command().addAll(0, List.of("nice", "-n", "19"));
        // Standard output would fill the log with the results of the client commands.
        return builder.redirectErrorStream(false)
                .redirectError(builder.redirectOutput())
                .redirectOutput(ProcessBuilder.Redirect.DISCARD);
    }

    /** Sizes a JVM for an equal share of the processors and of 60% of the memory; the rest is for the page cache. */
    public static List<String> createMachineShareOptions(int localValidatorCount) {
        int processorCount = Math.ceilDiv(Runtime.getRuntime().availableProcessors(), localValidatorCount);
        long memoryBytes =
                ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
        long heapMebibytes =
                Math.clamp((memoryBytes >> 20) * 6 / 10 / localValidatorCount, MIN_HEAP_MEBIBYTES, MAX_HEAP_MEBIBYTES);
        return List.of(
                "-XX:ActiveProcessorCount=" + Math.max(MIN_PROCESSOR_COUNT, processorCount),
                "-Xmx" + heapMebibytes + "m");
    }

    /**
     * Absolute paths, so that a cache does not depend on the working directory. They are sorted bytewise, as by exec_java
     * in scripts/lib/java.sh, because the JVM ignores a cache that was trained with another order.
     */
    static List<Path> getClassPath() {
        return Splitter.on(File.pathSeparator)
                .splitToStream(System.getProperty("java.class.path"))
                .map(element -> Path.of(element).toAbsolutePath())
                .sorted()
                .toList();
    }

    static List<String> readOptions(String resourceName) {
        try (InputStream input = Objects.requireNonNull(ValidatorJvm.class.getResourceAsStream(resourceName))) {
            return new String(input.readAllBytes(), StandardCharsets.UTF_8)
                    .lines()
                    .filter(line -> line.startsWith("-"))
                    .toList();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static ProcessBuilder createBuilder(
            List<String> options, String mainClass, List<String> arguments, Path logFile) {
        List<String> command = new ArrayList<>();
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        command.addAll(readOptions("common.options"));
        command.addAll(readOptions("validator.options"));
        command.addAll(options);
        command.add(mainClass);
        command.addAll(arguments);
        ProcessBuilder builder = new ProcessBuilder(command)
                .redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.appendTo(logFile.toFile()));
        // As an argument, the class path would exceed the 4 KiB of a command line that ProcessHandle can read.
        builder.environment().put("CLASSPATH", Joiner.on(File.pathSeparator).join(getClassPath()));
        return builder;
    }
}
