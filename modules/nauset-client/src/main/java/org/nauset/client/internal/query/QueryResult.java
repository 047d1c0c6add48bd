package org.nauset.client.internal.query;

import org.nauset.client.ClientException;

/** How a {@link QuorumQuery} has ended. */
public sealed interface QueryResult<T> {
    /** The replies satisfy the {@link CompletionRule}. */
    record Found<T>(T value) implements QueryResult<T> {}

    /** A result without a value. */
    sealed interface Failure<T> extends QueryResult<T> {
        ClientException error();
    }

    /** Enough validators have answered NOT_FOUND. */
    record Absent<T>(ClientException error) implements Failure<T> {}

    /** Every validator has answered that it lacks the data, and a quorum that it has deleted it. */
    record Pruned<T>(ClientException error) implements Failure<T> {}

    /** The answer is unknown, because validators refuse the call or do not answer. The error names the cause. */
    record Unavailable<T>(ClientException error) implements Failure<T> {}
}
