package org.nauset.storage.snapshot;

import java.io.IOException;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.nauset.protocol.block.Checkpoint;
import org.nauset.protocol.block.Snapshot;
import org.nauset.storage.file.DamageException;
import org.nauset.storage.file.FileBuilder;
import org.nauset.storage.file.FileKind;
import org.nauset.storage.file.LogDirectory;
import org.nauset.storage.file.RecordFile;
import org.nauset.storage.file.RecordType;
import org.nauset.storage.file.StoreFiles;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One file per snapshot, named after its height. After start-up it belongs to the index executor. */
public final class SnapshotFiles {
    /** @param unreadable the newest one above snapshot that had a read error */
    public record LoadedSnapshot(
            @Nullable Snapshot snapshot, @Nullable UnreadableSnapshot unreadable) {}

    public record UnreadableSnapshot(long height, IOException error) {}

    private static final Logger LOGGER = LoggerFactory.getLogger(SnapshotFiles.class);

    /** The older ones replace a damaged newest snapshot. */
    private static final int RETAINED_SNAPSHOT_COUNT = 3;

    private final StoreFiles files;
    private final NavigableSet<Long> heights = new TreeSet<>();

    public SnapshotFiles(LogDirectory directory) {
        files = directory.files().maskBadSectors();
        directory.listing().getNumbers(FileKind.SNAPSHOT).forEach(heights::add);
    }

    /** Saves snapshot durably, then deletes all but the newest few. */
    public void saveSnapshot(Snapshot snapshot) throws IOException {
        FileBuilder builder = files.createBuilder(FileKind.SNAPSHOT, snapshot.getHeight());
        builder.addRecord(RecordType.SNAPSHOT, writer -> {
            snapshot.checkpoint().write(writer);
            writer.writeBytes(snapshot.state());
        });
        files.publishFile(builder);
        heights.add(snapshot.getHeight());
        while (heights.size() > RETAINED_SNAPSHOT_COUNT) {
            files.deleteFile(FileKind.SNAPSHOT, heights.removeFirst());
        }
    }

    /**
     * Loads the newest intact snapshot, and deletes the damaged ones above it. Unreadable ones may be intact, and stay.
     *
     * @throws IOException if one is unreadable and no older one is intact
     */
    public LoadedSnapshot loadNewestSnapshot() throws IOException {
        UnreadableSnapshot unreadable = null;
        for (long height : List.copyOf(heights.reversed())) {
            try (RecordFile file = files.openFile(FileKind.SNAPSHOT, height)) {
                Snapshot snapshot = file.readRecord(StoreFiles.HEADER_BYTES)
                        .decodeBody(
                                RecordType.SNAPSHOT,
                                reader -> new Snapshot(Checkpoint.read(reader), reader.readBytes()));
                return new LoadedSnapshot(snapshot, unreadable);
            } catch (DamageException damage) {
                LOGGER.warn("Discarding a snapshot: {}", damage.getMessage());
                heights.remove(height);
                files.deleteFile(FileKind.SNAPSHOT, height);
            } catch (IOException error) {
                LOGGER.warn("Skipping a snapshot: {}", error.getMessage());
                unreadable = unreadable == null ? new UnreadableSnapshot(height, error) : unreadable;
            }
        }
        if (unreadable != null) {
            throw unreadable.error();
        }
        return new LoadedSnapshot(null, null);
    }
}
