package org.nauset.validator.api;

import com.google.common.base.Ticker;
import com.google.protobuf.ByteString;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicReference;
import org.nauset.protocol.api.ApiErrors;
import org.nauset.protocol.api.ApiMessages;
import org.nauset.protocol.api.InboxMessages;
import org.nauset.protocol.block.CertifiedBlock;
import org.nauset.protocol.block.InboxProof;
import org.nauset.protocol.encoding.ByteReader;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.envelope.KeyPublication;
import org.nauset.protocol.grpc.ApiError;
import org.nauset.protocol.grpc.DirectoryPage;
import org.nauset.protocol.grpc.EntryChunk;
import org.nauset.protocol.grpc.EpochProofs;
import org.nauset.protocol.grpc.ErrorCode;
import org.nauset.protocol.grpc.ForkProofs;
import org.nauset.protocol.grpc.FreshnessProof;
import org.nauset.protocol.grpc.GatewayRegistration;
import org.nauset.protocol.grpc.GatewayStatus;
import org.nauset.protocol.grpc.GetDirectoryRequest;
import org.nauset.protocol.grpc.GetEpochsRequest;
import org.nauset.protocol.grpc.GetForkProofsRequest;
import org.nauset.protocol.grpc.GetGatewayRequest;
import org.nauset.protocol.grpc.GetGatewayStatusRequest;
import org.nauset.protocol.grpc.GetInboxHeadRequest;
import org.nauset.protocol.grpc.GetReceiptRequest;
import org.nauset.protocol.grpc.GetReconfigurationRequest;
import org.nauset.protocol.grpc.GetStatusRequest;
import org.nauset.protocol.grpc.InboxChunk;
import org.nauset.protocol.grpc.InboxStatus;
import org.nauset.protocol.grpc.NausetGrpc;
import org.nauset.protocol.grpc.ProveFreshnessRequest;
import org.nauset.protocol.grpc.ReadEntriesRequest;
import org.nauset.protocol.grpc.ReadInboxRequest;
import org.nauset.protocol.grpc.ReceiptBatch;
import org.nauset.protocol.grpc.ReconfigurationStatus;
import org.nauset.protocol.grpc.SubmitApprovalsRequest;
import org.nauset.protocol.grpc.SubmitApprovalsResponse;
import org.nauset.protocol.grpc.SubmitRequest;
import org.nauset.protocol.grpc.SubmitResponse;
import org.nauset.protocol.grpc.ValidatorStatus;
import org.nauset.protocol.grpc.WatchReceiptsRequest;
import org.nauset.validator.api.ClientDirectory.ClientState;
import org.nauset.validator.api.fairness.FairExecutor;
import org.nauset.validator.submission.VerificationBudget;

/** The calls of nauset.proto. Each starts on an event loop, after {@link AccessInterceptor} has authorized it. */
final class NausetService extends NausetGrpc.NausetImplBase {
    @FunctionalInterface
    private interface Query<T> {
        T computeResponse() throws RefusalException;
    }

    private final ApiContext context;
    private final StalenessCheck staleness;
    private final BlockFeed feed;
    private final GatewayClaims claims = new GatewayClaims(Ticker.systemTicker());
    private final ServiceExecutors executors;
    private final EpochQueries epochQueries;
    /** One per event loop. */
    private final Map<Executor, VerificationBudget> verificationBudgets = new ConcurrentHashMap<>();

    NausetService(ApiContext context, BlockFeed feed, ServiceExecutors executors, StalenessCheck staleness) {
        this.context = context;
        this.staleness = staleness;
        this.feed = feed;
        this.executors = executors;
        epochQueries = new EpochQueries(context.epochs());
    }

    @Override
    public StreamObserver<SubmitRequest> submit(StreamObserver<SubmitResponse> observer) {
        CallSession session = CallSession.getCurrent();
        VerificationBudget budget = verificationBudgets.computeIfAbsent(
                session.connection().getEventLoop(),
                eventLoop -> new VerificationBudget(context.submissionQueue(), eventLoop));
        SubmitCall call = new SubmitCall(context, session, new ResponseStream<>(observer), budget);
        call.startCall();
        return call;
    }

    @Override
    public void watchReceipts(WatchReceiptsRequest request, StreamObserver<ReceiptBatch> observer) {
        ResponseStream<ReceiptBatch> responses = new ResponseStream<>(observer);
        if (!checkCounter("fromOrdinal", request.getFromOrdinal(), responses)) {
            return;
        }
        ReceiptStream stream =
                new ReceiptStream(context, executors.getArchiveExecutor(), feed, request.getFromOrdinal(), responses);
        responses.getObserver().setOnReadyHandler(stream::handleReady);
        feed.addReceiptStream(stream);
        CallSession.runAtEndOfCall(() -> feed.removeReceiptStream(stream));
        stream.resynchronizeStream();
    }

