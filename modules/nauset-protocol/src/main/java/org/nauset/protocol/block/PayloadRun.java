package org.nauset.protocol.block;

import java.util.Objects;
import org.nauset.protocol.encoding.ByteWriter;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.envelope.Attributes;
import org.nauset.protocol.envelope.Envelope;

/** The entries of consecutive instructions or cancellations of one envelope, none of which is expired or undeliverable. */
public final class PayloadRun extends EntryRun {
    private final Envelope envelope;
    private final int firstPayloadIndex;
    private final int entryCount;
    private final int payloadBytes;
    private final int contentBytes;

    /** @param clientId equals the envelope's; runs can share one object */
    public PayloadRun(
            long position,
            int memberIndex,
            Digest clientId,
            long ordinal,
            Envelope envelope,
            int firstPayloadIndex,
            int entryCount) {
        super(
                envelope.getFormat(),
                position,
                envelope.getKind(),
                memberIndex,
                clientId,
                ordinal,
                envelope.getFirstSequence() + firstPayloadIndex);
        if (entryCount < 1 || !kind.usesGatewaySequence()) {
            throw new IllegalArgumentException("a run cannot have entryCount=" + entryCount + " and kind=" + kind);
        }
        this.envelope = envelope;
        this.firstPayloadIndex = firstPayloadIndex;
        this.entryCount = entryCount;
        int totalPayloadBytes = 0;
        int totalItemBytes = 0;
        for (int index = firstPayloadIndex; index < firstPayloadIndex + entryCount; index++) {
            totalPayloadBytes += envelope.getPayloadBytes(index);
            totalItemBytes += envelope.getEntryAttributeBytes(index) - 1;
        }
        payloadBytes = totalPayloadBytes;
        contentBytes = totalPayloadBytes + totalItemBytes;
    }

    @Override
    public int getEntryCount() {
        return entryCount;
    }

    @Override
    public Entry getEntry(int index) {
        Objects.checkIndex(index, entryCount);
        return Entry.createCopy(
                position + index, memberIndex, clientId, ordinal + index, envelope, firstPayloadIndex + index);
    }

    @Override
    public Attributes getAttributes(int index) {
        return envelope.getEntryAttributes(firstPayloadIndex + Objects.checkIndex(index, entryCount));
    }

    @Override
    public byte[] getPayloadArray() {
        return envelope.getEncoded().getArray();
    }

    @Override
    public int getPayloadBytes() {
        return payloadBytes;
    }

    @Override
    public int getContentBytes() {
        return contentBytes;
    }

    @Override
    public boolean mayHaveRecipients() {
        return envelope.hasRecipients();
    }

    @Override
    public boolean hasSessionRequestDigest() {
        return !envelope.getSessionId().isNone();
    }

    @Override
    void writeLeaf(int index, ByteWriter writer) {
        EntryLeaf.writeIdentity(
                writer, format, position + index, kind, memberIndex, clientId, ordinal + index, sequence + index);
        envelope.writePayloadDigest(firstPayloadIndex + index, writer);
        EntryLeaf.writeAttributes(writer, format, getAttributes(index));
    }
}
