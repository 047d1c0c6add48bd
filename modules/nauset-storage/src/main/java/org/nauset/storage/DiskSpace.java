package org.nauset.storage;

import java.io.IOException;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import org.nauset.storage.disk.Disk;
import org.nauset.storage.file.StoreTasks;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The free space of the data disk. The disk becomes full below the reserve, or when a write finds no space. It stays full
 * until half as much again is free, so that a validator at the limit does not alternate between the two states.
 */
final class DiskSpace {
    private record WaitingAction(long minFreeBytes, Runnable action) {}

    private static final Logger LOGGER = LoggerFactory.getLogger(DiskSpace.class);

    private final Disk disk;
    private final StoreTasks tasks;
    private final long reserveBytes;
    private final AtomicBoolean isMeasuring = new AtomicBoolean();
    private volatile long freeBytes;
    private volatile boolean isFull;
    private volatile @Nullable WaitingAction waitingAction;

    DiskSpace(Disk disk, StoreTasks tasks, long reserveBytes) throws IOException {
        this.disk = disk;
        this.tasks = tasks;
        this.reserveBytes = reserveBytes;
        measureSpace();
    }

    long getFreeBytes() {
        return freeBytes;
    }

    boolean isFull() {
        return isFull;
    }

    /** Measures in the background, and repeats the writes that found no space. */
    void refreshState() {
        if (!isMeasuring.getAndSet(true)) {
            tasks.retryWaitingTasks();
            tasks.submitMeasurement(() -> {
                measureSpace();
                runWaitingAction();
                isMeasuring.set(false);
            });
        }
    }

    /** Call it before the first {@link #refreshState}. */
    void runOnceWithFreeSpace(long minFreeBytes, Runnable action) {
        waitingAction = new WaitingAction(minFreeBytes, action);
        runWaitingAction();
    }

    private void runWaitingAction() {
        WaitingAction waiting = waitingAction;
        if (waiting != null && freeBytes >= waiting.minFreeBytes()) {
            waitingAction = null;
            waiting.action().run();
        }
    }

    private void measureSpace() throws IOException {
        freeBytes = disk.getFreeBytes();
        long resumeBytes = reserveBytes + reserveBytes / 2;
        boolean wasFull = isFull;
        isFull = tasks.isWaitingForSpace() || freeBytes < (wasFull ? resumeBytes : reserveBytes);
        if (isFull && !wasFull) {
            LOGGER.warn(
                    "The disk of directory={} is full at freeBytes={}; the validator signs and stores nothing until freeBytes={}",
                    disk,
                    freeBytes,
                    resumeBytes);
        } else if (wasFull && !isFull) {
            LOGGER.info("The disk of directory={} has freeBytes={}; the validator resumes", disk, freeBytes);
        }
    }
}
