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
class CompilerPriorityTest {
    @Test
    void changesOnlyTheNamedThread() throws Exception {
        int ownNiceValue = readOwnNiceValue();
        try (ExecutorService executor = Executors.newSingleThreadExecutor(
                Thread.ofPlatform().name("priority-test").factory())) {
            assertThat(executor.submit(CompilerPriorityTest::readOwnNiceValue).get())
                    .isEqualTo(ownNiceValue);

            CompilerPriority.setNiceValue("priority-test", 19);

            assertThat(executor.submit(CompilerPriorityTest::readOwnNiceValue).get())
                    .isEqualTo(19);
            assertThat(readOwnNiceValue()).isEqualTo(ownNiceValue);
        }
    }

    @Test
    void findsTheOptimizingCompiler() {
        assertThat(CompilerPriority.findThreadIds(CompilerPriority.THREAD_NAME_PREFIX))
                .isNotEmpty();
    }

    private static int readOwnNiceValue() throws IOException {
        String status = Files.readString(Path.of("/proc/thread-self/stat"));
        return Integer.parseInt(status.substring(status.lastIndexOf(')')).split(" ", -1)[17]);
    }
}
