package org.nauset.gateway.internal.session;

import java.time.Instant;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.nauset.client.ClientException;
import org.nauset.client.concurrent.GuardedFuture;
import org.nauset.client.sealing.Instruction;
import org.nauset.client.sealing.PreparedInstruction;
import org.nauset.gateway.DurableSubmission;
import org.nauset.gateway.internal.port.RequestDigest;
import org.nauset.gateway.internal.port.RequestSecret;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.envelope.Attributes;
import org.nauset.protocol.grpc.ErrorCode;

/**
 * One call that waits for the state machine. Only a submission has a payload and a deadline.
 *
 * @param requestDigest for another kind, only its key digest counts
 * @param payload the plaintext
 * @param addressing the recipients and the directory version, where the submission has them
 * @param submittedPayload what the journal and the validators get; null if the recipients are not checked yet
 */
public record Request(
        Kind kind,
        String key,
        RequestDigest requestDigest,
        Bytes payload,
        @Nullable Instant deadline,
        Attributes addressing,
        @Nullable Bytes submittedPayload,
        CompletableFuture<DurableSubmission> reply) {
    public enum Kind {
        SUBMIT,
        FIND,
        CANCEL
    }

    public static Request create(
            Kind kind, String key, Bytes payload, @Nullable Instant deadline, RequestSecret secret) {
        return new Request(
                kind,
                key,
                secret.computeRequestDigest(key, payload),
                payload,
                deadline,
                Attributes.NONE,
                payload,
                new GuardedFuture<>());
    }

    /** The request digest covers the plaintext, so it identifies a retry although that has other ciphertext. */
    public static Request createAddressed(
            String key, Instruction instruction, @Nullable PreparedInstruction prepared, RequestSecret secret) {
        return new Request(
                Kind.SUBMIT,
                key,
                secret.computeRequestDigest(
                        key,
                        instruction.payload(),
                        instruction.recipients(),
                        instruction.isSealed() ? Attributes.ENCRYPTION_MODE : 0),
                instruction.payload(),
                instruction.deadline(),
                Attributes.NONE
                        .withRecipients(instruction.recipients())
                        .withDirectoryVersion(
                                prepared == null
                                        ? Attributes.NOT_SEALED
                                        : prepared.attributes().getDirectoryVersion()),
                prepared == null ? null : prepared.payload(),
                new GuardedFuture<>());
    }

    /** Asks the caller to repeat the call, unless it has a reply. */
    public void refuseAsUnavailable(String message) {
        reply.completeExceptionally(new ClientException(ErrorCode.UNAVAILABLE, message));
    }

    Bytes getKeyDigest() {
        return requestDigest.getKeyDigest();
    }

    /** Whether this submits other content than that of knownDigest. */
    boolean conflictsWith(RequestDigest knownDigest) {
        return kind == Kind.SUBMIT && !requestDigest.equals(knownDigest);
    }
}
