package org.nauset.validator.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.junit.jupiter.api.Test;
import org.nauset.protocol.encoding.Digest;

class ReadLogTest {
    private static final ReadLog.Reader READER = new ReadLog.Reader(1, Digest.ZERO, "position");

    private final Queue<Runnable> timers = new ArrayDeque<>();
    private final List<ReadLog.Line> lines = new ArrayList<>();
    private final ReadLog log = new ReadLog(timers::add, lines::add);

    @Test
    void logsTheFirstReadAtOnceAndThenOneLinePerInterval() {
        for (long position = 0; position < 1000; position += 10) {
            log.recordRead(READER, position, position + 10);
        }
        assertThat(lines).hasSize(1);
        timers.remove().run();
        timers.remove().run();
        assertThat(timers).isEmpty();
        log.recordRead(READER, 5, 7);
        log.recordRead(READER, 7, 9);
        log.close();

        assertThat(lines.stream().map(line -> line.ranges().toString()))
                .containsExactly("[[0, 10]]", "[[10, 1000]]", "[[5, 7]]", "[[7, 9]]");
    }

    @Test
    void scatteredReadsAreCoveredByABoundedLine() {
        for (long index = 0; index <= 1000; index++) {
            log.recordRead(READER, index * index, index * index + 1);
        }
        timers.remove().run();

        List<List<Long>> ranges = lines.getLast().ranges();
        assertThat(ranges).hasSize(ReadLog.MAX_RANGE_COUNT);
        for (long index = 1; index <= 1000; index++) {
            long position = index * index;
            assertThat(ranges).anyMatch(range -> range.get(0) <= position && position < range.get(1));
        }
    }
}
