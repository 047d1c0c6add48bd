package org.nauset.kafka;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.kafka.common.config.Config;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.common.config.ConfigException;
import org.apache.kafka.connect.connector.Task;
import org.apache.kafka.connect.errors.ConnectException;
import org.apache.kafka.connect.source.ConnectorTransactionBoundaries;
import org.apache.kafka.connect.source.ExactlyOnceSupport;
import org.apache.kafka.connect.source.SourceConnector;
import org.jspecify.annotations.Nullable;
import org.nauset.client.ClientConfig;
import org.nauset.protocol.file.GenesisFile;

/** Copies the order or an inbox to one partition. It has one task, because the stream is one sequence. */
public final class NausetSourceConnector extends SourceConnector {
    static final String VERSION =
            Objects.requireNonNullElse(NausetSourceConnector.class.getPackage().getImplementationVersion(), "unknown");

    private Map<String, String> properties = Map.of();

    @Override
    public String version() {
        return VERSION;
    }

    @Override
    public ConfigDef config() {
        return ConnectorSettings.DEFINITION;
    }

    /** Adds the rules that span several properties. It opens no file, because another worker may run the task. */
    @Override
    public Config validate(Map<String, String> properties) {
        Config result = super.validate(properties);
        if (result.configValues().stream()
                .allMatch(value -> value.errorMessages().isEmpty())) {
            try {
                ConnectorSettings.parseProperties(properties);
            } catch (ConfigException exception) {
                result.configValues().stream()
                        .filter(value -> value.name().equals(ConnectorSettings.STREAM))
                        .forEach(value -> value.addErrorMessage(exception.getMessage()));
            }
        }
        return result;
    }

    @Override
    public ExactlyOnceSupport exactlyOnceSupport(Map<String, String> properties) {
        return ExactlyOnceSupport.SUPPORTED;
    }

    @Override
    public ConnectorTransactionBoundaries canDefineTransactionBoundaries(Map<String, String> properties) {
        return ConnectorTransactionBoundaries.SUPPORTED;
    }

    @Override
    public boolean alterOffsets(Map<String, String> properties, Map<Map<String, ?>, @Nullable Map<String, ?>> offsets) {
        ConnectorSettings settings = ConnectorSettings.parseProperties(properties);
        offsets.forEach((partition, fields) -> {
            // Any offset may be deleted, also that of an earlier cluster.
            if (fields != null) {
                StreamOffset.parseFields(settings.kind(), fields);
                ClientConfig config = ClientConfig.read(settings.configFile());
                Map<String, String> expected =
                        settings.createPartition(GenesisFile.read(config.genesisFile()), config.memberIndex());
                if (!expected.equals(partition)) {
                    throw new ConnectException(
                            "the task would ignore the offset of partition=" + partition + "; expected " + expected);
                }
            }
        });
        return true;
    }

    @Override
    public void start(Map<String, String> properties) {
        this.properties = properties;
    }

    @Override
    public Class<? extends Task> taskClass() {
        return NausetSourceTask.class;
    }

    @Override
    public List<Map<String, String>> taskConfigs(int maxTaskCount) {
        return List.of(properties);
    }

    @Override
    public void stop() {}
}
