package org.nauset.cli;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import org.nauset.admin.cluster.ClusterLayout;
import org.nauset.client.ClientConfig;
import org.nauset.client.ClientContext;
import org.nauset.client.ClusterClient;
import org.nauset.client.Credentials;
import org.nauset.client.gateway.Gateway;
import org.nauset.client.gateway.GatewaySettings;
import org.nauset.client.gateway.GatewayStart;
import org.nauset.client.gateway.Submission;
import org.nauset.client.reader.EntryReader;
import org.nauset.protocol.api.CallerRole;
import org.nauset.protocol.encoding.Bytes;

/**
 * Measures the client library against a running test cluster of at least 128 gateways. The arguments are the operation
 * (fill, read or look-up), the cluster's directory and the number of entries in the log, which fill must have written.
 */
final class ClientBenchmark {
    private static final int GATEWAY_COUNT = 128;
    private static final int PAYLOAD_BYTES = 300;

    /** Over all gateways, about 2,000 entries per block. */
    private static final int OPEN_INSTRUCTIONS_PER_GATEWAY = 96;

    private static final int LOOKUP_COUNT = 300;
    private static final Duration TIMEOUT = Duration.ofMinutes(1);

    private final ClusterLayout layout;
    private final ClientContext context;
    private final long entryCount;

    private ClientBenchmark(ClusterLayout layout, ClientContext context, long entryCount) {
        this.layout = layout;
        this.context = context;
        this.entryCount = entryCount;
    }

    public static void main(String[] arguments) {
        ClusterLayout layout = new ClusterLayout(Path.of(arguments[1]));
        try (ClientContext context = ClientContext.open(ClientConfig.read(layout.getReaderConfigFile()))) {
            ClientBenchmark benchmark = new ClientBenchmark(layout, context, Long.parseLong(arguments[2]));
            switch (arguments[0]) {
                case "fill" -> benchmark.fillLog();
                case "read" -> benchmark.measureReader();
                case "look-up" -> benchmark.measureLookups();
                default ->
                    throw new IllegalArgumentException(
                            "operation=" + arguments[0] + "; expected fill, read or look-up");
            }
        }
    }

    private void fillLog() {
        List<CompletableFuture<Void>> results = new ArrayList<>();
        try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            IntStream.range(0, GATEWAY_COUNT)
                    .forEach(index ->
                            results.add(CompletableFuture.runAsync(() -> submitInstructions(index), executor)));
        }
        results.forEach(CompletableFuture::join);
    }

    private void submitInstructions(int gatewayIndex) {
        GatewaySettings settings = GatewaySettings.DEFAULTS.withMaxEnvelopeInstructions(OPEN_INSTRUCTIONS_PER_GATEWAY);
        Bytes payload = Bytes.wrap(new byte[PAYLOAD_BYTES]);
        try (Gateway gateway =
                Gateway.open(context, readCredentials(gatewayIndex), settings, GatewayStart.FIRST_USE, receipt -> {})) {
            Deque<Submission> openSubmissions = new ArrayDeque<>();
            for (long sequence = 0; sequence < entryCount / GATEWAY_COUNT; sequence++) {
                if (openSubmissions.size() == OPEN_INSTRUCTIONS_PER_GATEWAY) {
                    openSubmissions.remove().outcome().join();
                }
                gateway.waitForCapacity().join();
                openSubmissions.add(gateway.submit(payload));
            }
            openSubmissions.forEach(submission -> submission.outcome().join());
        }
    }

    private void measureReader() {
        Credentials credentials =
                ClientConfig.read(layout.getReaderConfigFile()).readCredentials(CallerRole.READER);
        long startNanos = System.nanoTime();
        long blockCount = 0;
        try (EntryReader reader = EntryReader.open(context, credentials, 0)) {
            for (; reader.getNextPosition() < entryCount; blockCount++) {
                Objects.requireNonNull(reader.readBlock(TIMEOUT));
            }
        }
        System.out.printf(
                Locale.ROOT,
                "entries_per_second=%.0f entries_per_block=%d%n",
                entryCount * 1e9 / (System.nanoTime() - startNanos),
                entryCount / blockCount);
    }

    /** Each lookup includes a TLS connection and the verification of the receipt. */
    private void measureLookups() {
        List<Credentials> credentials = IntStream.range(0, GATEWAY_COUNT)
                .mapToObj(this::readCredentials)
                .toList();
        Random random = new Random(1);
        long[] elapsedNanos = new long[LOOKUP_COUNT];
        for (int i = 0; i < LOOKUP_COUNT; i++) {
            try (ClusterClient client = new ClusterClient(context, credentials.get(random.nextInt(GATEWAY_COUNT)))) {
                long startNanos = System.nanoTime();
                var _ = client.findReceipt(random.nextLong(entryCount / GATEWAY_COUNT))
                        .orElseThrow();
                elapsedNanos[i] = System.nanoTime() - startNanos;
            }
        }
        Arrays.sort(elapsedNanos);
        System.out.printf(
                Locale.ROOT,
                "lookup_p50_ms=%.1f lookup_p99_ms=%.1f%n",
                elapsedNanos[LOOKUP_COUNT / 2] / 1e6,
                elapsedNanos[LOOKUP_COUNT * 99 / 100] / 1e6);
    }

    private Credentials readCredentials(int gatewayIndex) {
        return ClientConfig.read(layout.getGatewayConfigFile(gatewayIndex))
                .readCredentials(context.getGenesis(), CallerRole.GATEWAY);
    }
}
