package org.nauset.admin;

import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.SecureRandom;
import java.util.Objects;
import org.nauset.protocol.crypto.Ed25519Keys;
import org.nauset.protocol.crypto.SigningKey;
import org.nauset.protocol.file.SecretKeyFile;
import org.nauset.protocol.file.TextFiles;
import org.nauset.protocol.key.Hsm;
import org.nauset.protocol.key.KeySource;
import org.nauset.protocol.key.KeyUri;

/** Durable creation of secret keys whose loss cannot be repaired. */
public final class KeyFiles {
    private KeyFiles() {}

    /** Generates a key file, which must not exist, or a key in an HSM, unless the HSM has it already. */
    public static SigningKey generateKey(KeySource source) {
        return switch (source) {
            case KeySource.FileKey(Path file) ->
                Ed25519Keys.createSigningKey(generateSeedFile(file, new SecureRandom()));
            case KeySource.HsmKey(KeyUri uri) -> Hsm.loadImplementation().generateSigningKey(uri);
        };
    }

    public static boolean hasKey(KeySource source) {
        return switch (source) {
            case KeySource.FileKey(Path file) -> Files.exists(file);
            case KeySource.HsmKey(KeyUri uri) -> Hsm.loadImplementation().findSigningKey(uri) != null;
        };
    }

    /** Copies a key file's key into an HSM, and has the copy sign once, because the caller may delete the file. */
    public static SigningKey importKey(Path file, KeyUri uri) {
        SigningKey key = Hsm.loadImplementation().importSigningKey(uri, SecretKeyFile.read(file));
        key.sign("nauset key import".getBytes(StandardCharsets.US_ASCII));
        return key;
    }

    /** Writes and returns a new 32-byte seed. Creates missing directories with mode 0700; fails if the file exists. */
    public static byte[] generateSeedFile(Path file, SecureRandom random) {
        byte[] seed = new byte[Ed25519Keys.SEED_SIZE_BYTES];
        random.nextBytes(seed);
        createParentDirectory(file);
        SecretKeyFile.write(file, seed);
        return seed;
    }

    /** Creates the missing ancestors of file with mode 0700. */
    public static void createParentDirectory(Path file) {
        TextFiles.createDirectories(
                Objects.requireNonNull(file.toAbsolutePath().getParent()),
                PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
    }
}
