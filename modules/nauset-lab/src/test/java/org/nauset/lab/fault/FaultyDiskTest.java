package org.nauset.lab.fault;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.nauset.lab.fault.UnsyncedPages.PAGE_SIZE_BYTES;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.simulator.scenario.FaultClock;
import org.nauset.simulator.scenario.Scenario;
import org.nauset.simulator.scenario.ScenarioFile;
import org.nauset.storage.disk.Disk;
import org.nauset.storage.disk.DiskFile;
import org.nauset.storage.disk.LocalDisk;

class FaultyDiskTest {
    @TempDir
    private Path directory;

    @Test
    void powerLossKeepsSyncedDataAndLosesUnsyncedPagesOutOfOrder() throws IOException {
        Set<String> outcomes = new HashSet<>();
        for (int seed = 0; seed < 40; seed++) {
            Path diskDirectory = Files.createDirectory(directory.resolve("disk-" + seed));
            FaultyDisk disk = createDisk(diskDirectory, "power_loss");
            try (DiskFile file = disk.openForWriting("log")) {
                file.write(0, createContent(100, 1));
                file.sync();
                disk.syncDirectory(Disk.ROOT);
                file.write(100, createContent(2 * PAGE_SIZE_BYTES - 100, 2));
                disk.losePower(new SplittableRandom(seed));
            }
            byte[] content = Files.readAllBytes(diskDirectory.resolve("log"));
            assertThat(Arrays.copyOf(content, 100)).containsOnly(1);
            outcomes.add(content.length == 100 ? "truncated" : content[100] + "," + content[PAGE_SIZE_BYTES]);
        }

        assertThat(outcomes).containsExactlyInAnyOrder("truncated", "0,0", "0,2", "2,0", "2,2");
    }

    @Test
    void fullDiskRefusesGrowth() throws IOException {
        Files.write(directory.resolve("log"), new byte[10]);
        FaultyDisk disk = createDisk(directory, "disk_full");
        try (DiskFile file = disk.openForWriting("log")) {
            file.write(0, createContent(10, 1));

            assertThatThrownBy(() -> file.write(10, createContent(1, 1))).hasMessageContaining("No space left");
            assertThat(disk.getFreeBytes()).isZero();
        }
    }

    private static FaultyDisk createDisk(Path diskDirectory, String action) {
        Scenario scenario = ScenarioFile.parse("""
                {"validator_count": 4, "gateway_count": 1, "load": {"rate": 1, "duration_seconds": 1},
                 "faults": [{"action": "%s", "validators": [0]}]}
                """.formatted(action), diskDirectory);
        FaultClock clock = new FaultClock(scenario);
        clock.setOrigin(System.currentTimeMillis() - 60_000);
        return new FaultyDisk(new LocalDisk(diskDirectory), scenario.faults(), clock);
    }

    private static Bytes createContent(int sizeBytes, int value) {
        byte[] content = new byte[sizeBytes];
        Arrays.fill(content, (byte) value);
        return Bytes.wrap(content);
    }
}
