package org.nauset.validator.config;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import org.nauset.storage.disk.ForwardingDisk;
import org.nauset.storage.disk.LocalDisk;

/**
 * An archive directory that cannot be locked while a symbolic link puts it inside the data directory. Reading the
 * configuration does not resolve its path, because that blocks on a hung volume.
 */
final class ArchiveDisk extends ForwardingDisk {
    private final Path archiveDirectory;
    private final Path dataDirectory;

    ArchiveDisk(Path archiveDirectory, Path dataDirectory) {
        super(new LocalDisk(archiveDirectory));
        this.archiveDirectory = archiveDirectory;
        this.dataDirectory = dataDirectory;
    }

    @Override
    public Closeable acquireLock() throws IOException {
        checkLocation();
        return super.acquireLock();
    }

    void checkLocation() throws IOException {
        if (StorageConfig.isInside(archiveDirectory, dataDirectory)) {
            throw new IOException("a symbolic link puts archive_directory=" + archiveDirectory
                    + " inside data_directory=" + dataDirectory + ", so it would be lost with the data; move it");
        }
    }
}
