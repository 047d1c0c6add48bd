package org.nauset.validator.runtime;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.nauset.storage.disk.LinuxFunctions;

/**
 * Moves threads to Linux's SCHED_IDLE policy. At nice 19 the optimizing compiler still took 0.7 of 4 saturated cores. The
 * JVM's own option would also apply to the first compiler, without which code stays in the interpreter (journal/startup.md).
 */
final class IdleScheduling {
    static final String COMPILER_THREAD_NAME = "C2 Compiler";

    /** validator.options sets it. */
    private static final String PROPERTY = "nauset.idleScheduling";

    private static final int SCHED_IDLE = 5;

    private IdleScheduling() {}

    static void applyToOptimizingCompiler() {
        applyIfEnabled(COMPILER_THREAD_NAME);
    }

    static void applyIfEnabled(String threadNamePrefix) {
        if (Boolean.getBoolean(PROPERTY) && LinuxFunctions.IS_AVAILABLE) {
            applyPolicy(threadNamePrefix);
        }
    }

    /** Error codes are ignored, because only latency depends on the call. */
    static void applyPolicy(String threadNamePrefix) {
        MethodHandle setScheduler = LinuxFunctions.findFunction(
                "sched_setscheduler", FunctionDescriptor.ofVoid(JAVA_INT, JAVA_INT, ADDRESS));
        for (int threadId : findThreadIds(threadNamePrefix)) {
            try (Arena arena = Arena.ofConfined()) {
                setScheduler.invoke(threadId, SCHED_IDLE, arena.allocateFrom(JAVA_INT, 0));
            } catch (Throwable failure) {
                throw new IllegalStateException("cannot call sched_setscheduler for threadId=" + threadId, failure);
            }
        }
    }

    static List<Integer> findThreadIds(String namePrefix) {
        try {
            return MoreFiles.listFiles(Path.of("/proc/self/task")).stream()
                    .filter(directory -> readThreadName(directory).startsWith(namePrefix))
                    .map(directory -> Integer.valueOf(String.valueOf(directory.getFileName())))
                    .toList();
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    private static String readThreadName(Path directory) {
        try {
            return Files.readString(directory.resolve("comm"));
        } catch (IOException exception) {
            // The thread has ended.
            return "";
        }
    }
}
