package org.nauset.client.reader;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.nauset.client.ClusterClient;
import org.nauset.client.Credentials;
import org.nauset.client.fake.Behavior;
import org.nauset.client.fake.FakeCluster;
import org.nauset.client.gateway.Gateway;
import org.nauset.client.member.MemberClient;
import org.nauset.protocol.api.ApiMessages;
import org.nauset.protocol.api.CallerRole;
import org.nauset.protocol.block.Checkpoint;
import org.nauset.protocol.genesis.ClientIdentity;
import org.nauset.protocol.grpc.ValidatorStatus;

/** The order has two entries in two blocks. Validators that are behind, or lie, know only the first. */
class CurrentAnswerTest {
    private static final int STALE_REPLY_COUNT = 3;

    @AutoClose
    private FakeCluster cluster;

    @AutoClose
    private HistoryClient history;

    private Checkpoint firstCheckpoint;

    @BeforeEach
    void finalizeTwoBlocks() throws IOException {
        cluster = new FakeCluster(4, 1);
        history = new HistoryClient(cluster.getContext(), cluster.getReaderCredentials());
        try (Gateway gateway = cluster.openGateway(0)) {
            firstCheckpoint = FakeCluster.waitForOutcome(gateway.submit(FakeCluster.createPayload(0)))
                    .receipt()
                    .checkpoint();
            FakeCluster.assertAllFinal(FakeCluster.submitPayloads(gateway, 1, 1));
        }
    }

    @Test
    void waitsForValidatorsThatAreStartingAfterACrash() {
        reportFirstBlockAtFirst(
                status -> status.setPhase(ValidatorStatus.Phase.STARTING).setLastSignedRound(1));
        assertThat(history.findEndPosition()).isEqualTo(2);
    }

    @Test
    void countsNoRetiredValidator() {
        reportFirstBlockAtFirst(
                status -> status.setRole(ValidatorStatus.Role.RETIRED).setLastSignedRound(1));
        assertThat(history.findEndPosition()).isEqualTo(2);
    }

    /** One validator can deliver a receipt while the others still lack its checkpoint. */
    @Test
    void waitsForTheBlocksOfTheRoundsThatAQuorumHasSigned() {
        reportFirstBlockAtFirst(status -> status);
        assertThat(history.findEndPosition()).isEqualTo(2);
    }

    @Test
    void ignoresALiarsLowOrHighRound() {
        reportFirstBlockAtFirst(status -> status);
        cluster.getValidator(0)
                .setStatusFilter(
                        status -> rewindStatus(status).setLastSignedRound(0).setCertifiedHeight(9));
        assertThat(history.findEndPosition()).isEqualTo(2);

        cluster.getValidator(0).setStatusFilter(status -> status.setLastSignedRound(-1));
        assertThat(history.findEndPosition()).isEqualTo(2);
        cluster.getValidator(0).setStatusFilter(status -> status.setLastSignedRound(Long.MAX_VALUE));
        assertThat(history.findEndPosition()).isEqualTo(2);
    }

    @Test
    void reportsAnAbsenceOnlyFromValidatorsThatAreUpToDate() {
        reportFirstBlockAtFirst(status -> status);
        assertThat(history.fetchReceipt(1).leaf().position()).isOne();
        assertThatThrownBy(() -> history.fetchReceipt(2)).hasMessageStartingWith("NOT_FOUND");
    }

    /** A quorum without the block can consist of f liars, a restarted signer of its checkpoint, and f validators that lag. */
    @Test
    void findsAReceiptThatAQuorumLacksAtFirst() {
        reportFirstBlockAtFirst(status -> status);
        cluster.getValidators().forEach(validator -> validator.isAtReportedHeight = true);
        cluster.getValidator(0).setBehavior(Behavior.LOW_HINT);

        try (ClusterClient client = new ClusterClient(cluster.getContext(), cluster.getGatewayCredentials(0))) {
            assertThat(client.findReceipt(1)).isPresent();
            assertThat(client.findReceipt(2)).isEmpty();
        }
    }

    /** Validators refuse GetStatus to such a key. */
    @ParameterizedTest
    @EnumSource(names = {"HONEST", "SILENT", "LOW_HINT"})
    void provesAnAbsenceToARevokedGateway(Behavior behavior) {
        Credentials credentials = cluster.getGatewayCredentials(0);
        new MemberClient(cluster.getContext(), cluster.getMemberCredentials(0))
                .revokeClient(credentials.getCaller().toIdentity(), FakeCluster.TIMEOUT);
        cluster.getValidator(3).setBehavior(behavior);

        try (ClusterClient client = new ClusterClient(cluster.getContext(), credentials)) {
            assertThat(client.findReceipt(1)).isPresent();
            assertThat(client.findReceipt(2)).isEmpty();
        }
    }

