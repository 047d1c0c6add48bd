package org.nauset.observer;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PromotionStateTest {
    /** The first content is that of release 0.4.0. */
    @Test
    void demotionCreatesNoFileAndSoWorksOnAFullDisk(@TempDir Path directory) throws IOException {
        Path file = Files.writeString(directory.resolve("role"), "validator\n");
        Path link = Files.createLink(directory.resolve("link"), file);

        for (PromotionState state : new PromotionState[] {PromotionState.DEMOTING, PromotionState.OBSERVER}) {
            state.write(directory);

            assertThat(PromotionState.read(directory)).isEqualTo(state);
            assertThat(Files.isSameFile(file, link)).isTrue();
        }
    }
}
