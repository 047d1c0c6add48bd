package org.nauset.validator.submission;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.nauset.consensus.port.ClusterLoad;
import org.nauset.protocol.genesis.Committee;
import org.nauset.protocol.genesis.DealtCluster;
import org.nauset.protocol.grpc.Credit;
import org.nauset.protocol.grpc.Credit.Supply;
import org.nauset.protocol.grpc.CreditRequest;
import org.nauset.validator.submission.CreditStatistics.Limit;

/** Validator 0 of four. The tests set the outstanding cost themselves, in place of a queue. */
final class CreditAllocatorTest {
    private static final Committee COMMITTEE =
            DealtCluster.dealLocalCluster(4, 0, new Random(1)).genesis().createCommittee();
    private static final int PAYMENT_COST = 428;
    private static final int ROUND_MILLIS = 50;
    private static final int USUAL_ROUND_COUNT = 100;
    private static final int FILLING_MEMBER = 3;

    private final ManualClock clock = new ManualClock();
    private final CreditAllocator allocator = new CreditAllocator(0, clock);
    /** In the order in which their limits rose above what they had sent. */
    private final List<Stream> grantedStreams = new ArrayList<>();

    private final class Stream implements CreditAccount.Listener {
        final CreditAccount account;
        final List<Credit> credits = new ArrayList<>();
        long sentCost;
        int repaymentCount;

        Stream(int memberIndex) {
            this(memberIndex, 0);
        }

        Stream(int memberIndex, long promisedLimit) {
            account = allocator.openAccount(memberIndex, promisedLimit, this);
        }

        boolean sendPayments(int count, CreditRequest request) {
            sentCost += (long) count * PAYMENT_COST;
            return allocator.recordRequest(
                    account, (long) count * PAYMENT_COST, count == 0 ? 0 : PAYMENT_COST, request);
        }

        Stream requestCredit(int cost, boolean hasPriority) {
            sendPayments(
                    0,
                    CreditRequest.newBuilder()
                            .setCost(cost)
                            .setHasPriority(hasPriority)
                            .build());
            return this;
        }

        long getCredit() {
            return credits.getLast().getLimit() - sentCost;
        }

        Supply getSupply() {
            return credits.getLast().getSupply();
        }

        @Override
        public void handleCredit(Credit credit) {
            credits.add(credit);
            if (getCredit() > 0) {
                grantedStreams.add(this);
            }
        }

        @Override
        public void handleRepayment() {
            repaymentCount++;
        }
    }

    CreditAllocatorTest() {
        allocator.setCommittee(COMMITTEE);
    }

    @Test
    void renewsStandingCreditBeforeItRunsOutWithFewResponses() {
        Stream stream = new Stream(1);
        for (int index = 0; index < 10_000; index++) {
            clock.advanceTime(1);
            assertThat(stream.sendPayments(1, CreditRequest.getDefaultInstance()))
                    .isTrue();
            assertThat(stream.getCredit()).isGreaterThan(100 * PAYMENT_COST);
        }

        assertThat(stream.credits)
                .hasSizeLessThan(50)
                .extracting(Credit::getSupply)
                .containsOnly(Supply.STANDING);
    }

    @Test
    void withdrawsStandingCreditWhileTheWindowIsFull() {
        Stream stream = new Stream(1).requestCredit(1, false);
        fillWindow();

        // These were sent before the gateway could know.
        assertThat(stream.sendPayments(1, CreditRequest.getDefaultInstance())).isTrue();
        assertThat(stream.getSupply()).isEqualTo(Supply.SCARCE);
        assertThat(stream.getCredit()).isZero();
        assertThat(stream.sendPayments(100, CreditRequest.getDefaultInstance())).isTrue();
        assertThat(allocator.getInitialLimit(1)).isZero();
        assertThat(allocator.getStatistics().limits()).containsExactly(Limit.FINALITY_LATENCY);

        emptyWindow();
        runRounds(1000, USUAL_ROUND_COUNT);
        assertThat(stream.requestCredit(1, false).getSupply()).isEqualTo(Supply.STANDING);
        assertThat(allocator.getStatistics().limits()).isEmpty();
    }

