package org.nauset.validator.config;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.nauset.consensus.port.SigningWitness;
import org.nauset.protocol.encoding.ByteReader;
import org.nauset.protocol.encoding.ByteWriter;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.encoding.Domain;
import org.nauset.protocol.encoding.MalformedException;
import org.nauset.protocol.file.ConfigException;
import org.nauset.protocol.file.DurableFiles;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Overwrites one small file in the epoch key directory, without fsync. A file that is missing, damaged, of another cluster or
 * not writable only leaves a restored backup to the peers and the operator's mark, so none of these stops the validator.
 */
public final class FileSigningWitness implements SigningWitness {
    static final String FILE_NAME = "signed-round";

    private static final Logger LOGGER = LoggerFactory.getLogger(FileSigningWitness.class);

    private final Path directory;
    private final Digest clusterId;
    private @Nullable SignedRound signedRound;
    private boolean hasFailed;

    public FileSigningWitness(Path directory, Digest clusterId) {
        this.directory = directory;
        this.clusterId = clusterId;
        signedRound = readFile();
    }

    @Override
    public @Nullable SignedRound findSignedRound() {
        return signedRound;
    }

    @Override
    public void recordSignedRound(SignedRound newRound) {
        signedRound = newRound;
        writeFile(newRound);
    }

    private @Nullable SignedRound readFile() {
        try {
            Bytes content = Bytes.wrap(Files.readAllBytes(directory.resolve(FILE_NAME)));
            ByteReader reader = new ByteReader(content);
            SignedRound stored = new SignedRound(reader.readInt(), reader.readLong());
            return encodeRound(stored).equals(content) ? stored : null;
        } catch (NoSuchFileException | MalformedException _) {
            return null;
        } catch (IOException exception) {
            logFailure("read", exception);
            return null;
        }
    }

    private void writeFile(SignedRound value) {
        try {
            if (!Files.isDirectory(directory)) {
                DurableFiles.createDirectories(
                        directory, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
            }
            try (FileChannel channel = FileChannel.open(
                    directory.resolve(FILE_NAME),
                    Set.of(StandardOpenOption.CREATE, StandardOpenOption.WRITE),
                    PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")))) {
                channel.write(ByteBuffer.wrap(encodeRound(value).toByteArray()));
            }
            hasFailed = false;
        } catch (IOException exception) {
            if (!hasFailed) {
                logFailure("write", exception);
            }
            hasFailed = true;
        }
    }

    /** The digest is a checksum, and binds the value to the cluster. */
    private Bytes encodeRound(SignedRound value) {
        Bytes fields = new ByteWriter()
                .writeInt(value.epoch())
                .writeLong(value.round())
                .toBytes();
        Digest checksum = Digest.compute(
                Domain.SIGNED_ROUND,
                new ByteWriter().writeDigest(clusterId).writeFixedBytes(fields).toBytes());
        return new ByteWriter().writeFixedBytes(fields).writeDigest(checksum).toBytes();
    }

    private void logFailure(String operation, IOException exception) {
        LOGGER.warn(
                "cannot {} {}: {}; a restored backup of the data directory may go unnoticed without its mark",
                operation,
                directory.resolve(FILE_NAME),
                ConfigException.describeFailure(exception));
    }
}
