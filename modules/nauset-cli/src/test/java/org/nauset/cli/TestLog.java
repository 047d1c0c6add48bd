package org.nauset.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import org.nauset.consensus.collection.LongRanges;
import org.nauset.consensus.port.SafetyRecordKeys;
import org.nauset.protocol.block.BatchUnit;
import org.nauset.protocol.block.BlockHeader;
import org.nauset.protocol.block.CertifiedBlock;
import org.nauset.protocol.block.Checkpoint;
import org.nauset.protocol.block.Entry;
import org.nauset.protocol.block.MerkleTree;
import org.nauset.protocol.crypto.BlsKeys;
import org.nauset.protocol.crypto.Ed25519Keys;
import org.nauset.protocol.crypto.SigningKey;
import org.nauset.protocol.encoding.ByteWriter;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.encoding.SigningContext;
import org.nauset.protocol.envelope.EntryKind;
import org.nauset.protocol.genesis.DealtCluster;
import org.nauset.protocol.genesis.Genesis;
import org.nauset.protocol.unit.ForkProof;
import org.nauset.protocol.unit.SignedHeader;
import org.nauset.protocol.unit.UnitHeader;
import org.nauset.storage.LogStore;
import org.nauset.storage.ManualExecutors;
import org.nauset.storage.StoreSettings;
import org.nauset.storage.disk.LocalDisk;
import org.nauset.storage.file.FileBuilder;
import org.nauset.storage.file.FileKind;
import org.nauset.storage.file.RecordType;
import org.nauset.storage.file.StoreFiles;
import org.nauset.storage.log.BlockRecords;

/** Writes logs of a cluster whose checkpoint key is known, so that a test can certify any block. */
final class TestLog {
    static final DealtCluster CLUSTER = DealtCluster.dealLocalCluster(4, 1, new Random(1));
    private static final SigningKey CHECKPOINT_KEY =
            BlsKeys.createSigningKey(Bytes.parseHex("01".repeat(32)).toByteArray());
    static final Genesis GENESIS = new Genesis(
            1,
            true,
            CLUSTER.genesis().parameters(),
            CLUSTER.genesis().members(),
            CLUSTER.genesis().beaconPublicKey(),
            Bytes.wrap(CHECKPOINT_KEY.getPublicKey()),
            List.of());
    private static final SigningContext CONTEXT = GENESIS.computeSigningContext();

    private TestLog() {}

    /** Extends prefix to blockCount blocks. The block at height h has h mod 3 entries, all with payload. */
    static List<CertifiedBlock> extendChain(List<CertifiedBlock> prefix, int blockCount, Bytes payload) {
        return extendChain(prefix, blockCount, payload, 0);
    }

    static List<CertifiedBlock> extendChain(
            List<CertifiedBlock> prefix, int blockCount, Bytes payload, int memberIndex) {
        return extendChain(prefix, blockCount, payload, memberIndex, 3);
    }

    static List<CertifiedBlock> appendEmptyBlocks(List<CertifiedBlock> prefix, int blockCount) {
        return extendChain(prefix, blockCount, Bytes.EMPTY, 0, 1);
    }

    private static List<CertifiedBlock> extendChain(
            List<CertifiedBlock> prefix, int blockCount, Bytes payload, int memberIndex, int entryCountPeriod) {
        List<CertifiedBlock> blocks = new ArrayList<>(prefix);
        while (blocks.size() < blockCount) {
            long height = blocks.size() + 1L;
            long firstPosition =
                    blocks.isEmpty() ? 0 : blocks.getLast().getHeader().getEndPosition();
            List<Entry> entries = new ArrayList<>();
            for (long position = firstPosition; position < firstPosition + height % entryCountPeriod; position++) {
                entries.add(new Entry(
                        position, EntryKind.INSTRUCTION, memberIndex, Digest.ZERO, position, position, payload));
            }
            MerkleTree tree = new MerkleTree(entries);
            BlockHeader header = new BlockHeader(
                    height,
                    blocks.isEmpty()
                            ? CONTEXT.clusterId()
                            : blocks.getLast().getHeader().computeDigest(),
                    firstPosition,
                    entries.size(),
                    (long) entries.size() * payload.getLength(),
                    tree.getRoot(),
                    BatchUnit.computeBatchDigest(List.of()),
                    height,
                    Digest.ZERO,
                    0);
            Bytes signature =
                    Bytes.wrap(CHECKPOINT_KEY.sign(Checkpoint.createMessage(CONTEXT, header.computeDigest())));
            blocks.add(new CertifiedBlock(new Checkpoint(header, signature), List.of(), entries, tree));
        }
        return blocks;
    }

    static Path writeBlocks(Path directory, List<CertifiedBlock> blocks) {
        return updateLog(directory, GENESIS, store -> blocks.forEach(store::appendFetchedBlock));
    }

    /** Writes a sealed block file without an index, and returns directory. */
    static Path writeBlockFile(Path directory, long number, List<CertifiedBlock> blocks) throws IOException {
        StoreFiles files = StoreFiles.createForBlockFiles(
                new LocalDisk(Files.createDirectories(directory)), StoreSettings.createDefaults(GENESIS, 0));
        FileBuilder builder = files.createBuilder(FileKind.BLOCKS, number);
        for (CertifiedBlock block : blocks) {
            builder.addRecord(
                    RecordType.WHOLE_BLOCK,
                    writer -> BlockRecords.writeWholeBlock(new BlockRecords.BlockContent(block), writer));
        }
        LongRanges heights = LongRanges.ofValues(blocks.stream().mapToLong(CertifiedBlock::getHeight));
        builder.addRecord(RecordType.SEAL, files.getFileHeights(number).subtract(heights)::write);
        files.publishFile(builder);
        return directory;
    }

    /** Stores two headers of forkerIndex at round 7, signed with validatorSeed, in the log of validator 0. */
    static Path writeForkProof(Path directory, Genesis genesis, int forkerIndex, byte[] validatorSeed) {
        return writeForkProof(directory, genesis, 0, forkerIndex, Ed25519Keys.createSigningKey(validatorSeed));
    }

    static Path writeForkProof(Path directory, Genesis genesis, int epoch, int forkerIndex, SigningKey validatorKey) {
        SigningContext context =
                new SigningContext(genesis.computeSigningContext().clusterId(), epoch);
        List<SignedHeader> headers = new ArrayList<>();
        for (long timestampMillis : List.of(1L, 2L)) {
            UnitHeader header = new UnitHeader(
                    forkerIndex,
                    7,
                    timestampMillis,
                    new BitSet(),
                    Digest.ZERO,
                    List.of(),
                    Digest.ZERO,
                    Bytes.wrap(new byte[Checkpoint.SIGNATURE_BYTES]));
            headers.add(SignedHeader.sign(context, validatorKey, header));
        }
        ByteWriter writer = new ByteWriter();
        new ForkProof(headers.get(0), headers.get(1)).write(writer);
        return updateLog(
                directory,
                genesis,
                store -> store.putSafetyRecord(
                        SafetyRecordKeys.createStoredKey(epoch, "fork/" + forkerIndex), writer.toBytes()));
    }

    private static Path updateLog(Path directory, Genesis genesis, Consumer<LogStore> update) {
        try (LogStore store = LogStore.open(
                new LocalDisk(directory),
                StoreSettings.createDefaults(genesis, 0),
                new ManualExecutors().createStoreExecutors())) {
            update.accept(store);
        }
        return directory;
    }
}
