package org.nauset.protocol.file;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.genesis.DealtCluster;
import org.nauset.protocol.genesis.Genesis;
import org.nauset.protocol.version.ProtocolRules;

class GenesisFileTest {
    private final Genesis genesis =
            DealtCluster.dealLocalCluster(4, 3, new Random(1)).genesis();
    private Path file;

    @BeforeEach
    void writeGenesis(@TempDir Path directory) {
        file = directory.resolve("genesis.json");
        GenesisFile.write(file, genesis);
    }

    @Test
    void readsTheSameGenesisAfterAnEditorSavedIt() throws IOException {
        assertThat(GenesisFile.read(file)).isEqualTo(genesis);
        Files.writeString(file, "\uFEFF" + Files.readString(file).replace("\n", "\r\n"));
        assertThat(GenesisFile.read(file)).isEqualTo(genesis);
    }

    /** WireVectorsTest checks that a file of format 1 keeps its cluster ID. */
    @Test
    void firstProtocolVersionDefinesTheClusterAndItsFirstCommittee() throws IOException {
        Set<Digest> clusterIds = new HashSet<>();
        for (int version = 1; version <= ProtocolRules.NEWEST_VERSION; version++) {
            GenesisFile.write(file, genesis.withProtocolVersion(version));
            assertThat(GenesisFile.read(file).createCommittee().protocolVersion())
                    .isEqualTo(version);
            assertThat(Files.readString(file).contains("protocol_version")).isEqualTo(version > 1);
            clusterIds.add(GenesisFile.read(file).computeSigningContext().clusterId());
        }
        assertThat(clusterIds).hasSize(ProtocolRules.NEWEST_VERSION);

        GenesisFile.write(file, genesis.withProtocolVersion(ProtocolRules.NEWEST_VERSION + 1));
        assertThatThrownBy(() -> GenesisFile.read(file)).hasMessageContaining("protocol_version=");
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "\"format_version\" : 2 | \"format_version\" : 3              | format_version=3",
                "\"format_version\" : 2 | \"format_version\" : 1              | expected 2 for protocol_version",
                "\"gc_depth\" : 100     | \"gc_depth\" : 1                    | gc_depth=1",
                "\"gc_depth\" : 100     | \"gc_depth\" : 100.5                | gc_depth: expected an integer",
                "\"gc_depth\" : 100     | \"gc_depth\" : null                 | gc_depth",
                "\"gc_depth\" : 100,    | ''                                  | gc_depth: it is missing",
                "\"gc_depth\" : 100     | \"gc_depth\" : 100, \"gc_depth\": 9 | gc_depth",
                "\"gc_depth\" : 100     | \"gc_depth\" : 100, \"color\": 9    | unknown field .parameters.color",
                "\"member_index\" : 2   | \"member_index\" : 4                | member=4",
                "\"beacon_public_key\" : \" | \"beacon_public_key\" : \"00    | beacon_public_key has sizeBytes=97",
                "\"beacon_public_key\" : \" | \"beacon_public_key\" : \"zz    | beacon_public_key",
            })
    void namesTheInvalidField(String original, String replacement, String expectedMessage) throws IOException {
        Files.writeString(file, Files.readString(file).replace(original, replacement));
        assertThatThrownBy(() -> GenesisFile.read(file))
                .isInstanceOf(ConfigException.class)
                .hasMessageContaining(expectedMessage);
    }

    @Test
    void namesATruncatedFile() throws IOException {
        Files.writeString(file, "{");
        assertThatThrownBy(() -> GenesisFile.read(file))
                .hasMessageEndingWith("invalid JSON: the text ends inside a value");
    }

    @Test
    void refusesToWriteASmallOrderKey() throws IOException {
        String gatewayKey = genesis.initialClients().get(0).publicKey().toHex();
        Files.writeString(file, Files.readString(file).replace(gatewayKey, "01" + "00".repeat(31)));
        Genesis alteredGenesis = GenesisFile.read(file);
        assertThatThrownBy(() -> GenesisFile.write(file, alteredGenesis)).hasMessageContaining("prime order");
    }
}
