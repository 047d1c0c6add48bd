package org.nauset.cli.client.export;

import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.nauset.cli.CommandException;
import org.nauset.client.reader.EntryBlock;
import org.nauset.client.reader.internal.BlockTimes;
import org.nauset.client.receipt.ReceiptVerifier;
import org.nauset.consensus.collection.LongRanges;
import org.nauset.protocol.block.CertifiedBlock;
import org.nauset.protocol.block.Checkpoint;
import org.nauset.protocol.genesis.Genesis;
import org.nauset.storage.LogReader;
import org.nauset.storage.disk.Disk;
import org.nauset.storage.disk.LocalDisk;
import org.nauset.validator.api.TimeSearch;

/** A validator's data directory, its archive directory, or both. */
final class StoredSource implements ExportSource {
    private final ReceiptVerifier verifier;
    private final LogReader reader;
    private final LongRanges heights;

    StoredSource(Genesis genesis, List<Path> directories) {
        verifier = new ReceiptVerifier(genesis);
        reader = LogReader.open(
                genesis, directories.stream().<Disk>map(LocalDisk::new).toList());
        heights = reader.readStoredHeights();
    }

    @Override
    public long findFirstPosition() {
        return heights.isEmpty()
                ? 0
                : readCheckpoint(heights.getFirst()).header().firstPosition();
    }

    @Override
    public long findEndPosition() {
        return heights.isEmpty()
                ? 0
                : readCheckpoint(heights.getLast()).header().getEndPosition();
    }

    @Override
    public long findPosition(Instant time) {
        TimeSearch search = TimeSearch.searchBlocks(heights, this::readCheckpoint, BlockTimes.roundUpToMillis(time));
        if (search.later() == null) {
            throw new CommandException("the stored blocks end before time=" + time);
        }
        if (search.hasGap()) {
            throw new CommandException("the blocks at time=" + time + " are not stored");
        }
        return search.later().header().firstPosition();
    }

    @Override
    public Stream<Supplier<EntryBlock>> readBlocks(long firstPosition, long endPosition) {
        return heights.intersect(LongRanges.of(findHeight(firstPosition), findHeight(endPosition - 1)))
                .streamValues()
                .mapToObj(height -> () -> readEntries(height));
    }

    private long findHeight(long position) {
        CertifiedBlock block = reader.findBlock(position);
        if (block == null) {
            throw new CommandException("position=" + position + " is not stored");
        }
        return block.getHeight();
    }

    private Checkpoint readCheckpoint(long height) {
        Checkpoint checkpoint = Objects.requireNonNull(reader.readBlock(height)).checkpoint();
        verifier.verifyCheckpoint(checkpoint);
        return checkpoint;
    }

    /** An empty block contributes nothing, so it needs no pairing check. */
    private EntryBlock readEntries(long height) {
        CertifiedBlock block = Objects.requireNonNull(reader.readBlock(height));
        if (!block.entries().isEmpty()) {
            verifier.verifyCheckpoint(block.checkpoint());
        }
        return new EntryBlock(block.checkpoint(), block.entries());
    }
}
