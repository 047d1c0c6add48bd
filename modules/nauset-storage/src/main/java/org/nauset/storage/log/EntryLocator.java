package org.nauset.storage.log;

import java.io.IOException;
import org.nauset.protocol.block.Entry;
import org.nauset.protocol.encoding.ByteReader;
import org.nauset.protocol.encoding.ByteWriter;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.encoding.MalformedException;
import org.nauset.protocol.encoding.WireFormat;
import org.nauset.protocol.envelope.Attributes;
import org.nauset.protocol.envelope.EntryKind;
import org.nauset.protocol.envelope.Envelope;
import org.nauset.protocol.genesis.ProtocolParameters;
import org.nauset.storage.file.Varints;

/** Where the bytes of one instruction of protocol version 4 are stored. They are read without a checksum, so the caller must hash them. */
public sealed interface EntryLocator {
    /** In a whole block, the entry's encoding is contiguous. */
    record Whole(long location, int sizeBytes) implements EntryLocator {
        @Override
        public Entry readEntry(LogCursor cursor, long position) throws IOException {
            return ByteReader.decode(cursor.readBytes(location, sizeBytes), reader -> Entry.read(reader, position));
        }

        @Override
        public void write(ByteWriter writer, long previousLocation) {
            writer.writeBoolean(false);
            Varints.writeVarint(writer, location - previousLocation);
            Varints.writeVarint(writer, sizeBytes);
        }
    }

    /** In a built block, a unit holds the attributes with the payload at location, and the client ID at the start of their envelope. */
    record Built(long location, int sizeBytes, long envelopeLocation, int memberIndex, long ordinal, long sequence)
            implements EntryLocator {
        /** After the format, the kind and the ordered flag. */
        private static final int CLIENT_ID_OFFSET = 3;

        @Override
        public Entry readEntry(LogCursor cursor, long position) throws IOException {
            Digest clientId = Digest.decode(cursor.readBytes(envelopeLocation + CLIENT_ID_OFFSET, Digest.SIZE_BYTES));
            ByteReader reader = new ByteReader(cursor.readBytes(location, sizeBytes));
            Attributes attributes = Attributes.readForEnvelope(reader, EntryKind.INSTRUCTION);
            return new Entry(
                    WireFormat.V4,
                    position,
                    EntryKind.INSTRUCTION,
                    memberIndex,
                    clientId,
                    ordinal,
                    sequence,
                    reader.readBytes(),
                    attributes.withDeadlineMillis(Envelope.NO_DEADLINE));
        }

        @Override
        public void write(ByteWriter writer, long previousLocation) {
            writer.writeBoolean(true);
            Varints.writeVarint(writer, location - previousLocation);
            Varints.writeVarint(writer, sizeBytes);
            Varints.writeVarint(writer, location - envelopeLocation);
            Varints.writeVarint(writer, memberIndex);
            Varints.writeVarint(writer, ordinal);
            Varints.writeVarint(writer, ordinal - sequence);
        }
    }

    static EntryLocator read(ByteReader reader, long previousLocation) {
        boolean isBuilt = reader.readBoolean();
        long location = previousLocation + Varints.readVarint(reader);
        int sizeBytes = (int) MalformedException.checkRange(
                "sizeBytes", Varints.readVarint(reader), 1, ProtocolParameters.UNIT_BYTES_LIMIT);
        if (!isBuilt) {
            return new Whole(location, sizeBytes);
        }
        long envelopeLocation = location - Varints.readVarint(reader);
        int memberIndex = (int) Varints.readVarint(reader);
        long ordinal = Varints.readVarint(reader);
        return new Built(
                location, sizeBytes, envelopeLocation, memberIndex, ordinal, ordinal - Varints.readVarint(reader));
    }

    long location();

    Entry readEntry(LogCursor cursor, long position) throws IOException;

    void write(ByteWriter writer, long previousLocation);
}
