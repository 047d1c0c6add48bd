package org.nauset.http.reader;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.function.UnaryOperator;
import org.eclipse.jetty.server.Handler;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;
import org.eclipse.jetty.util.Callback;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.nauset.client.fake.Behavior;
import org.nauset.client.fake.FakeCluster;
import org.nauset.client.fake.FakeValidator;
import org.nauset.http.server.BearerToken;
import org.nauset.http.server.HttpServer;
import org.nauset.http.server.ServiceHandler;
import org.nauset.protocol.control.ProposalBuilder;
import org.nauset.protocol.control.SampleChange;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.encoding.SigningContext;
import org.nauset.protocol.encoding.WireFormat;
import org.nauset.protocol.envelope.Attributes;
import org.nauset.protocol.envelope.EntryKind;
import org.nauset.protocol.envelope.Envelope;
import org.nauset.protocol.envelope.EnvelopeHeader;
import org.nauset.protocol.envelope.KeyPublication;
import org.nauset.protocol.epoch.EpochProof;
import org.nauset.protocol.file.NetworkAddress;
import org.nauset.protocol.genesis.Committee;
import org.nauset.protocol.sealing.KeyDirectory;
import org.nauset.protocol.sealing.Keyring;
import org.nauset.protocol.sealing.PayloadSealer;
import org.nauset.protocol.sealing.SealedPayload;

class ReaderServiceTest {
    private static final int ENTRY_COUNT = 12;
    private static final FeedLimits LONG_TIMEOUTS =
            new FeedLimits(8, FakeCluster.TIMEOUT, FakeCluster.TIMEOUT, Duration.ofSeconds(2), FakeCluster.TIMEOUT);

    @TempDir
    Path stateDirectory;

    private final HttpClient client = HttpClient.newHttpClient();
    private FakeCluster cluster;
    private ReaderService service;
    private HttpServer server;
    private String token;
    private Keyring keyring;
    private UnaryOperator<Handler> handlerDecorator = UnaryOperator.identity();

    @BeforeEach
    void startCluster() throws IOException {
        cluster = new FakeCluster(4, 2);
        for (int sequence = 0; sequence < ENTRY_COUNT; sequence++) {
            cluster.orderInstruction(sequence, Attributes.NONE);
        }
    }

    @AfterEach
    void stopAll() {
        client.shutdownNow();
        server.close();
        service.close();
        cluster.close();
    }

    @Test
    void pagesHaveEveryVerifiedEntryDespiteALiarAndTheWatermarkPassesThem() throws Exception {
        cluster.getLedger().certifiesEmptyBlocks = true;
        cluster.getValidator(0).setBehavior(Behavior.ALTER_CONTENT);
        startService(LONG_TIMEOUTS, PageResource.MAX_RESPONSE_BYTES);
        List<JsonNode> entries = new ArrayList<>();
        while (entries.size() < ENTRY_COUNT) {
            JsonNode page = readJson("/v1/entries?limit=5&from_position=" + entries.size(), 200);
            assertThat(page.get("entries").size()).isBetween(1, 5);
            page.get("entries").forEach(entries::add);
            assertThat(page.get("next_position").asInt()).isEqualTo(entries.size());
            assertMatchesSchema(page, "EntryPage");
        }

        for (int position = 0; position < ENTRY_COUNT; position++) {
            assertThat(Bytes.wrap(entries.get(position).get("payload_base64").binaryValue()))
                    .isEqualTo(FakeCluster.createPayload(position));
        }
        assertMatchesSchema(entries.getFirst(), "Entry");
        long lastTimestamp = entries.getLast().get("timestamp").asLong();
        FakeCluster.waitUntil(() -> readJson("/v1/entries?from_position=" + ENTRY_COUNT, 200)
                        .get("watermark")
                        .asLong()
                > lastTimestamp);
        FakeCluster.waitUntil(() -> sendRequest("/readyz", null).statusCode() == 200);
        assertThat(sendRequest("/metrics", null).body())
                .contains("nauset_reader_served_entries_total{stream=\"entries\"} 12.0")
                .contains("nauset_reader_opened_streams_total{stream=\"entries\"} 1.0");
    }

