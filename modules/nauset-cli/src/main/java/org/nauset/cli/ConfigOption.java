package org.nauset.cli;

import java.nio.file.Path;
import picocli.CommandLine.Option;

/** The {@code --config} option, as a picocli mixin. */
public final class ConfigOption {
    static final String DESCRIPTION = "The TOML configuration file.";

    @Option(names = "--config", required = true, paramLabel = "FILE", description = DESCRIPTION)
    Path file;

    public Path getFile() {
        return file;
    }
}
