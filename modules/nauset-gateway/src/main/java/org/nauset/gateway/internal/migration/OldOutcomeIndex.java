package org.nauset.gateway.internal.migration;

import java.io.BufferedOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.nauset.gateway.internal.store.Totals;

/**
 * A hash table from a key's hash to its rows, in a mapped temporary file, so that the heap does not limit their number. Each row has
 * four words of 8 bytes: its sequence number; its key's hash and its checksum; the next row of its bucket; and the first row of the
 * bucket with its index. For one thread.
 */
final class OldOutcomeIndex {
    record Entry(long sequence, int checksum) {}

    static final OldOutcomeIndex EMPTY = new OldOutcomeIndex(null, List.of(), Totals.EMPTY);

    private static final int SEQUENCE_OFFSET = 0;
    private static final int KEY_HASH_OFFSET = 8;
    private static final int CHECKSUM_OFFSET = 12;
    private static final int NEXT_ROW_OFFSET = 16;
    private static final int FIRST_ROW_OFFSET = 24;
    private static final int ROW_BYTES = 32;

    /** 8 MiB per mapping, of which a process may have about 65,000. */
    private static final int CHUNK_ROW_COUNT = 1 << 18;

    private static final long NO_ROW = -1;

    /** Appends the rows. It writes every byte, so a full disk fails here and not in an access to the mapping. */
    static final class Builder implements AutoCloseable {
        private final FileChannel channel;
        private final DataOutputStream output;
        private Totals totals = Totals.EMPTY;
        private boolean isBuilt;

        Builder() throws IOException {
            channel = FileChannel.open(
                    Files.createTempFile("nauset-old-outcomes", ".index"),
                    StandardOpenOption.READ,
                    StandardOpenOption.WRITE,
                    StandardOpenOption.DELETE_ON_CLOSE);
            output = new DataOutputStream(new BufferedOutputStream(Channels.newOutputStream(channel)));
        }

        void addRow(OldOutcomeRow row) {
            int checksum = row.computeChecksum();
            try {
                output.writeLong(row.sequence());
                output.writeInt(OldOutcomeRow.hashKey(row.key()));
                output.writeInt(checksum);
                output.writeLong(NO_ROW);
                output.writeLong(NO_ROW);
            } catch (IOException exception) {
                throw new UncheckedIOException(exception);
            }
            totals = totals.addRow(checksum);
        }

        /** The index takes over the file. */
        OldOutcomeIndex buildIndex() throws IOException {
            output.flush();
            List<ByteBuffer> chunks = new ArrayList<>();
            for (long firstRow = 0; firstRow < totals.rowCount(); firstRow += CHUNK_ROW_COUNT) {
                long rowCount = Math.min(CHUNK_ROW_COUNT, totals.rowCount() - firstRow);
                chunks.add(channel.map(FileChannel.MapMode.READ_WRITE, firstRow * ROW_BYTES, rowCount * ROW_BYTES));
            }
            isBuilt = true;
            return new OldOutcomeIndex(channel, chunks, totals);
        }

        @Override
        public void close() throws IOException {
            if (!isBuilt) {
                channel.close();
            }
        }
    }

    private final @Nullable FileChannel channel;
    private final List<ByteBuffer> chunks;
    private final Totals totals;

    private OldOutcomeIndex(@Nullable FileChannel channel, List<ByteBuffer> chunks, Totals totals) {
        this.channel = channel;
        this.chunks = chunks;
        this.totals = totals;
        for (long row = totals.rowCount() - 1; row >= 0; row--) {
            long bucket = findBucket(readInt(row, KEY_HASH_OFFSET));
            writeLong(row, NEXT_ROW_OFFSET, readLong(bucket, FIRST_ROW_OFFSET));
            writeLong(bucket, FIRST_ROW_OFFSET, row);
        }
    }

    Totals getTotals() {
        return totals;
    }

    /** The rows whose key has the hash of key. */
    List<Entry> listEntries(String key) {
        int keyHash = OldOutcomeRow.hashKey(key);
        List<Entry> entries = new ArrayList<>();
        for (long row = chunks.isEmpty() ? NO_ROW : readLong(findBucket(keyHash), FIRST_ROW_OFFSET);
                row != NO_ROW;
                row = readLong(row, NEXT_ROW_OFFSET)) {
            if (readInt(row, KEY_HASH_OFFSET) == keyHash) {
                entries.add(new Entry(readLong(row, SEQUENCE_OFFSET), readInt(row, CHECKSUM_OFFSET)));
            }
        }
        return entries;
    }

    /** Frees the file's space, which the mappings would keep until a garbage collection. No call may follow. */
    void releaseFile() {
        if (channel != null) {
            try (channel) {
                channel.truncate(0);
            } catch (IOException exception) {
                // The space is then freed with the mappings.
            }
        }
    }

    private long findBucket(int keyHash) {
        return Integer.toUnsignedLong(keyHash) % totals.rowCount();
    }

    private int readInt(long row, int offset) {
        return getChunk(row).getInt(computeChunkOffset(row, offset));
    }

    private long readLong(long row, int offset) {
        return getChunk(row).getLong(computeChunkOffset(row, offset));
    }

    private void writeLong(long row, int offset, long value) {
        getChunk(row).putLong(computeChunkOffset(row, offset), value);
    }

    private ByteBuffer getChunk(long row) {
        return chunks.get((int) (row / CHUNK_ROW_COUNT));
    }

    private static int computeChunkOffset(long row, int offset) {
        return (int) (row % CHUNK_ROW_COUNT) * ROW_BYTES + offset;
    }
}
