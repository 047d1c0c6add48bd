package org.nauset.client.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.nauset.client.fake.FakeCluster.assertAllFinal;
import static org.nauset.client.fake.FakeCluster.createPayload;
import static org.nauset.client.fake.FakeCluster.submitPayloads;
import static org.nauset.client.fake.FakeCluster.waitForOutcome;
import static org.nauset.client.fake.FakeCluster.waitUntil;

import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Predicate;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nauset.client.Credentials;
import org.nauset.client.fake.Behavior;
import org.nauset.client.fake.FakeCluster;
import org.nauset.client.member.MemberClient;
import org.nauset.protocol.api.CallerRole;
import org.nauset.protocol.block.Entry;
import org.nauset.protocol.block.Receipt;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.WireFormat;
import org.nauset.protocol.envelope.Attributes;
import org.nauset.protocol.envelope.EntryKind;
import org.nauset.protocol.envelope.Envelope;
import org.nauset.protocol.genesis.ProtocolParameters;
import org.nauset.protocol.version.ProtocolRules;

/** Clients across the activation of protocol version 4. */
final class ActivationTest {
    @AutoClose
    private final FakeCluster cluster =
            new FakeCluster(4, 1, List.of(), ProtocolRules.TAG_VERSION, ActivationTest::maximizePayloadLimit);

    private final List<Envelope> sentEnvelopes = new CopyOnWriteArrayList<>();

    ActivationTest() throws IOException {
        cluster.getValidators().forEach(validator -> validator.envelopeListener = sentEnvelopes::add);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void signsOpenEnvelopesAgainWithoutARequestDigest(boolean isOrdered) {
        GatewaySettings settings =
                GatewaySettings.DEFAULTS.withOrdered(isOrdered).withMaxEnvelopeInstructions(4);
        Gateway gateway = cluster.openGateway(0, settings, GatewayStart.FIRST_USE, receipt -> {});
        cluster.setMaxBlockEnvelopes(0);
        List<Submission> submissions = submitPayloads(gateway, 0, 10);
        Submission expiring = gateway.submit(createPayload(10), Instant.EPOCH);
        Submission cancelled = gateway.cancel(gateway.submit(createPayload(11)).sequence());
        waitForEnvelope(Envelope::hasDeadlines);
        waitForEnvelope(envelope -> envelope.getKind() == EntryKind.CANCELLATION);

        cluster.activateSessionVersion();
        cluster.setMaxBlockEnvelopes(Integer.MAX_VALUE);

        assertAllFinal(submissions);
        assertThat(waitForOutcome(expiring).status()).isEqualTo(Outcome.Status.EXPIRED);
        assertThat(waitForOutcome(cancelled).status()).isEqualTo(Outcome.Status.CANCELLED);
        assertThat(cluster.getLedger().getEntries())
                .hasSize(12)
                .extracting(Entry::attributes)
                .containsOnly(Attributes.NONE);
        Outcome later = waitForOutcome(gateway.submit(createPayload(12)));
        assertThat(later.status()).isEqualTo(Outcome.Status.FINAL);
        assertThat(later.receipt().leaf().attributes().getRequestDigest().getLength())
                .isEqualTo(16);
    }

    @Test
    void cancelsAnInstructionThatFitsOnlyTheEarlierFraming() {
        Gateway gateway = cluster.openGateway(0);
        cluster.setMaxBlockEnvelopes(0);
        Submission oversized = gateway.submit(Bytes.wrap(
                new byte[cluster.getContext().getCommittee().parameters().maxPayloadBytes()]));
        waitForEnvelope(envelope -> true);
        List<Submission> later = submitPayloads(gateway, 1, 2);

        cluster.activateSessionVersion();
        cluster.setMaxBlockEnvelopes(Integer.MAX_VALUE);

        assertThat(waitForOutcome(oversized).status()).isEqualTo(Outcome.Status.CANCELLED);
        assertAllFinal(later);
    }

    @Test
    void acceptsTheEarlierEnvelopesReceiptAfterSigningAgain() {
        cluster.getValidators().forEach(validator -> validator.setBehavior(Behavior.WITHHOLD));
        Submission submission = cluster.openGateway(0).submit(createPayload(0));
        waitUntil(() -> cluster.getLedger().getEntries().size() == 1);

        cluster.activateSessionVersion();
        waitForEnvelope(envelope -> envelope.getFormat() == WireFormat.V4);
        cluster.getLedger().certifiesEmptyBlocks = true;
        cluster.getValidators().forEach(validator -> validator.setBehavior(Behavior.HONEST));

        assertAllFinal(List.of(submission));
        assertThat(cluster.getLedger().getEntries()).extracting(Entry::format).containsExactly(WireFormat.V1);
    }

    @Test
    void rejectsAnEqualPayloadWithARequestDigestForAnInstructionWithoutOne() {
        cluster.setMaxBlockEnvelopes(0);
        Submission submission = cluster.openGateway(0).submit(createPayload(0));
        waitForEnvelope(envelope -> true);

        cluster.activateSessionVersion();
        cluster.orderInstruction(0, Attributes.NONE.withRequestDigest(Bytes.wrap(new byte[16])));

        assertThat(waitForOutcome(submission).status()).isEqualTo(Outcome.Status.CONFLICT);
    }

    @Test
    void needsNoFreshnessProofIfItStartsWithAnOutdatedEpoch() {
        cluster.activateSessionVersion();
        cluster.getValidators().forEach(validator -> validator.provesFreshness = false);

        assertAllFinal(submitPayloads(cluster.openGateway(0), 0, 3));

        assertThat(sentEnvelopes).extracting(Envelope::getFormat).containsOnly(WireFormat.V4);
    }

    @Test
    void memberSignsItsRegistrationAgain() {
        cluster.getValidator(0).envelopeListener = envelope -> cluster.activateSessionVersion();
        MemberClient member = new MemberClient(cluster.getContext(), cluster.getMemberCredentials(0));

        Receipt receipt = member.enrolClient(
                        Credentials.create(CallerRole.GATEWAY, 0, new byte[32])
                                .getCaller()
                                .toIdentity(),
                        FakeCluster.TIMEOUT)
                .orElseThrow();

        assertThat(receipt.leaf().format()).isEqualTo(WireFormat.V4);
        assertThat(receipt.leaf().kind()).isEqualTo(EntryKind.ENROLMENT);
    }

    private static ProtocolParameters maximizePayloadLimit(ProtocolParameters base) {
        return new ProtocolParameters(
                base.maxEnvelopeBytes() - ProtocolParameters.ENVELOPE_OVERHEAD_BYTES - Integer.BYTES,
                base.maxEnvelopeBytes(),
                base.maxUnitBytes(),
                base.maxUnitEnvelopes(),
                base.maxUnitInstructions(),
                base.fixedVotes(),
                base.priorityTierSize(),
                base.gcDepth(),
                base.sequenceWindow(),
                base.snapshotInterval(),
                base.maxGatewaysPerMember(),
                base.maxReadersPerMember());
    }

    private void waitForEnvelope(Predicate<Envelope> filter) {
        waitUntil(() -> sentEnvelopes.stream().anyMatch(filter));
    }
}
