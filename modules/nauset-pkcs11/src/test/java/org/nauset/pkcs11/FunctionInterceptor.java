package org.nauset.pkcs11;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.SymbolLookup;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.nio.file.Path;
import java.util.function.UnaryOperator;

/** Until it is closed, replaces a function of up to four parameters in a library's CK_FUNCTION_LIST. */
@SuppressWarnings("restricted")
final class FunctionInterceptor implements AutoCloseable {
    private static final FunctionDescriptor DESCRIPTOR =
            FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG);

    private final Arena arena = Arena.ofConfined();
    private final UnaryOperator<long[]> argumentFilter;
    private final MemorySegment element;
    private final MemorySegment original;

    /** @param argumentFilter may throw a Pkcs11Exception, whose code the call then returns */
    FunctionInterceptor(Path libraryFile, Pkcs11Library.Function function, UnaryOperator<long[]> argumentFilter)
            throws Throwable {
        this.argumentFilter = argumentFilter;
        MemorySegment list = arena.allocate(ADDRESS);
        callAddress(
                SymbolLookup.libraryLookup(libraryFile, arena).findOrThrow("C_GetFunctionList"),
                list.address(),
                0,
                0,
                0);
        element = list.get(ADDRESS, 0).reinterpret(Long.MAX_VALUE).asSlice(function.getOffset());
        original = element.get(ADDRESS, 0);
        MethodHandle handler = MethodHandles.lookup()
                .bind(this, "handleCall", MethodType.methodType(long.class, long[].class))
                .asCollector(long[].class, 4);
        element.set(ADDRESS, 0, Linker.nativeLinker().upcallStub(handler, DESCRIPTOR, arena));
    }

    long handleCall(long[] arguments) throws Throwable {
        try {
            return callAddress(original, argumentFilter.apply(arguments));
        } catch (Pkcs11Exception exception) {
            return exception.getCode();
        }
    }

    @Override
    public void close() {
        element.set(ADDRESS, 0, original);
        arena.close();
    }

    private static long callAddress(MemorySegment address, long... arguments) throws Throwable {
        return (long) Linker.nativeLinker()
                .downcallHandle(address, DESCRIPTOR)
                .invokeExact(arguments[0], arguments[1], arguments[2], arguments[3]);
    }
}
