package org.nauset.cli.observer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.nauset.admin.validator.OfflineStore;
import org.nauset.cli.ValidatorSelection;
import org.nauset.client.ClientConfig;
import org.nauset.client.ClientContext;
import org.nauset.client.ClientException;
import org.nauset.client.ClusterClient;
import org.nauset.client.Credentials;
import org.nauset.client.reader.EntryBlock;
import org.nauset.client.reader.EntryReader;
import org.nauset.client.reader.HistoryClient;
import org.nauset.consensus.message.BlockReply;
import org.nauset.consensus.message.BlockRequest;
import org.nauset.consensus.message.EpochFrame;
import org.nauset.consensus.message.PeerMessage;
import org.nauset.consensus.message.PeerStatus;
import org.nauset.observer.Promotion;
import org.nauset.protocol.Polling;
import org.nauset.protocol.api.ApiMessages;
import org.nauset.protocol.api.CallerRole;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.file.ConfigException;
import org.nauset.protocol.genesis.Genesis;
import org.nauset.protocol.genesis.Member;
import org.nauset.protocol.grpc.ErrorCode;
import org.nauset.protocol.grpc.SyncChunk;
import org.nauset.validator.monitoring.HealthProbe;
import org.nauset.validator.monitoring.MonitoringServer;
import org.nauset.validator.runtime.Observer;
import org.nauset.validator.runtime.Validator;

class ObserverTest {
    private static final int PAYMENT_COUNT = 40;

    private ObservedCluster cluster;

    @BeforeEach
    void writeCluster(@TempDir Path directory) {
        cluster = new ObservedCluster(directory);
    }

    @AfterEach
    void closeCluster() {
        cluster.close();
    }

    @Test
    void oneHonestSourceSuppliesEveryBlock() {
        AtomicInteger corruptedCount = new AtomicInteger();
        cluster.startValidators(Map.of(
                0,
                        chunk -> {
                            if (!isBlockReply(chunk)) {
                                return chunk;
                            }
                            corruptedCount.incrementAndGet();
                            byte[] content = chunk.getContent().toByteArray();
                            content[content.length / 2] ^= 1;
                            return chunk.toBuilder()
                                    .setContent(ByteString.copyFrom(content))
                                    .build();
                        },
                1, chunk -> isStatus(chunk) ? chunk : null,
                2,
                        chunk -> isStatus(chunk)
                                ? createChunk(new PeerStatus(1L << 40, 1L << 40, 1, 0, new BitSet()), 9)
                                : null));
        List<Bytes> expectedPayloads = cluster.submitPayments(PAYMENT_COUNT, 20_000);
        Observer observer = cluster.startObserver();

        assertThat(readPayloads(PAYMENT_COUNT)).isEqualTo(expectedPayloads);
        Polling.waitUntil(
                "the observer has asked the first validator", ObservedCluster.TIMEOUT, () -> corruptedCount.get() > 0);
        observer.throwIfFailed();
    }

    @Test
    void oversizedAndUnrequestedFramesEndOnlyTheirStream() {
        cluster.startValidators(Map.of(
                0,
                        chunk -> chunk.toBuilder()
                                .setRemainingBytes(Integer.MAX_VALUE)
                                .build(),
                1, _ -> createChunk(new BlockRequest(1, 1, 0, 1), 0)));
        List<Bytes> expectedPayloads = cluster.submitPayments(PAYMENT_COUNT, 300);
        Observer observer = cluster.startObserver();

        assertThat(readPayloads(PAYMENT_COUNT)).isEqualTo(expectedPayloads);
        Polling.waitUntil(
                "only the honest validators are connected",
                ObservedCluster.TIMEOUT,
                () -> observer.getStatus().connectedPeers().equals(List.of(2, 3)));
    }

