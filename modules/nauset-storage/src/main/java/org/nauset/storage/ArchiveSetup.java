package org.nauset.storage;

import java.io.IOException;
import java.util.Objects;
import org.nauset.protocol.encoding.MalformedException;
import org.nauset.storage.disk.Disk;
import org.nauset.storage.file.FileKind;
import org.nauset.storage.file.LogDirectory;
import org.nauset.storage.file.StoreFiles;
import org.nauset.storage.history.History;
import org.nauset.storage.recovery.LogTail;

/** Initializes an archive on an operator's request, unless its directory may be the mount point of an existing one. */
public final class ArchiveSetup {
    private ArchiveSetup() {}

    /**
     * @param isNewVolume the operator's statement that an earlier archive, if there was one, is lost
     * @throws StorageException if the log may have had an archive and the directory has none, or after an I/O error
     */
    public static void initializeArchive(Disk dataDisk, StoreSettings settings, boolean isNewVolume) {
        try {
            LogDirectory data = LogDirectory.readEnds(dataDisk, settings.genesis(), settings.validatorIndex());
            if (!isNewVolume
                    && !hasArchiveFiles(settings)
                    && History.mayHaveHadArchive(data, LogTail.findTail(data).state())) {
                throw new StorageException(
                        "archive_directory=" + settings.archiveDisk()
                                + " has no archive, but the validator of data_directory="
                                + dataDisk
                                + " may have had one. Mount its volume. If that archive is lost or never existed,"
                                + " repeat the command with --new-volume",
                        null);
            }
            LogStore.initializeArchive(settings);
            if (!data.getSegments().isEmpty()) {
                data.writeArchiveFlag();
            }
        } catch (IOException | MalformedException exception) {
            throw new StorageException(
                    "cannot initialize the archive of data_directory=" + dataDisk + ": " + exception, exception);
        }
    }

    private static boolean hasArchiveFiles(StoreSettings settings) throws IOException {
        LogDirectory archive = LogDirectory.readEnds(
                Objects.requireNonNull(settings.archiveDisk()), settings.genesis(), StoreFiles.ANY_VALIDATOR);
        return archive.hasFormat1Archive()
                || !archive.listing().getNumbers(FileKind.ARCHIVE_MARKER).isEmpty()
                || !archive.listing().getNumbers(FileKind.RELEASE_RECORD).isEmpty()
                || !archive.listing().getNumbers(FileKind.BLOCKS).isEmpty();
    }
}
