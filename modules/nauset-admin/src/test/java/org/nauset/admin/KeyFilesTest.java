package org.nauset.admin;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.HexFormat;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.nauset.admin.validator.ValidatorJoin;
import org.nauset.protocol.crypto.Ed25519Keys;

class KeyFilesTest {
    @Test
    void readsAReplacementKeyForAnImport(@TempDir Path directory) {
        byte[] publicKey = ValidatorJoin.addReplacementKey(directory).getPublicKey();

        byte[] seed = KeyFiles.readSeed(
                directory.resolve("validator-" + HexFormat.of().formatHex(publicKey)));

        assertThat(Ed25519Keys.derivePublicKey(seed)).isEqualTo(publicKey);
    }
}