    @Test
    void refusesACursorOfAnotherStreamOrBeyondTheEnd() throws Exception {
        cluster.getLedger().certifiesEmptyBlocks = true;
        startService(
                new FeedLimits(8, FakeCluster.TIMEOUT, Duration.ofMillis(50), FakeCluster.TIMEOUT, FakeCluster.TIMEOUT),
                PageResource.MAX_RESPONSE_BYTES);
        String endPath = "/v1/entries?from_position=" + ENTRY_COUNT;
        String streamId = readJson(endPath, 200).get("stream").asText();
        assertThat(streamId)
                .isEqualTo(cluster.getContext()
                                .getSigningContext()
                                .clusterId()
                                .toBytes()
                                .toHex() + "/entries");
        readJson(endPath + "&stream=" + streamId, 200);
        assertRefusal(endPath + "&stream=0" + streamId, 409, "this service has stream=" + streamId);

        String laterPath = "/v1/entries?from_position=" + (ENTRY_COUNT + 1);
        assertRefusal(laterPath, 409, "exceeds the end at position=" + ENTRY_COUNT);
        cluster.orderInstruction(ENTRY_COUNT, Attributes.NONE);
        readJson(laterPath, 200);
    }

    @Test
    void removedMemberIsReadyWhileAValidatorServesItsInbox(@TempDir Path keyDirectory) throws Exception {
        Committee committee = cluster.getContext().getCommittee();
        EpochProof proof = cluster.createEpochProof(
                new ProposalBuilder(committee, 0)
                        .removeMember(0)
                        .putMember(SampleChange.createMember(4))
                        .build(),
                4);
        cluster.getValidators().forEach(validator -> validator.setEpochProofs(proof));
        keyring = Keyring.openOrCreate(keyDirectory.resolve("keyring"));
        startService(LONG_TIMEOUTS, PageResource.MAX_RESPONSE_BYTES);

        FakeCluster.waitUntil(() -> sendRequest("/readyz", null).statusCode() == 200);
        cluster.getValidators().forEach(FakeValidator::crash);
        FakeCluster.waitUntil(() -> sendRequest("/readyz", null).statusCode() == 503);
    }

    @Test
    void inboxStopsAtAMissingKeyAndContinuesOnceItIsInstalled(@TempDir Path keyDirectory) throws Exception {
        cluster.getLedger().certifiesEmptyBlocks = true;
        Keyring sourceKeyring = Keyring.openOrCreate(keyDirectory.resolve("source"));
        KeyPublication publication = new KeyPublication(0, sourceKeyring.createKey(), false);
        SigningContext signingContext = cluster.getContext().getSigningContext();
        cluster.orderEnvelope(Envelope.signKeyPublication(
                signingContext, cluster.getMemberCredentials(0).getKey(), 0, publication));
        Digest gatewayId = cluster.getGatewayCredentials(0).getClientId();
        SealedPayload sealed = new PayloadSealer(signingContext.clusterId(), gatewayId, 0)
                .sealPayload(
                        KeyDirectory.EMPTY.withPublications(List.of(publication)),
                        List.of(0),
                        FakeCluster.createPayload(7));
        Attributes addressed = Attributes.NONE.withRecipients(List.of(0));
        cluster.orderEnvelope(Envelope.createUnsigned(
                new EnvelopeHeader(WireFormat.V4, EntryKind.INSTRUCTION, false, gatewayId),
                ENTRY_COUNT,
                List.of(FakeCluster.createPayload(6), sealed.payload(), FakeCluster.createPayload(8)),
                List.of(addressed, sealed.attributes(), addressed)));
        keyring = Keyring.openOrCreate(keyDirectory.resolve("reader"));
        startService(LONG_TIMEOUTS, PageResource.MAX_RESPONSE_BYTES);

        // Whether a longer page from ordinal 0 includes the undecided entry depends on the entry's age.
        assertThat(readJson("/v1/inbox?from_ordinal=0&limit=1", 200).findValuesAsText("status"))
                .containsExactly("valid");
        JsonNode undecided = readJson("/v1/inbox?from_ordinal=1", 200);
        assertThat(undecided.findValuesAsText("status")).containsExactly("key_unavailable");
        assertThat(undecided.at("/entries/0/payload_base64").isNull()).isTrue();
        assertThat(undecided.get("next_ordinal").asInt()).isEqualTo(1);
        assertThat(undecided.get("watermark")).isEqualTo(undecided.at("/entries/0/timestamp"));
        assertMatchesSchema(undecided, "InboxPage");
        assertMatchesSchema(undecided.at("/entries/0"), "InboxEntry");

        Files.createLink(
                keyring.getKeyFile(publication.publicKey()), sourceKeyring.getKeyFile(publication.publicKey()));
        JsonNode decided = readJson("/v1/inbox?from_ordinal=1&wait_seconds=60", 200);

        assertThat(decided.findValuesAsText("status")).containsExactly("valid", "valid");
        assertThat(Bytes.wrap(decided.at("/entries/0/payload_base64").binaryValue()))
                .isEqualTo(FakeCluster.createPayload(7));
        long timestamp = decided.at("/entries/0/timestamp").asLong();
        FakeCluster.waitUntil(
                () -> readJson("/v1/inbox?from_ordinal=3", 200).get("watermark").asLong() > timestamp);
        assertThat(sendRequest("/metrics", null).body())
                .contains("nauset_reader_key_unavailable_pages_total 1.0")
                .contains("nauset_reader_checked_key_blocks_total{sender=\"0\"}");
    }

