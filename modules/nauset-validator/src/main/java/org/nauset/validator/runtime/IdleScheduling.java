package org.nauset.validator.runtime;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.nauset.storage.disk.LinuxFunctions;

/**
 * Lowers the priority of the optimizing compiler alone. The JVM's own option also applies to the first compiler, without
 * which a cold validator on a saturated host stays in the interpreter (journal/startup.md). Linux only.
 */
final class CompilerPriority {
    static final String THREAD_NAME_PREFIX = "C2 Compiler";

    /** validator.options sets it. 0 leaves the priority as it is. */
    private static final String NICE_PROPERTY = "nauset.optimizingCompilerNice";

    private static final int PRIO_PROCESS = 0;

    private CompilerPriority() {}

    static void applyConfiguredValue() {
        int niceValue = Integer.getInteger(NICE_PROPERTY, 0);
        if (niceValue != 0 && LinuxFunctions.IS_AVAILABLE) {
            setNiceValue(THREAD_NAME_PREFIX, niceValue);
        }
    }

    /** Error codes are ignored, because only latency depends on the call. */
    static void setNiceValue(String threadNamePrefix, int niceValue) {
        MethodHandle setPriority =
                LinuxFunctions.findFunction("setpriority", FunctionDescriptor.ofVoid(JAVA_INT, JAVA_INT, JAVA_INT));
        for (int threadId : findThreadIds(threadNamePrefix)) {
            try {
                setPriority.invokeExact(PRIO_PROCESS, threadId, niceValue);
            } catch (Throwable failure) {
                throw new IllegalStateException("cannot call setpriority for threadId=" + threadId, failure);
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
