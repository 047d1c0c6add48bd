package org.nauset.storage.disk;

import java.io.Closeable;
import java.io.IOException;
import org.nauset.protocol.encoding.Bytes;

/**
 * An open file. Thread-safe. After a power loss, each sector holds some version written since the last {@link #sync},
 * independently of the other sectors, and a range that was never persisted reads as zeros or is cut off.
 */
public interface DiskFile extends Closeable {
    /** The unit of atomic writes. */
    int SECTOR_BYTES = 512;

    long getSize() throws IOException;

    /** Returns length bytes from offset in a new array, or fewer if the file ends earlier. */
    Bytes read(long offset, int length) throws IOException;

    /** Like {@link #read}, but the result may be a slice of buffer, which holds at least length bytes. */
    default Bytes readIntoBuffer(long offset, int length, byte[] buffer) throws IOException {
        return read(offset, length);
    }

    /** Writes all of content. The caller may reuse its array afterwards, so an implementation must not retain it. */
    void write(long offset, Bytes content) throws IOException;

    void truncate(long size) throws IOException;

    /** Makes the content and size durable, including writes through other handles, but not the directory entry. */
    void sync() throws IOException;
}
