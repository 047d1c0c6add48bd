package org.nauset.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.function.Supplier;
import org.apache.kafka.connect.errors.ConnectException;
import org.apache.kafka.connect.source.SourceRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.nauset.client.ClientException;
import org.nauset.client.line.Line;
import org.nauset.client.line.LineStream;
import org.nauset.client.line.StreamKind;
import org.nauset.client.reader.ReaderStatistics;
import org.nauset.protocol.grpc.ErrorCode;

class RecordSourceTest {
    record TestLine(long ordinal, long timestamp, String payload) implements Line {
        @Override
        public long getCursor() {
            return ordinal;
        }

        @Override
        public boolean isUndecided() {
            return payload == null;
        }
    }

    private final Queue<Supplier<List<TestLine>>> reads = new ArrayDeque<>();
    private long watermarkMillis;
    private final RecordSource source = new RecordSource(
            ConnectorSettings.parseProperties(NausetSourceConnectorTest.INBOX_PROPERTIES),
            new ScriptedStream(),
            Map.of("stream", "inbox"),
            new StreamOffset(5, 10_000));

    @Test
    void eachRecordHasTheOffsetThatResumesAfterIt() {
        addBlock(createLine(5, "a"), createLine(6, "b"));
        addBlock(createLine(7, "c"));
        watermarkMillis = 11_000;

        List<SourceRecord> records = source.readBatch();

        assertThat(records).extracting(SourceRecord::key).containsExactly("5", "6", "7", "watermark");
        assertThat(records).extracting(SourceRecord::kafkaPartition).containsOnly(0);
        assertThat(records.get(0).value()).isEqualTo("{\"ordinal\":5,\"timestamp\":11000,\"payload\":\"a\"}");
        assertThat(records.get(3).value()).isEqualTo("{\"watermark\":11000,\"next_ordinal\":8}");
        assertThat(records)
                .extracting(record -> StreamOffset.parseFields(StreamKind.INBOX, record.sourceOffset()))
                .containsExactly(
                        new StreamOffset(6, 10_000),
                        new StreamOffset(7, 10_000),
                        new StreamOffset(8, 10_000),
                        new StreamOffset(8, 11_000));
    }

    @Test
    void watermarkRecordsKeepTheirIntervalAlsoFromTheOneBeforeARestart() {
        for (long millis : new long[] {0, 9000, 10_999}) {
            watermarkMillis = millis;
            assertThat(source.readBatch()).isEmpty();
        }
        watermarkMillis = 11_000;
        assertThat(source.readBatch()).hasSize(1);
        assertThat(source.readBatch()).isEmpty();
    }

    @Test
    void batchEndsAtTheBlockThatFillsIt() {
        String payload = "x".repeat(5 << 20);
        addBlock(createLine(5, payload), createLine(6, payload), createLine(7, payload));
        addBlock(createLine(8, "a"));

        assertThat(source.readBatch()).extracting(SourceRecord::key).containsExactly("5", "6", "7");
        assertThat(source.readBatch()).extracting(SourceRecord::key).containsExactly("8");
    }

    @Test
    void missingKeyFailsTheTaskAfterTheEarlierEntriesAndWithoutAWatermark() {
        addBlock(createLine(5, "a"), createLine(6, null), createLine(7, "c"));
        watermarkMillis = 20_000;

        assertThat(source.readBatch()).extracting(SourceRecord::key).containsExactly("5");
        assertThatThrownBy(source::readBatch)
                .isInstanceOf(ConnectException.class)
                .hasMessageContaining("ordinal=6 has status=key_unavailable");
    }

    @ParameterizedTest
    @EnumSource(names = {"PRUNED", "REVOKED", "NOT_ENROLLED"})
    void confirmedRefusalFailsTheTaskAfterTheEarlierEntries(ErrorCode code) {
        addBlock(createLine(5, "a"));
        addFailure(code);

        assertThat(source.readBatch()).hasSize(1);
        assertThatThrownBy(source::readBatch).hasMessageStartingWith("cannot read ordinal=6: " + code);
    }

    @Test
    void outageOnlyDelaysTheEntries() {
        addFailure(ErrorCode.UNAVAILABLE);
        addBlock(createLine(5, "a"));

        assertThat(source.readBatch()).isEmpty();
        assertThat(source.readBatch()).hasSize(1);
    }

    @Test
    void lastWatermarkPrecedesTheFailure() {
        addFailure(ErrorCode.REVOKED);
        watermarkMillis = 10_001;

        assertThat(source.readBatch()).extracting(SourceRecord::key).containsExactly("watermark");
        assertThatThrownBy(source::readBatch).hasMessageContaining("REVOKED");
    }

    private static TestLine createLine(long ordinal, String payload) {
        return new TestLine(ordinal, 11_000, payload);
    }

    private void addBlock(TestLine... lines) {
        reads.add(() -> List.of(lines));
    }

    private void addFailure(ErrorCode code) {
        reads.add(() -> {
            throw new ClientException(code, "scripted");
        });
    }

    private final class ScriptedStream implements LineStream {
        @Override
        public StreamKind getKind() {
            return StreamKind.INBOX;
        }

        @Override
        public List<TestLine> readLines(Duration timeout) {
            return reads.isEmpty() ? List.of() : reads.remove().get();
        }

        @Override
        public long getNextCursor() {
            throw new UnsupportedOperationException();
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
    }
}
