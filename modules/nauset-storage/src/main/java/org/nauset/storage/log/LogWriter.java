package org.nauset.storage.log;

import com.google.common.io.Closer;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.nauset.protocol.encoding.ByteWriter;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.storage.disk.DiskFile;
import org.nauset.storage.file.Locations;
import org.nauset.storage.file.RecordType;
import org.nauset.storage.file.SplitRecord;
import org.nauset.storage.file.StoreFiles;
import org.nauset.storage.file.StoreTasks;
import org.nauset.storage.file.StoredRecord;

/**
 * Moves records through three stages: the consensus thread appends them to a queue, the write executor writes them, and
 * the sync executor makes them durable. No stage waits for a later one. Methods run on the consensus thread unless they
 * say otherwise.
 */
public final class LogWriter {
    /** A point in the log, as a location and as the bytes appended since the store opened. */
    private record Progress(long endLocation, long totalBytes) {}

    private record SyncWaiter(long totalBytes, Runnable onDurable) {}

    /** Less than this waits for more records, a sync or the store's maintenance, because each write wakes a thread and starts a disk operation. */
    private static final int WAKE_UP_BYTES = 128 << 10;

    /** Records below this size are merged into one system call; copying a larger one would cost more than the call. */
    private static final int MERGE_BUFFER_BYTES = 64 << 10;

    /** Starts an fsync without a request. It exceeds one round of the standard load, and bounds the next own fsync. */
    private static final int MAX_UNSYNCED_BYTES = 2 << 20;

    private final StoreFiles files;
    private final StoreTasks tasks;

    /** The core bounds both queues through {@link #getBacklogBytes}. */
    private final NavigableMap<Long, SplitRecord> unwrittenRecords = new ConcurrentSkipListMap<>();

    private final Queue<SyncWaiter> syncWaiters = new ConcurrentLinkedQueue<>();
    private final Set<Long> heldLocations = ConcurrentHashMap.newKeySet();

    /** Sealed segments that are not yet durable, the current segment and the prepared next one. */
    private final NavigableMap<Long, DiskFile> openSegments = new ConcurrentSkipListMap<>();

    private final AtomicBoolean isWriteScheduled = new AtomicBoolean();
    private final AtomicBoolean isSyncScheduled = new AtomicBoolean();

    /** Grows to the largest unit record. Only the write executor uses it. */
    private ByteBuffer mergeBuffer = ByteBuffer.allocate(MERGE_BUFFER_BYTES);

    /** Of new segments. Only the index executor uses it. */
    private int formatVersion;

    private long endLocation;
    private long announcedBytes;
    private volatile long appendedBytes;
    private volatile long requestedBytes;
    private volatile Progress written;
    private volatile long syncStartedBytes;
    private volatile long durableBytes;

    /** @param endLocation the durable end of the log, in a segment without a seal */
    public LogWriter(StoreFiles files, StoreTasks tasks, long endLocation) throws IOException {
        this.files = files;
        this.tasks = tasks;
        this.endLocation = endLocation;
        written = new Progress(endLocation, 0);
        long segment = Locations.getSegment(endLocation);
        formatVersion = SegmentFormat.readSuccessorVersion(files, segment);
        openSegments.put(segment, SegmentFormat.openForWriting(files, segment));
    }

    /** Returns the record's location. */
    public long appendRecord(RecordType type, int expectedBodyBytes, Consumer<ByteWriter> bodyWriter) {
        return appendRecord(
                SplitRecord.wrapRecord(StoredRecord.encode(type, endLocation, expectedBodyBytes, bodyWriter)));
    }

    /** The record must be encoded for {@link #getEndLocation}. */
    long appendRecord(SplitRecord record) {
        endLocation = record.getEndLocation();
        long totalBytes = appendedBytes + record.getLength();
        appendedBytes = totalBytes;
        unwrittenRecords.put(record.location(), record);
        if (totalBytes - announcedBytes >= WAKE_UP_BYTES) {
            announcedBytes = totalBytes;
            scheduleWrite();
        }
        return record.location();
    }

