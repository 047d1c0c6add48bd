package org.nauset.storage.object;

import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.nauset.protocol.encoding.Bytes;

/**
 * After a read without a response, further reads fail at once until a listing succeeds. So only the thread that lists waits for an
 * absent store. Thread-safe.
 */
public final class CircuitBreaker implements ObjectStore {
    private final ObjectStore store;
    private final LongAdder downloadedBytes = new LongAdder();
    private volatile @Nullable IOException outage;

    public CircuitBreaker(ObjectStore store) {
        this.store = store;
    }

    public boolean isOpen() {
        return outage != null;
    }

    public long getDownloadedBytes() {
        return downloadedBytes.sum();
    }

    @Override
    public Bytes readRange(String key, long offset, int length) throws IOException {
        IOException cause = outage;
        if (cause != null) {
            throw new IOException(cause.getMessage(), cause);
        }
        try {
            Bytes content = store.readRange(key, offset, length);
            downloadedBytes.add(content.getLength());
            return content;
        } catch (ObjectDamageException damage) {
            throw damage;
        } catch (IOException exception) {
            outage = exception;
            throw exception;
        }
    }

    /** A store that refuses writes may still serve reads. */
    @Override
    public void putObject(String key, long sizeBytes, Bytes md5, Supplier<InputStream> content) throws IOException {
        store.putObject(key, sizeBytes, md5, content);
    }

    @Override
    public List<String> listNames(String prefix) throws IOException {
        try {
            List<String> names = store.listNames(prefix);
            outage = null;
            return names;
        } catch (IOException exception) {
            outage = exception;
            throw exception;
        }
    }

    @Override
    public String toString() {
        return store.toString();
    }
}
