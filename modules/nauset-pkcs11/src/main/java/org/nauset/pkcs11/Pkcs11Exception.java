package org.nauset.pkcs11;

import java.util.Map;

/** A call of the library has failed, or its result is unusable. */
final class Pkcs11Exception extends RuntimeException {
    static final long GENERAL_ERROR = 0x05;
    static final long ENCRYPTED_DATA_INVALID = 0x40;
    static final long PIN_INCORRECT = 0xA0;
    static final long USER_ALREADY_LOGGED_IN = 0x100;
    static final long ALREADY_INITIALIZED = 0x191;

    private static final long serialVersionUID = 1L;
    private static final Map<Long, String> NAMES = Map.ofEntries(
            Map.entry(0x03L, "SLOT_ID_INVALID"),
            Map.entry(GENERAL_ERROR, "GENERAL_ERROR"),
            Map.entry(0x06L, "FUNCTION_FAILED"),
            Map.entry(0x30L, "DEVICE_ERROR"),
            Map.entry(0x31L, "DEVICE_MEMORY"),
            Map.entry(0x32L, "DEVICE_REMOVED"),
            Map.entry(ENCRYPTED_DATA_INVALID, "ENCRYPTED_DATA_INVALID"),
            Map.entry(0x68L, "KEY_FUNCTION_NOT_PERMITTED"),
            Map.entry(0x70L, "MECHANISM_INVALID"),
            Map.entry(0x82L, "OBJECT_HANDLE_INVALID"),
            Map.entry(PIN_INCORRECT, "PIN_INCORRECT"),
            Map.entry(0xA3L, "PIN_EXPIRED"),
            Map.entry(0xA4L, "PIN_LOCKED"),
            Map.entry(0xB1L, "SESSION_COUNT"),
            Map.entry(0xB3L, "SESSION_HANDLE_INVALID"),
            Map.entry(0xD1L, "TEMPLATE_INCONSISTENT"),
            Map.entry(0xE0L, "TOKEN_NOT_PRESENT"),
            Map.entry(0xE2L, "TOKEN_WRITE_PROTECTED"),
            Map.entry(0x101L, "USER_NOT_LOGGED_IN"));

    private final long code;

    Pkcs11Exception(Object function, long code) {
        super(function + " returned " + (NAMES.containsKey(code) ? "CKR_" + NAMES.get(code) + "=" : "") + "0x"
                + Long.toHexString(code));
        this.code = code;
    }

    Pkcs11Exception(String message) {
        super(message);
        code = 0;
    }

    /** The return value, or 0 if the call has succeeded. */
    long getCode() {
        return code;
    }
}