    public long getEndLocation() {
        return endLocation;
    }

    /** Creates the next segment ahead of time, on the index executor, so that a roll needs no directory operation. */
    public void prepareSegment(long number) throws IOException {
        SegmentFormat.createSegment(files, number, formatVersion);
        openSegments.put(number, SegmentFormat.openForWriting(files, number));
    }

    /** Gives the current segment and all later ones {@link StoreFiles#FORMAT_VERSION}. */
    public void upgradeFormat() {
        long firstSegment = Locations.getSegment(endLocation);
        tasks.submitBackground(() -> {
            if (formatVersion < StoreFiles.FORMAT_VERSION) {
                for (long number : openSegments.tailMap(firstSegment).keySet()) {
                    SegmentFormat.rewriteHeader(files, number, StoreFiles.FORMAT_VERSION);
                }
                formatVersion = StoreFiles.FORMAT_VERSION;
            }
        });
    }

    public boolean isNextSegmentReady() {
        return openSegments.containsKey(Locations.getSegment(endLocation) + 1);
    }

    /** Seals the current segment and returns its size. The next segment must be ready. */
    public long rollSegment() {
        appendRecord(RecordType.SEAL, 0, writer -> {});
        long sizeBytes = Locations.getOffset(endLocation);
        endLocation = SegmentFormat.getFirstLocation(Locations.getSegment(endLocation) + 1);
        return sizeBytes;
    }

    /** Keeps all later records off the disk until the result runs, on any thread. */
    public Runnable holdLaterWrites() {
        long location = endLocation;
        heldLocations.add(location);
        return () -> {
            heldLocations.remove(location);
            scheduleWrite();
        };
    }

    /** Bounds how long an offline reader lacks a served block, while nothing requests a sync: at an observer, or in a pause. */
    public void writeQueuedRecords() {
        if (announcedBytes < appendedBytes) {
            announcedBytes = appendedBytes;
            scheduleWrite();
        }
    }

    public void requestSync(Runnable onDurable) {
        syncWaiters.add(new SyncWaiter(appendedBytes, onDurable));
        requestedBytes = appendedBytes;
        announcedBytes = appendedBytes;
        if (durableBytes == appendedBytes) {
            tasks.submitCallback(this::notifySyncWaiters);
        } else {
            scheduleWrite();
        }
    }

    /** Runs task on the index executor when all earlier records are durable. */
    public void submitWhenDurable(StoreTasks.DiskTask task) {
        requestSync(() -> tasks.submitBackground(task));
    }

    /** Thread-safe. */
    public long getBacklogBytes() {
        return Math.max(0, appendedBytes - durableBytes);
    }

    /** Thread-safe. The cursor also sees the records that have not been written yet. */
    public LogCursor openCursor() {
        return new LogCursor(files, unwrittenRecords);
    }

    /** Passes the records from firstLocation to the end of its segment, each in an array that the next one may overwrite. */
    public void readSegmentRecords(long firstLocation, Consumer<StoredRecord> consumer) throws IOException {
        try (LogCursor cursor = openCursor()) {
            for (long location = firstLocation; location < endLocation; ) {
                StoredRecord record = cursor.scanRecord(location);
                if (record.getType() == RecordType.SEAL) {
                    return;
                }
                consumer.accept(record);
                location = record.getEndLocation();
            }
        }
    }

    /** Writes and syncs on the calling thread, once no task can run any more. */
    public void close() throws IOException {
        try (Closer closer = Closer.create()) {
            openSegments.values().forEach(closer::register);
            // After a failed fsync the kernel may have dropped the pages, so a second one would prove nothing.
            if (!tasks.hasFailed()) {
                writeRecords();
                syncRecords();
            }
        }
    }

    private void scheduleWrite() {
        if (!isWriteScheduled.getAndSet(true)) {
            tasks.submitWrite(this::writeRecords);
        }
    }

