package org.nauset.pkcs11;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.nauset.pkcs11.Pkcs11Library.Function;
import org.nauset.protocol.file.ConfigException;
import org.nauset.protocol.file.TextFiles;
import org.nauset.protocol.key.KeyUri;

/** Finds a token's slot, and logs in. Both are repeated for each session, because a restart or a new PIN file changes them. */
final class SessionOpener {
    private static final int TOKEN_INFO_BYTES = 208;
    private static final int FLAGS_OFFSET = 96;
    private static final long CKF_TOKEN_INITIALIZED = 0x400;
    private static final long CKF_USER_PIN_COUNT_LOW = 0x10000;
    private static final long CKF_USER_PIN_FINAL_TRY = 0x20000;
    private static final int MAX_PIN_FILE_BYTES = 1024;

    private record Slot(long id, Map<String, String> attributes, long flags) {}

    private final Pkcs11Library library;
    private final KeyUri.Token token;
    private final RejectedPinRecord rejectedPin;
    private final CallLock loginLock = new CallLock();
    private volatile @Nullable String acceptedPin;

    /** @param stateDirectories see {@link RejectedPinRecord} */
    SessionOpener(Pkcs11Library library, KeyUri.Token token, @Nullable String stateDirectories) {
        this.library = library;
        this.token = token;
        rejectedPin = new RejectedPinRecord(token, stateDirectories);
    }

    /** One thread logs in at a time, so that concurrent calls do not each send a wrong PIN. */
    Session openSession() throws InterruptedException {
        loginLock.acquireLock();
        try {
            return logIn();
        } finally {
            loginLock.releaseLock();
        }
    }

    /** A few wrong PINs lock a token, so a rejected one is not sent again, and the last attempt is left to the operator. */
    private Session logIn() throws InterruptedException {
        String pin = readPin();
        rejectedPin.checkPin(pin);
        Slot slot = findSlot();
        if ((slot.flags() & CKF_USER_PIN_FINAL_TRY) != 0) {
            throw new Pkcs11Exception("one more wrong PIN would lock the token; log in once with the HSM's own tool");
        }
        if ((slot.flags() & CKF_USER_PIN_COUNT_LOW) != 0 && !pin.equals(acceptedPin)) {
            rejectedPin.checkWritable();
        }
        Session session = new Session(library, slot.id());
        if (Thread.currentThread().isInterrupted()) {
            session.closeSession();
            throw new InterruptedException("another thread may hold the login lock");
        }
        long code = session.tryLogin(pin.getBytes(StandardCharsets.UTF_8));
        if (code == 0) {
            acceptedPin = pin;
            return session;
        } else if (code == Pkcs11Exception.PIN_INCORRECT) {
            rejectedPin.recordRejection(pin);
        }
        session.closeSession();
        rejectedPin.checkPin(pin);
        throw new Pkcs11Exception(Function.C_Login, code);
    }

    private String readPin() {
        try {
            String pin = TextFiles.readText(token.pinFile(), MAX_PIN_FILE_BYTES).replaceFirst("[\\r\\n]+$", "");
            TextFiles.findPermissionError(token.pinFile()).ifPresent(error -> {
                throw new ConfigException(token.pinFile(), error);
            });
            if (pin.isEmpty()) {
                throw new ConfigException(token.pinFile(), "the file is empty; expected the PIN");
            }
            return pin;
        } catch (ConfigException exception) {
            throw new Pkcs11Exception("pin-source " + exception.getMessage());
        }
    }

    private Slot findSlot() {
        List<Slot> slots = listSlots();
        List<Slot> matches = slots.stream()
                .filter(slot -> slot.attributes()
                        .entrySet()
                        .containsAll(token.attributes().entrySet()))
                .toList();
        if (matches.size() != 1) {
            throw new Pkcs11Exception("tokenCount=%s tokens match; expected 1 of %s"
                    .formatted(
                            matches.size(), slots.stream().map(Slot::attributes).toList()));
        }
        return matches.getFirst();
    }

    private List<Slot> listSlots() {
        List<Slot> slots = new ArrayList<>();
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment count = arena.allocate(JAVA_LONG);
            library.callFunction(Function.C_GetSlotList, 1L, 0L, count);
            MemorySegment ids = arena.allocate(JAVA_LONG, count.get(JAVA_LONG, 0));
            library.callFunction(Function.C_GetSlotList, 1L, ids, count);
            MemorySegment info = arena.allocate(TOKEN_INFO_BYTES, Long.BYTES);
            for (long id : ids.asSlice(0, count.get(JAVA_LONG, 0) * Long.BYTES).toArray(JAVA_LONG)) {
                // The failure of another slot is no obstacle.
                if (library.tryFunction(Function.C_GetTokenInfo, id, info) == 0
                        && (info.get(JAVA_LONG, FLAGS_OFFSET) & CKF_TOKEN_INITIALIZED) != 0) {
                    Map<String, String> attributes = Map.of(
                            "token", readField(info, 0, 32),
                            "manufacturer", readField(info, 32, 32),
                            "model", readField(info, 64, 16),
                            "serial", readField(info, 80, 16),
                            "slot-id", Long.toUnsignedString(id));
                    slots.add(new Slot(id, new TreeMap<>(attributes), info.get(JAVA_LONG, FLAGS_OFFSET)));
                }
            }
        }
        return slots;
    }

    private static String readField(MemorySegment info, int offset, int sizeBytes) {
        return new String(info.asSlice(offset, sizeBytes).toArray(JAVA_BYTE), StandardCharsets.UTF_8).trim();
    }
}
