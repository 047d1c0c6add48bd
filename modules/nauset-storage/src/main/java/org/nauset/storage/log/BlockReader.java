package org.nauset.storage.log;

import java.io.IOException;

/** One way to read a stored block: hashed, only decoded, or only checked against its checksums. */
public interface BlockReader<T> {
    /** @throws org.nauset.storage.file.DamageException if a record of the block is missing or fails a check */
    T readRow(LogCursor cursor, BlockRow row) throws IOException;
}
