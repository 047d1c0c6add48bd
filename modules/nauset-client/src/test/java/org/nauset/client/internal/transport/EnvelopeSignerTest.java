package org.nauset.client.internal.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.channel.EventLoop;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.nauset.client.ClusterClient;
import org.nauset.client.Credentials;
import org.nauset.client.fake.FakeCluster;
import org.nauset.client.gateway.Gateway;
import org.nauset.client.gateway.GatewaySettings;
import org.nauset.client.gateway.GatewayStart;
import org.nauset.client.gateway.Submission;
import org.nauset.protocol.api.CallerRole;
import org.nauset.protocol.crypto.Ed25519Keys;
import org.nauset.protocol.crypto.KeyUnavailableException;
import org.nauset.protocol.crypto.SigningKey;
import org.nauset.protocol.crypto.VerifyingKey;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.envelope.EntryKind;
import org.nauset.protocol.envelope.Envelope;

class EnvelopeSignerTest {
    private FakeCluster cluster;
    private Credentials credentials;

    @BeforeEach
    void startCluster() throws IOException {
        cluster = new FakeCluster(4, 1);
        credentials = cluster.getGatewayCredentials(0);
    }

    @AfterEach
    void stopCluster() {
        cluster.close();
    }

    @Test
    void signsAgainAfterALocalKeyHasFailedOnce() {
        SigningKey delegate = credentials.getKey();
        AtomicBoolean hasFailed = new AtomicBoolean();
        SigningKey key = new SigningKey() {
            @Override
            public byte[] getPublicKey() {
                return delegate.getPublicKey();
            }

            @Override
            public byte[] sign(byte[] message) {
                if (!hasFailed.getAndSet(true)) {
                    throw new KeyUnavailableException("test", null);
                }
                return delegate.sign(message);
            }
        };
        EnvelopeSigner signer = new EnvelopeSigner(
                cluster.getContext(), key, cluster.getContext().selectEventLoop());

        assertThat(signer.signEnvelopes(createEnvelopes(0, 1))).isCompletedExceptionally();
        assertThat(signer.signEnvelopes(createEnvelopes(0, 1))).isCompleted();
    }

    @Test
    void keepsTheOrderOfLargeAndSmallBatches() {
        EventLoop eventLoop = cluster.getContext().selectEventLoop();
        EnvelopeSigner signer = new EnvelopeSigner(cluster.getContext(), credentials.getKey(), eventLoop);
        List<Envelope> signed = new ArrayList<>();
        CompletableFuture<Void> last = CompletableFuture.completedFuture(signer)
                .thenComposeAsync(
                        ignored -> {
                            assertThat(signer.signEnvelopes(createEnvelopes(0, 500))
                                            .thenAccept(signed::addAll))
                                    .isNotDone();
                            return signer.signEnvelopes(createEnvelopes(500, 501))
                                    .thenAccept(signed::addAll);
                        },
                        eventLoop);

        assertThat(last).succeedsWithin(FakeCluster.TIMEOUT);
        assertThat(signed.stream().map(Envelope::getFirstSequence))
                .isEqualTo(LongStream.range(0, 501).boxed().toList());
        VerifyingKey key = Ed25519Keys.decodeVerifyingKey(credentials.getKey().getPublicKey());
        assertThat(signed)
                .allMatch(envelope -> Envelope.decode(envelope.getEncoded())
                        .verifySignature(cluster.getContext().getSigningContext(), key));
    }

    @Test
    void closesTheGatewayIfItsKeyFails() {
        AtomicBoolean isBroken = new AtomicBoolean();
        SigningKey key = new SigningKey() {
            @Override
            public byte[] sign(byte[] message) {
                if (isBroken.get()) {
                    throw new IllegalStateException("the key is unavailable");
                }
                return credentials.getKey().sign(message);
            }

            @Override
            public byte[] getPublicKey() {
                return credentials.getKey().getPublicKey();
            }
        };
        try (Gateway gateway = Gateway.open(
                cluster.getContext(),
                Credentials.create(CallerRole.GATEWAY, 0, key),
                GatewaySettings.DEFAULTS,
                GatewayStart.FIRST_USE,
                receipt -> {})) {
            FakeCluster.assertAllFinal(FakeCluster.submitPayloads(gateway, 0, 1));
            // If the key failed before the call, a new link's token could close the gateway first.
            assertThat(gateway.submit(FakeCluster.createPayload(1), sequence -> isBroken.set(true))
                            .outcome())
                    .failsWithin(FakeCluster.TIMEOUT)
                    .withThrowableThat()
                    .withMessageContaining("the key is unavailable");
        }
    }

    @Test
    void callsARemoteKeyOffTheEventLoopAndOutlastsItsOutages() throws InterruptedException {
        AtomicBoolean isOffline = new AtomicBoolean(true);
        AtomicInteger signatureCount = new AtomicInteger();
        Semaphore failures = new Semaphore(0);
        Set<String> threadNames = ConcurrentHashMap.newKeySet();
        SigningKey key = new SigningKey() {
            @Override
            public byte[] sign(byte[] message) {
                threadNames.add(Thread.currentThread().getName());
                if (isOffline.get()) {
                    failures.release();
                    throw new KeyUnavailableException("the HSM is offline", null);
                }
                signatureCount.incrementAndGet();
                return credentials.getKey().sign(message);
            }

            @Override
            public byte[] getPublicKey() {
                return credentials.getKey().getPublicKey();
            }

            @Override
            public boolean isRemote() {
                return true;
            }
        };
        Credentials remote = Credentials.create(CallerRole.GATEWAY, 0, key);
        try (ClusterClient client = new ClusterClient(cluster.getContext(), remote);
                Gateway gateway = Gateway.open(
                        cluster.getContext(),
                        remote,
                        GatewaySettings.DEFAULTS,
                        GatewayStart.FIRST_USE,
                        receipt -> {})) {
            assertThatThrownBy(() -> client.getStatus(0)).hasMessageContaining("the HSM is offline");
            isOffline.set(false);
            FakeCluster.assertAllFinal(FakeCluster.submitPayloads(gateway, 0, 1));
            List.of(0, 1, 2, 3).forEach(client::getStatus);

            isOffline.set(true);
            failures.drainPermits();
            List<Submission> submissions = new ArrayList<>(FakeCluster.submitPayloads(gateway, 1, 1));
            assertThat(failures.tryAcquire(3, FakeCluster.TIMEOUT.toSeconds(), TimeUnit.SECONDS))
                    .isTrue();
            assertThat(client.findReceipt(0)).isPresent();
            assertThat(gateway.getLastError()).hasMessageContaining("the HSM is offline");
            submissions.addAll(FakeCluster.submitPayloads(gateway, 2, 2000));
            isOffline.set(false);

            FakeCluster.assertAllFinal(submissions);
            assertThat(signatureCount).hasValueLessThan(1000);
        }
        assertThat(threadNames).allMatch(name -> name.startsWith("nauset-client-signer"));
        assertThatThrownBy(() -> remote.deriveRequestSecret(Digest.ZERO)).hasMessageContaining("request_secret_file");
    }

    private List<Envelope> createEnvelopes(long firstSequence, long endSequence) {
        return LongStream.range(firstSequence, endSequence)
                .mapToObj(sequence -> Envelope.createUnsigned(
                        EntryKind.INSTRUCTION,
                        true,
                        credentials.getClientId(),
                        sequence,
                        List.of(FakeCluster.createPayload(sequence))))
                .toList();
    }
}
