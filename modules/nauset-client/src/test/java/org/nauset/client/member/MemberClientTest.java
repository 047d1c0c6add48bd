package org.nauset.client.member;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.nauset.client.ClusterClient;
import org.nauset.client.Credentials;
import org.nauset.client.fake.Behavior;
import org.nauset.client.fake.FakeCluster;
import org.nauset.client.fake.FakeValidator;
import org.nauset.client.gateway.Gateway;
import org.nauset.client.gateway.GatewaySettings;
import org.nauset.client.gateway.GatewayStart;
import org.nauset.client.gateway.Outcome;
import org.nauset.client.gateway.Submission;
import org.nauset.client.reader.EntryReader;
import org.nauset.protocol.api.CallerRole;
import org.nauset.protocol.block.Receipt;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.genesis.ClientIdentity;

class MemberClientTest {
    @Test
    void repeatsRegistrationsAfterRetentionHasDeletedTheirReceipts() throws IOException {
        try (FakeCluster cluster = new FakeCluster(4, 1)) {
            MemberClient member = new MemberClient(cluster.getContext(), cluster.getMemberCredentials(1));
            ClientIdentity identity = Credentials.create(CallerRole.GATEWAY, 1, new byte[32])
                    .getCaller()
                    .toIdentity();
            assertThat(member.enrolClient(identity, FakeCluster.TIMEOUT)).isPresent();
            cluster.getValidators().forEach(validator -> validator.setFirstRetainedPosition(1));
            assertThat(member.enrolClient(identity, FakeCluster.TIMEOUT)).isEmpty();

            assertThat(member.revokeClient(identity, FakeCluster.TIMEOUT).leaf().position())
                    .isOne();
            cluster.getValidators().forEach(validator -> validator.setFirstRetainedPosition(2));
            assertThatThrownBy(() -> member.revokeClient(identity, FakeCluster.TIMEOUT))
                    .hasMessageStartingWith("PRUNED")
                    .hasMessageContaining("is revoked");
            assertThatThrownBy(() -> member.enrolClient(identity, FakeCluster.TIMEOUT))
                    .hasMessageStartingWith("REVOKED");
        }
    }

    @Test
    void doesNotReportAnUncertifiedRevocationAsPruned() throws IOException {
        try (FakeCluster cluster = new FakeCluster(4, 1)) {
            cluster.openSession(0);
            AtomicInteger withheldCount = new AtomicInteger();
            for (FakeValidator validator : cluster.getValidators()) {
                validator.setFirstRetainedPosition(1);
                // More polls than one pass over the validators makes.
                validator.setStaleEnvelopeFilter(reply -> reply.hasRevocation() && withheldCount.incrementAndGet() <= 30
                        ? reply.clearRevocation()
                        : reply);
            }
            MemberClient member = new MemberClient(cluster.getContext(), cluster.getMemberCredentials(0));
            ClientIdentity identity =
                    cluster.getGatewayCredentials(0).getCaller().toIdentity();

            assertThat(member.revokeClient(identity, FakeCluster.TIMEOUT).leaf().position())
                    .isOne();
        }
    }

    @Test
    void reportsAFinalEnrolmentWhoseRevocationCheckFails() throws IOException {
        try (FakeCluster cluster = new FakeCluster(4, 1)) {

            MemberClient member = new MemberClient(cluster.getContext(), cluster.getMemberCredentials(0));
            ClientIdentity identity = Credentials.create(CallerRole.READER, 0, new byte[32])
                    .getCaller()
                    .toIdentity();

            // Otherwise a cold JVM would have to get the receipt within the short timeout.
            member.enrolClient(identity, FakeCluster.TIMEOUT);
            cluster.getValidators().subList(1, 4).forEach(validator -> validator.crash());

            assertThatThrownBy(() -> member.enrolClient(identity, Duration.ofSeconds(10)))
                    .hasMessageStartingWith(
                            "UNAVAILABLE: clientId=" + identity.computeId() + " is enrolled at position=0");
        }
    }

