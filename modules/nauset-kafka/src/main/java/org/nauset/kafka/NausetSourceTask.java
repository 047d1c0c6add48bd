package org.nauset.kafka;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.kafka.connect.errors.ConnectException;
import org.apache.kafka.connect.source.SourceRecord;
import org.apache.kafka.connect.source.SourceTask;
import org.apache.kafka.connect.source.TransactionContext;
import org.jspecify.annotations.Nullable;
import org.nauset.client.ClientConfig;
import org.nauset.client.ClientContext;
import org.nauset.client.Credentials;
import org.nauset.client.inbox.InboxReader;
import org.nauset.client.line.LineStream;
import org.nauset.client.line.LineStreams;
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
        // Kafka checks exactly.once.support only when a configuration is submitted, not when a worker starts a task.
        if (settings.requiresTransactions() && context.transactionContext() == null) {
            throw new ConnectException("this worker uses no transactions, so it could repeat entries; expected"
                    + " exactly.once.source.support=enabled on a worker in distributed mode");
        }
        ClientConfig config = ClientConfig.read(settings.configFile());
        clientContext = ClientContext.open(config);
        Credentials credentials = config.readCredentials(clientContext.getGenesis(), CallerRole.READER);
        Map<String, String> partition = settings.createPartition(clientContext.getGenesis(), config.memberIndex());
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
        List<SourceRecord> records = Objects.requireNonNull(source).readBatch();
        TransactionContext transactions = context.transactionContext();
        if (transactions != null && !records.isEmpty()) {
            // It takes effect after this batch.
            transactions.commitTransaction();
        }
        return records;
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
