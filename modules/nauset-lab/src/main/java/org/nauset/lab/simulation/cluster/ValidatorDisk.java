package org.nauset.lab.simulation.cluster;

import com.google.common.base.Throwables;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.nauset.consensus.port.ValidatorStore;
import org.nauset.consensus.recovery.SigningState;
import org.nauset.lab.simulation.disk.SimulatedDisk;
import org.nauset.lab.simulation.engine.InvariantViolation;
import org.nauset.lab.simulation.engine.SeededRandom;
import org.nauset.storage.LogStore;
import org.nauset.storage.StorageException;
import org.nauset.storage.StoreExecutors;
import org.nauset.storage.disk.DiskFile;

/** A validator's disk, the faults injected into it, and the operator's commands on it. */
public final class ValidatorDisk {
    /** The injected fault that explains a storage failure. */
    enum FailureCause {
        FULL_DISK,
        POWER_LOSS,
        CORRUPTION
    }

    private final SeededRandom random;
    private final ValidatorOptions options;
    private final SimulatedDisk disk = new SimulatedDisk();
    private long extraDelayMicros;
    private long mutationsUntilPowerLoss = Long.MAX_VALUE;
    private long capacityBytes = Long.MAX_VALUE;
    private boolean isCorrupted;

    ValidatorDisk(SeededRandom random, ValidatorOptions options) {
        this.random = random;
        this.options = options;
        runOperatorCommand(SigningState::initializeStore);
    }

    /** True from a flipped byte until the whole disk is replaced, because the damage may be found at any time. */
    public boolean isCorrupted() {
        return isCorrupted;
    }

    public void setExtraDelayMicros(long extraDelayMicros) {
        this.extraDelayMicros = extraDelayMicros;
    }

    public void setFull(boolean isFull) {
        capacityBytes = isFull ? disk.getUsedBytes() + random.drawLogUniform(1, 20_000) : Long.MAX_VALUE;
        disk.setCapacityBytes(capacityBytes);
    }

    public void losePower() {
        disk.crash(new Random(random.nextLong()));
    }

    /** The next process loses power after mutationCount disk operations. */
    public void schedulePowerLoss(int mutationCount) {
        mutationsUntilPowerLoss = mutationCount;
    }

    public void wipeDisk() {
        restoreBackup(new SimulatedDisk());
    }

    /** Copies the disk, and returns the action that restores the copy. */
    public Runnable createBackup() {
        SimulatedDisk backup = disk.createCopy();
        return () -> restoreBackup(backup);
    }

    public void markRecovering() {
        runOperatorCommand(SigningState::markRecovering);
    }

    public void removeMark() {
        runOperatorCommand(SigningState::removeMark);
    }

    /** Half of the flips are near the end of a file, where damage resembles a torn write. */
    public void flipByte() {
        List<String> names = disk.listAllFiles();
        if (names.isEmpty()) {
            return;
        }
        String name = random.drawElement(names);
        try (DiskFile file = disk.openForReading(name)) {
            long size = file.getSize();
            if (size > 0) {
                disk.flipByte(
                        name, random.nextBoolean() ? random.nextLong(size) : size - random.drawLogUniform(1, size));
                isCorrupted = true;
            }
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    ValidatorStore openStore(ProcessLoop loop, Executor callbackExecutor, Consumer<Throwable> fatalErrorHandler) {
        disk.failAfterMutations(mutationsUntilPowerLoss);
        mutationsUntilPowerLoss = Long.MAX_VALUE;
        ProcessTiming timing = options.timing();
        StoreExecutors executors = new StoreExecutors(
                loop.createExecutor(() -> random.nextLong(timing.writeMicros() + extraDelayMicros / 4 + 1)),
                loop.createExecutor(() -> random.nextLong(timing.syncMicros() + extraDelayMicros + 1)),
                loop.createExecutor(() -> random.nextLong(timing.taskMicros() + extraDelayMicros + 1)),
                loop.createExecutor(() -> random.nextLong(timing.taskMicros() + extraDelayMicros + 1)),
                loop.createExecutor(() -> random.nextLong(timing.taskMicros() + 1)),
                Runnable::run,
                callbackExecutor,
                fatalErrorHandler);
        return LogStore.open(disk, options.storeSettings(), executors);
    }

    void closeProcessFiles() {
        disk.killProcess();
    }

    /** Returns null if no injected fault explains failure. */
    @Nullable
    FailureCause findFailureCause(Throwable failure) {
        if (!(failure instanceof StorageException)) {
            return null;
        }
        return switch (String.valueOf(Throwables.getRootCause(failure).getMessage())) {
            case "No space left on device" -> FailureCause.FULL_DISK;
            case "Input/output error" -> FailureCause.POWER_LOSS;
            default -> isCorrupted ? FailureCause.CORRUPTION : null;
        };
    }

    private void restoreBackup(SimulatedDisk backup) {
        disk.rollBackTo(backup);
        isCorrupted = false;
    }

    /** Closing the store writes and syncs on the calling thread, so no executor needs to run. */
    private void runOperatorCommand(Consumer<ValidatorStore> command) {
        disk.setCapacityBytes(Long.MAX_VALUE);
        StoreExecutors executors = StoreExecutors.shareExecutor(_ -> {}, failure -> {
            throw new InvariantViolation("no_exception", "an operator command threw " + failure, failure);
        });
        try (LogStore store = LogStore.open(disk, options.storeSettings(), executors)) {
            command.accept(store);
        }
        disk.setCapacityBytes(capacityBytes);
    }
}
