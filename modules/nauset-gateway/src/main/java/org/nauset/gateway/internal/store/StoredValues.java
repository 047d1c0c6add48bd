package org.nauset.gateway.internal.store;

import java.time.Instant;
import org.jspecify.annotations.Nullable;
import org.nauset.protocol.block.Checkpoint;
import org.nauset.protocol.block.EntryLeaf;
import org.nauset.protocol.block.Receipt;
import org.nauset.protocol.encoding.ByteReader;
import org.nauset.protocol.encoding.ByteWriter;

/** The encodings that several kinds of rows share. */
public final class StoredValues {
    private static final long NO_DEADLINE = -1;
    private static final int MAX_KEY_BYTES = 255;

    private StoredValues() {}

    public static long encodeDeadline(@Nullable Instant deadline) {
        return deadline == null ? NO_DEADLINE : deadline.toEpochMilli();
    }

    public static @Nullable Instant decodeDeadline(long deadlineMillis) {
        return deadlineMillis == NO_DEADLINE ? null : Instant.ofEpochMilli(deadlineMillis);
    }

    public static String readIdempotencyKey(ByteReader reader) {
        return reader.readString("idempotency_key", MAX_KEY_BYTES);
    }

    public static void writeReceipt(Receipt receipt, ByteWriter writer) {
        receipt.leaf().write(writer);
        writer.writeBytes(receipt.merklePath());
        receipt.checkpoint().write(writer);
    }

    public static Receipt readReceipt(ByteReader reader) {
        return new Receipt(EntryLeaf.read(reader), reader.readBytes(), Checkpoint.read(reader));
    }
}
