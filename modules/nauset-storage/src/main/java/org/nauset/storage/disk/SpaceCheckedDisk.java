package org.nauset.storage.disk;

import java.io.IOException;
import org.nauset.protocol.encoding.Bytes;

/**
 * Throws {@link DiskFullException} for a creation, write or rename that fails on a disk without space for it. The JDK
 * reports the error number only as localized text. A failed sync is never converted, because it cannot be repeated.
 */
public final class SpaceCheckedDisk extends ForwardingDisk {
    /** One file system block, which a new directory entry may need. */
    private static final int METADATA_BYTES = 4096;

    public SpaceCheckedDisk(Disk disk) {
        super(disk);
    }

    @Override
    public DiskFile openForWriting(String name) throws IOException {
        try {
            return new ForwardingFile(disk.openForWriting(name)) {
                @Override
                public void write(long offset, Bytes content) throws IOException {
                    try {
                        file.write(offset, content);
                    } catch (IOException exception) {
                        throw classifyFailure(exception, content.getLength());
                    }
                }
            };
        } catch (IOException exception) {
            throw classifyFailure(exception, 0);
        }
    }

    @Override
    public void renameFile(String sourceName, String targetName) throws IOException {
        try {
            disk.renameFile(sourceName, targetName);
        } catch (IOException exception) {
            throw classifyFailure(exception, 0);
        }
    }

    private IOException classifyFailure(IOException failure, long contentBytes) throws IOException {
        return disk.getFreeBytes() < contentBytes + METADATA_BYTES ? new DiskFullException(failure) : failure;
    }
}
