package org.nauset.pkcs11;

/** The attributes of keys, with their CKA_ codes. */
enum Attribute {
    CLASS(0x0),
    TOKEN(0x1),
    PRIVATE(0x2),
    LABEL(0x3),
    VALUE(0x11),
    KEY_TYPE(0x100),
    ID(0x102),
    SENSITIVE(0x103),
    ENCRYPT(0x104),
    DECRYPT(0x105),
    WRAP(0x106),
    UNWRAP(0x107),
    SIGN(0x108),
    VERIFY(0x10A),
    VALUE_LEN(0x161),
    EXTRACTABLE(0x162),
    EC_PARAMS(0x180),
    EC_POINT(0x181);

    private final long code;

    Attribute(long code) {
        this.code = code;
    }

    long getCode() {
        return code;
    }
}
