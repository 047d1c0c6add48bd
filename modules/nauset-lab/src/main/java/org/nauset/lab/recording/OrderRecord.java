package org.nauset.lab.recording;

import java.nio.file.Path;
import java.util.HashSet;
import java.util.Set;
import org.nauset.client.reader.EntryBlock;
import org.nauset.protocol.block.Entry;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.genesis.Genesis;

/**
 * What one validator serves, or one settlement reader receives: every checkpoint, the entries of the sampled gateways,
 * and every entry of one block in stride. Validators take different whole blocks, so stride validators cover the order.
 * Thread-safe.
 */
public final class OrderRecord implements AutoCloseable {
    private final RecordFile file;
    private final int sourceIndex;
    private final int stride;
    private final Set<Digest> sampledClientIds = new HashSet<>();

    public static OrderRecord createForValidator(Path directory, int validatorIndex, Genesis genesis, int stride) {
        return new OrderRecord(directory, "order", validatorIndex, genesis, stride);
    }

    public static OrderRecord createForReader(Path directory, int readerIndex, Genesis genesis, int stride) {
        return new OrderRecord(directory, "reader", readerIndex, genesis, stride);
    }

    private OrderRecord(Path directory, String recordType, int sourceIndex, Genesis genesis, int stride) {
        this.sourceIndex = sourceIndex;
        this.stride = stride;
        for (int i = 0; i < genesis.initialClients().size(); i++) {
            if (RecordFile.isSampled(i, stride)) {
                sampledClientIds.add(genesis.initialClients().get(i).computeId());
            }
        }
        file = new RecordFile(directory, recordType + "-" + sourceIndex, genesis);
        file.writeLine(recordType, stride, sourceIndex);
    }

    /** A reader writes its time before each block, and when it stops. */
    public void writeTime(long timeMicros) {
        file.writeLine("time", timeMicros);
    }

    /** Blocks may arrive in any order. */
    public synchronized void writeBlock(EntryBlock block) {
        boolean isWhole = block.checkpoint().header().height() % stride == sourceIndex % stride;
        file.writeLine("block", block.checkpoint().encode());
        for (Entry entry : block.entries()) {
            if (isWhole || sampledClientIds.contains(entry.clientId())) {
                file.writeLine(
                        "entry",
                        entry.position(),
                        entry.kind(),
                        entry.memberIndex(),
                        entry.clientId().toBytes(),
                        entry.ordinal(),
                        entry.sequence(),
                        entry.payload(),
                        RecordFile.encodeAttributes(entry.format(), entry.attributes()));
            }
        }
    }

    @Override
    public void close() {
        file.close();
    }
}
