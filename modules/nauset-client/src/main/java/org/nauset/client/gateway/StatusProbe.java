package org.nauset.client.gateway;

import org.jspecify.annotations.Nullable;
import org.nauset.client.ClientException;
import org.nauset.client.internal.routing.GatewayConnection;
import org.nauset.client.internal.routing.GatewayPorts;
import org.nauset.protocol.grpc.GatewayStatus;

/**
 * An exchange with one validator that starts with its status of the gateway, over a connection of its own. It starts again on a
 * new connection after a failure or a timeout. Only the event loop uses it.
 */
abstract class StatusProbe implements GatewayConnection.Listener {
    private static final long RETRY_DELAY_MILLIS = 500;

    private final GatewayPorts ports;
    private final int validatorIndex;
    private final Runnable eventHandler;
    private @Nullable GatewayConnection connection;
    private boolean isAwaitingReply;
    /** The deadline of the awaited reply, or else the time of the next status request. */
    private long dueMillis;

    StatusProbe(GatewayPorts ports, int validatorIndex, Runnable eventHandler) {
        this.ports = ports;
        this.validatorIndex = validatorIndex;
        this.eventHandler = eventHandler;
        dueMillis = ports.getMillis();
    }

    /** The status is requested again after a delay, unless this calls {@link #awaitReply} or {@link #stopProbe}. */
    abstract void processStatus(GatewayStatus status);

    /** Returns when to call it again. */
    final long runStep(long nowMillis) {
        if (nowMillis >= dueMillis) {
            if (isAwaitingReply) {
                stopProbe();
            }
            awaitReply().requestStatus();
        }
        return dueMillis;
    }

    /** Starts the timeout of a request, and returns the connection on which to send it. */
    final GatewayConnection awaitReply() {
        if (connection == null) {
            connection = ports.openConnection(validatorIndex, this);
        }
        isAwaitingReply = true;
        dueMillis = ports.getMillis() + GatewayConnection.HANDSHAKE_TIMEOUT_MILLIS;
        return connection;
    }

    final void stopProbe() {
        if (connection != null) {
            connection.close();
            connection = null;
        }
        dueMillis = Long.MAX_VALUE;
    }

    @Override
    public final void handleStatus(@Nullable GatewayStatus status) {
        long waitedMillis = ports.getMillis() - (dueMillis - GatewayConnection.HANDSHAKE_TIMEOUT_MILLIS);
        if (status == null && waitedMillis > GatewayConnection.STATUS_TIMEOUT_MILLIS / 2) {
            // The call has probably ended without an answer, as on a connection that no longer forwards.
            stopProbe();
        }
        scheduleRetry();
        if (status != null) {
            processStatus(status);
        }
        eventHandler.run();
    }

    @Override
    public void handleFailure(ClientException error) {
        stopProbe();
        scheduleRetry();
        eventHandler.run();
    }

    private void scheduleRetry() {
        isAwaitingReply = false;
        dueMillis = ports.getMillis() + RETRY_DELAY_MILLIS;
    }
}
