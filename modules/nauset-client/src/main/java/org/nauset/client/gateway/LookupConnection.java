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

        /** NOT_FOUND, from a validator that had reported that the number can no longer become final. */
        void handlePermanentDenial(int validatorIndex, long sequence, ClientException error);

        /** Follows the other calls. */
        void handleEvent();
    }

    private final GatewayPorts ports;
    private final int validatorIndex;
    private final long revocationOrdinal;
    private final Listener listener;
    private final GatewayConnection connection;
    private final Set<Long> openSequences = new LinkedHashSet<>();
    /** Those of openSequences that wait for a status. */
    private final Set<Long> waitingSequences = new LinkedHashSet<>();

    private @Nullable GatewayStatus status;
    private boolean isClosed;
    private long requestMillis;

    /** @param revocationOrdinal that of the gateway's revocation, or -1 */
    LookupConnection(GatewayPorts ports, int validatorIndex, long revocationOrdinal, Listener listener) {
        this.ports = ports;
        this.validatorIndex = validatorIndex;
        this.revocationOrdinal = revocationOrdinal;
        this.listener = listener;
        connection = ports.openConnection(validatorIndex, this);
    }

    /**
     * Returns false if the connection has its maximum of open requests.
     *
     * @param needsPermanentDenial if true, the request is sent only after the validator has reported that the number can no longer become final
     */
    boolean tryRequestReceipt(long sequence, boolean needsPermanentDenial) {
        if (openSequences.size() >= ReceiptLookups.ROUND_SIZE) {
            return false;
        }
        requestMillis = ports.getMillis();
        if (!openSequences.add(sequence)) {
            // The open request may precede the status.
            return !needsPermanentDenial;
        }
        if (!needsPermanentDenial || isSequenceClosed(sequence)) {
            sendRequest(sequence);
        } else if (waitingSequences.add(sequence) && waitingSequences.size() == 1) {
            connection.requestStatus();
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
    public void handleStatus(@Nullable GatewayStatus reportedStatus) {
        status = reportedStatus;
        List<Long> sequences = List.copyOf(waitingSequences);
        waitingSequences.clear();
        for (long sequence : sequences) {
            if (isSequenceClosed(sequence) && !isClosed) {
                sendRequest(sequence);
            } else if (openSequences.remove(sequence)) {
                listener.handleError(
                        validatorIndex, sequence, createError("sequence=" + sequence + " may still become final"));
            }
        }
        listener.handleEvent();
    }

    /** The error is no answer about any sequence number, whatever its code. */
    @Override
    public void handleFailure(ClientException error) {
        failRequests(new ClientException(ErrorCode.UNAVAILABLE, error.getError().getMessage()));
        listener.handleEvent();
    }

    private boolean isSequenceClosed(long sequence) {
        return status != null
                && (revocationOrdinal >= 0
                        ? status.getNextOrdinal() > revocationOrdinal
                        : status.getLowestOpenSequence() > sequence);
    }

    private void sendRequest(long sequence) {
        boolean isDenialPermanent = isSequenceClosed(sequence);
        connection.requestReceipt(
                sequence,
                receipt -> {
                    openSequences.remove(sequence);
                    listener.handleReceipt(validatorIndex, receipt);
                    listener.handleEvent();
                },
                error -> {
                    openSequences.remove(sequence);
                    if (isDenialPermanent && error.getCode() == ErrorCode.NOT_FOUND) {
                        listener.handlePermanentDenial(validatorIndex, sequence, error);
                    } else {
                        listener.handleError(validatorIndex, sequence, error);
                    }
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
