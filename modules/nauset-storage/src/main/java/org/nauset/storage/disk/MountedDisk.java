package org.nauset.storage.disk;

import java.io.IOException;

/** Writes to a directory only while it has a marker file, so that a detached volume leaves its mount point empty. */
public final class MountedDisk extends ForwardingDisk {
    private final String markerName;

    public MountedDisk(Disk disk, String markerName) {
        super(disk);
        this.markerName = markerName;
    }

    /** For temporary files only: the file is deleted if the volume was detached during the call. */
    @Override
    public DiskFile openForWriting(String name) throws IOException {
        checkMarker();
        DiskFile file = disk.openForWriting(name);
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
