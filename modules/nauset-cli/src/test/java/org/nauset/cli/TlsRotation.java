package org.nauset.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/** The operator's steps to replace a validator's TLS key. */
final class TlsRotation {
    private TlsRotation() {}

    /** The validator of {@code configFile} uses the new key from its next start. */
    static void rotateTlsKey(Path temporaryDirectory, Path configFile) throws IOException, InterruptedException {
        Path identityFile = configFile.resolveSibling("new.pem");
        CommandResult.runCommand(
                        temporaryDirectory,
                        "",
                        "validator",
                        "generate-tls",
                        "--config",
                        configFile,
                        "--output",
                        identityFile)
                .assertSuccess();
        Files.writeString(configFile, "tls_identity_file = 'new.pem'\n", StandardOpenOption.APPEND);
    }
}