    @Test
    void readerGetsProofsFromTheObserverButNoClaimOfAbsence() {
        cluster.startValidators(Map.of());
        cluster.submitPayments(PAYMENT_COUNT, 300);
        cluster.startObserver();
        readPayloads(PAYMENT_COUNT);
        ClientConfig config = ClientConfig.read(cluster.getObserverFile("reader.toml"));
        ClientContext context = cluster.openContext(config);
        Credentials credentials = config.readCredentials(CallerRole.READER);

        try (HistoryClient history = new HistoryClient(context, credentials);
                ClusterClient client = new ClusterClient(context, credentials)) {
            Polling.waitUntil(
                    "the observer has indexed the block",
                    ObservedCluster.TIMEOUT,
                    () -> hasReceipt(history, PAYMENT_COUNT - 1));
            assertThat(history.findEndPosition(PAYMENT_COUNT, ObservedCluster.TIMEOUT))
                    .isEqualTo(PAYMENT_COUNT);

            assertUnavailable(history::findEndPosition, "the end of the order is unknown");
            assertUnavailable(
                    () -> history.findEndPosition(PAYMENT_COUNT + 1, ObservedCluster.TIMEOUT),
                    "the end of the order is unknown");
            assertUnavailable(history::listClients, "the end of the order is unknown");
            assertUnavailable(() -> history.fetchReceipt(PAYMENT_COUNT), "observer");
            assertUnavailable(() -> history.findPosition(Instant.now().plusSeconds(3600)), "observer");
            assertUnavailable(client::fetchEpochs, "the newest epoch is unknown");
            assertUnavailable(
                    () -> ValidatorSelection.selectValidators(context, credentials, List.of(4)),
                    "this reader uses only an observer");
            assertUnavailable(() -> client.findClient(Digest.ZERO), "observer");
            assertThatThrownBy(() -> client.getStatus(0))
                    .isInstanceOf(ConfigException.class)
                    .hasMessageContaining("observer_address");
            assertThatThrownBy(() -> client.getForkProofs(Member.OBSERVER_INDEX))
                    .hasMessageContaining("needs a validator");
        }
    }

    @Test
    void observerWithoutValidatorsServesItsHistoryAndIsNotTakenForIdle() {
        List<Validator> validators = cluster.startValidators(Map.of());
        List<Bytes> expectedPayloads = cluster.submitPayments(PAYMENT_COUNT, 300);
        Observer first = cluster.startObserver();
        readPayloads(PAYMENT_COUNT);
        validators.forEach(Validator::close);
        first.close();
        cluster.startObserver();

        assertThat(readPayloads(PAYMENT_COUNT)).isEqualTo(expectedPayloads);
        try (EntryReader reader = openReader(PAYMENT_COUNT)) {
            Polling.waitUntil("the reader names the cause", ObservedCluster.TIMEOUT, () -> {
                assertThat(reader.readBlock(Duration.ofMillis(50))).isNull();
                return Objects.requireNonNull(reader.getLastError())
                        .getMessage()
                        .contains("the observer is behind or cut off");
            });
        }
        MonitoringServer.Health health =
                HealthProbe.requestHealth(cluster.readObserverConfig().metricsListenAddress(), "/readyz");
        assertThat(Objects.requireNonNull(health).isHealthy()).isFalse();
        assertThat(health.detail()).contains("connectedCount=0 of validatorCount=4");
    }

    @Test
    void readerRejectsAnObserverWithAnotherKey() {
        cluster.startObserver();
        cluster.editFile("reader.toml", text -> text.replaceAll("[0-9a-f]{64}", "1".repeat(64)));

        try (EntryReader reader = openReader(0)) {
            assertThatThrownBy(() -> reader.readBlock(ObservedCluster.TIMEOUT))
                    .hasMessageContaining("not endorsed by observer_public_key");
        }
    }

