package org.nauset.protocol.envelope;

import org.nauset.protocol.encoding.ByteReader;
import org.nauset.protocol.encoding.MalformedException;
import org.nauset.protocol.encoding.WireFormat;

/** The kind of an envelope, and of the entries that it becomes. */
public enum EntryKind {
    INSTRUCTION(0),
    /** Uses up a sequence number in place of its instruction. The payload is empty, a tag, or in an entry the expiry marker. */
    CANCELLATION(1),
    /** Signed by a member key. The payload is the encoded ClientIdentity of a gateway or reader. */
    ENROLMENT(2),
    /** Like an enrolment, and permanent. */
    REVOCATION(3),
    /** Replaces the gateway's session. The payload is the new session's nonce. */
    OPEN_SESSION(4),
    /** Uses up the sequence number of an instruction that a recipient could not receive. No envelope has this kind. */
    UNDELIVERABLE(5),
    /** Signed by a member key. The payload is a {@link KeyPublication}. */
    ENCRYPTION_KEY(6);

    private static final EntryKind[] BY_CODE = values();

    private final int code;

    EntryKind(int code) {
        this.code = code;
    }

    public static EntryKind decode(int code) {
        return BY_CODE[(int) MalformedException.checkRange("kind", code, 0, BY_CODE.length - 1L)];
    }

    /** Accepts only the kinds that format has. */
    public static EntryKind read(ByteReader reader, WireFormat format) {
        EntryKind lastKind = format == WireFormat.V1 ? REVOCATION : ENCRYPTION_KEY;
        return BY_CODE[(int) MalformedException.checkRange("kind", reader.readUnsignedByte(), 0, lastKind.code)];
    }

    public int getCode() {
        return code;
    }

    public boolean isRegistration() {
        return this == ENROLMENT || this == REVOCATION;
    }

    public boolean isSignedByMember() {
        return isRegistration() || this == ENCRYPTION_KEY;
    }

    /** True if an entry of this kind makes one of a gateway's sequence numbers final. */
    public boolean usesGatewaySequence() {
        return this == INSTRUCTION || this == CANCELLATION || this == UNDELIVERABLE;
    }
}
