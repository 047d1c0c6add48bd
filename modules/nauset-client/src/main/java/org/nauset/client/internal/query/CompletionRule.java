package org.nauset.client.internal.query;

import org.jspecify.annotations.Nullable;
import org.nauset.protocol.genesis.Committee;

/**
 * When the replies of type R to a {@link QuorumQuery} yield its value of type T.
 *
 * @param minReplyCount the value needs replies from at least this many validators
 * @param minDenialCount NOT_FOUND from this many validators proves that there is no value
 */
public record CompletionRule<R, T>(int minReplyCount, int minDenialCount, Accumulator<R, T> accumulator) {
    @FunctionalInterface
    public interface Accumulator<R, T> {
        /** Returns the value, or null if it needs more replies. A MalformedException counts as the validator's failure. */
        @Nullable
        T addReply(int validatorIndex, R reply);
    }

    /** For replies that carry their own proof. */
    public static <T> CompletionRule<T, T> acceptFirstReply(int minDenialCount) {
        return new CompletionRule<>(1, minDenialCount, (validatorIndex, reply) -> reply);
    }

    /** For a value that always exists, and follows from the replies of a quorum. */
    public static <R, T> CompletionRule<R, T> combineQuorum(Committee committee, Accumulator<R, T> accumulator) {
        return new CompletionRule<>(committee.getQuorumSize(), Integer.MAX_VALUE, accumulator);
    }
}
