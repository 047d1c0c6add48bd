package org.nauset.cli.aot;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.nauset.admin.jvm.AotCache;
import org.nauset.admin.jvm.ValidatorJvm;

class AotCacheWriterTest {
    /** File locks exclude only other processes. */
    static final class BackgroundWriter {
        private BackgroundWriter() {}

        public static void main(String[] arguments) throws Exception {
            AotCacheWriter.createIfMissing(new AotCache(Path.of(arguments[0], "cache.aot")), /* waitsForLock= */ false);
        }
    }

    @Test
    void backgroundWriterExitsWhileAnotherProcessHoldsTheLock(@TempDir Path directory) throws Exception {
        Path logFile = directory.resolve("log");
        try (FileChannel channel =
                FileChannel.open(directory.resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
            channel.lock();
            Process process = ValidatorJvm.createProcessBuilder(
                            List.of(), BackgroundWriter.class.getName(), List.of(directory.toString()), logFile)
                    .start();
            try {
                assertThat(process.waitFor(2, TimeUnit.MINUTES)).isTrue();
            } finally {
                process.destroyForcibly();
            }
        }

        assertThat(logFile).content().contains("another process is creating a cache");
    }
}
