package org.nauset.client;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.nauset.client.concurrent.CallbackGuard;
import org.nauset.client.internal.query.HedgedCaller;
import org.nauset.client.internal.query.HistoryCaller;
import org.nauset.client.internal.transport.ValidatorConnection;
import org.nauset.protocol.api.ApiMessages;
import org.nauset.protocol.api.CallerRole;
import org.nauset.protocol.block.Receipt;
import org.nauset.protocol.control.ChangeStatus;
import org.nauset.protocol.control.ControlRecord;
import org.nauset.protocol.control.Epoch;
import org.nauset.protocol.encoding.ByteReader;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.encoding.MalformedException;
import org.nauset.protocol.epoch.EpochChain;
import org.nauset.protocol.genesis.ClientIdentity;
import org.nauset.protocol.grpc.ErrorCode;
import org.nauset.protocol.grpc.ForkProofs;
import org.nauset.protocol.grpc.GatewayRegistration;
import org.nauset.protocol.grpc.GetForkProofsRequest;
import org.nauset.protocol.grpc.GetGatewayRequest;
import org.nauset.protocol.grpc.GetInboxHeadRequest;
import org.nauset.protocol.grpc.GetReconfigurationRequest;
import org.nauset.protocol.grpc.NausetGrpc;
import org.nauset.protocol.grpc.ReconfigurationStatus;
import org.nauset.protocol.grpc.SubmitApprovalsRequest;
import org.nauset.protocol.grpc.ValidatorStatus;
import org.nauset.protocol.unit.ForkProof;

/** Blocking queries, each over a connection of its own. Thread-safe. Failures are ClientExceptions. */
public final class ClusterClient implements AutoCloseable {
    /** Covers a TLS handshake between continents in a JVM that has just started. */
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(5);

    private final ClientContext context;
    private final Credentials credentials;
    private final HedgedCaller caller;
    private final HistoryCaller history;

    public ClusterClient(ClientContext context, Credentials credentials) {
        this.context = context;
        this.credentials = credentials;
        caller = new HedgedCaller(context, credentials);
        history = new HistoryCaller(context, credentials);
    }

    /** The validator's own, unverified account. */
    public ValidatorStatus getStatus(int validatorIndex) {
        return callValidator(validatorIndex, connection -> connection.requestStatus(CALL_TIMEOUT));
    }

    /** The validator's fork proofs of its current epoch, each verified against that epoch's keys. */
    public List<ForkProof> getForkProofs(int validatorIndex) {
        ForkProofs reply = callValidator(
                validatorIndex,
                connection -> connection.callUnary(
                        NausetGrpc.getGetForkProofsMethod(), GetForkProofsRequest.getDefaultInstance(), CALL_TIMEOUT));
        try {
            Epoch epoch = context.getEpochChain().getEpoch(reply.getEpoch());
            List<ForkProof> proofs = reply.getProofsList().stream()
                    .map(encoded -> ByteReader.decode(ApiMessages.toBytes(encoded), ForkProof::read))
                    .toList();
            proofs.forEach(proof -> proof.verifyProof(epoch));
            return proofs;
        } catch (MalformedException exception) {
            throw ClientException.createForInvalidReply(validatorIndex, exception);
        }
    }

    /**
     * For a gateway: the verified receipt of its sequence number. Empty means that there was none when the call began,
     * not that there never will be one.
     *
     * @throws ClientException PRUNED if the number is final, but retention has deleted its receipt; UNAVAILABLE if no
     *     validator has the receipt and ordering is paused, because only a new block proves an absence
     */
    public Optional<Receipt> findReceipt(long sequence) {
        credentials.checkRole(CallerRole.GATEWAY);
        return findValue(
                connection -> connection.requestReceipt(context, credentials.getClientId(), sequence, CALL_TIMEOUT));
    }

    /** For a reader or member: the member and public key behind an ID, verified by their hash. */
    public Optional<ClientIdentity> findClient(Digest clientId) {
        GetGatewayRequest request = GetGatewayRequest.newBuilder()
                .setClientId(ApiMessages.toByteString(clientId.toBytes()))
                .build();
        return findValue(connection -> connection
                .callUnary(NausetGrpc.getGetGatewayMethod(), request, CALL_TIMEOUT)
                .thenApply(reply -> decodeIdentity(connection.getValidatorIndex(), reply, clientId)));
    }

