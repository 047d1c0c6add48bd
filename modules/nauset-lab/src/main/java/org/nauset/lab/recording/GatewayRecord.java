package org.nauset.lab.recording;

import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import org.nauset.protocol.block.Checkpoint;
import org.nauset.protocol.block.EntryLeaf;
import org.nauset.protocol.block.Receipt;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.genesis.Genesis;

/** What the sampled gateways of one load shard sent and received, unchecked. Thread-safe. */
public final class GatewayRecord implements AutoCloseable {
    private final RecordFile file;
    private final int stride;
    /** One entry per block of the run. */
    private final Map<Checkpoint, Integer> checkpointIndexes = new HashMap<>();

    public GatewayRecord(Path directory, String shardName, Genesis genesis, int stride) {
        this.stride = stride;
        file = new RecordFile(directory, "gateways-" + shardName, genesis);
        file.writeLine("gateways", stride);
    }

    public boolean isSampled(int gatewayIndex) {
        return RecordFile.isSampled(gatewayIndex, stride);
    }

    /** Records the wall-clock time from which all other times count. */
    public void writeOrigin(long unixMillis) {
        file.writeLine("origin", unixMillis);
    }

    public void writeStart(long timeMicros, int gatewayIndex) {
        file.writeLine("start", timeMicros, gatewayIndex);
    }

    public void writeCrash(long timeMicros, int gatewayIndex) {
        file.writeLine("crash", timeMicros, gatewayIndex);
    }

    public void writeSubmission(long scheduledMicros, int gatewayIndex, long sequence, Bytes payload) {
        file.writeLine("submit", scheduledMicros, gatewayIndex, sequence, payload);
    }

    public void writeRefusal(long scheduledMicros, int gatewayIndex, String errorCode) {
        file.writeLine("refuse", scheduledMicros, gatewayIndex, errorCode);
    }

    public void writeReceipt(long timeMicros, int gatewayIndex, Receipt receipt) {
        EntryLeaf leaf = receipt.leaf();
        file.writeLine(
                "receipt",
                timeMicros,
                gatewayIndex,
                writeCheckpointOnce(receipt.checkpoint()),
                leaf.position(),
                leaf.kind(),
                leaf.memberIndex(),
                leaf.clientId().toBytes(),
                leaf.ordinal(),
                leaf.sequence(),
                leaf.payloadDigest().toBytes(),
                receipt.merklePath(),
                RecordFile.encodeAttributes(leaf.format(), leaf.attributes()));
    }

    /** Returns the index of the checkpoint's line among the checkpoint lines. */
    private synchronized int writeCheckpointOnce(Checkpoint checkpoint) {
        Integer index = checkpointIndexes.get(checkpoint);
        if (index == null) {
            index = checkpointIndexes.size();
            checkpointIndexes.put(checkpoint, index);
            file.writeLine("checkpoint", checkpoint.encode());
        }
        return index;
    }

    @Override
    public void close() {
        file.close();
    }
}
