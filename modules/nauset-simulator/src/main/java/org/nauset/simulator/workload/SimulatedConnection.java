package org.nauset.simulator.workload;

import com.google.protobuf.ByteString;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.nauset.client.ClientException;
import org.nauset.client.internal.routing.GatewayConnection;
import org.nauset.consensus.ledger.ClientRecord;
import org.nauset.consensus.port.CoreStatus;
import org.nauset.protocol.api.ApiMessages;
import org.nauset.protocol.api.FreshnessProofs;
import org.nauset.protocol.block.Receipt;
import org.nauset.protocol.encoding.ByteWriter;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.encoding.Domain;
import org.nauset.protocol.envelope.Envelope;
import org.nauset.protocol.grpc.ApiError;
import org.nauset.protocol.grpc.Credit;
import org.nauset.protocol.grpc.CreditRequest;
import org.nauset.protocol.grpc.EnvelopeResult;
import org.nauset.protocol.grpc.ErrorCode;
import org.nauset.protocol.grpc.GatewayStatus;
import org.nauset.protocol.grpc.SubmitResponse;
import org.nauset.simulator.adversary.ClientTreatment;
import org.nauset.validator.api.ClientDirectory.ClientState;

/**
 * Both ends of a gateway's connection. A validator streams the chain's receipts up to its own certified height, and a
 * falsified receipt arrives as the failure that its verification would cause.
 */
final class SimulatedConnection implements GatewayConnection {
    /** While the validator is paused or lacks a block. */
    private static final long POLL_INTERVAL_MICROS = 20_000;

    private static final long PROOF_TIMEOUT_MICROS = 30_000_000;

    private final SimulatedPorts ports;
    private final int validatorIndex;
    private final ClientApi validator;
    private final boolean isHostile;
    private final Listener listener;
    private final @Nullable Object processToken;
    private final long oneWayMicros;
    /** The requests that have reached the validator's socket. */
    private final Queue<Runnable> unreadRequests = new ArrayDeque<>();

    private @Nullable ReceiptStream receiptStream;
    /** Null before the first Submit request. */
    private @Nullable SimulatedCredit credit;

    private boolean isWakeScheduled;
    private boolean isClosed;

    private static final class ReceiptStream {
        long nextOrdinal;

        ReceiptStream(long nextOrdinal) {
            this.nextOrdinal = nextOrdinal;
        }
    }

    SimulatedConnection(
            SimulatedPorts ports, int validatorIndex, ClientApi validator, boolean isHostile, Listener listener) {
        this.ports = ports;
        this.validatorIndex = validatorIndex;
        this.validator = validator;
        this.isHostile = isHostile;
        this.listener = listener;
        processToken = validator.findProcessToken();
        oneWayMicros = ports.oneWayMicros.applyAsLong(validatorIndex);
        sendToValidator(() -> sendToGateway(listener::handleConnected));
    }

    @Override
    public void requestStatus() {
        sendToValidator(() -> {
            ClientRecord client = validator.findClient(ports.clientId);
            if (client == null) {
                sendFailure(ErrorCode.NOT_ENROLLED);
                return;
            }
            long excess = isLying(ClientTreatment::falsifiesResponses) ? 1000 : 0;
            CoreStatus coreStatus = validator.findStatus();
            GatewayStatus status = coreStatus == null || coreStatus.phase() != CoreStatus.Phase.ACTIVE
                    ? null
                    : ClientState.fromRecord(client)
                            .createStatus()
                            .setInitialCredit(validator
                                    .getCredit()
                                    .getInitialLimit(ports.getIdentity().memberIndex()))
                            .setActiveValidators(ByteString.copyFrom(coreStatus
                                    .findActiveMembers(validator.getCommittee())
                                    .toByteArray()))
                            .setLowestOpenSequence(client.getLowestOpenSequence() + excess)
                            .setNextOrdinal(client.getNextOrdinal() + excess)
                            .build();
            sendToGateway(() -> listener.handleStatus(status));
        });
    }

    @Override
    public void requestFreshHeight(Consumer<Long> heightHandler, Consumer<ClientException> errorHandler) {
        Digest nonce = Digest.compute(
                Domain.PAYLOAD,
                new ByteWriter().writeLong(ports.context.random().nextLong()).toBytes());
        AtomicBoolean isOpen = new AtomicBoolean(true);
        Consumer<Runnable> replySender = reply -> {
            if (isOpen.getAndSet(false)) {
                sendToGateway(reply);
            }
        };
        Runnable failure = () ->
                errorHandler.accept(new ClientException(ErrorCode.UNAVAILABLE, "validatorIndex=" + validatorIndex));
        ports.context.scheduler().scheduleAfter(PROOF_TIMEOUT_MICROS, () -> replySender.accept(failure));
        sendToValidator(() -> {
            if (isHostile || isLying(ClientTreatment::withholdsReceipts)) {
                return;
            }
            Runnable cancellation = isLying(ClientTreatment::falsifiesResponses)
                    ? null
                    : validator.requestFreshnessProof(nonce, proof -> {
                        long height = FreshnessProofs.verifyHashes(proof, nonce)
                                .header()
                                .height();
                        replySender.accept(() -> heightHandler.accept(height));
                    });
            if (cancellation == null) {
                replySender.accept(failure);
            } else {
                ports.context.scheduler().scheduleAfter(PROOF_TIMEOUT_MICROS, cancellation);
            }
        });
    }

