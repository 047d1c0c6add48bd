package org.nauset.kafka;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.kafka.connect.source.SourceRecord;
import org.apache.kafka.connect.source.SourceTask;
import org.jspecify.annotations.Nullable;
import org.nauset.client.ClientConfig;
import org.nauset.client.ClientContext;
import org.nauset.client.Credentials;
import org.nauset.client.inbox.InboxReader;
import org.nauset.client.line.LineStream;
import org.nauset.client.line.LineStreams;
import org.nauset.client.line.StreamKind;
import org.nauset.client.reader.EntryReader;
import org.nauset.protocol.api.CallerRole;
import org.nauset.protocol.sealing.Keyring;

/** Resumes the stream at Kafka's committed offset. The worker calls stop also after a failed start. */
public final class NausetSourceTask extends SourceTask {
    private @Nullable ClientContext clientContext;
    private @Nullable LineStream stream;
    private @Nullable RecordSource source;

    @Override
    public String version() {
        return NausetSourceConnector.VERSION;
    }

    @Override
    public void start(Map<String, String> properties) {
        ConnectorSettings settings = ConnectorSettings.parseProperties(properties);
        ClientConfig config = ClientConfig.read(settings.configFile());
        clientContext = ClientContext.open(config);
        Credentials credentials = config.readCredentials(clientContext.getGenesis(), CallerRole.READER);
        // One field, because the worker looks an offset up by its partition's JSON, and its REST API reorders several.
        Map<String, String> partition = Map.of(
                "stream",
                clientContext.getSigningContext().clusterId().toBytes().toHex() + "/"
                        + settings.kind().getName()
                        + (settings.kind() == StreamKind.INBOX ? "/" + config.memberIndex() : ""));
        Map<String, Object> storedFields = context.offsetStorageReader().offset(partition);
        StreamOffset offset = storedFields == null
                ? new StreamOffset(settings.fromCursor(), 0)
                : StreamOffset.parseFields(settings.kind(), storedFields);
        Path keyringDirectory = settings.keyringDirectory();
        stream = keyringDirectory == null
                ? LineStreams.wrapReader(EntryReader.open(clientContext, credentials, offset.nextCursor()))
                : LineStreams.wrapReader(InboxReader.open(
                        clientContext, credentials, Keyring.open(keyringDirectory), offset.nextCursor()));
        source = new RecordSource(settings, stream, partition, offset);
    }

    @Override
    public List<SourceRecord> poll() {
        return Objects.requireNonNull(source).readBatch();
    }

    @Override
    public void stop() {
        if (stream != null) {
            stream.close();
        }
        if (clientContext != null) {
            clientContext.close();
        }
    }
}
