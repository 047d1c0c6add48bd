package org.nauset.client.fake;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import io.grpc.Attributes;
import io.grpc.Context;
import io.grpc.Contexts;
import io.grpc.ForwardingServerCall.SimpleForwardingServerCall;
import io.grpc.Grpc;
import io.grpc.Metadata;
import io.grpc.Server;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.ServerInterceptors;
import io.grpc.ServerTransportFilter;
import io.grpc.Status;
import io.grpc.netty.GrpcSslContexts;
import io.grpc.netty.NettyServerBuilder;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import io.netty.channel.ChannelOption;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketAddress;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.nauset.protocol.api.ApiErrors;
import org.nauset.protocol.api.ApiMessages;
import org.nauset.protocol.api.AuthenticationToken;
import org.nauset.protocol.api.Caller;
import org.nauset.protocol.api.CallerRole;
import org.nauset.protocol.api.EpochMetadata;
import org.nauset.protocol.api.InboxMessages;
import org.nauset.protocol.api.TokenAudience;
import org.nauset.protocol.block.CertifiedBlock;
import org.nauset.protocol.block.Checkpoint;
import org.nauset.protocol.block.Entry;
import org.nauset.protocol.block.EntryLeaf;
import org.nauset.protocol.block.InboxSlice;
import org.nauset.protocol.block.Receipt;
import org.nauset.protocol.crypto.Ed25519Keys;
import org.nauset.protocol.crypto.VerifyingKey;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.envelope.EntryKind;
import org.nauset.protocol.envelope.Envelope;
import org.nauset.protocol.epoch.EpochProof;
import org.nauset.protocol.file.NetworkAddress;
import org.nauset.protocol.grpc.ApiError;
import org.nauset.protocol.grpc.DirectoryPage;
import org.nauset.protocol.grpc.EntryChunk;
import org.nauset.protocol.grpc.EnvelopeResult;
import org.nauset.protocol.grpc.EpochProofs;
import org.nauset.protocol.grpc.ErrorCode;
import org.nauset.protocol.grpc.FindEntryRequest;
import org.nauset.protocol.grpc.FindReceiptRequest;
import org.nauset.protocol.grpc.FreshnessProof;
import org.nauset.protocol.grpc.GatewayRegistration;
import org.nauset.protocol.grpc.GatewayStatus;
import org.nauset.protocol.grpc.GetDirectoryRequest;
import org.nauset.protocol.grpc.GetEpochsRequest;
import org.nauset.protocol.grpc.GetGatewayRequest;
import org.nauset.protocol.grpc.GetGatewayStatusRequest;
import org.nauset.protocol.grpc.GetInboxHeadRequest;
import org.nauset.protocol.grpc.GetReceiptRequest;
import org.nauset.protocol.grpc.GetStatusRequest;
import org.nauset.protocol.grpc.InboxChunk;
import org.nauset.protocol.grpc.InboxStatus;
import org.nauset.protocol.grpc.NausetGrpc;
import org.nauset.protocol.grpc.NausetHistoryGrpc;
import org.nauset.protocol.grpc.ProveFreshnessRequest;
import org.nauset.protocol.grpc.ProvenEntry;
import org.nauset.protocol.grpc.ReadEntriesRequest;
import org.nauset.protocol.grpc.ReadInboxRequest;
import org.nauset.protocol.grpc.ReceiptBatch;
import org.nauset.protocol.grpc.SubmitRequest;
import org.nauset.protocol.grpc.SubmitResponse;
import org.nauset.protocol.grpc.ValidatorStatus;
import org.nauset.protocol.grpc.WatchReceiptsRequest;
import org.nauset.protocol.tls.TlsIdentity;

/** The client API over real TLS on a loopback port, on top of the shared ledger, whose lock guards all state. */
public final class FakeValidator extends NausetGrpc.NausetImplBase {
    private static final Context.Key<Caller> CALLER = Context.key("caller");
    /** Logs a stack trace whenever a client disconnects. The field keeps the logger, and so its level, alive. */
    private static final java.util.logging.Logger CONNECTION_LOGGER =
            java.util.logging.Logger.getLogger("io.grpc.netty.NettyServerTransport.connections");

    private final int validatorIndex;
    private final FakeCluster cluster;
    private final FakeLedger ledger;
    /** Each sends what is new on one stream. */
    private final List<Runnable> streams = new CopyOnWriteArrayList<>();

