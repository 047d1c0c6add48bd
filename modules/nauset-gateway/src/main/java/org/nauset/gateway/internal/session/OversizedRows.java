package org.nauset.gateway.internal.session;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.nauset.protocol.genesis.ProtocolParameters;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Cancels the rows that validators refuse for their size, which would stay pending and in time block every new key. The newest
 * verified committee may be that of an early epoch, so a quorum must confirm it first.
 */
final class OversizedRows {
    private static final Logger LOGGER = LoggerFactory.getLogger(OversizedRows.class);

    private final InstanceContext context;
    private final PendingTable table;

    /** Every row fits these, or has a cancel request. */
    private @Nullable ProtocolParameters checkedParameters;

    private @Nullable CompletableFuture<Boolean> confirmation;

    OversizedRows(InstanceContext context, PendingTable table) {
        this.context = context;
        this.table = table;
    }

    /** Returns false while a row exceeds an unconfirmed limit. No row may be sent then. */
    boolean tryCancelRows() {
        ProtocolParameters parameters = context.cluster().getCommittee().parameters();
        if (parameters.equals(checkedParameters)) {
            return true;
        }
        if (!listOversizedKeys().isEmpty()) {
            if (confirmation == null || !confirmation.getNow(true)) {
                confirmation = context.cluster().confirmCommittee();
            }
            if (!confirmation.getNow(false)) {
                return false;
            }
            // The confirmation may have advanced the committee.
            listOversizedKeys().forEach(this::cancelKey);
        }
        checkedParameters = parameters;
        confirmation = null;
        return true;
    }

    private List<PendingKey> listOversizedKeys() {
        return table.listKeys().stream()
                .filter(pending -> !pending.row.isCancelRequested()
                        && pending.row.payload().getLength() > context.getMaxPayloadBytes(pending.row.addressing()))
                .toList();
    }

    private void cancelKey(PendingKey pending) {
        LOGGER.warn(
                "Cancelling idempotency_key={}, which exceeds max_payload_bytes={}",
                pending.row.key(),
                context.getMaxPayloadBytes(pending.row.addressing()));
        table.requestCancellation(pending);
    }
}
