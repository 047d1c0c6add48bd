package org.nauset.storage.object;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.function.Supplier;
import org.nauset.protocol.encoding.Bytes;

/**
 * Repeats a failed read. Its object counts as damaged only if the range keeps failing while the same read of another object keeps
 * succeeding. Every other failure is an {@link ObjectReadException}, because the store may be throttled or absent. Thread-safe.
 */
public final class ConfirmingStore implements ObjectStore {
    private record RangeStart(String key, long offset) {}

    /** Independent errors, at any rate, pass this many pairs of reads with a probability of at most 4^-16. */
    private static final int CONFIRMATION_COUNT = 16;

    /** Bounds the requests during an outage. */
    private static final int MAX_REFERENCE_FAILURE_COUNT = 3;

    private static final int MAX_UNREADABLE_RANGE_COUNT = 1024;

    private final ObjectStore store;
    private final Supplier<List<String>> referenceKeys;

    /** One further failure of these needs no confirmation, which may take 16 timeouts. */
    private final Cache<RangeStart, Boolean> unreadableRanges = CacheBuilder.newBuilder()
            .concurrencyLevel(1)
            .maximumSize(MAX_UNREADABLE_RANGE_COUNT)
            .build();

    /** @param referenceKeys objects that are probably readable */
    public ConfirmingStore(ObjectStore store, Supplier<List<String>> referenceKeys) {
        this.store = store;
        this.referenceKeys = referenceKeys;
    }

    @Override
    public Bytes readRange(String key, long offset, int length) throws IOException {
        RangeStart range = new RangeStart(key, offset);
        int confirmationCount = 0;
        int referenceFailureCount = 0;
        while (true) {
            try {
                Bytes content = store.readRange(key, offset, length);
                unreadableRanges.invalidate(range);
                return content;
            } catch (ObjectDamageException damage) {
                throw damage;
            } catch (IOException exception) {
                if (confirmationCount == CONFIRMATION_COUNT || unreadableRanges.getIfPresent(range) != null) {
                    unreadableRanges.put(range, true);
                    throw new ObjectDamageException(key, "is unreadable: " + exception.getMessage());
                }
                int referenceBytes = readReference(key, referenceFailureCount, length);
                // A slow store delivers a small reference, and as many bytes of an intact object.
                if (confirmationCount == CONFIRMATION_COUNT - 1
                        && referenceBytes > 0
                        && referenceBytes < length
                        && tryReadRange(key, offset, referenceBytes) > 0) {
                    throw new ObjectReadException(key, exception);
                }
                if (referenceBytes > 0) {
                    confirmationCount++;
                } else if (++referenceFailureCount < MAX_REFERENCE_FAILURE_COUNT) {
                    confirmationCount = 0;
                } else {
                    throw new ObjectReadException(key, exception);
                }
            }
        }
    }

    @Override
    public void putObject(String key, long sizeBytes, Bytes md5, Supplier<InputStream> content) throws IOException {
        store.putObject(key, sizeBytes, md5, content);
        unreadableRanges.asMap().keySet().removeIf(range -> range.key().equals(key));
    }

    @Override
    public List<String> listNames(String prefix) throws IOException {
        return store.listNames(prefix);
    }

    /** Returns the number of bytes read, or 0 after a failure. */
    private int readReference(String failedKey, int referenceIndex, int length) {
        List<String> keys = referenceKeys.get().stream()
                .filter(key -> !key.equals(failedKey))
                .toList();
        return keys.isEmpty() ? 0 : tryReadRange(keys.get(referenceIndex % keys.size()), 0, length);
    }

    private int tryReadRange(String key, long offset, int length) {
        try {
            return store.readRange(key, offset, length).getLength();
        } catch (IOException failure) {
            return 0;
        }
    }
}
