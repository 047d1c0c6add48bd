package org.nauset.gateway;

import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.nauset.client.ClientException;
import org.nauset.client.gateway.Gateway;
import org.nauset.client.gateway.GatewayStart;
import org.nauset.protocol.block.Receipt;
import org.nauset.protocol.grpc.ErrorCode;

/** Reads the retained end of a history, by bisecting the ordinals with receipt streams. Only the journal's thread uses it. */
final class ReceiptBisection implements AutoCloseable {
    /** A stream from ordinal. endSignal completes once it has reached the receipts that are known. */
    private record Probe(long ordinal, Gateway gateway, CompletableFuture<Boolean> endSignal) {}

    private final SessionContext context;
    private final GatewayStart history;
    private final Map<Long, Receipt> receiptsBySequence = new ConcurrentHashMap<>();
    private long prunedOrdinal;
    private long retainedOrdinal;
    private Probe probe;

    ReceiptBisection(SessionContext context, GatewayStart history, long prunedOrdinal) {
        this.context = context;
        this.history = history;
        this.prunedOrdinal = prunedOrdinal;
        retainedOrdinal = history.nextOrdinal();
        // Usually the last receipt is pruned too.
        probe = openProbe(retainedOrdinal - 1);
    }

    /** Returns whether it has every retained receipt. Throws any failure of a stream but PRUNED. */
    boolean runStep() {
        if (retainedOrdinal - prunedOrdinal <= 1) {
            return true;
        }
        ClientException error = probe.gateway().waitForTermination().getNow(null);
        if (probe.endSignal().isDone()) {
            retainedOrdinal = probe.ordinal();
        } else if (error == null) {
            return false;
        } else if (error.getCode() == ErrorCode.PRUNED) {
            prunedOrdinal = probe.ordinal();
        } else {
            throw error;
        }
        close();
        boolean isComplete = retainedOrdinal - prunedOrdinal <= 1;
        if (!isComplete) {
            probe = openProbe((prunedOrdinal + retainedOrdinal) / 2);
        }
        return isComplete;
    }

    @Nullable
    Receipt findReceipt(long sequence) {
        return receiptsBySequence.get(sequence);
    }

    @Override
    public void close() {
        probe.gateway().close();
    }

    private Probe openProbe(long ordinal) {
        long lastOrdinal = retainedOrdinal - 1;
        CompletableFuture<Boolean> endSignal = new CompletableFuture<>();
        GatewayStart start = new GatewayStart(ordinal, history.nextSequence(), Map.of(), Set.of());
        Gateway gateway =
                Gateway.open(context.client(), context.credentials(), context.gatewaySettings(), start, receipt -> {
                    if (!receipt.leaf().kind().isRegistration()) {
                        receiptsBySequence.put(receipt.leaf().sequence(), receipt);
                    }
                    if (receipt.leaf().ordinal() >= lastOrdinal) {
                        endSignal.complete(true);
                    }
                });
        return new Probe(ordinal, gateway, endSignal);
    }
}
