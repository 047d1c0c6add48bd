package org.nauset.simulator.cluster;

import com.google.common.base.Throwables;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.nauset.consensus.collection.LongRanges;
import org.nauset.consensus.port.ValidatorStore;
import org.nauset.consensus.recovery.SigningState;
import org.nauset.simulator.disk.SimulatedDisk;
import org.nauset.simulator.engine.InvariantViolation;
import org.nauset.simulator.engine.SeededRandom;
import org.nauset.storage.LogStore;
import org.nauset.storage.StorageException;
import org.nauset.storage.StoreExecutors;
import org.nauset.storage.StoreSettings;
import org.nauset.storage.object.ObjectStorage;

/** A validator's disk, the faults injected into it, and the operator's commands on it. */
public final class ValidatorDisk {
    /** The injected fault that explains a storage failure. */
    enum FailureCause {
        FULL_DISK,
        POWER_LOSS,
        READ_ERROR,
        CORRUPTION
    }

    /** Covers the logged units above the highest round that an honest validator has sent. */
    private static final int ROUND_MARGIN = 4;

    private final SeededRandom random;
    private final ProcessTiming timing;
    private final StoreSettings settings;
    private final SimulatedVolume data;
    /** Stays empty unless the settings have an archive. */
    private final SimulatedVolume archive;

    private final @Nullable SimulatedBucket bucket;

    /** The blocks that this validator has stored and must keep, less those of which an injected fault destroyed a copy. */
    private LongRanges keptHeights = LongRanges.EMPTY;

    private @Nullable LogStore runningStore;
    private long mutationsUntilPowerLoss = Long.MAX_VALUE;
    private int replacementCount;
    private boolean isCorrupted;

    ValidatorDisk(SeededRandom random, ValidatorOptions options) {
        this.random = random;
        timing = options.timing();
        ObjectStorage storage = options.storeSettings().objectStorage();
        bucket = storage == null ? null : (SimulatedBucket) storage.store();
        settings = options.storeSettings().withObjectStorage(null);
        data = new SimulatedVolume(new SimulatedDisk(), settings, random);
        archive = new SimulatedVolume(
                settings.archiveDisk() instanceof SimulatedDisk archiveDisk ? archiveDisk : new SimulatedDisk(),
                settings,
                random);
        runOperatorCommand(SigningState::initializeStore);
        wipeArchive();
    }

    public StoreSettings getSettings() {
        return settings;
    }

    public SimulatedVolume getData() {
        return data;
    }

    public SimulatedVolume getArchive() {
        return archive;
    }

    public @Nullable SimulatedBucket findBucket() {
        return bucket;
    }

    /** The intact blocks of the archive's directory and its object store. */
    public LongRanges readArchivedHeights() {
        return archive.readIntactHeights().unite(readBucketHeights());
    }

    /** The intact blocks of the copies that the archive reads: its local files, and the objects of the released ones. */
    public LongRanges readPrimaryArchiveHeights() {
        LongRanges releasedHeights = archive.listReleasedNumbers().expandValues(settings.fileBlockCount());
        LongRanges objectHeights = bucket == null
                ? LongRanges.EMPTY
                : bucket.readIntactHeights(settings, key -> key.endsWith(".blocks.zst"));
        return archive.readIntactHeights().unite(objectHeights.intersect(releasedHeights));
    }

    /** The blocks that an offline audit of the object store can read and verify once its outage has ended. */
    public LongRanges readBucketHeights() {
        return bucket == null ? LongRanges.EMPTY : bucket.readIntactHeights(settings, _ -> true);
    }

    /** Like {@link #readBucketHeights}, during the outage. */
    public LongRanges readServedBucketHeights() {
        return bucket == null ? LongRanges.EMPTY : bucket.readIntactHeights(settings, bucket::isServed);
    }

    public int countReleasedFiles() {
        return archive.listReleaseRecords().size();
    }

    public void damageObjects(SimulatedBucket.Damage damage, int count) {
        LongRanges intactHeights = readArchivedHeights();
        Objects.requireNonNull(bucket).damageObjects(damage, count);
        keptHeights = keptHeights.subtract(intactHeights.subtract(readArchivedHeights()));
    }

    public LongRanges getKeptHeights() {
        return keptHeights;
    }

    /** True from a flip in recent data until the whole disk is replaced, because the damage may be found at any time. */
    public boolean isCorrupted() {
        return isCorrupted;
    }

    public void losePower() {
        data.disk.crash(new Random(random.nextLong()));
        archive.disk.crash(new Random(random.nextLong()));
    }

    /** The next process loses power after mutationCount disk operations. */
    public void schedulePowerLoss(int mutationCount) {
        mutationsUntilPowerLoss = mutationCount;
    }

    /** Withdraws a scheduled power loss that the running process has not reached. */
    public void cancelPowerLoss() {
        data.disk.failAfterMutations(Long.MAX_VALUE);
    }

    public void wipeDisk() {
        restoreBackup(new SimulatedDisk());
    }

    /** Copies the disk, and returns the action that restores the copy. */
    public Runnable createBackup() {
        SimulatedDisk backup = data.disk.createCopy();
        return () -> restoreBackup(backup);
    }

    public void markRecovering() {
        runOperatorCommand(SigningState::markRecovering);
    }

    public void removeMark() {
        runOperatorCommand(SigningState::removeMark);
    }

    /** Inverts a byte of any file in the data directory. */
    public void flipByte() {
        keptHeights = keptHeights.subtract(data.flipByte(data.disk.listAllFiles()));
        isCorrupted = true;
    }

