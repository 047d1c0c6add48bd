package org.nauset.storage.disk;

import java.io.Closeable;
import java.io.IOException;

/** Writes to a directory only while it has a marker file, so that a detached volume leaves its mount point empty. */
public final class MountedDisk extends ForwardingDisk {
    private interface FileOpener<T> {
        T openFile() throws IOException;
    }

    private final String markerName;

    public MountedDisk(Disk disk, String markerName) {
        super(disk);
        this.markerName = markerName;
    }

    /** For temporary files only: the file is deleted if the volume was detached during the call. */
    @Override
    public DiskFile openForWriting(String name) throws IOException {
        return createFile(name, () -> disk.openForWriting(name));
    }

    @Override
    public Closeable acquireFileLock(long number) throws IOException {
        return createFile(LocalDisk.FILE_LOCKS_NAME, () -> disk.acquireFileLock(number));
    }

    private <T extends Closeable> T createFile(String name, FileOpener<T> opener) throws IOException {
        checkMarker();
        T file = opener.openFile();
        try {
            checkMarker();
            return file;
        } catch (IOException exception) {
            try (file) {
                disk.deleteFile(name);
            }
            throw exception;
        }
    }

    public void checkMarker() throws IOException {
        if (!disk.hasFile(markerName)) {
            throw new IOException("the marker file=" + markerName
                    + " is missing; mount the archive volume, or run `nauset validator init-archive` for a new one");
        }
    }
}
