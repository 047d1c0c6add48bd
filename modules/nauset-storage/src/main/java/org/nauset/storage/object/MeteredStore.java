package org.nauset.storage.object;

import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;
import org.nauset.protocol.encoding.Bytes;

/** Counts the transferred bytes. Thread-safe. */
public final class MeteredStore implements ObjectStore {
    private final ObjectStore store;
    private final LongAdder downloadedBytes = new LongAdder();
    private final LongAdder uploadedBytes = new LongAdder();

    public MeteredStore(ObjectStore store) {
        this.store = store;
    }

    public long getDownloadedBytes() {
        return downloadedBytes.sum();
    }

    public long getUploadedBytes() {
        return uploadedBytes.sum();
    }

    @Override
    public Bytes readRange(String key, long offset, int length) throws IOException {
        Bytes content = store.readRange(key, offset, length);
        downloadedBytes.add(content.getLength());
        return content;
    }

    @Override
    public void putObject(String key, long sizeBytes, Bytes md5, Supplier<InputStream> content) throws IOException {
        store.putObject(key, sizeBytes, md5, content);
        uploadedBytes.add(sizeBytes);
    }

    @Override
    public List<String> listNames(String prefix) throws IOException {
        return store.listNames(prefix);
    }

    @Override
    public String toString() {
        return store.toString();
    }
}
