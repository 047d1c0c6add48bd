package org.nauset.client.gateway;

import com.google.common.base.Throwables;
import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Queue;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.nauset.client.ClientContext;
import org.nauset.client.ClientException;
import org.nauset.client.Credentials;
import org.nauset.client.internal.transport.ErrorTally;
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
@SuppressWarnings("FutureReturnValueIgnored") // The callbacks queue both results and failures.
final class StartDiscovery implements AutoCloseable {
    private static final Duration PROOF_TIMEOUT = Duration.ofSeconds(2);
    private static final long RETRY_DELAY_MILLIS = 250;
    private static final Duration FAILED_SCAN_DELAY = Duration.ofMillis(20);
    /** Parallel GetReceipt calls; below the validators' limit of streams per connection. */
    private static final int SCAN_BATCH_SIZE = 8;
    /** After this time without a finished batch, the scan retries one more failed validator. */
    private static final long SCAN_HEDGE_MILLIS = 100;

    private final ClientContext context;
    private final Credentials credentials;
    private final Committee committee;
    private final long deadlineNanos;
    private final ErrorTally errors;
    private final Map<Integer, ValidatorConnection> connections = new HashMap<>();
    private final BlockingQueue<Reply> replies = new LinkedBlockingQueue<>();

    private static final class Hint {
        final ValidatorConnection connection;
        final GatewayStatus status;

        /** From the lowest open number. Empty if the validator has no gap, or is too old to list its final numbers. */
        final BitSet finalOffsets;

        /** How long the scan has waited for this validator. */
        long scanNanos;

        /** The number that the scan asks it for next. */
        long scanSequence;

        /** True once a lookup has failed, or the scan has reached its end. */
        boolean hasFailed;

        Hint(ValidatorConnection connection, GatewayStatus status) {
            this.connection = connection;
            this.status = status;
            finalOffsets = BitSet.valueOf(status.getFinalSequences().asReadOnlyByteBuffer());
        }

        boolean claimsFinal(long sequence) {
            long offset = sequence - Math.max(0, status.getLowestOpenSequence());
            return offset < 0 || (offset < finalOffsets.length() && finalOffsets.get((int) offset));
        }
    }

    private record Reply(ValidatorConnection connection, CompletableFuture<GatewayStatus> status) {}

    private record ScanBatch(
            Hint source, List<Long> candidates, List<CompletableFuture<Long>> lookups, long durationNanos) {}

    StartDiscovery(ClientContext context, Credentials credentials, Committee committee, long deadlineNanos) {
        credentials.checkRole(CallerRole.GATEWAY);
        this.context = context;
        this.credentials = credentials;
        this.committee = committee;
        this.deadlineNanos = deadlineNanos;
        errors = new ErrorTally(context::getCommittee);
    }

    GatewayStart discoverStart() {
        List<Hint> hints = collectHints();
        if (hints.stream().filter(hint -> hint.status.getIsRevoked()).count() > committee.getFaultBound()) {
            throw new ClientException(ErrorCode.REVOKED, "gateway=" + credentials.getClientId() + " is revoked");
        }
        long openSequence = selectHint(hints, GatewayStatus::getLowestOpenSequence);
        long nextOrdinal = selectHint(hints, GatewayStatus::getNextOrdinal);
        // Every ordinal except the enrolment's belongs to one final sequence number.
        int enrolmentCount = context.getGenesis()
                        .initialClients()
                        .contains(credentials.getCaller().toIdentity())
                ? 0
                : 1;
        NavigableSet<Long> finalSequences =
                findFinalSequences(hints, openSequence, nextOrdinal - enrolmentCount - openSequence, nextOrdinal);
        addProvenHints(hints, openSequence, finalSequences);
        long nextSequence = findNextSequence(openSequence, finalSequences);
        Set<Long> gaps = LongStream.range(openSequence, nextSequence)
                .filter(sequence -> !finalSequences.contains(sequence))
                .boxed()
                .collect(Collectors.toSet());
        return new GatewayStart(nextOrdinal, nextSequence, Map.of(), gaps);
    }

    @Override
    public void close() {
        connections.values().forEach(ValidatorConnection::close);
    }

