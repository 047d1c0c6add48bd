package org.nauset.simulator.disk;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.storage.disk.DiskFile;

/** The visible content of one file, with an undo log back to its durable content. */
final class SimulatedFile {
    /** The bytes at offset, within one sector, before an unsynced write or truncation. */
    private record UndoRecord(int offset, Bytes previousContent) {}

    private final List<UndoRecord> undoRecords = new ArrayList<>();
    private final List<Integer> unsyncedSizes = new ArrayList<>();

    /** Zero from size onward. */
    private byte[] content = new byte[0];

    private int size;

    int getSize() {
        return size;
    }

    Bytes read(long offset, int length) {
        return Bytes.wrap(
                Arrays.copyOfRange(content, (int) Math.min(offset, size), (int) Math.min(offset + length, size)));
    }

    void write(int offset, Bytes bytes) {
        int endOffset = offset + bytes.getLength();
        if (endOffset > content.length) {
            content = Arrays.copyOf(content, Math.max(endOffset, content.length + content.length / 2));
        }
        saveUndoRecords(offset, endOffset);
        System.arraycopy(bytes.getArray(), bytes.getOffset(), content, offset, bytes.getLength());
        size = Math.max(size, endOffset);
    }

    void truncate(int newSize) {
        if (newSize < size) {
            saveUndoRecords(newSize, size);
            Arrays.fill(content, newSize, size, (byte) 0);
            size = newSize;
        }
    }

    void sync() {
        undoRecords.clear();
        unsyncedSizes.clear();
    }

    /** Reverts each sector, and the size, independently to one of its versions since the last sync. */
    void crash(Random random, double survivalProbability) {
        if (unsyncedSizes.isEmpty()) {
            return;
        }
        BitSet persistedSectors = new BitSet();
        for (UndoRecord undoRecord : undoRecords.reversed()) {
            int sectorIndex = undoRecord.offset() / DiskFile.SECTOR_BYTES;
            if (persistedSectors.get(sectorIndex) || random.nextDouble() < survivalProbability) {
                persistedSectors.set(sectorIndex);
            } else {
                Bytes previous = undoRecord.previousContent();
                System.arraycopy(
                        previous.getArray(), previous.getOffset(), content, undoRecord.offset(), previous.getLength());
            }
        }
        if (random.nextDouble() >= survivalProbability) {
            size = unsyncedSizes.get(random.nextInt(unsyncedSizes.size()));
        }
        Arrays.fill(content, size, content.length, (byte) 0);
        sync();
    }

    void flipByte(int offset) {
        content[Objects.checkIndex(offset, size)] ^= (byte) 0xFF;
    }

    SimulatedFile createCopy() {
        SimulatedFile copy = new SimulatedFile();
        copy.content = Arrays.copyOf(content, size);
        copy.size = size;
        return copy;
    }

    private void saveUndoRecords(int startOffset, int endOffset) {
        unsyncedSizes.add(size);
        int offset = startOffset;
        while (offset < endOffset) {
            int nextOffset = Math.min(endOffset, (offset / DiskFile.SECTOR_BYTES + 1) * DiskFile.SECTOR_BYTES);
            undoRecords.add(new UndoRecord(offset, Bytes.wrap(Arrays.copyOfRange(content, offset, nextOffset))));
            offset = nextOffset;
        }
    }
}
