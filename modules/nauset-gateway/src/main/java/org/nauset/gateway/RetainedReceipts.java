package org.nauset.gateway;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.nauset.client.ClientException;
import org.nauset.client.gateway.Gateway;
import org.nauset.client.gateway.GatewayStart;
import org.nauset.client.gateway.Outcome;
import org.nauset.protocol.block.Receipt;
import org.nauset.protocol.grpc.ErrorCode;

/**
 * Finds the receipts of decided rows, which validators may retain although the receipt stream starts with a pruned one. A validator
 * that withholds receipts can stall the bisection, so it also looks up each row, which is much slower for a pruned one.
 */
final class RetainedReceipts implements AutoCloseable {
    private final ReceiptBisection bisection;
    private final Gateway gateway;
    private final Map<Long, CompletableFuture<Outcome>> outcomesBySequence = new HashMap<>();

    /** @param decidedKeys their numbers are final in history, so cancelling one only looks up its receipt */
    RetainedReceipts(SessionContext context, GatewayStart history, long prunedOrdinal, List<PendingKey> decidedKeys) {
        bisection = new ReceiptBisection(context, history, prunedOrdinal);
        GatewayStart start = new GatewayStart(history.nextOrdinal(), history.nextSequence(), Map.of(), Set.of());
        gateway =
                Gateway.open(context.client(), context.credentials(), context.gatewaySettings(), start, receipt -> {});
        for (PendingKey pending : decidedKeys) {
            long sequence = pending.binding.sequence();
            outcomesBySequence.put(sequence, gateway.cancel(sequence).outcome());
        }
    }

    boolean isComplete() {
        return outcomesBySequence.values().stream().allMatch(CompletableFuture::isDone) || bisection.runStep();
    }

    /** Returns null if the receipt is pruned or is not the row's. Throws any other failure of the lookup. */
    @Nullable
    Receipt findReceipt(PendingKey pending) {
        CompletableFuture<Outcome> outcome = outcomesBySequence.get(pending.binding.sequence());
        try {
            Receipt receipt = bisection.findReceipt(pending.binding.sequence());
            if (receipt == null && outcome != null && outcome.isDone()) {
                receipt = ClientException.joinCall(outcome).receipt();
            }
            return receipt != null && pending.matchesReceipt(receipt) ? receipt : null;
        } catch (ClientException error) {
            if (error.getCode() != ErrorCode.PRUNED) {
                throw error;
            }
            return null;
        }
    }

    @Override
    public void close() {
        bisection.close();
        gateway.close();
    }
}
