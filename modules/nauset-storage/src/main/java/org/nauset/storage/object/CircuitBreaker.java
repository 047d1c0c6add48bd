package org.nauset.storage.object;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.nauset.protocol.encoding.Bytes;

/**
 * Keeps readers from waiting for a request that has just failed. A failure concerns only its own range, unless a listing fails too:
 * then the breaker opens, and every read fails at once until a probe closes it. Thread-safe.
 */
public final class CircuitBreaker implements ObjectStore {
    private record RangeStart(String key, long offset) {}

    private static final int MAX_FAILED_RANGE_COUNT = 1024;

    private final ObjectStore store;
    private final ObjectNames names;
    private final Cache<RangeStart, IOException> failedRanges = CacheBuilder.newBuilder()
            .concurrencyLevel(1)
            .maximumSize(MAX_FAILED_RANGE_COUNT)
            .build();
    private volatile @Nullable IOException outage;

    public CircuitBreaker(ObjectStore store, ObjectNames names) {
        this.store = store;
        this.names = names;
    }

    /** Why the breaker is open, or null. */
    public @Nullable IOException getOutage() {
        return outage;
    }

    /** @param cause null closes the breaker */
    public void setOutage(@Nullable IOException cause) {
        outage = cause;
    }

    /** The objects in which a read would fail at once. */
    public List<String> listFailedKeys() {
        return failedRanges.asMap().keySet().stream().map(RangeStart::key).toList();
    }

    /** Lets readers request the failed ranges again. */
    public void clearFailedRanges() {
        failedRanges.invalidateAll();
    }

    @Override
    public Bytes readRange(String key, long offset, int length) throws IOException {
        RangeStart range = new RangeStart(key, offset);
        IOException cause = outage;
        cause = cause != null ? cause : failedRanges.getIfPresent(range);
        if (cause != null) {
            throw new IOException(cause.getMessage(), cause);
        }
        try {
            return store.readRange(key, offset, length);
        } catch (ObjectDamageException damage) {
            throw damage;
        } catch (IOException exception) {
            failedRanges.put(range, exception);
            try {
                names.listRoot(store);
            } catch (IOException listingFailure) {
                outage = listingFailure;
            }
            throw exception;
        }
    }

    @Override
    public void putObject(String key, long sizeBytes, Bytes md5, Supplier<InputStream> content) throws IOException {
        store.putObject(key, sizeBytes, md5, content);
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
