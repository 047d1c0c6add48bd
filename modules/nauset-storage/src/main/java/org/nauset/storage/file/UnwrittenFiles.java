package org.nauset.storage.file;

import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.storage.disk.DiskFile;

/** The content of derived files for which the disk had no space, by path. Thread-safe. */
final class UnwrittenFiles {
    /** About ten indexes of full segments. A store seals no further segment while its disk is full. */
    private static final long MAX_TOTAL_BYTES = 64 << 20;

    private final Map<String, Bytes> contents = new HashMap<>();

    /** Returns false if content exceeds the remaining capacity. */
    synchronized boolean tryAddFile(String path, Bytes content) {
        if (contents.values().stream().mapToLong(Bytes::getLength).sum() + content.getLength() > MAX_TOTAL_BYTES) {
            return false;
        }
        contents.put(path, content);
        return true;
    }

    synchronized @Nullable DiskFile findFile(String path) {
        Bytes content = contents.get(path);
        return content == null ? null : new MemoryFile(content);
    }

    synchronized void removeFile(String path) {
        contents.remove(path);
    }

    private record MemoryFile(Bytes content) implements DiskFile {
        @Override
        public long getSize() {
            return content.getLength();
        }

        @Override
        public Bytes read(long offset, int length) {
            int startOffset = (int) Math.min(offset, content.getLength());
            return content.slice(startOffset, Math.min(length, content.getLength() - startOffset));
        }

        @Override
        public void write(long offset, Bytes newContent) throws IOException {
            throw new IOException("the file is open for reading only");
        }

        @Override
        public void truncate(long size) throws IOException {
            throw new IOException("the file is open for reading only");
        }

        @Override
        public void sync() {}

        @Override
        public void close() {}
    }
}
