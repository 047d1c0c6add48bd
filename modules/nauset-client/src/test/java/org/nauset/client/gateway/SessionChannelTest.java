package org.nauset.client.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.nauset.client.fake.FakeCluster.createPayload;
import static org.nauset.client.fake.FakeCluster.waitUntil;

import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.nauset.client.ClientException;
import org.nauset.client.Credentials;
import org.nauset.client.fake.Behavior;
import org.nauset.client.fake.FakeCluster;
import org.nauset.client.fake.FakeValidator;
import org.nauset.client.gateway.SessionChannel.Instruction;
import org.nauset.protocol.api.CallerRole;
import org.nauset.protocol.block.EntryLeaf;
import org.nauset.protocol.block.Receipt;
import org.nauset.protocol.control.ProposalBuilder;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.WireFormat;
import org.nauset.protocol.envelope.Attributes;
import org.nauset.protocol.envelope.EntryKind;
import org.nauset.protocol.envelope.Envelope;
import org.nauset.protocol.envelope.SessionId;
import org.nauset.protocol.epoch.EpochProof;
import org.nauset.protocol.grpc.ErrorCode;
import org.nauset.protocol.version.ProtocolRules;

final class SessionChannelTest {
    @AutoClose
    private final FakeCluster cluster = new FakeCluster(4, 1, List.of(), ProtocolRules.SESSION_VERSION);

    private final List<EntryLeaf> leaves = new CopyOnWriteArrayList<>();
    private final List<SessionId> reportedIds = new CopyOnWriteArrayList<>();
    /** The argument of each call of handlePrunedReceipts. */
    private final List<Boolean> prunedReports = new CopyOnWriteArrayList<>();

    private final List<Long> prunedEndTimes = new CopyOnWriteArrayList<>();
    private final List<ClientException> closeReasons = new CopyOnWriteArrayList<>();
    private Credentials credentials = cluster.getGatewayCredentials(0);

    @AutoClose
    private SessionChannel channel;

    SessionChannelTest() throws IOException {}

    @ParameterizedTest
    @EnumSource
    void paysInItsSessionWhateverTheFirstValidatorDoes(Behavior behavior) {
        SessionId earlierId = cluster.openSession(0);
        cluster.getValidator(0).setBehavior(behavior);
        openChannel(0);

        SessionId sessionId = startSession();
        channel.sendInstructions(LongStream.range(0, 20)
                .mapToObj(sequence -> createInstruction(sequence, false))
                .toList());

        waitUntil(() -> leaves.size() == 22);
        assertThat(reportedIds).isSubsetOf(earlierId, sessionId);
        assertThat(leaves).extracting(EntryLeaf::ordinal).isSorted().doesNotHaveDuplicates();
        assertThat(leaves.subList(2, 22)).allSatisfy(leaf -> {
            assertThat(leaf.kind()).isEqualTo(EntryKind.INSTRUCTION);
            assertThat(leaf.attributes())
                    .isEqualTo(createInstruction(leaf.sequence(), false).attributes());
        });
        assertThat(channel.getStatistics().inFlightCount()).isZero();
    }

    @Test
    void cancellationReplacesItsInstructionAndKeepsTheRequestDigest() {
        openChannel(0);
        startSession();
        cluster.getValidators().forEach(validator -> validator.setBehavior(Behavior.CENSOR));
        cluster.getValidators()
                .forEach(validator -> validator.envelopeListener = envelope -> validator.setBehavior(
                        envelope.getKind() == EntryKind.CANCELLATION ? Behavior.HONEST : Behavior.CENSOR));

        channel.sendInstructions(List.of(createInstruction(0, false)));
        channel.sendInstructions(List.of(createInstruction(0, true)));

        waitUntil(() -> leaves.size() == 2);
        assertThat(leaves.get(1).kind()).isEqualTo(EntryKind.CANCELLATION);
        assertThat(leaves.get(1).attributes())
                .isEqualTo(createInstruction(0, true).attributes());
    }

    @Test
    void ignoresACancellationWhoseNumberHasAReceipt() {
        openChannel(0);
        startSession();
        channel.sendInstructions(List.of(createInstruction(0, false)));
        waitUntil(() -> leaves.size() == 2);

        channel.sendInstructions(List.of(createInstruction(0, true), createInstruction(1, false)));

        waitUntil(() -> leaves.size() == 3);
        assertThat(channel.getStatistics().inFlightCount()).isZero();
    }

