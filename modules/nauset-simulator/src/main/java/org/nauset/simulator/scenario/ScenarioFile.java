package org.nauset.simulator.scenario;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.io.Resources;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import org.nauset.client.gateway.GatewaySettings;
import org.nauset.protocol.encoding.MalformedException;
import org.nauset.protocol.file.ConfigException;
import org.nauset.protocol.file.JsonDocuments;
import org.nauset.protocol.file.TextFiles;
import org.nauset.protocol.genesis.ProtocolParameters;
import org.nauset.protocol.version.ProtocolRules;

/** The JSON form of a {@link Scenario}. Absent optional fields get their defaults; an unknown field is an error. */
public final class ScenarioFile {
    /** Far above the largest useful file, which lists every gateway in several faults. */
    private static final int MAX_FILE_SIZE_BYTES = 16 << 20;

    private static final String SCENARIO_DEFAULTS = """
            {"seed": 1, "network": {}, "faults": [], "parameters": {}, "validator_settings": {}, "client_settings": {},
             "reader_count": 0, "late_readers": [], "protocol_version": %s}
            """.formatted(ProtocolRules.NEWEST_VERSION);
    private static final ClientSettings CLIENT_DEFAULTS =
            new ClientSettings(GatewaySettings.DEFAULTS.maxInFlightInstructions(), 1, false, List.of(), List.of());
    private static final String BURST_DEFAULTS = """
            {"gateways": [], "members": [], "file_instructions": 1}
            """;
    private static final String NETWORK_DEFAULTS = """
            {"validator_sites": [], "jitter_ms": 0, "loss_percent": 0, "bandwidth_mbit": 0}
            """;
    private static final String LOAD_DEFAULTS = """
            {"rate": 0, "warmup_seconds": 0, "drain_seconds": 60, "zipf_exponent": 1.0, "payload_bytes": 300,
             "max_envelope_instructions": 1, "seals_instructions": false,
             "trace_file": "", "gateway_counts": [], "bursts": [], "capacity": 0}
            """;
    private static final String FAULT_DEFAULTS = """
            {"at_seconds": 0, "until_seconds": %s, "validators": [], "peers": [], "gateways": [],
             "conflicting_unit_count": 2, "loss_percent": 1, "delay_ms": 200, "skew_ms": 3600000,
             "rollback_seconds": 5, "core_count": 2, "added_count": 0, "removed_validators": [], "recipient_count": 0,
             "shares_recipients": false, "unit_bytes": 0}
            """.formatted(Fault.NO_END_SECONDS);

    private ScenarioFile() {}

    /** @throws ConfigException that names the file and the field */
    public static Scenario read(Path file) {
        String json = TextFiles.readText(file, MAX_FILE_SIZE_BYTES);
        try {
            return parse(json, file.toAbsolutePath().resolveSibling(""));
        } catch (IllegalArgumentException | MalformedException e) {
            throw new ConfigException(file, String.valueOf(e.getMessage()), e);
        }
    }

    /** Writes every field, defaults included. */
    public static void write(Path file, Scenario scenario) {
        TextFiles.writeText(file, JsonDocuments.formatDocument(scenario, true) + "\n");
    }

    /**
     * @param baseDirectory where a relative trace_file starts
     * @throws IllegalArgumentException that names the field
     */
    public static Scenario parse(String json, Path baseDirectory) {
        ObjectNode root = parseObject(json);
        addDefaults(root, SCENARIO_DEFAULTS);
        if (root.path("network").isTextual()) {
            String profile = root.path("network").asText();
            root.putObject("network").put("profile", profile);
        }
        if (root.path("network") instanceof ObjectNode network) {
            expandProfile(network);
            addDefaults(network, NETWORK_DEFAULTS);
        }
        if (root.path("load") instanceof ObjectNode load) {
            addDefaults(load, LOAD_DEFAULTS);
            load.putIfAbsent("min_payload_bytes", load.get("payload_bytes"));
            load.path("bursts").forEach(burst -> addBurstDefaults(burst, load));
            String traceFile = load.path("trace_file").textValue();
            if (traceFile != null && !traceFile.isEmpty()) {
                load.put("trace_file", baseDirectory.resolve(traceFile).toString());
            }
        }
        root.path("faults").forEach(fault -> addDefaults(fault, FAULT_DEFAULTS));
        root.path("late_readers").forEach(reader -> addDefaults(reader, "{\"validators\": []}"));
        addDefaults(root.path("client_settings"), JsonDocuments.formatDocument(CLIENT_DEFAULTS, false));
        if (root.path("validator_count").isInt()) {
            ProtocolParameters parameters = ProtocolParameters.createDefaults(
                    root.path("validator_count").asInt());
            addDefaults(root.path("parameters"), JsonDocuments.formatDocument(parameters, false));
        } else {
            throw new IllegalArgumentException("validator_count is missing or is not an integer");
        }
        return JsonDocuments.parseDocument(root.toString(), Scenario.class);
    }

    private static void addBurstDefaults(JsonNode burst, ObjectNode load) {
        if (burst instanceof ObjectNode object) {
            addDefaults(object, BURST_DEFAULTS);
            object.putIfAbsent("payload_bytes", load.get("payload_bytes"));
            object.putIfAbsent("min_payload_bytes", object.get("payload_bytes"));
        }
    }

    /** A profile name together with a matrix is accepted only if they agree, as in the output of {@link #write}. */
    private static void expandProfile(ObjectNode network) {
        addDefaults(network, network.has("round_trip_ms") ? "{\"profile\": \"custom\"}" : "{\"profile\": \"none\"}");
        String profile = network.path("profile").asText();
        if (profile.equals("custom")) {
            return;
        }
        JsonNode matrix = profile.equals("none")
                ? JsonDocuments.parseDocument("[[0]]", JsonNode.class)
                : readProfiles().path(profile).path("round_trip_ms");
        if (matrix.isMissingNode()) {
            throw new IllegalArgumentException("profile=\"" + profile + "\"; expected atlantic, global or none");
        }
        JsonNode ownMatrix = network.replace("round_trip_ms", matrix);
        if (ownMatrix != null
                && !ownMatrix.equals((left, right) -> Double.compare(left.asDouble(), right.asDouble()), matrix)) {
            throw new IllegalArgumentException("network has both profile and round_trip_ms; expected one of them");
        }
    }

    private static ObjectNode readProfiles() {
        try {
            return parseObject(Resources.toString(
                    Resources.getResource(ScenarioFile.class, "wan-profiles.json"), StandardCharsets.UTF_8));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static void addDefaults(JsonNode node, String defaultsJson) {
        if (node instanceof ObjectNode object) {
            parseObject(defaultsJson)
                    .properties()
                    .forEach(field -> object.putIfAbsent(field.getKey(), field.getValue()));
        }
    }

    private static ObjectNode parseObject(String json) {
        return JsonDocuments.parseDocument(json, ObjectNode.class);
    }
}
