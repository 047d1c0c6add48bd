package org.nauset.client.gateway;

import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.nauset.client.ClientContext;
import org.nauset.client.ClientException;
import org.nauset.client.Credentials;
import org.nauset.client.internal.query.CompletionRule;
import org.nauset.client.internal.query.QueryRunner;
import org.nauset.client.internal.query.QuerySchedule;
import org.nauset.client.internal.transport.ValidatorConnection;
import org.nauset.protocol.api.CallerRole;
import org.nauset.protocol.genesis.Committee;
import org.nauset.protocol.grpc.ErrorCode;
import org.nauset.protocol.grpc.GatewayStatus;
import org.nauset.protocol.grpc.GetGatewayStatusRequest;
import org.nauset.protocol.grpc.NausetGrpc;

/**
 * Derives a gateway's start from validators of which f may lie. Of a quorum's hints, the (f + 1)-th highest is at most
 * an honest one, so it skips nothing. A higher number counts as final with a verified receipt, or the claims of f + 1 validators.
 */
final class StartDiscovery {
    private static final Duration PROOF_TIMEOUT = Duration.ofSeconds(2);
    private static final long SCAN_INTERVAL_MILLIS = 20;
    /** Parallel GetReceipt calls; below the validators' limit of streams per connection. */
    private static final int SCAN_BATCH_SIZE = 8;

    private final ClientContext context;
    private final Credentials credentials;
    private final QueryRunner runner;
    private final Committee committee;
    private final Map<Integer, Hint> hintsByIndex = new HashMap<>();
    /** From the lowest open number. Event loops add those whose receipts they have verified. */
    private final NavigableSet<Long> finalSequences = new ConcurrentSkipListSet<>();

    /** @param finalOffsets from the validator's lowest open number */
    private record Hint(GatewayStatus status, BitSet finalOffsets) {
        /** The numbers that are final, or that a session has freed. Ordinals do not give this count, because sessions take some. */
        long countClosedSequences() {
            return status.getLowestOpenSequence() + finalOffsets.cardinality();
        }

        boolean claimsFinal(long sequence) {
            long offset = sequence - Math.max(0, status.getLowestOpenSequence());
            return offset < 0 || (offset < finalOffsets.length() && finalOffsets.get((int) offset));
        }
    }

    StartDiscovery(ClientContext context, Credentials credentials, QueryRunner runner) {
        credentials.checkRole(CallerRole.GATEWAY);
        this.context = context;
        this.credentials = credentials;
        this.runner = runner;
        committee = runner.getCommittee();
    }

    GatewayStart discoverStart() {
        List<Hint> hints = collectHints();
        if (hints.stream().filter(hint -> hint.status.getIsRevoked()).count() > committee.getFaultBound()) {
            throw new ClientException(ErrorCode.REVOKED, "gateway=" + credentials.getClientId() + " is revoked");
        }
        long openSequence = selectHint(hints, hint -> hint.status.getLowestOpenSequence());
        long nextOrdinal = selectHint(hints, hint -> hint.status.getNextOrdinal());
        findFinalSequences(openSequence, selectHint(hints, Hint::countClosedSequences) - openSequence);
        proveHighestClaims(findNextSequence(openSequence));
        long nextSequence = findNextSequence(openSequence);
        Set<Long> gaps = LongStream.range(openSequence, nextSequence)
                .filter(sequence -> !finalSequences.contains(sequence))
                .boxed()
                .collect(Collectors.toSet());
        return new GatewayStart(nextOrdinal, nextSequence, Map.of(), gaps);
    }

    private List<Hint> collectHints() {
        return runner.<Hint, List<Hint>>runQuery(
                this::requestHint,
                CompletionRule.combineQuorum(committee, (validatorIndex, hint) -> {
                    hintsByIndex.put(validatorIndex, hint);
                    return hintsByIndex.size() < committee.getQuorumSize() ? null : List.copyOf(hintsByIndex.values());
                }),
                QuerySchedule.createBroadcast(QuerySchedule.NEVER, Integer.MAX_VALUE),
                () -> "replyCount=%s within the timeout; expected quorumSize=%s"
                        .formatted(hintsByIndex.size(), committee.getQuorumSize()));
    }

