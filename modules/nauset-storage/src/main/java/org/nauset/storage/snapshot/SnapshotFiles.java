package org.nauset.storage.snapshot;

import java.io.IOException;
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
    private static final Logger LOGGER = LoggerFactory.getLogger(SnapshotFiles.class);

    /** The older ones replace a damaged newest snapshot. */
    private static final int RETAINED_SNAPSHOT_COUNT = 3;

    private final StoreFiles files;
    private final NavigableSet<Long> heights = new TreeSet<>();

    public SnapshotFiles(LogDirectory directory) {
        files = directory.files();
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

    /** Returns the newest intact snapshot, and deletes the damaged ones above it. */
    public @Nullable Snapshot loadNewestSnapshot() throws IOException {
        while (!heights.isEmpty()) {
            try (RecordFile file = files.openFile(FileKind.SNAPSHOT, heights.last())) {
                return file.readRecord(StoreFiles.HEADER_BYTES)
                        .decodeBody(
                                RecordType.SNAPSHOT,
                                reader -> new Snapshot(Checkpoint.read(reader), reader.readBytes()));
            } catch (DamageException damage) {
                LOGGER.warn("Discarding a snapshot: {}", damage.getMessage());
                files.deleteFile(FileKind.SNAPSHOT, heights.removeLast());
            }
        }
        return null;
    }
}