    /**
     * The verified epochs, up to the newest one that a quorum knows of.
     *
     * @throws ClientException UNAVAILABLE without a quorum, and so always through an observer. {@link ClientContext#getEpochChain} then
     *     has what the others have supplied, which may lack later epochs
     */
    public EpochChain fetchEpochs() {
        CallbackGuard.checkMayBlock("A ClusterClient query");
        caller.confirmEpoch(CALL_TIMEOUT);
        return context.getEpochChain();
    }

    /**
     * Fetches later epochs unless a verified one has assigned validatorIndex. If none has it afterwards, no such validator exists.
     *
     * @throws ClientException if that cannot be known, as for {@link #fetchEpochs}
     */
    public void discoverValidator(int validatorIndex) {
        if (validatorIndex >= context.getCommittee().nextMemberIndex()) {
            try {
                fetchEpochs();
            } catch (ClientException error) {
                if (validatorIndex >= context.getCommittee().nextMemberIndex()) {
                    throw error;
                }
            }
        }
    }

    /** For a reader: throws unless a validator serves its member's inbox, as it does also after the member's removal. */
    public void probeInbox() {
        CallbackGuard.checkMayBlock("A ClusterClient query");
        caller.callAnyValidator(
                connection -> connection.callUnary(
                        NausetGrpc.getGetInboxHeadMethod(), GetInboxHeadRequest.getDefaultInstance(), CALL_TIMEOUT),
                CALL_TIMEOUT,
                "no validator serves the inbox");
    }

    /** For a member: gives the validator the approvals in a start or cancel record. */
    public void submitApprovals(int validatorIndex, ControlRecord record) {
        SubmitApprovalsRequest request = SubmitApprovalsRequest.newBuilder()
                .setRecord(ApiMessages.toByteString(record.encode()))
                .build();
        callValidator(
                validatorIndex,
                connection -> connection.callUnary(NausetGrpc.getSubmitApprovalsMethod(), request, CALL_TIMEOUT));
    }

    /** The validator's own, unverified account of the current reconfiguration. */
    public ChangeStatus getChangeStatus(int validatorIndex) {
        ReconfigurationStatus reply = callValidator(
                validatorIndex,
                connection -> connection.callUnary(
                        NausetGrpc.getGetReconfigurationMethod(),
                        GetReconfigurationRequest.getDefaultInstance(),
                        CALL_TIMEOUT));
        try {
            return ChangeStatus.decode(ApiMessages.toBytes(reply.getChangeStatus()));
        } catch (MalformedException exception) {
            throw ClientException.createForInvalidReply(validatorIndex, exception);
        }
    }

    /** Ends the calls in progress. */
    @Override
    public void close() {
        caller.close();
        history.close();
    }

    private static ClientIdentity decodeIdentity(int validatorIndex, GatewayRegistration reply, Digest clientId) {
        try {
            ClientIdentity identity = ByteReader.decode(ApiMessages.toBytes(reply.getIdentity()), ClientIdentity::read);
            if (!identity.computeId().equals(clientId)) {
                throw new MalformedException("the identity does not hash to clientId=" + clientId);
            }
            return identity;
        } catch (MalformedException exception) {
            throw ClientException.createForInvalidReply(validatorIndex, exception);
        }
    }

    private <T> Optional<T> findValue(Function<ValidatorConnection, CompletableFuture<T>> query) {
        try {
            return Optional.of(history.findValue(query));
        } catch (ClientException error) {
            if (error.getCode() == ErrorCode.NOT_FOUND) {
                return Optional.empty();
            }
            throw error;
        }
    }

    private <T> T callValidator(int validatorIndex, Function<ValidatorConnection, CompletableFuture<T>> query) {
        CallbackGuard.checkMayBlock("A ClusterClient query");
        if (!context.getDirectory().usesObserver()) {
            discoverValidator(validatorIndex);
        }
        return caller.callValidator(validatorIndex, query);
    }
}
