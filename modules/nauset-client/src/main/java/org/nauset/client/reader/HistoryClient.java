package org.nauset.client.reader;

import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import org.nauset.client.ClientContext;
import org.nauset.client.ClientException;
import org.nauset.client.Credentials;
import org.nauset.client.internal.query.HistoryCaller;
import org.nauset.client.internal.transport.ValidatorConnection;
import org.nauset.client.receipt.ReceiptVerifier;
import org.nauset.protocol.api.ApiMessages;
import org.nauset.protocol.block.BlockTimes;
import org.nauset.protocol.block.Checkpoint;
import org.nauset.protocol.block.EntryLeaf;
import org.nauset.protocol.block.Receipt;
import org.nauset.protocol.encoding.ByteReader;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.encoding.MalformedException;
import org.nauset.protocol.genesis.ClientIdentity;
import org.nauset.protocol.genesis.ProtocolParameters;
import org.nauset.protocol.grpc.ClientList;
import org.nauset.protocol.grpc.ClientSummary;
import org.nauset.protocol.grpc.FindReceiptRequest;
import org.nauset.protocol.grpc.FindTimeRequest;
import org.nauset.protocol.grpc.GatewayStatus;
import org.nauset.protocol.grpc.ListClientsRequest;
import org.nauset.protocol.grpc.NausetHistoryGrpc;
import org.nauset.protocol.grpc.TimeBoundary;

/** Blocking lookups with a reader's or a member's key. Thread-safe. Failures are ClientExceptions. */
public final class HistoryClient implements AutoCloseable {
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(10);

    private final ClientContext context;
    private final Credentials credentials;
    private final HistoryCaller caller;

    public HistoryClient(ClientContext context, Credentials credentials) {
        this.context = context;
        this.credentials = credentials;
        caller = new HistoryCaller(context, credentials);
    }

    /**
     * The position after the last entry. Every entry that was final before this call is below it.
     *
     * @throws ClientException UNAVAILABLE if the cluster certifies no further block, which is the proof
     */
    public long findEndPosition() {
        return caller.findEnd().position();
    }

    /** Like {@link #findEndPosition()}, but also returns, even without a quorum, once a verified checkpoint reaches sufficientPosition. */
    public long findEndPosition(long sufficientPosition, Duration timeout) {
        return caller.findEnd(sufficientPosition, timeout).position();
    }

    /**
     * The verified position that divides the entries with a block time before time from all others.
     *
     * @throws ClientException NOT_FOUND if block time has not reached time, or PRUNED
     */
    public long findPosition(Instant time) {
        long timestampMillis = BlockTimes.roundUpToMillis(time);
        FindTimeRequest request =
                FindTimeRequest.newBuilder().setTimestampMillis(timestampMillis).build();
        return caller.findValue(connection -> checkReply(
                connection,
                connection.callUnary(NausetHistoryGrpc.getFindTimeMethod(), request, CALL_TIMEOUT),
                boundary -> verifyBoundary(context.getVerifier(), boundary, timestampMillis)));
    }

    /**
     * The verified receipt of the entry at position.
     *
     * @throws ClientException NOT_FOUND if it is not final yet, PRUNED, or FORBIDDEN for a member key and another member's entry
     */
    public Receipt fetchReceipt(long position) {
        return requestReceipt(
                FindReceiptRequest.newBuilder().setPosition(position).build(), leaf -> leaf.position() == position);
    }

    /** Like {@link #fetchReceipt(long)}, for a gateway's sequence number. */
    public Receipt fetchReceipt(Digest gatewayId, long sequence) {
        return requestReceipt(
                FindReceiptRequest.newBuilder()
                        .setGatewayId(ApiMessages.toByteString(gatewayId.toBytes()))
                        .setSequence(sequence)
                        .build(),
                leaf -> leaf.clientId().equals(gatewayId)
                        && leaf.sequence() == sequence
                        && leaf.kind().usesGatewaySequence());
    }

