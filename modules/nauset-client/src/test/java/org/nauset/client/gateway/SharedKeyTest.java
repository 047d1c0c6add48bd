package org.nauset.client.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.nauset.client.fake.FakeCluster.assertAllFinal;
import static org.nauset.client.fake.FakeCluster.createPayload;
import static org.nauset.client.fake.FakeCluster.submitPayloads;
import static org.nauset.client.fake.FakeCluster.waitForOutcome;
import static org.nauset.client.fake.FakeCluster.waitUntil;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.nauset.client.ClientException;
import org.nauset.client.fake.Behavior;
import org.nauset.client.fake.FakeCluster;
import org.nauset.client.sealing.Instruction;
import org.nauset.client.sealing.PreparedInstruction;
import org.nauset.protocol.block.EntryLeaf;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.envelope.Attributes;
import org.nauset.protocol.envelope.EntryKind;
import org.nauset.protocol.grpc.ErrorCode;
import org.nauset.protocol.version.ProtocolRules;

/** A plain gateway whose key another process uses too, or has used since the state was saved. */
final class SharedKeyTest {
    @AutoClose
    private final FakeCluster cluster = new FakeCluster(4, 1, List.of(), ProtocolRules.SESSION_VERSION);

    private final List<EntryLeaf> leaves = new CopyOnWriteArrayList<>();

    SharedKeyTest() throws IOException {}

    @ParameterizedTest
    @ValueSource(ints = {0, 16})
    void laterEntryWithAnEqualPayloadIsAConflict(int requestDigestBytes) {
        cluster.getValidators().forEach(validator -> validator.provesFreshness = false);
        cluster.setMaxBlockEnvelopes(0);
        Submission submission = cluster.openGateway(0).submit(createPayload(0));
        waitUntil(() -> cluster.getValidators().stream().anyMatch(validator -> validator.getEnvelopeCount() > 0));

        cluster.orderInstruction(0, Attributes.NONE.withRequestDigest(Bytes.wrap(new byte[requestDigestBytes])));

        assertThat(waitForOutcome(submission).status()).isEqualTo(Outcome.Status.CONFLICT);
    }