    private List<Hint> collectHints() {
        List<Hint> hints = new ArrayList<>();
        Queue<Integer> unaskedValidators = new ArrayDeque<>(context.listValidators(credentials));
        long askNanos = System.nanoTime();
        while (hints.size() < committee.getQuorumSize()) {
            if (deadlineNanos - System.nanoTime() <= 0
                    || errors.findConclusiveError() != null
                    || Thread.currentThread().isInterrupted()) {
                throw errors.createFailure("replyCount=%s within the timeout; expected quorumSize=%s"
                        .formatted(hints.size(), committee.getQuorumSize()));
            }
            if (System.nanoTime() - askNanos >= 0) {
                unaskedValidators.forEach(this::requestHint);
                unaskedValidators.clear();
                askNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(RETRY_DELAY_MILLIS);
            }
            Reply reply = pollQueue(replies, RETRY_DELAY_MILLIS);
            if (context.getCommittee().epoch() != committee.epoch()) {
                throw new ClientException(ErrorCode.UNAVAILABLE, "epoch=" + committee.epoch() + " has ended");
            }
            if (reply != null) {
                try {
                    hints.add(new Hint(reply.connection(), ClientException.joinCall(reply.status())));
                } catch (ClientException error) {
                    reply.connection().close();
                    errors.addError(reply.connection().getValidatorIndex(), error);
                    unaskedValidators.add(reply.connection().getValidatorIndex());
                }
            }
        }
        return hints;
    }

    private void requestHint(int validatorIndex) {
        ValidatorConnection connection = context.openConnection(credentials, validatorIndex, context.selectEventLoop());
        connections.put(validatorIndex, connection);
        CompletableFuture<GatewayStatus> status = connection.callUnary(
                NausetGrpc.getGetGatewayStatusMethod(),
                GetGatewayStatusRequest.newBuilder().setListFinalSequences(true).build(),
                Duration.ofNanos(deadlineNanos - System.nanoTime()));
        status.whenComplete((result, failure) -> replies.add(new Reply(connection, status)));
    }

    private static <T> @Nullable T pollQueue(BlockingQueue<T> queue, long timeoutMillis) {
        try {
            return queue.poll(timeoutMillis, TimeUnit.MILLISECONDS);
        } catch (InterruptedException exception) {
            Thread.currentThread().interrupt();
            return null;
        }
    }

    private long selectHint(List<Hint> hints, Function<GatewayStatus, Long> field) {
        return hints.stream()
                .map(hint -> field.apply(hint.status))
                .sorted(Comparator.reverseOrder())
                .toList()
                .get(committee.getFaultBound());
    }

    /** Finds expectedCount final sequence numbers from openSequence upward: those that f + 1 validators list, and then by receipts. */
    private NavigableSet<Long> findFinalSequences(
            List<Hint> hints, long openSequence, long expectedCount, long nextOrdinal) {
        long endSequence = openSequence
                + (expectedCount <= 0
                        ? 0
                        : expectedCount + committee.parameters().sequenceWindow());
        NavigableSet<Long> sequences = LongStream.range(openSequence, endSequence)
                .filter(sequence -> hints.stream()
                                .filter(hint -> hint.claimsFinal(sequence))
                                .count()
                        > committee.getFaultBound())
                .boxed()
                .collect(Collectors.toCollection(TreeSet::new));
        List<Hint> idleSources = new ArrayList<>(hints);
        idleSources.removeIf(hint -> hint.status.getNextOrdinal() < nextOrdinal);
        BlockingQueue<ScanBatch> finishedBatches = new LinkedBlockingQueue<>();
        Hint retriedSource = null;
        while (sequences.size() < expectedCount) {
            checkDeadline(expectedCount - sequences.size());
            List<Hint> sources = new ArrayList<>(idleSources);
            sources.removeIf(hint -> hint.hasFailed);
            if (retriedSource == null && sources.size() < idleSources.size()) {
                // Equal shares of the time keep validators that deny their receipts from using up the timeout.
                retriedSource = idleSources.stream()
                        .filter(hint -> hint.hasFailed)
                        .min(Comparator.comparingLong(hint -> hint.scanNanos))
                        .orElseThrow();
                sources.add(retriedSource);
            }
            for (Hint source : sources) {
                idleSources.remove(source);
                List<Long> candidates = LongStream.range(Math.max(openSequence, source.scanSequence), endSequence)
                        .filter(sequence -> !sequences.contains(sequence)
                                && (source.finalOffsets.isEmpty() || source.claimsFinal(sequence)))
                        .limit(SCAN_BATCH_SIZE)
                        .boxed()
                        .toList();
                startBatch(hints, source, candidates).thenAccept(finishedBatches::add);
            }
            ScanBatch batch = pollQueue(finishedBatches, SCAN_HEDGE_MILLIS);
            if (batch == null || batch.source().equals(retriedSource)) {
                retriedSource = null;
            }
            if (batch != null) {
                finishBatch(batch, openSequence, sequences);
                idleSources.add(batch.source());
            }
        }
        return sequences;
    }

