package org.nauset.client.internal.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.EventLoop;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.nauset.client.Credentials;
import org.nauset.client.fake.FakeCluster;
import org.nauset.client.gateway.Gateway;
import org.nauset.client.gateway.GatewaySettings;
import org.nauset.client.gateway.GatewayStart;
import org.nauset.protocol.api.CallerRole;
import org.nauset.protocol.crypto.Ed25519Keys;
import org.nauset.protocol.crypto.SigningKey;
import org.nauset.protocol.crypto.VerifyingKey;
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
