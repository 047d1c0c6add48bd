package org.nauset.lab.process;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** The CPU time of all processes and the kernel on this host. */
public final class HostCpu {
    /** Linux reports ticks of USER_HZ, which is 100. */
    private static final long MILLIS_PER_TICK = 10;
    /** The fields user, nice, system, irq and softirq in the first line of /proc/stat. */
    private static final List<Integer> BUSY_FIELD_INDEXES = List.of(1, 2, 3, 6, 7);

    private HostCpu() {}

    public static long readBusyMillis() {
        try {
            List<String> fields = Splitter.on(' ')
                    .omitEmptyStrings()
                    .splitToList(Files.readAllLines(Path.of("/proc/stat")).getFirst());
            return MILLIS_PER_TICK
                    * BUSY_FIELD_INDEXES.stream()
                            .mapToLong(index -> Long.parseLong(fields.get(index)))
                            .sum();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