    @Test
    void stopsSendingWhenAnotherWriterOpensASession() {
        openChannel(0);
        startSession();
        cluster.setMaxBlockEnvelopes(0);
        channel.sendInstructions(List.of(createInstruction(0, false)));
        waitUntil(() -> channel.getStatistics().inFlightCount() == 1);

        SessionId otherId = cluster.openSession(0);
        cluster.setMaxBlockEnvelopes(Integer.MAX_VALUE);
        waitUntil(() -> channel.getStatistics().inFlightCount() == 0);
        reportedIds.clear();
        channel.endSession();
        assertThat(startSession().number()).isEqualTo(otherId.number() + 1);
        channel.sendInstructions(List.of(createInstruction(0, false)));

        waitUntil(() -> leaves.size() == 4);
        assertThat(leaves)
                .extracting(EntryLeaf::kind)
                .containsExactly(
                        EntryKind.OPEN_SESSION, EntryKind.OPEN_SESSION, EntryKind.OPEN_SESSION, EntryKind.INSTRUCTION);
    }

    @Test
    void continuesAfterAPauseWithoutAGapOrARepeat() {
        openChannel(0);
        startSession();
        channel.setReceiptsPaused(true);
        channel.sendInstructions(List.of(createInstruction(0, false), createInstruction(1, false)));
        waitUntil(() -> cluster.getLedger().getEntries().size() == 3);
        assertThat(leaves).hasSize(1);

        channel.setReceiptsPaused(false);

        waitUntil(() -> leaves.size() == 3);
        assertThat(leaves).extracting(EntryLeaf::ordinal).containsExactly(0L, 1L, 2L);
    }

    /** If no receipt is retained, validator 0 overstates the end of the history. */
    @ParameterizedTest
    @ValueSource(longs = {1, 13, 19, 20})
    void continuesAtTheFirstOrdinalThatAnyValidatorRetains(long retainedOrdinal) {
        LongStream.range(0, 20).forEach(index -> cluster.openSession(0));
        cluster.getValidators().forEach(validator -> validator.setFirstRetainedPosition(20));
        cluster.getValidator(2).setFirstRetainedPosition(retainedOrdinal);
        cluster.getValidator(0).gatewayStatusFilter = status -> status.toBuilder()
                .setNextOrdinal(retainedOrdinal == 20 ? 1000 : 20)
                .build();
        openChannel(0);

        waitUntil(() -> !prunedReports.isEmpty());
        startSession();

        assertThat(prunedReports).containsExactly(false);
        assertThat(leaves)
                .extracting(EntryLeaf::ordinal)
                .containsExactlyElementsOf(
                        LongStream.rangeClosed(retainedOrdinal, 20).boxed().toList());
    }

    @Test
    void continuesAtAnOrdinalThatOnlyAnAbsentValidatorRetains() {
        LongStream.range(0, 4).forEach(index -> cluster.openSession(0));
        EpochProof proof = cluster.createEpochProof(
                new ProposalBuilder(cluster.getContext().getCommittee(), 0)
                        .setAbsentMembers(List.of(3))
                        .build(),
                4);
        for (FakeValidator validator : cluster.getValidators()) {
            validator.setEpochProofs(proof);
            validator.setFirstRetainedPosition(4);
        }
        cluster.getValidator(3).setFirstRetainedPosition(2);
        openChannel(0);

        waitUntil(() -> !prunedReports.isEmpty());
        startSession();

        assertThat(leaves).extracting(EntryLeaf::ordinal).containsExactly(2L, 3L, 4L);
    }

    @Test
    void skipsPrunedReceiptsWhileAValidatorIsDown() {
        cluster.openSession(0);
        cluster.openSession(0);
        cluster.getValidators().forEach(validator -> validator.setFirstRetainedPosition(1));
        cluster.getValidator(3).crash();
        openChannel(0);

        startSession();

        assertThat(prunedReports).containsExactly(false);
        assertThat(leaves).extracting(EntryLeaf::ordinal).containsExactly(1L, 2L);
    }

    @Test
    void datesPrunedReceiptsNoEarlierThanAnHonestValidatorDoes() {
        cluster.openSession(0);
        cluster.openSession(0);
        for (int index = 0; index < 4; index++) {
            cluster.getValidator(index).setFirstRetainedPosition(1);
            cluster.getValidator(index).prunedEndMillis = index == 0 ? 1 : 5000;
        }
        openChannel(0);

        waitUntil(() -> !prunedReports.isEmpty());

        assertThat(prunedEndTimes).containsExactly(5000L);
    }

    @Test
    void skipsPrunedReceiptsWithoutAQuorum() {
        cluster.openSession(0);
        cluster.openSession(0);
        cluster.getValidators().forEach(validator -> validator.setFirstRetainedPosition(1));
        cluster.getValidator(2).crash();
        cluster.getValidator(3).crash();

        openChannel(0);

        waitUntil(() -> !leaves.isEmpty());
        assertThat(prunedReports).containsExactly(false);
        assertThat(leaves).extracting(EntryLeaf::ordinal).containsExactly(1L);
    }

