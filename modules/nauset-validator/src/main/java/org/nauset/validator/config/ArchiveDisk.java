package org.nauset.validator.config;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import org.nauset.storage.disk.ForwardingDisk;
import org.nauset.storage.disk.LocalDisk;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * An archive directory that cannot be locked while a symbolic link puts it inside the data directory. Reading the
 * configuration does not resolve its path, because that blocks on a hung volume.
 */
final class ArchiveDisk extends ForwardingDisk {
    private static final Logger LOGGER = LoggerFactory.getLogger(ArchiveDisk.class);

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
        Closeable lock = super.acquireLock();
        try {
            new ArchiveMountPoint(archiveDirectory, dataDirectory).writeRecord();
        } catch (IOException exception) {
            // The data directory may be full, or not created yet. The next start writes the record.
            LOGGER.debug("Cannot record the mount point of archive_directory={}", archiveDirectory, exception);
        }
        return lock;
    }

    void checkLocation() throws IOException {
        if (StorageConfig.isInside(archiveDirectory, dataDirectory)) {
            throw new IOException("a symbolic link puts archive_directory=" + archiveDirectory
                    + " inside data_directory=" + dataDirectory + ", so it would be lost with the data; move it");
        }
    }
}