    @Test
    void reportsThatARegistrationWithoutAReceiptMayBeFinal() throws IOException {
        try (FakeCluster cluster = new FakeCluster(4, 1)) {
            cluster.getValidators().forEach(validator -> validator.setBehavior(Behavior.CENSOR));
            MemberClient member = new MemberClient(cluster.getContext(), cluster.getMemberCredentials(0));
            ClientIdentity identity = Credentials.create(CallerRole.READER, 0, new byte[32])
                    .getCaller()
                    .toIdentity();

            assertThatThrownBy(() -> member.enrolClient(identity, Duration.ofMillis(300)))
                    .hasMessageContaining("the enrolment may be final");
            assertThatThrownBy(() -> member.revokeClient(identity, Duration.ofMillis(300)))
                    .hasMessageContaining("the revocation may be final");
        }
    }

    @Test
    void refusesEveryBlockingCallOnAnEventLoop() throws IOException {
        try (FakeCluster cluster = new FakeCluster(4, 1);
                ClusterClient client = new ClusterClient(cluster.getContext(), cluster.getGatewayCredentials(0));
                EntryReader reader = EntryReader.open(cluster.getContext(), cluster.getReaderCredentials(), 0)) {
            MemberClient member = new MemberClient(cluster.getContext(), cluster.getMemberCredentials(0));
            ClientIdentity identity =
                    cluster.getGatewayCredentials(0).getCaller().toIdentity();
            List<Runnable> calls = List.of(
                    () -> client.getStatus(0),
                    () -> client.findReceipt(0),
                    () -> reader.readBlock(FakeCluster.TIMEOUT),
                    () -> member.revokeClient(identity, FakeCluster.TIMEOUT));
            for (Runnable call : calls) {
                assertThat(CompletableFuture.runAsync(call, cluster.getContext().selectEventLoop()))
                        .failsWithin(FakeCluster.TIMEOUT)
                        .withThrowableThat()
                        .withCauseInstanceOf(IllegalStateException.class);
            }
        }
    }

    @Test
    void enrolsAndRevokesAGatewayDespiteForgedReceipts() throws IOException {
        try (FakeCluster cluster = new FakeCluster(4, 1)) {
            cluster.getValidator(1).setBehavior(Behavior.FORGE_CHECKPOINT);
            MemberClient member = new MemberClient(cluster.getContext(), cluster.getMemberCredentials(1));
            Credentials credentials = Credentials.create(CallerRole.GATEWAY, 1, new byte[32]);
            ClientIdentity identity = credentials.getCaller().toIdentity();
            Receipt enrolment =
                    member.enrolClient(identity, FakeCluster.TIMEOUT).orElseThrow();
            cluster.getContext().getVerifier().verifyReceipt(enrolment);
            assertThat(member.enrolClient(identity, FakeCluster.TIMEOUT)).contains(enrolment);
            try (ClusterClient client = new ClusterClient(cluster.getContext(), cluster.getReaderCredentials())) {
                assertThat(client.findClient(identity.computeId())).contains(identity);
                assertThat(client.findClient(Digest.ZERO)).isEmpty();
            }

            GatewayStart start = GatewayStart.discover(cluster.getContext(), credentials, FakeCluster.TIMEOUT);
            assertThat(start).isEqualTo(new GatewayStart(1, 0, Map.of(), Set.of()));
            GatewaySettings settings = GatewaySettings.DEFAULTS.withOrdered(true);
            try (Gateway gateway = Gateway.open(cluster.getContext(), credentials, settings, start, receipt -> {})) {
                FakeCluster.assertAllFinal(FakeCluster.submitPayloads(gateway, 0, 1));
                // The gap at sequence 1 keeps this instruction open.
                Submission blocked = gateway.submit(2, Bytes.EMPTY);
                Receipt revocation = member.revokeClient(identity, FakeCluster.TIMEOUT);
                assertThat(FakeCluster.waitForOutcome(blocked))
                        .isEqualTo(new Outcome(Outcome.Status.REVOKED, revocation));
                assertThatThrownBy(() -> gateway.submit(Bytes.EMPTY)).hasMessageStartingWith("REVOKED");
            }
            assertThatThrownBy(() -> member.enrolClient(identity, FakeCluster.TIMEOUT))
                    .hasMessageStartingWith("REVOKED");
        }
    }
}
