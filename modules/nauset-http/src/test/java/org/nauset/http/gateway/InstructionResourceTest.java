package org.nauset.http.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.nauset.client.ClientContext;
import org.nauset.client.fake.Behavior;
import org.nauset.client.fake.FakeCluster;
import org.nauset.client.fake.FakeValidator;
import org.nauset.client.gateway.GatewaySettings;
import org.nauset.gateway.DurableGateway;
import org.nauset.gateway.DurableStatus;
import org.nauset.gateway.JournalSettings;
import org.nauset.http.server.BearerToken;
import org.nauset.http.server.HttpServer;
import org.nauset.http.server.ServiceHandler;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.envelope.Attributes;
import org.nauset.protocol.envelope.Envelope;
import org.nauset.protocol.file.NetworkAddress;

class InstructionResourceTest {
    @Test
    void keyThatIsRenumberedDuringItsRequestGetsTheSequenceOfItsReceipt(@TempDir Path directory) throws Exception {
        try (FakeCluster cluster = new FakeCluster(4, 1);
                DurableGateway gateway = DurableGateway.open(
                        cluster.getContext(),
                        cluster.getGatewayCredentials(0),
                        GatewaySettings.DEFAULTS,
                        JournalSettings.createForSqlite(directory.resolve("journal.sqlite")));
                HttpServer server = new HttpServer(NetworkAddress.parse("127.0.0.1:0"), null, 16);
                HttpClient client = HttpClient.newHttpClient()) {
            server.startServing(
                    new ServiceHandler(new GatewayService(gateway, false), BearerToken.readOrCreate(directory)));
            FakeCluster.waitUntil(() -> gateway.getStatus().phase() == DurableStatus.Phase.ACTIVE);
            CompletableFuture<Envelope> censored = new CompletableFuture<>();
            cluster.getValidators().forEach(validator -> {
                validator.setBehavior(Behavior.CENSOR);
                validator.envelopeListener = envelope -> {
                    if (envelope.getKind().usesGatewaySequence()) {
                        censored.complete(envelope);
                    }
                };
            });

            CompletableFuture<HttpResponse<String>> response = client.sendAsync(
                    HttpRequest.newBuilder(URI.create(server.getUrl() + "/v1/instructions/k0?wait_seconds=60"))
                            .header(
                                    "Authorization",
                                    "Bearer "
                                            + Files.readString(directory.resolve("token"))
                                                    .strip())
                            .PUT(HttpRequest.BodyPublishers.ofString("pay 1"))
                            .build(),
                    HttpResponse.BodyHandlers.ofString());
            cluster.orderEnvelope(copyForAnotherKey(censored.get(FakeCluster.TIMEOUT.toSeconds(), TimeUnit.SECONDS)));
            cluster.getValidators().forEach(validator -> validator.setBehavior(Behavior.HONEST));

            assertThat(censored.join().getFirstSequence()).isZero();
            assertThat(response.join().body()).contains("\"status\":\"final\",\"sequence\":1,");
        }
    }

    /** Each reading of the executor's clock is 1 s after the previous one, so every sealing has waited too long. */
    @Test
    void sealingBacklogRefusesOnlySealedPayments(@TempDir Path directory) throws Exception {
        AtomicLong nanoClock = new AtomicLong();
        try (FakeCluster cluster = new FakeCluster(4, 1);
                DurableGateway gateway = DurableGateway.open(
                        cluster.getContext(),
                        cluster.getGatewayCredentials(0),
                        GatewaySettings.DEFAULTS,
                        JournalSettings.createForSqlite(directory.resolve("journal.sqlite")));
                HttpServer server = new HttpServer(NetworkAddress.parse("127.0.0.1:0"), null, 16);
                HttpClient client = HttpClient.newHttpClient()) {
            cluster.getLedger().certifiesEmptyBlocks = true;
            GatewayService service = new GatewayService(
                    gateway,
                    false,
                    new BodyBudget(1 << 20, System::nanoTime),
                    new SealingExecutor(Runnable::run, () -> nanoClock.addAndGet(TimeUnit.SECONDS.toNanos(1))));
            server.startServing(new ServiceHandler(service, BearerToken.readOrCreate(directory)));
            FakeCluster.waitUntil(() -> gateway.getStatus().phase() == DurableStatus.Phase.ACTIVE);
            String url = server.getUrl() + "/v1/instructions/k0?wait_seconds=60&recipients=index:1&sealed=";

            assertThat(sendPayment(client, directory, url + true).statusCode()).isEqualTo(429);
            assertThat(sendPayment(client, directory, url + false).statusCode()).isEqualTo(200);
        }
    }

