package org.nauset.protocol.api;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.DiscardUnknownFieldsParser;
import com.google.protobuf.Message;
import com.google.protobuf.WireFormat;
import java.io.IOException;
import java.io.InputStream;
import org.nauset.protocol.encoding.MalformedException;

/**
 * Parses an untrusted protobuf message. A field of two bytes can take a hundred on the heap, so a limit on the size does not
 * bound the cost. The fields are therefore counted first, without allocation.
 */
public final class MessageParser {
    private MessageParser() {}

    /**
     * Returns a message of the prototype's type, without unknown fields.
     *
     * @param stream one message, whose size the transport has limited
     * @param maxFieldCount includes unknown and nested fields, and each byte of a packed field
     * @throws MalformedException if the message is undecodable or has more fields
     */
    @SuppressWarnings("unchecked") // A message's parser returns that message's type.
    public static <T extends Message> T parseMessage(T prototype, InputStream stream, int maxFieldCount) {
        try {
            byte[] encoded = stream.readAllBytes();
            countFields(CodedInputStream.newInstance(encoded), prototype.getDescriptorForType(), 0, maxFieldCount);
            return (T) DiscardUnknownFieldsParser.wrap(prototype.getParserForType())
                    .parseFrom(encoded);
        } catch (IOException exception) {
            throw new MalformedException("the message is undecodable: " + exception.getMessage());
        }
    }

    /** Returns previousCount plus the fields up to the input's limit. No message of the API contains its own type. */
    private static long countFields(CodedInputStream input, Descriptor type, long previousCount, int maxFieldCount)
            throws IOException {
        long fieldCount = previousCount;
        for (int tag = input.readTag(); tag != 0; tag = input.readTag()) {
            int wireType = WireFormat.getTagWireType(tag);
            if (wireType == WireFormat.WIRETYPE_START_GROUP || wireType == WireFormat.WIRETYPE_END_GROUP) {
                throw new MalformedException("the message contains a group, which proto3 does not have");
            }
            FieldDescriptor field = type.findFieldByNumber(WireFormat.getTagFieldNumber(tag));
            fieldCount++;
            if (field == null || wireType != WireFormat.WIRETYPE_LENGTH_DELIMITED) {
                input.skipField(tag);
            } else if (field.getType() == FieldDescriptor.Type.MESSAGE) {
                int outerLimit = input.pushLimit(input.readRawVarint32());
                fieldCount = countFields(input, field.getMessageType(), fieldCount, maxFieldCount);
                input.popLimit(outerLimit);
            } else {
                int sizeBytes = input.readRawVarint32();
                input.skipRawBytes(sizeBytes);
                fieldCount += field.isPackable() ? sizeBytes : 0;
            }
            MalformedException.checkRange("fieldCount", fieldCount, 0, maxFieldCount);
        }
        return fieldCount;
    }
}
