package org.nauset.admin.audit;

import com.google.common.base.Suppliers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.nauset.admin.CommandException;
import org.nauset.admin.validator.StoredEpochs;
import org.nauset.consensus.collection.LongRanges;
import org.nauset.consensus.crypto.ClusterContext;
import org.nauset.consensus.port.SafetyRecordKeys;
import org.nauset.protocol.block.BlockHeader;
import org.nauset.protocol.block.CertifiedBlock;
import org.nauset.protocol.control.ReadyRecord;
import org.nauset.protocol.encoding.ByteReader;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.encoding.MalformedException;
import org.nauset.protocol.epoch.EpochChain;
import org.nauset.protocol.genesis.Genesis;
import org.nauset.protocol.unit.ForkProof;
import org.nauset.storage.LogReader;
import org.nauset.storage.ObjectStoreOutageException;
import org.nauset.storage.StorageException;
import org.nauset.validator.config.ObjectStorages;

/** The data directory of one validator, its archive directory, or both. */
public final class DirectorySource implements ValidatorSource {
    public sealed interface BlockResult {
        long height();
    }

    record ValidBlock(long height, BlockHeader header, boolean endsEpoch) implements BlockResult {}

    record InvalidBlock(long height, String reason) implements BlockResult {}

    /** Each task holds one block, about 50 MB of heap at the genesis limits. */
    private static final int PARALLELISM = Math.min(32, Runtime.getRuntime().availableProcessors());

    private final ClusterContext cluster;
    private final List<Path> directories;

    /** Opened at its first use, so that an unreadable directory fails only as a source. */
    private final Supplier<LogReader> reader;

    public DirectorySource(ClusterContext cluster, List<Path> directories) {
        this.cluster = cluster;
        this.directories = directories;
        reader = Suppliers.memoize(() -> ObjectStorages.openReader(cluster.getClusterGenesis(), directories));
    }

    @Override
    public String getName() {
        return directories.stream().map(Path::toString).collect(Collectors.joining(":"));
    }

    @Override
    public List<ForkProof> readForkProofs() {
        return new TreeMap<>(reader.get().getSafetyRecords())
                .entrySet().stream()
                        .filter(entry -> SafetyRecordKeys.isForkProof(entry.getKey()))
                        .map(entry -> ByteReader.decode(entry.getValue(), ForkProof::read))
                        .toList();
    }

    /** From keys/epochs in the default layout, if this user may read it. */
    @Override
    public EpochChain readEpochs() {
        Path keyDirectory = directories.getFirst().toAbsolutePath().normalize().resolveSibling("keys/epochs");
        Genesis genesis = cluster.getClusterGenesis();
        return Files.isReadable(keyDirectory)
                ? StoredEpochs.readKeyDirectory(keyDirectory, genesis)
                : EpochChain.create(genesis);
    }

    /** A gap fails the stream only at its end, because a later block may prove a conflict. */
    @Override
    public Stream<BlockHeader> readHeaders() {
        Stream<BlockHeader> headers = verifyBlocks(getFirstExpectedHeight())
                .filter(result -> result instanceof ValidBlock || !isRemoved(result.height()))
                .map(result -> switch (result) {
                    case ValidBlock block -> block.header();
                    case InvalidBlock block -> throw new MalformedException(block.reason());
                });
        return Stream.concat(headers, Stream.of(reader.get()).<BlockHeader>mapMulti((source, _) -> checkGaps(source)));
    }

    /** The heights before the first stored one count as pruned. */
    private void checkGaps(LogReader source) {
        LongRanges heights = source.readStoredHeights().intersect(LongRanges.from(getFirstExpectedHeight()));
        LongRanges gaps = LongRanges.of(
                        heights.isEmpty() ? getFirstExpectedHeight() : heights.getFirst(), getLastHeight())
                .subtract(heights);
        if (!gaps.isEmpty() && !isRemoved(gaps.getLast())) {
            throw new CommandException("the blocks at heights=" + gaps + " are not stored");
        }
    }

    public long getFirstExpectedHeight() {
        return reader.get().getFirstExpectedHeight();
    }

    public long getLastHeight() {
        return reader.get().readLastExpectedHeight();
    }

    /** True if the running validator's retention has removed height, and no archive is among the directories. */
    public boolean isRemoved(long height) {
        return reader.get().isRemoved(height);
    }

    /** Checks the blocks from firstHeight on in parallel, and returns the results in ascending order of height. */
    public Stream<BlockResult> verifyBlocks(long firstHeight) {
        return reader.get()
                .readStoredHeights()
                .intersect(LongRanges.from(firstHeight))
                .streamValues()
                .boxed()
                .gather(Gatherers.mapConcurrent(PARALLELISM, this::verifyBlock));
    }

    public long findPosition(Digest gatewayId, long sequence) {
        Long position = reader.get().findPositionBySequence(gatewayId, sequence);
        if (position == null) {
            throw new CommandException("%s: no stored entry has gateway=%s and sequence=%s"
                    .formatted(getName(), gatewayId.toHex(), sequence));
        }
        return position;
    }

    /** The block that holds position, verified against the genesis. */
    public CertifiedBlock findVerifiedBlock(long position) {
        CertifiedBlock block = reader.get().findBlock(position);
        if (block == null) {
            throw new CommandException(getName() + ": no stored entry has position=" + position);
        }
        block.checkpoint().verifySignature(cluster.getSigningContext(), cluster.getCheckpointKey());
        return block;
    }

    private BlockResult verifyBlock(long height) {
        try {
            CertifiedBlock block = reader.get().readBlock(height);
            if (block == null) {
                return new InvalidBlock(height, "its file is missing or empty");
            }
            block.checkpoint().verifySignature(cluster.getSigningContext(), cluster.getCheckpointKey());
            return new ValidBlock(
                    height, block.getHeader(), block.records().stream().anyMatch(ReadyRecord.class::isInstance));
        } catch (ObjectStoreOutageException outage) {
            throw new CommandException(
                    "the blocks from height=" + height + " on are unchecked: " + outage.getMessage(), outage);
        } catch (StorageException | MalformedException e) {
            return new InvalidBlock(height, String.valueOf(e.getMessage()));
        }
    }
}
