package org.nauset.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.storage.file.RecordType;
import org.nauset.storage.file.SplitRecord;
import org.nauset.storage.file.StoredRecord;

class SplitRecordTest {
    @ParameterizedTest
    @CsvSource({"0, 0, 0", "240, 0, 4", "240, 100000, 4", "3000, 1, 3000"})
    void hasTheBytesOfAContiguousRecord(int prefixBytes, int payloadBytes, int suffixBytes) {
        byte[] array = new byte[prefixBytes + payloadBytes + suffixBytes];
        new Random(1).nextBytes(array);
        Bytes body = Bytes.wrap(array);
        StoredRecord expected = StoredRecord.encode(RecordType.UNIT, 4096, 0, writer -> writer.writeFixedBytes(body));

        SplitRecord record = SplitRecord.encode(
                RecordType.UNIT,
                4096,
                writer -> writer.writeFixedBytes(body.slice(0, prefixBytes)),
                body.slice(prefixBytes, payloadBytes),
                writer -> writer.writeFixedBytes(body.slice(prefixBytes + payloadBytes, suffixBytes)));

        assertThat(record.joinParts()).isEqualTo(expected);
        assertThat(record.getEndLocation()).isEqualTo(expected.getEndLocation());
    }
}
