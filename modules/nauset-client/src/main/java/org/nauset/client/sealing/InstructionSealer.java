package org.nauset.client.sealing;

import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.nauset.client.ClientContext;
import org.nauset.client.ClientException;
import org.nauset.client.Credentials;
import org.nauset.client.concurrent.CallbackGuard;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.genesis.Committee;
import org.nauset.protocol.genesis.Member;
import org.nauset.protocol.grpc.ErrorCode;
import org.nauset.protocol.sealing.KeyDirectory;
import org.nauset.protocol.sealing.PayloadSealer;
import org.nauset.protocol.sealing.SealedPayload;
import org.nauset.protocol.sealing.SealingContext;
import org.nauset.protocol.version.ProtocolRules;

/** Checks the recipients of one gateway's instructions, and seals the payloads. Thread-safe. */
public final class InstructionSealer {
    private final ClientContext context;
    private final Credentials credentials;
    private final KeyDirectoryClient directoryClient;
    private final Digest gatewayId;
    private final int memberIndex;
    private final PayloadSealer payloadSealer;

    public InstructionSealer(ClientContext context, Credentials credentials) {
        this.context = context;
        this.credentials = credentials;
        directoryClient = context.getKeyDirectoryClient();
        gatewayId = credentials.getClientId();
        memberIndex = credentials.getCaller().memberIndex();
        payloadSealer = new PayloadSealer(
                context.getSigningContext().clusterId(), gatewayId, memberIndex, context.sharesKeyBlocks());
    }

    /** Returns null if {@link #prepareInstruction} has to ask the cluster. */
    public @Nullable PreparedInstruction tryPrepareInstruction(Instruction instruction) {
        KeyDirectory directory =
                instruction.isSealed() ? directoryClient.findCurrentDirectory(credentials) : KeyDirectory.EMPTY;
        return directory == null || findRefusal(instruction, directory) != null
                ? null
                : encodeInstruction(instruction, directory);
    }

    /**
     * Fails with MALFORMED once a quorum has confirmed that a recipient is no member or that a party has no key, and with
     * UNAVAILABLE if the cluster does not answer. The payload must not change until the result is complete.
     */
    public CompletableFuture<PreparedInstruction> prepareInstruction(Instruction instruction) {
        CompletableFuture<KeyDirectory> current =
                instruction.isSealed() && context.getCommittee().getRules().hasAttributes()
                        ? fetchDirectory()
                        : CompletableFuture.completedFuture(KeyDirectory.EMPTY);
        return current.thenCompose(directory -> findRefusal(instruction, directory) == null
                        ? CompletableFuture.completedFuture(directory)
                        : directoryClient.fetchConfirmedDirectory(credentials))
                .thenApply(directory -> {
                    String refusal = findRefusal(instruction, directory);
                    if (refusal != null) {
                        throw new ClientException(ErrorCode.MALFORMED, refusal);
                    }
                    return encodeInstruction(instruction, directory);
                });
    }

    /**
     * Waits for {@link #prepareInstruction} if necessary. One of the library's own threads cannot wait, and gets UNAVAILABLE
     * while the cluster is asked.
     */
    @SuppressWarnings("FutureReturnValueIgnored") // The caller's retry finds the fetched directory.
    public PreparedInstruction waitForPreparation(Instruction instruction) {
        PreparedInstruction prepared = tryPrepareInstruction(instruction);
        if (prepared != null) {
            return prepared;
        } else if (CallbackGuard.mayBlock()) {
            return ClientException.joinCall(prepareInstruction(instruction));
        }
        String refusal = findRefusal(instruction, directoryClient.getDirectory());
        prepareInstruction(instruction);
        throw new ClientException(
                ErrorCode.UNAVAILABLE,
                "a callback cannot wait for the cluster's current members and encryption keys; submit again"
                        + (refusal == null ? "" : " (as far as known, " + refusal + ")"));
    }

    /**
     * Waits until a quorum has confirmed the context's committee.
     *
     * @param acceptsLease if true, a confirmation of the last seconds suffices
     * @throws ClientException UNAVAILABLE if the cluster does not answer, or if one of the library's own threads would have to wait
     */
    public void waitForConfirmedEpoch(boolean acceptsLease) {
        CompletableFuture<KeyDirectory> confirmation =
                acceptsLease ? fetchDirectory() : directoryClient.fetchConfirmedDirectory(credentials);
        if (!confirmation.isDone() && !CallbackGuard.mayBlock()) {
            throw new ClientException(ErrorCode.UNAVAILABLE, "a callback cannot wait for the cluster; submit again");
        }
        ClientException.joinCall(confirmation);
    }

    /** See {@link KeyDirectoryClient#fetchCurrentDirectory}. */
    public CompletableFuture<KeyDirectory> fetchDirectory() {
        return directoryClient.fetchCurrentDirectory(credentials);
    }

    /** The bytes that sealing adds to the instruction's payload. */
    public int computeOverheadBytes(Instruction instruction) {
        return instruction.isSealed() ? payloadSealer.computeOverheadBytes(instruction.recipients()) : 0;
    }

    private @Nullable String findRefusal(Instruction instruction, KeyDirectory directory) {
        Committee committee = context.getCommittee();
        if (!instruction.recipients().isEmpty() && !committee.getRules().hasAttributes()) {
            return "recipients need protocolVersion=" + ProtocolRules.SESSION_VERSION
                    + ", but the cluster runs protocolVersion="
                    + committee.getRules().version();
        }
        for (int recipientIndex : instruction.recipients()) {
            if (committee.findMember(recipientIndex) == null) {
                return "the recipient with memberIndex=" + recipientIndex + " is not a member in epoch="
                        + committee.epoch();
            }
        }
        if (instruction.isSealed()) {
            for (int partyIndex : SealingContext.listParties(memberIndex, instruction.recipients())) {
                if (directory.getKeyCount(partyIndex) == 0) {
                    return describeMissingKey(committee, partyIndex);
                }
            }
        }
        return null;
    }

    private String describeMissingKey(Committee committee, int partyIndex) {
        Member member = committee.findMember(partyIndex);
        return "%s%s with memberIndex=%s has no encryption key; it must run nauset member publish-key"
                .formatted(
                        partyIndex == memberIndex ? "the sender's own member" : "the recipient",
                        member == null ? "" : " " + member.name(),
                        partyIndex);
    }

    private PreparedInstruction encodeInstruction(Instruction instruction, KeyDirectory directory) {
        if (!instruction.isSealed()) {
            return PreparedInstruction.createUnsealed(gatewayId, instruction);
        }
        SealedPayload sealed = payloadSealer.sealPayload(directory, instruction.recipients(), instruction.payload());
        return new PreparedInstruction(
                gatewayId, sealed.attributes().withDeadlineMillis(instruction.getDeadlineMillis()), sealed.payload());
    }
}
