package org.nauset.storage.object;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executor;
import org.nauset.protocol.genesis.Genesis;
import org.nauset.storage.disk.Disk;
import org.nauset.storage.disk.DiskFile;
import org.nauset.storage.disk.ForwardingDisk;
import org.nauset.storage.disk.ReadOnlyDisk;

/** The objects of one cluster as a read-only archive directory. A file exists if the latest listing of its subdirectory has it. */
public final class BucketDisk extends ForwardingDisk {
    private static final int MAX_CACHED_LISTING_COUNT = 4;

    private final ObjectStore store;
    private final ObjectNames names;
    private final ObjectReader reader;

    private final Cache<String, Set<String>> listings = CacheBuilder.newBuilder()
            .concurrencyLevel(1)
            .maximumSize(MAX_CACHED_LISTING_COUNT)
            .build();

    public BucketDisk(ObjectStore store, Genesis genesis, Executor readAheadExecutor) {
        super(new ReadOnlyDisk(List.of()));
        this.store = store;
        names = new ObjectNames(genesis);
        reader = new ObjectReader(store, readAheadExecutor);
    }

    @Override
    public List<String> listFiles(String subdirectory) throws IOException {
        List<String> fileNames = names.listFiles(store, subdirectory);
        listings.put(subdirectory, Set.copyOf(fileNames));
        return fileNames;
    }

    @Override
    public boolean hasFile(String name) throws IOException {
        int nameStart = name.lastIndexOf('/') + 1;
        String subdirectory = nameStart == 0 ? Disk.ROOT : name.substring(0, nameStart - 1);
        Set<String> listing = listings.getIfPresent(subdirectory);
        return (listing != null ? listing : listFiles(subdirectory)).contains(name.substring(nameStart));
    }

    @Override
    public DiskFile openForReading(String name) throws IOException {
        if (!hasFile(name)) {
            throw new NoSuchFileException(name);
        }
        String key = names.formatKey(name);
        return reader.openFile(key, reader.readIdentity(key));
    }

    @Override
    public String toString() {
        return store.toString();
    }
}
