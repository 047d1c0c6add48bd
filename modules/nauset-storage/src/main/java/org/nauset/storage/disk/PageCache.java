package org.nauset.storage.disk;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static org.nauset.storage.disk.LinuxFunctions.findFunction;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;

/** Calls posix_fadvise and sync_file_range, which the JDK does not expose. Load this class only on Linux. */
final class PageCache {
    private static final int O_RDONLY = 0;
    private static final int POSIX_FADV_DONTNEED = 4;
    private static final int SYNC_FILE_RANGE_WRITE = 2;
    private static final MethodHandle OPEN = findFunction("open", FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_INT));
    private static final MethodHandle CLOSE = findFunction("close", FunctionDescriptor.ofVoid(JAVA_INT));
    private static final MethodHandle ADVISE =
            findFunction("posix_fadvise", FunctionDescriptor.ofVoid(JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT));
    private static final MethodHandle SYNC_RANGE =
            findFunction("sync_file_range", FunctionDescriptor.ofVoid(JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT));

    private PageCache() {}

    /** Frees the file's clean pages. */
    static void evictFile(Path path) {
        applyToWholeFile(ADVISE, path, POSIX_FADV_DONTNEED);
    }

    /** Starts to write the file's dirty pages. The next fsync of the writing descriptor reports a failure. */
    static void startWriteback(Path path) {
        applyToWholeFile(SYNC_RANGE, path, SYNC_FILE_RANGE_WRITE);
    }

    /** Error codes are ignored, because the content does not depend on the call. */
    private static void applyToWholeFile(MethodHandle function, Path path, int operation) {
        try (Arena arena = Arena.ofConfined()) {
            int descriptor = (int) OPEN.invoke(arena.allocateFrom(path.toString()), O_RDONLY);
            if (descriptor >= 0) {
                function.invoke(descriptor, 0L, 0L, operation);
                CLOSE.invoke(descriptor);
            }
        } catch (Throwable failure) {
            throw new IllegalStateException(
                    "cannot apply the page cache operation=" + operation + " to path=" + path, failure);
        }
    }
}
