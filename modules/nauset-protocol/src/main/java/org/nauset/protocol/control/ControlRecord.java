package org.nauset.protocol.control;

import java.util.List;
import org.nauset.protocol.crypto.SigningKey;
import org.nauset.protocol.encoding.ByteReader;
import org.nauset.protocol.encoding.ByteWriter;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.encoding.Domain;
import org.nauset.protocol.encoding.MalformedException;
import org.nauset.protocol.encoding.SigningContext;
import org.nauset.protocol.genesis.EpochKeys;

/**
 * A statement about a change of the committee, and signatures of it. Encoding: marker (1 byte), type (1), the statement's
 * fields, signatures. No envelope starts with the marker. Decoding checks no signature; see {@link ChangeState}.
 */
public sealed interface ControlRecord permits StartRecord, CancelRecord, DealingRecord, ReadyRecord {
    int MARKER = 0xC0;

    /** The {@link ChangeState#counter} at which this record applies. */
    long counter();

    Signatures signatures();

    ControlRecord withSignatures(Signatures newSignatures);

    /** Writes the type and every field except the signatures. */
    void writeStatement(ByteWriter writer);

    /** True if a frame of a unit's payload claims to be a record. */
    static boolean isRecordFrame(Bytes frame) {
        return !frame.isEmpty() && frame.getArray()[frame.getOffset()] == (byte) MARKER;
    }

    /** @throws MalformedException if frame is not exactly one record */
    static ControlRecord decode(Bytes frame) {
        return ByteReader.decode(frame, ControlRecord::read);
    }

    static ControlRecord read(ByteReader reader) {
        MalformedException.checkRange("recordMarker", reader.readUnsignedByte(), MARKER, MARKER);
        int type = reader.readUnsignedByte();
        return switch (type) {
            case StartRecord.TYPE -> new StartRecord(Proposal.read(reader), Signatures.read(reader));
            case CancelRecord.TYPE -> new CancelRecord(reader.readCounter("counter"), Signatures.read(reader));
            case DealingRecord.TYPE ->
                new DealingRecord(
                        reader.readCounter("counter"),
                        reader.readDigest(),
                        reader.readUnsignedShort(),
                        reader.readDigest(),
                        Signatures.read(reader));
            case ReadyRecord.TYPE ->
                new ReadyRecord(
                        reader.readCounter("counter"),
                        reader.readDigest(),
                        EpochKeys.read(reader),
                        Signatures.read(reader));
            default -> throw new MalformedException("recordType=" + type + " is unknown");
        };
    }

    /** The batch digest of a block that accepts records, in this order. Without records it is unitsDigest. */
    static Digest extendBatchDigest(Digest unitsDigest, List<? extends ControlRecord> records) {
        Digest digest = unitsDigest;
        for (ControlRecord record : records) {
            digest = record.computeBatchDigest(record.computeBatchPrefix(digest));
        }
        return digest;
    }

    /** Covers the signatures, so that a proof of the statement can omit them. */
    default Digest computeBatchPrefix(Digest previousBatchDigest) {
        ByteWriter writer = new ByteWriter().writeDigest(previousBatchDigest);
        signatures().write(writer);
        return Digest.compute(Domain.CONTROL_SIGNATURES, writer.toBytes());
    }

    /** The batch digest of a block whose last record has this statement. */
    default Digest computeBatchDigest(Digest batchPrefix) {
        return Digest.compute(
                Domain.CONTROL_BATCH,
                new ByteWriter()
                        .writeDigest(batchPrefix)
                        .writeDigest(computeStatementDigest())
                        .toBytes());
    }

    /** For a {@link StartRecord}, this is the proposal digest. */
    default Digest computeStatementDigest() {
        ByteWriter writer = new ByteWriter();
        writeStatement(writer);
        return Digest.compute(Domain.CONTROL_RECORD, writer.toBytes());
    }

    /** @param context that of the epoch that orders the record */
    default byte[] createSignedMessage(SigningContext context) {
        return createSignedMessage(context, computeStatementDigest());
    }

    static byte[] createSignedMessage(SigningContext context, Digest statementDigest) {
        return context.createMessage(Domain.CONTROL_RECORD, statementDigest.toBytes());
    }

    /** @param key the current member key for a start or cancel record, and otherwise the next validator key */
    default Bytes computeSignature(SigningContext context, SigningKey key) {
        return Bytes.wrap(key.sign(createSignedMessage(context)));
    }

    /** Returns a copy that also has the result of {@link #computeSignature}. */
    default ControlRecord addSignature(SigningContext context, int memberIndex, SigningKey key) {
        return withSignatures(signatures().addSignature(memberIndex, computeSignature(context, key)));
    }

    default void write(ByteWriter writer) {
        writeStatement(writer.writeUnsignedByte(MARKER));
        signatures().write(writer);
    }

    default Bytes encode() {
        ByteWriter writer = new ByteWriter();
        write(writer);
        return writer.toBytes();
    }
}
