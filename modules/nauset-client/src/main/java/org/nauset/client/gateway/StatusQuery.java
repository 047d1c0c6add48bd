package org.nauset.client.gateway;

import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.nauset.client.ClientException;
import org.nauset.client.internal.query.CompletionRule;
import org.nauset.client.internal.query.QuerySchedule;
import org.nauset.client.internal.query.QuorumQuery;
import org.nauset.client.internal.routing.GatewayConnection;
import org.nauset.client.internal.routing.GatewayPorts;
import org.nauset.client.internal.routing.ValidatorDirectory;
import org.nauset.protocol.genesis.Committee;
import org.nauset.protocol.grpc.ErrorCode;
import org.nauset.protocol.grpc.GatewayStatus;

/**
 * A {@link QuorumQuery} in the current epoch whose requests start with a validator's status of the gateway, over connections of its
 * own. It repeats every failed request until it is closed. Only the event loop uses it.
 */
abstract class StatusQuery implements QuorumQuery.Transport {
    final Committee committee;
    private final GatewayPorts ports;
    private final Runnable eventHandler;
    private final QuorumQuery<Exchange, Exchange> query;
    /** By validator index. */
    private final Map<Integer, Exchange> exchanges = new TreeMap<>();

    /** @param firstCount how many validators are asked before the first hedge delay */
    StatusQuery(
            GatewayPorts ports, int firstCount, long hedgeDelayMillis, long pollIntervalMillis, Runnable eventHandler) {
        this.ports = ports;
        this.eventHandler = eventHandler;
        ValidatorDirectory directory = ports.getDirectory();
        committee = directory.getCommittee();
        query = new QuorumQuery<>(
                committee,
                directory.listHolders(
                        ports.getIdentity().memberIndex(),
                        new Random(ports.getRandom().nextLong())),
                new CompletionRule<>(firstCount, Integer.MAX_VALUE, (validatorIndex, exchange) -> null),
                new QuerySchedule(
                        hedgeDelayMillis,
                        GatewayConnection.HANDSHAKE_TIMEOUT_MILLIS,
                        pollIntervalMillis,
                        Integer.MAX_VALUE),
                this,
                ports::getMillis);
    }

    /** Called once per validator. */
    abstract Exchange createExchange(int validatorIndex);

    /** Returns when to call it again. */
    final long runStep() {
        return query.runStep();
    }

    final boolean hasEpochEnded() {
        return ports.getCommittee().epoch() != committee.epoch();
    }

    final void close() {
        exchanges.values().forEach(Exchange::closeConnection);
    }

    @Override
    public final boolean trySendRequest(int validatorIndex) {
        Exchange exchange = exchanges.computeIfAbsent(validatorIndex, this::createExchange);
        exchange.requestMillis = ports.getMillis();
        exchange.getConnection().requestStatus();
        return true;
    }

    @Override
    public final void abortRequest(int validatorIndex) {
        exchanges.computeIfAbsent(validatorIndex, this::createExchange).closeConnection();
    }

    /** The requests to one validator. */
    abstract class Exchange implements GatewayConnection.Listener {
        final int validatorIndex;
        private @Nullable GatewayConnection connection;
        private long requestMillis;

        Exchange(int validatorIndex) {
            this.validatorIndex = validatorIndex;
        }

        /** Must lead to {@link #completeRequest} or {@link #failRequest}. */
        abstract void processStatus(GatewayStatus status);

        /** Restarts the request's timeout, and returns the connection on which to send its next part. */
        final GatewayConnection continueRequest() {
            query.recordProgress(validatorIndex);
            return getConnection();
        }

        final void completeRequest() {
            query.recordReply(validatorIndex, this);
        }

        /** No error is an answer about the gateway's data, whatever its code. */
        final void failRequest(String message) {
            query.recordError(validatorIndex, new ClientException(ErrorCode.UNAVAILABLE, message));
        }

        final void closeConnection() {
            if (connection != null) {
                connection.close();
                connection = null;
            }
        }

        @Override
        public final void handleStatus(@Nullable GatewayStatus status) {
            if (status != null) {
                processStatus(status);
            } else {
                if (ports.getMillis() - requestMillis > GatewayConnection.STATUS_TIMEOUT_MILLIS / 2) {
                    // The call has probably ended without an answer, as on a connection that no longer forwards.
                    closeConnection();
                }
                failRequest("the validator has no current status of the gateway");
            }
            eventHandler.run();
        }

        @Override
        public void handleFailure(ClientException error) {
            closeConnection();
            failRequest(error.getError().getMessage());
            eventHandler.run();
        }

        private GatewayConnection getConnection() {
            if (connection == null) {
                connection = ports.openConnection(validatorIndex, this);
            }
            return connection;
        }
    }
}
