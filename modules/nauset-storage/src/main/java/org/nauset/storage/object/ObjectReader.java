package org.nauset.storage.object;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdException;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import java.io.IOException;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;
import org.nauset.protocol.encoding.ByteWriter;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.Digest;
import org.nauset.storage.disk.DiskFile;
import org.nauset.storage.disk.RemoteReadException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads objects as files. Every frame is compared with its digest, and cached. Thread-safe. */
public final class ObjectReader {
    /** Runs each read-ahead on its own virtual thread. The reader bounds their number. */
    public static final Executor READ_AHEAD_EXECUTOR = Thread::startVirtualThread;

    /** @param endOffset where the frames begin */
    private record LoadedTable(FrameTable table, long endOffset) {}

    private static final Logger LOGGER = LoggerFactory.getLogger(ObjectReader.class);

    /** Hides a latency of 50 ms at 80 MB/s. */
    private static final int READ_AHEAD_FRAME_COUNT = 4;

    private static final int MAX_RUNNING_READ_AHEAD_COUNT = 4 * READ_AHEAD_FRAME_COUNT;
    private static final int MAX_CACHED_FRAME_COUNT = 64;
    private static final int MAX_CACHED_TABLE_COUNT = 64;

    private final ObjectStore store;
    private final Executor readAheadExecutor;
    private final Semaphore readAheadPermits = new Semaphore(MAX_RUNNING_READ_AHEAD_COUNT);

    private final Cache<String, LoadedTable> tables = CacheBuilder.newBuilder()
            .concurrencyLevel(1)
            .maximumSize(MAX_CACHED_TABLE_COUNT)
            .build();

    private final Cache<Digest, Bytes> frames = CacheBuilder.newBuilder()
            .concurrencyLevel(1)
            .maximumSize(MAX_CACHED_FRAME_COUNT)
            .build();

    /** By key or frame digest, the failed loads that are not repeated. */
    private final Cache<Object, ObjectDamageException> damages;

    public ObjectReader(ObjectStore store, Executor readAheadExecutor) {
        this(store, readAheadExecutor, 0);
    }

    /** @param maxDamageCount how many damaged tables and frames to remember; 0 for a reader that must notice repairs */
    ObjectReader(ObjectStore store, Executor readAheadExecutor, int maxDamageCount) {
        this.store = store;
        this.readAheadExecutor = readAheadExecutor;
        damages = CacheBuilder.newBuilder()
                .concurrencyLevel(1)
                .maximumSize(maxDamageCount)
                .build();
    }

    /** What the object claims to hold. */
    public ContentIdentity readIdentity(String key) throws IOException {
        return loadTable(key).table().identity();
    }

    /** Reads the whole object, and throws {@link ObjectDamageException} unless it has that content. Uses this reader's cache. */
    public void checkContent(String key, ContentIdentity identity) throws IOException {
        for (int frameIndex = 0; (long) frameIndex * FrameTable.FRAME_BYTES < identity.sizeBytes(); frameIndex++) {
            readFrame(key, identity, frameIndex);
        }
    }

    /** Makes no request. A read returns that content, or throws {@link RemoteReadException}. */
    public DiskFile openFile(String key, ContentIdentity identity) {
        return new DiskFile() {
            @Override
            public long getSize() {
                return identity.sizeBytes();
            }

            @Override
            public Bytes read(long offset, int length) throws IOException {
                try {
                    return readContent(key, identity, offset, length);
                } catch (IOException exception) {
                    throw new RemoteReadException(exception);
                }
            }

            @Override
            public void write(long offset, Bytes content) throws IOException {
                throw createRefusal(key);
            }

            @Override
            public void truncate(long size) throws IOException {
                throw createRefusal(key);
            }

            @Override
            public void sync() {}

            @Override
            public void close() {}
        };
    }

    static IOException createRefusal(String name) {
        return new IOException("object=" + name + " is open for reading only");
    }

