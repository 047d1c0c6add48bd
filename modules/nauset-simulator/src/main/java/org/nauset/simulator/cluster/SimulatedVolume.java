package org.nauset.simulator.cluster;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import org.nauset.consensus.collection.LongRanges;
import org.nauset.simulator.disk.SimulatedDisk;
import org.nauset.simulator.engine.EventScheduler;
import org.nauset.simulator.engine.SeededRandom;
import org.nauset.storage.LogReader;
import org.nauset.storage.StorageException;
import org.nauset.storage.StoreSettings;
import org.nauset.storage.disk.Disk;
import org.nauset.storage.file.FileKind;

/** The file system of a data or archive directory, and its temporary faults. */
public final class SimulatedVolume {
    final SimulatedDisk disk;
    long extraDelayMicros;

    private final StoreSettings settings;
    private final SeededRandom random;
    private long capacityBytes = Long.MAX_VALUE;
    private double readErrorProbability;
    private long syncBytesPerSecond = Long.MAX_VALUE;
    private long syncedBytes;

    SimulatedVolume(SimulatedDisk disk, StoreSettings settings, SeededRandom random) {
        this.disk = disk;
        this.settings = settings;
        this.random = random;
        disk.setReadFault(() -> readErrorProbability > 0 && random.drawBoolean(readErrorProbability));
    }

    public void setExtraDelayMicros(long extraDelayMicros) {
        this.extraDelayMicros = extraDelayMicros;
    }

    public void setSyncRate(long bytesPerSecond) {
        syncBytesPerSecond = bytesPerSecond;
    }

    /** The time to make durable what has been written since the previous call. */
    long takeSyncMicros() {
        long newBytes = disk.getWrittenBytes() - syncedBytes;
        syncedBytes += newBytes;
        return newBytes * EventScheduler.MICROS_PER_SECOND / syncBytesPerSecond;
    }

    public void setFull(boolean isFull) {
        capacityBytes = isFull ? disk.getUsedBytes() + random.drawLogUniform(1, 20_000) : Long.MAX_VALUE;
        disk.setCapacityBytes(capacityBytes);
    }

    public void setReadErrorProbability(double readErrorProbability) {
        this.readErrorProbability = readErrorProbability;
    }

    /** The blocks that an offline audit of this volume alone can read and verify. */
    public LongRanges readIntactHeights() {
        SimulatedDisk copy = disk.createCopy();
        try {
            for (String name : listReleaseRecords()) {
                copy.deleteFile(name);
            }
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
        return readIntactHeights(settings, List.of(copy));
    }

    LongRanges listReleasedNumbers() {
        return LongRanges.ofValues(listReleaseRecords().stream()
                .filter(name ->
                        !disk.hasFile(name.replace(FileKind.RELEASE_RECORD.getSuffix(), FileKind.BLOCKS.getSuffix())))
                .mapToLong(name -> Long.parseLong(name.substring(name.indexOf('/') + 1, name.indexOf('.')))));
    }

    List<String> listReleaseRecords() {
        return disk.listAllFiles().stream()
                .filter(name -> name.endsWith(FileKind.RELEASE_RECORD.getSuffix()))
                .toList();
    }

    static LongRanges readIntactHeights(StoreSettings settings, List<Disk> disks) {
        try {
            LogReader reader = LogReader.open(settings, disks);
            return LongRanges.ofValues(
                    reader.readStoredHeights().streamValues().filter(height -> isIntact(reader, height)));
        } catch (StorageException unreadableDirectory) {
            return LongRanges.EMPTY;
        }
    }

    /**
     * Inverts a byte in one of the files that still exist, and returns the heights that this destroys. Half of the flips are
     * near the end of a file, where damage resembles a torn write.
     */
    LongRanges flipByte(List<String> fileNames) {
        List<String> candidates =
                fileNames.stream().filter(name -> disk.getFileSize(name) > 0).toList();
        if (candidates.isEmpty()) {
            return LongRanges.EMPTY;
        }
        LongRanges intactHeights = readIntactHeights();
        String name = random.drawElement(candidates);
        long size = disk.getFileSize(name);
        try {
            disk.flipByte(name, random.nextBoolean() ? random.nextLong(size) : size - random.drawLogUniform(1, size));
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
        return intactHeights.subtract(readIntactHeights());
    }

    void runWithoutFaults(Runnable action) {
        double probability = readErrorProbability;
        readErrorProbability = 0;
        disk.setCapacityBytes(Long.MAX_VALUE);
        action.run();
        disk.setCapacityBytes(capacityBytes);
        readErrorProbability = probability;
    }

    private static boolean isIntact(LogReader reader, long height) {
        try {
            return reader.readBlock(height) != null;
        } catch (StorageException damage) {
            return false;
        }
    }
}