    @Test
    void prunedPositionGets410AndARetainedOneIsServed() throws Exception {
        cluster.getValidators().forEach(validator -> validator.setFirstRetainedPosition(10));
        startService(LONG_TIMEOUTS, PageResource.MAX_RESPONSE_BYTES);

        assertThat(readJson("/v1/entries?from_position=9", 410).get("error").asText())
                .isEqualTo("pruned");
        assertThat(readJson("/v1/entries?from_position=10", 200)
                        .at("/entries/0/position")
                        .asInt())
                .isEqualTo(10);
    }

    @Test
    void unreachableClusterGets503WithTheCause() throws Exception {
        cluster.getValidators().forEach(FakeValidator::crash);
        startService(
                new FeedLimits(8, Duration.ofMillis(50), FakeCluster.TIMEOUT, Duration.ZERO, FakeCluster.TIMEOUT),
                1 << 20);

        FakeCluster.waitUntil(() -> readJson("/v1/entries?from_position=0", 503)
                .get("message")
                .asText()
                .startsWith("cannot read position=0: UNAVAILABLE: validatorIndex="));
        assertThat(sendRequest("/readyz", null).statusCode()).isEqualTo(503);
        assertThat(sendRequest("/livez", null).statusCode()).isEqualTo(200);
    }

    @Test
    void stoppedClusterGets503AtItsEndButItsEntriesAreServed() throws Exception {
        cluster.getLedger().certifiesEmptyBlocks = false;
        startService(
                new FeedLimits(8, Duration.ofMillis(50), FakeCluster.TIMEOUT, Duration.ZERO, FakeCluster.TIMEOUT),
                1 << 20);

        assertThat(readJson("/v1/entries?from_position=11&wait_seconds=60", 200).get("entries"))
                .hasSize(1);
        FakeCluster.waitUntil(
                () -> sendRequest("/v1/entries?from_position=12", token).body().contains("new checkpoint"));
    }

    @Test
    void memoryOfAWrittenResponseIsReleasedAndALargerPageIsRefused() throws Exception {
        startService(LONG_TIMEOUTS, 1000);
        for (int index = 0; index < 20; index++) {
            FakeCluster.waitUntil(() ->
                    sendRequest("/v1/entries?from_position=0&limit=1", token).statusCode() == 200);
        }
        FakeCluster.waitUntil(
                () -> sendRequest("/v1/entries?from_position=0", token).statusCode() == 429);
    }

    /** Responses to the requests with limit=1 are never written, as if their consumers had stopped reading. */
    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void consumersThatStopReadingExcludeNoOther() throws Exception {
        Semaphore answeredRequests = new Semaphore(0);
        handlerDecorator = handler -> new Handler.Wrapper(handler) {
            @Override
            public boolean handle(Request request, Response response, Callback callback) throws Exception {
                Response stalledResponse = new Response.Wrapper(request, response) {
                    @Override
                    public void write(boolean isLast, ByteBuffer content, Callback writeCallback) {
                        answeredRequests.release();
                    }
                };
                boolean isStalled = request.getHttpURI().getQuery().contains("limit=1");
                return super.handle(request, isStalled ? stalledResponse : response, callback);
            }
        };
        startService(LONG_TIMEOUTS, 10_000);
        String path = "/v1/entries?from_position=0&wait_seconds=60&limit=";
        assumeTrue(sendRequest(path + 2, token).statusCode() == 200);
        for (int consumerIndex = 0; consumerIndex < 60; consumerIndex++) {
            var _ = client.sendAsync(
                    HttpRequest.newBuilder(URI.create(server.getUrl() + path + 1))
                            .header("Authorization", "Bearer " + token)
                            .build(),
                    HttpResponse.BodyHandlers.discarding());
            answeredRequests.acquire();
        }

        readJson(path + 2, 200);
    }

