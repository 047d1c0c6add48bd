package org.nauset.simulator.cluster;

import java.io.IOException;
import java.io.InputStream;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.nauset.consensus.collection.LongRanges;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.simulator.engine.SeededRandom;
import org.nauset.storage.StoreSettings;
import org.nauset.storage.file.FileKind;
import org.nauset.storage.object.ObjectDamageException;
import org.nauset.storage.object.ObjectStorage;
import org.nauset.storage.object.ObjectStore;

/** One validator's object store, and its faults. An upload replaces an object together with its fault. */
public final class SimulatedBucket implements ObjectStore {
    /** A temporary fault of the whole store. */
    public enum Outage {
        ABSENT,
        /** It lists and stores objects, but fails every read of one that exists. */
        FAILS_READS,
        /** It denies the objects that it had when the outage began. */
        HIDES_OBJECTS,
        /** A fifth of the requests fails. A failed upload may have been stored. */
        FAILS_RANDOMLY
    }

    /** A lasting fault of one object. */
    public enum Damage {
        LOST,
        FLIPPED,
        UNREADABLE
    }

    private final SeededRandom random;
    private final NavigableMap<String, byte[]> objects = new TreeMap<>();
    private final Set<String> unreadableKeys = new HashSet<>();
    private final Set<String> hiddenKeys = new HashSet<>();
    private final Map<String, LongRanges> auditedHeights = new HashMap<>();
    private @Nullable Outage outage;

    SimulatedBucket(SeededRandom random) {
        this.random = random;
    }

    /** @param outage null ends the current one */
    public void setOutage(@Nullable Outage outage) {
        this.outage = outage;
        hiddenKeys.clear();
        if (outage == Outage.HIDES_OBJECTS) {
            hiddenKeys.addAll(objects.keySet());
        }
    }

    /** Damages count adjacent objects. */
    void damageObjects(Damage damage, int count) {
        List<String> keys = List.copyOf(objects.keySet());
        int firstIndex = random.nextInt(Math.max(1, keys.size() - count + 1));
        for (String key : keys.subList(firstIndex, Math.min(keys.size(), firstIndex + count))) {
            auditedHeights.remove(key);
            switch (damage) {
                case LOST -> objects.remove(key);
                case FLIPPED ->
                    objects.computeIfPresent(key, (_, content) -> {
                        content[random.nextInt(content.length)] ^= (byte) 0xFF;
                        return content;
                    });
                case UNREADABLE -> unreadableKeys.add(key);
            }
        }
    }

    /** The agreed chain has no invalid signature. */
    ObjectStorage createStorage(Executor transferExecutor) {
        return new ObjectStorage(this, _ -> true, transferExecutor, transferExecutor, Runnable::run);
    }

    /** Audits each object by itself, because a damaged one fails an audit of the whole bucket, and hides those with fewer blocks. */
    LongRanges readIntactHeights(StoreSettings settings, Predicate<String> keyFilter) {
        LongRanges heights = LongRanges.EMPTY;
        for (Map.Entry<String, byte[]> object : objects.entrySet()) {
            if (object.getKey().contains(FileKind.BLOCKS.getSuffix())
                    && !unreadableKeys.contains(object.getKey())
                    && keyFilter.test(object.getKey())) {
                SimulatedBucket single = new SimulatedBucket(random);
                single.objects.put(object.getKey(), object.getValue());
                heights = heights.unite(auditedHeights.computeIfAbsent(
                        object.getKey(),
                        _ -> SimulatedVolume.readIntactHeights(
                                settings.withObjectStorage(single.createStorage(Runnable::run)), List.of())));
            }
        }
        return heights;
    }

    /** False if the outage prevents every read of this key. */
    boolean isServed(String key) {
        return outage != Outage.ABSENT && outage != Outage.FAILS_READS && !hiddenKeys.contains(key);
    }

    @Override
    public Bytes readRange(String key, long offset, int length) throws IOException {
        checkPresence();
        byte[] content = objects.get(key);
        if (content == null || hiddenKeys.contains(key)) {
            throw new ObjectDamageException(key, "is missing");
        }
        if (outage == Outage.FAILS_READS || unreadableKeys.contains(key)) {
            throw new IOException("the response has ended early");
        }
        int start = (int) Math.min(offset, content.length);
        return Bytes.wrap(Bytes.wrap(content)
                .slice(start, Math.min(length, content.length - start))
                .toByteArray());
    }

    @Override
    public void putObject(String key, long sizeBytes, Bytes md5, Supplier<InputStream> content) throws IOException {
        checkPresence();
        try (InputStream input = content.get()) {
            objects.put(key, input.readAllBytes());
        }
        auditedHeights.remove(key);
        unreadableKeys.remove(key);
        hiddenKeys.remove(key);
        checkPresence();
    }

    @Override
    public List<String> listNames(String prefix) throws IOException {
        checkPresence();
        return objects.keySet().stream()
                .filter(key -> key.startsWith(prefix) && !hiddenKeys.contains(key))
                .map(key -> key.substring(prefix.length(), (key + "/").indexOf('/', prefix.length())))
                .distinct()
                .toList();
    }

    @Override
    public String toString() {
        return "simulated-bucket";
    }

    private void checkPresence() throws IOException {
        if (outage == Outage.ABSENT || (outage == Outage.FAILS_RANDOMLY && random.drawBoolean(0.2))) {
            throw new IOException("connection refused");
        }
    }
}
