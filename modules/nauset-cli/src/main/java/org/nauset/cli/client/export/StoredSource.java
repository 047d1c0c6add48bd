package org.nauset.cli.client.export;

import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.nauset.admin.CommandException;
import org.nauset.client.reader.EntryBlock;
import org.nauset.client.receipt.ReceiptVerifier;
import org.nauset.consensus.collection.LongRanges;
import org.nauset.protocol.block.BlockTimes;
import org.nauset.protocol.block.CertifiedBlock;
import org.nauset.protocol.block.Checkpoint;
import org.nauset.protocol.genesis.Genesis;
import org.nauset.storage.LogReader;
import org.nauset.validator.api.TimeSearch;
import org.nauset.validator.config.ObjectStorages;

/** A validator's data directory, its archive directory, or both. */
final class StoredSource implements ExportSource {
    private final ReceiptVerifier verifier;
    private final LogReader reader;

    StoredSource(Genesis genesis, List<Path> directories) {
        verifier = new ReceiptVerifier(genesis);
        reader = ObjectStorages.openReader(genesis, directories);
    }

    @Override
    public long findFirstPosition() {
        return reader.getFirstExpectedPosition();
    }

    @Override
    public long findEndPosition() {
        LongRanges heights = reader.readStoredHeights();
        long nextHeight = Math.max(0, heights.getLast()) + 1;
        if (heights.isEmpty() || nextHeight <= reader.readLastExpectedHeight()) {
            throw new CommandException("the end of the order is unknown, because the blocks from height=" + nextHeight
                    + " are damaged or missing; give --to or --to-time");
        }
        return findEndPosition(0);
    }

    @Override
    public long findEndPosition(long sufficientPosition) {
        // The last block is found only by reading every file's table.
        if (sufficientPosition > 0 && reader.findBlock(sufficientPosition - 1) != null) {
            return sufficientPosition;
        }
        LongRanges heights = reader.readStoredHeights();
        return heights.isEmpty()
                ? 0
                : readCheckpoint(heights.getLast()).header().getEndPosition();
    }

    @Override
    public long findPosition(Instant time) {
        TimeSearch search = TimeSearch.searchBlocks(
                reader.readStoredHeights(), this::readCheckpoint, BlockTimes.roundUpToMillis(time));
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
        return reader.readStoredHeights(LongRanges.of(findHeight(firstPosition), findHeight(endPosition - 1)))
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

    private CertifiedBlock readBlock(long height) {
        CertifiedBlock block = reader.readBlock(height);
        if (block == null) {
            throw new CommandException("the block at height=" + height + " is no longer stored");
        }
        return block;
    }

    private Checkpoint readCheckpoint(long height) {
        Checkpoint checkpoint = readBlock(height).checkpoint();
        verifier.verifyCheckpoint(checkpoint);
        return checkpoint;
    }

    /** An empty block contributes nothing, so it needs no pairing check. */
    private EntryBlock readEntries(long height) {
        CertifiedBlock block = readBlock(height);
        if (!block.entries().isEmpty()) {
            verifier.verifyCheckpoint(block.checkpoint());
        }
        return new EntryBlock(block.checkpoint(), block.entries());
    }
}
