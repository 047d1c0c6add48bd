package org.nauset.storage.disk;

import java.io.IOException;
import org.nauset.protocol.encoding.Bytes;

/** The base of a decorator: it forwards every call to another file. */
public abstract class ForwardingFile implements DiskFile {
    protected final DiskFile file;

    protected ForwardingFile(DiskFile file) {
        this.file = file;
    }

    @Override
    public long getSize() throws IOException {
        return file.getSize();
    }

    @Override
    public Bytes read(long offset, int length) throws IOException {
        return file.read(offset, length);
    }

    @Override
    public Bytes readIntoBuffer(long offset, int length, byte[] buffer) throws IOException {
        return file.readIntoBuffer(offset, length, buffer);
    }

    @Override
    public void write(long offset, Bytes content) throws IOException {
        file.write(offset, content);
    }

    @Override
    public void truncate(long size) throws IOException {
        file.truncate(size);
    }

    @Override
    public void sync() throws IOException {
        file.sync();
    }

    @Override
    public void close() throws IOException {
        file.close();
    }
}
