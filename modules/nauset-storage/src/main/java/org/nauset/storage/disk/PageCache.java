package org.nauset.storage.disk;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static org.nauset.storage.disk.LinuxFunctions.findFunction;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;

/** Calls posix_fadvise, which the JDK does not expose. Load this class only on Linux. */
final class PageCache {
    private static final int O_RDONLY = 0;
    private static final int POSIX_FADV_DONTNEED = 4;
    private static final MethodHandle OPEN = findFunction("open", FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_INT));
    private static final MethodHandle CLOSE = findFunction("close", FunctionDescriptor.ofVoid(JAVA_INT));
    private static final MethodHandle ADVISE =
            findFunction("posix_fadvise", FunctionDescriptor.ofVoid(JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT));

    private PageCache() {}

    /** Frees the file's clean pages. Error codes are ignored, because the content does not depend on the call. */
    static void evictFile(Path path) {
        try (Arena arena = Arena.ofConfined()) {
            int descriptor = (int) OPEN.invoke(arena.allocateFrom(path.toString()), O_RDONLY);
            if (descriptor >= 0) {
                ADVISE.invoke(descriptor, 0L, 0L, POSIX_FADV_DONTNEED);
                CLOSE.invoke(descriptor);
            }
        } catch (Throwable failure) {
            throw new IllegalStateException("cannot call posix_fadvise for path=" + path, failure);
        }
    }
}
