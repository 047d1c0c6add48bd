package org.nauset.gateway.internal.migration;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import com.google.common.collect.Sets;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.nauset.protocol.encoding.Bytes;

class OldOutcomeIndexTest {
    /** At 20 bytes each, they would exceed the heap twice. */
    private static final int ROW_COUNT = 1_700_000;

    public static void main(String[] arguments) throws IOException {
        OldOutcomeIndex index;
        try (OldOutcomeIndex.Builder builder = new OldOutcomeIndex.Builder()) {
            for (int sequence = 0; sequence < ROW_COUNT; sequence++) {
                builder.addRow(createRow(sequence));
            }
            index = builder.buildIndex();
        }
        for (int sequence = 0; sequence < ROW_COUNT; sequence += 97) {
            OldOutcomeRow row = createRow(sequence);
            assertThat(index.listEntries(row.key()))
                    .contains(new OldOutcomeIndex.Entry(sequence, row.computeChecksum()));
        }
        assertThat(index.listEntries("unknown")).isEmpty();
        assertThat(index.getTotals().rowCount()).isEqualTo(ROW_COUNT);
    }

    @Test
    void findsMoreRowsThanTheHeapHolds() throws Exception {
        Process process = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-Xmx16m",
                        "-cp",
                        System.getProperty("java.class.path"),
                        OldOutcomeIndexTest.class.getName())
                .redirectErrorStream(true)
                .start();
        String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);

        assertThat(process.waitFor()).as(output).isZero();
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void releaseFreesTheFileWithoutAGarbageCollection() throws IOException {
        Set<Path> earlierFiles = listOpenIndexFiles();
        try (OldOutcomeIndex.Builder builder = new OldOutcomeIndex.Builder()) {
            builder.addRow(createRow(0));
            OldOutcomeIndex index = builder.buildIndex();
            try (FileChannel file =
                    FileChannel.open(Iterables.getOnlyElement(Sets.difference(listOpenIndexFiles(), earlierFiles)))) {
                assertThat(file.size()).isPositive();
                index.releaseFile();
                assertThat(file.size()).isZero();
            }
        }
    }

    private static Set<Path> listOpenIndexFiles() throws IOException {
        Set<Path> links = new HashSet<>();
        try (Stream<Path> descriptors = Files.list(Path.of("/proc/self/fd"))) {
            for (Path link : descriptors.toList()) {
                try {
                    if (Files.readSymbolicLink(link).toString().contains("nauset-old-outcomes")) {
                        links.add(link);
                    }
                } catch (NoSuchFileException exception) {
                    // Another thread has closed that descriptor.
                }
            }
        }
        return links;
    }

    private static OldOutcomeRow createRow(int sequence) {
        return new OldOutcomeRow(sequence, "k" + sequence, Bytes.EMPTY, -1, false, 0, 1);
    }
}
