package org.nauset.storage.history;

import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.nauset.consensus.collection.LongRanges;
import org.nauset.storage.file.DamageException;
import org.nauset.storage.file.LogDirectory;
import org.nauset.storage.log.BlockReader;
import org.nauset.storage.log.BlockRecords.BlockContent;
import org.nauset.storage.offline.OfflineDirectory;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What the archive is filled from: the data directory's blocks, and the segments that retention of format 1 has released.
 * Those lie in the archive directory or were on their way there. They are converted in the background. The former are never deleted.
 */
final class ArchiveSupply implements BlockSupply {
    private static final Logger LOGGER = LoggerFactory.getLogger(ArchiveSupply.class);

    /** Counts from the last read error, so that unreadable blocks do not delay the others. */
    private static final long RETRY_DELAY_MILLIS = 10_000;

    private final HistoryContext context;
    private final DataBlocks data;
    private final OfflineDirectory dataSegments;
    private final OfflineDirectory archivedSegments;

    /** The blocks of format 1 that only the data directory's segments hold. */
    private volatile LongRanges releasedHeights;

    private volatile LongRanges archivedHeights;

    /** Blocks of format 1 whose read has failed. They may be intact, so retention waits until a retry or a peer supplies them. */
    private volatile LongRanges unreadableHeights = LongRanges.EMPTY;

    private long retryMillis;

    /** All that the segments of format 1 should hold, including blocks that have turned out to be damaged. */
    private final LongRanges convertibleHeights;

    private String conversionState = "";

    ArchiveSupply(HistoryContext context, DataBlocks data, LogDirectory archiveRoot) throws IOException {
        this.context = context;
        this.data = data;
        LogDirectory dataRoot = data.getDirectory();
        archivedSegments = OfflineDirectory.openSegments(archiveRoot.files(), archiveRoot.getSegments(), List.of());
        dataSegments = OfflineDirectory.openSegments(
                dataRoot.files(), dataRoot.findFormat1Segments(), List.of(archivedSegments));
        archivedHeights = archivedSegments.getHeights();
        releasedHeights = dataSegments
                .getHeights()
                .intersect(LongRanges.of(
                        context.settings.archiveFirstHeight(),
                        data.getRetained().firstHeight() - 1));
        convertibleHeights = getFormat1Heights().isEmpty()
                ? LongRanges.EMPTY
                : LongRanges.of(
                        getFormat1Heights().getFirst(), getFormat1Heights().getLast());
    }

    @Override
    public LongRanges getHeights() {
        return data.getTiers().getHeights().unite(getFormat1Heights().subtract(unreadableHeights));
    }

    /** Offers the unreadable blocks again when their retry is due. */
    void expireReadErrors() {
        if (context.nowMillis >= retryMillis) {
            unreadableHeights = LongRanges.EMPTY;
        }
    }

    /**
     * Logs each change in the state of the conversion.
     *
     * @param lackingHeights the required heights that the archive's block files lack
     */
    void reportConversion(LongRanges lackingHeights) {
        LongRanges unconvertedHeights = convertibleHeights.intersect(lackingHeights);
        String state;
        if (unconvertedHeights.isEmpty()) {
            state = "Converted the segments of format 1";
        } else if (unconvertedHeights.intersect(getFormat1Heights()).isEmpty()) {
            state = "Waiting for peers to supply damaged or missing blocks of the segments of format 1";
        } else {
            state = "Converting the segments of format 1";
        }
        if (!convertibleHeights.isEmpty() && !state.equals(conversionState)) {
            conversionState = state;
            LOGGER.info(
                    "{} in archive_directory={}; remainingBlockCount={}",
                    state,
                    archivedSegments.getDisk(),
                    unconvertedHeights.countValues());
        }
    }

    private LongRanges getFormat1Heights() {
        return archivedHeights.unite(releasedHeights);
    }

    /** The blocks that retention could destroy, including unreadable ones. */
    LongRanges getDataHeights() {
        return data.getTiers().getCoverage().heights().unite(releasedHeights);
    }

    /** The data directory's blocks come first, because retention waits for them. */
    @Override
    public long chooseHeight(LongRanges candidateHeights) {
        return Math.max(candidateHeights.intersect(getDataHeights()).getFirst(), candidateHeights.getFirst());
    }

    @Override
    public @Nullable BlockContent readBlock(long height, BlockReader<BlockContent> reader) {
        if (data.getTiers().getHeights().contains(height)) {
            return data.readContent(height, reader);
        }
        boolean isArchived = archivedHeights.contains(height);
        try {
            return (isArchived ? archivedSegments : dataSegments).readBlock(height, reader);
        } catch (DamageException exception) {
            LOGGER.warn("Cannot convert the block at height={} from format 1: {}", height, exception.getMessage());
            if (isArchived) {
                archivedHeights = archivedHeights.subtract(LongRanges.of(height));
            } else {
                releasedHeights = releasedHeights.subtract(LongRanges.of(height));
            }
            return null;
        } catch (IOException error) {
            if (unreadableHeights.isEmpty()) {
                LOGGER.warn("Cannot read height={} of format 1, and will retry: {}", height, error.toString());
            }
            unreadableHeights = unreadableHeights.unite(LongRanges.of(height));
            retryMillis = context.nowMillis + RETRY_DELAY_MILLIS;
            return null;
        }
    }
}