    /** The first process pays member 2 under the name that member 1 had. The second has no epoch file, and reaches no validator. */
    @Test
    void nameOfAnUnconfirmedEpochGivesNeitherAPaymentNorAConflict(@TempDir Path directory) throws Exception {
        try (FakeCluster cluster = new FakeCluster(4, 1)) {
            cluster.getLedger().certifiesEmptyBlocks = true;
            cluster.passName(1, 2);
            assertThat(sendPayments(cluster, directory, true, "k0/member-1", "k1/member-3"))
                    .satisfiesExactly(
                            reply -> assertThat(reply.body()).contains("\"recipients\":[2]"),
                            reply -> assertThat(reply.body()).contains("\"recipients\":[3]"));
            cluster.getValidators().forEach(FakeValidator::crash);

            assertThat(sendPayments(cluster, directory, false, "k0/member-1", "k1/member-3", "k2/member-1"))
                    .extracting(HttpResponse::statusCode)
                    .containsExactly(503, 200, 503);
        }
    }

    /** @param payments each is a key and a recipient, separated by a slash */
    private static List<HttpResponse<String>> sendPayments(
            FakeCluster cluster, Path directory, boolean isReachable, String... payments) throws Exception {
        try (ClientContext context = cluster.openContext(directory.resolve("epochs-" + isReachable));
                DurableGateway gateway = DurableGateway.open(
                        context,
                        cluster.getGatewayCredentials(0),
                        GatewaySettings.DEFAULTS,
                        JournalSettings.createForSqlite(directory.resolve("journal.sqlite")));
                HttpServer server = new HttpServer(NetworkAddress.parse("127.0.0.1:0"), null, 16);
                HttpClient client = HttpClient.newHttpClient()) {
            server.startServing(
                    new ServiceHandler(new GatewayService(gateway, false), BearerToken.readOrCreate(directory)));
            if (isReachable) {
                FakeCluster.waitUntil(() -> gateway.getStatus().phase() == DurableStatus.Phase.ACTIVE);
            }
            List<HttpResponse<String>> replies = new ArrayList<>();
            for (String payment : payments) {
                replies.add(sendPayment(
                        client,
                        directory,
                        server.getUrl() + "/v1/instructions/"
                                + payment.replace("/", "?sealed=false&wait_seconds=60&recipients=")));
            }
            return replies;
        }
    }

    private static HttpResponse<String> sendPayment(HttpClient client, Path directory, String url) throws Exception {
        String token = Files.readString(directory.resolve("token")).strip();
        return client.send(
                HttpRequest.newBuilder(URI.create(url))
                        .header("Authorization", "Bearer " + token)
                        .PUT(HttpRequest.BodyPublishers.ofString("pay 1"))
                        .build(),
                HttpResponse.BodyHandlers.ofString());
    }

    /** What a copy of the gateway's process would sign under the same number. */
    private static Envelope copyForAnotherKey(Envelope envelope) {
        byte[] requestDigest = envelope.getAttributes(0).getRequestDigest().toByteArray();
        requestDigest[10] ^= 1;
        return Envelope.createUnsigned(
                envelope.getHeader(),
                envelope.getFirstSequence(),
                envelope.getPayloads(),
                List.of(Attributes.NONE.withRequestDigest(Bytes.wrap(requestDigest))));
    }
}
