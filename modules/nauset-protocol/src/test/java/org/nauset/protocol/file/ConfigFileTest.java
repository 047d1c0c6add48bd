package org.nauset.protocol.file;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ConfigFileTest {
    @TempDir
    Path directory;

    @Test
    void readsAFileWithAByteOrderMarkAndCrlf() throws IOException {
        ConfigFile config = readConfig("\uFEFFcount = 3\r\n\r\nkey = \"a.key\"\r\n[peers]\r\n1 = \"[::1]:80\"");
        assertThat(config.getInt("count", 0, 9)).isEqualTo(3);
        assertThat(config.getInt("absent.count", 7, 0, 9)).isEqualTo(7);
        assertThat(config.getPath("key")).isEqualTo(directory.resolve("a.key"));
        assertThat(config.getAddressTable("peers", 4)).isEqualTo(Map.of(1, new NetworkAddress("::1", 80)));
        config.rejectUnknownKeys();
    }

    @Test
    void readsWhatItWrites() {
        Path file = directory.resolve("written.toml");
        ConfigFile.write(file, Map.of("name", "a\"\\\n", "table.flag", true, "indexes", List.of(1, 2)));
        ConfigFile config = ConfigFile.read(file);
        assertThat(config.getString("name")).isEqualTo("a\"\\\n");
        assertThat(config.getBoolean("table.flag", false)).isTrue();
        assertThat(config.getIntList("indexes", 0, 9)).containsExactly(1, 2);
        config.rejectUnknownKeys();
    }

    @Test
    void quotesNoSecretInASyntaxError() {
        for (String text : List.of("secret_access_key = 7a716f71c5e0\n", "nauset-secret-key-v1 a716f71c5e0\n")) {
            assertThatThrownBy(() -> readConfig(text))
                    .hasMessageContainingAll("invalid TOML at line 1", "expected")
                    .hasMessageNotContaining("716f");
        }
    }

    @Test
    void namesEveryUnknownKey() throws IOException {
        ConfigFile config = readConfig("cuont = 3\nlimits = 1\n[peers]\n4 = \"a:1\"\n");
        assertThat(config.getInt("limits.count", 5, 0, 9)).isEqualTo(5);
        assertThat(config.getAddressTable("peers", 4)).isEmpty();
        assertThatThrownBy(config::rejectUnknownKeys).hasMessageEndingWith("unknown key: cuont, limits, peers.4");
        assertThatThrownBy(() -> config.getInt("count", 0, 9)).hasMessageContainingAll("count is missing", "cuont");
    }

    @Test
    void namesTheKeyOfABadValue() throws IOException {
        ConfigFile config = readConfig("count = 10\naddress = \"host\"\npath = ''\n");
        assertThatThrownBy(() -> config.getPath("path")).hasMessageContaining("path is empty");
        assertThatThrownBy(() -> config.getInt("count", 0, 9)).hasMessageContaining("count has value=10");
        assertThatThrownBy(() -> config.getString("count")).hasMessageContaining("expected a string");
        assertThatThrownBy(() -> config.getAddress("address")).hasMessageContaining("expected host:port");
    }

    @Test
    void namesTheCauseOfAnUnreadableFile() throws IOException {
        assertThatThrownBy(() -> readConfig("a = 1\nb = \n")).hasMessageContaining("line 2");
        assertThatThrownBy(() -> readConfig("#".repeat(1 << 20))).hasMessageContaining("maxSizeBytes");
        assertThatThrownBy(() -> readConfig("a = " + "[".repeat(100_000))).isInstanceOf(ConfigException.class);
        Path file = directory.resolve("utf16.toml");
        assertThatThrownBy(() -> ConfigFile.read(file)).hasMessageContaining("no such file");
        Files.writeString(file, "a = 1", StandardCharsets.UTF_16);
        assertThatThrownBy(() -> ConfigFile.read(file)).hasMessageContaining("UTF-8");
    }

    @Test
    void keepsASecretKeyPrivateAndNeverReplacesIt() throws IOException {
        Path file = directory.resolve("secret.key");
        byte[] secretKey = new byte[32];
        secretKey[0] = (byte) 0xab;
        SecretKeyFile.write(file, secretKey);
        assertThat(Files.getPosixFilePermissions(file)).isEqualTo(PosixFilePermissions.fromString("rw-------"));
        assertThatThrownBy(() -> SecretKeyFile.write(file, new byte[32])).hasMessageContaining("already exists");
        assertThat(SecretKeyFile.read(file)).isEqualTo(secretKey);
        Files.writeString(file, Files.readString(file).substring(0, 60));
        assertThatThrownBy(() -> SecretKeyFile.read(file))
                .hasMessageContaining("not a key file")
                .hasMessageNotContaining("ab00");
    }

    private ConfigFile readConfig(String text) throws IOException {
        return ConfigFile.read(Files.writeString(directory.resolve("config.toml"), text));
    }
}
