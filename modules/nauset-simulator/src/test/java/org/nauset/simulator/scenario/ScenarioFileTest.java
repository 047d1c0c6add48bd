package org.nauset.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.nauset.protocol.genesis.ProtocolParameters;

class ScenarioFileTest {
    private static final String JSON = """
            {"seed": 1, "validator_count": 4, "gateway_count": 6,
             "network": {"profile": "atlantic", "jitter_ms": 4, "loss_percent": 0},
             "load": {"rate": 100, "warmup_seconds": 20, "duration_seconds": 40, "gateway_counts": [3, 0, 2, 1],
                      "bursts": [{"at_seconds": 2, "until_seconds": 3, "rate": 9, "payload_bytes": 32768}]},
             "parameters": {"gc_depth": 20}, "validator_settings": {"round_interval_millis": 20},
             "faults": [{"at_seconds": 10, "until_seconds": 25, "action": "kill", "validators": [0]},
                        {"at_seconds": 1, "action": "split_votes", "validators": [1]}]}
            """;

    @Test
    void fillsInDefaultsAndAssignments() {
        Scenario scenario = ScenarioFile.parse(JSON, Path.of("/"));

        assertThat(scenario.network().getRoundTripMillis(2, 5)).isEqualTo(143);
        assertThat(scenario.computeGatewayMembers()).containsExactly(0, 0, 0, 2, 2, 3);
        assertThat(scenario.parameters().gcDepth()).isEqualTo(20);
        assertThat(scenario.parameters().snapshotInterval())
                .isEqualTo(ProtocolParameters.createDefaults(scenario.validatorCount())
                        .snapshotInterval());
        assertThat(scenario.faults().get(1).hasEnd()).isFalse();
        assertThat(scenario.clientSettings().gatewaysPerContext()).isEqualTo(1);
        assertThat(scenario.isHonest(0)).isTrue();
        assertThat(scenario.isHonest(1)).isFalse();
        assertThat(scenario.load().bursts())
                .containsExactly(new Burst(2, 3, 9, 32_768, 32_768, List.of(), List.of(), 1));
        assertThat(Phase.computePhases(scenario)).extracting(Phase::fromSecond).containsExactly(0, 1, 2, 3, 10, 25);
    }

    @Test
    void losesQuorumOnlyThroughFaultsThatOutlastTheDrain() {
        assertThat(ScenarioFile.parse(JSON, Path.of("/")).keepsQuorum()).isTrue();
        assertThat(ScenarioFile.parse(JSON.replace("\"until_seconds\": 25,", ""), Path.of("/"))
                        .keepsQuorum())
                .isFalse();
    }

    @Test
    void readsByteOrderMarkAndOwnOutput(@TempDir Path directory) throws IOException {
        Path file = Files.writeString(directory.resolve("scenario.json"), "\uFEFF" + JSON.replace("\n", "\r\n"));
        Scenario scenario = ScenarioFile.read(file);
        ScenarioFile.write(file, scenario);

        assertThat(ScenarioFile.read(file)).isEqualTo(scenario);
    }

    @Test
    void readsEveryPublishedScenario() throws IOException {
        try (Stream<Path> files = Files.walk(Path.of("../../scenarios"))) {
            assertThat(files.filter(file -> file.toString().endsWith(".json")).map(ScenarioFile::read))
                    .hasSizeGreaterThan(FaultAction.values().length);
        }
    }

    @Test
    void plansTheMembersOfEachReconfiguration() {
        String json = """
                {"validator_count": 4, "gateway_count": 4, "load": {"rate": 1, "duration_seconds": 40}, "faults": [
                  {"at_seconds": 30, "action": "kill", "validators": [4, 7]},
                  {"at_seconds": 10, "action": "reconfigure", "validators": [1], "added_count": 4, "removed_validators": [0]}]}
                """;
        Scenario scenario = ScenarioFile.parse(json, Path.of("/"));

        assertThat(scenario.planMembership().listMembersAt(10)).containsExactly(1, 2, 3, 4, 5, 6, 7);
        assertThat(scenario.planMembership().computeStartSeconds(7)).isEqualTo(5);
        assertThat(scenario.computeGatewayMembers()).containsExactly(1, 2, 3, 1);
        assertThat(scenario.keepsQuorum()).isTrue();
        assertThatThrownBy(() -> ScenarioFile.parse(json.replace("[4, 7]", "[8]"), Path.of("/")))
                .hasMessageContaining("validators=8; expected 0 to 7");
        assertThatThrownBy(() -> ScenarioFile.parse(json.replace("[0]", "[4]"), Path.of("/")))
                .hasMessageContaining("names validator=4");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            "seed"              | "sead"              | unknown field .sead
            "jitter_ms"         | "jitter"            | unknown field .network.jitter
            "gc_depth"          | "depth"             | unknown field .parameters.depth
            "atlantic"          | "pacific"           | profile="pacific"
            "kill"              | "explode"           | .faults[0].action
            [0]                 | [4]                 | validators=4; expected 0 to 3
            "until_seconds": 25 | "until_seconds": 5  | until_seconds=5; expected 10 to
            [3, 0, 2, 1]        | [3, 0, 2, 2]        | gateway_counts has sum=7
            32768               | 32769               | payload_bytes=32769; expected 0 to 32768
            "rate": 100         | "rate": 0           | rate=0
            """)
    void namesInvalidField(String original, String replacement, String expectedMessage) {
        assertThatThrownBy(() -> ScenarioFile.parse(JSON.replace(original, replacement), Path.of("/")))
                .hasMessageContaining(expectedMessage);
    }
}