    private final AtomicInteger envelopeCount = new AtomicInteger();
    private final Set<SocketAddress> connectedAddresses = ConcurrentHashMap.newKeySet();
    private final Server server;
    /** Never listens. After a crash, another test's cluster, which has the same keys, could otherwise get the port. */
    private final Socket portReservation = new Socket();

    private final AtomicInteger lookupCount = new AtomicInteger();

    /** False for a validator of an earlier release. */
    public volatile boolean provesFreshness = true;

    /** Unless null, the answer to every ProveFreshness call. */
    public volatile FreshnessProof replayedProof;

    public volatile FreshnessProof lastProof;

    /** Whether each proof has valid hashes, and a header whose height is changed to 1. */
    public volatile boolean forgesProofHeight;

    /** What every claim is told. */
    public volatile long contestedEndOrdinal;

    public volatile boolean isClaimedByOther;

    /** Sent after each Submit request. */
    public volatile List<SubmitResponse> extraResponses = List.of();

    /** If true, GetReceipt and GetGateway know only the blocks up to the height of the last status. */
    public volatile boolean isAtReportedHeight;

    /** Unless 0, a ReadEntries call gets only the first block, in chunks of this size that are 3 s apart. */
    public volatile int slowChunkBytes;

    /** How many of the next GetStatus calls fail. */
    public final AtomicInteger failingStatusCount = new AtomicInteger();

    /** If false, GetReceipt calls get no reply. */
    public volatile boolean answersLookups = true;

    /** If true, a lookup of sequence number 0 may return an entry that uses no number. */
    public volatile boolean ignoresKindInLookups;

    public volatile UnaryOperator<GatewayStatus> gatewayStatusFilter = UnaryOperator.identity();

    /** As at the end of a removed member's inbox. */
    public volatile boolean revokesInboxStreams;

    public volatile boolean hasRevokedInboxStream;
    public volatile boolean answersDirectoryRequests = true;
    public volatile UnaryOperator<DirectoryPage> directoryFilter = UnaryOperator.identity();
    public volatile UnaryOperator<InboxStatus> inboxStatusFilter = UnaryOperator.identity();

    /** A slice without entries is not sent. */
    public volatile UnaryOperator<InboxSlice> inboxFilter = UnaryOperator.identity();

    /** Gets each envelope before its admission. */
    public volatile Consumer<Envelope> envelopeListener = envelope -> {};

    private int queuedCount;
    private long reportedHeight;
    private int cutOffBlockCount;
    private long cutOffNanos;
    private volatile long firstRetainedPosition;
    public volatile long prunedEndMillis;
    private volatile Behavior behavior = Behavior.HONEST;
    private volatile int maxQueuedCount = Integer.MAX_VALUE;
    private volatile UnaryOperator<ValidatorStatus.Builder> statusFilter = UnaryOperator.identity();
    private volatile UnaryOperator<GatewayRegistration.Builder> registrationFilter = UnaryOperator.identity();
    private volatile List<EpochProof> epochProofs = List.of();
    private final AtomicInteger epochRequestCount = new AtomicInteger();

    FakeValidator(int validatorIndex, FakeCluster cluster, TlsIdentity identity) throws IOException {
        this.validatorIndex = validatorIndex;
        this.cluster = cluster;
        CONNECTION_LOGGER.setLevel(java.util.logging.Level.WARNING);
        ledger = cluster.getLedger();
        portReservation.setReuseAddress(true);
        // BSD lets two sockets share a port only if one has the wildcard address.
        portReservation.bind(new InetSocketAddress(0));
        server = NettyServerBuilder.forAddress(getAddress().resolveAddress())
                .withOption(ChannelOption.SO_REUSEADDR, true)
                .sslContext(GrpcSslContexts.configure(
                                SslContextBuilder.forServer(identity.createKeyManager()), SslProvider.JDK)
                        .build())
                .directExecutor()
                .addTransportFilter(new ConnectionTracker())
                .addService(ServerInterceptors.intercept(this, new Authenticator()))
                .addService(ServerInterceptors.intercept(new HistoryService(), new Authenticator()))
                .build()
                .start();
    }

    public void setBehavior(Behavior behavior) {
        synchronized (ledger) {
            this.behavior = behavior;
            cutOffBlockCount = ledger.getBlocks().size();
            cutOffNanos = System.nanoTime();
        }
    }

    /** Envelopes beyond this many accepted and unordered ones are refused as OVERLOADED. */
    public void setMaxQueuedCount(int maxQueuedCount) {
        this.maxQueuedCount = maxQueuedCount;
    }

    public void setStatusFilter(UnaryOperator<ValidatorStatus.Builder> filter) {
        statusFilter = filter;
    }