    @Test
    void invalidRequestsAreRefusedBeforeAStreamIsOpened() throws Exception {
        startService(LONG_TIMEOUTS, PageResource.MAX_RESPONSE_BYTES);

        assertThat(sendRequest("/v1/entries?from_position=0", null).statusCode())
                .isEqualTo(401);
        assertThat(sendRequest("/v1/entries?from_position=0", token + "0").statusCode())
                .isEqualTo(401);
        assertRefusal("/v1/entries", 400, "from_position is missing");
        assertRefusal("/v1/entries?from_position=Z%FCrich", 400, "percent-encoded UTF-8");
        assertRefusal("/v1/entries?from_position=-1", 400, "from_position=-1");
        assertRefusal("/v1/entries?from_position=99999999999999999999", 400, "expected an integer");
        assertRefusal("/v1/entries?from_ordinal=0", 400, "from_ordinal is unknown");
        assertRefusal("/v1/entries?from_position=0&from_position=1", 400, "repeated");
        assertRefusal("/v1/entries?from_position=0&limit=0", 400, "limit=0");
        assertRefusal("/v1/entries?from_position=0&wait_seconds=61", 400, "wait_seconds=61");
        assertRefusal("/v1/inbox?from_ordinal=0", 404, "--keyring");
        assertRefusal("/v1/entries/0", 404, "expected /v1/entries");
        assertThat(sendRequest("/metrics", null).body()).contains("opened_streams_total{stream=\"entries\"} 0.0");
    }

    @Test
    void inboxOfARemovedMemberEndsWithItsLastWatermark(@TempDir Path keyDirectory) throws Exception {
        cluster.orderInstruction(ENTRY_COUNT, Attributes.NONE.withRecipients(List.of(0)));
        cluster.orderInstruction(ENTRY_COUNT + 1, Attributes.NONE);
        EpochProof proof = cluster.createEpochProof(
                new ProposalBuilder(cluster.getContext().getCommittee(), 0)
                        .removeMember(0)
                        .putMember(SampleChange.createMember(4))
                        .build(),
                4);
        cluster.getValidators().forEach(validator -> validator.setEpochProofs(proof));
        keyring = Keyring.openOrCreate(keyDirectory.resolve("keyring"));
        startService(LONG_TIMEOUTS, PageResource.MAX_RESPONSE_BYTES);

        long timestamp = readJson("/v1/inbox?from_ordinal=0", 200)
                .at("/entries/0/timestamp")
                .asLong();
        FakeCluster.waitUntil(() -> readJson("/v1/inbox?from_ordinal=1", 200).has("is_complete"));
        JsonNode page = readJson("/v1/inbox?from_ordinal=1", 200);
        assertThat(page.get("entries")).isEmpty();
        assertThat(page.get("watermark").asLong()).isGreaterThan(timestamp);
    }

    private void startService(FeedLimits limits, int maxResponseBytes) throws Exception {
        service = new ReaderService(
                cluster.getContext(), cluster.getReaderCredentials(), keyring, limits, maxResponseBytes);
        server = new HttpServer(NetworkAddress.parse("127.0.0.1:0"), null, 100);
        server.startServing(
                handlerDecorator.apply(new ServiceHandler(service, BearerToken.readOrCreate(stateDirectory))));
        token = Files.readString(stateDirectory.resolve("token")).strip();
    }

    private void assertMatchesSchema(JsonNode document, String schemaName) {
        JsonNode required = readJson("/openapi.json", 200).at("/components/schemas/" + schemaName + "/required");
        assertThat(document.fieldNames())
                .toIterable()
                .containsExactlyElementsOf(
                        required.valueStream().map(JsonNode::asText).toList());
    }

    private void assertRefusal(String path, int expectedStatusCode, String expectedText) {
        assertThat(readJson(path, expectedStatusCode).get("message").asText()).contains(expectedText);
    }

    private JsonNode readJson(String path, int expectedStatusCode) {
        HttpResponse<String> response = sendRequest(path, token);
        assertThat(response.statusCode()).as(response.body()).isEqualTo(expectedStatusCode);
        return assertDoesNotThrow(() -> new ObjectMapper().readTree(response.body()));
    }

    private HttpResponse<String> sendRequest(String path, String bearerToken) {
        HttpRequest.Builder request = HttpRequest.newBuilder(URI.create(server.getUrl() + path));
        if (bearerToken != null) {
            request.header("Authorization", "Bearer " + bearerToken);
        }
        return assertDoesNotThrow(() -> client.send(request.build(), HttpResponse.BodyHandlers.ofString()));
    }
}
