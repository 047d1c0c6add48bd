package org.nauset.validator.api;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.nauset.protocol.block.CertifiedBlock;
import org.nauset.protocol.block.Entry;
import org.nauset.protocol.block.Receipt;
import org.nauset.protocol.encoding.Digest;

/** Distributes certified blocks to the open streams, on a thread of its own. */
final class BlockFeed implements AutoCloseable {
    /**
     * The largest burst of blocks that one late decision releases is about this long. On overflow the oldest block is
     * dropped, and the streams read it from the archive.
     */
    private static final int MAX_QUEUED_BLOCKS = 32;

    private final ExecutorService executor = new ThreadPoolExecutor(
            1,
            1,
            0,
            TimeUnit.SECONDS,
            new ArrayBlockingQueue<>(MAX_QUEUED_BLOCKS),
            Thread.ofPlatform().name("nauset-feed-", 0).daemon().factory(),
            new ThreadPoolExecutor.DiscardOldestPolicy());

    /** The lists are immutable. */
    private final Map<Digest, List<ReceiptStream>> receiptStreams = new ConcurrentHashMap<>();

    private final Set<EntryStream> entryStreams = ConcurrentHashMap.newKeySet();
    private final Consumer<List<Entry>> usageRecorder;
    private volatile @Nullable CertifiedBlock newestBlock;

    /** Used only by the feed thread. The first block always counts as a jump, since replayed blocks are not reported. */
    private long distributedHeight = -1;

    /** @param usageRecorder receives each block's entries on the feed thread */
    BlockFeed(Consumer<List<Entry>> usageRecorder) {
        this.usageRecorder = usageRecorder;
    }

    void publishBlock(CertifiedBlock block) {
        newestBlock = block;
        executor.execute(() -> distributeBlock(block));
    }

    /** Null until the first block after the start. */
    @Nullable
    CertifiedBlock getNewestBlock() {
        return newestBlock;
    }

    void addReceiptStream(ReceiptStream stream) {
        receiptStreams.merge(
                stream.getGatewayId(),
                List.of(stream),
                (present, added) ->
                        Stream.concat(present.stream(), added.stream()).toList());
    }

    void removeReceiptStream(ReceiptStream stream) {
        receiptStreams.computeIfPresent(stream.getGatewayId(), (gatewayId, present) -> {
            List<ReceiptStream> remaining =
                    present.stream().filter(other -> !other.equals(stream)).toList();
            return remaining.isEmpty() ? null : remaining;
        });
    }

    void addEntryStream(EntryStream stream) {
        entryStreams.add(stream);
    }

    void removeEntryStream(EntryStream stream) {
        entryStreams.remove(stream);
    }

    int getReceiptStreamCount() {
        return receiptStreams.values().stream().mapToInt(List::size).sum();
    }

    int getEntryStreamCount() {
        return entryStreams.size();
    }

    @Override
    public void close() {
        executor.close();
    }

    /** Gives an old block to every stream that is behind and needs it next, and returns their number. Any thread. */
    int shareReplayedBlock(CertifiedBlock block) {
        Map<Digest, List<Receipt>> receiptsByGateway = groupReceipts(block, this::isAwaited);
        receiptsByGateway.forEach((gatewayId, receipts) -> receiptStreams
                .getOrDefault(gatewayId, List.of())
                .forEach(stream -> stream.deliverReplayedReceipts(receipts)));
        return receiptsByGateway.size();
    }

    private boolean isAwaited(Entry entry) {
        for (ReceiptStream stream : receiptStreams.getOrDefault(entry.clientId(), List.of())) {
            if (stream.isAwaitingReplay(entry.ordinal())) {
                return true;
            }
        }
        return false;
    }

    private void distributeBlock(CertifiedBlock block) {
        if (!receiptStreams.isEmpty()) {
            groupReceipts(block, entry -> receiptStreams.containsKey(entry.clientId()))
                    .forEach((gatewayId, receipts) -> {
                        for (ReceiptStream stream : receiptStreams.getOrDefault(gatewayId, List.of())) {
                            stream.deliverLiveReceipts(receipts);
                        }
                    });
        }
        if (block.getHeight() != distributedHeight + 1) {
            receiptStreams.values().forEach(streams -> streams.forEach(ReceiptStream::resynchronizeStream));
        }
        distributedHeight = block.getHeight();
        entryStreams.forEach(EntryStream::requestStep);
        usageRecorder.accept(block.entries());
    }

    /** Each list holds a gateway's entries from its first watched one to the end of the block, without a gap. */
    private static Map<Digest, List<Receipt>> groupReceipts(CertifiedBlock block, Predicate<Entry> isWatched) {
        Map<Digest, List<Receipt>> receiptsByGateway = new HashMap<>();
        List<Entry> entries = block.entries();
        for (int index = 0; index < entries.size(); index++) {
            Digest clientId = entries.get(index).clientId();
            List<Receipt> receipts = receiptsByGateway.get(clientId);
            if (receipts == null && isWatched.test(entries.get(index))) {
                receipts = new ArrayList<>();
                receiptsByGateway.put(clientId, receipts);
            }
            if (receipts != null) {
                receipts.add(block.createReceipt(index));
            }
        }
        return receiptsByGateway;
    }
}
