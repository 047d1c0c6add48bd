package org.nauset.client.internal.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.nauset.client.ClientException;
import org.nauset.protocol.genesis.DealtCluster;
import org.nauset.protocol.grpc.ErrorCode;

/** Seven validators, so f is 2 and a quorum is 5. Times are simulated. */
class ErrorTallyTest {
    private long nowMillis;

    /** Of validator 6's stream. */
    private long silenceMillis = -1;

    private final ErrorTally errors = new ErrorTally(
            DealtCluster.dealLocalCluster(7, 1, new Random(1)).genesis()::createCommittee,
            () -> nowMillis,
            index -> index == 6 ? silenceMillis : -1);

    @Test
    void concludesNothingFromOneDiskReplacementPerHour() {
        for (int validatorIndex = 0; validatorIndex < 7; validatorIndex++) {
            addErrors(ErrorCode.NOT_ENROLLED, validatorIndex);
            nowMillis += 3_600_000;
            assertThat(errors.findConclusiveError()).isNull();
        }
    }

    @Test
    void countsNoPauseOfItsOwnerAsSilence() {
        addErrors(ErrorCode.PRUNED, 0, 1, 2, 3, 4, 5);
        nowMillis += 15_000;
        silenceMillis = 15_000;
        for (int stepIndex = 0; stepIndex < 10; stepIndex++) {
            errors.recordStep();
            assertThat(errors.findPrunedError()).isNull();
            nowMillis += 1000;
        }

        errors.recordStep();
        assertThat(errors.findPrunedError()).hasMessageStartingWith("PRUNED");
    }

    @Test
    void concludesPrunedOnlyAfterAQuorumAndANewFailureOfEveryOtherValidator() {
        addErrors(ErrorCode.UNAVAILABLE, 0, 1, 2, 3, 4, 5, 6);
        addErrors(ErrorCode.PRUNED, 0, 1, 2, 3);
        nowMillis += 60_000;
        addErrors(ErrorCode.UNAVAILABLE, 4, 5, 6);
        assertThat(errors.findConclusiveError()).isNull();

        addErrors(ErrorCode.PRUNED, 4);
        nowMillis += 9_999;
        addErrors(ErrorCode.UNAVAILABLE, 5, 6);
        nowMillis++;
        addErrors(ErrorCode.UNAVAILABLE, 5);
        assertThat(errors.findConclusiveError()).isNull();

        addErrors(ErrorCode.UNAVAILABLE, 6);
        assertThat(errors.findConclusiveError()).hasMessageStartingWith("PRUNED");
    }

    @Test
    void concludesNothingWhileAStreamDelivers() {
        addErrors(ErrorCode.PRUNED, 0, 1, 2, 3, 4, 5);
        nowMillis += 60_000;
        addErrors(ErrorCode.UNAVAILABLE, 6);

        silenceMillis = 9_999;
        assertThat(errors.findConclusiveError()).isNull();
        silenceMillis = 10_000;
        assertThat(errors.findConclusiveError()).hasMessageStartingWith("PRUNED");
    }

    /** A gateway asks one validator at a time for a receipt, and a liar can use 14 s of that. */
    @Test
    void concludesPrunedAfterTwoPassesOver21SlowLiars() {
        ErrorTally largeTally = new ErrorTally(
                DealtCluster.dealLocalCluster(64, 1, new Random(1)).genesis()::createCommittee, () -> nowMillis);
        for (int count = 0; count < 2 * 64; count++) {
            int validatorIndex = count % 64;
            boolean isLiar = validatorIndex % 3 == 1;
            nowMillis += isLiar ? 14_000 : 100;
            if (!largeTally.hasPrunedAnswer(validatorIndex)) {
                largeTally.addError(
                        validatorIndex, new ClientException(isLiar ? ErrorCode.UNAVAILABLE : ErrorCode.PRUNED, "test"));
            }
        }

        assertThat(largeTally.findPrunedError()).hasMessageStartingWith("PRUNED");
    }

    @Test
    void concludesNotEnrolledOnlyFromAQuorum() {
        addErrors(ErrorCode.UNAVAILABLE, 4, 5, 6);
        addErrors(ErrorCode.NOT_ENROLLED, 0, 1, 2, 3);
        assertThat(errors.findConclusiveError()).isNull();

        addErrors(ErrorCode.NOT_ENROLLED, 4);
        assertThat(errors.findConclusiveError()).hasMessageStartingWith("NOT_ENROLLED");
    }

    private void addErrors(ErrorCode code, int... validatorIndexes) {
        IntStream.of(validatorIndexes).forEach(index -> errors.addError(index, new ClientException(code, "test")));
    }
}
