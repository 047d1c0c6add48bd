package org.nauset.validator.api;

import com.google.protobuf.ByteString;
import io.grpc.stub.StreamObserver;
import java.time.Instant;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.Optional;
import org.nauset.consensus.collection.LongRanges;
import org.nauset.consensus.port.BlockArchive;
import org.nauset.protocol.api.ApiMessages;
import org.nauset.protocol.api.Caller;
import org.nauset.protocol.api.CallerRole;
import org.nauset.protocol.block.BlockHeader;
import org.nauset.protocol.block.CertifiedBlock;
import org.nauset.protocol.block.Entry;
import org.nauset.protocol.block.Receipt;
import org.nauset.protocol.encoding.ByteReader;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.encoding.MalformedException;
import org.nauset.protocol.grpc.ApiError;
import org.nauset.protocol.grpc.ClientList;
import org.nauset.protocol.grpc.ClientSummary;
import org.nauset.protocol.grpc.ErrorCode;
import org.nauset.protocol.grpc.FindEntryRequest;
import org.nauset.protocol.grpc.FindReceiptRequest;
import org.nauset.protocol.grpc.FindTimeRequest;
import org.nauset.protocol.grpc.ListClientsRequest;
import org.nauset.protocol.grpc.NausetHistoryGrpc;
import org.nauset.protocol.grpc.ProvenEntry;
import org.nauset.protocol.grpc.ReceiptBatch;
import org.nauset.protocol.grpc.TimeBoundary;
import org.nauset.validator.api.ClientDirectory.ClientState;
import org.nauset.validator.api.fairness.FairExecutor;

/** The calls of history.proto. Each runs on the archive executor, after {@link AccessInterceptor} has authorized it. */
final class HistoryService extends NausetHistoryGrpc.NausetHistoryImplBase {
    private static final int MAX_PAGE_CLIENT_COUNT = 4096;

    @FunctionalInterface
    private interface Query<T> {
        T computeResponse(Caller caller) throws RefusalException;
    }

    private final ApiContext context;
    private final BlockFeed feed;
    private final FairExecutor executor;

    HistoryService(ApiContext context, BlockFeed feed, ServiceExecutors executors) {
        this.context = context;
        this.feed = feed;
        executor = executors.getArchiveExecutor();
    }

    @Override
    public void listClients(ListClientsRequest request, StreamObserver<ClientList> observer) {
        runQuery(observer, caller -> {
            RefusalException.throwIfPresent(context.getStatus().findStalenessError());
            Digest afterId = request.getAfterClientId().isEmpty() ? null : decodeClientId(request.getAfterClientId());
            ClientList.Builder page = ClientList.newBuilder();
            context.clients().listClientIds(caller.memberIndex()).stream()
                    .filter(clientId -> afterId == null || clientId.compareTo(afterId) > 0)
                    .sorted()
                    .limit(MAX_PAGE_CLIENT_COUNT)
                    .forEach(clientId ->
                            page.addClients(describeClient(context.clients().getClient(clientId))));
            return page.build();
        });
    }

    @Override
    public void findReceipt(FindReceiptRequest request, StreamObserver<ReceiptBatch> observer) {
        if (request.getGatewayId().isEmpty()) {
            runQuery(observer, caller -> readReceipt(caller, checkCounter("position", request.getPosition())));
            return;
        }
        ResponseStream<ReceiptBatch> responses = new ResponseStream<>(observer);
        try {
            Digest gatewayId = decodeClientId(request.getGatewayId());
            checkAccess(
                    responses.getSession().caller(),
                    ArchiveQueries.findClient(context, gatewayId).identity().memberIndex());
            new ReceiptQuery(
                            context,
                            executor,
                            feed,
                            gatewayId,
                            checkCounter("sequence", request.getSequence()),
                            () -> context.getStatus().findStalenessError(),
                            responses)
                    .startQuery();
        } catch (RefusalException refusal) {
            responses.failCall(refusal.getError());
        }
    }

    @Override
    public void findTime(FindTimeRequest request, StreamObserver<TimeBoundary> observer) {
        runQuery(observer, _ -> readBoundary(checkCounter("timestampMillis", request.getTimestampMillis())));
    }

    @Override
    public void findEntry(FindEntryRequest request, StreamObserver<ProvenEntry> observer) {
        ResponseStream<ProvenEntry> responses = new ResponseStream<>(observer);
        new CallStep(
                        context,
                        executor,
                        responses,
                        () -> responses.sendOnlyMessage(
                                readEntry(responses.getSession(), checkCounter("position", request.getPosition()))))
                .requestStep();
    }

