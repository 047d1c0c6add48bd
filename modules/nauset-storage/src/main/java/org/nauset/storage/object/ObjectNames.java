package org.nauset.storage.object;

import java.io.IOException;
import java.util.List;
import org.nauset.protocol.genesis.Genesis;
import org.nauset.storage.disk.Disk;

/** An object's key is the cluster ID, the file's path in an archive and ".zst". So clusters can share a URL. */
public final class ObjectNames {
    private static final String SUFFIX = ".zst";

    private final String clusterPrefix;

    public ObjectNames(Genesis genesis) {
        clusterPrefix = genesis.computeSigningContext().clusterId().toHex() + "/";
    }

    public String formatKey(String path) {
        return clusterPrefix + path + SUFFIX;
    }

    /** The names of the cluster's subdirectories. */
    public List<String> listRoot(ObjectStore store) throws IOException {
        return store.listNames(clusterPrefix);
    }

    /** Like {@link Disk#listFiles}. */
    public List<String> listFiles(ObjectStore store, String subdirectory) throws IOException {
        return subdirectory.equals(Disk.ROOT)
                ? listRoot(store)
                : store.listNames(clusterPrefix + subdirectory + "/").stream()
                        .filter(name -> name.endsWith(SUFFIX))
                        .map(name -> name.substring(0, name.length() - SUFFIX.length()))
                        .toList();
    }
}
