package org.nauset.validator.api;

import com.google.common.base.Ticker;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import org.nauset.protocol.grpc.ApiError;
import org.nauset.protocol.grpc.ErrorCode;

/** Counts since the start. A refusal is a refused envelope or a failed call. Thread-safe. */
public final class TrafficCounters {
    private final Map<ErrorCode, LongAdder> refusalsByCode = new ConcurrentHashMap<>();
    private final Map<Integer, LongAdder> refusalsByMember = new ConcurrentHashMap<>();
    private final Map<Integer, LongAdder> envelopesByMember = new ConcurrentHashMap<>();
    private final LongAdder mergedEnvelopeCount = new LongAdder();
    private final OutdatedClients outdatedClients = new OutdatedClients(Ticker.systemTicker());

    private final ReadLog readLog = new ReadLog();

    ReadLog getReadLog() {
        return readLog;
    }

    public OutdatedClients getOutdatedClients() {
        return outdatedClients;
    }

    public long getRefusalCount(ErrorCode code) {
        return getCounter(refusalsByCode, code).sum();
    }

    public long getMemberRefusalCount(int memberIndex) {
        return getCounter(refusalsByMember, memberIndex).sum();
    }

    public long getReceivedEnvelopeCount(int memberIndex) {
        return getCounter(envelopesByMember, memberIndex).sum();
    }

    /** Accepted envelopes that the queue does not count, because they were merged into a later one. */
    public long getMergedEnvelopeCount() {
        return mergedEnvelopeCount.sum();
    }

    void recordMergedEnvelopes(int envelopeCount) {
        mergedEnvelopeCount.add(envelopeCount);
    }

    void recordRefusal(int memberIndex, ApiError error) {
        getCounter(refusalsByCode, error.getCode()).increment();
        getCounter(refusalsByMember, memberIndex).increment();
    }

    void recordReceivedEnvelopes(int memberIndex, int envelopeCount) {
        getCounter(envelopesByMember, memberIndex).add(envelopeCount);
    }

    private static <K> LongAdder getCounter(Map<K, LongAdder> counters, K key) {
        return counters.computeIfAbsent(key, _ -> new LongAdder());
    }
}
