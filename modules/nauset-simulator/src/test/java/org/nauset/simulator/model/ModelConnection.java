package org.nauset.simulator.model;

import com.google.protobuf.ByteString;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.nauset.client.ClientException;
import org.nauset.client.internal.routing.GatewayConnection;
import org.nauset.consensus.port.EnvelopeOutcome;
import org.nauset.protocol.api.ApiErrors;
import org.nauset.protocol.api.ApiMessages;
import org.nauset.protocol.api.CreditCost;
import org.nauset.protocol.block.Receipt;
import org.nauset.protocol.envelope.Envelope;
import org.nauset.protocol.grpc.Credit;
import org.nauset.protocol.grpc.CreditRequest;
import org.nauset.protocol.grpc.EnvelopeResult;
import org.nauset.protocol.grpc.ErrorCode;
import org.nauset.protocol.grpc.GatewayStatus;
import org.nauset.protocol.grpc.SubmitResponse;
import org.nauset.simulator.model.ModelScenario.Incident;
import org.nauset.validator.submission.CreditAccount;
import org.nauset.validator.submission.CreditAllocator;
import org.nauset.validator.submission.OutcomeListener;

/** Both ends of one connection, with the network delay between them and the validator's processor costs. */
final class ModelConnection implements GatewayConnection, OutcomeListener, CreditAccount.Listener {
    /** Processor milliseconds. A request and its receipt cost 0.21 together. */
    private static final double READ_COST = 0.11;

    private static final double WRITE_COST = 0.05;
    private static final double ITEM_COST = 0.003;

    final ModelGateway gateway;
    private final ModelCluster cluster;
    private final ModelValidator validator;
    private final Listener listener;
    private final int oneWayMillis;
    private final Queue<Runnable> unreadRequests = new ArrayDeque<>();
    private SubmitResponse.Builder response = SubmitResponse.newBuilder();
    /** -1 without a receipt stream. */
    private int streamOrdinal = -1;
    /** Count the started and stopped streams at each end, so that the gateway discards a stopped stream's messages. */
    private int clientStreamId;

    private int validatorStreamId;
    /** Null before the first Submit request. */
    private @Nullable CreditAccount account;

    private long promisedLimit;
    private long receivedCost;
    private boolean hasLied;
    private long admissionMillis;
    private long delayEndMillis;
    private long lastWriteMillis;
    private boolean isConnected;
    private boolean isReset;
    private boolean isClosed;

    ModelConnection(ModelCluster cluster, ModelGateway gateway, ModelValidator validator, Listener listener) {
        this.cluster = cluster;
        this.gateway = gateway;
        this.validator = validator;
        this.listener = listener;
        oneWayMillis = cluster.scenario.network().getOneWayMillis(gateway.memberIndex, validator.index);
        cluster.scheduleTask(
                oneWayMillis,
                () -> validator.acceptConnection(
                        this, () -> cluster.scheduleTask(2L * oneWayMillis, this::finishHandshake)));
    }

    @Override
    public void requestStatus() {
        if (isConnected) {
            sendToValidator(this::sendStatus);
        }
    }

    @Override
    public void requestFreshHeight(Consumer<Long> heightHandler, Consumer<ClientException> errorHandler) {
        sendToValidator(() -> validator.receiveNonce(
                height -> {
                    validator.addClientWork(WRITE_COST);
                    if (!isReset) {
                        sendToGateway(() -> heightHandler.accept(height));
                    }
                },
                code -> sendToGateway(() -> errorHandler.accept(
                        new ClientException(ApiErrors.createError(code, "", computeRetryDelayMillis(code)))))));
    }

    @Override
    public void sendEnvelopes(List<Envelope> envelopes, CreditRequest request) {
        cluster.measurements.copyCount += envelopes.size();
        sendToValidator(() -> {
            validator.addClientWork(envelopes.size() * ITEM_COST);
            envelopes.forEach(envelope -> validator.receiveCopy(this, envelope));
            updateCredit(envelopes, cluster.scenario.usesCredit(gateway.memberIndex) ? request : null);
        });
    }

