package org.nauset.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.apache.kafka.connect.source.SourceTaskContext;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.nauset.protocol.file.GenesisFile;
import org.nauset.protocol.genesis.DealtCluster;
import org.nauset.protocol.genesis.Genesis;

class NausetSourceConnectorTest {
    static final Map<String, String> INBOX_PROPERTIES = Map.of(
            "nauset.config",
            "reader.toml",
            "nauset.stream",
            "inbox",
            "nauset.keyring",
            "keyring",
            "nauset.allow.plaintext",
            "true",
            "topic",
            "payments",
            "exactly.once.support",
            "required",
            "transaction.boundary",
            "connector",
            "producer.override.max.request.size",
            "2097152");

    private final NausetSourceConnector connector = new NausetSourceConnector();

    @Test
    void validPropertiesGiveOneTask() {
        assertThat(listErrors(INBOX_PROPERTIES)).isEmpty();
        connector.start(INBOX_PROPERTIES);
        assertThat(connector.taskConfigs(4)).containsExactly(INBOX_PROPERTIES);
    }

    @Test
    void needsNoProducerOverride() {
        Map<String, String> properties = new HashMap<>(INBOX_PROPERTIES);
        properties.keySet().removeIf(name -> name.startsWith("producer.override."));
        assertThat(listErrors(properties)).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({
        "nauset.config, , nauset.config",
        "topic, , topic",
        "nauset.stream, outbox, outbox",
        "nauset.stream, entries, expected no nauset.keyring",
        "nauset.keyring, , nauset.keyring",
        "nauset.allow.plaintext, , writes the plaintext",
        "exactly.once.support, , exactly.once.support is missing",
        "transaction.boundary, , needs transaction.boundary=connector",
        "producer.override.max.request.size, 1048576, one large payload",
        "errors.tolerance, ALL, would skip",
        "nauset.from, -1, nauset.from",
        "nauset.form, 5, nauset.form is unknown"
    })
    void validationNamesAMissingOrInvalidProperty(String name, String value, String expectedText) {
        Map<String, String> properties = new HashMap<>(INBOX_PROPERTIES);
        properties.compute(name, (key, previous) -> value);

        assertThat(listErrors(properties)).anyMatch(message -> message.contains(expectedText));
    }

    @Test
    void operatorMayResetAnOffsetOrSetOnlyItsOwnCursor(@TempDir Path directory) throws IOException {
        Genesis genesis = DealtCluster.dealLocalCluster(4, 1, new Random(1)).genesis();
        GenesisFile.write(directory.resolve("genesis.json"), genesis);
        Path configFile = Files.writeString(
                directory.resolve("reader.toml"),
                "genesis_file = \"genesis.json\"\nmember_index = 1\nkey_file = \"reader.key\"\n");
        Map<String, String> properties = new HashMap<>(INBOX_PROPERTIES);
        properties.put("nauset.config", configFile.toString());
        String clusterId = genesis.computeSigningContext().clusterId().toBytes().toHex();
        Map<String, ?> partition = Map.of("stream", clusterId + "/inbox/1");

        Map<Map<String, ?>, Map<String, ?>> offsets = new HashMap<>();
        offsets.put(Map.of("stream", "inbox"), null);
        offsets.put(partition, Map.of("next_ordinal", 7));
        assertThat(connector.alterOffsets(properties, offsets)).isTrue();

        for (Map<String, ?> invalid : List.<Map<String, ?>>of(
                Map.of("next_position", 7),
                Map.of("next_ordinal", -1),
                Map.of("next_ordinal", "7"),
                Map.of("next_ordinal", 7.5),
                Map.of("next_ordinal", 7, "watermark", "8"),
                Map.of("next_ordinal", 7, "water_mark", 8))) {
            assertThatThrownBy(() -> connector.alterOffsets(properties, Map.of(partition, invalid)))
                    .hasMessageContaining("expected next_ordinal");
        }
        for (String streamId : List.of("inbox", clusterId + "/inbox/2", "0".repeat(64) + "/inbox/1")) {
            assertThatThrownBy(() -> connector.alterOffsets(
                            properties, Map.of(Map.of("stream", streamId), Map.of("next_ordinal", 7))))
                    .hasMessageEndingWith("expected " + partition);
        }
    }

    @Test
    void taskFailsOnAWorkerWithoutTransactions() {
        NausetSourceTask task = new NausetSourceTask();
        task.initialize((SourceTaskContext) Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {SourceTaskContext.class},
                (proxy, method, arguments) -> null));

        assertThatThrownBy(() -> task.start(INBOX_PROPERTIES)).hasMessageContaining("uses no transactions");
    }

    private List<String> listErrors(Map<String, String> properties) {
        return connector.validate(properties).configValues().stream()
                .flatMap(value -> value.errorMessages().stream())
                .toList();
    }
}
