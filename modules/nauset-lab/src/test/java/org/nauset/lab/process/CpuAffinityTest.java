package org.nauset.lab.process;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

class CpuAffinityTest {
    @Test
    void parsesRangesAndSingleCores() {
        assertThat(CpuAffinity.parseCoreList("\t0-2,8,10-11")).containsExactly(0, 1, 2, 8, 10, 11);
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void pinsARunningProcess() throws Exception {
        Process process = new ProcessBuilder("cat").start();
        try {
            List<Integer> cores = CpuAffinity.listFirstCores(1);
            CpuAffinity.pinProcess(process, cores);

            assertThat(Files.readAllLines(Path.of("/proc/" + process.pid() + "/status")))
                    .contains("Cpus_allowed_list:\t" + cores.getFirst());
        } finally {
            process.destroyForcibly();
        }
    }
}
