package org.nauset.client;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.nauset.protocol.api.ApiErrors;
import org.nauset.protocol.genesis.Member;
import org.nauset.protocol.grpc.ApiError;
import org.nauset.protocol.grpc.ErrorCode;

class ObserverClaimTest {
    @ParameterizedTest
    @EnumSource(names = {"NOT_FOUND", "PRUNED", "REVOKED"})
    void observerCannotShowThatDataIsAbsent(ErrorCode code) {
        ApiError answer = ApiErrors.createError(code, "cause").toBuilder()
                .setFirstRetainedPosition(7)
                .build();

        ClientException error = ClientException.createForValidator(Member.OBSERVER_INDEX, answer)
                .withMessagePrefix("reading: ");

        assertThat(error.getCode()).isEqualTo(ErrorCode.UNAVAILABLE);
        assertThat(error.isObserverClaim()).isTrue();
        assertThat(error.isPrunedAtQuorum()).isFalse();
        assertThat(error.getError().getFirstRetainedPosition()).isZero();
        assertThat(error.getMessage()).contains("the observer answers " + code, "cause");
        assertThat(ClientException.createForValidator(0, answer).getCode()).isEqualTo(code);
    }
}
