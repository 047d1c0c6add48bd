package org.nauset.storage.history;

import org.jspecify.annotations.Nullable;

/** @param archive null if no archive is configured */
public record HistoryStatus(IntegrityStatus data, @Nullable ArchiveStatus archive) {
    /**
     * @param problem why the archive cannot be read or written, or null
     * @param lagBlockCount the blocks in the data directory that the archive lacks
     * @param freeBytes -1 until it has been measured
     */
    public record ArchiveStatus(
            @Nullable String problem, long lagBlockCount, long freeBytes, IntegrityStatus integrity) {}
}
