package org.nauset.validator.runtime;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.lang.foreign.FunctionDescriptor;
import java.lang.invoke.MethodHandle;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.function.LongConsumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.management.JMException;
import javax.management.ObjectName;
import org.jspecify.annotations.Nullable;
import org.nauset.storage.disk.LinuxFunctions;

/**
 * Makes the pages resident into which G1 will copy next. On a virtual host, their first use would otherwise take most of
 * a pause. AlwaysPreTouch would do that for the whole heap, and delay the start by seconds (journal/jvm-settings.md).
 *
 * <p>G1 takes old regions from the lowest free addresses and young regions from the highest. Only speed depends on that.
 */
public final class HeapPreToucher {
    /** The distance kept ahead of each generation is 1/24 of the heap: 128 MiB of 3 GiB. */
    private static final int HEADROOM_DIVISOR = 24;

    /** Added after the warm-up, because at the onset of lies the heap of one of 150 validators grows by 340 MB at once. */
    private static final int OLD_RESERVE_HEADROOM_COUNT = 3;

    private static final long WARM_UP_MILLIS = 25_000;

    /** One huge page. A call holds the process's memory map lock, so it must be short. */
    private static final long CHUNK_BYTES = 2 << 20;

    /** The first pass takes up to 2 s of CPU time, which a cold validator needs for its first handshakes. */
    private static final Duration START_DELAY = Duration.ofSeconds(3);

    private static final Duration POLL_INTERVAL = Duration.ofMillis(500);
    private static final int MADV_POPULATE_WRITE = 23;
    private static final Pattern HEAP_RANGE =
            Pattern.compile("garbage-first heap.*\\[0x(\\p{XDigit}+), 0x(\\p{XDigit}+)\\)");

    private final LongConsumer chunkToucher;
    private final long heapStartAddress;
    private final long edenStartAddress;
    private final long headroomBytes;
    private long touchedOldBytes;
    private long touchedSurvivorBytes;

    HeapPreToucher(long heapStartAddress, long heapEndAddress, long youngBytes, LongConsumer chunkToucher) {
        this.chunkToucher = chunkToucher;
        this.heapStartAddress = heapStartAddress;
        edenStartAddress = heapEndAddress - youngBytes;
        headroomBytes = (heapEndAddress - heapStartAddress) / HEADROOM_DIVISOR;
    }

    /** The thread runs until the process ends. It does nothing except on Linux with G1. */
    public static void startThread() {
        if (LinuxFunctions.IS_AVAILABLE) {
            Thread.ofPlatform().name("nauset-heap").daemon().start(HeapPreToucher::followHeapUsage);
        }
    }

    /** Returns null if the collector is not G1. */
    static @Nullable HeapPreToucher createForThisJvm() throws JMException {
        Matcher range = HEAP_RANGE.matcher((String) ManagementFactory.getPlatformMBeanServer()
                .invoke(new ObjectName("com.sun.management:type=DiagnosticCommand"), "gcHeapInfo", null, null));
        if (!range.find()) {
            return null;
        }
        String youngBytes = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class)
                .getVMOption("MaxNewSize")
                .getValue();
        MethodHandle madvise =
                LinuxFunctions.findFunction("madvise", FunctionDescriptor.ofVoid(JAVA_LONG, JAVA_LONG, JAVA_INT));
        return new HeapPreToucher(
                Long.parseLong(range.group(1), 16),
                Long.parseLong(range.group(2), 16),
                Long.parseLong(youngBytes),
                address -> touchChunk(madvise, address));
    }

    /** Touches the pages between the heap's start and the eden, from both ends. Their content does not change. */
    void touchPages(long usedOldBytes, long usedSurvivorBytes) {
        while (touchedOldBytes + touchedSurvivorBytes + CHUNK_BYTES <= edenStartAddress - heapStartAddress) {
            if (touchedSurvivorBytes < usedSurvivorBytes + headroomBytes) {
                touchedSurvivorBytes += CHUNK_BYTES;
                chunkToucher.accept(edenStartAddress - touchedSurvivorBytes);
            } else if (touchedOldBytes < usedOldBytes + headroomBytes) {
                chunkToucher.accept(heapStartAddress + touchedOldBytes);
                touchedOldBytes += CHUNK_BYTES;
            } else {
                return;
            }
        }
    }

    private static void followHeapUsage() {
        try {
            Thread.sleep(START_DELAY);
            HeapPreToucher toucher = createForThisJvm();
            if (toucher == null) {
                return;
            }
            while (true) {
                boolean isWarm = ManagementFactory.getRuntimeMXBean().getUptime() > WARM_UP_MILLIS;
                long reserveBytes = isWarm ? OLD_RESERVE_HEADROOM_COUNT * toucher.headroomBytes : 0;
                toucher.touchPages(getUsedBytes("G1 Old Gen") + reserveBytes, getUsedBytes("G1 Survivor Space"));
                Thread.sleep(POLL_INTERVAL);
            }
        } catch (JMException failure) {
            throw new IllegalStateException("cannot read the heap's address range", failure);
        } catch (InterruptedException interruption) {
            Thread.currentThread().interrupt();
        }
    }

    private static long getUsedBytes(String poolName) {
        return ManagementFactory.getMemoryPoolMXBeans().stream()
                .filter(pool -> pool.getName().equals(poolName))
                .mapToLong(pool -> pool.getUsage().getUsed())
                .sum();
    }

    /** Error codes are ignored: before Linux 5.14, and in uncommitted regions, the pages are mapped on first use. */
    private static void touchChunk(MethodHandle madvise, long address) {
        try {
            madvise.invoke(address, CHUNK_BYTES, MADV_POPULATE_WRITE);
        } catch (Throwable failure) {
            throw new IllegalStateException("cannot call madvise for address=" + Long.toHexString(address), failure);
        }
    }
}
