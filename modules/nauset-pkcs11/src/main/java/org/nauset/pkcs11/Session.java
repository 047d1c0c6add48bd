package org.nauset.pkcs11;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.LongStream;
import org.nauset.pkcs11.Pkcs11Library.Function;
import org.nauset.protocol.key.KeyUri;

/** One PKCS#11 session, which one thread uses at a time. A failure is a {@link Pkcs11Exception}. */
final class Session {
    static final int GCM_TAG_BYTES = 16;

    private static final long CKF_RW_SERIAL_SESSION = 6;
    private static final long CKU_USER = 1;
    private static final long CKM_EC_EDWARDS_KEY_PAIR_GEN = 0x1055;
    private static final long CKM_EDDSA = 0x1057;
    private static final long CKM_AES_KEY_GEN = 0x1080;
    private static final long CKM_AES_GCM = 0x1087;
    private static final int SIGNATURE_BYTES = 64;
    private static final int MAX_ATTRIBUTE_BYTES = 256;
    private static final int PAGE_OBJECT_COUNT = 16;

    private final Pkcs11Library library;
    private final long handle;
    /** An object's handle may change with the connection, so it does not outlive its session. */
    private final Map<KeyUri, Long> signingKeyHandles = new HashMap<>();

    Session(Pkcs11Library library, long slotId) {
        this.library = library;
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment result = arena.allocate(JAVA_LONG);
            library.callFunction(Function.C_OpenSession, slotId, CKF_RW_SERIAL_SESSION, 0L, 0L, result);
            handle = result.get(JAVA_LONG, 0);
        }
    }

    /** Returns the error code, or 0. All sessions of a process share one login. */
    long tryLogin(byte[] pin) {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment copy = arena.allocateFrom(JAVA_BYTE, pin);
            long code = library.tryFunction(Function.C_Login, handle, CKU_USER, copy, copy.byteSize());
            copy.fill((byte) 0);
            return code == Pkcs11Exception.USER_ALREADY_LOGGED_IN ? 0 : code;
        }
    }

    /** A session that is lost already is no error. */
    void closeSession() {
        library.tryFunction(Function.C_CloseSession, handle);
    }

    long[] findObjects(Template template) {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment objects = arena.allocate(JAVA_LONG, PAGE_OBJECT_COUNT);
            MemorySegment count = arena.allocate(JAVA_LONG);
            library.callFunction(
                    Function.C_FindObjectsInit, handle, template.allocateArray(arena), template.getCount());
            LongStream.Builder handles = LongStream.builder();
            // Only an empty page marks the end.
            do {
                library.callFunction(Function.C_FindObjects, handle, objects, (long) PAGE_OBJECT_COUNT, count);
                LongStream.range(0, count.get(JAVA_LONG, 0))
                        .forEach(index -> handles.add(objects.getAtIndex(JAVA_LONG, index)));
            } while (count.get(JAVA_LONG, 0) > 0);
            library.callFunction(Function.C_FindObjectsFinal, handle);
            return handles.build().toArray();
        }
    }

    byte[] readAttribute(long object, Attribute attribute) {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment value = arena.allocate(MAX_ATTRIBUTE_BYTES);
            MemorySegment template =
                    arena.allocateFrom(JAVA_LONG, attribute.getCode(), value.address(), value.byteSize());
            library.callFunction(Function.C_GetAttributeValue, handle, object, template, 1L);
            return value.asSlice(0, template.getAtIndex(JAVA_LONG, 2)).toArray(JAVA_BYTE);
        }
    }

    void createObject(Template template) {
        try (Arena arena = Arena.ofConfined()) {
            library.callFunction(
                    Function.C_CreateObject,
                    handle,
                    template.allocateArray(arena),
                    template.getCount(),
                    arena.allocate(JAVA_LONG));
        }
    }

    void destroyObject(long object) {
        library.callFunction(Function.C_DestroyObject, handle, object);
    }

    void generateEd25519Key(Template publicKey, Template privateKey) {
        try (Arena arena = Arena.ofConfined()) {
            library.callFunction(
                    Function.C_GenerateKeyPair,
                    handle,
                    allocateMechanism(arena, CKM_EC_EDWARDS_KEY_PAIR_GEN, MemorySegment.NULL),
                    publicKey.allocateArray(arena),
                    publicKey.getCount(),
                    privateKey.allocateArray(arena),
                    privateKey.getCount(),
                    arena.allocate(JAVA_LONG),
                    arena.allocate(JAVA_LONG));
        }
    }

    long generateAesKey(Template template) {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment key = arena.allocate(JAVA_LONG);
            MemorySegment mechanism = allocateMechanism(arena, CKM_AES_KEY_GEN, MemorySegment.NULL);
            library.callFunction(
                    Function.C_GenerateKey, handle, mechanism, template.allocateArray(arena), template.getCount(), key);
            return key.get(JAVA_LONG, 0);
        }
    }

    byte[] signMessage(KeyUri uri, byte[] message) {
        long key = signingKeyHandles.computeIfAbsent(uri, this::findSigningKey);
        try (Arena arena = Arena.ofConfined()) {
            library.callFunction(
                    Function.C_SignInit, handle, allocateMechanism(arena, CKM_EDDSA, MemorySegment.NULL), key);
            return transformBytes(arena, Function.C_Sign, message, SIGNATURE_BYTES);
        }
    }

    byte[] encryptBytes(long key, byte[] nonce, byte[] associatedData, byte[] plaintext) {
        try (Arena arena = Arena.ofConfined()) {
            library.callFunction(
                    Function.C_EncryptInit, handle, allocateGcmMechanism(arena, nonce, associatedData), key);
            return transformBytes(arena, Function.C_Encrypt, plaintext, plaintext.length + GCM_TAG_BYTES);
        }
    }

    byte[] decryptBytes(long key, byte[] nonce, byte[] associatedData, byte[] ciphertext) {
        try (Arena arena = Arena.ofConfined()) {
            library.callFunction(
                    Function.C_DecryptInit, handle, allocateGcmMechanism(arena, nonce, associatedData), key);
            return transformBytes(arena, Function.C_Decrypt, ciphertext, ciphertext.length);
        }
    }

    private long findSigningKey(KeyUri uri) {
        long[] keys = findObjects(Template.selectPrivateKey(uri));
        if (keys.length != 1) {
            throw new Pkcs11Exception(
                    "keyCount=" + keys.length + " private keys match " + uri.formatName() + "; expected 1");
        }
        return keys[0];
    }

    private byte[] transformBytes(Arena arena, Function function, byte[] input, long maxOutputBytes) {
        MemorySegment output = arena.allocate(maxOutputBytes);
        MemorySegment outputBytes = arena.allocateFrom(JAVA_LONG, maxOutputBytes);
        library.callFunction(
                function, handle, arena.allocateFrom(JAVA_BYTE, input), (long) input.length, output, outputBytes);
        return output.asSlice(0, outputBytes.get(JAVA_LONG, 0)).toArray(JAVA_BYTE);
    }

    private static MemorySegment allocateGcmMechanism(Arena arena, byte[] nonce, byte[] associatedData) {
        MemorySegment parameters = arena.allocateFrom(
                JAVA_LONG,
                arena.allocateFrom(JAVA_BYTE, nonce).address(),
                nonce.length,
                (long) nonce.length * Byte.SIZE,
                arena.allocateFrom(JAVA_BYTE, associatedData).address(),
                associatedData.length,
                (long) GCM_TAG_BYTES * Byte.SIZE);
        return allocateMechanism(arena, CKM_AES_GCM, parameters);
    }

    private static MemorySegment allocateMechanism(Arena arena, long type, MemorySegment parameters) {
        return arena.allocateFrom(JAVA_LONG, type, parameters.address(), parameters.byteSize());
    }
}
