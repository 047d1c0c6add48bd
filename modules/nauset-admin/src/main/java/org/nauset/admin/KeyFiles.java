package org.nauset.admin;

import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.SecureRandom;
import java.util.Objects;
import org.nauset.protocol.crypto.Ed25519Keys;
import org.nauset.protocol.file.SecretKeyFile;
import org.nauset.protocol.file.TextFiles;

/** Durable creation of secret key files whose loss cannot be repaired. */
public final class KeyFiles {
    private KeyFiles() {}

    /** Writes and returns a new 32-byte seed. Creates missing directories with mode 0700; fails if the file exists. */
    public static byte[] generateSeedFile(Path file, SecureRandom random) {
        byte[] seed = new byte[Ed25519Keys.SEED_SIZE_BYTES];
        random.nextBytes(seed);
        Path directory = Objects.requireNonNull(file.toAbsolutePath().getParent());
        TextFiles.createDirectories(
                directory, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
        SecretKeyFile.write(file, seed);
        return seed;
    }
}
