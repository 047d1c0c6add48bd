package org.nauset.cli.observer;

import io.grpc.ForwardingServerCall;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.nauset.admin.cluster.ClusterLayout;
import org.nauset.admin.cluster.TestClusterOptions;
import org.nauset.admin.cluster.TestClusterWriter;
import org.nauset.admin.cluster.ValidatorAddresses;
import org.nauset.client.ClientConfig;
import org.nauset.client.ClientContext;
import org.nauset.client.gateway.Gateway;
import org.nauset.client.gateway.GatewaySettings;
import org.nauset.client.gateway.GatewayStart;
import org.nauset.observer.ObserverConfig;
import org.nauset.observer.ObserverProcess;
import org.nauset.protocol.Polling;
import org.nauset.protocol.api.CallerRole;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.file.TextFiles;
import org.nauset.protocol.grpc.SyncChunk;
import org.nauset.validator.config.ValidatorConfig;
import org.nauset.validator.peer.LoopbackPorts;
import org.nauset.validator.runtime.Observer;
import org.nauset.validator.runtime.Validator;
import org.nauset.validator.runtime.ValidatorExtensions;

/** Four validators and one observer inside the test JVM, with TLS, signatures and fsync. */
public final class ObservedCluster implements AutoCloseable {
    static final Duration TIMEOUT = Duration.ofMinutes(2);
    private static final int VALIDATOR_COUNT = 4;

    public final ClusterLayout layout;

    /** Closed in reverse order. */
    private final Deque<Runnable> cleanups = new ArrayDeque<>();

    public ObservedCluster(Path directory) {
        layout = new ClusterLayout(directory);
        int nodeCount = VALIDATOR_COUNT + 1;
        List<ValidatorAddresses> addresses = ValidatorAddresses.assignAddresses(
                nodeCount,
                List.of(ValidatorAddresses.LOOPBACK_HOST),
                LoopbackPorts.reservePorts(nodeCount * ValidatorAddresses.PORTS_PER_VALIDATOR));
        TestClusterWriter.writeCluster(
                TestClusterOptions.createDefaults(directory, addresses.subList(0, VALIDATOR_COUNT), 1)
                        .withValidatorSettings(_ ->
                                Map.of("min_free_disk_bytes", 0, "peer_thread_count", 1, "client_thread_count", 1)),
                addresses.subList(VALIDATOR_COUNT, nodeCount));
        appendSetting("observer.toml", "min_free_disk_bytes = 0");
        appendSetting("validator.toml", "min_free_disk_bytes = 0");
    }

    Path getObserverFile(String name) {
        return layout.getObserverDirectory(0).resolve(name);
    }

    void appendSetting(String fileName, String line) {
        editFile(fileName, text -> text + line + "\n");
    }

    void editFile(String fileName, UnaryOperator<String> edit) {
        Path file = getObserverFile(fileName);
        TextFiles.writeText(file, edit.apply(TextFiles.readText(file, 1 << 16)));
    }

    public ObserverConfig readObserverConfig() {
        return ObserverConfig.read(getObserverFile("observer.toml"));
    }

    /** @param chunkFilters by validator index; each returns what is sent to an observer instead of a chunk, or null */
    public List<Validator> startValidators(Map<Integer, ChunkFilter> chunkFilters) {
        return IntStream.range(0, VALIDATOR_COUNT)
                .mapToObj(index -> {
                    ChunkFilter filter = chunkFilters.getOrDefault(index, chunk -> chunk);
                    Validator validator = Validator.start(
                            ValidatorConfig.read(layout.getValidatorConfigFile(index)), new ValidatorExtensions() {
                                @Override
                                public List<ServerInterceptor> getInterceptors() {
                                    return List.of(filter);
                                }
                            });
                    cleanups.push(validator::close);
                    return validator;
                })
                .toList();
    }

    public Observer startObserver() {
        ObserverConfig config = readObserverConfig();
        Observer observer = ObserverProcess.startObserver(config, openContext(config.reader()), /* isDemoted= */ false);
        cleanups.push(observer::close);
        return observer;
    }

    ClientContext openContext(ClientConfig config) {
        ClientContext context = ClientContext.open(config);
        cleanups.push(context::close);
        return context;
    }

    /** Returns the payloads once they are final. Only once per cluster. */
    List<Bytes> submitPayments(int count, int payloadBytes) {
        ClientConfig config = ClientConfig.read(layout.getGatewayConfigFile(0));
        Random random = new Random(1);
        List<Bytes> payloads = new ArrayList<>();
        Map<Long, Bytes> payloadsBySequence = new HashMap<>();
        List<Long> finalSequences = new CopyOnWriteArrayList<>();
        try (Gateway gateway = Gateway.open(
                openContext(config),
                config.readCredentials(CallerRole.GATEWAY),
                GatewaySettings.DEFAULTS,
                GatewayStart.FIRST_USE,
                receipt -> finalSequences.add(receipt.leaf().sequence()))) {
            for (int index = 0; index < count; index++) {
                byte[] payload = new byte[payloadBytes];
                random.nextBytes(payload);
                payloadsBySequence.put(gateway.submit(Bytes.wrap(payload)).sequence(), Bytes.wrap(payload));
            }
            Polling.waitUntil("the payments are final", TIMEOUT, () -> finalSequences.size() == count);
        }
        finalSequences.forEach(sequence -> payloads.add(payloadsBySequence.get(sequence)));
        return payloads;
    }

    @Override
    public void close() {
        cleanups.forEach(Runnable::run);
    }

    @FunctionalInterface
    public interface ChunkFilter extends ServerInterceptor {
        @Nullable
        SyncChunk filterChunk(SyncChunk chunk);

        @Override
        default <Q, R> ServerCall.Listener<Q> interceptCall(
                ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
            return next.startCall(
                    new ForwardingServerCall.SimpleForwardingServerCall<>(call) {
                        @Override
                        @SuppressWarnings("unchecked")
                        public void sendMessage(R message) {
                            R sent = message instanceof SyncChunk chunk ? (R) filterChunk(chunk) : message;
                            if (sent != null) {
                                super.sendMessage(sent);
                            }
                        }
                    },
                    headers);
        }
    }
}
