package org.nauset.validator.monitoring;

import java.util.Objects;
import java.util.function.Supplier;
import org.nauset.metrics.MetricRegistry;
import org.nauset.storage.LogStore;
import org.nauset.storage.history.HistoryStatus;
import org.nauset.storage.history.IntegrityStatus;

/** The archive, the scrub, repairs and the full-disk state. */
public final class StorageMetrics {
    private static final HistoryStatus.ArchiveStatus NO_ARCHIVE =
            new HistoryStatus.ArchiveStatus(null, 0, -1, new IntegrityStatus(0, 0, 0, 0, 0, 0));

    private static final HistoryStatus.ObjectStatus NO_OBJECT_STORE = new HistoryStatus.ObjectStatus(null, 0, 0, 0, 0);

    private StorageMetrics() {}

    public static void register(MetricRegistry metrics, LogStore store) {
        boolean hasArchive = store.getHistoryStatus().archive() != null;
        Supplier<HistoryStatus.ArchiveStatus> archive =
                () -> Objects.requireNonNullElse(store.getHistoryStatus().archive(), NO_ARCHIVE);
        metrics.addGauge(
                "disk_full",
                "1 while the validator signs and stores nothing for lack of space.",
                () -> store.isFull() ? 1 : 0);
        metrics.addGauge(
                "archive_failing",
                "1 while the archive is unmounted, full, hung or failing.",
                () -> archive.get().problem() == null ? 0 : 1);
        metrics.addGauge(
                "archive_lag_blocks",
                "Blocks in the data directory that the archive lacks; up to 100 is normal.",
                () -> archive.get().lagBlockCount());
        metrics.addGauge(
                "archive_free_bytes",
                "Free space in the archive directory.",
                () -> archive.get().freeBytes() >= 0 ? archive.get().freeBytes() : Double.NaN);
        registerIntegrity(metrics, () -> store.getHistoryStatus().data(), "directory", "data");
        registerObjects(
                metrics,
                () -> Objects.requireNonNullElse(store.getHistoryStatus().objects(), NO_OBJECT_STORE));
        if (hasArchive) {
            registerIntegrity(metrics, () -> archive.get().integrity(), "directory", "archive");
        }
    }

    private static void registerObjects(MetricRegistry metrics, Supplier<HistoryStatus.ObjectStatus> status) {
        metrics.addGauge(
                "object_store_failing",
                "1 while the object store is absent or hung, a transfer fails, or an object is missing or damaged.",
                () -> status.get().problem() == null ? 0 : 1);
        metrics.addGauge(
                "object_store_lag_files",
                "Local block files of the archive that have no intact object.",
                () -> status.get().lagFileCount());
        metrics.addGauge(
                "object_store_released_files",
                "Block files that exist only in the object store.",
                () -> status.get().releasedFileCount());
        metrics.addCounter(
                "object_store_uploaded_bytes",
                "Compressed bytes written to the object store.",
                () -> status.get().uploadedBytes());
        metrics.addCounter(
                "object_store_downloaded_bytes",
                "Compressed bytes read from the object store.",
                () -> status.get().downloadedBytes());
    }

    private static void registerIntegrity(MetricRegistry metrics, Supplier<IntegrityStatus> status, String... labels) {
        metrics.addCounter(
                "scrubbed_bytes",
                "Bytes that the scrub has checked.",
                () -> status.get().scrubbedBytes(),
                labels);
        metrics.addCounter(
                "scrub_passes",
                "Completed passes of the scrub.",
                () -> status.get().scrubPassCount(),
                labels);
        metrics.addCounter(
                "read_errors",
                "Reads of old blocks that failed with an I/O error.",
                () -> status.get().readErrorCount(),
                labels);
        metrics.addCounter(
                "damaged_blocks",
                "Blocks that were found damaged.",
                () -> status.get().damagedBlockCount(),
                labels);
        metrics.addCounter(
                "repaired_blocks",
                "Damaged blocks that were stored again.",
                () -> status.get().repairedBlockCount(),
                labels);
        metrics.addGauge(
                "unrepaired_blocks",
                "Blocks that are damaged or unreadable now.",
                () -> status.get().unrepairedBlockCount(),
                labels);
    }
}
