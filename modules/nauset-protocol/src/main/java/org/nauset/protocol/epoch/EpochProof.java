package org.nauset.protocol.epoch;

import java.util.List;
import org.nauset.protocol.block.BlockHeader;
import org.nauset.protocol.block.Checkpoint;
import org.nauset.protocol.control.ChangeState;
import org.nauset.protocol.control.ControlRecord;
import org.nauset.protocol.control.Epoch;
import org.nauset.protocol.control.Proposal;
import org.nauset.protocol.control.ReadyRecord;
import org.nauset.protocol.control.StartRecord;
import org.nauset.protocol.crypto.KeyDecoder;
import org.nauset.protocol.encoding.ByteReader;
import org.nauset.protocol.encoding.ByteWriter;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.encoding.MalformedException;
import org.nauset.protocol.genesis.EpochKeys;

/**
 * Proves an epoch to a party that knows the previous one. It needs the members' approvals as well as a checkpoint, so
 * threshold shares alone cannot install a committee.
 *
 * @param batchPrefix with the ready statement, the preimage of the checkpoint's batch digest
 * @param checkpoint of the previous epoch's last block
 */
public record EpochProof(StartRecord start, EpochKeys keys, Digest batchPrefix, Checkpoint checkpoint) {
    /**
     * @param unitsDigest the batch digest of the checkpoint's block without its records
     * @param records that block's accepted records, which end with the ready record
     */
    public static EpochProof create(
            StartRecord start, Digest unitsDigest, List<? extends ControlRecord> records, Checkpoint checkpoint) {
        int lastIndex = records.size() - 1;
        ReadyRecord ready = (ReadyRecord) records.get(lastIndex);
        Digest previousDigest = ControlRecord.extendBatchDigest(unitsDigest, records.subList(0, lastIndex));
        return new EpochProof(start, ready.keys(), ready.computeBatchPrefix(previousDigest), checkpoint);
    }

    public static EpochProof decode(Bytes encoded) {
        return ByteReader.decode(encoded, EpochProof::read);
    }

    public static EpochProof read(ByteReader reader) {
        return new EpochProof(
                StartRecord.read(reader), EpochKeys.read(reader), reader.readDigest(), Checkpoint.read(reader));
    }

    public void write(ByteWriter writer) {
        start.write(writer);
        keys.write(writer);
        checkpoint.write(writer.writeDigest(batchPrefix));
    }

    public Bytes encode() {
        ByteWriter writer = new ByteWriter();
        write(writer);
        return writer.toBytes();
    }

    /** The epoch that this proof starts. */
    public int getEpochNumber() {
        return start.proposal().committee().epoch();
    }

    /**
     * Returns the epoch after previous. Costs one pairing check and a quorum of Ed25519 checks.
     *
     * @throws MalformedException with the reason, if this proves nothing
     */
    public Epoch verifyProof(Epoch previous, KeyDecoder decoder) {
        start.proposal().checkSuccessor(previous.committee());
        BlockHeader header = checkpoint.header();
        MalformedException.checkRange("height", header.height(), previous.startHeight() + 1, ByteReader.MAX_COUNTER);
        if (!start.createReadyRecord(keys).computeBatchDigest(batchPrefix).equals(header.batchDigest())) {
            throw new MalformedException(
                    "the block at height=%s does not start this epoch=%s".formatted(header.height(), getEpochNumber()));
        }
        MalformedException.checkRange(
                "approvalCount",
                start.signatures().getCount(),
                previous.committee().getQuorumSize(),
                previous.committee().getValidatorCount());
        ChangeState.verifyApprovals(start, previous, decoder);
        checkpoint.verifySignature(
                previous.getClusterSigningContext(),
                decoder.decodeBlsKey(previous.keys().checkpointPublicKey().toByteArray()));
        if (!keys.checkpointPublicKey().equals(previous.keys().checkpointPublicKey())) {
            throw new MalformedException("epoch=" + getEpochNumber() + " has another checkpoint public key");
        }
        return createEpoch(previous.clusterId());
    }

    /** Checks nothing. */
    public Epoch createEpoch(Digest clusterId) {
        Proposal proposal = start.proposal();
        BlockHeader header = checkpoint.header();
        long timestampMillis =
                proposal.resetTimestampMillis() == 0 ? header.timestampMillis() : proposal.resetTimestampMillis();
        return new Epoch(clusterId, proposal.committee(), keys, header.height(), timestampMillis);
    }
}
