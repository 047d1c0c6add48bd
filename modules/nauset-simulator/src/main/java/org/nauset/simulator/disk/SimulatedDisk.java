package org.nauset.simulator.disk;

import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.ClosedChannelException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.storage.disk.Disk;
import org.nauset.storage.disk.DiskFile;

/**
 * An in-memory {@link Disk} for one thread. A power loss keeps an arbitrary subset of the unsynced sectors and directory
 * operations. Every kind of crash releases the lock and invalidates the open files.
 */
public final class SimulatedDisk implements Disk {
    public static final String READ_ERROR_MESSAGE = "Input/output error in a read";

    /** A creation (no removedName), a deletion (no addedName) or a rename, which persists atomically or not at all. */
    private record DirectoryChange(
            @Nullable String removedName, @Nullable String addedName, SimulatedFile file) {
        boolean isIn(String subdirectory) {
            String name = addedName != null ? addedName : Objects.requireNonNull(removedName);
            return name.substring(0, Math.max(0, name.lastIndexOf('/'))).equals(subdirectory);
        }

        void applyTo(Map<String, SimulatedFile> directory) {
            if (removedName != null) {
                directory.remove(removedName, file);
            }
            if (addedName != null) {
                directory.values().remove(file);
                directory.put(addedName, file);
            }
        }
    }

    private final NavigableMap<String, SimulatedFile> files = new TreeMap<>();
    private final NavigableMap<String, SimulatedFile> durableFiles = new TreeMap<>();
    private final List<DirectoryChange> unsyncedChanges = new ArrayList<>();
    private long writtenBytes;
    private long capacityBytes = Long.MAX_VALUE;
    private long remainingMutationCount = Long.MAX_VALUE;
    private BooleanSupplier isReadFailing = () -> false;
    private int processGeneration;
    private boolean isLocked;

    /** Simulates a power loss. */
    public void crash(Random random) {
        double survivalProbability = random.nextInt(4) == 0 ? random.nextInt(2) : random.nextDouble();
        for (DirectoryChange change : unsyncedChanges) {
            if (random.nextDouble() < survivalProbability) {
                change.applyTo(durableFiles);
            }
        }
        unsyncedChanges.clear();
        files.clear();
        files.putAll(durableFiles);
        files.values().forEach(file -> file.crash(random, survivalProbability));
        killProcess();
    }

    /** Simulates the end of the process: unsynced writes stay visible, and a later power loss can still drop them. */
    public void killProcess() {
        processGeneration++;
        isLocked = false;
        remainingMutationCount = Long.MAX_VALUE;
    }

    /** Returns an independent disk on which the visible content is durable, as a backup for {@link #rollBackTo}. */
    public SimulatedDisk createCopy() {
        SimulatedDisk copy = new SimulatedDisk();
        copy.rollBackTo(this);
        return copy;
    }

    /** Ends the process and replaces all files with those of backup. An empty backup wipes the disk. */
    public void rollBackTo(SimulatedDisk backup) {
        files.clear();
        backup.files.forEach((name, file) -> files.put(name, file.createCopy()));
        persistDirectory();
        killProcess();
    }

    /** A write that would grow the files beyond byteCount stores what fits and fails. */
    public void setCapacityBytes(long byteCount) {
        capacityBytes = byteCount;
    }

    public long getWrittenBytes() {
        return writtenBytes;
    }

    /** After mutationCount further mutations or syncs, all of them fail until the next crash. */
    public void failAfterMutations(long mutationCount) {
        remainingMutationCount = mutationCount;
    }

    /** Each read fails if isFailing returns true. */
    public void setReadFault(BooleanSupplier isFailing) {
        isReadFailing = isFailing;
    }

    /** Returns 0 if the file does not exist. */
    public long getFileSize(String name) {
        SimulatedFile file = files.get(name);
        return file == null ? 0 : file.getSize();
    }

    /** Inverts one byte on the medium. */
    public void flipByte(String name, long offset) throws IOException {
        getFile(name).flipByte(Math.toIntExact(offset));
    }

    public long getUsedBytes() {
        return files.values().stream().mapToLong(SimulatedFile::getSize).sum();
    }

    /** The names of all files, with their subdirectories. */
    public List<String> listAllFiles() {
        return List.copyOf(files.keySet());
    }

