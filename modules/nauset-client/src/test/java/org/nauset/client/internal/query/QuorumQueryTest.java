package org.nauset.client.internal.query;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.nauset.client.ClientException;
import org.nauset.protocol.genesis.Committee;
import org.nauset.protocol.genesis.DealtCluster;
import org.nauset.protocol.grpc.ErrorCode;

/** Seven validators, so f is 2 and a quorum is 5. Times are simulated. */
class QuorumQueryTest implements QuorumQuery.Transport {
    private static final Committee COMMITTEE =
            DealtCluster.dealLocalCluster(7, 1, new Random(1)).genesis().createCommittee();

    private final List<Integer> requestedIndexes = new ArrayList<>();
    private final List<Integer> abortedIndexes = new ArrayList<>();
    private long nowMillis;
    private QuorumQuery<String, String> query = createQuery();

    @Test
    void asksMoreValidatorsAfterEachFailureAndEachHedgeDelay() {
        runFor(900);
        assertThat(requestedIndexes).containsExactly(0);
        recordErrors(ErrorCode.UNAVAILABLE, 0);
        assertThat(requestedIndexes).containsExactly(0, 1, 2);
        runFor(1000);
        assertThat(requestedIndexes).containsExactly(0, 1, 2, 3, 4, 5);

        query.recordReply(4, "value");
        assertThat(query.findResult()).isEqualTo(new QueryResult.Found<>("value"));
    }

    @Test
    void reportsAnAbsenceOnlyFromAQuorum() {
        recordErrors(ErrorCode.NOT_FOUND, 0, 1, 2, 3);
        runFor(60_000);
        assertThat(query.findResult()).isNull();
        recordErrors(ErrorCode.NOT_FOUND, 4);
        assertThat(query.findResult()).isInstanceOf(QueryResult.Absent.class);
    }

    @Test
    void reportsPrunedOnceEveryValidatorHasAnswered() {
        recordErrors(ErrorCode.PRUNED, 0, 1, 2, 3, 4, 5);
        assertThat(query.findResult()).isNull();
        recordErrors(ErrorCode.PRUNED, 6);
        assertThat(query.findResult()).isInstanceOf(QueryResult.Pruned.class);
    }

    @Test
    void reconnectsToASilentValidatorAndThenNamesIt() {
        recordErrors(ErrorCode.PRUNED, 0, 1, 2, 3, 4, 5);
        runFor(9900);
        assertThat(abortedIndexes).containsExactly(6);
        assertThat(requestedIndexes).filteredOn(index -> index == 6).hasSize(2);
        assertThat(query.findResult()).isNull();

        runFor(100);
        assertPrunedAtQuorum("[6]");
    }

    @Test
    void waitsFromTheQuorumsAnswerForValidatorsThatFail() {
        recordErrors(ErrorCode.PRUNED, 0, 1, 2, 3);
        recordErrors(ErrorCode.UNAVAILABLE, 5, 6);
        runFor(4000);
        recordErrors(ErrorCode.PRUNED, 4);
        runFor(9900);
        recordErrors(ErrorCode.UNAVAILABLE, 5, 6);
        assertThat(query.findResult()).isNull();

        runFor(100);
        assertPrunedAtQuorum("[5, 6]");
    }

    @Test
    void concludesNothingAboutRetentionWithoutAQuorum() {
        recordErrors(ErrorCode.PRUNED, 0, 1, 2, 3);
        runFor(60_000);
        assertThat(getError().getCode()).isEqualTo(ErrorCode.UNAVAILABLE);
        assertThat(getError().isPrunedAtQuorum()).isFalse();
    }

    @Test
    void countsNoPauseOfItsOwnerAsSilence() {
        recordErrors(ErrorCode.PRUNED, 0, 1, 2, 3, 4, 5);
        nowMillis += 15_000;
        assertThat(query.findResult()).isNull();
        runFor(9900);
        assertThat(query.findResult()).isNull();
        runFor(100);
        assertPrunedAtQuorum("[6]");
    }

