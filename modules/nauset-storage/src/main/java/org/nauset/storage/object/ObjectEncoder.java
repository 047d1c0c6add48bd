package org.nauset.storage.object;

import com.github.luben.zstd.Zstd;
import com.google.common.hash.Hashing;
import com.google.common.io.ByteSource;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.ToIntFunction;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.storage.disk.DiskFile;
import org.nauset.storage.file.StoreFiles;

/**
 * Compresses an open file into an object. Each pass compresses it again, because a temporary file would need space exactly when an
 * outage of the store has filled the volume.
 */
public final class ObjectEncoder {
    /** Higher levels gain little on payments, and nothing on sealed ones. */
    private static final int COMPRESSION_LEVEL = 1;

    private final DiskFile file;
    private final FrameTable table;

    /** Reads the whole file. Later passes fail if its content has changed. */
    public ObjectEncoder(DiskFile file) throws IOException {
        this.file = file;
        table = createTable(file, content -> compressContent(content).length);
    }

    /** Reads the whole file, without compressing it. */
    public static ContentIdentity computeIdentity(DiskFile file) throws IOException {
        return createTable(file, Bytes::getLength).identity();
    }

    private static FrameTable createTable(DiskFile file, ToIntFunction<Bytes> frameSizer) throws IOException {
        long sizeBytes = file.getSize();
        List<FrameTable.Frame> frames = new ArrayList<>();
        long offset = 0;
        while ((long) frames.size() * FrameTable.FRAME_BYTES < sizeBytes) {
            Bytes content = readContent(file, frames.size());
            frames.add(new FrameTable.Frame(offset, frameSizer.applyAsInt(content), FrameTable.computeDigest(content)));
            offset += frames.getLast().compressedBytes();
        }
        return FrameTable.create(sizeBytes, file.read(0, StoreFiles.HEADER_BYTES), frames);
    }

    public ContentIdentity getIdentity() {
        return table.identity();
    }

    /** A bucket with Object Lock requires the MD5 digest. */
    @SuppressWarnings("deprecation")
    public void uploadTo(ObjectStore store, String key) throws IOException {
        Bytes encodedTable = table.encode();
        List<ByteSource> parts = new ArrayList<>(List.of(ByteSource.wrap(encodedTable.toByteArray())));
        long sizeBytes = encodedTable.getLength();
        for (int frameIndex = 0; frameIndex < table.frames().size(); frameIndex++) {
            parts.add(createFrameSource(frameIndex));
            sizeBytes += table.frames().get(frameIndex).compressedBytes();
        }
        ByteSource content = ByteSource.concat(parts);
        store.putObject(key, sizeBytes, Bytes.wrap(content.hash(Hashing.md5()).asBytes()), () -> {
            try {
                return content.openStream();
            } catch (IOException exception) {
                throw new UncheckedIOException(exception);
            }
        });
    }

    private ByteSource createFrameSource(int frameIndex) {
        return new ByteSource() {
            @Override
            public InputStream openStream() throws IOException {
                Bytes content = readContent(file, frameIndex);
                if (!Objects.equals(
                        FrameTable.computeDigest(content),
                        table.frames().get(frameIndex).digest())) {
                    throw new IOException("the file has changed during its upload, at frameIndex=" + frameIndex);
                }
                return new ByteArrayInputStream(compressContent(content));
            }
        };
    }

    private static Bytes readContent(DiskFile file, int frameIndex) throws IOException {
        return file.read((long) frameIndex * FrameTable.FRAME_BYTES, FrameTable.FRAME_BYTES);
    }

    private static byte[] compressContent(Bytes content) {
        byte[] output = new byte[(int) Zstd.compressBound(content.getLength())];
        long length = Zstd.compressByteArray(
                output,
                0,
                output.length,
                content.getArray(),
                content.getOffset(),
                content.getLength(),
                COMPRESSION_LEVEL);
        return Arrays.copyOf(output, (int) length);
    }
}
