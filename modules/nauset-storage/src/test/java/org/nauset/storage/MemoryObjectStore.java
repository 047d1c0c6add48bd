package org.nauset.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.InputStream;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Supplier;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.storage.object.ObjectDamageException;
import org.nauset.storage.object.ObjectStore;

/** An object store whose faults a test sets. */
final class MemoryObjectStore implements ObjectStore {
    enum Fault {
        NONE,
        ABSENT,
        /** Acknowledges an upload, and stores nothing. */
        DROPS_UPLOADS,
        FLIPS_UPLOADS,
        TRUNCATES_UPLOADS,
        FLIPS_READS,
        /** Lists its objects, and fails every read of one. */
        FAILS_READS,
        /** Reports that every object is missing. */
        EMPTY
    }

    final NavigableMap<String, byte[]> objects = new ConcurrentSkipListMap<>();
    volatile Fault fault = Fault.NONE;

    /** Every read of these fails, until the object is replaced. */
    final Set<String> unreadableKeys = new HashSet<>();

    /** The share of the reads that fails at random. */
    double readErrorRate;

    /** A larger reply times out. */
    int maxReplyBytes = Integer.MAX_VALUE;

    private final Random random = new Random(1);

    boolean isWriteOnce;

    /** An upload to a key with this suffix fails. */
    String refusedSuffix;

    /** Runs after the names of a subdirectory are collected, and before they are returned. */
    Runnable listingHandler = () -> {};

    int readCount;
    int putCount;

    String findKey(long number, String suffix) {
        return objects.keySet().stream()
                .filter(key -> key.endsWith("0" + number + suffix + ".zst"))
                .findFirst()
                .orElseThrow();
    }

    @Override
    public Bytes readRange(String key, long offset, int length) throws IOException {
        readCount++;
        checkPresence();
        if (random.nextDouble() < readErrorRate) {
            throw new IOException("status=503");
        }
        byte[] object = objects.get(key);
        if (object == null || fault == Fault.EMPTY) {
            throw new ObjectDamageException(key, "is missing");
        }
        if (fault == Fault.FAILS_READS || unreadableKeys.contains(key)) {
            throw new IOException("premature end of the response");
        }
        int start = (int) Math.min(offset, object.length);
        byte[] content = Bytes.wrap(object)
                .slice(start, Math.min(length, object.length - start))
                .toByteArray();
        if (content.length > maxReplyBytes) {
            throw new IOException("timeout");
        }
        if (fault == Fault.FLIPS_READS && content.length > 0) {
            content[content.length / 2] ^= 1;
        }
        return Bytes.wrap(content);
    }

    @Override
    public void putObject(String key, long sizeBytes, Bytes md5, Supplier<InputStream> content) throws IOException {
        checkPresence();
        if ((isWriteOnce && objects.containsKey(key)) || (refusedSuffix != null && key.endsWith(refusedSuffix))) {
            throw new IOException(objects.containsKey(key) ? "status=403" : "status=503");
        }
        putCount++;
        unreadableKeys.remove(key);
        byte[] object;
        try (InputStream input = content.get()) {
            object = input.readAllBytes();
        }
        assertThat(object).hasSize((int) sizeBytes);
        switch (fault) {
            case FLIPS_UPLOADS -> object[object.length / 2] ^= 1;
            case TRUNCATES_UPLOADS ->
                object = Bytes.wrap(object).slice(0, object.length - 1).toByteArray();
            default -> {}
        }
        if (fault != Fault.DROPS_UPLOADS) {
            objects.put(key, object);
        }
    }

    @Override
    public List<String> listNames(String prefix) throws IOException {
        checkPresence();
        List<String> names = objects.keySet().stream()
                .filter(key -> fault != Fault.EMPTY && key.startsWith(prefix))
                .map(key -> key.substring(prefix.length()).replaceAll("/.*", ""))
                .distinct()
                .toList();
        if (prefix.endsWith("/00000000/")) {
            listingHandler.run();
        }
        return names;
    }

    private void checkPresence() throws IOException {
        if (fault == Fault.ABSENT) {
            throw new IOException("connection refused");
        }
    }
}
