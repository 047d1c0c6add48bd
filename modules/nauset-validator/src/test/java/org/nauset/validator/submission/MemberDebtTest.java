package org.nauset.validator.submission;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.nauset.consensus.port.ClusterLoad;
import org.nauset.consensus.port.EnvelopeOutcome;
import org.nauset.protocol.api.CreditCost;
import org.nauset.protocol.envelope.Envelope;
import org.nauset.protocol.genesis.DealtCluster;
import org.nauset.protocol.genesis.Genesis;
import org.nauset.protocol.grpc.Credit;
import org.nauset.protocol.grpc.CreditRequest;

/** A member fills the queue of a third member's validator before each unit, from a new stream, with envelopes that blocks skip. */
final class MemberDebtTest implements CreditAccount.Listener {
    private static final Genesis GENESIS =
            DealtCluster.dealLocalCluster(64, 1, new Random(1)).genesis();
    private static final int FLOODING_MEMBER = 1;
    private static final int VICTIM_MEMBER = 2;
    private static final int PAYMENT_COST = 428;
    private static final int ROUND_MILLIS = 50;

    private final ManualClock clock = new ManualClock();
    private final TestEnvelopes envelopes = new TestEnvelopes();
    private final SubmissionQueue queue = new SubmissionQueue(GENESIS, 0, clock, () -> {}, _ -> {});
    private final CreditAllocator allocator = queue.getCredit();
    private long nextSequence;
    private long victimLimit;

    @Test
    void newStreamsKeepNoOtherMemberWithoutCredit() {
        CreditAccount victim = allocator.openAccount(VICTIM_MEMBER, 0, this);
        long sentCost = 0;
        int waitingRoundCount = 0;
        for (int round = 0; round < 200; round++) {
            sendFlood();
            if (victimLimit > sentCost || round == 0) {
                sentCost += PAYMENT_COST;
                waitingRoundCount = 0;
                allocator.recordRequest(
                        victim,
                        PAYMENT_COST,
                        PAYMENT_COST,
                        CreditRequest.newBuilder().setCost(PAYMENT_COST).build());
            }
            runRound();

            assertThat(waitingRoundCount++).as("round=%d", round).isLessThan(round < 20 ? 20 : 6);
        }
    }

    @Test
    void floodKeepsNoOtherGatewayOfItsMemberOut() {
        for (int round = 0; round < 200; round++) {
            sendFlood();
            Envelope payment = envelopes.createEnvelope(FLOODING_MEMBER, 1, round, 1, 300);

            assertThat(queue.submitEnvelope(payment, FLOODING_MEMBER, _ -> true, (_, _) -> {}))
                    .as("round=%d", round)
                    .isEqualTo(AdmissionResult.ACCEPTED);
            runRound();
        }
    }

    @Test
    void skippedEnvelopesRaiseTheMeanRateThatOtherMembersAreComparedWith() {
        ClusterUsage usage = new ClusterUsage(0);
        usage.setCommittee(GENESIS.createCommittee());
        long[] finalCosts = new long[64];
        finalCosts[VICTIM_MEMBER] = PAYMENT_COST;

        usage.recordOwnUnitBytes(FLOODING_MEMBER, 500_000);
        usage.recordBlock(finalCosts, ROUND_MILLIS);

        assertThat(usage.computeRelativeRate(VICTIM_MEMBER)).isLessThan(1);
    }

    @Override
    public void handleCredit(Credit credit) {
        victimLimit = credit.getLimit();
    }

    @Override
    public void handleRepayment() {}

    private void sendFlood() {
        CreditAccount account = allocator.openAccount(FLOODING_MEMBER, 0, this);
        long cost = 0;
        for (int count = 0; count < 128; count++) {
            Envelope envelope = envelopes.createEnvelope(FLOODING_MEMBER, nextSequence++, 256, 0);
            queue.submitEnvelope(envelope, FLOODING_MEMBER, _ -> true, (_, _) -> {});
            cost += CreditCost.computeCost(envelope);
        }
        allocator.recordRequest(account, cost, cost / 128, null);
        allocator.closeAccount(account);
    }

    /** The victim's payments at other validators make it the heaviest member by final entries. */
    private void runRound() {
        clock.advanceTime(ROUND_MILLIS);
        queue.updateLoad(new ClusterLoad(100, 100, 0, 0));
        List<Envelope> unit = queue.takeEnvelopes(new FakeAncestry());
        queue.completeEnvelopes(unit, Collections.nCopies(unit.size(), EnvelopeOutcome.OUT_OF_ORDER));
        long[] finalCosts = new long[64];
        finalCosts[VICTIM_MEMBER] = 100 * PAYMENT_COST;
        queue.recordFinalCosts(finalCosts);
    }
}
