package org.nauset.admin;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.SecureRandom;
import java.util.Objects;
import org.nauset.consensus.resharing.EpochSecrets;
import org.nauset.protocol.crypto.Ed25519Keys;
import org.nauset.protocol.crypto.SigningKey;
import org.nauset.protocol.file.ConfigException;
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

    /** Copies the key of a key file, or a validator's replacement key, into an HSM. */
    public static SigningKey importKey(Path file, KeyUri uri) {
        return Hsm.loadImplementation().importVerifiedKey(uri, readSeed(file));
    }

    /** An epoch key directory holds a replacement key as a raw seed. */
    static byte[] readSeed(Path file) {
        try {
            return EpochSecrets.isValidatorKeyName(String.valueOf(file.getFileName()))
                            && Files.size(file) == Ed25519Keys.SEED_SIZE_BYTES
                    ? Files.readAllBytes(file)
                    : SecretKeyFile.read(file);
        } catch (IOException exception) {
            throw new ConfigException(file, exception);
        }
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