    private void writeRecords() throws IOException {
        isWriteScheduled.set(false);
        for (List<SplitRecord> batch = collectBatch(); !batch.isEmpty(); batch = collectBatch()) {
            writeBatch(batch);
            if (written.totalBytes() - syncStartedBytes >= MAX_UNSYNCED_BYTES) {
                scheduleSync();
            }
        }
        if (Math.min(requestedBytes, written.totalBytes()) > syncStartedBytes) {
            scheduleSync();
        } else if (written.totalBytes() > syncStartedBytes && !isSyncScheduled.get()) {
            // The next own unit waits for the fsync of all its ancestors (journal/round-latency.md).
            files.startWriteback(Locations.getSegment(written.endLocation()));
        }
    }

    /** The oldest unwritten record, and as many adjacent ones as fit the merge buffer with it. */
    private List<SplitRecord> collectBatch() {
        List<SplitRecord> batch = new ArrayList<>();
        long batchBytes = 0;
        for (SplitRecord record : unwrittenRecords.values()) {
            batchBytes += record.getLength();
            boolean isMergeable = batch.isEmpty()
                    || (batchBytes <= MERGE_BUFFER_BYTES && batch.getLast().getEndLocation() == record.location());
            if (!isMergeable || heldLocations.contains(record.location())) {
                break;
            }
            batch.add(record);
        }
        return batch;
    }

    private void writeBatch(List<SplitRecord> batch) throws IOException {
        Bytes content = batch.getFirst().prefix();
        if (batch.size() > 1 || !batch.getFirst().isContiguous()) {
            if (batch.getFirst().getLength() > mergeBuffer.capacity()) {
                mergeBuffer = ByteBuffer.allocate(batch.getFirst().getLength());
            }
            mergeBuffer.clear();
            batch.forEach(record -> record.copyInto(mergeBuffer));
            content = Bytes.wrap(mergeBuffer.array()).slice(0, mergeBuffer.position());
        }
        long location = batch.getFirst().location();
        getOpenSegment(location).write(Locations.getOffset(location), content);
        batch.forEach(record -> unwrittenRecords.remove(record.location()));
        written = new Progress(batch.getLast().getEndLocation(), written.totalBytes() + content.getLength());
    }

    private void scheduleSync() {
        if (tasks.isRunning() && !isSyncScheduled.getAndSet(true)) {
            tasks.submitSync(this::syncRecords);
        }
    }

    private void syncRecords() throws IOException {
        isSyncScheduled.set(false);
        Progress target = written;
        if (target.totalBytes() == durableBytes) {
            return;
        }
        syncStartedBytes = target.totalBytes();
        while (openSegments.firstKey() < Locations.getSegment(target.endLocation())) {
            try (DiskFile sealedFile = openSegments.pollFirstEntry().getValue()) {
                sealedFile.sync();
            }
        }
        DiskFile file = getOpenSegment(target.endLocation());
        file.sync();
        // Recovery discards invalid bytes above the sync point, so it must be durable before any acknowledgement.
        SegmentFormat.writeSyncPoint(file, target.endLocation());
        file.sync();
        durableBytes = target.totalBytes();
        if (tasks.isRunning() && hasDurableWaiter()) {
            tasks.submitCallback(this::notifySyncWaiters);
        }
    }

    private void notifySyncWaiters() {
        // The count excludes waiters that the callbacks add; each of those has its own notification.
        for (int remainingCount = syncWaiters.size();
                remainingCount > 0 && tasks.isRunning() && hasDurableWaiter();
                remainingCount--) {
            syncWaiters.remove().onDurable().run();
        }
    }

    private boolean hasDurableWaiter() {
        SyncWaiter oldestWaiter = syncWaiters.peek();
        return oldestWaiter != null && oldestWaiter.totalBytes() <= durableBytes;
    }

    private DiskFile getOpenSegment(long location) {
        return Objects.requireNonNull(openSegments.get(Locations.getSegment(location)));
    }
}
