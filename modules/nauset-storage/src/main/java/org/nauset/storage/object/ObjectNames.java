package org.nauset.storage.object;

import java.io.IOException;
import java.util.List;
import org.nauset.protocol.genesis.Genesis;
import org.nauset.storage.disk.Disk;
import org.nauset.storage.file.FileKind;

/** An object's key is the cluster ID, the file's path in an archive and ".zst". So clusters can share a URL. */
public final class ObjectNames {
    private static final String SUFFIX = ".zst";
    private static final String END_SUFFIX = FileKind.END_MARK.getSuffix();

    private final String clusterPrefix;

    public ObjectNames(Genesis genesis) {
        clusterPrefix = genesis.computeSigningContext().clusterId().toHex() + "/";
    }

    public String formatKey(String path) {
        return clusterPrefix + path + SUFFIX;
    }

    /** Returns the name, without a directory, of the file that has this key. */
    public static String parseFileName(String key) {
        return key.substring(key.lastIndexOf('/') + 1, key.length() - SUFFIX.length());
    }

    /** The names of the cluster's subdirectories, and of the objects of its end marks. */
    public List<String> listRoot(ObjectStore store) throws IOException {
        return store.listNames(clusterPrefix);
    }

    /** Like {@link Disk#listFiles}. */
    public List<String> listFiles(ObjectStore store, String subdirectory) throws IOException {
        return subdirectory.equals(Disk.ROOT)
                ? listRoot(store).stream()
                        .map(name -> name.replace(END_SUFFIX + SUFFIX, END_SUFFIX))
                        .toList()
                : store.listNames(clusterPrefix + subdirectory + "/").stream()
                        .filter(name -> name.endsWith(SUFFIX))
                        .map(name -> name.substring(0, name.length() - SUFFIX.length()))
                        .toList();
    }
}
