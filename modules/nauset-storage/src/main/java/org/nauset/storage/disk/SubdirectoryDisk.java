package org.nauset.storage.disk;

import java.io.Closeable;
import java.io.IOException;
import java.util.List;

/** A subdirectory of a disk whose lock the caller holds. */
public final class SubdirectoryDisk extends ForwardingDisk {
    private final String subdirectoryName;

    public SubdirectoryDisk(Disk disk, String subdirectoryName) {
        super(disk);
        this.subdirectoryName = subdirectoryName;
    }

    @Override
    public List<String> listFiles(String subdirectory) throws IOException {
        return disk.listFiles(resolveName(subdirectory));
    }

    @Override
    public DiskFile openForReading(String name) throws IOException {
        return disk.openForReading(resolveName(name));
    }

    @Override
    public DiskFile openForWriting(String name) throws IOException {
        return disk.openForWriting(resolveName(name));
    }

    @Override
    public void renameFile(String sourceName, String targetName) throws IOException {
        disk.renameFile(resolveName(sourceName), resolveName(targetName));
    }

    @Override
    public void deleteFile(String name) throws IOException {
        disk.deleteFile(resolveName(name));
    }

    @Override
    public void syncDirectory(String subdirectory) throws IOException {
        disk.syncDirectory(resolveName(subdirectory));
    }

    @Override
    public void evictCachedPages(String name) {
        disk.evictCachedPages(resolveName(name));
    }

    /** The caller's lock already excludes every other writer. */
    @Override
    public Closeable acquireFileLock(long number) {
        return () -> {};
    }

    @Override
    public String toString() {
        return disk + "/" + subdirectoryName;
    }

    private String resolveName(String name) {
        return name.equals(ROOT) ? subdirectoryName : subdirectoryName + "/" + name;
    }
}
