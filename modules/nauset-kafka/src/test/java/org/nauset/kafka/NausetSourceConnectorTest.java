package org.nauset.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NausetSourceConnectorTest {
    static final Map<String, String> INBOX_PROPERTIES = Map.of(
            "nauset.config", "reader.toml",
            "nauset.stream", "inbox",
            "nauset.keyring", "keyring",
            "nauset.allow.plaintext", "true",
            "topic", "payments",
            "exactly.once.support", "required");

    private final NausetSourceConnector connector = new NausetSourceConnector();

    @Test
    void validPropertiesGiveOneTask() {
        assertThat(listErrors(INBOX_PROPERTIES)).isEmpty();
        connector.start(INBOX_PROPERTIES);
        assertThat(connector.taskConfigs(4)).containsExactly(INBOX_PROPERTIES);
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
    void operatorMayResetAnOffsetOrSetOnlyItsOwnCursor() {
        Map<Map<String, ?>, Map<String, ?>> offsets = new HashMap<>();
        offsets.put(Map.of("stream", "inbox"), null);
        offsets.put(Map.of("member", "1"), Map.of("next_ordinal", 7));
        assertThat(connector.alterOffsets(INBOX_PROPERTIES, offsets)).isTrue();

        for (Map<String, ?> invalid : List.<Map<String, ?>>of(
                Map.of("next_position", 7),
                Map.of("next_ordinal", -1),
                Map.of("next_ordinal", "7"),
                Map.of("next_ordinal", 7.5))) {
            assertThatThrownBy(() -> connector.alterOffsets(INBOX_PROPERTIES, Map.of(Map.of(), invalid)))
                    .hasMessageContaining("expected next_ordinal");
        }
    }

    private List<String> listErrors(Map<String, String> properties) {
        return connector.validate(properties).configValues().stream()
                .flatMap(value -> value.errorMessages().stream())
                .toList();
    }
}
