package org.nauset.admin.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HostsFileTest {
    @TempDir
    Path directory;

    @Test
    void assignsValidatorsToTheHostsOfAnEditedFile() throws IOException {
        List<String> hosts = readHosts("\uFEFF# hosts\r\n a.example \r\n\r\n192.0.2.1\t# second\r\n2001:db8::1");
        assertThat(ValidatorAddresses.assignAddresses(4, hosts, 7000))
                .extracting(addresses -> addresses.peerAddress().toString())
                .containsExactly("a.example:7000", "192.0.2.1:7003", "[2001:db8::1]:7006", "a.example:7009");
    }

    @ParameterizedTest
    @ValueSource(strings = {"b.example:7000", "192.0.2.1 b.example", "user@b.example", "192.0.2.300"})
    void namesTheInvalidLine(String line) {
        assertThatThrownBy(() -> readHosts("a.example\n" + line)).hasMessageContainingAll("line 2", line);
    }

    @Test
    void rejectsAFileWithoutHosts() {
        assertThatThrownBy(() -> readHosts("\n# none\n")).hasMessageContaining("no host");
    }

    private List<String> readHosts(String text) throws IOException {
        return HostsFile.read(Files.writeString(directory.resolve("hosts"), text));
    }
}
