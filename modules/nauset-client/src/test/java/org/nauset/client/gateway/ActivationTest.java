package org.nauset.client.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.nauset.client.fake.FakeCluster.assertAllFinal;
import static org.nauset.client.fake.FakeCluster.createPayload;
import static org.nauset.client.fake.FakeCluster.submitPayloads;
import static org.nauset.client.fake.FakeCluster.waitForOutcome;
import static org.nauset.client.fake.FakeCluster.waitUntil;

import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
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
import org.nauset.client.sealing.Instruction;
import org.nauset.client.sealing.PreparedInstruction;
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
    void signsOpenEnvelopesAgainWithARequestDigest(boolean isOrdered) {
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
                .extracting(entry -> entry.attributes().getRequestDigest())
                .doesNotHaveDuplicates()
                .doesNotContain(Bytes.EMPTY);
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

    /** The other process is of release 0.4.0 if it signs again without a request digest. */
    @ParameterizedTest
    @ValueSource(ints = {0, 16})
    void rejectsAnEqualPayloadOfTheNewFormatForAnInstructionOfTheEarlierOne(int requestDigestBytes) {
        cluster.setMaxBlockEnvelopes(0);
        Submission submission = cluster.openGateway(0).submit(createPayload(0));
        waitForEnvelope(envelope -> true);

        cluster.activateSessionVersion();
        cluster.orderInstruction(0, Attributes.NONE.withRequestDigest(Bytes.wrap(new byte[requestDigestBytes])));

        assertThat(waitForOutcome(submission).status()).isEqualTo(Outcome.Status.CONFLICT);
    }

    @Test
    void needsNoFreshnessProofIfItStartsWithAnOutdatedEpoch() {
        cluster.activateSessionVersion();
        cluster.getValidators().forEach(validator -> validator.provesFreshness = false);

        assertAllFinal(submitPayloads(cluster.openGateway(0), 0, 3));

        assertThat(sentEnvelopes).extracting(Envelope::getFormat).containsOnly(WireFormat.V4);
    }

    /** No validator supplies the epoch proof before its freshness proof. */
    @Test
    void signsNothingInTheEarlierFormatAfterAFreshBlockOfTheNewOne() {
        cluster.getLedger().setFormat(WireFormat.V4);
        Submission submission = cluster.openGateway(0).submit(createPayload(0));
        waitUntil(() -> !sentEnvelopes.isEmpty()
                || cluster.getValidators().stream().allMatch(validator -> validator.lastProof != null));

        cluster.activateSessionVersion();

        assertAllFinal(List.of(submission));
        assertThat(sentEnvelopes).extracting(Envelope::getFormat).containsOnly(WireFormat.V4);
    }

    @Test
    void preparedInstructionIsSignedInTheEarlierFormatWithoutItsRequestDigest() {
        Gateway gateway = cluster.openGateway(0);
        PreparedInstruction prepared = gateway.prepareInstruction(Instruction.createPublic(createPayload(0)));
        assertAllFinal(List.of(gateway.submit(prepared, sequence -> {})));
        gateway.close();
        cluster.activateSessionVersion();

        assertAllFinal(resumeInstruction(prepared).getResumedSubmissions());
    }

    @Test
    void resumesAnInstructionWithRecipientsWithoutAnEpochFile() {
        cluster.activateSessionVersion();

        assertAllFinal(resumeInstruction(createAddressed()).getResumedSubmissions());
    }

    @Test
    void refusesRecipientsWithoutClosingOnceTheEarlierVersionIsConfirmed() {
        Gateway gateway = cluster.openGateway(0);

        assertThatThrownBy(() -> gateway.submit(0, createAddressed()))
                .hasMessageStartingWith("MALFORMED: recipients need protocolVersion=4");
        assertAllFinal(submitPayloads(gateway, 0, 1));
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

    private PreparedInstruction createAddressed() {
        return PreparedInstruction.createUnsealed(
                cluster.getGatewayCredentials(0).getClientId(),
                Instruction.createUnsealed(createPayload(0), Set.of(2)));
    }

    private Gateway resumeInstruction(PreparedInstruction prepared) {
        GatewayStart start = new GatewayStart(0, 1, Map.of(), Set.of()).withResentInstructions(Map.of(0L, prepared));
        return cluster.openGateway(0, GatewaySettings.DEFAULTS, start, receipt -> {});
    }

    private void waitForEnvelope(Predicate<Envelope> filter) {
        waitUntil(() -> sentEnvelopes.stream().anyMatch(filter));
    }
}