    /** Inverts the byte at this fraction of the largest segment. */
    public void flipSegmentByte(double sizeFraction) throws IOException {
        String name = data.disk.listAllFiles().stream()
                .filter(fileName -> fileName.endsWith(".log"))
                .max(Comparator.comparingLong(data.disk::getFileSize))
                .orElseThrow();
        data.disk.flipByte(name, (long) (sizeFraction * data.disk.getFileSize(name)));
        keptHeights = keptHeights.intersect(data.readIntactHeights());
        isCorrupted = true;
    }

    public void flipArchiveByte() {
        keptHeights = keptHeights.subtract(archive.flipByte(archive.disk.listAllFiles()));
    }

    /** The durable snapshot height from which the files that are sealed at round hold only old data. */
    public long computeAgedHeight(long round) {
        return round + settings.genesis().parameters().gcDepth() + ROUND_MARGIN;
    }

    /** Returns the action that inverts a byte in one of the files that are sealed now, unless the disk has been replaced. */
    public Runnable prepareSealedFileFlip() {
        List<String> names = new ArrayList<>(data.disk.listAllFiles());
        names.removeIf(name -> name.endsWith(".snapshot"));
        // The newest two segments are the open one and the prepared one.
        names.removeAll(names.reversed().stream()
                .filter(name -> name.endsWith(".log"))
                .limit(2)
                .toList());
        int expectedReplacementCount = replacementCount;
        return () -> {
            if (replacementCount == expectedReplacementCount) {
                keptHeights = keptHeights.subtract(data.flipByte(names));
            }
        };
    }

    /** Replaces the archive, if there is one, with an empty one. Call while no process runs. */
    public void wipeArchive() {
        if (settings.archiveDisk() != null) {
            archive.disk.rollBackTo(new SimulatedDisk());
            archive.runWithoutFaults(() -> LogStore.initializeArchive(settings));
            // Retention may have decided on any removal that the old archive permitted.
            keptHeights = hasRetention() ? LongRanges.EMPTY : keptHeights.intersect(data.readIntactHeights());
        }
    }

    void recordStoredBlock(long height) {
        if (!isCorrupted && (!hasRetention() || settings.archiveDisk() != null)) {
            keptHeights = keptHeights.unite(LongRanges.of(height));
        }
    }

    /** A crash loses the newest blocks. */
    void recordStart(long certifiedHeight) {
        keptHeights = keptHeights.intersect(LongRanges.of(1, certifiedHeight));
    }

    ValidatorStore openStore(ProcessLoop loop, Executor callbackExecutor, Consumer<Throwable> fatalErrorHandler) {
        data.disk.failAfterMutations(mutationsUntilPowerLoss);
        mutationsUntilPowerLoss = Long.MAX_VALUE;
        StoreExecutors executors = new StoreExecutors(
                loop.createExecutor(() -> random.nextLong(timing.writeMicros() + data.extraDelayMicros / 4 + 1)),
                loop.createExecutor(
                        () -> random.nextLong(timing.syncMicros() + data.extraDelayMicros + 1) + data.takeSyncMicros()),
                loop.createExecutor(() -> random.nextLong(timing.taskMicros() + data.extraDelayMicros + 1)),
                loop.createExecutor(() -> random.nextLong(timing.taskMicros() + data.extraDelayMicros + 1)),
                loop.createExecutor(() -> random.nextLong(timing.taskMicros() + archive.extraDelayMicros + 1)),
                Runnable::run,
                callbackExecutor,
                fatalErrorHandler);
        ObjectStorage storage = bucket == null
                ? null
                : bucket.createStorage(loop.createExecutor(() -> random.drawLogUniform(100, 20_000)));
        runningStore = LogStore.open(data.disk, settings.withObjectStorage(storage), executors);
        return runningStore;
    }

    /** The damaged blocks of the data directory that the running process has replaced. */
    long getRepairedBlockCount() {
        return runningStore == null ? 0 : runningStore.getHistoryStatus().data().repairedBlockCount();
    }

    void closeProcessFiles() {
        runningStore = null;
        data.disk.killProcess();
        archive.disk.killProcess();
    }

    /** Returns null if no injected fault explains failure. */
    @Nullable
    FailureCause findFailureCause(Throwable failure) {
        if (!(failure instanceof StorageException)) {
            return null;
        }
        return switch (String.valueOf(Throwables.getRootCause(failure).getMessage())) {
            case "No space left on device" -> FailureCause.FULL_DISK;
            case SimulatedDisk.READ_ERROR_MESSAGE -> FailureCause.READ_ERROR;
            case "Input/output error" -> FailureCause.POWER_LOSS;
            default -> isCorrupted ? FailureCause.CORRUPTION : null;
        };
    }

    private boolean hasRetention() {
        return settings.retentionBytes() != StoreSettings.UNLIMITED_RETENTION;
    }

    /** The machine is switched off for the replacement. */
    private void restoreBackup(SimulatedDisk backup) {
        losePower();
        data.disk.rollBackTo(backup);
        keptHeights = readArchivedHeights();
        replacementCount++;
        isCorrupted = false;
    }

    /** Closing the store writes and syncs on the calling thread, so no executor needs to run. */
    public void runOperatorCommand(Consumer<ValidatorStore> command) {
        StoreExecutors executors = StoreExecutors.shareExecutor(_ -> {}, failure -> {
            throw new InvariantViolation("no_exception", "an operator command threw " + failure, failure);
        });
        data.runWithoutFaults(() -> {
            try (LogStore store = LogStore.open(data.disk, settings, executors)) {
                command.accept(store);
            }
        });
    }
}
