package org.nauset.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.nauset.client.internal.routing.ValidatorDirectory;
import org.nauset.protocol.control.SampleChange;
import org.nauset.protocol.file.NetworkAddress;
import org.nauset.protocol.genesis.DealtCluster;
import org.nauset.protocol.genesis.Genesis;
import org.nauset.protocol.key.KeySource;

class ClientConfigTest {
    private static final String REQUIRED_KEYS =
            "genesis_file = \"genesis.json\"\nmember_index = 2\nkey_file = \"gateway.key\"\n";

    @TempDir
    Path directory;

    @Test
    void readsOverridesAndPreferences() throws IOException {
        Path file = Files.writeString(
                directory.resolve("gateway.toml"),
                REQUIRED_KEYS + "preferred_validators = [3, 1]\nvalidator_addresses.3 = \"127.0.0.1:7000\"\n");
        ClientConfig config = ClientConfig.read(file);
        assertThat(config.key()).isEqualTo(new KeySource.FileKey(directory.resolve("gateway.key")));
        assertThat(config.validatorAddresses()).containsExactly(Map.entry(3, new NetworkAddress("127.0.0.1", 7000)));
        assertThat(new ValidatorDirectory(SampleChange.EPOCH.committee(), config.preferredValidators())
                        .listValidators(2, new Random(1)))
                .startsWith(3, 1)
                .hasSize(7);
    }

    @Test
    void namesAnUnknownKeyAndAnIndexThatNoMemberCanHave() throws IOException {
        Path file = Files.writeString(directory.resolve("gateway.toml"), REQUIRED_KEYS + "prefered_validators = [3]\n");
        assertThatThrownBy(() -> ClientConfig.read(file)).hasMessageContaining("prefered_validators");
        Genesis genesis = DealtCluster.dealLocalCluster(4, 1, new Random(1)).genesis();
        assertThatThrownBy(() -> ClientContext.open(genesis, Map.of(), List.of(4096), 1))
                .hasMessage("preferred_validators=4096; expected 0 to 4095");
    }
}
