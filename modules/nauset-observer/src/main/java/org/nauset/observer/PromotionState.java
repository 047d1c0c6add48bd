package org.nauset.observer;

import com.google.common.base.Strings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.Locale;
import org.nauset.protocol.file.ConfigException;
import org.nauset.protocol.file.TextFiles;

/**
 * The role that an observer's process has or is asked to take. It is one word in a file, so it survives restarts.
 *
 * <pre>
 * OBSERVER  -> PROMOTING  the promote command
 * PROMOTING -> OBSERVER   the process, if it cannot load the validator
 * PROMOTING -> VALIDATOR  the process, once it has run as an observer, whose store has no signing record
 * VALIDATOR -> DEMOTING   the demote command, also from PROMOTING
 * DEMOTING  -> OBSERVER   the process, once it has erased the signing record
 * </pre>
 */
enum PromotionState {
    OBSERVER,
    PROMOTING,
    VALIDATOR,
    DEMOTING;

    private static final String FILE_NAME = "role";
    /** The longest word and a line end. */
    private static final int FILE_BYTES = 10;

    private static final int MAX_FILE_BYTES = 64;

    /** @throws ConfigException if the file is unreadable or has another content */
    static PromotionState read(Path stateDirectory) {
        Path file = stateDirectory.resolve(FILE_NAME);
        if (Files.notExists(file)) {
            return OBSERVER;
        }
        String text = TextFiles.readText(file, MAX_FILE_BYTES).strip();
        return Arrays.stream(values())
                .filter(state -> state.getLabel().equals(text))
                .findFirst()
                .orElseThrow(() -> new ConfigException(file, "expected observer, promoting, validator or demoting"));
    }

    /** Overwrites the file in place, which is atomic within a sector, so that a demotion needs no free space. */
    void write(Path stateDirectory) {
        Path file = stateDirectory.resolve(FILE_NAME);
        String text = Strings.padEnd(getLabel(), FILE_BYTES, '\n');
        if (file.toFile().length() != FILE_BYTES || !Files.isWritable(file)) {
            TextFiles.createDirectories(stateDirectory);
            TextFiles.writeText(file, text);
            return;
        }
        try {
            Files.writeString(file, text, StandardOpenOption.WRITE, StandardOpenOption.SYNC);
        } catch (IOException exception) {
            throw new ConfigException(file, exception);
        }
    }

    private String getLabel() {
        return name().toLowerCase(Locale.ROOT);
    }
}