    @Test
    void concludesNothingWhileAReplyArrives() {
        recordErrors(ErrorCode.PRUNED, 0, 1, 2, 3, 4, 5);
        for (int partIndex = 0; partIndex < 100; partIndex++) {
            runFor(4000);
            assertThat(query.findResult()).isNull();
            query.recordProgress(6);
        }
        assertThat(abortedIndexes).isEmpty();
    }

    @Test
    void endsAlthoughALiarRepeatedlyBeginsAReply() {
        recordErrors(ErrorCode.PRUNED, 0, 1, 2, 3, 4, 5);
        for (int attemptIndex = 0; attemptIndex < 10; attemptIndex++) {
            runFor(2000);
            query.recordProgress(6);
            recordErrors(ErrorCode.UNAVAILABLE, 6);
        }
        assertPrunedAtQuorum("[6]");
    }

    @Test
    void waitsOncePerSeriesForASilentValidator() {
        recordErrors(ErrorCode.PRUNED, 0, 1, 2, 3, 4, 5);
        runFor(10_000);
        QuorumQuery<String, String> previous = query;
        query = createQuery();
        query.continueSeries(previous);

        recordErrors(ErrorCode.PRUNED, 0, 1, 2, 3, 4);
        assertThat(query.findResult()).isNull();
        recordErrors(ErrorCode.PRUNED, 5);
        assertPrunedAtQuorum("[6]");
    }

    @Test
    void neverReportsPrunedWhileOneValidatorHoldsTheData() {
        ErrorCode[] codes = {ErrorCode.PRUNED, ErrorCode.PRUNED, ErrorCode.NOT_FOUND, ErrorCode.OVERLOADED};
        for (int seed = 0; seed < 500; seed++) {
            Random random = new Random(seed);
            query = createQuery();
            int archiveIndex = seed % 7;
            for (int stepIndex = 0; stepIndex < 50; stepIndex++) {
                int index = random.nextInt(7);
                recordErrors(index == archiveIndex ? ErrorCode.UNAVAILABLE : codes[random.nextInt(4)], index);
                runFor(random.nextInt(3000));
                assertThat(query.findResult() instanceof QueryResult.Pruned)
                        .as("seed=%s", seed)
                        .isFalse();
            }
        }
    }

    @Override
    public boolean trySendRequest(int validatorIndex) {
        return requestedIndexes.add(validatorIndex);
    }

    @Override
    public void abortRequest(int validatorIndex) {
        abortedIndexes.add(validatorIndex);
    }

    private QuorumQuery<String, String> createQuery() {
        return new QuorumQuery<>(
                COMMITTEE,
                IntStream.range(0, 7).boxed().toList(),
                CompletionRule.acceptFirstReply(COMMITTEE.getQuorumSize()),
                QuerySchedule.createHedged(1000, QuerySchedule.NEVER),
                this,
                () -> nowMillis);
    }

    private void runFor(long durationMillis) {
        query.runStep();
        for (long endMillis = nowMillis + durationMillis; nowMillis < endMillis; ) {
            nowMillis += 100;
            query.runStep();
        }
    }

    private void recordErrors(ErrorCode code, int... validatorIndexes) {
        for (int index : validatorIndexes) {
            query.recordError(index, new ClientException(code, "test"));
            query.runStep();
        }
    }

    private ClientException getError() {
        return ((QueryResult.Unavailable<String>) query.findResult()).error();
    }

    private void assertPrunedAtQuorum(String silentIndexes) {
        assertThat(getError().isPrunedAtQuorum()).isTrue();
        assertThat(getError())
                .hasMessageStartingWith("UNAVAILABLE")
                .hasMessageContaining("validatorIndexes=" + silentIndexes)
                .hasMessageNotContaining("PRUNED");
    }
}