    @Override
    public List<String> listFiles(String subdirectory) {
        String prefix = subdirectory.equals(ROOT) ? "" : subdirectory + "/";
        return files.keySet().stream()
                .filter(name -> name.startsWith(prefix))
                .map(name -> name.substring(prefix.length()).split("/", 2)[0])
                .distinct()
                .toList();
    }

    @Override
    public boolean hasFile(String name) {
        return files.containsKey(name);
    }

    @Override
    public DiskFile openForReading(String name) throws IOException {
        return new FileHandle(getFile(name));
    }

    @Override
    public DiskFile openForWriting(String name) throws IOException {
        if (!files.containsKey(name)) {
            changeDirectory(new DirectoryChange(null, name, new SimulatedFile()));
        }
        return openForReading(name);
    }

    @Override
    public void renameFile(String sourceName, String targetName) throws IOException {
        changeDirectory(new DirectoryChange(sourceName, targetName, getFile(sourceName)));
    }

    @Override
    public void deleteFile(String name) throws IOException {
        if (files.containsKey(name)) {
            changeDirectory(new DirectoryChange(name, null, getFile(name)));
        }
    }

    @Override
    public void syncDirectory(String subdirectory) throws IOException {
        countMutation();
        // A rename also persists the earlier changes of its file, in whichever directory.
        List<SimulatedFile> syncedFiles = unsyncedChanges.stream()
                .filter(change -> change.isIn(subdirectory))
                .map(DirectoryChange::file)
                .toList();
        unsyncedChanges.stream()
                .filter(change -> syncedFiles.contains(change.file()))
                .forEach(change -> change.applyTo(durableFiles));
        unsyncedChanges.removeIf(change -> syncedFiles.contains(change.file()));
    }

    @Override
    public long getFreeBytes() {
        return capacityBytes == Long.MAX_VALUE ? capacityBytes : Math.max(0, capacityBytes - getUsedBytes());
    }

    @Override
    public Closeable acquireLock() throws IOException {
        if (isLocked) {
            throw new IOException("the simulated disk is locked by another store");
        }
        isLocked = true;
        int lockGeneration = processGeneration;
        return () -> isLocked &= lockGeneration != processGeneration;
    }

    /** Only the store writes to a simulated disk. */
    @Override
    public Closeable acquireFileLock(long number) {
        return () -> {};
    }

    @Override
    public String toString() {
        return "simulated-disk";
    }

    private SimulatedFile getFile(String name) throws NoSuchFileException {
        SimulatedFile file = files.get(name);
        if (file == null) {
            throw new NoSuchFileException(name);
        }
        return file;
    }

    private void changeDirectory(DirectoryChange change) throws IOException {
        countMutation();
        change.applyTo(files);
        unsyncedChanges.add(change);
    }

    private void persistDirectory() {
        durableFiles.clear();
        durableFiles.putAll(files);
        unsyncedChanges.clear();
    }

    private void countMutation() throws IOException {
        if (remainingMutationCount == 0) {
            throw new IOException("Input/output error");
        }
        remainingMutationCount--;
    }

    private final class FileHandle implements DiskFile {
        private final SimulatedFile file;
        private final int handleGeneration = processGeneration;
        private boolean isClosed;

        FileHandle(SimulatedFile file) {
            this.file = file;
        }

        @Override
        public long getSize() throws IOException {
            return getOpenFile().getSize();
        }

        @Override
        public Bytes read(long offset, int length) throws IOException {
            if (isReadFailing.getAsBoolean()) {
                throw new IOException(READ_ERROR_MESSAGE);
            }
            return getOpenFile().read(offset, length);
        }

        @Override
        public void write(long offset, Bytes content) throws IOException {
            countMutation();
            writtenBytes += content.getLength();
            long growthBytes = offset + content.getLength() - getSize();
            int excessBytes = Math.clamp(Math.max(0, growthBytes) - getFreeBytes(), 0, content.getLength());
            file.write(Math.toIntExact(offset), content.slice(0, content.getLength() - excessBytes));
            if (excessBytes > 0) {
                throw new IOException("No space left on device");
            }
        }

        @Override
        public void truncate(long size) throws IOException {
            countMutation();
            getOpenFile().truncate(Math.toIntExact(size));
        }

        @Override
        public void sync() throws IOException {
            countMutation();
            getOpenFile().sync();
        }

        @Override
        public void close() {
            isClosed = true;
        }

        private SimulatedFile getOpenFile() throws ClosedChannelException {
            if (isClosed || handleGeneration != processGeneration) {
                throw new ClosedChannelException();
            }
            return file;
        }
    }
}