    @Override
    public void getReceipt(GetReceiptRequest request, StreamObserver<ReceiptBatch> observer) {
        ResponseStream<ReceiptBatch> responses = new ResponseStream<>(observer);
        if (checkCounter("sequence", request.getSequence(), responses)) {
            new ReceiptQuery(
                            context,
                            executors.getArchiveExecutor(),
                            feed,
                            responses.getSession().getClientId(),
                            request.getSequence(),
                            staleness::findError,
                            responses)
                    .startQuery();
        }
    }

    @Override
    public void getGatewayStatus(GetGatewayStatusRequest request, StreamObserver<GatewayStatus> observer) {
        CallSession session = CallSession.getCurrent();
        boolean assignsEntries = request.getClaimId() != 0 && request.getOwnEndOrdinal() > 0;
        runQuery(
                assignsEntries
                        ? executors.getClaimExecutor()
                        : session.connection().getCallExecutor(),
                observer,
                () -> {
                    RefusalException.throwIfPresent(staleness.findError());
                    ClientState gateway = context.clients().getClient(session.getClientId());
                    GatewayStatus.Builder status = gateway.createStatus();
                    if (!status.getIsRevoked()) {
                        status.setInitialCredit(context.submissionQueue()
                                .getCredit()
                                .getInitialLimit(session.caller().memberIndex()));
                        session.connection().recordPromisedCredit(status.getInitialCredit());
                        status.setActiveValidators(ByteString.copyFrom(
                                context.getStatus().findActiveMembers().toByteArray()));
                    }
                    if (request.getListFinalSequences()) {
                        status.setFinalSequences(ByteString.copyFrom(context.clients()
                                .listFinalSequences(session.getClientId(), gateway.lowestOpenSequence())
                                .toByteArray()));
                    }
                    if (request.getClaimId() != 0) {
                        status.setIsClaimedByOther(!claims.tryGrant(
                                session.getClientId(), request.getClaimId(), session.connection()::isOpen));
                    }
                    if (assignsEntries) {
                        status.setHasAssignedEntries(true)
                                .setContestedEndOrdinal(
                                        assignEntries(session.getClientId(), request, gateway.nextOrdinal()));
                    }
                    return status.build();
                });
    }

    @Override
    public void proveFreshness(ProveFreshnessRequest request, StreamObserver<FreshnessProof> observer) {
        ResponseStream<FreshnessProof> responses = new ResponseStream<>(observer);
        ApiError error = request.getNonce().size() == Digest.SIZE_BYTES
                ? context.getStatus().findSubmissionError()
                : ApiErrors.createError(
                        ErrorCode.MALFORMED,
                        "nonceBytes=" + request.getNonce().size() + "; expected " + Digest.SIZE_BYTES);
        if (error != null) {
            responses.failCall(error);
            return;
        }
        AtomicReference<FreshnessProof> proof = new AtomicReference<>();
        CallStep reply = new CallStep(
                context,
                responses.getSession().connection().getCallExecutor(),
                responses,
                () -> responses.sendOnlyMessage(Objects.requireNonNull(proof.get())));
        CallSession.runAtEndOfCall(
                context.nonceQueue().addNonce(Digest.decode(ApiMessages.toBytes(request.getNonce())), result -> {
                    proof.set(result);
                    reply.requestStep();
                }));
    }

    @Override
    public void readEntries(ReadEntriesRequest request, StreamObserver<EntryChunk> observer) {
        ResponseStream<EntryChunk> responses = new ResponseStream<>(observer);
        if (checkCounter("fromPosition", request.getFromPosition(), responses)) {
            new EntryStream(context, executors, feed, request.getFromPosition(), responses).startStream();
        }
    }

    @Override
    public void readInbox(ReadInboxRequest request, StreamObserver<InboxChunk> observer) {
        ResponseStream<InboxChunk> responses = new ResponseStream<>(observer);
        if (checkCounter("fromOrdinal", request.getFromOrdinal(), responses)) {
            new InboxStream(context, executors, feed, request.getFromOrdinal(), responses).startStream();
        }
    }

    @Override
    public void getInboxHead(GetInboxHeadRequest request, StreamObserver<InboxStatus> observer) {
        CallSession session = CallSession.getCurrent();
        InboxLookup inbox = context.createInboxLookup(session);
        boolean isRemoved = inbox.removalHeader() != null;
        runQuery(isRemoved ? executors.getArchiveExecutor() : selectNewestBlockExecutor(), observer, () -> {
            if (isRemoved) {
                ArchiveQueries.checkInboxAccess(context, session);
            }
            CertifiedBlock block = feed.readNewestBlock();
            InboxProof proof = block == null ? null : inbox.findHead(block);
            if (proof == null) {
                RefusalException.throwIfPresent(
                        isRemoved ? inbox.findPrunedError(/* newest= */ null, Long.MAX_VALUE) : null);
                throw new RefusalException(ArchiveMiss.createMissingError(
                        context.archive(), "a head of the inbox of memberIndex=" + inbox.memberIndex()));
            }
            return InboxMessages.encodeStatus(proof, request.getKnownHeight());
        });
    }

