package org.nauset.validator.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.nauset.consensus.port.SecretStoreException;
import org.nauset.protocol.encoding.Bytes;

class DirectorySecretStoreTest {
    @Test
    void storesPrivateFilesAndOverwritesThemOnErasure(@TempDir Path root) throws IOException {
        Path directory = root.resolve("epochs");
        DirectorySecretStore store = new DirectorySecretStore(directory);
        assertThat(store.listNames()).isEmpty();
        Bytes seed = store.generateSeed();
        store.writeSecret("seed", store.generateSeed());
        store.writeSecret("seed", seed);
        assertThat(new DirectorySecretStore(directory).readSecret("seed")).isEqualTo(seed);
        assertThat(Files.getPosixFilePermissions(directory.resolve("seed")))
                .isEqualTo(PosixFilePermissions.fromString("rw-------"));

        Path link = Files.createLink(root.resolve("link"), directory.resolve("seed"));
        store.eraseSecret("seed");
        assertThat(store.readSecret("seed")).isNull();
        assertThat(store.listNames()).isEmpty();
        assertThat(link).hasBinaryContent(new byte[seed.getLength()]);
    }

    @Test
    void namesTheFileThatItCannotWrite(@TempDir Path root) throws IOException {
        Path directory = Files.createFile(root.resolve("epochs"));
        assertThatThrownBy(() -> new DirectorySecretStore(directory).writeSecret("seed", Bytes.EMPTY))
                .isInstanceOf(SecretStoreException.class)
                .hasMessageStartingWith("cannot write " + directory.resolve("seed"));
    }
}