    private Bytes readContent(String key, ContentIdentity identity, long offset, int length) throws IOException {
        long endOffset = Math.min(offset + length, identity.sizeBytes());
        ByteWriter content = new ByteWriter((int) Math.max(0, endOffset - offset));
        for (long start = offset; start < endOffset; start = offset + content.getLength()) {
            Bytes frame = endOffset <= identity.header().getLength()
                    ? identity.header()
                    : readFrame(key, identity, (int) (start / FrameTable.FRAME_BYTES));
            int frameOffset = (int) (start % FrameTable.FRAME_BYTES);
            content.writeFixedBytes(
                    frame.slice(frameOffset, (int) Math.min(frame.getLength() - frameOffset, endOffset - start)));
        }
        return content.toBytes();
    }

    /** A failure that is not remembered drops the cached table, because another writer may have replaced the object with another compression. */
    private Bytes readFrame(String key, ContentIdentity identity, int frameIndex) throws IOException {
        try {
            LoadedTable loaded = loadTable(key);
            if (!loaded.table().identity().equals(identity)) {
                throw new ObjectDamageException(key, "holds other content than was uploaded");
            }
            // One block spans two frames, so only a third shows a sequential reader.
            if (frameIndex >= 2 && isCached(loaded, frameIndex - 1) && isCached(loaded, frameIndex - 2)) {
                startReadAhead(key, loaded, frameIndex + 1);
            }
            return loadFrame(key, loaded, frameIndex);
        } catch (ObjectDamageException damage) {
            if (!damages.asMap().containsValue(damage)) {
                tables.invalidate(key);
            }
            throw damage;
        }
    }

    private boolean isCached(LoadedTable loaded, int frameIndex) {
        return frames.asMap()
                .containsKey(loaded.table().frames().get(frameIndex).digest());
    }

    private void startReadAhead(String key, LoadedTable loaded, int firstIndex) {
        int endIndex = Math.min(
                firstIndex + READ_AHEAD_FRAME_COUNT, loaded.table().frames().size());
        for (int index = firstIndex; index < endIndex; index++) {
            int frameIndex = index;
            if (!isCached(loaded, frameIndex) && readAheadPermits.tryAcquire()) {
                readAheadExecutor.execute(() -> {
                    try {
                        loadFrame(key, loaded, frameIndex);
                    } catch (IOException exception) {
                        LOGGER.debug("Cannot read ahead in object={}", key, exception);
                    } finally {
                        readAheadPermits.release();
                    }
                });
            }
        }
    }

    private LoadedTable loadTable(String key) throws IOException {
        return loadValue(tables, key, () -> {
            FrameTable table = FrameTable.readFromStore(store, key);
            return new LoadedTable(table, table.encode().getLength());
        });
    }

    private Bytes loadFrame(String key, LoadedTable loaded, int frameIndex) throws IOException {
        return loadValue(
                frames, loaded.table().frames().get(frameIndex).digest(), () -> downloadFrame(key, loaded, frameIndex));
    }

    private <K, V> V loadValue(Cache<K, V> cache, K cacheKey, Callable<V> loader) throws IOException {
        ObjectDamageException knownDamage = damages.getIfPresent(cacheKey);
        if (knownDamage != null) {
            throw knownDamage;
        }
        try {
            return cache.get(cacheKey, loader);
        } catch (ExecutionException exception) {
            if (exception.getCause() instanceof ObjectDamageException damage) {
                damages.put(cacheKey, damage);
            }
            throw unwrapFailure(exception.getCause());
        }
    }

    private Bytes downloadFrame(String key, LoadedTable loaded, int frameIndex) throws IOException {
        FrameTable.Frame frame = loaded.table().frames().get(frameIndex);
        Bytes compressed = store.readRange(key, loaded.endOffset() + frame.offset(), frame.compressedBytes());
        byte[] content = new byte[loaded.table().getContentBytes(frameIndex)];
        try {
            Zstd.decompressByteArray(
                    content, 0, content.length, compressed.getArray(), compressed.getOffset(), compressed.getLength());
        } catch (ZstdException exception) {
            throw new ObjectDamageException(
                    key, "is invalid at frameIndex=" + frameIndex + ": " + exception.getMessage());
        }
        if (!FrameTable.computeDigest(Bytes.wrap(content)).equals(frame.digest())) {
            throw new ObjectDamageException(key, "differs from its digest at frameIndex=" + frameIndex);
        }
        return Bytes.wrap(content);
    }

    private static IOException unwrapFailure(@Nullable Throwable cause) {
        return cause instanceof IOException failure ? failure : new IOException(cause);
    }
}