    @Test
    void findsAClientThatAQuorumLacksAtFirst() {
        ClientIdentity identity = Credentials.create(CallerRole.GATEWAY, 1, new byte[32])
                .getCaller()
                .toIdentity();
        new MemberClient(cluster.getContext(), cluster.getMemberCredentials(1))
                .enrolClient(identity, FakeCluster.TIMEOUT);
        reportFirstBlockAtFirst(status -> status);

        try (ClusterClient client = new ClusterClient(cluster.getContext(), cluster.getReaderCredentials())) {
            for (int index = 0; index < 4; index++) {
                assertThat(client.getStatus(index).getCertifiedHeight()).isOne();
                cluster.getValidator(index).isAtReportedHeight = true;
            }

            assertThat(client.findClient(identity.computeId())).contains(identity);
        }
    }

    @ParameterizedTest
    @EnumSource(names = {"SILENT", "FALSE_NOT_ENROLLED"})
    void asksAValidatorAgainThatHasFailedOnce(Behavior liarBehavior) {
        cluster.getValidator(0).setBehavior(liarBehavior);
        cluster.getValidator(1).failingStatusCount.set(1);

        assertThat(history.findEndPosition()).isEqualTo(2);
    }

    /** No block follows the reported rounds, as during a pause of ordering. */
    @Test
    void closeEndsARunningEndQuery() {
        ClusterClient client = new ClusterClient(cluster.getContext(), cluster.getGatewayCredentials(0));
        cluster.getValidators()
                .forEach(validator -> validator.setStatusFilter(status -> {
                    client.close();
                    return status.setLastSignedRound(1000);
                }));

        assertThatThrownBy(() -> client.findReceipt(2)).hasMessage("UNAVAILABLE: the client is closed");
    }

    @Test
    void closedClientStartsNoEndQuery() {
        history.close();

        assertThatThrownBy(history::findEndPosition).hasMessage("UNAVAILABLE: the client is closed");
    }

    @Test
    void failsWithoutAQuorum() {
        cluster.getValidator(0).crash();
        cluster.getValidator(1).crash();
        assertThatThrownBy(history::findEndPosition)
                .hasMessageStartingWith("UNAVAILABLE")
                .hasMessageContaining("quorumSize=3");
    }

    @Test
    void enrolmentOfARevokedGenesisClientFails() {
        MemberClient member = new MemberClient(cluster.getContext(), cluster.getMemberCredentials(0));
        ClientIdentity identity = cluster.getGatewayCredentials(0).getCaller().toIdentity();
        assertThat(member.enrolClient(identity, FakeCluster.TIMEOUT)).isEmpty();

        member.revokeClient(identity, FakeCluster.TIMEOUT);
        assertThatThrownBy(() -> member.enrolClient(identity, FakeCluster.TIMEOUT))
                .hasMessageStartingWith("REVOKED");
    }

    @Test
    void enrolmentFailsAlthoughTheOwnValidatorHidesTheRevocation() {
        MemberClient member = new MemberClient(cluster.getContext(), cluster.getMemberCredentials(1));
        ClientIdentity identity = Credentials.create(CallerRole.GATEWAY, 1, new byte[32])
                .getCaller()
                .toIdentity();
        member.enrolClient(identity, FakeCluster.TIMEOUT);
        member.revokeClient(identity, FakeCluster.TIMEOUT);

        cluster.getValidator(1)
                .setStaleEnvelopeFilter(reply -> reply.clearIsRevoked().clearRevocation());
        assertThatThrownBy(() -> member.enrolClient(identity, FakeCluster.TIMEOUT))
                .hasMessageStartingWith("REVOKED");
    }

    private void reportFirstBlockAtFirst(UnaryOperator<ValidatorStatus.Builder> change) {
        cluster.getValidators().forEach(validator -> {
            AtomicInteger replyCount = new AtomicInteger();
            validator.setStatusFilter(status ->
                    replyCount.incrementAndGet() > STALE_REPLY_COUNT ? status : change.apply(rewindStatus(status)));
        });
    }

    private ValidatorStatus.Builder rewindStatus(ValidatorStatus.Builder status) {
        return status.setCertifiedHeight(1).setCheckpoint(ApiMessages.toByteString(firstCheckpoint.encode()));
    }
}
