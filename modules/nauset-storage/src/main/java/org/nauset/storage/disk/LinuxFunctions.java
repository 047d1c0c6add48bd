package org.nauset.storage.disk;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;

/** Links the functions of Linux's C library that the JDK does not expose. */
public final class LinuxFunctions {
    public static final boolean IS_AVAILABLE = "Linux".equals(System.getProperty("os.name"));

    private LinuxFunctions() {}

    @SuppressWarnings("restricted") // Every launcher passes --enable-native-access.
    public static MethodHandle findFunction(String name, FunctionDescriptor descriptor) {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), descriptor);
    }
}
