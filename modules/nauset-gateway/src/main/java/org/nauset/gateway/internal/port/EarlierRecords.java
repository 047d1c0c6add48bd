package org.nauset.gateway.internal.port;

import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import org.nauset.protocol.block.Receipt;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.Digest;

/** The outcomes and receipts from before protocol version 4, which have no request digest. It shares the journal's transaction. */
public interface EarlierRecords {
    /** @param payload null for a lookup or cancellation */
    record Query(String key, @Nullable Bytes payload) {}

    /** What an earlier release did with a key. */
    sealed interface Match {}

    /**
     * @param payloadDigest null if unknown, in which case every payload gets the outcome
     * @param receipt null if it was pruned
     */
    record Decided(
            long sequence,
            @Nullable Digest payloadDigest,
            @Nullable Instant deadline,
            @Nullable Receipt receipt,
            boolean isRecovered)
            implements Match {}

    /** An equal payload is final at position, and may or may not be the key's. */
    record Ambiguous(long position) implements Match {}

    /**
     * An equal payload was pending under storedKey, which may be the key with a flipped bit. It decides no pending row.
     *
     * @param storedMillis since when storedKey has waited for {@link #confirmKeys}
     */
    record SimilarKey(String storedKey, long storedMillis) implements Match {}

    /**
     * Records an instruction or cancellation of an earlier format. Receipts arrive by ascending ordinal, without the pruned
     * ones. It changes no {@link PendingRow}: if the receipt decides one, {@link #findMatches} returns that from now on.
     *
     * @return if the entry may be any key's outcome, a time by which it was final
     */
    OptionalLong recordReceipt(Receipt receipt, long nowMillis) throws JournalException;

    /** No entry of an earlier format follows, because a session has started or the gateway key is revoked. */
    void closeSequences(long nowMillis);

    /** A caller has submitted each of these keys with its stored payload, so none is the damaged form of a {@link SimilarKey}. */
    void confirmKeys(List<Query> submissions) throws JournalException;

    /** False if the cluster has had sessions since its genesis. */
    boolean mayHaveEntries();

    /**
     * Returns the matches by key, and omits the keys that have none. The keys of queries are distinct.
     *
     * @param retentionStartMillis what was decided before it is no match
     */
    Map<String, Match> findMatches(List<Query> queries, long retentionStartMillis) throws JournalException;
}
