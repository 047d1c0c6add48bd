package org.nauset.storage;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.nauset.storage.disk.LinuxFunctions.findFunction;

import java.io.Closeable;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.nauset.storage.disk.LocalDisk;

class LocalDiskTest {
    private static final int O_PATH = 0x200000;

    @Test
    @EnabledOnOs(OS.LINUX)
    void locksADirectoryAgainAfterAFailedRelease(@TempDir Path directory) throws Throwable {
        LocalDisk disk = new LocalDisk(directory);
        Closeable lock = disk.acquireLock();
        breakDescriptor(directory.resolve("lock").toRealPath());

        assertThatIOException().isThrownBy(lock::close);
        assertThatNoException().isThrownBy(() -> disk.acquireLock().close());
    }

    /** Replaces the file's descriptor with one that supports no operation, as on a volume that has lost its server. */
    private static void breakDescriptor(Path file) throws Throwable {
        try (Arena arena = Arena.ofConfined();
                Stream<Path> links = Files.list(Path.of("/proc/self/fd"))) {
            Path link = links.filter(candidate -> hasTarget(candidate, file))
                    .findFirst()
                    .orElseThrow();
            int brokenDescriptor = (int) findFunction("open", FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_INT))
                    .invokeExact(arena.allocateFrom(file.toString()), O_PATH);
            findFunction("dup2", FunctionDescriptor.ofVoid(JAVA_INT, JAVA_INT))
                    .invokeExact(
                            brokenDescriptor,
                            Integer.parseInt(link.getFileName().toString()));
            findFunction("close", FunctionDescriptor.ofVoid(JAVA_INT)).invokeExact(brokenDescriptor);
        }
    }

    private static boolean hasTarget(Path link, Path file) {
        try {
            return Files.readSymbolicLink(link).equals(file);
        } catch (IOException closedDescriptor) {
            return false;
        }
    }
}
