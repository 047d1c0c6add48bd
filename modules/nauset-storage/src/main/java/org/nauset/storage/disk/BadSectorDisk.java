package org.nauset.storage.disk;

import java.io.IOException;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.nauset.protocol.encoding.ByteWriter;
import org.nauset.protocol.encoding.Bytes;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads a bad sector as invalid bytes, so that a scan loses only its records. A page counts as bad only if it keeps failing while
 * another page of its file, or of another segment if it is the only one, keeps succeeding. Every other read error is
 * thrown, because it may be an outage of the whole disk.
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

    /** Every start leaves a segment of one page. */
    private static final String SEGMENT_SUFFIX = ".log";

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
                } catch (RemoteReadException error) {
                    throw error;
                } catch (IOException error) {
                    return readPages(name, file, offset, length);
                }
            }

            @Override
            public Bytes readIntoBuffer(long offset, int length, byte[] buffer) throws IOException {
                try {
                    return file.readIntoBuffer(offset, length, buffer);
                } catch (RemoteReadException error) {
                    throw error;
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
        for (int probeCount = 1; !badPages.contains(page); probeCount++) {
            try {
                return file.read(page.offset(), PAGE_BYTES);
            } catch (IOException error) {
                readUncachedPage(chooseOtherPage(page, file.getSize()));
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

    /** Returns page itself if there is no other, so that its error is thrown. */
    private Page chooseOtherPage(Page page, long fileBytes) throws IOException {
        if (fileBytes > PAGE_BYTES || !page.name().endsWith(SEGMENT_SUFFIX)) {
            return new Page(page.name(), page.offset() == 0 ? (fileBytes - 1) / PAGE_BYTES * PAGE_BYTES : 0);
        }
        int prefixLength = page.name().lastIndexOf('/') + 1;
        return disk.listFiles(page.name().substring(0, Math.max(0, prefixLength - 1))).stream()
                .map(name -> page.name().substring(0, prefixLength) + name)
                .filter(name -> name.endsWith(SEGMENT_SUFFIX) && !name.equals(page.name()))
                .min(Comparator.naturalOrder())
                .map(name -> new Page(name, 0))
                .orElse(page);
    }

    /** A cached page would be readable during an outage too. */
    private void readUncachedPage(Page page) throws IOException {
        disk.evictCachedPages(page.name());
        try (DiskFile file = disk.openForReading(page.name())) {
            file.read(page.offset(), PAGE_BYTES);
        }
    }
}
