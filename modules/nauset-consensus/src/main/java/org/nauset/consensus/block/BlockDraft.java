package org.nauset.consensus.block;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.nauset.consensus.dag.AdmittedUnit;
import org.nauset.consensus.ledger.InboxState;
import org.nauset.consensus.port.EnvelopeOutcome;
import org.nauset.consensus.port.ValidatorStore;
import org.nauset.protocol.block.Batch;
import org.nauset.protocol.block.BatchUnit;
import org.nauset.protocol.block.BlockHeader;
import org.nauset.protocol.block.BlockInboxes;
import org.nauset.protocol.block.CertifiedBlock;
import org.nauset.protocol.block.Checkpoint;
import org.nauset.protocol.block.EntryList;
import org.nauset.protocol.block.EntryRun;
import org.nauset.protocol.block.MerkleTree;
import org.nauset.protocol.block.Snapshot;
import org.nauset.protocol.control.ControlRecord;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.encoding.WireFormat;
import org.nauset.protocol.unit.UnitReference;

/** A decided batch on its way to a header: executed on the consensus thread, then hashed on a worker. */
final class BlockDraft {
    record PayloadKey(int creator, Digest payloadDigest) {
        PayloadKey(AdmittedUnit unit) {
            this(unit.getHeader().creator(), unit.getHeader().payloadDigest());
        }
    }

    /** The parts of the header that cost time to compute. */
    record Digests(
            EntryList entries,
            MerkleTree tree,
            long payloadBytes,
            Digest batchDigest,
            Digest snapshotDigest,
            BlockInboxes inboxes,
            Digest inboxRoot) {}

    final long height;
    final List<BatchUnit> batch;
    final long timestampMillis;

    /** The units of the batch that have envelopes and are within the {@link BatchLimit}. */
    final List<AdmittedUnit> executedUnits = new ArrayList<>();
    /** The first executed unit with each payload. Variants of a fork that repeat the payload use its verdicts. */
    final Map<PayloadKey, AdmittedUnit> checkedUnitsByPayload = new LinkedHashMap<>();

    /** The control records that have yet to be executed. */
    final Deque<RecordExecutor.Candidate> recordCandidates = new ArrayDeque<>();

    final List<ControlRecord> records = new ArrayList<>();
    private final List<EntryRun> runs = new ArrayList<>();
    final List<ValidatorStore.EntrySource> sources = new ArrayList<>();
    /** For each own unit in the batch, one outcome per envelope. */
    final Map<UnitReference, List<EnvelopeOutcome>> ownOutcomes = new HashMap<>();

    private int entryCount;

    /** The payload bytes of the units in sources, which the entries keep in memory. */
    long sourceBytes;
    /** True if an entry is no copy of an instruction in sources, so that the block must be stored whole. */
    boolean hasGeneratedEntries;

    /** The state after this block; empty at heights without a snapshot. */
    Bytes snapshotState = Bytes.EMPTY;

    /** The state after this block; null in a protocol version without inboxes. */
    @Nullable
    InboxState inboxState;

    @Nullable
    Digests digests;

    BlockDraft(long height, List<BatchUnit> batch, long timestampMillis) {
        this.height = height;
        this.batch = batch;
        this.timestampMillis = timestampMillis;
    }

    void addEntries(EntryRun run) {
        runs.add(run);
        entryCount += run.getEntryCount();
    }

    int getEntryCount() {
        return entryCount;
    }

    Digests computeDigests() {
        EntryList entries = new EntryList(runs);
        MerkleTree tree = new MerkleTree(entries);
        BlockInboxes inboxes =
                inboxState == null ? BlockInboxes.NONE : BlockInboxes.compute(inboxState.lengths(), entries, tree);
        return new Digests(
                entries,
                tree,
                runs.stream().mapToLong(EntryRun::getContentBytes).sum(),
                new Batch(batch, records).computeDigest(),
                snapshotState.isEmpty() ? Digest.ZERO : Snapshot.computeStateDigest(snapshotState),
                inboxes,
                inboxes.computeRoot());
    }

    BlockHeader createHeader(Digest previousDigest, long firstPosition) {
        Digests computed = Objects.requireNonNull(digests);
        return new BlockHeader(
                inboxState == null ? WireFormat.V1 : WireFormat.V4,
                height,
                previousDigest,
                firstPosition,
                entryCount,
                computed.payloadBytes(),
                computed.tree().getRoot(),
                computed.batchDigest(),
                timestampMillis,
                computed.snapshotDigest(),
                snapshotState.getLength(),
                computed.inboxRoot(),
                inboxState == null ? Digest.ZERO : inboxState.directoryDigest());
    }

    CertifiedBlock createBlock(Checkpoint checkpoint) {
        Digests computed = Objects.requireNonNull(digests);
        return new CertifiedBlock(
                checkpoint, batch, List.copyOf(records), computed.entries(), computed.tree(), computed.inboxes());
    }
}
