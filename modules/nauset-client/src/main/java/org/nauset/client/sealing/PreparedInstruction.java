package org.nauset.client.sealing;

import org.nauset.protocol.encoding.ByteReader;
import org.nauset.protocol.encoding.ByteWriter;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.encoding.MalformedException;
import org.nauset.protocol.envelope.Attributes;
import org.nauset.protocol.envelope.EntryKind;

/**
 * An instruction as validators see it. Sealing again gives other bytes, which would conflict with the first ones, so an
 * application that resends a sequence number saves this and not the plaintext.
 *
 * @param gatewayId the only gateway that may submit it, because the parties find it invalid under any other
 * @param attributes the request digest, deadline, recipients and directory version, where it has them
 * @param payload ciphertext if the instruction is sealed. A gateway does not copy it.
 */
public record PreparedInstruction(Digest gatewayId, Attributes attributes, Bytes payload) {
    public PreparedInstruction {
        MalformedException.checkRange(
                "requestDigestBytes",
                attributes.getRequestDigest().getLength(),
                0,
                Attributes.PLAIN_REQUEST_DIGEST_BYTES);
    }

    /** Copies the payload, and does not check that the recipients are members. */
    public static PreparedInstruction createUnsealed(Digest gatewayId, Instruction instruction) {
        if (instruction.isSealed()) {
            throw new IllegalArgumentException("a sealed instruction needs Gateway.sealInstruction");
        }
        Attributes attributes = Attributes.NONE.withDeadlineMillis(instruction.getDeadlineMillis());
        return new PreparedInstruction(
                gatewayId,
                instruction.recipients().isEmpty() ? attributes : attributes.withRecipients(instruction.recipients()),
                Bytes.wrap(instruction.payload().toByteArray()));
    }

    /** @throws MalformedException unless encoded is a result of {@link #encode} */
    public static PreparedInstruction decode(Bytes encoded) {
        return ByteReader.decode(
                Bytes.wrap(encoded.toByteArray()),
                reader -> new PreparedInstruction(
                        reader.readDigest(),
                        Attributes.readForEnvelope(reader, EntryKind.INSTRUCTION),
                        reader.readBytes()));
    }

    /** Whether bytes start like a result of {@link #encode} for that gateway, and decode. */
    public static boolean isEncoding(Digest gatewayId, Bytes bytes) {
        try {
            return bytes.getLength() > Digest.SIZE_BYTES
                    && bytes.slice(0, Digest.SIZE_BYTES).equals(gatewayId.toBytes())
                    && decode(bytes).gatewayId().equals(gatewayId);
        } catch (MalformedException exception) {
            return false;
        }
    }

    /** Later releases decode the result too. */
    public Bytes encode() {
        return new ByteWriter()
                .writeDigest(gatewayId)
                .writeFixedBytes(attributes.getEncoded())
                .writeBytes(payload)
                .toBytes();
    }
}
