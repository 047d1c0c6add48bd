package org.nauset.validator.config;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.nauset.consensus.port.SigningWitness.SignedRound;
import org.nauset.protocol.encoding.Digest;

class FileSigningWitnessTest {
    private static final SignedRound SIGNED_ROUND = new SignedRound(2, 700);

    @TempDir
    Path temporaryDirectory;

    @Test
    void nextProcessOfTheSameClusterReadsTheNewestRound() {
        FileSigningWitness witness = openWitness(Digest.ZERO);
        assertThat(witness.findSignedRound()).isNull();

        witness.recordSignedRound(new SignedRound(1, 900));
        witness.recordSignedRound(SIGNED_ROUND);

        assertThat(openWitness(Digest.ZERO).findSignedRound()).isEqualTo(SIGNED_ROUND);
        assertThat(openWitness(new Digest(1, 0, 0, 0)).findSignedRound()).isNull();
        assertThat(new DirectorySecretStore(getDirectory()).listNames()).isEmpty();
    }

    @Test
    void damagedFileClaimsNoRound() throws IOException {
        openWitness(Digest.ZERO).recordSignedRound(SIGNED_ROUND);
        Path file = getDirectory().resolve(FileSigningWitness.FILE_NAME);
        byte[] content = Files.readAllBytes(file);
        content[5] ^= 1;

        Files.write(file, content);
        assertThat(openWitness(Digest.ZERO).findSignedRound()).isNull();
        Files.write(file, new byte[0]);
        assertThat(openWitness(Digest.ZERO).findSignedRound()).isNull();
    }

    @Test
    void unwritableDirectoryStopsNothing() throws IOException {
        Files.createFile(getDirectory());
        FileSigningWitness witness = openWitness(Digest.ZERO);

        witness.recordSignedRound(SIGNED_ROUND);

        assertThat(witness.findSignedRound()).isEqualTo(SIGNED_ROUND);
    }

    private Path getDirectory() {
        return temporaryDirectory.resolve("epochs");
    }

    private FileSigningWitness openWitness(Digest clusterId) {
        return new FileSigningWitness(getDirectory(), clusterId);
    }
}
