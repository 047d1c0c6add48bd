package org.nauset.pkcs11;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.EnumMap;
import java.util.Map;
import java.util.stream.LongStream;
import org.nauset.protocol.key.KeyUri;

/** The attributes of a key to find or to create. */
final class Template {
    private static final long CKO_PUBLIC_KEY = 2;
    private static final long CKO_PRIVATE_KEY = 3;
    private static final long CKO_SECRET_KEY = 4;
    private static final long CKK_AES = 0x1F;
    private static final long CKK_EC_EDWARDS = 0x40;

    private final Map<Attribute, byte[]> values = new EnumMap<>(Attribute.class);

    private Template(long objectClass, long keyType, KeyUri uri) {
        setNumber(Attribute.CLASS, objectClass);
        setNumber(Attribute.KEY_TYPE, keyType);
        setFlag(Attribute.TOKEN, true);
        if (uri.label() != null) {
            setBytes(Attribute.LABEL, uri.label().getBytes(StandardCharsets.UTF_8));
        }
        if (uri.id() != null) {
            setBytes(Attribute.ID, uri.id().toByteArray());
        }
    }

    static Template selectPublicKey(KeyUri uri) {
        return new Template(CKO_PUBLIC_KEY, CKK_EC_EDWARDS, uri);
    }

    static Template selectPrivateKey(KeyUri uri) {
        return new Template(CKO_PRIVATE_KEY, CKK_EC_EDWARDS, uri);
    }

    static Template selectWrappingKey(KeyUri uri) {
        return new Template(CKO_SECRET_KEY, CKK_AES, uri);
    }

    /** The key needs a login, cannot be exported, and imports no other key. */
    Template protectKey() {
        return setFlag(Attribute.PRIVATE, true)
                .setFlag(Attribute.SENSITIVE, true)
                .setFlag(Attribute.UNWRAP, false)
                .setFlag(Attribute.EXTRACTABLE, false);
    }

    Template setFlag(Attribute attribute, boolean value) {
        return setBytes(attribute, new byte[] {(byte) (value ? 1 : 0)});
    }

    Template setNumber(Attribute attribute, long value) {
        return setBytes(
                attribute,
                ByteBuffer.allocate(Long.BYTES)
                        .order(ByteOrder.nativeOrder())
                        .putLong(value)
                        .array());
    }

    Template setBytes(Attribute attribute, byte[] value) {
        values.put(attribute, value);
        return this;
    }

    long getCount() {
        return values.size();
    }

    /** Returns an array of CK_ATTRIBUTE. */
    MemorySegment allocateArray(Arena arena) {
        LongStream.Builder fields = LongStream.builder();
        values.forEach((attribute, value) -> fields.add(attribute.getCode())
                .add(arena.allocateFrom(JAVA_BYTE, value).address())
                .add(value.length));
        return arena.allocateFrom(JAVA_LONG, fields.build().toArray());
    }
}
