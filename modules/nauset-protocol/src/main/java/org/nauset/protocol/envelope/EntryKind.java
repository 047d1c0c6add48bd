package org.nauset.protocol.envelope;

import org.nauset.protocol.encoding.MalformedException;

/** The kind of an envelope, and of the entries that it becomes. */
public enum EntryKind {
    INSTRUCTION(0),
    /** Uses up a sequence number in place of its instruction. The payload is empty, a tag, or in an entry the expiry marker. */
    CANCELLATION(1),
    /** Signed by a member key. The payload is the encoded ClientIdentity of a gateway or reader. */
    ENROLMENT(2),
    /** Like an enrolment, and permanent. */
    REVOCATION(3);

    private static final EntryKind[] BY_CODE = values();

    private final int code;

    EntryKind(int code) {
        this.code = code;
    }

    public static EntryKind decode(int code) {
        return BY_CODE[(int) MalformedException.checkRange("kind", code, 0, BY_CODE.length - 1L)];
    }

    public int getCode() {
        return code;
    }

    /** True if a member key signs this kind, and it has no sequence number. */
    public boolean isRegistration() {
        return this == ENROLMENT || this == REVOCATION;
    }
}
