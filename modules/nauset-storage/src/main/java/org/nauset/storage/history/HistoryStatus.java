package org.nauset.storage.history;

import org.jspecify.annotations.Nullable;

/**
 * @param archive null if no archive is configured
 * @param objects null if no object store is configured
 */
public record HistoryStatus(
        IntegrityStatus data,
        @Nullable ArchiveStatus archive,
        @Nullable ObjectStatus objects) {
    /**
     * @param problem why a transfer or a check of the object store fails, or null
     * @param lagFileCount the archive's local files that are not known to have an intact object
     * @param releasedFileCount the files that exist only as objects
     */
    public record ObjectStatus(
            @Nullable String problem,
            long lagFileCount,
            long releasedFileCount,
            long uploadedBytes,
            long downloadedBytes) {}

    /**
     * @param problem why the archive cannot be read or written, or null
     * @param lagBlockCount the blocks in the data directory that the archive lacks
     * @param freeBytes -1 until it has been measured
     */
    public record ArchiveStatus(
            @Nullable String problem, long lagBlockCount, long freeBytes, IntegrityStatus integrity) {}
}