    public void setStaleEnvelopeFilter(UnaryOperator<GatewayRegistration.Builder> filter) {
        registrationFilter = filter;
    }

    public void setFirstRetainedPosition(long firstRetainedPosition) {
        this.firstRetainedPosition = firstRetainedPosition;
    }

    /** Closes all connections. Accepted envelopes may still be ordered. */
    public void crash() {
        server.shutdownNow();
    }

    void close() {
        crash();
        try {
            portReservation.close();
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    /** The validator reports as many epochs as it has proofs. */
    public void setEpochProofs(EpochProof... proofs) {
        epochProofs = List.of(proofs);
    }

    public int getEpochRequestCount() {
        return epochRequestCount.get();
    }

    @Override
    public void getEpochs(GetEpochsRequest request, StreamObserver<EpochProofs> responses) {
        epochRequestCount.incrementAndGet();
        EpochProofs.Builder reply = EpochProofs.newBuilder();
        epochProofs.stream()
                .skip(request.getKnownEpoch())
                .limit(1)
                .forEach(proof -> reply.addProofs(ApiMessages.toByteString(proof.encode())));
        replyOnce(responses, () -> Optional.of(reply.build()));
    }

    public int getLookupCount() {
        return lookupCount.get();
    }

    public int getEnvelopeCount() {
        return envelopeCount.get();
    }

    /** If false, the validator has handled all that the clients of its earlier connections sent. */
    public boolean hasConnections() {
        return !connectedAddresses.isEmpty();
    }

    public NetworkAddress getAddress() {
        return new NetworkAddress("127.0.0.1", portReservation.getLocalPort());
    }

    void publishBlocks() {
        streams.forEach(Runnable::run);
    }

    @Override
    public StreamObserver<SubmitRequest> submit(StreamObserver<SubmitResponse> responses) {
        ((ServerCallStreamObserver<?>) responses).setOnCancelHandler(() -> {});
        return new StreamObserver<>() {
            @Override
            public void onNext(SubmitRequest request) {
                synchronized (ledger) {
                    request.getEnvelopesList()
                            .forEach(
                                    encoded -> admitEnvelope(Envelope.decode(ApiMessages.toBytes(encoded)), responses));
                    extraResponses.forEach(responses::onNext);
                }
            }

            @Override
            public void onError(Throwable failure) {}

            @Override
            public void onCompleted() {}
        };
    }

    @Override
    public void watchReceipts(WatchReceiptsRequest request, StreamObserver<ReceiptBatch> responses) {
        if (rejectPruned(responses, leaf -> leaf.ordinal() == request.getFromOrdinal())) {
            return;
        }
        if (findCaller().isRevoked && request.getFromOrdinal() >= findCaller().nextOrdinal) {
            responses.onCompleted();
            return;
        }
        List<Receipt> receipts = findCaller().receipts;
        AtomicLong nextOrdinal = new AtomicLong(request.getFromOrdinal() + (behavior == Behavior.SKIP_FIRST ? 1 : 0));
        addStream(responses, () -> {
            while (nextOrdinal.get() < receipts.size()) {
                Receipt first = receipts.get(nextOrdinal.intValue());
                if (first.leaf().position() < firstRetainedPosition) {
                    nextOrdinal.set(Long.MAX_VALUE);
                    responses.onError(ApiErrors.toException(ApiErrors.createError(ErrorCode.PRUNED, "test")));
                    return;
                }
                List<Receipt> batch = receipts.subList(nextOrdinal.intValue(), receipts.size()).stream()
                        .takeWhile(receipt -> receipt.checkpoint().equals(first.checkpoint()))
                        .limit(ApiMessages.MAX_BATCH_RECEIPTS)
                        .map(this::alterReceipt)
                        .toList();
                nextOrdinal.addAndGet(batch.size());
                responses.onNext(ApiMessages.encodeReceipts(batch).toBuilder()
                        .setEpoch(epochProofs.size())
                        .build());
                if (batch.get(batch.size() - 1).leaf().kind() == EntryKind.REVOCATION) {
                    responses.onCompleted();
                }
            }
        });
    }

    @Override
    public void readEntries(ReadEntriesRequest request, StreamObserver<EntryChunk> responses) {
        if (request.getFromPosition() < firstRetainedPosition && behavior != Behavior.SILENT) {
            responses.onError(ApiErrors.toException(ApiErrors.createError(ErrorCode.PRUNED, "test").toBuilder()
                    .setFirstRetainedPosition(firstRetainedPosition)
                    .build()));
            return;
        }
        if (slowChunkBytes > 0) {
            sendSlowChunks(responses);
            return;
        }
        AtomicInteger blockIndex = new AtomicInteger(behavior == Behavior.SKIP_FIRST ? 1 : 0);
        addStream(responses, () -> {
            while (blockIndex.get() < ledger.getBlocks().size()) {
                CertifiedBlock block = alterBlock(ledger.getBlocks().get(blockIndex.getAndIncrement()));
                int index = block.getHeader().getEndPosition() > request.getFromPosition() ? 0 : Integer.MAX_VALUE;
                while (index < block.entries().size()) {
                    int endIndex = ApiMessages.findChunkEnd(block, index);
                    responses.onNext(ApiMessages.encodeChunk(block, index, endIndex));
                    index = endIndex;
                }
            }
        });
    }

    @Override
    public void readInbox(ReadInboxRequest request, StreamObserver<InboxChunk> responses) {
        if (revokesInboxStreams) {
            hasRevokedInboxStream = true;
            responses.onError(ApiErrors.toException(ApiErrors.createError(ErrorCode.REVOKED, "test")));
            return;
        }
        int memberIndex = CALLER.get().memberIndex();
        AtomicLong nextOrdinal = new AtomicLong(request.getFromOrdinal());
        AtomicInteger blockIndex = new AtomicInteger();
        addStream(responses, () -> {
            while (blockIndex.get() < ledger.getBlocks().size()) {
                CertifiedBlock block = alterBlock(ledger.getBlocks().get(blockIndex.getAndIncrement()));
                InboxSlice slice = block.findInboxSlice(memberIndex, nextOrdinal.get());
                if (slice == null) {
                    continue;
                }
                if (block.getHeader().firstPosition() < firstRetainedPosition) {
                    nextOrdinal.set(Long.MAX_VALUE);
                    responses.onError(ApiErrors.toException(createPrunedInboxError(memberIndex)));
                    return;
                }
                boolean isFirst = nextOrdinal.getAndSet(slice.getEndOrdinal()) == request.getFromOrdinal();
                InboxSlice sent = inboxFilter.apply(slice);
                for (int index = 0; index < sent.entries().size() && !(isFirst && behavior == Behavior.SKIP_FIRST); ) {
                    InboxChunk chunk = InboxMessages.encodeChunk(sent, index);
                    responses.onNext(chunk);
                    index += chunk.getEntryIndexesCount();
                }
            }
        });
    }

    @Override
    public void getInboxHead(GetInboxHeadRequest request, StreamObserver<InboxStatus> responses) {
        int memberIndex = CALLER.get().memberIndex();
        replyOnce(
                responses,
                () -> Optional.of(findNewestBlock()
                        .map(block -> InboxMessages.encodeStatus(
                                alterBlock(block).createInboxProof(memberIndex), request.getKnownHeight()))
                        .map(inboxStatusFilter)
                        .orElse(InboxStatus.getDefaultInstance())));
    }

    @Override
    public void getDirectory(GetDirectoryRequest request, StreamObserver<DirectoryPage> responses) {
        if (!answersDirectoryRequests || refuseRevokedGateway(responses)) {
            return;
        }
        replyOnce(
                responses,
                () -> Optional.of(findNewestBlock()
                        .map(block -> InboxMessages.encodeDirectoryPage(
                                alterCheckpoint(block.checkpoint()),
                                ledger.inboxes.listPublications(
                                        block.getHeader().directoryDigest()),
                                request.getKnownVersion()))
                        .map(directoryFilter)
                        .orElse(DirectoryPage.getDefaultInstance())));
    }

    private Optional<CertifiedBlock> findNewestBlock() {
        int blockCount = behavior == Behavior.CUT_OFF
                ? cutOffBlockCount
                : ledger.getBlocks().size();
        return blockCount == 0
                ? Optional.empty()
                : Optional.of(ledger.getBlocks().get(blockCount - 1));
    }

    private ApiError createPrunedInboxError(int memberIndex) {
        return ApiErrors.createError(ErrorCode.PRUNED, "test").toBuilder()
                .setFirstRetainedPosition(firstRetainedPosition)
                .setFirstRetainedOrdinal(ledger.getBlocks().stream()
                        .filter(block -> block.getHeader().firstPosition() < firstRetainedPosition)
                        .mapToLong(block -> block.inboxes().getEndOrdinal(memberIndex))
                        .max()
                        .orElseThrow())
                .build();
    }

    @Override
    public void getReceipt(GetReceiptRequest request, StreamObserver<ReceiptBatch> responses) {
        lookupCount.incrementAndGet();
        if (!answersLookups
                || rejectPruned(
                        responses,
                        leaf -> leaf.kind().usesGatewaySequence() && leaf.sequence() == request.getSequence())) {
            return;
        }
        replyOnce(
                responses,
                () -> findCaller().receipts.stream()
                        .filter(receipt -> behavior != Behavior.LOW_HINT
                                && hasBlock(receipt)
                                && answersSequence(receipt, request.getSequence()))
                        .findFirst()
                        .map(receipt -> ApiMessages.encodeReceipts(List.of(alterReceipt(receipt)))));
    }

    private boolean answersSequence(Receipt receipt, long sequence) {
        return receipt.leaf().sequence() == sequence
                && (ignoresKindInLookups || receipt.leaf().kind().usesGatewaySequence());
    }

    @Override
    public void getGatewayStatus(GetGatewayStatusRequest request, StreamObserver<GatewayStatus> responses) {
        long offset = behavior == Behavior.HIGH_HINT ? 1000 : 0;
        replyOnce(
                responses,
                () -> Optional.of(
                                behavior == Behavior.LOW_HINT
                                        ? GatewayStatus.getDefaultInstance()
                                        : GatewayStatus.newBuilder()
                                                .setLowestOpenSequence(findCaller().lowestOpenSequence + offset)
                                                .setNextOrdinal(findCaller().nextOrdinal + offset)
                                                .setIsRevoked(findCaller().isRevoked || offset > 0)
                                                .setFinalSequences(
                                                        request.getListFinalSequences()
                                                                ? encodeFinalSequences()
                                                                : ByteString.EMPTY)
                                                .setSessionNumber(
                                                        findCaller().sessionId.number() + offset)
                                                .setSessionNonce(
                                                        findCaller().sessionId.nonce())
                                                .setContestedEndOrdinal(contestedEndOrdinal)
                                                .setHasAssignedEntries(request.getOwnEndOrdinal() > 0)
                                                .setIsClaimedByOther(isClaimedByOther)
                                                .build())
                        .map(gatewayStatusFilter));
    }

    @Override
    public void proveFreshness(ProveFreshnessRequest request, StreamObserver<FreshnessProof> responses) {
        if (!provesFreshness) {
            super.proveFreshness(request, responses);
            return;
        }
        replyOnce(responses, () -> {
            lastProof = replayedProof != null
                    ? replayedProof
                    : ledger.proveFreshness(Digest.decode(ApiMessages.toBytes(request.getNonce())));
            ByteString forgedCheckpoint = ByteString.copyFrom(Longs.toByteArray(1))
                    .concat(lastProof.getCheckpoint().substring(Long.BYTES));
            return Optional.of(
                    forgesProofHeight
                            ? lastProof.toBuilder()
                                    .setCheckpoint(forgedCheckpoint)
                                    .build()
                            : lastProof);
        });
    }

    @Override
    public void getGateway(GetGatewayRequest request, StreamObserver<GatewayRegistration> responses) {
        Digest clientId = Digest.decode(ApiMessages.toBytes(request.getClientId()));
        if (request.getRequiresReceipt() && isRegistrationPruned(clientId)) {
            responses.onError(ApiErrors.toException(ApiErrors.createError(ErrorCode.PRUNED, "test")));
            return;
        }
        replyOnce(
                responses,
                () -> Optional.ofNullable(ledger.findClient(clientId))
                        .filter(client -> client.receipts.stream().limit(1).allMatch(this::hasBlock))
                        .map(client -> {
                            GatewayRegistration.Builder reply = GatewayRegistration.newBuilder()
                                    .setIdentity(ApiMessages.toByteString(client.identity.encode()))
                                    .setIsRevoked(client.isRevoked);
                            for (Receipt receipt : client.receipts) {
                                if (receipt.leaf().position() < firstRetainedPosition) {
                                    continue;
                                }
                                if (receipt.leaf().kind() == EntryKind.ENROLMENT) {
                                    reply.setEnrolment(ApiMessages.encodeReceipts(List.of(alterReceipt(receipt))));
                                } else if (receipt.leaf().kind() == EntryKind.REVOCATION) {
                                    reply.setRevocation(ApiMessages.encodeReceipts(List.of(alterReceipt(receipt))));
                                }
                            }
                            return registrationFilter.apply(reply).build();
                        }));
    }

    @Override
    public void getStatus(GetStatusRequest request, StreamObserver<ValidatorStatus> responses) {
        if (refuseRevokedGateway(responses)) {
            return;
        }
        if (failingStatusCount.getAndDecrement() > 0) {
            responses.onError(ApiErrors.toException(ApiErrors.createError(ErrorCode.OVERLOADED, "test")));
            return;
        }
        replyOnce(responses, () -> {
            boolean isCutOff = behavior == Behavior.CUT_OFF;
            List<CertifiedBlock> blocks =
                    isCutOff ? ledger.getBlocks().subList(0, cutOffBlockCount) : ledger.getBlocks();
            Bytes checkpoint = blocks.isEmpty()
                    ? Bytes.EMPTY
                    : blocks.get(blocks.size() - 1).checkpoint().encode();
            ValidatorStatus.Builder status = ValidatorStatus.newBuilder()
                    .setLastSignedRound(blocks.size())
                    .setEpoch(epochProofs.size())
                    .setValidatorIndex(validatorIndex)
                    .setPhase(ValidatorStatus.Phase.ACTIVE)
                    .setRole(ValidatorStatus.Role.VOTING)
                    .setFirstRetainedPosition(firstRetainedPosition)
                    .setCertifiedHeight(
                            blocks.isEmpty() ? 0 : blocks.get(blocks.size() - 1).getHeight())
                    .setMillisSinceCheckpoint(
                            isCutOff ? TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - cutOffNanos) : 0)
                    .setCheckpoint(ApiMessages.toByteString(checkpoint));
            ValidatorStatus reply = statusFilter.apply(status).build();
            reportedHeight = reply.getCertifiedHeight();
            return Optional.of(reply);
        });
    }

    private void admitEnvelope(Envelope envelope, StreamObserver<SubmitResponse> responses) {
        envelopeCount.incrementAndGet();
        envelopeListener.accept(envelope);
        if (behavior == Behavior.UNAVAILABLE) {
            sendRejection(responses, envelope, EnvelopeResult.Disposition.REFUSED, ErrorCode.UNAVAILABLE);
            return;
        }
        VerifyingKey key =
                Ed25519Keys.decodeVerifyingKey(CALLER.get().publicKey().toByteArray());
        if (!envelope.verifySignature(cluster.getSigningContext(), key)) {
            sendRejection(responses, envelope, EnvelopeResult.Disposition.REFUSED, ErrorCode.BAD_SIGNATURE);
            return;
        }
        ErrorCode refusal = ledger.findRefusal(envelope);
        if (refusal != null && behavior == Behavior.HONEST) {
            sendRejection(responses, envelope, EnvelopeResult.Disposition.REFUSED, refusal);
            return;
        }
        if (behavior == Behavior.FALSE_OVERLOAD || queuedCount >= maxQueuedCount) {
            sendRejection(responses, envelope, EnvelopeResult.Disposition.REFUSED, ErrorCode.OVERLOADED);
            return;
        }
        if (behavior == Behavior.FALSE_REVOCATION) {
            sendRejection(responses, envelope, EnvelopeResult.Disposition.REFUSED, ErrorCode.REVOKED);
        }
        if (behavior != Behavior.CENSOR && behavior != Behavior.SILENT && behavior != Behavior.CUT_OFF) {
            queuedCount++;
            ledger.addEnvelope(envelope, cluster.getLatencyMillis(), code -> {
                queuedCount--;
                if (code != null) {
                    sendRejection(responses, envelope, EnvelopeResult.Disposition.SKIPPED, code);
                }
            });
        }
    }

    private static void sendRejection(
            StreamObserver<SubmitResponse> responses,
            Envelope envelope,
            EnvelopeResult.Disposition disposition,
            ErrorCode code) {
        responses.onNext(SubmitResponse.newBuilder()
                .addResults(
                        ApiMessages.createRejection(envelope, disposition, ApiErrors.createError(code, "test", 100)))
                .build());
    }

    private boolean isRegistrationPruned(Digest clientId) {
        synchronized (ledger) {
            return ledger.findClient(clientId).receipts.stream()
                    .map(Receipt::leaf)
                    .filter(leaf -> leaf.kind().isRegistration())
                    .allMatch(leaf -> leaf.position() < firstRetainedPosition);
        }
    }

    private boolean rejectPruned(StreamObserver<?> responses, Predicate<EntryLeaf> isRequested) {
        synchronized (ledger) {
            boolean isPruned = findCaller().receipts.stream()
                    .map(Receipt::leaf)
                    .anyMatch(isRequested.and(leaf -> leaf.position() < firstRetainedPosition));
            if (isPruned) {
                responses.onError(ApiErrors.toException(ApiErrors.createError(ErrorCode.PRUNED, "test").toBuilder()
                        .setPrunedEndMillis(prunedEndMillis)
                        .build()));
            }
            return isPruned;
        }
    }

    private ByteString encodeFinalSequences() {
        FakeLedger.ClientState gateway = findCaller();
        BitSet offsets = new BitSet();
        gateway.finalSequences.stream()
                .filter(sequence -> sequence > gateway.lowestOpenSequence)
                .forEach(sequence -> offsets.set((int) (sequence - gateway.lowestOpenSequence)));
        return ByteString.copyFrom(offsets.toByteArray());
    }

    private boolean hasBlock(Receipt receipt) {
        return !isAtReportedHeight || receipt.checkpoint().header().height() <= reportedHeight;
    }

    private void sendSlowChunks(StreamObserver<EntryChunk> responses) {
        CertifiedBlock block = ledger.getBlocks().stream()
                .filter(candidate -> !candidate.entries().isEmpty())
                .findFirst()
                .orElseThrow();
        EntryChunk whole = ApiMessages.encodeChunk(block, 0, block.entries().size());
        int callsPerChunk = 3000 / FakeCluster.BLOCK_INTERVAL_MILLIS;
        AtomicInteger callCount = new AtomicInteger();
        addStream(responses, () -> {
            int callIndex = callCount.getAndIncrement();
            int offset = callIndex / callsPerChunk * slowChunkBytes;
            int totalBytes = whole.getEntries().size();
            if (callIndex % callsPerChunk == 0 && offset < totalBytes) {
                responses.onNext(EntryChunk.newBuilder()
                        .setCheckpoint(offset == 0 ? whole.getCheckpoint() : ByteString.EMPTY)
                        .setEntries(whole.getEntries().substring(offset, Math.min(totalBytes, offset + slowChunkBytes)))
                        .build());
            }
        });
    }

    private FakeLedger.ClientState findCaller() {
        return ledger.findClient(CALLER.get().toIdentity().computeId());
    }

    private void addStream(StreamObserver<?> responses, Runnable sender) {
        Runnable stream = () -> {
            if (behavior != Behavior.SILENT && behavior != Behavior.WITHHOLD && behavior != Behavior.CUT_OFF) {
                sender.run();
            }
        };
        ((ServerCallStreamObserver<?>) responses).setOnCancelHandler(() -> streams.remove(stream));
        synchronized (ledger) {
            streams.add(stream);
            stream.run();
        }
    }

    private <T> void replyOnce(StreamObserver<T> responses, Supplier<Optional<T>> reply) {
        ((ServerCallStreamObserver<?>) responses).setOnCancelHandler(() -> {});
        if (behavior == Behavior.SILENT) {
            return;
        }
        synchronized (ledger) {
            reply.get()
                    .ifPresentOrElse(
                            value -> {
                                responses.onNext(value);
                                responses.onCompleted();
                            },
                            () -> responses.onError(
                                    ApiErrors.toException(ApiErrors.createError(ErrorCode.NOT_FOUND, "test"))));
        }
    }

    private Receipt alterReceipt(Receipt receipt) {
        EntryLeaf leaf = receipt.leaf();
        long offset = behavior == Behavior.ALTER_CONTENT ? 1 : 0;
        return new Receipt(
                new EntryLeaf(
                        leaf.format(),
                        leaf.position() + offset,
                        leaf.kind(),
                        leaf.memberIndex(),
                        leaf.clientId(),
                        leaf.ordinal(),
                        leaf.sequence(),
                        leaf.payloadDigest(),
                        leaf.attributes()),
                receipt.merklePath(),
                alterCheckpoint(receipt.checkpoint()));
    }

    private CertifiedBlock alterBlock(CertifiedBlock block) {
        List<Entry> entries = behavior != Behavior.ALTER_CONTENT
                ? block.entries()
                : block.entries().stream()
                        .map(entry -> new Entry(
                                entry.format(),
                                entry.position(),
                                entry.kind(),
                                entry.memberIndex(),
                                entry.clientId(),
                                entry.ordinal(),
                                entry.sequence(),
                                Bytes.EMPTY,
                                entry.attributes()))
                        .toList();
        return new CertifiedBlock(
                alterCheckpoint(block.checkpoint()),
                block.batch(),
                block.records(),
                entries,
                block.tree(),
                block.inboxes());
    }

    private Checkpoint alterCheckpoint(Checkpoint checkpoint) {
        return behavior == Behavior.FORGE_CHECKPOINT
                ? new Checkpoint(checkpoint.header(), cluster.getUnrelatedSignature())
                : checkpoint;
    }

    /** Finds a receipt by position, in the blocks up to the height of the last status. */
    private final class HistoryService extends NausetHistoryGrpc.NausetHistoryImplBase {
        @Override
        public void findEntry(FindEntryRequest request, StreamObserver<ProvenEntry> responses) {
            replyOnce(
                    responses,
                    () -> ledger.getBlocks().stream()
                            .filter(block -> block.getHeader().getEndPosition() > request.getPosition())
                            .findFirst()
                            .map(block -> {
                                int index = (int) (request.getPosition()
                                        - block.getHeader().firstPosition());
                                return ProvenEntry.newBuilder()
                                        .setReceipt(ApiMessages.encodeReceipts(List.of(block.createReceipt(index))))
                                        .setPayload(ApiMessages.toByteString(alterBlock(block)
                                                .entries()
                                                .get(index)
                                                .payload()))
                                        .build();
                            }));
        }

        @Override
        public void findReceipt(FindReceiptRequest request, StreamObserver<ReceiptBatch> responses) {
            replyOnce(
                    responses,
                    () -> ledger.getBlocks().stream()
                            .limit(reportedHeight)
                            .filter(block -> block.getHeader().getEndPosition() > request.getPosition())
                            .findFirst()
                            .map(block -> block.createReceipt((int)
                                    (request.getPosition() - block.getHeader().firstPosition())))
                            .filter(receipt ->
                                    request.getGatewayId().isEmpty() || answersSequence(receipt, request.getSequence()))
                            .map(receipt -> ApiMessages.encodeReceipts(List.of(receipt))));
        }
    }

    private final class ConnectionTracker extends ServerTransportFilter {
        @Override
        public Attributes transportReady(Attributes attributes) {
            connectedAddresses.add(attributes.get(Grpc.TRANSPORT_ATTR_REMOTE_ADDR));
            return attributes;
        }

        /** attributes is null if the connection never became ready. */
        @Override
        public void transportTerminated(Attributes attributes) {
            if (attributes != null) {
                connectedAddresses.remove(attributes.get(Grpc.TRANSPORT_ATTR_REMOTE_ADDR));
            }
        }
    }

    private final class Authenticator implements ServerInterceptor {
        @Override
        public <Q, R> ServerCall.Listener<Q> interceptCall(
                ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
            AuthenticationToken token = AuthenticationToken.decode(headers.get(AuthenticationToken.METADATA_KEY));
            Caller caller = token.caller();
            boolean isEnrolled = behavior != Behavior.FALSE_NOT_ENROLLED
                    && (caller.role() == CallerRole.MEMBER
                            || ledger.findClient(caller.toIdentity().computeId()) != null);
            VerifyingKey key = Ed25519Keys.decodeVerifyingKey(caller.publicKey().toByteArray());
            if (isEnrolled
                    && token.verifySignature(
                            cluster.getSigningContext(), new TokenAudience(validatorIndex, Bytes.EMPTY), key)) {
                ServerCall<Q, R> reportingCall = new SimpleForwardingServerCall<>(call) {
                    @Override
                    public void sendHeaders(Metadata responseHeaders) {
                        EpochMetadata.writeEpoch(responseHeaders, epochProofs.size());
                        super.sendHeaders(responseHeaders);
                    }

                    @Override
                    public void close(Status status, Metadata trailers) {
                        EpochMetadata.writeEpoch(trailers, epochProofs.size());
                        super.close(status, trailers);
                    }
                };
                return Contexts.interceptCall(
                        Context.current().withValue(CALLER, caller), reportingCall, headers, next);
            }
            ApiError error =
                    ApiErrors.createError(isEnrolled ? ErrorCode.BAD_SIGNATURE : ErrorCode.NOT_ENROLLED, "test");
            call.close(ApiErrors.toStatus(error), ApiErrors.toTrailers(error));
            return new ServerCall.Listener<>() {};
        }
    }

    private boolean refuseRevokedGateway(StreamObserver<?> responses) {
        if (behavior != Behavior.SILENT && CALLER.get().role() == CallerRole.GATEWAY && findCaller().isRevoked) {
            responses.onError(ApiErrors.toException(ApiErrors.createError(ErrorCode.REVOKED, "test")));
            return true;
        }
        return false;
    }
}