    @Override
    public void handleOutcome(Envelope envelope, EnvelopeOutcome outcome) {
        if (outcome == EnvelopeOutcome.OUT_OF_ORDER) {
            rejectEnvelope(envelope, ErrorCode.OUT_OF_ORDER);
        }
    }

    @Override
    public void handleCredit(Credit credit) {
        sendResponse(SubmitResponse.newBuilder().setCredit(credit).build());
    }

    @Override
    public void handleRepayment() {
        cluster.scheduleTask(0, this::readRequests);
    }

    @Override
    public void startReceipts(long fromOrdinal) {
        int streamId = ++clientStreamId;
        sendToValidator(() -> {
            validatorStreamId = streamId;
            streamOrdinal = (int) fromOrdinal;
            gateway.streamingConnections.add(this);
            sendReceipts();
        });
    }

    @Override
    public void stopReceipts() {
        clientStreamId++;
        sendToValidator(this::endStream);
    }

    @Override
    public void requestReceipt(
            long sequence, Consumer<Receipt> receiptHandler, Consumer<ClientException> errorHandler) {
        // Gateways of the model start correctly, so their streams deliver every receipt.
        sendToValidator(() -> sendToGateway(() -> errorHandler.accept(new ClientException(ErrorCode.NOT_FOUND, ""))));
    }

    @Override
    public void close() {
        isClosed = true;
        sendToValidator(() -> {
            endStream();
            validator.connections.remove(this);
            if (account != null) {
                getAllocator().closeAccount(account);
            }
        });
    }

    /** Call for each admitted copy. In a burst, those of one request form a chain, which needs one signature check. */
    boolean continuesRequest() {
        boolean isSameRequest = admissionMillis == cluster.getMillis();
        admissionMillis = cluster.getMillis();
        return isSameRequest && cluster.scenario.isBurst();
    }

    void delayInOrder(long delayMillis, Runnable task) {
        delayEndMillis = Math.max(delayEndMillis, cluster.getMillis() + delayMillis);
        cluster.scheduleTask(delayEndMillis - cluster.getMillis(), task);
    }

    void resetConnection() {
        isReset = true;
        endStream();
        sendFailure();
    }

    void rejectEnvelope(Envelope envelope, ErrorCode code) {
        if (response.getResultsCount() == 0) {
            cluster.scheduleTask(0, () -> {
                sendResponse(response.build());
                response = SubmitResponse.newBuilder();
            });
        }
        cluster.measurements.rejectionCount++;
        response.addResults(ApiMessages.createRejection(
                envelope,
                EnvelopeResult.Disposition.REFUSED,
                ApiErrors.createError(code, "", computeRetryDelayMillis(code))));
    }

    void sendReceipts() {
        Incident behavior = validator.getBehavior();
        List<Receipt> receipts = gateway.receipts;
        while (streamOrdinal >= 0
                && streamOrdinal < receipts.size()
                && behavior != Incident.FREEZE
                && behavior != Incident.SILENT_CENSOR
                && behavior != Incident.WITHHOLD_RECEIPTS) {
            long height = receipts.get(streamOrdinal).checkpoint().header().height();
            List<Receipt> batch = new ArrayList<>();
            while (streamOrdinal < receipts.size()
                    && receipts.get(streamOrdinal).checkpoint().header().height() == height) {
                batch.add(receipts.get(streamOrdinal++));
            }
            if (behavior == Incident.FALSE_RECEIPTS) {
                sendFailure();
                return;
            }
            cluster.measurements.streamedReceiptCount += batch.size();
            validator.addClientWork(batch.size() * ITEM_COST);
            int streamId = validatorStreamId;
            int endOrdinal = streamOrdinal;
            sendToGateway(() -> {
                if (streamId == clientStreamId) {
                    listener.handleReceipts(batch, endOrdinal);
                }
            });
        }
    }