    @Test
    void resumedNumberIgnoresTheRequestDigestButNotTheRecipients() {
        cluster.orderInstruction(0, Attributes.NONE.withRequestDigest(Bytes.wrap(new byte[16])));
        cluster.orderInstruction(1, Attributes.NONE.withRecipients(List.of(2)));

        Gateway gateway =
                openGateway(new GatewayStart(0, 2, Map.of(0L, createPayload(0), 1L, createPayload(1)), Set.of()));

        assertThat(gateway.getResumedSubmissions())
                .extracting(submission -> waitForOutcome(submission).status())
                .containsExactly(Outcome.Status.FINAL, Outcome.Status.CONFLICT);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void equalPreparedInstructionOfAnotherProcessIsAConflict(boolean isResumed) {
        Gateway first = openGateway(GatewayStart.FIRST_USE);
        Instruction instruction = Instruction.createPublic(createPayload(0));
        PreparedInstruction paid = first.prepareInstruction(instruction);
        PreparedInstruction equal = first.prepareInstruction(instruction);
        assertAllFinal(List.of(first.submit(0, paid)));
        first.close();

        assertThat(Stream.of(equal, paid).map(prepared -> repeatInstruction(prepared, isResumed)))
                .containsExactly(Outcome.Status.CONFLICT, Outcome.Status.FINAL);
    }

    /** A known issue without a fix: these calls are also those of one payment's repetition after a crash, which must be FINAL. */
    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void equalPayloadOfAnotherProcessUnderASuppliedNumberIsAConflict() {
        Outcome first = waitForOutcome(openGateway(GatewayStart.FIRST_USE).submit(0, createPayload(0)));
        Outcome second = waitForOutcome(openGateway(GatewayStart.FIRST_USE).submit(0, createPayload(0)));

        assertThat(List.of(first.status(), second.status())).contains(Outcome.Status.CONFLICT);
    }

    @Test
    void sessionFailsTheGapsAndNothingElse() {
        cluster.getLedger().delayedSequences = sequence -> sequence != 1;
        Gateway gateway = openGateway(GatewayStart.FIRST_USE);
        List<Submission> submissions = submitPayloads(gateway, 0, 3);
        assertAllFinal(submissions.subList(1, 2));

        cluster.openSession(0);
        cluster.getLedger().delayedSequences = sequence -> false;

        assertFreed(submissions.get(0));
        assertAllFinal(submissions.subList(2, 3));
        assertThat(leaves)
                .extracting(EntryLeaf::kind)
                .containsExactly(EntryKind.INSTRUCTION, EntryKind.OPEN_SESSION, EntryKind.INSTRUCTION);
        assertFreed(gateway.submit(0, createPayload(0)));
    }

    /** From nextOrdinal=2 on, the stream does not deliver the session's receipt. */
    @ParameterizedTest
    @ValueSource(longs = {0, 1, 2})
    void resumedGapFailsAndResumedEntryIsFinalDespiteALiar(long nextOrdinal) {
        cluster.orderInstruction(1, Attributes.NONE);
        cluster.openSession(0);
        cluster.getValidator(0).setBehavior(Behavior.LOW_HINT);

        Gateway gateway = openGateway(
                new GatewayStart(nextOrdinal, 2, Map.of(0L, createPayload(0), 1L, createPayload(1)), Set.of()));

        assertFreed(gateway.getResumedSubmissions().get(0));
        assertAllFinal(List.of(gateway.getResumedSubmissions().get(1), gateway.submit(createPayload(2))));
    }

    @Test
    void orderedGatewayContinuesAboveFreedGapsWithoutCancellingThem() {
        cluster.orderInstruction(5, Attributes.NONE);
        cluster.openSession(0);
        Gateway gateway = cluster.openGateway(
                0,
                GatewaySettings.DEFAULTS.withOrdered(true),
                GatewayStart.FIRST_USE,
                receipt -> leaves.add(receipt.leaf()));
        waitUntil(() -> leaves.size() == 2);

        Submission submission = gateway.submit(createPayload(6));

        assertAllFinal(List.of(submission));
        assertThat(submission.sequence()).isEqualTo(6);
        assertThat(gateway.getStatistics().inFlightCount()).isZero();
    }

    @Test
    void savedOrdinalAboveTheNextSequenceNeedsNoPrunedReceipt() {
        for (int count = 0; count < 3; count++) {
            cluster.openSession(0);
        }
        cluster.getValidators().forEach(validator -> validator.setFirstRetainedPosition(3));
        cluster.getValidator(0).setBehavior(Behavior.LOW_HINT);
        GatewayStart start =
                GatewayStart.discover(cluster.getContext(), cluster.getGatewayCredentials(0), FakeCluster.TIMEOUT);

        assertAllFinal(submitPayloads(openGateway(start), 0, 1));

        assertThat(start).isEqualTo(new GatewayStart(3, 0, Map.of(), Set.of()));
        assertThat(leaves).extracting(EntryLeaf::ordinal).containsExactly(3L);
    }

    @Test
    void discoveryCancelsNoFreedGap() {
        cluster.orderInstruction(5, Attributes.NONE);
        cluster.openSession(0);
        cluster.getValidator(0).setBehavior(Behavior.HIGH_HINT);
        GatewayStart start =
                GatewayStart.discover(cluster.getContext(), cluster.getGatewayCredentials(0), FakeCluster.TIMEOUT);

        assertThat(start).isEqualTo(new GatewayStart(2, 6, Map.of(), Set.of()));
    }

    private Gateway openGateway(GatewayStart start) {
        return cluster.openGateway(0, GatewaySettings.DEFAULTS, start, receipt -> leaves.add(receipt.leaf()));
    }

    private Outcome.Status repeatInstruction(PreparedInstruction prepared, boolean isResumed) {
        PreparedInstruction saved = PreparedInstruction.decode(prepared.encode());
        GatewayStart start = new GatewayStart(0, 1, Map.of(), Set.of());
        try (Gateway gateway = openGateway(isResumed ? start.withResentInstructions(Map.of(0L, saved)) : start)) {
            return waitForOutcome(isResumed ? gateway.getResumedSubmissions().get(0) : gateway.submit(0, saved))
                    .status();
        }
    }

    private static void assertFreed(Submission submission) {
        assertThatThrownBy(() -> waitForOutcome(submission))
                .hasMessageContaining("session")
                .isInstanceOfSatisfying(
                        ClientException.class,
                        error -> assertThat(error.getCode()).isEqualTo(ErrorCode.NOT_FOUND));
    }
}
