package org.nauset.storage.disk;

import java.io.IOException;
import java.util.Arrays;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.nauset.protocol.encoding.ByteWriter;
import org.nauset.protocol.encoding.Bytes;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads a bad sector as invalid bytes, so that a scan loses only its records. A page counts as bad only if it keeps failing while
 * another page of its file keeps succeeding. Every other read error is thrown, because it may be an outage of the whole disk.
 */
public final class BadSectorDisk extends ForwardingDisk {
    private record Page(String name, long offset) {}

    private static final Logger LOGGER = LoggerFactory.getLogger(BadSectorDisk.class);

    /** The unit in which Linux fails a read. */
    private static final int PAGE_BYTES = 4096;

    /** Independent errors, at any rate, pass this many pairs of reads with a probability of at most 4^-16. */
    private static final int PROBE_COUNT = 16;

    /** Neither the start of a record nor an unwritten range. */
    private static final byte INVALID_BYTE = -1;

    private final Set<Page> badPages = ConcurrentHashMap.newKeySet();

    public BadSectorDisk(Disk disk) {
        super(disk);
    }

    @Override
    public DiskFile openForReading(String name) throws IOException {
        return new ForwardingFile(disk.openForReading(name)) {
            @Override
            public Bytes read(long offset, int length) throws IOException {
                try {
                    return file.read(offset, length);
                } catch (IOException error) {
                    return readPages(name, file, offset, length);
                }
            }

            @Override
            public Bytes readIntoBuffer(long offset, int length, byte[] buffer) throws IOException {
                try {
                    return file.readIntoBuffer(offset, length, buffer);
                } catch (IOException error) {
                    return readPages(name, file, offset, length);
                }
            }
        };
    }

    private Bytes readPages(String name, DiskFile file, long offset, int length) throws IOException {
        long endOffset = Math.max(offset, Math.min(offset + length, file.getSize()));
        ByteWriter content = new ByteWriter();
        for (long pageOffset = offset - offset % PAGE_BYTES; pageOffset < endOffset; pageOffset += PAGE_BYTES) {
            Bytes page = readPage(new Page(name, pageOffset), file);
            int start = Math.clamp(offset - pageOffset, 0, page.getLength());
            content.writeFixedBytes(
                    page.slice(start, Math.clamp(endOffset - pageOffset, start, page.getLength()) - start));
        }
        return content.toBytes();
    }

    private Bytes readPage(Page page, DiskFile file) throws IOException {
        long lastPageOffset = (file.getSize() - 1) / PAGE_BYTES * PAGE_BYTES;
        long otherOffset = page.offset() == 0 ? lastPageOffset : 0;
        for (int probeCount = 1; !badPages.contains(page); probeCount++) {
            try {
                return file.read(page.offset(), PAGE_BYTES);
            } catch (IOException error) {
                // A cached page would be readable during an outage too.
                disk.evictCachedPages(page.name());
                file.read(otherOffset, PAGE_BYTES);
                if (probeCount == PROBE_COUNT && badPages.add(page)) {
                    LOGGER.warn(
                            "In directory={}, file={} has a bad sector at offset={}", disk, page.name(), page.offset());
                }
            }
        }
        byte[] content = new byte[PAGE_BYTES];
        Arrays.fill(content, INVALID_BYTE);
        return Bytes.wrap(content);
    }
}