    /** Completes once all lookups have ended. */
    private CompletableFuture<ScanBatch> startBatch(List<Hint> hints, Hint source, List<Long> candidates) {
        long startNanos = System.nanoTime();
        List<CompletableFuture<Long>> lookups = candidates.stream()
                .map(candidate -> proveFinal(source, candidate)
                        .exceptionallyCompose(failure -> isPruned(failure)
                                ? confirmPruned(hints, candidate)
                                : CompletableFuture.failedFuture(failure)))
                .toList();
        return CompletableFuture.allOf(lookups.toArray(CompletableFuture<?>[]::new))
                .handle((result, failure) ->
                        new ScanBatch(source, candidates, lookups, System.nanoTime() - startNanos));
    }

    private static void finishBatch(ScanBatch batch, long openSequence, Set<Long> sequences) {
        Hint source = batch.source();
        List<Long> candidates = batch.candidates();
        source.scanNanos += batch.durationNanos();
        if (addFinalSequences(batch.lookups(), sequences) && !candidates.isEmpty()) {
            source.scanSequence = candidates.get(candidates.size() - 1) + 1;
        } else {
            source.scanSequence = candidates.isEmpty() ? openSequence : candidates.get(0);
            source.hasFailed = true;
            source.scanNanos += PROOF_TIMEOUT.toNanos();
            Uninterruptibles.sleepUninterruptibly(FAILED_SCAN_DELAY);
        }
    }

    /** A block that the last process saw may be known to only one of the honest validators that replied. */
    private void addProvenHints(List<Hint> hints, long openSequence, NavigableSet<Long> finalSequences) {
        long nextSequence = findNextSequence(openSequence, finalSequences);
        List<CompletableFuture<Long>> lookups = hints.stream()
                .flatMap(hint -> LongStream.of(0, hint.finalOffsets.length())
                        .distinct()
                        .map(endOffset -> hint.status.getLowestOpenSequence() + endOffset)
                        .filter(endSequence -> endSequence > nextSequence)
                        .mapToObj(endSequence -> proveFinal(hint, endSequence - 1)))
                .toList();
        addFinalSequences(lookups, finalSequences);
    }

    private static long findNextSequence(long openSequence, NavigableSet<Long> finalSequences) {
        return finalSequences.isEmpty() ? openSequence : finalSequences.last() + 1;
    }

    /** Completes with sequence if the validator has its receipt. */
    private CompletableFuture<Long> proveFinal(Hint hint, long sequence) {
        return hint.connection
                .requestReceipt(context, credentials.getClientId(), sequence, PROOF_TIMEOUT)
                .thenApply(receipt -> sequence);
    }

    /** An honest validator answers PRUNED only for a final number. Fails with NOT_FOUND unless f + 1 validators do. */
    private CompletableFuture<Long> confirmPruned(List<Hint> hints, long sequence) {
        CompletableFuture<Long> result = new CompletableFuture<>();
        AtomicInteger prunedCount = new AtomicInteger();
        AtomicInteger openCount = new AtomicInteger(hints.size());
        for (Hint hint : hints) {
            proveFinal(hint, sequence).whenComplete((proven, failure) -> {
                if (failure == null
                        || (isPruned(failure) && prunedCount.incrementAndGet() > committee.getFaultBound())) {
                    result.complete(sequence);
                }
                if (openCount.decrementAndGet() == 0) {
                    result.completeExceptionally(
                            new ClientException(ErrorCode.NOT_FOUND, "sequence=" + sequence + " has no receipt"));
                }
            });
        }
        return result;
    }

    private static boolean isPruned(Throwable failure) {
        return Throwables.getRootCause(failure) instanceof ClientException error && error.getCode() == ErrorCode.PRUNED;
    }

    /** Returns false if a lookup failed with another error than NOT_FOUND. */
    private static boolean addFinalSequences(List<CompletableFuture<Long>> lookups, Set<Long> sequences) {
        boolean isResponsive = true;
        for (CompletableFuture<Long> lookup : lookups) {
            try {
                sequences.add(ClientException.joinCall(lookup));
            } catch (ClientException error) {
                isResponsive &= error.getCode() == ErrorCode.NOT_FOUND;
            }
        }
        return isResponsive;
    }

    private void checkDeadline(long missingCount) {
        if (deadlineNanos - System.nanoTime() <= 0 || Thread.currentThread().isInterrupted()) {
            throw new ClientException(
                    ErrorCode.UNAVAILABLE,
                    "missingReceiptCount=" + missingCount + " above the gateway's lowest gap within the timeout");
        }
    }
}
