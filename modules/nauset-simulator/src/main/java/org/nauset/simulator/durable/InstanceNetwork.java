package org.nauset.simulator.durable;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.nauset.client.ClientException;
import org.nauset.client.internal.routing.GatewayConnection;
import org.nauset.client.internal.routing.GatewayPorts;
import org.nauset.client.internal.routing.ValidatorDirectory;
import org.nauset.protocol.block.Receipt;
import org.nauset.protocol.envelope.Envelope;
import org.nauset.protocol.genesis.ClientIdentity;
import org.nauset.protocol.genesis.Genesis;
import org.nauset.protocol.grpc.CreditRequest;
import org.nauset.protocol.grpc.ErrorCode;
import org.nauset.protocol.grpc.GatewayStatus;
import org.nauset.protocol.grpc.SubmitResponse;
import org.nauset.simulator.engine.InvariantViolation;

/** The network of one instance. It adds isolation, withheld envelopes, pruned receipts and false session IDs to the gateway's ports. */
final class InstanceNetwork implements GatewayPorts {
    /** What the network loses. */
    enum Loss {
        NOTHING,
        ENVELOPES,
        RECEIPTS,
        EVERYTHING
    }

    private final GatewayAccess access;
    /** These have lost data, and fail when the loss ends. */
    private final Set<Connection> brokenConnections = new LinkedHashSet<>();

    private Loss loss = Loss.NOTHING;

    InstanceNetwork(GatewayAccess access) {
        this.access = access;
    }

    boolean isIsolated() {
        return loss == Loss.EVERYTHING;
    }

    void setLoss(Loss nextLoss) {
        loss = nextLoss;
        List<Connection> failedConnections = List.copyOf(brokenConnections);
        brokenConnections.clear();
        failedConnections.forEach(connection -> connection.scheduleFailure(ErrorCode.UNAVAILABLE));
    }

    @Override
    public Genesis getGenesis() {
        return access.ports.getGenesis();
    }

    @Override
    public ClientIdentity getIdentity() {
        return access.ports.getIdentity();
    }

    @Override
    public ValidatorDirectory getDirectory() {
        return access.ports.getDirectory();
    }

    @Override
    public long getMillis() {
        return access.ports.getMillis();
    }

    @Override
    public void scheduleTask(long delayMillis, Runnable task) {
        access.ports.scheduleTask(delayMillis, task);
    }

    @Override
    public RandomGenerator getRandom() {
        return access.ports.getRandom();
    }

    @Override
    public GatewayConnection openConnection(int validatorIndex, GatewayConnection.Listener listener) {
        return new Connection(validatorIndex, listener);
    }

    @Override
    public CompletableFuture<List<Envelope>> signEnvelopes(List<Envelope> unsignedEnvelopes) {
        return access.ports.signEnvelopes(unsignedEnvelopes);
    }

    private final class Connection implements GatewayConnection, GatewayConnection.Listener {
        private final int validatorIndex;
        private final GatewayConnection.Listener listener;
        private final GatewayConnection inner;
        private final boolean isLying;
        /** Counts the starts and stops of receipt streams, so that the failure of an earlier one is not reported. */
        private int streamNumber;

        private boolean isClosed;

        Connection(int validatorIndex, GatewayConnection.Listener listener) {
            this.validatorIndex = validatorIndex;
            this.listener = listener;
            isLying = access.validators.get(validatorIndex).findTreatment() != null
                    && access.context.random().nextBoolean();
            inner = access.ports.openConnection(validatorIndex, this);
        }

        @Override
        public void requestStatus() {
            transfer(Loss.EVERYTHING, inner::requestStatus);
        }

        @Override
        public void requestFreshHeight(Consumer<Long> heightHandler, Consumer<ClientException> errorHandler) {
            throw new InvariantViolation("durable_session_calls", "a session needs no freshness proof");
        }

        @Override
        public void sendEnvelopes(List<Envelope> envelopes, CreditRequest creditRequest) {
            transfer(Loss.ENVELOPES, () -> inner.sendEnvelopes(envelopes, creditRequest));
        }

        @Override
        public void startReceipts(long fromOrdinal) {
            streamNumber++;
            transfer(Loss.RECEIPTS, () -> {
                if (isLying || access.isPruned(validatorIndex, fromOrdinal)) {
                    reportPruning();
                } else {
                    inner.startReceipts(fromOrdinal);
                }
            });
        }

        @Override
        public void stopReceipts() {
            streamNumber++;
            inner.stopReceipts();
        }

        @Override
        public void requestReceipt(
                long sequence, Consumer<Receipt> receiptHandler, Consumer<ClientException> errorHandler) {
            throw new InvariantViolation("durable_session_calls", "a session matches no sequence numbers");
        }

        @Override
        public void close() {
            isClosed = true;
            brokenConnections.remove(this);
            inner.close();
        }

        @Override
        public void handleConnected() {
            transfer(Loss.EVERYTHING, listener::handleConnected);
        }

        @Override
        public void handleStatus(@Nullable GatewayStatus status) {
            // All liars name the same false ID.
            GatewayStatus reported = status == null || !isLying
                    ? status
                    : status.toBuilder()
                            .setSessionNumber(status.getSessionNumber() + 1)
                            .build();
            transfer(Loss.EVERYTHING, () -> listener.handleStatus(reported));
        }

        @Override
        public void handleResponse(SubmitResponse response) {
            transfer(Loss.EVERYTHING, () -> listener.handleResponse(response));
        }

        @Override
        public void handleReceipts(List<Receipt> receipts, long endOrdinal) {
            transfer(Loss.RECEIPTS, () -> {
                if (access.isPruned(validatorIndex, endOrdinal - receipts.size())) {
                    reportPruning();
                } else {
                    listener.handleReceipts(receipts, endOrdinal);
                }
            });
        }

        @Override
        public void handleFailure(ClientException error) {
            transfer(Loss.EVERYTHING, () -> listener.handleFailure(error));
        }

        /** As in TCP, nothing follows lost data. */
        private void transfer(Loss affectingLoss, Runnable delivery) {
            if (isIsolated() || loss == affectingLoss) {
                brokenConnections.add(this);
            } else if (!brokenConnections.contains(this)) {
                delivery.run();
            }
        }

        private void reportPruning() {
            inner.stopReceipts();
            int prunedStreamNumber = streamNumber;
            scheduleTask(access.context.random().drawLogUniform(1, 50), () -> {
                if (!isClosed && streamNumber == prunedStreamNumber) {
                    handleFailure(new ClientException(ErrorCode.PRUNED, "validatorIndex=" + validatorIndex));
                }
            });
        }

        private void scheduleFailure(ErrorCode code) {
            inner.close();
            scheduleTask(0, () -> {
                if (!isClosed) {
                    listener.handleFailure(new ClientException(code, "validatorIndex=" + validatorIndex));
                }
            });
        }
    }
}