    /** The gateways and readers of the key's member. This is the unverified account of one validator that is up to date, normally the member's own. */
    public List<RegisteredClient> listClients() {
        return caller.callCurrentValidator(connection -> requestPages(connection, new ArrayList<>()));
    }

    /** Ends the calls in progress. */
    @Override
    public void close() {
        caller.close();
    }

    static long verifyBoundary(ReceiptVerifier verifier, TimeBoundary boundary, long timestampMillis) {
        long position = 0;
        if (!boundary.getEarlierCheckpoint().isEmpty()) {
            Checkpoint earlier = ApiMessages.decodeCheckpoint(boundary.getEarlierCheckpoint());
            verifier.verifyCheckpoint(earlier);
            MalformedException.checkRange(
                    "earlierTimestamp", earlier.header().timestampMillis(), 0, timestampMillis - 1);
            position = earlier.header().getEndPosition();
        }
        Checkpoint later = ApiMessages.decodeCheckpoint(boundary.getLaterCheckpoint());
        verifier.verifyCheckpoint(later);
        MalformedException.checkRange(
                "laterTimestamp", later.header().timestampMillis(), timestampMillis, Long.MAX_VALUE);
        return MalformedException.checkRange("laterPosition", later.header().firstPosition(), position, position);
    }

    private Receipt requestReceipt(FindReceiptRequest request, Predicate<EntryLeaf> isExpected) {
        return caller.findValue(connection -> connection
                .callUnary(NausetHistoryGrpc.getFindReceiptMethod(), request, CALL_TIMEOUT)
                .thenCompose(batch -> connection.verifyReceipt(context, batch, isExpected)));
    }

    private CompletableFuture<List<RegisteredClient>> requestPages(
            ValidatorConnection connection, List<RegisteredClient> clients) {
        Bytes afterId = clients.isEmpty()
                ? Bytes.EMPTY
                : clients.get(clients.size() - 1).identity().computeId().toBytes();
        ListClientsRequest request = ListClientsRequest.newBuilder()
                .setAfterClientId(ApiMessages.toByteString(afterId))
                .build();
        return checkReply(
                        connection,
                        connection.callUnary(NausetHistoryGrpc.getListClientsMethod(), request, CALL_TIMEOUT),
                        page -> addClients(page, clients))
                .thenCompose(hasAdded ->
                        hasAdded ? requestPages(connection, clients) : CompletableFuture.completedFuture(clients));
    }

    private boolean addClients(ClientList page, List<RegisteredClient> clients) {
        int memberIndex = credentials.getCaller().memberIndex();
        for (ClientSummary summary : page.getClientsList()) {
            ClientIdentity identity =
                    ByteReader.decode(ApiMessages.toBytes(summary.getIdentity()), ClientIdentity::read);
            MalformedException.checkRange("memberIndex", identity.memberIndex(), memberIndex, memberIndex);
            GatewayStatus status = summary.getStatus();
            clients.add(new RegisteredClient(
                    identity, status.getIsRevoked(), status.getLowestOpenSequence(), status.getNextOrdinal()));
        }
        // Clients stay registered when a change lowers a limit.
        MalformedException.checkRange(
                "clientCount",
                clients.size(),
                0,
                findHighestLimit(ProtocolParameters::maxGatewaysPerMember)
                        + findHighestLimit(ProtocolParameters::maxReadersPerMember));
        return page.getClientsCount() > 0;
    }

    private <R, T> CompletableFuture<T> checkReply(
            ValidatorConnection connection, CompletableFuture<R> reply, Function<R, T> check) {
        return reply.thenApplyAsync(
                message -> {
                    try {
                        return check.apply(message);
                    } catch (MalformedException exception) {
                        throw ClientException.createForInvalidReply(connection.getValidatorIndex(), exception);
                    }
                },
                context.getWorkerExecutor());
    }

    private long findHighestLimit(ToIntFunction<ProtocolParameters> limit) {
        return context.getEpochChain().getEpochs().stream()
                .map(epoch -> epoch.committee().parameters())
                .mapToInt(limit)
                .max()
                .orElseThrow();
    }
}
