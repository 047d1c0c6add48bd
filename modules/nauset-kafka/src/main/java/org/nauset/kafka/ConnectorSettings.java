package org.nauset.kafka;

import com.google.common.primitives.Longs;
import java.nio.file.Path;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import org.apache.kafka.common.config.AbstractConfig;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.common.config.ConfigDef.Importance;
import org.apache.kafka.common.config.ConfigException;
import org.jspecify.annotations.Nullable;
import org.nauset.client.line.StreamKind;
import org.nauset.protocol.encoding.ByteReader;
import org.nauset.protocol.genesis.Genesis;

/**
 * The validated properties of one connector.
 *
 * @param keyringDirectory null for the order
 * @param fromCursor applies only while Kafka has no offset for the stream
 * @param requiresTransactions whether the task must fail on a worker that gives it none
 */
record ConnectorSettings(
        Path configFile,
        StreamKind kind,
        @Nullable Path keyringDirectory,
        String topic,
        long fromCursor,
        long watermarkIntervalMillis,
        boolean requiresTransactions) {
    static final String STREAM = "nauset.stream";

    private static final String CONFIG = "nauset.config";
    private static final String KEYRING = "nauset.keyring";
    private static final String ALLOW_PLAINTEXT = "nauset.allow.plaintext";
    private static final String FROM = "nauset.from";
    private static final String WATERMARK_INTERVAL = "nauset.watermark.interval.ms";
    private static final String TOPIC = "topic";
    private static final String EXACTLY_ONCE_SUPPORT = "exactly.once.support";
    private static final String ERRORS_TOLERANCE = "errors.tolerance";
    private static final String TRANSACTION_BOUNDARY = "transaction.boundary";
    private static final String MAX_REQUEST_SIZE = "producer.override.max.request.size";

    /** Above the Base64 form of the largest payload that any reconfiguration can allow. */
    private static final long MAX_RECORD_BYTES = 2 << 20;

    static final ConfigDef DEFINITION = new ConfigDef()
            .define(CONFIG, ConfigDef.Type.STRING, Importance.HIGH, "The TOML file of a reader, on every worker.")
            .define(
                    STREAM,
                    ConfigDef.Type.STRING,
                    ConfigDef.NO_DEFAULT_VALUE,
                    ConfigDef.ValidString.in(StreamKind.ENTRIES.getName(), StreamKind.INBOX.getName()),
                    Importance.HIGH,
                    "entries for the whole order, or inbox for the inbox of the reader's member.")
            .define(
                    TOPIC,
                    ConfigDef.Type.STRING,
                    ConfigDef.NO_DEFAULT_VALUE,
                    new ConfigDef.NonEmptyString(),
                    Importance.HIGH,
                    "The topic. Every record goes to its partition 0.")
            .define(
                    KEYRING,
                    ConfigDef.Type.STRING,
                    null,
                    Importance.HIGH,
                    "For an inbox, the keyring directory on every worker.")
            .define(
                    ALLOW_PLAINTEXT,
                    ConfigDef.Type.BOOLEAN,
                    false,
                    Importance.HIGH,
                    "An inbox needs true: the connector writes the plaintext of sealed instructions to Kafka.")
            .define(
                    FROM,
                    ConfigDef.Type.LONG,
                    0L,
                    ConfigDef.Range.between(0L, ByteReader.MAX_COUNTER),
                    Importance.MEDIUM,
                    "The first position or ordinal, unless Kafka has an offset.")
            .define(
                    WATERMARK_INTERVAL,
                    ConfigDef.Type.LONG,
                    1000L,
                    ConfigDef.Range.atLeast(1L),
                    Importance.LOW,
                    "The least block time between two watermark records.");

    /** @throws ConfigException with the name of the property that is missing, unknown or invalid */
    static ConnectorSettings parseProperties(Map<String, String> properties) {
        for (String name : properties.keySet()) {
            if (name.startsWith("nauset.") && !DEFINITION.names().contains(name)) {
                throw new ConfigException(
                        "the property " + name + " is unknown; expected one of " + DEFINITION.names());
            }
        }
        AbstractConfig config = new AbstractConfig(DEFINITION, properties, /* doLog= */ false);
        // Kafka's default silently writes duplicates on a worker without exactly-once support.
        if (!properties.containsKey(EXACTLY_ONCE_SUPPORT)) {
            throw new ConfigException(EXACTLY_ONCE_SUPPORT
                    + " is missing; expected required, or requested if the topic's consumers discard duplicates");
        }
        boolean requiresTransactions =
                !getProperty(properties, EXACTLY_ONCE_SUPPORT).equals("requested");
        if (requiresTransactions
                && !getProperty(properties, TRANSACTION_BOUNDARY).equals("connector")) {
            throw new ConfigException(EXACTLY_ONCE_SUPPORT + "=required needs " + TRANSACTION_BOUNDARY
                    + "=connector, without which the task cannot detect a worker that uses no transactions");
        }
        Long maxRequestBytes = Longs.tryParse(getProperty(properties, MAX_REQUEST_SIZE));
        // A worker that permits no overrides sets the limit itself, where the connector cannot see it.
        if (maxRequestBytes != null && maxRequestBytes < MAX_RECORD_BYTES) {
            throw new ConfigException("one large payload would stop the task; expected at least " + MAX_RECORD_BYTES
                    + " in " + MAX_REQUEST_SIZE + ", and in the topic's max.message.bytes");
        }
        if (getProperty(properties, ERRORS_TOLERANCE).equals("all")) {
            throw new ConfigException(ERRORS_TOLERANCE
                    + "=all would skip the entries that a converter or the producer fails on; expected none");
        }
        StreamKind kind = StreamKind.valueOf(config.getString(STREAM).toUpperCase(Locale.ROOT));
        String keyring = config.getString(KEYRING);
        if (kind == StreamKind.INBOX && (keyring == null || !config.getBoolean(ALLOW_PLAINTEXT))) {
            throw new ConfigException(STREAM + "=inbox writes the plaintext of sealed instructions to Kafka; expected "
                    + KEYRING + " and " + ALLOW_PLAINTEXT + "=true");
        }
        if (kind == StreamKind.ENTRIES && keyring != null) {
            throw new ConfigException(STREAM + "=entries opens no sealed payload; expected no " + KEYRING);
        }
        return new ConnectorSettings(
                Path.of(config.getString(CONFIG)),
                kind,
                keyring == null ? null : Path.of(keyring),
                config.getString(TOPIC),
                config.getLong(FROM),
                config.getLong(WATERMARK_INTERVAL),
                requiresTransactions);
    }

    /** One field, because the worker looks an offset up by its partition's JSON, and its REST API reorders several. */
    Map<String, String> createPartition(Genesis genesis, int memberIndex) {
        return Map.of(
                "stream", kind.formatStreamId(genesis.computeSigningContext().clusterId(), memberIndex));
    }

    /** Normalized as by the worker; empty if it is missing. */
    private static String getProperty(Map<String, String> properties, String name) {
        return Objects.toString(properties.get(name), "").strip().toLowerCase(Locale.ROOT);
    }
}
