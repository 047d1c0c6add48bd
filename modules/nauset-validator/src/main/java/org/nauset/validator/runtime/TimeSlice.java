package org.nauset.validator.runtime;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.nauset.storage.disk.LinuxFunctions;

/**
 * A thread's request to Linux's scheduler. From Linux 6.12 on, a waking thread preempts one with a longer slice. Unlike a
 * priority, a slice does not change the thread's share of a saturated processor. See journal/round-latency.md.
 *
 * @param isBatch true if the thread must not preempt another when it wakes
 */
record TimeSlice(long micros, boolean isBatch) {
    private static final int SCHED_OTHER = 0;
    private static final int SCHED_BATCH = 3;

    // The layout of struct sched_attr.
    private static final int ATTRIBUTES_BYTES = 48;
    private static final int POLICY_OFFSET = 4;
    private static final int RUNTIME_OFFSET = 24;

    /** The system call number of sched_setattr, for which glibc has a wrapper only from 2.41 on. That of sched_getattr follows it. */
    private static final @Nullable Long SET_ATTRIBUTES_NUMBER =
            Map.of("amd64", 314L, "aarch64", 274L).get(System.getProperty("os.arch"));

    /** Keeps the nice value, and any policy that an operator has chosen. Errors are ignored, because only latency depends on the call. */
    void applyToCurrentThread() {
        if (!LinuxFunctions.IS_AVAILABLE || SET_ATTRIBUTES_NUMBER == null) {
            return;
        }
        long setNumber = SET_ATTRIBUTES_NUMBER;
        MethodHandle systemCall = LinuxFunctions.findFunction(
                "syscall", FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG, ADDRESS, JAVA_LONG, JAVA_LONG));
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment attributes = arena.allocate(ATTRIBUTES_BYTES, Long.BYTES);
            if ((long) systemCall.invoke(setNumber + 1, 0L, attributes, (long) ATTRIBUTES_BYTES, 0L) == 0
                    && attributes.get(JAVA_INT, POLICY_OFFSET) == SCHED_OTHER) {
                attributes.set(JAVA_INT, POLICY_OFFSET, isBatch ? SCHED_BATCH : SCHED_OTHER);
                attributes.set(JAVA_LONG, RUNTIME_OFFSET, micros * 1000);
                var _ = (long) systemCall.invoke(setNumber, 0L, attributes, 0L, 0L);
            }
        } catch (Throwable failure) {
            throw new IllegalStateException("cannot call sched_setattr for sliceMicros=" + micros, failure);
        }
    }
}
