package org.nauset.client.reader.internal;

import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.nauset.client.ClientException;
import org.nauset.client.internal.query.CompletionRule;
import org.nauset.client.internal.query.QueryResult;
import org.nauset.client.internal.query.QuerySchedule;
import org.nauset.client.internal.query.QuorumQuery;
import org.nauset.protocol.genesis.Committee;
import org.nauset.protocol.grpc.ErrorCode;

/**
 * The {@link QuorumQuery} for a reader's next missing position, from the first PRUNED until a block arrives. Its requests are the
 * sources of a {@link SourceSelector}. Deterministic, and for one thread.
 */
final class PositionSearch implements QuorumQuery.Transport {
    private final SourceSelector selector;
    private final Supplier<Committee> committee;
    private final LongSupplier clockMillis;
    private @Nullable QuorumQuery<VerifiedBlock, VerifiedBlock> query;

    PositionSearch(SourceSelector selector, Supplier<Committee> committee, LongSupplier clockMillis) {
        this.selector = selector;
        this.committee = committee;
        this.clockMillis = clockMillis;
    }

    /** Call it before the selector closes the stream. The answer for a later range says nothing about the next position. */
    void recordStreamError(int validatorIndex, ClientException error) {
        if (!selector.hasSource(validatorIndex)) {
            return;
        }
        if (query == null && error.getCode() == ErrorCode.PRUNED) {
            Committee current = committee.get();
            query = new QuorumQuery<>(
                    current,
                    current.listMemberIndexes(),
                    CompletionRule.acceptFirstReply(Integer.MAX_VALUE),
                    QuerySchedule.createBroadcast(QuerySchedule.NEVER, Integer.MAX_VALUE),
                    this,
                    clockMillis);
        }
        if (query != null) {
            query.recordError(validatorIndex, error);
        }
    }

    void recordProgress(int validatorIndex) {
        if (query != null && selector.hasSource(validatorIndex)) {
            query.recordProgress(validatorIndex);
        }
    }

    /** Discards the answers, which concern an earlier position or epoch. */
    void reset() {
        query = null;
    }

    /** Returns the error with which the search has ended, or null. The next PRUNED then starts another. */
    @Nullable
    ClientException runStep() {
        ClientException error = null;
        if (query != null) {
            query.runStep();
            if (query.findResult() instanceof QueryResult.Failure<VerifiedBlock> failure) {
                // The reader judges refusals itself, because a later status can withdraw one.
                error = failure.error().isPrunedAtQuorum() ? failure.error() : null;
                reset();
            }
        }
        selector.setSearching(query != null && query.hasHonestPrunedAnswer(), clockMillis.getAsLong());
        return error;
    }

    /** A searching selector connects to every validator, and streams from each that claims the position. */
    @Override
    public boolean trySendRequest(int validatorIndex) {
        return true;
    }

    @Override
    public void abortRequest(int validatorIndex) {
        selector.handleFailure(validatorIndex, clockMillis.getAsLong());
    }
}
