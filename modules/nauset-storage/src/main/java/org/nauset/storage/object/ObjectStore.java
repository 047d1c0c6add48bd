package org.nauset.storage.object;

import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.function.Supplier;
import org.nauset.protocol.encoding.Bytes;

/** The objects below one URL. Thread-safe, and every call has a timeout. The store is trusted with nothing, and nothing is deleted. */
public interface ObjectStore {
    /**
     * Returns length bytes from offset, or fewer if the object ends earlier.
     *
     * @throws ObjectDamageException if the object does not exist
     */
    Bytes readRange(String key, long offset, int length) throws IOException;

    /** Creates or replaces an object atomically. content returns a new stream of the same bytes at each call. */
    void putObject(String key, long sizeBytes, Bytes md5, Supplier<InputStream> content) throws IOException;

    /** The names of the objects and prefixes directly below prefix, which ends with a slash. They contain no slash. */
    List<String> listNames(String prefix) throws IOException;
}