    @Test
    void observerErasesASigningRecordOnlyAfterTheDirectoryIsMarked() {
        Path dataDirectory = cluster.getObserverFile("data");
        Genesis genesis = cluster.readObserverConfig().genesis();
        OfflineStore.initializeStore(dataDirectory, genesis, 0);
        assertThatThrownBy(cluster::startObserver).hasMessageContaining("holds a validator's signing record");

        OfflineStore.markRecovering(dataDirectory, genesis, 0);
        cluster.startObserver().close();

        assertThatThrownBy(() -> OfflineStore.removeMark(dataDirectory, genesis, 0))
                .hasMessageContaining("it has no signing record");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
        observer.toml  | peer_listen_address = 'a:1'       | unknown key: peer_listen_address
        observer.toml  | state_directory = 'data/state'    | would be lost with the data
        observer.toml  | further_reader_files = [1]        | expected an array of paths
        observer.toml  | further_reader_files = ['absent'] | absent
        observer.toml  | observer_address = 'a:1'          | observer_public_key is missing
        observer.toml  | retention_bytes = 100000000       | all other storage settings
        validator.toml | data_directory = 'other'          | expected data_directory=
        validator.toml | beacon_share_file = 'absent'      | absent
        validator.toml | round_interval_millis = 50        | start `nauset observer run` first
        """)
    void promotionWithABadSettingChangesNothing(String fileName, String line, String expectedMessage) {
        cluster.appendSetting(fileName, line);

        assertThatThrownBy(() -> new Promotion(cluster.readObserverConfig(), Duration.ZERO)
                        .promoteObserver(/* isForced= */ true))
                .hasMessageContaining(expectedMessage);
        assertThat(cluster.getObserverFile("state")).doesNotExist();
    }

    @Test
    void standbyWithTheFirstSitesAddressIsNotReady() {
        cluster.editFile(
                "validator.toml",
                text -> text.replaceAll("peer_listen_address.*", "peer_listen_address = '192.0.2.1:7100'"));

        assertThatThrownBy(new Promotion(cluster.readObserverConfig(), Duration.ZERO)::checkStandby)
                .hasMessageContaining("peer_listen_address=192.0.2.1:7100; expected an address of this host");
    }

    private EntryReader openReader(long fromPosition) {
        ClientConfig config = ClientConfig.read(cluster.getObserverFile("reader.toml"));
        return EntryReader.open(cluster.openContext(config), config.readCredentials(CallerRole.READER), fromPosition);
    }

    private List<Bytes> readPayloads(int count) {
        List<Bytes> payloads = new ArrayList<>();
        try (EntryReader reader = openReader(0)) {
            while (payloads.size() < count) {
                EntryBlock block = reader.readBlock(ObservedCluster.TIMEOUT);
                assertThat(block).as("lastError=%s", reader.getLastError()).isNotNull();
                block.entries().forEach(entry -> payloads.add(entry.payload()));
            }
        }
        return payloads;
    }

    private static boolean hasReceipt(HistoryClient history, long position) {
        try {
            return history.fetchReceipt(position).leaf().position() == position;
        } catch (ClientException error) {
            assertThat(error.getCode()).isEqualTo(ErrorCode.UNAVAILABLE);
            return false;
        }
    }

    private static void assertUnavailable(Runnable call, String expectedMessage) {
        assertThatThrownBy(call::run).hasMessageStartingWith("UNAVAILABLE").hasMessageContaining(expectedMessage);
    }

    private static boolean isStatus(SyncChunk chunk) {
        return chunk.getContent().size() < 100
                && chunk.getContent().byteAt(0)
                        == new PeerStatus(0, 0, 0, 0, new BitSet()).encode().toByteArray()[0];
    }

    /** Only its first chunk. */
    private static boolean isBlockReply(SyncChunk chunk) {
        return chunk.getContent().byteAt(0)
                == new BlockReply(0, List.of()).encode().toByteArray()[0];
    }

    private static SyncChunk createChunk(PeerMessage message, int epoch) {
        return SyncChunk.newBuilder()
                .setContent(ApiMessages.toByteString(new EpochFrame(epoch, message.encode()).encode()))
                .build();
    }
}
