package org.nauset.lab.fault;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.random.RandomGenerator;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.simulator.scenario.Fault;
import org.nauset.simulator.scenario.FaultAction;
import org.nauset.simulator.scenario.FaultClock;
import org.nauset.storage.disk.Disk;
import org.nauset.storage.disk.DiskFile;
import org.nauset.storage.disk.ForwardingDisk;
import org.nauset.storage.disk.ForwardingFile;

/**
 * Applies disk_full, slow_disk and power_loss to a real disk. Changes reach the disk at once, and a power loss undoes
 * a random part of those that are unsynced. Renames, deletions and truncations always persist.
 */
final class FaultyDisk extends ForwardingDisk {
    private final List<Fault> faults;
    private final FaultClock clock;
    private final boolean tracksWrites;

    // Guarded by this, like every change of the disk.
    private final Map<String, UnsyncedPages> unsyncedPagesByName = new HashMap<>();
    private final Set<String> unsyncedNames = new HashSet<>();
    private boolean areSyncsStalled;
    private boolean isPowerLost;

    /** What a power loss removed. */
    record LossStatistics(int lostPageCount, int lostFileCount) {}

    FaultyDisk(Disk disk, List<Fault> faults, FaultClock clock) {
        super(disk);
        this.faults = faults;
        this.clock = clock;
        this.tracksWrites = faults.stream().anyMatch(fault -> fault.action() == FaultAction.POWER_LOSS);
    }

    /** From now on no sync completes, while writes continue. */
    synchronized void stallSyncs() {
        areSyncsStalled = true;
    }

    /** Undoes unsynced changes, and blocks every later change for ever. */
    synchronized LossStatistics losePower(RandomGenerator random) throws IOException {
        areSyncsStalled = true;
        isPowerLost = true;
        int lostPageCount = 0;
        int lostFileCount = 0;
        for (Map.Entry<String, UnsyncedPages> entry : unsyncedPagesByName.entrySet()) {
            if (unsyncedNames.contains(entry.getKey()) && random.nextBoolean()) {
                disk.deleteFile(entry.getKey());
                lostFileCount++;
            } else {
                try (DiskFile file = disk.openForWriting(entry.getKey())) {
                    lostPageCount += entry.getValue().revertRandomPages(file, random);
                }
            }
        }
        return new LossStatistics(lostPageCount, lostFileCount);
    }

    @Override
    public synchronized DiskFile openForWriting(String name) throws IOException {
        blockAfterPowerLoss();
        if (!unsyncedPagesByName.containsKey(name) && !disk.hasFile(name)) {
            checkFreeSpace();
            unsyncedNames.add(name);
        }
        return new FaultyFile(
                disk.openForWriting(name), unsyncedPagesByName.computeIfAbsent(name, _ -> new UnsyncedPages()));
    }

    @Override
    public synchronized void renameFile(String sourceName, String targetName) throws IOException {
        blockAfterPowerLoss();
        disk.renameFile(sourceName, targetName);
        unsyncedNames.removeAll(List.of(sourceName, targetName));
        UnsyncedPages pages = unsyncedPagesByName.remove(sourceName);
        unsyncedPagesByName.put(targetName, pages == null ? new UnsyncedPages() : pages);
    }

    @Override
    public synchronized void deleteFile(String name) throws IOException {
        blockAfterPowerLoss();
        disk.deleteFile(name);
        unsyncedNames.remove(name);
        unsyncedPagesByName.remove(name);
    }

    @Override
    public void syncDirectory(String subdirectory) throws IOException {
        Set<String> coveredNames;
        synchronized (this) {
            coveredNames = Set.copyOf(unsyncedNames);
        }
        disk.syncDirectory(subdirectory);
        completeSync(() -> unsyncedNames.removeAll(coveredNames));
    }

    @Override
    public long getFreeBytes() throws IOException {
        return findActiveFaults(FaultAction.DISK_FULL).isEmpty() ? disk.getFreeBytes() : 0;
    }

    private List<Fault> findActiveFaults(FaultAction action) {
        double faultTimeSeconds = clock.getFaultTimeSeconds();
        return faults.stream()
                .filter(fault -> fault.action() == action && fault.isActiveAt(faultTimeSeconds))
                .toList();
    }

    private void checkFreeSpace() throws IOException {
        if (!findActiveFaults(FaultAction.DISK_FULL).isEmpty()) {
            throw new IOException("No space left on device");
        }
    }

    private void completeSync(Runnable markSynced) throws IOException {
        try {
            for (Fault fault : findActiveFaults(FaultAction.SLOW_DISK)) {
                Thread.sleep(fault.delayMs());
            }
            synchronized (this) {
                while (areSyncsStalled) {
                    wait();
                }
                markSynced.run();
            }
        } catch (InterruptedException e) {
            throw new InterruptedIOException("interrupted during a sync");
        }
    }

    private synchronized void blockAfterPowerLoss() throws IOException {
        try {
            while (isPowerLost) {
                wait();
            }
        } catch (InterruptedException e) {
            throw new InterruptedIOException("interrupted after the power loss");
        }
    }

    private final class FaultyFile extends ForwardingFile {
        private final UnsyncedPages unsyncedPages;

        FaultyFile(DiskFile file, UnsyncedPages unsyncedPages) {
            super(file);
            this.unsyncedPages = unsyncedPages;
        }

        @Override
        public void write(long offset, Bytes content) throws IOException {
            if (offset + content.getLength() > file.getSize()) {
                checkFreeSpace();
            }
            synchronized (FaultyDisk.this) {
                blockAfterPowerLoss();
                if (tracksWrites) {
                    unsyncedPages.savePages(file, offset, content.getLength());
                }
                file.write(offset, content);
            }
        }

        @Override
        public void truncate(long size) throws IOException {
            synchronized (FaultyDisk.this) {
                blockAfterPowerLoss();
                file.truncate(size);
            }
        }

        @Override
        public void sync() throws IOException {
            long generation;
            synchronized (FaultyDisk.this) {
                generation = unsyncedPages.beginSync();
            }
            file.sync();
            completeSync(() -> unsyncedPages.completeSync(generation));
        }
    }
}
