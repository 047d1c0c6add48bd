import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import org.nauset.client.ClientConfig;
import org.nauset.client.ClientContext;
import org.nauset.client.ClientException;
import org.nauset.client.Credentials;
import org.nauset.client.gateway.Gateway;
import org.nauset.client.gateway.GatewaySettings;
import org.nauset.client.gateway.GatewayStart;
import org.nauset.client.gateway.Outcome;
import org.nauset.client.gateway.Submission;
import org.nauset.client.reader.EntryReader;
import org.nauset.protocol.api.CallerRole;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.grpc.ErrorCode;

/**
 * Submits through one Gateway, or reads the order from its start with one EntryReader, as fast as possible. Arguments:
 * {@code submit CONFIG COUNT PAYLOAD_BYTES} or {@code read CONFIG COUNT}.
 */
public final class LibraryBenchmark {
    private static final Duration TIMEOUT = Duration.ofMinutes(1);

    public static void main(String[] arguments) {
        ClientConfig config = ClientConfig.read(Path.of(arguments[1]));
        int count = Integer.parseInt(arguments[2]);
        try (ClientContext context = ClientContext.open(config)) {
            if (arguments[0].equals("submit")) {
                submitPayloads(context, config, count, Integer.parseInt(arguments[3]));
            } else {
                readEntries(context, config, count);
            }
        }
    }

    private static void submitPayloads(ClientContext context, ClientConfig config, int count, int payloadBytes) {
        Credentials credentials = config.readCredentials(CallerRole.GATEWAY);
        GatewayStart start = GatewayStart.discover(context, credentials, TIMEOUT);
        try (Gateway gateway = Gateway.open(context, credentials, GatewaySettings.fromConfig(config), start, receipt -> {})) {
            Deque<Submission> submissions = new ArrayDeque<>();
            for (int index = 0; index < count; ) {
                gateway.waitForCapacity().join();
                try {
                    submissions.add(gateway.submit(Bytes.wrap(ByteBuffer.allocate(payloadBytes).putInt(index).array())));
                    index++;
                } catch (ClientException error) {
                    if (error.getCode() != ErrorCode.OVERLOADED) {
                        throw error;
                    }
                }
                while (!submissions.isEmpty() && (index == count || submissions.element().outcome().isDone())) {
                    Outcome.Status status = submissions.remove().outcome().join().status();
                    if (status != Outcome.Status.FINAL) {
                        throw new IllegalStateException("status=" + status + "; expected FINAL");
                    }
                }
            }
        }
    }

    private static void readEntries(ClientContext context, ClientConfig config, int count) {
        try (EntryReader reader = EntryReader.open(context, config.readCredentials(CallerRole.READER), 0)) {
            while (reader.getNextPosition() < count) {
                if (reader.readBlock(TIMEOUT) == null) {
                    throw new IllegalStateException("position=" + reader.getNextPosition() + " has not arrived");
                }
            }
        }
    }
}
