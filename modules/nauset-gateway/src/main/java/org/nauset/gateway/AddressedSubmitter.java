package org.nauset.gateway;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.nauset.client.ClientException;
import org.nauset.client.concurrent.GuardedFuture;
import org.nauset.client.sealing.Instruction;
import org.nauset.client.sealing.InstructionSealer;
import org.nauset.client.sealing.PreparedInstruction;
import org.nauset.gateway.internal.port.RequestSecret;
import org.nauset.gateway.internal.session.Request;
import org.nauset.gateway.internal.session.UnpreparedInstructionException;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.grpc.ErrorCode;

/**
 * Submits instructions with recipients. It seals on the caller's thread, so that the journal gets only ciphertext. If it cannot
 * seal at once, the journal still answers a known key: a retry depends neither on the cluster nor on the recipient's membership.
 * Thread-safe.
 */
final class AddressedSubmitter {
    private static final int MAX_WAITING_COUNT = 4096;

    private final InstructionSealer sealer;
    private final RequestSecret secret;
    private final Consumer<Request> requestQueue;
    private final Semaphore waitingPermits = new Semaphore(MAX_WAITING_COUNT);

    AddressedSubmitter(InstructionSealer sealer, RequestSecret secret, Consumer<Request> requestQueue) {
        this.sealer = sealer;
        this.secret = secret;
        this.requestQueue = requestQueue;
    }

    /** @param instruction its payload must not change */
    CompletableFuture<DurableSubmission> submitInstruction(String key, Instruction instruction) {
        PreparedInstruction prepared = sealer.tryPrepareInstruction(instruction);
        CompletableFuture<DurableSubmission> reply = addRequest(key, instruction, prepared);
        if (prepared != null) {
            return reply;
        }
        return GuardedFuture.createCopy(reply.exceptionallyCompose(failure ->
                isUnprepared(failure) ? prepareAndSubmit(key, instruction) : CompletableFuture.failedFuture(failure)));
    }

    /**
     * Answers a retry that conflicts with its key only because a recipient's name now denotes another member. It submits nothing.
     *
     * @param candidates the recipients that the retry's names have denoted in any epoch
     * @param failure the answer unless it is a conflict, and the key has this content with one of the candidates
     */
    CompletableFuture<DurableSubmission> findWithOtherRecipients(
            String key, Instruction instruction, Supplier<List<Set<Integer>>> candidates, Throwable failure) {
        CompletableFuture<DurableSubmission> reply = CompletableFuture.failedFuture(failure);
        if (!isConflict(failure)) {
            return reply;
        }
        for (Set<Integer> recipients : candidates.get()) {
            if (!recipients.equals(instruction.recipients())) {
                Instruction earlier = new Instruction(instruction.payload(), recipients, instruction.isSealed(), null);
                reply = reply.exceptionallyCompose(cause ->
                        isConflict(cause) ? addRequest(key, earlier, null) : CompletableFuture.failedFuture(cause));
            }
        }
        // The key's retention may have ended between the lookups.
        return reply.exceptionallyCompose(
                cause -> CompletableFuture.failedFuture(isUnprepared(cause) ? failure : cause));
    }

    /** Fails unless the key has this content with one of the candidates as its recipients. It submits nothing. */
    CompletableFuture<DurableSubmission> findInstruction(
            String key, Bytes payload, boolean isSealed, List<Set<Integer>> candidates) {
        CompletableFuture<DurableSubmission> reply = CompletableFuture.failedFuture(
                new ClientException(ErrorCode.NOT_FOUND, "no known epoch has the recipients"));
        for (Set<Integer> recipients : candidates) {
            reply = reply.exceptionallyCompose(
                    cause -> addRequest(key, new Instruction(payload, recipients, isSealed, null), null));
        }
        return reply;
    }

    private CompletableFuture<DurableSubmission> prepareAndSubmit(String key, Instruction instruction) {
        if (!waitingPermits.tryAcquire()) {
            throw new ClientException(
                    ErrorCode.OVERLOADED,
                    "request_count=" + MAX_WAITING_COUNT + " are waiting for the members' encryption keys");
        }
        CompletableFuture<PreparedInstruction> preparation = sealer.prepareInstruction(instruction);
        return preparation
                .handle((prepared, refusal) -> Optional.ofNullable(prepared))
                .thenCompose(prepared -> {
                    waitingPermits.release();
                    // Even a refusal needs another lookup, because a concurrent retry may have been accepted meanwhile.
                    return addRequest(key, instruction, prepared.orElse(null));
                })
                // If the key is still unknown, the preparation's failure is the answer.
                .exceptionallyCompose(failure -> isUnprepared(failure)
                        ? preparation.thenCompose(prepared -> CompletableFuture.failedFuture(failure))
                        : CompletableFuture.failedFuture(failure));
    }

    private CompletableFuture<DurableSubmission> addRequest(
            String key, Instruction instruction, @Nullable PreparedInstruction prepared) {
        Request request = Request.createAddressed(key, instruction, prepared, secret);
        requestQueue.accept(request);
        return request.reply();
    }

    private static boolean isUnprepared(Throwable failure) {
        return unwrapFailure(failure) instanceof UnpreparedInstructionException;
    }

    private static boolean isConflict(Throwable failure) {
        return unwrapFailure(failure) instanceof KeyConflictException;
    }

    private static @Nullable Throwable unwrapFailure(Throwable failure) {
        return failure instanceof CompletionException ? failure.getCause() : failure;
    }
}
