package org.nauset.validator.runtime;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.nauset.consensus.port.Clock;
import org.nauset.storage.disk.LinuxFunctions;

/** The clocks of the operating system. */
final class SystemClock implements Clock {
    private static final int CLOCK_BOOTTIME = 7;
    private static final @Nullable MethodHandle CLOCK_GETTIME = LinuxFunctions.IS_AVAILABLE
            ? LinuxFunctions.findFunction("clock_gettime", FunctionDescriptor.of(JAVA_INT, JAVA_INT, ADDRESS))
            : null;

    private final long originNanos = System.nanoTime();

    @Override
    public long getMonotonicMillis() {
        return TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - originNanos);
    }

    @Override
    public long getWallMillis() {
        return System.currentTimeMillis();
    }

    /** Without Linux's CLOCK_BOOTTIME, only the wall clock shows the duration of a suspend. */
    @Override
    public long getUptimeMillis() {
        if (CLOCK_GETTIME == null) {
            return getWallMillis();
        }
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment timespec = arena.allocate(JAVA_LONG, 2);
            return (int) CLOCK_GETTIME.invoke(CLOCK_BOOTTIME, timespec) == 0
                    ? Duration.ofSeconds(timespec.getAtIndex(JAVA_LONG, 0), timespec.getAtIndex(JAVA_LONG, 1))
                            .toMillis()
                    : getWallMillis();
        } catch (Throwable failure) {
            throw new IllegalStateException("cannot call clock_gettime for clockId=" + CLOCK_BOOTTIME, failure);
        }
    }
}
