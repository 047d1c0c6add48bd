package org.nauset.protocol.envelope;

import org.nauset.protocol.encoding.MalformedException;

/** The items of {@link Attributes}, in the order of their encoding. */
enum AttributeType {
    REQUEST_DIGEST(1),
    DEADLINE(2),
    RECIPIENTS(3),
    ENCRYPTION(4),
    SESSION_START(5);

    private static final AttributeType[] BY_CODE = values();

    private final int code;

    AttributeType(int code) {
        this.code = code;
    }

    static AttributeType decode(int code, int previousCode) {
        return BY_CODE[
                (int) MalformedException.checkRange("attributeType", code, previousCode + 1L, BY_CODE.length) - 1];
    }

    int getCode() {
        return code;
    }

    int getFlag() {
        return 1 << code;
    }

    boolean isPermittedInEnvelope(EntryKind kind) {
        return switch (this) {
            case REQUEST_DIGEST -> kind.usesGatewaySequence();
            case DEADLINE, RECIPIENTS, ENCRYPTION -> kind == EntryKind.INSTRUCTION;
            case SESSION_START -> false;
        };
    }

    boolean isPermittedInEntry(EntryKind kind) {
        return switch (this) {
            case REQUEST_DIGEST, RECIPIENTS, ENCRYPTION -> isPermittedInEnvelope(kind);
            case DEADLINE -> false;
            case SESSION_START -> kind == EntryKind.OPEN_SESSION;
        };
    }
}