    @Test
    void grantsToTheLightestMemberFirstAndThenByPriorityAndAge() {
        ClusterUsage usage = new ClusterUsage(0);
        usage.setCommittee(COMMITTEE);
        usage.recordBlock(new long[] {0, 5000, 1000, 0}, 0);
        allocator.recordBlock(6000, usage);
        fillWindow();
        Stream first = new Stream(1).requestCredit(PAYMENT_COST, false);
        Stream second = new Stream(1).requestCredit(PAYMENT_COST, false);
        Stream firstResend = new Stream(1).requestCredit(PAYMENT_COST, true);
        Stream secondResend = new Stream(1).requestCredit(PAYMENT_COST, true);
        Stream light = new Stream(2).requestCredit(PAYMENT_COST, false);
        allocator.closeAccount(new Stream(2).requestCredit(PAYMENT_COST, false).account);
        assertThat(grantedStreams).isEmpty();

        emptyWindow();

        assertThat(grantedStreams).containsExactly(light, firstResend, secondResend, first, second);
    }

    @Test
    void countsUnusedGrantsUntilTheyExpire() {
        fillWindow();
        Stream stream = new Stream(1).requestCredit(10_000, false);
        emptyWindow();
        assertThat(stream.getCredit()).isEqualTo(10_000);
        assertThat(allocator.getStatistics().usedCost()).isEqualTo(10_000);

        runRounds(1000, USUAL_ROUND_COUNT);

        assertThat(allocator.getStatistics().usedCost()).isZero();
    }

    @Test
    void hoardedGrantsCauseNoShortageForOtherMembers() {
        fillWindow();
        List<Stream> hoarders = List.of(new Stream(1), new Stream(1), new Stream(1));
        hoarders.getFirst().requestCredit(-1, true);
        emptyWindow();
        for (int index = 0; index < 20; index++) {
            hoarders.forEach(hoarder -> hoarder.requestCredit(-1, true));
            runRounds(900, USUAL_ROUND_COUNT);
        }

        assertThat(new Stream(2).requestCredit(PAYMENT_COST, false).getSupply()).isEqualTo(Supply.STANDING);
    }

    @Test
    void memberThatRequestsEverythingDelaysNoGrantOfAnother() {
        for (int index = 0; index < 20; index++) {
            Stream greedy = new Stream(1);
            fillWindow();
            greedy.requestCredit(-1, true);
            emptyWindow();
            greedy.sendPayments(
                    (int) (greedy.getCredit() / 10 / PAYMENT_COST),
                    CreditRequest.newBuilder().setCost(-1).build());

            assertThat(new Stream(2).requestCredit(10 * PAYMENT_COST, false).getCredit())
                    .isGreaterThanOrEqualTo(10 * PAYMENT_COST);
            runRounds(500, USUAL_ROUND_COUNT);
        }
    }

    @Test
    void suspendsAClientWithoutCreditOnlyDuringAShortageAndSendsItNoCredit() {
        Stream stream = new Stream(1);
        assertThat(stream.sendPayments(1000, null)).isTrue();
        fillWindow();
        assertThat(stream.sendPayments(1000, null)).isFalse();
        runRounds(2000, USUAL_ROUND_COUNT);
        assertThat(stream.repaymentCount).isZero();

        emptyWindow();

        assertThat(stream.repaymentCount).isEqualTo(1);
        assertThat(stream.credits).isEmpty();
        assertThat(allocator.getStatistics().overdraftCount()).isEqualTo(1);
    }

    @Test
    void suspendsAStreamThatExceedsItsGrantByMoreThanTheLastEnvelope() {
        fillWindow();
        new Stream(1).requestCredit(0, false);
        Stream honest = new Stream(1).requestCredit(PAYMENT_COST + 1, false);
        Stream excessive = new Stream(1).requestCredit(PAYMENT_COST, false);
        emptyWindow();
        fillWindow();

        assertThat(honest.sendPayments(2, CreditRequest.getDefaultInstance())).isTrue();
        assertThat(excessive.sendPayments(2, CreditRequest.getDefaultInstance()))
                .isFalse();
    }

