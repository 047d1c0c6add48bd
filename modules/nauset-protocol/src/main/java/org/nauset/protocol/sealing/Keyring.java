package org.nauset.protocol.sealing;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.nauset.protocol.crypto.HpkeKeys;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.file.ConfigException;
import org.nauset.protocol.file.SecretKeyFile;
import org.nauset.protocol.file.TextFiles;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A directory with a member's private encryption keys, as {@code <public key>.key}, and the seeds of imported disclosures, as
 * {@code <key block ID>.seed}. A lookup derives the file name, so it finds a file that was installed later. Thread-safe.
 */
public final class Keyring {
    private static final Logger LOGGER = LoggerFactory.getLogger(Keyring.class);
    private static final String KEY_SUFFIX = ".key";
    private static final String SEED_SUFFIX = ".seed";

    private final Path directory;
    private final Map<Bytes, byte[]> privateKeys = new ConcurrentHashMap<>();
    private final Set<Path> reportedFiles = ConcurrentHashMap.newKeySet();

    private Keyring(Path directory) {
        this.directory = directory;
    }

    /** @throws ConfigException if directory does not exist, or has a key file that is damaged or has another key's name */
    public static Keyring open(Path directory) {
        Keyring keyring = new Keyring(directory);
        keyring.listPublicKeys();
        return keyring;
    }

    /** Like {@link #open}, but first creates a missing directory with mode 0700. */
    public static Keyring openOrCreate(Path directory) {
        TextFiles.createDirectories(
                directory, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
        return open(directory);
    }

    /** Reads all key files, and returns their public keys in the order of the file names. */
    public List<Bytes> listPublicKeys() {
        List<Bytes> publicKeys = new ArrayList<>();
        try (DirectoryStream<Path> files = Files.newDirectoryStream(directory, "[!.]*" + KEY_SUFFIX)) {
            files.forEach(file -> publicKeys.add(loadKey(file)));
        } catch (IOException exception) {
            throw new ConfigException(
                    directory, "cannot read the keyring: " + ConfigException.describeFailure(exception), exception);
        }
        publicKeys.sort(Comparator.comparing(Bytes::toHex));
        return publicKeys;
    }

    /** Durably and atomically stores a new private key with mode 0600, and returns its public key. */
    public Bytes createKey() {
        byte[] privateKey = new byte[HpkeKeys.SEED_SIZE_BYTES];
        new SecureRandom().nextBytes(privateKey);
        return addKey(privateKey);
    }

    /**
     * Like {@link #createKey}, for a given key. Fails if the keyring has it.
     *
     * @param privateKey the input of RFC 9180's DeriveKeyPair
     */
    public Bytes addKey(byte[] privateKey) {
        Bytes publicKey = Bytes.wrap(HpkeKeys.derivePublicKey(privateKey));
        SecretKeyFile.write(getKeyFile(publicKey), privateKey);
        return publicKey;
    }

    public Path getKeyFile(Bytes publicKey) {
        return directory.resolve(publicKey.toHex() + KEY_SUFFIX);
    }

    byte @Nullable [] findPrivateKey(Bytes publicKey) {
        byte[] privateKey = privateKeys.get(publicKey);
        return privateKey != null
                ? privateKey
                : readIfUsable(getKeyFile(publicKey), file -> privateKeys.get(loadKey(file)));
    }

    byte @Nullable [] findSeed(Digest keyBlockId) {
        return readIfUsable(getSeedFile(keyBlockId), SecretKeyFile::read);
    }

    /** @param seed a verified seed, which replaces a damaged file */
    void addSeed(Digest keyBlockId, byte[] seed) {
        if (Arrays.equals(findSeed(keyBlockId), seed)) {
            return;
        }
        Path file = getSeedFile(keyBlockId);
        try {
            Files.deleteIfExists(file);
        } catch (IOException exception) {
            throw new ConfigException(file, exception);
        }
        SecretKeyFile.write(file, seed);
    }

    private Path getSeedFile(Digest keyBlockId) {
        return directory.resolve(keyBlockId.toHex() + SEED_SUFFIX);
    }

    /** The name check also keeps a signing key, whose file has the same format, from being published. */
    private Bytes loadKey(Path file) {
        byte[] privateKey = SecretKeyFile.read(file);
        Bytes publicKey = Bytes.wrap(HpkeKeys.derivePublicKey(privateKey));
        if (!file.equals(getKeyFile(publicKey))) {
            throw new ConfigException(
                    file,
                    "a keyring holds only encryption keys, each under the name of its public key; if this is one,"
                            + " expected fileName=" + publicKey.toHex() + KEY_SUFFIX);
        }
        privateKeys.put(publicKey, privateKey);
        return publicKey;
    }

    /** A file that is still being copied must not stop a reader. */
    private byte @Nullable [] readIfUsable(Path file, Function<Path, byte @Nullable []> fileReader) {
        if (!file.toFile().exists()) {
            return null;
        }
        try {
            return fileReader.apply(file);
        } catch (ConfigException exception) {
            if (reportedFiles.add(file)) {
                LOGGER.warn("Ignoring a keyring file until it is repaired: {}", exception.getMessage());
            }
            return null;
        }
    }
}
