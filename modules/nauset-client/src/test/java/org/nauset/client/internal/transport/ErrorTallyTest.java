package org.nauset.client.internal.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.nauset.client.ClientException;
import org.nauset.protocol.control.ProposalBuilder;
import org.nauset.protocol.genesis.Committee;
import org.nauset.protocol.genesis.DealtCluster;
import org.nauset.protocol.grpc.ErrorCode;

/** Seven validators, so f is 2 and a quorum is 5. Times are simulated. */
class ErrorTallyTest {
    private long nowMillis;

    private Committee committee =
            DealtCluster.dealLocalCluster(7, 1, new Random(1)).genesis().createCommittee();
    private final ErrorTally errors = new ErrorTally(() -> committee, () -> nowMillis);

    @Test
    void concludesNothingFromOneDiskReplacementPerHour() {
        for (int validatorIndex = 0; validatorIndex < 7; validatorIndex++) {
            addErrors(ErrorCode.NOT_ENROLLED, validatorIndex);
            nowMillis += 3_600_000;
            assertThat(errors.findConclusiveError()).isNull();
        }
    }

    @Test
    void concludesNotEnrolledOnlyFromAQuorum() {
        addErrors(ErrorCode.UNAVAILABLE, 4, 5, 6);
        addErrors(ErrorCode.NOT_ENROLLED, 0, 1, 2, 3);
        assertThat(errors.findConclusiveError()).isNull();

        addErrors(ErrorCode.NOT_ENROLLED, 4);
        assertThat(errors.findConclusiveError()).hasMessageStartingWith("NOT_ENROLLED");
    }

    @Test
    void concludesBadSignatureOnlyAfterEveryValidatorHasFailed() {
        addErrors(ErrorCode.BAD_SIGNATURE, 0, 1, 2, 3, 4, 5);
        assertThat(errors.findConclusiveError()).isNull();
        addErrors(ErrorCode.UNAVAILABLE, 6);
        assertThat(errors.findConclusiveError()).hasMessageStartingWith("BAD_SIGNATURE");
    }

    @Test
    void concludesNoBadSignatureAfterAValidatorHasAcceptedTheClient() {
        errors.recordAuthentication(6);
        addErrors(ErrorCode.BAD_SIGNATURE, 0, 1, 2, 3, 4, 5, 6);
        assertThat(errors.findConclusiveError()).isNull();
    }

    @Test
    void concludesNoBadSignatureFromTheKeysOfAnEarlierEpoch() {
        addErrors(ErrorCode.BAD_SIGNATURE, 0, 1, 2, 3, 4, 5);
        committee = new ProposalBuilder(committee, 0).build().committee();
        addErrors(ErrorCode.UNAVAILABLE, 6);
        assertThat(errors.findConclusiveError()).isNull();
    }

    private void addErrors(ErrorCode code, int... validatorIndexes) {
        IntStream.of(validatorIndexes).forEach(index -> errors.addError(index, new ClientException(code, "test")));
    }
}
