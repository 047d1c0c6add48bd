package org.nauset.validator.api;

import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.nauset.consensus.port.BlockArchive;
import org.nauset.protocol.encoding.SigningContext;
import org.nauset.protocol.genesis.Genesis;
import org.nauset.protocol.unit.ForkProof;
import org.nauset.validator.submission.SubmissionQueue;

/**
 * The parts of a validator that the client API uses. All are thread-safe.
 *
 * @param statusSupplier called on network threads for every Submit request, so it must be cheap and must not block
 * @param forkProofSupplier called on an archive thread, and may block
 * @param failureHandler receives an unexpected exception of a call or of the block feed, and stops the validator
 */
public record ApiContext(
        Genesis genesis,
        SigningContext signingContext,
        int validatorIndex,
        SubmissionQueue submissionQueue,
        ClientDirectory clients,
        BlockArchive archive,
        Supplier<ServiceStatus> statusSupplier,
        Supplier<List<ForkProof>> forkProofSupplier,
        Consumer<Throwable> failureHandler) {

    ServiceStatus getStatus() {
        return statusSupplier.get();
    }
}
