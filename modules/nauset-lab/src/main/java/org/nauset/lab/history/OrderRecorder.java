package org.nauset.lab.history;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.IntStream;
import org.nauset.protocol.block.Entry;
import org.nauset.protocol.envelope.EntryKind;

/** Reduces the blocks of one validator to an {@link OrderDigest}. Thread-safe; blocks may arrive in any order. */
public final class OrderRecorder {
    private record BlockDigest(int entryCount, long hash) {}

    private final int validatorIndex;
    private final GatewayDirectory gateways;
    private final ViolationLog violations = new ViolationLog();
    private final AtomicLongArray gatewayEntryCounts;
    private final AtomicLongArray gatewayHashes;
    private final Set<Integer> otherClientMembers = ConcurrentHashMap.newKeySet();
    private final AtomicInteger keyPublicationCount = new AtomicInteger();
    /** Guarded by this. About 100 bytes per block: 7 MB after an hour at 20 blocks per second. */
    private final NavigableMap<Long, BlockDigest> blocksByFirstPosition = new TreeMap<>();

    public OrderRecorder(int validatorIndex, GatewayDirectory gateways) {
        this.validatorIndex = validatorIndex;
        this.gateways = gateways;
        gatewayEntryCounts = new AtomicLongArray(gateways.getGatewayCount());
        gatewayHashes = new AtomicLongArray(gateways.getGatewayCount());
    }

    /** Records all entries of one block. Each block must be recorded at most once. */
    public void recordBlock(List<Entry> entries) {
        if (entries.isEmpty()) {
            return;
        }
        long firstPosition = entries.getFirst().position();
        long expectedPosition = firstPosition;
        long blockHash = 0;
        for (Entry entry : entries) {
            if (entry.position() != expectedPosition) {
                violations.addViolation(
                        "validator=%d returned position=%d; expected %d",
                        validatorIndex, entry.position(), expectedPosition);
            }
            expectedPosition++;
            blockHash += recordEntry(entry);
        }
        synchronized (this) {
            if (blocksByFirstPosition.put(firstPosition, new BlockDigest(entries.size(), blockHash)) != null) {
                violations.addViolation("validator=%d returned position=%d twice", validatorIndex, firstPosition);
            }
        }
    }

    private long recordEntry(Entry entry) {
        long hash = EntryHashes.computeHash(entry.computeLeaf());
        int gatewayIndex = gateways.findIndex(entry.clientId());
        if (entry.kind() == EntryKind.ENCRYPTION_KEY) {
            keyPublicationCount.incrementAndGet();
        } else if (gatewayIndex < 0) {
            otherClientMembers.add(entry.memberIndex());
        } else {
            gatewayEntryCounts.incrementAndGet(gatewayIndex);
            gatewayHashes.addAndGet(gatewayIndex, hash);
        }
        return hash;
    }

    public ViolationLog getViolationLog() {
        return violations;
    }

    /** @param claimedEndPosition the end of the order according to the validator's status */
    public synchronized OrderDigest createDigest(long claimedEndPosition, long checkpointUnixMillis) {
        List<OrderDigest.Segment> segments = new ArrayList<>();
        long nextPosition = 0;
        for (Map.Entry<Long, BlockDigest> block : blocksByFirstPosition.entrySet()) {
            if (block.getKey() < nextPosition) {
                violations.addViolation("validator=%d returned position=%d twice", validatorIndex, block.getKey());
            }
            if (segments.isEmpty() || block.getKey() != nextPosition) {
                segments.add(new OrderDigest.Segment(block.getKey(), new ArrayList<>(), new ArrayList<>()));
            }
            segments.getLast().entryCounts().add(block.getValue().entryCount());
            segments.getLast().hashes().add(block.getValue().hash());
            nextPosition = block.getKey() + block.getValue().entryCount();
        }
        return new OrderDigest(
                validatorIndex,
                Math.max(claimedEndPosition, nextPosition),
                checkpointUnixMillis,
                segments,
                copyToList(gatewayEntryCounts),
                copyToList(gatewayHashes),
                List.copyOf(otherClientMembers),
                keyPublicationCount.get(),
                violations.getViolations());
    }

    private static List<Long> copyToList(AtomicLongArray values) {
        return IntStream.range(0, values.length()).mapToObj(values::get).toList();
    }
}
