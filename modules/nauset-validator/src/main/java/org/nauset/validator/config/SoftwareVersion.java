package org.nauset.validator.config;

import com.google.common.io.Resources;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;

/** The release of this build, such as 0.2.0. It is independent of the format and peer versions. */
public final class SoftwareVersion {
    public static final String VERSION = readVersion();

    private SoftwareVersion() {}

    private static String readVersion() {
        try {
            return Resources.toString(
                            Resources.getResource(SoftwareVersion.class, "version.txt"), StandardCharsets.UTF_8)
                    .strip();
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }
}
