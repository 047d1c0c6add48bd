package org.nauset.storage.disk;

import java.io.Closeable;
import java.io.IOException;
import java.util.List;

/** The base of a decorator: it forwards every call to another disk. */
public abstract class ForwardingDisk implements Disk {
    protected final Disk disk;

    protected ForwardingDisk(Disk disk) {
        this.disk = disk;
    }

    @Override
    public List<String> listFiles(String subdirectory) throws IOException {
        return disk.listFiles(subdirectory);
    }

    @Override
    public DiskFile openForReading(String name) throws IOException {
        return disk.openForReading(name);
    }

    @Override
    public DiskFile openForWriting(String name) throws IOException {
        return disk.openForWriting(name);
    }

    @Override
    public void renameFile(String sourceName, String targetName) throws IOException {
        disk.renameFile(sourceName, targetName);
    }

    @Override
    public void deleteFile(String name) throws IOException {
        disk.deleteFile(name);
    }

    @Override
    public void syncDirectory(String subdirectory) throws IOException {
        disk.syncDirectory(subdirectory);
    }

    @Override
    public void evictCachedPages(String name) {
        disk.evictCachedPages(name);
    }

    @Override
    public void startWriteback(String name) {
        disk.startWriteback(name);
    }

    @Override
    public long getFreeBytes() throws IOException {
        return disk.getFreeBytes();
    }

    @Override
    public Closeable acquireLock() throws IOException {
        return disk.acquireLock();
    }

    @Override
    public Closeable acquireFileLock(long number) throws IOException {
        return disk.acquireFileLock(number);
    }

    /** The store names its disk in error messages. */
    @Override
    public String toString() {
        return disk.toString();
    }
}
