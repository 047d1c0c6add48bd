package org.nauset.client.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.nauset.client.fake.FakeCluster;
import org.nauset.client.gateway.Outcome.Status;
import org.nauset.protocol.version.ProtocolRules;

/** The history check of protocol version 3 over gRPC, for a key with one earlier payment. */
class FreshnessTest {
    @AutoClose
    private final FakeCluster cluster = new FakeCluster(4, 1, List.of(), ProtocolRules.TAG_VERSION);

    FreshnessTest() throws IOException {}

    @BeforeEach
    void submitEarlierPayment() {
        try (Gateway gateway = cluster.openGateway(0)) {
            FakeCluster.assertAllFinal(FakeCluster.submitPayloads(gateway, 0, 1));
        }
    }

    @Test
    void rejectsTheProofOfAnEarlierNonce() {
        cluster.getValidator(0).replayedProof = cluster.getValidators().stream()
                .map(validator -> validator.lastProof)
                .filter(Objects::nonNull)
                .findFirst()
                .orElseThrow();

        assertOnlyTheEarlierPaymentConflicts();
    }

    @Test
    void rejectsAProofWhoseHeightIsNotCertified() {
        cluster.getValidator(0).forgesProofHeight = true;

        assertOnlyTheEarlierPaymentConflicts();
    }

    @Test
    void asksAnotherValidatorIfItsOwnRefusesTheProof() {
        cluster.getValidator(0).provesFreshness = false;
        assertOnlyTheEarlierPaymentConflicts();
    }

    private void assertOnlyTheEarlierPaymentConflicts() {
        List<Submission> submissions = cluster.submitBeforeFirstReceipt(GatewayStart.FIRST_USE, 2);

        assertThat(submissions)
                .extracting(submission -> FakeCluster.waitForOutcome(submission).status())
                .containsExactly(Status.CONFLICT, Status.FINAL);
    }
}