    @Override
    public void sendEnvelopes(List<Envelope> envelopes, CreditRequest creditRequest) {
        ports.context.traceEvent(() -> "v" + validatorIndex + " <- gateway " + ports.clientId + " sequences="
                + envelopes.stream().map(Envelope::getFirstSequence).toList());
        if (isHostile) {
            return;
        }
        sendToValidator(() -> {
            ClientTreatment treatment = validator.findTreatment();
            for (Envelope envelope : envelopes) {
                ApiError refusal = treatment == null ? null : treatment.findFalseRefusal(envelope);
                if (refusal != null) {
                    sendRejection(envelope, refusal);
                }
            }
            validator.submitEnvelopes(envelopes, this::sendRejection);
            if (credit == null && !isClosed) {
                credit = new SimulatedCredit(
                        validator.getCredit(), ports.getIdentity().memberIndex(), this::sendCredit);
            }
            if (credit != null) {
                credit.recordRequest(envelopes, creditRequest);
            }
        });
    }

    @Override
    public void startReceipts(long fromOrdinal) {
        receiptStream = new ReceiptStream(fromOrdinal);
        sendToValidator(() -> {});
    }

    @Override
    public void stopReceipts() {
        receiptStream = null;
    }

    @Override
    public void requestReceipt(
            long sequence, Consumer<Receipt> receiptHandler, Consumer<ClientException> errorHandler) {
        long height = getServedHeight();
        Optional<Receipt> found = ports.receipts.values().stream()
                .filter(receipt -> !receipt.leaf().kind().isRegistration()
                        && receipt.leaf().sequence() == sequence
                        && getHeight(receipt) <= height)
                .findFirst();
        sendToGateway(() -> found.ifPresentOrElse(
                receiptHandler, () -> errorHandler.accept(new ClientException(ErrorCode.NOT_FOUND, ""))));
    }

    @Override
    public void close() {
        isClosed = true;
        receiptStream = null;
        ports.connections.remove(this);
        if (credit != null) {
            credit.closeAccount();
            credit = null;
        }
    }

    /** Makes the validator look for new receipts soon. */
    void wakeValidator() {
        if (!isWakeScheduled && (receiptStream != null || !unreadRequests.isEmpty())) {
            isWakeScheduled = true;
            ports.context.scheduler().scheduleAfter(POLL_INTERVAL_MICROS, () -> {
                isWakeScheduled = false;
                runValidator();
            });
        }
    }

    private void runValidator() {
        if (isBroken()) {
            unreadRequests.clear();
            sendFailure(ErrorCode.UNAVAILABLE);
        } else if (validator.isPaused() || validator.findStatus() == null) {
            wakeValidator();
        } else {
            while (!unreadRequests.isEmpty() && (credit == null || !credit.isOverdrawn())) {
                unreadRequests.remove().run();
            }
            if (!unreadRequests.isEmpty()) {
                wakeValidator();
            }
            if (receiptStream != null && !isHostile) {
                sendReceipts(receiptStream);
            }
        }
    }

    private void sendReceipts(ReceiptStream stream) {
        for (Receipt receipt : ports.receipts.tailMap(stream.nextOrdinal).values()) {
            if (getHeight(receipt) > getServedHeight()) {
                wakeValidator();
                return;
            }
            if (isLying(ClientTreatment::falsifiesResponses)) {
                sendFailure(ErrorCode.UNAVAILABLE);
                return;
            }
            stream.nextOrdinal = receipt.leaf().ordinal() + 1;
            sendToGateway(() -> {
                if (stream.equals(receiptStream)) {
                    listener.handleReceipts(List.of(receipt), receipt.leaf().ordinal() + 1);
                }
            });
        }
    }

    private static long getHeight(Receipt receipt) {
        return receipt.checkpoint().header().height();
    }

    private long getServedHeight() {
        CoreStatus status = validator.findStatus();
        return status == null || isHostile || isLying(ClientTreatment::withholdsReceipts)
                ? 0
                : status.certifiedHeight();
    }

    private boolean isBroken() {
        return processToken == null || !processToken.equals(validator.findProcessToken());
    }

    private boolean isLying(Predicate<ClientTreatment> lie) {
        ClientTreatment treatment = validator.findTreatment();
        return treatment != null && lie.test(treatment);
    }

    private void sendRejection(Envelope envelope, ApiError error) {
        ports.context.traceEvent(() -> "v" + validatorIndex + " -> gateway " + ports.clientId + " sequence="
                + envelope.getFirstSequence() + " " + error.getCode());
        SubmitResponse response = SubmitResponse.newBuilder()
                .addResults(ApiMessages.createRejection(envelope, EnvelopeResult.Disposition.REFUSED, error))
                .build();
        sendToGateway(() -> listener.handleResponse(response));
    }

    private void sendCredit(Credit trueCredit) {
        ClientTreatment treatment = validator.findTreatment();
        Credit sent = treatment == null ? trueCredit : treatment.falsifyCredit(trueCredit);
        ports.context
                .coverage()
                .incrementCount("credit_" + sent.getSupply().name().toLowerCase(Locale.ROOT));
        sendToGateway(() -> listener.handleResponse(
                SubmitResponse.newBuilder().setCredit(sent).build()));
    }

    private void sendFailure(ErrorCode code) {
        sendToGateway(() -> listener.handleFailure(new ClientException(code, "validatorIndex=" + validatorIndex)));
    }

    private void sendToValidator(Runnable request) {
        ports.context.scheduler().scheduleAfter(oneWayMicros, () -> {
            unreadRequests.add(request);
            runValidator();
        });
    }

    private void sendToGateway(Runnable handler) {
        ports.context.scheduler().scheduleAfter(oneWayMicros, () -> {
            if (!isClosed) {
                handler.run();
            }
        });
    }
}
