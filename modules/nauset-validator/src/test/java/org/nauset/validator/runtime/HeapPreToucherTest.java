package org.nauset.validator.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import javax.management.JMException;
import org.junit.jupiter.api.Test;

class HeapPreToucherTest {
    private final List<Long> touchedMebibytes = new ArrayList<>();

    /** A heap from 100 to 196 MiB, with the eden from 172 MiB and a headroom of 4 MiB. */
    private final HeapPreToucher toucher =
            new HeapPreToucher(100 << 20, 196 << 20, 24 << 20, address -> touchedMebibytes.add(address >> 20));

    @Test
    void touchesEachChunkOnceAheadOfBothGenerations() {
        toucher.touchPages(0, 0);
        assertThat(touchedMebibytes).containsExactly(170L, 168L, 100L, 102L);

        touchedMebibytes.clear();
        toucher.touchPages(3 << 20, 2 << 20);
        toucher.touchPages(1 << 20, 2 << 20);
        assertThat(touchedMebibytes).containsExactly(166L, 104L, 106L);
    }

    @Test
    void staysBetweenTheHeapStartAndTheEden() {
        toucher.touchPages(96 << 20, 12 << 20);

        assertThat(touchedMebibytes)
                .containsExactlyInAnyOrderElementsOf(
                        LongStream.range(50, 86).mapToObj(index -> 2 * index).toList());
    }

    @Test
    void findsTheAddressRangeOfAG1Heap() throws JMException {
        boolean usesG1 = Boolean.parseBoolean(ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class)
                .getVMOption("UseG1GC")
                .getValue());

        assertThat(HeapPreToucher.createForThisJvm() != null).isEqualTo(usesG1);
    }
}
