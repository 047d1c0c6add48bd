package org.nauset.client.gateway;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.nauset.client.ClientException;
import org.nauset.client.internal.query.QuorumQuery;
import org.nauset.client.internal.routing.GatewayConnection;
import org.nauset.client.internal.routing.GatewayPorts;
import org.nauset.protocol.api.ApiErrors;
import org.nauset.protocol.block.Receipt;
import org.nauset.protocol.grpc.ErrorCode;
import org.nauset.protocol.grpc.GatewayStatus;

/** The connection that all {@link ReceiptLookups} to one validator share. Only the event loop uses it. */
final class LookupConnection implements GatewayConnection.Listener {
    interface Listener {
        void handleReceipt(int validatorIndex, Receipt receipt);

        void handleError(int validatorIndex, long sequence, ClientException error);

        /** Follows the other calls. */
        void handleEvent();
    }

    private final GatewayPorts ports;
    private final int validatorIndex;
    private final long revocationOrdinal;
    private final Listener listener;
    private final GatewayConnection connection;
    private final Set<Long> openSequences = new LinkedHashSet<>();
    private boolean isReady;
    private boolean isClosed;
    private long requestMillis;

    /** @param revocationOrdinal unless -1, requests wait until the validator has reported this entry, so that a denial is permanent */
    LookupConnection(GatewayPorts ports, int validatorIndex, long revocationOrdinal, Listener listener) {
        this.ports = ports;
        this.validatorIndex = validatorIndex;
        this.revocationOrdinal = revocationOrdinal;
        this.listener = listener;
        connection = ports.openConnection(validatorIndex, this);
        isReady = revocationOrdinal < 0;
        if (!isReady) {
            connection.requestStatus();
        }
    }

    /** Returns false if the connection has its maximum of open requests. */
    boolean tryRequestReceipt(long sequence) {
        if (openSequences.size() >= ReceiptLookups.ROUND_SIZE) {
            return false;
        }
        requestMillis = ports.getMillis();
        if (openSequences.add(sequence) && isReady) {
            sendRequest(sequence);
        }
        return true;
    }

    /** By then it is either unused, or full of requests that will get no reply. */
    long getExpiryMillis() {
        return requestMillis + QuorumQuery.ANSWER_TIMEOUT_MILLIS;
    }

    boolean isClosed() {
        return isClosed;
    }

    /** Discards the results of the open requests. */
    void close() {
        if (!isClosed) {
            isClosed = true;
            connection.close();
            openSequences.clear();
        }
    }

    /** If the request for sequence is open, closes the connection. The other requests fail in a task, outside the caller's step. */
    void abortRequest(long sequence) {
        if (!openSequences.remove(sequence)) {
            return;
        }
        List<Long> failedSequences = List.copyOf(openSequences);
        close();
        ports.scheduleTask(0, () -> {
            ClientException error = createError("the connection is silent");
            failedSequences.forEach(failed -> listener.handleError(validatorIndex, failed, error));
            listener.handleEvent();
        });
    }

    @Override
    public void handleStatus(@Nullable GatewayStatus status) {
        isReady = status != null && status.getNextOrdinal() > revocationOrdinal;
        if (isReady) {
            openSequences.forEach(this::sendRequest);
        } else {
            handleFailure(createError("it has not confirmed the revocation"));
        }
    }

    /** The error is no answer about any sequence number, whatever its code. */
    @Override
    public void handleFailure(ClientException error) {
        failRequests(new ClientException(ErrorCode.UNAVAILABLE, error.getError().getMessage()));
        listener.handleEvent();
    }

    private void sendRequest(long sequence) {
        connection.requestReceipt(
                sequence,
                receipt -> {
                    openSequences.remove(sequence);
                    listener.handleReceipt(validatorIndex, receipt);
                    listener.handleEvent();
                },
                error -> {
                    openSequences.remove(sequence);
                    listener.handleError(validatorIndex, sequence, error);
                    if (error.getCode() == ErrorCode.UNAVAILABLE) {
                        // The cause may be the connection, so a repeat needs a new one.
                        failRequests(error);
                    }
                    listener.handleEvent();
                });
    }

    private void failRequests(ClientException error) {
        List<Long> failedSequences = List.copyOf(openSequences);
        close();
        failedSequences.forEach(sequence -> listener.handleError(validatorIndex, sequence, error));
    }

    private ClientException createError(String message) {
        return ClientException.createForValidator(
                validatorIndex, ApiErrors.createError(ErrorCode.UNAVAILABLE, message));
    }
}
