package org.nauset.gateway.internal.migration;

import java.nio.charset.StandardCharsets;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.Objects;
import org.nauset.gateway.internal.store.IntegrityChecker;
import org.nauset.gateway.internal.store.StatementCache;
import org.nauset.protocol.encoding.ByteWriter;
import org.nauset.protocol.encoding.Bytes;

/**
 * A row of nauset_outcomes without its receipt, which proves itself. Any field may be damaged.
 *
 * @param key empty for an orphan
 * @param receiptBytes 0 if the validators pruned the receipt before the journal had it
 */
record OldOutcomeRow(
        long sequence,
        String key,
        Bytes payloadDigest,
        long deadlineMillis,
        boolean isRecovered,
        long decidedMillis,
        int receiptBytes) {
    static final String COLUMNS =
            "sequence, idempotency_key, payload_digest, deadline_millis, is_recovered, decided_millis, length(receipt)";

    static OldOutcomeRow read(ResultSet row) throws SQLException {
        return new OldOutcomeRow(
                row.getLong(1),
                Objects.requireNonNullElse(row.getString(2), ""),
                StatementCache.readBytes(row, 3),
                row.getLong(4),
                row.getBoolean(5),
                row.getLong(6),
                row.getInt(7));
    }

    static int hashKey(String key) {
        return IntegrityChecker.computeChecksum(Bytes.wrap(key.getBytes(StandardCharsets.UTF_8)));
    }

    int computeChecksum() {
        return IntegrityChecker.computeChecksum(new ByteWriter()
                .writeLong(sequence)
                .writeString(key)
                .writeBytes(payloadDigest)
                .writeLong(deadlineMillis)
                .writeBoolean(isRecovered)
                .writeLong(decidedMillis)
                .writeInt(receiptBytes)
                .toBytes());
    }
}
