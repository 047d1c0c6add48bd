package org.nauset.validator.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.ExecutorService;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(OS.LINUX)
class TimeSliceTest {
    private record Scheduling(int nice, int policy) {}

    @Test
    void verificationThreadsAreBatchThreadsWithTheSameNiceValue() throws Exception {
        Scheduling inherited = readOwnScheduling();
        int expectedPolicy = inherited.policy() == 0 ? 3 : inherited.policy();

        assertThat(readScheduling("verification")).isEqualTo(new Scheduling(inherited.nice(), expectedPolicy));
        assertThat(readScheduling("consensus")).isEqualTo(inherited);
        assertThat(readOwnScheduling()).isEqualTo(inherited);
    }

    private static Scheduling readScheduling(String poolName) throws Exception {
        try (ExecutorService executor = new ThreadPools(_ -> {}).createExecutor(poolName, 1)) {
            return executor.submit(TimeSliceTest::readOwnScheduling).get();
        }
    }

    private static Scheduling readOwnScheduling() throws IOException {
        String status = Files.readString(Path.of("/proc/thread-self/stat"));
        String[] fields = status.substring(status.lastIndexOf(')')).split(" ", -1);
        return new Scheduling(Integer.parseInt(fields[17]), Integer.parseInt(fields[39]));
    }
}
