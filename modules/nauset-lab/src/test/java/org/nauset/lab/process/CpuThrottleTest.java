package org.nauset.lab.process;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(OS.LINUX)
class CpuThrottleTest {
    @Test
    @Timeout(60)
    void stopsTheProcessRepeatedlyAndLeavesItRunning() throws Exception {
        Process process = new ProcessBuilder("cat").start();
        try {
            CpuThrottle throttle = new CpuThrottle(process, 0.5);
            for (boolean expectsStop : new boolean[] {true, false, true}) {
                while (isStopped(process) != expectsStop) {
                    Thread.sleep(1);
                }
            }
            throttle.stopThrottling();

            assertThat(isStopped(process)).isFalse();
        } finally {
            process.destroyForcibly();
        }
    }

    private static boolean isStopped(Process process) throws IOException {
        return Files.readString(Path.of("/proc/" + process.pid() + "/status")).contains("(stopped)");
    }
}