    private CompletableFuture<Hint> requestHint(ValidatorConnection connection) {
        return connection
                .callUnary(
                        NausetGrpc.getGetGatewayStatusMethod(),
                        GetGatewayStatusRequest.newBuilder()
                                .setListFinalSequences(true)
                                .build(),
                        runner.computeRemainingTime())
                .thenApply(status -> new Hint(
                        status, BitSet.valueOf(status.getFinalSequences().asReadOnlyByteBuffer())));
    }

    private long selectHint(List<Hint> hints, Function<Hint, Long> field) {
        return hints.stream()
                .map(field)
                .sorted(Comparator.reverseOrder())
                .toList()
                .get(committee.getFaultBound());
    }

    /** Finds expectedCount final sequence numbers from openSequence upward: those that f + 1 validators list, and then by receipts. */
    private void findFinalSequences(long openSequence, long expectedCount) {
        if (expectedCount <= 0) {
            return;
        }
        long endSequence = openSequence + expectedCount + committee.parameters().sequenceWindow();
        addConfirmedClaims(openSequence, endSequence);
        if (finalSequences.size() >= expectedCount) {
            return;
        }
        runner.<Hint, Set<Long>>runQuery(
                connection -> requestHint(connection)
                        .thenCompose(hint -> proveSequences(
                                        connection,
                                        LongStream.range(openSequence, endSequence)
                                                .filter(sequence -> hint.claimsFinal(sequence)
                                                        && !finalSequences.contains(sequence))
                                                .limit(SCAN_BATCH_SIZE))
                                .thenApply(ended -> hint)),
                CompletionRule.combineQuorum(committee, (validatorIndex, hint) -> {
                    if (!hint.equals(hintsByIndex.put(validatorIndex, hint))) {
                        addConfirmedClaims(openSequence, endSequence);
                    }
                    return finalSequences.size() < expectedCount ? null : finalSequences;
                }),
                QuerySchedule.createBroadcast(SCAN_INTERVAL_MILLIS, Integer.MAX_VALUE),
                () -> "missingReceiptCount=%s above the gateway's lowest gap within the timeout"
                        .formatted(expectedCount - finalSequences.size()));
    }

    private void addConfirmedClaims(long openSequence, long endSequence) {
        LongStream.range(openSequence, endSequence)
                .filter(sequence -> hintsByIndex.values().stream()
                                .filter(hint -> hint.claimsFinal(sequence))
                                .count()
                        > committee.getFaultBound())
                .forEach(finalSequences::add);
    }

    /** A block that the last process saw may be known to only one of the honest validators that replied. */
    private void proveHighestClaims(long nextSequence) {
        List<CompletableFuture<Void>> proofs = new ArrayList<>();
        hintsByIndex.forEach((validatorIndex, hint) -> proofs.add(proveSequences(
                runner.getConnection(validatorIndex),
                LongStream.of(0, hint.finalOffsets.length())
                        .distinct()
                        .map(endOffset -> hint.status.getLowestOpenSequence() + endOffset - 1)
                        .filter(sequence -> sequence >= nextSequence))));
        proofs.forEach(CompletableFuture::join);
    }

    private long findNextSequence(long openSequence) {
        return finalSequences.isEmpty() ? openSequence : finalSequences.last() + 1;
    }

    /** Adds those of sequences to finalSequences whose receipts the validator supplies. Completes once all lookups have ended. */
    private CompletableFuture<Void> proveSequences(ValidatorConnection connection, LongStream sequences) {
        return CompletableFuture.allOf(sequences
                .mapToObj(sequence -> connection
                        .requestReceipt(context, credentials.getClientId(), sequence, PROOF_TIMEOUT)
                        .handle((receipt, failure) -> failure == null && finalSequences.add(sequence)))
                .toArray(CompletableFuture<?>[]::new));
    }
}
