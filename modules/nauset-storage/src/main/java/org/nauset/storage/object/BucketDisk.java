package org.nauset.storage.object;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.nauset.protocol.genesis.Genesis;
import org.nauset.storage.disk.Disk;
import org.nauset.storage.disk.DiskFile;
import org.nauset.storage.disk.ForwardingDisk;
import org.nauset.storage.disk.ReadOnlyDisk;

/**
 * The objects of one cluster as a read-only archive directory. A file exists if the latest listing of its subdirectory has it. A block
 * file without a complete object is the partial one with the most blocks.
 */
public final class BucketDisk extends ForwardingDisk {
    private static final int MAX_CACHED_LISTING_COUNT = 4;

    /** Each block of a damaged frame would otherwise download it again. */
    private static final int MAX_DAMAGE_COUNT = 256;

    private final ObjectStore store;
    private final ObjectNames names;
    private final ObjectReader reader;

    /** By subdirectory and file name, what the object's name appends to the file's. */
    private final Cache<String, Map<String, String>> listings = CacheBuilder.newBuilder()
            .concurrencyLevel(1)
            .maximumSize(MAX_CACHED_LISTING_COUNT)
            .build();

    /** Listed objects, whose reads tell an unreadable object from an outage. */
    private volatile List<String> referenceKeys = List.of();

    public BucketDisk(ObjectStore store, Genesis genesis, Executor readAheadExecutor) {
        super(new ReadOnlyDisk(List.of()));
        this.store = store;
        names = new ObjectNames(genesis);
        reader = new ObjectReader(new ConfirmingStore(store, () -> referenceKeys), readAheadExecutor, MAX_DAMAGE_COUNT);
    }

    /** Shows this bucket's objects in the place of archiveDisk's release records. */
    public Disk addReleasedFiles(Disk archiveDisk) {
        return new ReleasedFileDisk(archiveDisk, names, reader);
    }

    @Override
    public List<String> listFiles(String subdirectory) throws IOException {
        return List.copyOf(readListing(subdirectory).keySet());
    }

    @Override
    public boolean hasFile(String name) throws IOException {
        return findSuffix(name) != null;
    }

    /** True if the block file has a complete object, which only a file with all of its heights gets. */
    public boolean hasCompleteObject(String name) throws IOException {
        return "".equals(findSuffix(name));
    }

    @Override
    public DiskFile openForReading(String name) throws IOException {
        String suffix = findSuffix(name);
        if (suffix == null) {
            throw new NoSuchFileException(name);
        }
        String key = names.formatKey(name + suffix);
        return reader.openFile(key, reader.readIdentity(key));
    }

    private @Nullable String findSuffix(String name) throws IOException {
        int nameStart = name.lastIndexOf('/') + 1;
        String subdirectory = nameStart == 0 ? Disk.ROOT : name.substring(0, nameStart - 1);
        Map<String, String> listing = listings.getIfPresent(subdirectory);
        return (listing != null ? listing : readListing(subdirectory)).get(name.substring(nameStart));
    }

    private Map<String, String> readListing(String subdirectory) throws IOException {
        List<String> fileNames = names.listFiles(store, subdirectory);
        Map<String, String> listing = new HashMap<>();
        fileNames.stream()
                .map(PartialObject::parseName)
                .filter(Objects::nonNull)
                .sorted(Comparator.comparingLong(object -> object.offsets().countValues()))
                .forEachOrdered(object -> listing.put(object.formatFileName(), object.formatSuffix()));
        fileNames.forEach(name -> listing.put(name, ""));
        listings.put(subdirectory, listing);
        if (!subdirectory.equals(Disk.ROOT) && !fileNames.isEmpty()) {
            // The second newest name is usually a block file, which is large enough to show a slow link.
            referenceKeys = Stream.of(
                            fileNames.get(Math.max(0, fileNames.size() - 2)), fileNames.getFirst(), fileNames.getLast())
                    .map(name -> names.formatKey(subdirectory + "/" + name))
                    .toList();
        }
        return listing;
    }

    @Override
    public String toString() {
        return store.toString();
    }
}
