package org.nauset.consensus.block;

import org.nauset.consensus.crypto.ClusterContext;
import org.nauset.consensus.ledger.Ledger;
import org.nauset.consensus.ordering.OrderingHistory;
import org.nauset.protocol.block.CertifiedBlock;
import org.nauset.protocol.block.EntryList;
import org.nauset.protocol.block.Snapshot;
import org.nauset.protocol.control.ChangeState;
import org.nauset.protocol.control.ControlRecord;
import org.nauset.protocol.control.Epoch;
import org.nauset.protocol.encoding.ByteReader;
import org.nauset.protocol.encoding.ByteWriter;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.MalformedException;
import org.nauset.protocol.encoding.WireFormat;

/**
 * The state that every validator has after a block, and its snapshot encoding. Format 1 holds the ordering history and the
 * ledger. From the first control record on, format 2 puts the epoch and its change before them. The snapshot of an epoch's
 * last block belongs to the next epoch, and omits that epoch's empty history. A block of protocol version 4 has format 3,
 * which adds sessions, inboxes and the key directory to format 2. The block that activates version 4 still has format 2,
 * because it follows the rules of its own epoch.
 */
public final class ReplicatedState {
    private static final int INITIAL_FORMAT_VERSION = 1;
    private static final int EPOCH_FORMAT_VERSION = 2;
    private static final int SESSION_FORMAT_VERSION = 3;

    private final Epoch epoch;
    private final OrderingHistory history;
    private final Ledger ledger;
    private ChangeState change = ChangeState.INITIAL;

    /** The fields of a snapshot that can be read without its committee. */
    public record SnapshotPrefix(int epoch, ChangeState change, boolean hasHistory, WireFormat ledgerFormat) {
        private static final SnapshotPrefix INITIAL = new SnapshotPrefix(0, ChangeState.INITIAL, true, WireFormat.V1);

        public static SnapshotPrefix decode(Snapshot snapshot) {
            return read(new ByteReader(snapshot.state()));
        }

        private static SnapshotPrefix read(ByteReader reader) {
            long version = MalformedException.checkRange(
                    "snapshotFormatVersion",
                    reader.readUnsignedShort(),
                    INITIAL_FORMAT_VERSION,
                    SESSION_FORMAT_VERSION);
            return version == INITIAL_FORMAT_VERSION
                    ? INITIAL
                    : new SnapshotPrefix(
                            reader.readCount("epoch", Integer.MAX_VALUE),
                            ChangeState.read(reader),
                            reader.readBoolean(),
                            version == EPOCH_FORMAT_VERSION ? WireFormat.V1 : WireFormat.V4);
        }

        private void write(ByteWriter writer) {
            if (equals(INITIAL)) {
                writer.writeUnsignedShort(INITIAL_FORMAT_VERSION);
            } else {
                int version = ledgerFormat == WireFormat.V1 ? EPOCH_FORMAT_VERSION : SESSION_FORMAT_VERSION;
                change.write(writer.writeUnsignedShort(version).writeInt(epoch));
                writer.writeBoolean(hasHistory);
            }
        }
    }

    public ReplicatedState(ClusterContext cluster) {
        this(cluster.getEpoch(), new Ledger(cluster));
    }

    /** @param ledger outlasts the epoch */
    public ReplicatedState(Epoch epoch, Ledger ledger) {
        this.epoch = epoch;
        this.ledger = ledger;
        history = new OrderingHistory(epoch);
    }

    public OrderingHistory getHistory() {
        return history;
    }

    public Ledger getLedger() {
        return ledger;
    }

    /** The state after the executed records. */
    public ChangeState getChange() {
        return change;
    }

    public void installSnapshot(Bytes state) {
        ByteReader reader = new ByteReader(state);
        SnapshotPrefix prefix = SnapshotPrefix.read(reader);
        MalformedException.checkRange("epoch", prefix.epoch(), epoch.getNumber(), epoch.getNumber());
        if (prefix.change().phase() == ChangeState.Phase.COMPLETE || (prefix.epoch() == 0 && !prefix.hasHistory())) {
            throw new MalformedException("no block leads to snapshotPrefix=" + prefix);
        }
        change = prefix.change();
        if (prefix.hasHistory()) {
            history.readSnapshot(reader);
        }
        ledger.readSnapshot(reader, prefix.ledgerFormat());
    }

    /** True once the record that ends the epoch has been executed. */
    boolean isEpochComplete() {
        return change.phase() == ChangeState.Phase.COMPLETE;
    }

    /** All parts must be at the same height, except for the history of a complete epoch. */
    Bytes encodeSnapshot() {
        ByteWriter writer = new ByteWriter(1 << 16);
        if (isEpochComplete()) {
            new SnapshotPrefix(epoch.getNumber() + 1, ChangeState.INITIAL, false, ledger.getFormat()).write(writer);
        } else {
            new SnapshotPrefix(epoch.getNumber(), change, true, ledger.getFormat()).write(writer);
            history.writeSnapshot(writer);
        }
        ledger.writeSnapshot(writer);
        return writer.toBytes();
    }

    void applyRecord(ControlRecord record) {
        change = change.applyRecord(record, epoch.committee());
    }

    void applyBlock(CertifiedBlock block) {
        history.appendBatch(block.batch());
        EntryList.listRuns(block.entries()).forEach(ledger::applyEntries);
        block.records().forEach(this::applyRecord);
    }
}