    @Test
    void reportsAPrunedRevocation() {
        cluster.openSession(0);
        revokeKey();
        cluster.getValidators().forEach(validator -> validator.setFirstRetainedPosition(2));

        openChannel(0);

        waitUntil(() -> !prunedReports.isEmpty());
        assertThat(prunedReports).containsExactly(true);
        assertThat(leaves).isEmpty();
    }

    @Test
    void deliversTheRevocationOfAKeyThatWasNeverEnrolled() {
        credentials = Credentials.create(CallerRole.GATEWAY, 0, new byte[32]);
        revokeKey();

        openChannel(1);

        waitUntil(() -> !leaves.isEmpty());
        assertThat(leaves).extracting(EntryLeaf::kind).containsExactly(EntryKind.REVOCATION);
        assertThat(closeReasons).isEmpty();
    }

    @Test
    void closesIfTheKeyIsNotEnrolled() {
        credentials = Credentials.create(CallerRole.GATEWAY, 0, new byte[32]);

        openChannel(1);

        waitUntil(() -> !closeReasons.isEmpty());
        assertThat(closeReasons).extracting(ClientException::getCode).containsExactly(ErrorCode.NOT_ENROLLED);
    }

    @Test
    void instructionThatAwaitedItsBatchAtTheEndOfASessionIsPaidInTheNext() {
        openChannel(0, GatewaySettings.DEFAULTS.withMaxEnvelopeInstructions(4));
        SessionId firstId = startSession();
        channel.sendInstructions(List.of(createInstruction(0, false)));
        channel.sendOpenSession(firstId, 6);
        waitUntil(() -> leaves.stream()
                        .filter(leaf -> leaf.kind() == EntryKind.OPEN_SESSION)
                        .count()
                == 2);

        channel.startSession(firstId.createSuccessor(6));
        channel.sendInstructions(List.of(createInstruction(0, false)));

        waitUntil(() -> leaves.size() == 3);
        assertThat(leaves).extracting(EntryLeaf::kind).containsOnlyOnce(EntryKind.INSTRUCTION);
    }

    private static Instruction createInstruction(long sequence, boolean isCancelled) {
        byte[] requestDigest = new byte[Attributes.SESSION_REQUEST_DIGEST_BYTES];
        Arrays.fill(requestDigest, (byte) sequence);
        return new Instruction(
                sequence,
                createPayload(sequence),
                Attributes.NONE.withRequestDigest(Bytes.wrap(requestDigest)),
                isCancelled);
    }

    private void revokeKey() {
        cluster.orderEnvelope(Envelope.signRegistration(
                cluster.getContext().getSigningContext(),
                cluster.getMemberCredentials(0).getKey(),
                WireFormat.V4,
                EntryKind.REVOCATION,
                credentials.getCaller().toIdentity()));
    }

    private SessionId startSession() {
        waitUntil(() -> !reportedIds.isEmpty());
        SessionId sessionId = reportedIds.get(0).createSuccessor(5);
        channel.sendOpenSession(reportedIds.get(0), sessionId.nonce());
        waitUntil(() -> leaves.stream()
                .map(leaf -> leaf.attributes().getSessionStart())
                .anyMatch(start -> start != null && start.sessionId().equals(sessionId)));
        channel.startSession(sessionId);
        return sessionId;
    }

    private void openChannel(long fromOrdinal) {
        openChannel(fromOrdinal, GatewaySettings.DEFAULTS);
    }

    private void openChannel(long fromOrdinal, GatewaySettings settings) {
        channel = SessionChannel.open(
                cluster.getContext(), credentials, settings, fromOrdinal, new SessionChannel.Listener() {
                    @Override
                    public void handleReceipt(Receipt receipt) {
                        leaves.add(receipt.leaf());
                    }

                    @Override
                    public void handlePrunedReceipts(boolean includesRevocation) {
                        prunedReports.add(includesRevocation);
                    }

                    @Override
                    public void handlePrunedReceipts(boolean includesRevocation, long prunedEndMillis) {
                        prunedEndTimes.add(prunedEndMillis);
                        handlePrunedReceipts(includesRevocation);
                    }

                    @Override
                    public void handleSessionId(SessionId sessionId) {
                        reportedIds.add(sessionId);
                    }

                    @Override
                    public void handleClose(ClientException reason) {
                        closeReasons.add(reason);
                    }
                });
    }
}
