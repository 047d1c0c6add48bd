package org.nauset.client.gateway;

import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.nauset.client.internal.routing.GatewayPorts;
import org.nauset.protocol.encoding.MalformedException;
import org.nauset.protocol.envelope.SessionId;
import org.nauset.protocol.grpc.GatewayStatus;

/**
 * Asks validators for the gateway's session ID, and reports each ID on which more than f agree. It starts with f + 1 validators,
 * and adds others whenever it has not been stopped in time, because liars and a lagging validator can agree on an earlier ID.
 * Only the event loop uses it.
 */
final class SessionIdPoll {
    /** A little more than opening a session usually takes. */
    private static final long HEDGE_DELAY_MILLIS = 1000;

    private static final long POLL_INTERVAL_MILLIS = 500;

    private final GatewayPorts ports;
    private final Consumer<SessionId> idHandler;
    private final Runnable eventHandler;
    private @Nullable IdQuery query;

    SessionIdPoll(GatewayPorts ports, Consumer<SessionId> idHandler, Runnable eventHandler) {
        this.ports = ports;
        this.idHandler = idHandler;
        this.eventHandler = eventHandler;
    }

    /** Starts the poll if it is stopped. Returns when to call it again. */
    long runStep() {
        if (query == null || query.hasEpochEnded()) {
            stopPolling();
            query = new IdQuery();
        }
        return query.runStep();
    }

    void stopPolling() {
        if (query != null) {
            query.close();
            query = null;
        }
    }

    private final class IdQuery extends StatusQuery {
        private final Map<Integer, SessionId> idsByValidator = new HashMap<>();

        IdQuery() {
            super(
                    ports,
                    ports.getCommittee().getFaultBound() + 1,
                    HEDGE_DELAY_MILLIS,
                    POLL_INTERVAL_MILLIS,
                    eventHandler);
        }

        @Override
        Exchange createExchange(int index) {
            return new Exchange(index) {
                @Override
                void processStatus(GatewayStatus status) {
                    completeRequest();
                    recordStatus(validatorIndex, status);
                }
            };
        }

        private void recordStatus(int validatorIndex, GatewayStatus status) {
            SessionId id;
            try {
                id = new SessionId(status.getSessionNumber(), status.getSessionNonce());
            } catch (MalformedException exception) {
                // Only a liar reports an ID that no gateway can have.
                return;
            }
            idsByValidator.put(validatorIndex, id);
            if (!hasEpochEnded() && Collections.frequency(idsByValidator.values(), id) > committee.getFaultBound()) {
                // A repeat needs new reports.
                idsByValidator.values().removeIf(id::equals);
                idHandler.accept(id);
            }
        }
    }
}