    @Test
    void reportsAnOverloadWithinTwoRoundsOfASurge() {
        runRounds(20_000, USUAL_ROUND_COUNT);
        ClusterUsage usage = new ClusterUsage(clock.getMonotonicMillis());
        usage.setCommittee(COMMITTEE);
        usage.recordBlock(new long[] {0, PAYMENT_COST, 0, 0}, clock.getMonotonicMillis());
        allocator.recordBlock(PAYMENT_COST, usage);
        fillWindow();
        Stream stream = new Stream(1).requestCredit(PAYMENT_COST, false);
        Stream light = new Stream(2).requestCredit(PAYMENT_COST, false);

        runRounds(2 * ROUND_MILLIS, 10 * USUAL_ROUND_COUNT);

        assertThat(stream.getSupply()).isEqualTo(Supply.OVERLOADED);
        assertThat(allocator.isMemberOverloaded(1)).isTrue();
        assertThat(allocator.isMemberOverloaded(2)).isFalse();
        runRounds(5000, 10 * USUAL_ROUND_COUNT);
        assertThat(light.getSupply()).isEqualTo(Supply.SCARCE);
        runRounds(4000, 10 * USUAL_ROUND_COUNT);
        assertThat(light.getSupply()).isEqualTo(Supply.OVERLOADED);
    }

    @Test
    void reportsNoOverloadAfterAPauseUnlessTheShortageLasts() {
        runRounds(20_000, USUAL_ROUND_COUNT);
        fillWindow();
        Stream stream = new Stream(1).requestCredit(PAYMENT_COST, false);
        clock.advanceTime(10_000);
        runRounds(ROUND_MILLIS, USUAL_ROUND_COUNT);

        runRounds(10_000, 2 * USUAL_ROUND_COUNT);
        assertThat(stream.credits).extracting(Credit::getSupply).containsOnly(Supply.SCARCE);

        runRounds(3000, 2 * USUAL_ROUND_COUNT);
        assertThat(stream.getSupply()).isEqualTo(Supply.OVERLOADED);
    }

    @Test
    void reportsNoOverloadJustAfterItsStart() {
        fillWindow();
        Stream stream = new Stream(1).requestCredit(PAYMENT_COST, false);

        runRounds(5000, USUAL_ROUND_COUNT);

        assertThat(stream.getSupply()).isEqualTo(Supply.SCARCE);
    }

    @Test
    void withdrawsStandingCreditFromLateEventLoopsButNotAfterAPauseOfTheProcess() {
        Stream stream = new Stream(1);
        assertThat(allocator.tryStartLoopProbe()).isTrue();
        clock.advanceTime(2000);
        runRounds(ROUND_MILLIS, USUAL_ROUND_COUNT);
        allocator.endLoopProbe();
        assertThat(stream.requestCredit(1, false).getSupply()).isEqualTo(Supply.STANDING);

        assertThat(allocator.tryStartLoopProbe()).isTrue();
        runRounds(500, USUAL_ROUND_COUNT);

        assertThat(stream.requestCredit(1, false).getSupply()).isEqualTo(Supply.SCARCE);
        assertThat(stream.getCredit()).isEqualTo(1);
        assertThat(allocator.getStatistics().limits()).containsExactly(Limit.CLIENT_CPU);
    }

    @Test
    void statesABatchIntervalWithStandingCreditUntilTheEventLoopsHaveRecovered() {
        Stream stream = new Stream(1).requestCredit(1, false);
        assertThat(allocator.tryStartLoopProbe()).isTrue();
        runRounds(200, USUAL_ROUND_COUNT);
        allocator.endLoopProbe();

        stream.sendPayments(1, CreditRequest.getDefaultInstance());
        assertThat(stream.getSupply()).isEqualTo(Supply.STANDING);
        assertThat(stream.credits.getLast().getBatchMillis()).isEqualTo(360);
        assertThat(allocator.getCpuShortage()).isOne();

        runRounds(3000, USUAL_ROUND_COUNT);
        stream.sendPayments(1, CreditRequest.getDefaultInstance());
        assertThat(stream.credits.getLast().getBatchMillis()).isZero();
        assertThat(allocator.getCpuShortage()).isZero();
    }