    private ProvenEntry readEntry(CallSession session, long position) throws RefusalException {
        int memberIndex = session.caller().memberIndex();
        BlockHeader removal = context.createInboxLookup(session).removalHeader();
        if (removal != null && position >= removal.getEndPosition()) {
            throw createForeignEntryError(memberIndex);
        }
        CertifiedBlock block = readBlock(position);
        int index = (int) (position - block.getHeader().firstPosition());
        Entry entry = block.entries().get(index);
        if (removal == null) {
            context.checkReaderAccess(session);
        } else {
            ArchiveQueries.checkInboxAccess(context, session);
            if (entry.memberIndex() != memberIndex
                    && !entry.attributes().getRecipients().contains(memberIndex)) {
                throw createForeignEntryError(memberIndex);
            }
        }
        return ProvenEntry.newBuilder()
                .setReceipt(ApiMessages.encodeReceipts(List.of(block.createReceipt(index))))
                .setPayload(ApiMessages.toByteString(entry.payload()))
                .build();
    }

    private ReceiptBatch readReceipt(Caller caller, long position) throws RefusalException {
        CertifiedBlock block = readBlock(position);
        Receipt receipt =
                block.createReceipt((int) (position - block.getHeader().firstPosition()));
        checkAccess(caller, receipt.leaf().memberIndex());
        return ApiMessages.encodeReceipts(List.of(receipt));
    }

    private CertifiedBlock readBlock(long position) throws RefusalException {
        if (position >= feed.getEndPosition()) {
            throw createNotFound("position=" + position + " is not final at this validator");
        }
        BlockArchive archive = context.archive();
        CertifiedBlock block = ArchiveQueries.findBlock(archive, position);
        if (block == null) {
            throw new RefusalException(ArchiveMiss.createPositionError(archive, position));
        }
        return block;
    }

    private TimeBoundary readBoundary(long timestampMillis) throws RefusalException {
        BlockArchive archive = context.archive();
        String description = "the blocks at timestampMillis=" + timestampMillis;
        TimeSearch search;
        try {
            search = TimeSearch.searchBlocks(
                    archive.getStoredHeights().intersect(LongRanges.of(1, feed.getCertifiedHeight())),
                    height -> Optional.ofNullable(archive.readBlock(height))
                            .orElseThrow()
                            .checkpoint(),
                    timestampMillis);
        } catch (NoSuchElementException unreadableBlock) {
            throw new RefusalException(ArchiveMiss.createMissingError(archive, description));
        }
        if (search.later() == null) {
            throw createNotFound("block time has not reached time=" + Instant.ofEpochMilli(timestampMillis));
        }
        if (search.hasGap()) {
            throw new RefusalException(ArchiveMiss.createGapError(
                    archive,
                    search.earlier() == null ? 1 : search.earlier().header().height() + 1,
                    search.later().header(),
                    description));
        }
        return TimeBoundary.newBuilder()
                .setEarlierCheckpoint(ApiMessages.toByteString(
                        search.earlier() == null
                                ? Bytes.EMPTY
                                : search.earlier().encode()))
                .setLaterCheckpoint(ApiMessages.toByteString(search.later().encode()))
                .build();
    }

    private RefusalException createNotFound(String message) {
        ApiError stalenessError = context.getStatus().findStalenessError();
        return stalenessError == null
                ? new RefusalException(ErrorCode.NOT_FOUND, message)
                : new RefusalException(stalenessError);
    }

    private <T> void runQuery(StreamObserver<T> observer, Query<T> query) {
        ResponseStream<T> responses = new ResponseStream<>(observer);
        CallSession session = responses.getSession();
        new CallStep(context, executor, responses, () -> {
                    T response = query.computeResponse(session.caller());
                    context.checkReaderAccess(session);
                    responses.sendOnlyMessage(response);
                })
                .requestStep();
    }

    /** A reader may read every entry anyway. */
    static void checkAccess(Caller caller, int memberIndex) throws RefusalException {
        if (caller.role() == CallerRole.MEMBER && caller.memberIndex() != memberIndex) {
            throw createForeignEntryError(caller.memberIndex());
        }
    }

    private static RefusalException createForeignEntryError(int memberIndex) {
        return new RefusalException(ErrorCode.FORBIDDEN, "the entry does not belong to memberIndex=" + memberIndex);
    }

    private static ClientSummary describeClient(ClientState client) {
        return ClientSummary.newBuilder()
                .setIdentity(ApiMessages.toByteString(client.identity().encode()))
                .setStatus(client.createStatus())
                .build();
    }

    static Digest decodeClientId(ByteString encoded) throws RefusalException {
        if (encoded.size() != Digest.SIZE_BYTES) {
            throw new RefusalException(
                    ErrorCode.MALFORMED, "clientIdBytes=" + encoded.size() + "; expected " + Digest.SIZE_BYTES);
        }
        return Digest.decode(ApiMessages.toBytes(encoded));
    }

    private static long checkCounter(String name, long value) throws RefusalException {
        try {
            return MalformedException.checkRange(name, value, 0, ByteReader.MAX_COUNTER);
        } catch (MalformedException exception) {
            throw new RefusalException(ErrorCode.MALFORMED, String.valueOf(exception.getMessage()));
        }
    }
}
