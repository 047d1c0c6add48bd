package org.nauset.protocol.sealing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.file.ConfigException;
import org.nauset.protocol.file.SecretKeyFile;

class KeyringTest {
    @TempDir
    private Path root;

    @Test
    void onlyTheOwnerCanReadANewKey() throws IOException {
        Keyring keyring = Keyring.openOrCreate(root.resolve("keyring"));
        Bytes publicKey = keyring.createKey();

        assertThat(Files.getPosixFilePermissions(root.resolve("keyring")))
                .isEqualTo(PosixFilePermissions.fromString("rwx------"));
        assertThat(Files.getPosixFilePermissions(keyring.getKeyFile(publicKey)))
                .isEqualTo(PosixFilePermissions.fromString("rw-------"));
        assertThat(Keyring.open(root.resolve("keyring")).listPublicKeys()).containsExactly(publicKey);
    }

    @Test
    void findsAKeyOnceItsCopyIsComplete() throws IOException {
        Keyring source = Keyring.openOrCreate(root.resolve("source"));
        Keyring target = Keyring.openOrCreate(root.resolve("target"));
        Bytes publicKey = source.createKey();
        String text = Files.readString(source.getKeyFile(publicKey));

        assertThat(target.findPrivateKey(publicKey)).isNull();
        Files.writeString(target.getKeyFile(publicKey), text.substring(0, 40));
        assertThat(target.findPrivateKey(publicKey)).isNull();
        Files.writeString(target.getKeyFile(publicKey), "\uFEFF" + text.replace("\n", "\r\n"));
        assertThat(target.findPrivateKey(publicKey)).isNotNull().isEqualTo(source.findPrivateKey(publicKey));
    }

    /** Decrypting with it would report a valid payment as invalid. */
    @Test
    void anotherKeyUnderTheExpectedNameIsNotUsed() {
        Keyring target = Keyring.openOrCreate(root.resolve("target"));
        Bytes publicKey = Keyring.openOrCreate(root.resolve("source")).createKey();
        SecretKeyFile.write(target.getKeyFile(publicKey), new byte[32]);

        assertThat(target.findPrivateKey(publicKey)).isNull();
    }

    @Test
    void openingNamesAMissingDirectoryOrAForeignKeyFile() {
        assertThatThrownBy(() -> Keyring.open(root.resolve("missing")))
                .isInstanceOf(ConfigException.class)
                .hasMessageContaining("missing: cannot read the keyring: no such file or directory");
        SecretKeyFile.write(root.resolve("member.key"), new byte[32]);
        assertThatThrownBy(() -> Keyring.open(root))
                .hasMessageContaining("member.key: a keyring holds only encryption keys");
    }

    @Test
    void aSeedCanBeAddedAgainAndReplacesADamagedFile() throws IOException {
        Keyring keyring = Keyring.open(root);
        Files.writeString(root.resolve(Digest.ZERO.toHex() + ".seed"), "damaged");
        keyring.addSeed(Digest.ZERO, new byte[32]);
        keyring.addSeed(Digest.ZERO, new byte[32]);

        assertThat(keyring.findSeed(Digest.ZERO)).isEqualTo(new byte[32]);
    }
}