    @Test
    void statesNoBatchIntervalAfterAPauseOfTheProcess() {
        Stream stream = new Stream(1);
        assertThat(allocator.tryStartLoopProbe()).isTrue();
        clock.advanceTime(2000);

        assertThat(stream.requestCredit(1, false).credits.getLast().getBatchMillis())
                .isZero();
    }

    @Test
    void promisesAGatewayWithoutAStreamUnderTenPayments() {
        assertThat(allocator.getInitialLimit(1)).isLessThan(10 * PAYMENT_COST);
    }

    @Test
    void permitsOneEnvelopeAtATimeWhileItIsUnavailable() {
        Stream stream = new Stream(1).requestCredit(100_000, false);

        allocator.recordUnavailableRequest(stream.account, 0, true);
        assertThat(stream.getCredit()).isOne();

        assertThat(stream.requestCredit(100_000, false).getCredit()).isGreaterThan(100_000);
    }

    @Test
    void honorsTheInitialLimitOfAnEarlierStatus() {
        long promisedLimit = allocator.getInitialLimit(1);
        fillWindow();
        new Stream(1).requestCredit(PAYMENT_COST, false);

        assertThat(new Stream(1, promisedLimit).sendPayments(3, CreditRequest.getDefaultInstance()))
                .isTrue();
        assertThat(new Stream(1).sendPayments(3, CreditRequest.getDefaultInstance()))
                .isFalse();
    }

    @Test
    void grantsNothingWhileItLagsDuringAShortage() {
        allocator.recordLag();
        assertThat(new Stream(1).requestCredit(PAYMENT_COST, false).getSupply()).isEqualTo(Supply.STANDING);
        fillWindow();
        Stream stream = new Stream(1).requestCredit(PAYMENT_COST, false);

        allocator.recordLag();
        emptyWindow();
        runRounds(500, USUAL_ROUND_COUNT);
        assertThat(stream.getSupply()).isEqualTo(Supply.LAGGING);
        assertThat(stream.getCredit()).isZero();
        runRounds(600, USUAL_ROUND_COUNT);

        assertThat(stream.getCredit()).isPositive();
    }

    @Test
    void redirectedStreamLosesItsStandingCreditButStillGetsGrants() {
        Stream stream = new Stream(0).requestCredit(PAYMENT_COST, false);
        allocator.redirectGateways();

        assertThat(stream.sendPayments(2, CreditRequest.getDefaultInstance())).isTrue();

        assertThat(stream.getSupply()).isEqualTo(Supply.LAGGING);
        assertThat(stream.getCredit()).isZero();
        assertThat(stream.requestCredit(PAYMENT_COST, false).getCredit()).isEqualTo(PAYMENT_COST);
        assertThat(allocator.hasShortage()).isFalse();
        runRounds(3000, USUAL_ROUND_COUNT);
        assertThat(stream.requestCredit(PAYMENT_COST, false).getSupply()).isEqualTo(Supply.STANDING);
    }

    @Test
    void reportsNoOverloadInSlowRoundsThatMakeTheEventLoopsLate() {
        runRounds(20_000, USUAL_ROUND_COUNT);
        fillWindow();
        Stream stream = new Stream(1).requestCredit(PAYMENT_COST, false);
        assertThat(allocator.tryStartLoopProbe()).isTrue();

        runRounds(1000, 0);
        runRounds(8000, 3 * USUAL_ROUND_COUNT / 2);

        assertThat(stream.credits).extracting(Credit::getSupply).containsOnly(Supply.SCARCE);
    }

    @Test
    void shrinksTheWindowOfAnOverloadIfTheUplinkIsFull() {
        runRounds(20_000, USUAL_ROUND_COUNT);
        fillWindow();
        new Stream(1).requestCredit(PAYMENT_COST, false);
        runRounds(500, 10 * USUAL_ROUND_COUNT);
        long windowCost = allocator.getStatistics().windowCost();

        allocator.recordRound(new ClusterLoad(0, 0, 0, 0).withFullUplink(), 1000);

        assertThat(allocator.getStatistics().windowCost()).isEqualTo(windowCost / 2);
        assertThat(allocator.getStatistics().limits()).containsExactly(Limit.UPLINK);
    }

