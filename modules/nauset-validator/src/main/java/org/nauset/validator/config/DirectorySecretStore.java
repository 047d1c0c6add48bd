package org.nauset.validator.config;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.SecureRandom;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.nauset.consensus.port.SecretStore;
import org.nauset.consensus.port.SecretStoreException;
import org.nauset.protocol.crypto.Ed25519Keys;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.file.ConfigException;
import org.nauset.protocol.file.DurableFiles;

/** One file with mode 0600 per secret. The directory is created by the first write. */
public final class DirectorySecretStore implements SecretStore {
    /** A file that a crash left incomplete is listed under this suffix, so that it is erased with its attempt. */
    private static final String TEMPORARY_SUFFIX = ".tmp";

    private final Path directory;
    private final SecureRandom random = new SecureRandom();

    public DirectorySecretStore(Path directory) {
        this.directory = directory;
    }

    @Override
    public List<String> listNames() {
        try (Stream<Path> files = Files.list(directory)) {
            return files.map(file -> String.valueOf(file.getFileName()))
                    .filter(name -> !name.equals(FileSigningWitness.FILE_NAME))
                    .sorted()
                    .toList();
        } catch (NoSuchFileException _) {
            return List.of();
        } catch (IOException exception) {
            throw createFailure("list", directory, exception);
        }
    }

    @Override
    public @Nullable Bytes readSecret(String name) {
        try {
            return Bytes.wrap(Files.readAllBytes(directory.resolve(name)));
        } catch (NoSuchFileException _) {
            return null;
        } catch (IOException exception) {
            throw createFailure("read", directory.resolve(name), exception);
        }
    }

    @Override
    public synchronized void writeSecret(String name, Bytes value) {
        Path temporaryFile = directory.resolve(name + TEMPORARY_SUFFIX);
        try {
            DurableFiles.createDirectories(
                    directory, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
            Files.deleteIfExists(temporaryFile);
            Files.createFile(
                    temporaryFile, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
            Files.write(temporaryFile, value.toByteArray());
            DurableFiles.moveFile(temporaryFile, directory.resolve(name));
        } catch (IOException exception) {
            throw createFailure("write", directory.resolve(name), exception);
        }
    }

    /** Overwrites the content first. A copy-on-write file system or a flash device may still retain it. */
    @Override
    public void eraseSecret(String name) {
        Path file = directory.resolve(name);
        try {
            if (Files.exists(file)) {
                // Renamed first: after a crash, a seed of zeros under its own name would be dealt as if it were secret.
                Path erasedFile = directory.resolve(name + TEMPORARY_SUFFIX);
                DurableFiles.moveFile(file, erasedFile);
                Files.write(
                        erasedFile,
                        new byte[Math.toIntExact(Files.size(erasedFile))],
                        StandardOpenOption.WRITE,
                        StandardOpenOption.DSYNC);
                Files.delete(erasedFile);
                DurableFiles.syncPath(directory);
            }
        } catch (IOException exception) {
            throw createFailure("erase", file, exception);
        }
    }

    @Override
    public Bytes generateSeed() {
        byte[] seed = new byte[Ed25519Keys.SEED_SIZE_BYTES];
        random.nextBytes(seed);
        return Bytes.wrap(seed);
    }

    private static SecretStoreException createFailure(String operation, Path path, IOException cause) {
        return new SecretStoreException(
                "cannot " + operation + " " + path + ": " + ConfigException.describeFailure(cause), cause);
    }
}
