package org.nauset.validator.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.stream.Stream;
import org.assertj.core.api.Assertions;
import org.nauset.client.ClientContext;
import org.nauset.client.Credentials;
import org.nauset.client.gateway.Gateway;
import org.nauset.client.gateway.GatewaySettings;
import org.nauset.client.gateway.GatewayStart;
import org.nauset.client.reader.EntryBlock;
import org.nauset.client.reader.EntryReader;
import org.nauset.consensus.recovery.SigningState;
import org.nauset.protocol.api.CallerRole;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.genesis.DealtCluster;
import org.nauset.protocol.genesis.ProtocolParameters;
import org.nauset.storage.LogStore;
import org.nauset.storage.StoreExecutors;
import org.nauset.storage.StoreSettings;
import org.nauset.storage.disk.LocalDisk;
import org.nauset.validator.config.TestConfigFiles;
import org.nauset.validator.config.ValidatorConfig;

/** Four real validators inside the test JVM, with TLS, signatures and fsync. */
final class InProcessCluster implements AutoCloseable {
    static final int VALIDATOR_COUNT = 4;

    private final DealtCluster dealt;
    private final List<ValidatorConfig> configs = new ArrayList<>();
    private final Map<Integer, Validator> validators = new HashMap<>();
    private final ClientContext clientContext;
    private final HttpClient httpClient = HttpClient.newHttpClient();

    InProcessCluster(Path directory) throws IOException {
        dealt = DealtCluster.dealCluster(
                0,
                ProtocolParameters.createDefaults(VALIDATOR_COUNT),
                findFreeAddresses(),
                findFreeAddresses(),
                List.of(0),
                new Random(1));
        for (int index = 0; index < VALIDATOR_COUNT; index++) {
            String toml = """
                    metrics_listen_address = "%s"
                    idle_round_interval_millis = 50
                    min_free_disk_bytes = 0
                    peer_thread_count = 1
                    client_thread_count = 1
                    """.formatted(TestSupport.findFreeAddress());
            configs.add(ValidatorConfig.read(
                    TestConfigFiles.writeValidator(directory.resolve("validator-" + index), dealt, index, toml)));
            initializeStore(configs.getLast());
        }
        clientContext = ClientContext.open(dealt.genesis(), Map.of(), List.of(), 1);
    }

    ValidatorConfig getConfig(int validatorIndex) {
        return configs.get(validatorIndex);
    }

    Path getConfigFile(int validatorIndex) {
        return configs.get(validatorIndex).storage().dataDirectory().resolveSibling("validator.toml");
    }

    Validator startValidator(int validatorIndex, ValidatorExtensions extensions) {
        Validator validator = Validator.start(configs.get(validatorIndex), extensions);
        validators.put(validatorIndex, validator);
        return validator;
    }

    void startValidators(int... validatorIndexes) {
        Arrays.stream(validatorIndexes).forEach(index -> startValidator(index, ValidatorExtensions.NONE));
    }

    /** Asserts that none of them has failed. */
    void stopValidators(int... validatorIndexes) {
        for (int index : validatorIndexes) {
            Validator validator = validators.remove(index);
            validator.close();
            assertThat(validator.waitForFailure()).isEmpty();
        }
    }

    void waitUntilReady() {
        for (int index : validators.keySet()) {
            TestSupport.waitUntil(
                    "validatorIndex=" + index + " is ready",
                    () -> requestPath(index, "/readyz").statusCode() == 200);
        }
    }

    HttpResponse<String> requestPath(int validatorIndex, String path) {
        URI uri = URI.create("http://" + configs.get(validatorIndex).network().metricsListenAddress() + path);
        return httpClient
                .sendAsync(HttpRequest.newBuilder(uri).build(), HttpResponse.BodyHandlers.ofString())
                .join();
    }

    Gateway openGateway() {
        Credentials credentials = Credentials.create(
                CallerRole.GATEWAY, 0, dealt.clientSeeds().getFirst().toByteArray());
        return Gateway.open(
                clientContext, credentials, GatewaySettings.DEFAULTS, GatewayStart.FIRST_USE, receipt -> {});
    }

    /** Returns the payloads of the first entryCount entries, read from one validator and verified. */
    List<Bytes> readPayloads(int validatorIndex, int entryCount) {
        Credentials credentials =
                Credentials.create(CallerRole.READER, 0, dealt.getReaderSeed().toByteArray());
        List<Bytes> payloads = new ArrayList<>();
        try (EntryReader reader = EntryReader.openPinned(clientContext, credentials, 0, validatorIndex)) {
            while (payloads.size() < entryCount) {
                EntryBlock block = reader.readBlock(Duration.ofSeconds(60));
                assertThat(block)
                        .as("validatorIndex=%d, lastError=%s", validatorIndex, reader.getLastError())
                        .isNotNull();
                block.entries().forEach(entry -> payloads.add(entry.payload()));
            }
        }
        return payloads;
    }

    @Override
    public void close() {
        clientContext.close();
        httpClient.close();
        validators.values().forEach(Validator::close);
    }

    private static List<String> findFreeAddresses() {
        return Stream.generate(() -> TestSupport.findFreeAddress().toString())
                .limit(VALIDATOR_COUNT)
                .toList();
    }

    private static void initializeStore(ValidatorConfig config) {
        Queue<Runnable> tasks = new ArrayDeque<>();
        StoreExecutors executors = StoreExecutors.shareExecutor(tasks::add, Assertions::fail);
        StoreSettings settings = StoreSettings.createDefaults(config.genesis(), config.validatorIndex());
        try (LogStore store = LogStore.open(new LocalDisk(config.storage().dataDirectory()), settings, executors)) {
            SigningState.initializeStore(store);
            store.requestSync(() -> {});
            while (!tasks.isEmpty()) {
                tasks.remove().run();
            }
        }
    }
}