    /** Large units also fill the send queues of a wide uplink for a moment. */
    @Test
    void keepsTheWindowOfAHighRateIfTheUplinkIsFull() {
        int costPerSecond = 2_500_000;
        runRounds(20_000, USUAL_ROUND_COUNT);
        fillWindow();
        new Stream(1).requestCredit(PAYMENT_COST, false);
        runRounds(2000, 10 * USUAL_ROUND_COUNT);
        runBlocks(5000, costPerSecond);

        allocator.recordRound(new ClusterLoad(0, 0, 0, 0).withFullUplink(), 1000);

        assertThat(allocator.getStatistics().limits()).containsExactly(Limit.UPLINK);
        // It holds 1.3 s of the rate, to which a full uplink adds no base cost.
        assertThat(allocator.getStatistics().windowCost())
                .isGreaterThan(costPerSecond)
                .isLessThanOrEqualTo(13L * costPerSecond / 10);
    }

    @Test
    void keepsAWindowForTheUsualRateWhileSlowRoundsDelayIt() {
        int costPerSecond = 250_000;
        runBlocks(30_000, costPerSecond);
        fillWindow();
        Stream stream = new Stream(1).requestCredit(PAYMENT_COST, false);

        runBlocks(15_000, costPerSecond);

        assertThat(allocator.getStatistics().windowCost()).isGreaterThan(4L * costPerSecond);
        assertThat(stream.getCredit()).isZero();
        runBlocks(5000, 2 * costPerSecond);
        assertThat(allocator.getStatistics().windowCost()).isLessThan(4L * costPerSecond);
    }

    /** At the onset of lies, resends and copies fill the units while little becomes final. */
    @Test
    void stallOfTheFinalRateIsNoOverloadAlthoughUnitsAreFull() {
        int costPerSecond = 250_000;
        runBlocks(30_000, costPerSecond);
        runBlocks(2000, costPerSecond / 4, 2 * USUAL_ROUND_COUNT);
        fillWindow();
        Stream stream = new Stream(1).requestCredit(PAYMENT_COST, false);

        runBlocks(8000, costPerSecond, 3 * USUAL_ROUND_COUNT);

        assertThat(stream.getSupply()).isEqualTo(Supply.SCARCE);
        assertThat(allocator.getStatistics().windowCost()).isGreaterThan(8L * costPerSecond);
        runBlocks(2000, 4 * costPerSecond, 4 * USUAL_ROUND_COUNT);
        assertThat(allocator.getStatistics().windowCost())
                .as("a surge ends the recovery")
                .isLessThan(10L * costPerSecond);
    }

    @Test
    void takesUnderOneMegabyteBeforeItKnowsAnyRate() {
        assertThat(allocator.getStatistics().windowCost()).isLessThan(1_000_000);
    }

    /** Also beyond the headroom of light members. */
    private void fillWindow() {
        allocator.addOutstandingCost(FILLING_MEMBER, 10 << 20);
    }

    private void emptyWindow() {
        allocator.addOutstandingCost(FILLING_MEMBER, -(10 << 20));
        allocator.recordUnit(null);
    }

    /** @param costPerSecond what becomes final per validator */
    private void runBlocks(int durationMillis, int costPerSecond) {
        runBlocks(durationMillis, costPerSecond, USUAL_ROUND_COUNT);
    }

    private void runBlocks(int durationMillis, int costPerSecond, int instructionCount) {
        ClusterUsage usage = new ClusterUsage(0);
        usage.setCommittee(COMMITTEE);
        for (int index = 0; index < durationMillis / ROUND_MILLIS; index++) {
            runRounds(ROUND_MILLIS, instructionCount);
            allocator.recordBlock((long) COMMITTEE.getValidatorCount() * costPerSecond * ROUND_MILLIS / 1000, usage);
        }
    }

    /** Own units have a latency of 1 s. */
    private void runRounds(int durationMillis, int instructionCount) {
        for (int index = 0; index < durationMillis / ROUND_MILLIS; index++) {
            clock.advanceTime(ROUND_MILLIS);
            allocator.recordRound(new ClusterLoad(instructionCount, instructionCount, 0, 0), 1000);
            allocator.recordUnit(null);
        }
    }
}
