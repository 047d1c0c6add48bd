package org.nauset.cli.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.nauset.client.ClientException;
import org.nauset.client.line.Line;
import org.nauset.client.line.LineStream;
import org.nauset.client.line.StreamKind;
import org.nauset.client.reader.ReaderStatistics;
import org.nauset.protocol.grpc.ErrorCode;

final class LinePrinterTest {
    private static final long END_MILLIS = 9000;

    private record TestLine(long ordinal, long timestamp, boolean isUndecided) implements Line {
        @Override
        public long getCursor() {
            return ordinal;
        }
    }

    private final LinePrinter printer = new LinePrinter();
    private final List<Object> documents = new ArrayList<>();

    LinePrinterTest() {
        printer.printsWatermarks = true;
    }

    @Test
    void printsWatermarksWithoutAPauseAndBeforeTheEnd() {
        List<Line> lines =
                List.of(new TestLine(0, 2000, false), new TestLine(1, 2500, false), new TestLine(2, 3100, false));

        assertThatThrownBy(() -> printBlocks(lines.stream().map(List::of).toList()))
                .hasMessageStartingWith("REVOKED");

        assertThat(documents)
                .containsExactly(
                        lines.get(0),
                        createWatermark(2000, 1),
                        lines.get(1),
                        lines.get(2),
                        createWatermark(3100, 3),
                        createWatermark(END_MILLIS, 3));
    }

    @Test
    void printsNoWatermarkBeyondTheCount() {
        List<Line> lines = List.of(new TestLine(0, 2000, false), new TestLine(1, 2000, false));
        printer.entryCount = 1;

        printBlocks(List.of(lines));

        assertThat(documents).containsExactly(lines.get(0));
    }

    @Test
    void failsAtAnUndecidedEntry() {
        List<Line> lines =
                List.of(new TestLine(0, 2000, false), new TestLine(1, 2000, true), new TestLine(2, 2000, false));
        printer.entryCount = 3;

        assertThatThrownBy(() -> printBlocks(List.of(lines)))
                .hasMessageContainingAll("ordinal=1 has status=key_unavailable", "repeat with --from=1");

        assertThat(documents).isEqualTo(lines.subList(0, 2));
    }

    private static Map<String, Long> createWatermark(long watermarkMillis, long nextOrdinal) {
        return Map.of("watermark", watermarkMillis, "next_ordinal", nextOrdinal);
    }

    /** The stream ends like the inbox of a removed member. */
    private void printBlocks(List<List<Line>> blocks) {
        LineStream stream = new LineStream() {
            private int blockIndex;
            private long nextCursor;
            private long watermarkMillis;

            @Override
            public StreamKind getKind() {
                return StreamKind.INBOX;
            }

            @Override
            public List<Line> readLines(Duration timeout) {
                if (blockIndex == blocks.size()) {
                    watermarkMillis = END_MILLIS;
                    throw new ClientException(ErrorCode.REVOKED, "test");
                }
                List<Line> lines = blocks.get(blockIndex++);
                nextCursor += lines.size();
                watermarkMillis = lines.getLast().timestamp();
                return lines;
            }

            @Override
            public long getNextCursor() {
                return nextCursor;
            }

            @Override
            public Instant getWatermark() {
                return Instant.ofEpochMilli(watermarkMillis);
            }

            @Override
            public ClientException getLastError() {
                return null;
            }

            @Override
            public ReaderStatistics getStatistics() {
                throw new UnsupportedOperationException();
            }

            @Override
            public void close() {}
        };
        printer.printStream(stream, documents::addAll);
    }
}