    /** A gateway requests the status of every new link, and that call waits for the handshake. */
    private void finishHandshake() {
        sendToGateway(() -> {
            isConnected = true;
            listener.handleConnected();
            requestStatus();
        });
    }

    private int computeRetryDelayMillis(ErrorCode code) {
        return code != ErrorCode.UNAVAILABLE ? 80 : validator.isVoting() ? 1000 : 250;
    }

    private void endStream() {
        streamOrdinal = -1;
        gateway.streamingConnections.remove(this);
    }

    private void sendStatus() {
        GatewayStatus.Builder builder = GatewayStatus.newBuilder();
        if (cluster.scenario.usesCredit(gateway.memberIndex)) {
            builder.setInitialCredit(getAllocator().getInitialLimit(gateway.memberIndex));
            promisedLimit = Math.max(promisedLimit, builder.getInitialCredit());
        }
        if (cluster.scenario.skipsDuplicates()) {
            builder.setActiveValidators(
                    ByteString.copyFrom(validator.reportActiveValidators().toByteArray()));
        }
        GatewayStatus status = validator.isCurrent() ? builder.build() : null;
        sendToGateway(() -> listener.handleStatus(status));
    }

    private CreditAllocator getAllocator() {
        return validator.getAdmission().queue.getCredit();
    }

    private void updateCredit(List<Envelope> envelopes, @Nullable CreditRequest request) {
        long cost = envelopes.stream().mapToLong(CreditCost::computeCost).sum();
        receivedCost += cost;
        if (!validator.isHonest()) {
            if (request != null && (!hasLied || request.getCost() > 0)) {
                hasLied = true;
                handleCredit(createFalseCredit());
            }
        } else if (cluster.scenario.variation().creditUse() != ModelVariation.CreditUse.UNSUPPORTED) {
            account = account != null ? account : getAllocator().openAccount(gateway.memberIndex, promisedLimit, this);
            getAllocator()
                    .recordRequest(
                            account,
                            cost,
                            envelopes.isEmpty() ? 0 : CreditCost.computeCost(envelopes.getLast()),
                            request);
        }
    }

    private Credit createFalseCredit() {
        Credit.Builder credit = Credit.newBuilder().setSupply(Credit.Supply.OVERLOADED);
        return switch (cluster.scenario.variation().liarCredit()) {
            case UNLIMITED ->
                credit.setLimit(Long.MAX_VALUE)
                        .setSupply(Credit.Supply.STANDING)
                        .build();
            case WITHHELD -> credit.setLimit(receivedCost).build();
            case MINIMAL -> credit.setLimit(receivedCost + 1).build();
        };
    }

    private void sendResponse(SubmitResponse message) {
        sendToGateway(() -> listener.handleResponse(message));
    }

    private void sendFailure() {
        sendToGateway(() -> listener.handleFailure(new ClientException(ErrorCode.UNAVAILABLE, "")));
    }

    private void sendToValidator(Runnable handler) {
        cluster.measurements.requestCount++;
        cluster.scheduleTask(
                oneWayMillis,
                () -> validator.runWhenAwake(() -> {
                    unreadRequests.add(handler);
                    readRequests();
                }));
    }

    private void readRequests() {
        while (!isReset
                && !unreadRequests.isEmpty()
                && (account == null || !getAllocator().isOverdrawn(account))) {
            validator.addClientWork(READ_COST);
            unreadRequests.remove().run();
        }
    }

    private void sendToGateway(Runnable handler) {
        validator.addClientWork(WRITE_COST);
        lastWriteMillis =
                Math.max(lastWriteMillis, cluster.getMillis() + (isReset ? 0 : validator.getResponseDelayMillis()));
        cluster.scheduleTask(lastWriteMillis - cluster.getMillis() + oneWayMillis, () -> {
            if (!isClosed) {
                handler.run();
            }
        });
    }
}
