package org.nauset.validator.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(OS.LINUX)
class IdleSchedulingTest {
    @Test
    void changesOnlyTheNamedThread() throws Exception {
        int ownPolicy = readOwnPolicy();
        try (ExecutorService executor = Executors.newSingleThreadExecutor(
                Thread.ofPlatform().name("priority-test").factory())) {
            assertThat(executor.submit(IdleSchedulingTest::readOwnPolicy).get()).isEqualTo(ownPolicy);

            IdleScheduling.applyPolicy("priority-test");

            assertThat(executor.submit(IdleSchedulingTest::readOwnPolicy).get()).isEqualTo(5);
            assertThat(readOwnPolicy()).isEqualTo(ownPolicy);
        }
    }

    @Test
    void findsTheOptimizingCompiler() {
        assertThat(IdleScheduling.findThreadIds(IdleScheduling.COMPILER_THREAD_NAME))
                .isNotEmpty();
    }

    private static int readOwnPolicy() throws IOException {
        String status = Files.readString(Path.of("/proc/thread-self/stat"));
        return Integer.parseInt(status.substring(status.lastIndexOf(')')).split(" ", -1)[39]);
    }
}