    @Override
    public void getDirectory(GetDirectoryRequest request, StreamObserver<DirectoryPage> observer) {
        runQuery(selectNewestBlockExecutor(), observer, () -> {
            CertifiedBlock block = feed.readNewestBlock();
            if (block == null) {
                return DirectoryPage.getDefaultInstance();
            }
            List<KeyPublication> directory =
                    context.clients().findPublications(block.getHeader().directoryDigest());
            if (directory == null) {
                throw new RefusalException(ServiceStatus.createUnavailableError(
                        "this validator lacks the key directory of height=" + block.getHeight()));
            }
            return InboxMessages.encodeDirectoryPage(block.checkpoint(), directory, request.getKnownVersion());
        });
    }

    @Override
    public void getGateway(GetGatewayRequest request, StreamObserver<GatewayRegistration> observer) {
        new RegistrationQuery(context, executors.getArchiveExecutor(), request, new ResponseStream<>(observer))
                .startQuery();
    }

    @Override
    public void getStatus(GetStatusRequest request, StreamObserver<ValidatorStatus> observer) {

        OutdatedClients outdatedClients = CallSession.getCurrent().counters().getOutdatedClients();
        runQuery(selectNewestBlockExecutor(), observer, () -> {
            ServiceStatus status = context.getStatus();
            ValidatorStatus.Builder message = status.toMessage()
                    .addAllMembersWithOutdatedClients(outdatedClients.listMemberIndexes())
                    .setValidatorIndex(context.validatorIndex())
                    .setClusterId(ApiMessages.toByteString(
                            context.signingContext().clusterId().toBytes()))
                    .setHasDealerKeys(context.genesis().hasDealerKeys())
                    .setFirstRetainedPosition(context.archive().getFirstRetainedPosition());
            CertifiedBlock block = feed.readNewestBlock();
            if (block != null) {
                message.setCheckpoint(
                        ApiMessages.toByteString(block.checkpoint().encode()));
            }
            return message.build();
        });
    }

    @Override
    public void getForkProofs(GetForkProofsRequest request, StreamObserver<ForkProofs> observer) {
        runQuery(executors.getArchiveExecutor(), observer, epochQueries::listForkProofs);
    }

    @Override
    public void getEpochs(GetEpochsRequest request, StreamObserver<EpochProofs> observer) {
        CallSession session = CallSession.getCurrent();
        runQuery(
                session.connection().getCallExecutor(),
                observer,
                () -> epochQueries.listProofs(request.getKnownEpoch()));
    }

    @Override
    public void submitApprovals(SubmitApprovalsRequest request, StreamObserver<SubmitApprovalsResponse> observer) {
        runQuery(executors.getArchiveExecutor(), observer, () -> epochQueries.addApprovals(request));
    }

    @Override
    public void getReconfiguration(GetReconfigurationRequest request, StreamObserver<ReconfigurationStatus> observer) {
        runQuery(executors.getArchiveExecutor(), observer, epochQueries::getReconfiguration);
    }

    /** For a query that calls {@link BlockFeed#readNewestBlock}. */
    private FairExecutor selectNewestBlockExecutor() {
        return feed.getNewestBlock() == null
                ? executors.getArchiveExecutor()
                : CallSession.getCurrent().connection().getCallExecutor();
    }

    private long assignEntries(Digest gatewayId, GetGatewayStatusRequest request, long nextOrdinal)
            throws RefusalException {
        try {
            return context.entryOwners()
                    .assignEntries(gatewayId, request.getClaimId(), request.getOwnEndOrdinal(), nextOrdinal);
        } catch (IOException exception) {
            throw new RefusalException(ServiceStatus.createUnavailableError("this validator cannot store the claim: "
                    + exception.getClass().getSimpleName()));
        }
    }

    private <T> void runQuery(FairExecutor executor, StreamObserver<T> observer, Query<T> query) {
        ResponseStream<T> responses = new ResponseStream<>(observer);
        new CallStep(context, executor, responses, () -> responses.sendOnlyMessage(query.computeResponse()))
                .requestStep();
    }

    private static boolean checkCounter(String name, long value, ResponseStream<?> responses) {
        if (value < 0 || value > ByteReader.MAX_COUNTER) {
            responses.failCall(ApiErrors.createError(
                    ErrorCode.MALFORMED,
                    name + "=" + Long.toUnsignedString(value) + "; expected at most " + ByteReader.MAX_COUNTER));
            return false;
        }
        return true;
    }
}
