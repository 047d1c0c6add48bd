package org.nauset.pkcs11;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import com.google.common.util.concurrent.Uninterruptibles;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.SymbolLookup;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;
import java.util.Collections;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.stream.Stream;
import org.nauset.protocol.file.ConfigException;

/** A loaded PKCS#11 library, on a platform where CK_ULONG and pointers have 64 bits. It is never unloaded. Thread-safe. */
@SuppressWarnings("restricted")
final class Pkcs11Library {
    /** Each with its index in CK_FUNCTION_LIST. */
    enum Function {
        C_Initialize(0),
        C_Finalize(1),
        C_GetSlotList(4),
        C_GetTokenInfo(6),
        C_OpenSession(12),
        C_CloseSession(13),
        C_Login(18),
        C_CreateObject(20),
        C_DestroyObject(22),
        C_GetAttributeValue(24),
        C_FindObjectsInit(26),
        C_FindObjects(27),
        C_FindObjectsFinal(28),
        C_EncryptInit(29),
        C_Encrypt(30),
        C_DecryptInit(33),
        C_Decrypt(34),
        C_SignInit(42),
        C_Sign(43),
        C_GenerateKey(58),
        C_GenerateKeyPair(59);

        private final int index;

        Function(int index) {
            this.index = index;
        }

        /** The version precedes the functions. */
        long getOffset() {
            return (1L + index) * Long.BYTES;
        }
    }

    interface Operation<T> {
        /** @param restartCount changes whenever all sessions have ended */
        T runOperation(long restartCount) throws InterruptedException;
    }

    /** No call starts during this wait, so it is far shorter than a call's timeout. */
    private static final long FINALIZATION_WAIT_MILLIS = 1000;

    /** The version, and the functions of PKCS#11 2.40. */
    private static final long FUNCTION_LIST_BYTES = 69 * Long.BYTES;

    private static final long CKF_OS_LOCKING_OK = 2;
    private static final Map<Path, Pkcs11Library> LIBRARIES = new ConcurrentHashMap<>();
    private static final Map<Integer, MethodHandle> HANDLES_BY_ARGUMENT_COUNT = new ConcurrentHashMap<>();

    private final MemorySegment functionList;
    /** PKCS#11 forbids C_Finalize during any other call. */
    private final ReadWriteLock lock = new ReentrantReadWriteLock();

    private final CallLock initializationLock = new CallLock();
    /** The calls of C_Initialize that have not returned. All but one are abandoned. */
    private final AtomicInteger initializationCount = new AtomicInteger();

    private volatile boolean isInitialized;
    /** False if the application uses the library too, and has initialized it. */
    private volatile boolean mayFinalize;

    private long restartCount;

    private Pkcs11Library(Path file) {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment entryPoint = SymbolLookup.libraryLookup(file, Arena.global())
                    .find("C_GetFunctionList")
                    .orElseThrow(() -> new IllegalArgumentException("it lacks C_GetFunctionList"));
            MemorySegment result = arena.allocate(ADDRESS);
            callAddress("C_GetFunctionList", entryPoint, result);
            functionList = result.get(ADDRESS, 0).reinterpret(FUNCTION_LIST_BYTES);
        } catch (IllegalArgumentException | Pkcs11Exception exception) {
            throw new ConfigException(
                    file, "module-path is no usable PKCS#11 library: " + exception.getMessage(), exception);
        }
    }

    static Pkcs11Library loadLibrary(Path file) {
        return LIBRARIES.computeIfAbsent(file.normalize(), Pkcs11Library::new);
    }

    /** Runs operation while the library is initialized. */
    <T> T runInitialized(Operation<T> operation) throws InterruptedException {
        lock.readLock().lockInterruptibly();
        try {
            if (!isInitialized) {
                initializeLibrary();
            }
            return operation.runOperation(restartCount);
        } finally {
            lock.readLock().unlock();
        }
    }

    /**
     * The libraries of some network HSMs connect only in C_Initialize, which the next operation then calls.
     *
     * @return false, without an effect, if another call does not return
     */
    boolean finalizeLibrary() {
        if (!Uninterruptibles.tryLockUninterruptibly(
                lock.writeLock(), FINALIZATION_WAIT_MILLIS, TimeUnit.MILLISECONDS)) {
            return false;
        }
        try {
            if (isInitialized && mayFinalize) {
                restartCount++;
                tryFunction(Function.C_Finalize, 0L);
            }
            isInitialized = false;
            return true;
        } finally {
            lock.writeLock().unlock();
        }
    }

    /** @param arguments each a Long or a MemorySegment */
    void callFunction(Function function, Object... arguments) {
        callAddress(function, functionList.get(ADDRESS, function.getOffset()), arguments);
    }

    /** Like {@link #callFunction}, but returns the error code, or 0. */
    long tryFunction(Function function, Object... arguments) {
        try {
            callFunction(function, arguments);
            return 0;
        } catch (Pkcs11Exception exception) {
            return exception.getCode();
        }
    }

    private void initializeLibrary() throws InterruptedException {
        initializationLock.acquireLock();
        initializationCount.incrementAndGet();
        try (Arena arena = Arena.ofConfined()) {
            if (isInitialized) {
                return;
            }
            long code =
                    tryFunction(Function.C_Initialize, arena.allocateFrom(JAVA_LONG, 0, 0, 0, 0, CKF_OS_LOCKING_OK, 0));
            // Beside an abandoned call, ALREADY_INITIALIZED may describe a library that is only half initialized.
            if (code != 0 && (code != Pkcs11Exception.ALREADY_INITIALIZED || initializationCount.get() > 1)) {
                throw new Pkcs11Exception(Function.C_Initialize, code);
            }
            if (code == 0) {
                mayFinalize = true;
            }
            isInitialized = true;
        } finally {
            initializationCount.decrementAndGet();
            initializationLock.releaseLock();
        }
    }

    private static void callAddress(Object name, MemorySegment function, Object... arguments) {
        MethodHandle handle = HANDLES_BY_ARGUMENT_COUNT.computeIfAbsent(
                arguments.length,
                count -> Linker.nativeLinker()
                        .downcallHandle(FunctionDescriptor.of(
                                JAVA_LONG, Collections.nCopies(count, JAVA_LONG).toArray(MemoryLayout[]::new))));
        Stream<Object> values = Stream.of(arguments)
                .map(argument -> argument instanceof MemorySegment segment ? segment.address() : argument);
        long code;
        try {
            code = (long) handle.invokeWithArguments(
                    Stream.concat(Stream.of(function), values).toArray());
        } catch (Throwable failure) {
            throw new IllegalStateException("cannot call " + name, failure);
        }
        if (code != 0) {
            throw new Pkcs11Exception(name, code);
        }
    }
}
