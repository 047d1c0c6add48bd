package org.nauset.gateway.internal.migration;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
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

    private static OldOutcomeRow createRow(int sequence) {
        return new OldOutcomeRow(sequence, "k" + sequence, Bytes.EMPTY, -1, false, 0, 1);
    }
}
