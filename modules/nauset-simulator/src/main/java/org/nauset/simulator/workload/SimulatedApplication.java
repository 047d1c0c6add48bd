package org.nauset.simulator.workload;

import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.nauset.client.ClientException;
import org.nauset.client.gateway.Gateway;
import org.nauset.client.gateway.GatewaySettings;
import org.nauset.client.gateway.GatewayStart;
import org.nauset.client.gateway.Outcome;
import org.nauset.client.gateway.Submission;
import org.nauset.client.sealing.Instruction;
import org.nauset.client.sealing.PreparedInstruction;
import org.nauset.protocol.block.EntryLeaf;
import org.nauset.protocol.block.Receipt;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.envelope.EntryKind;
import org.nauset.protocol.envelope.Envelope;
import org.nauset.protocol.grpc.ErrorCode;
import org.nauset.simulator.check.ClientModel;
import org.nauset.simulator.engine.InvariantViolation;

/** A payment application with a journal, which runs the production gateway and checks each outcome against the chain. */
final class SimulatedApplication {
    private static final long RESTART_DELAY_MILLIS = 200;
    /** More than a gateway has in flight, so that the receipt of every open sequence number is kept. */
    private static final int RETAINED_RECEIPT_COUNT = 1024;

    private final SimulatedPorts ports;
    private final GatewaySettings settings;
    private final ClientModel model;
    /** The journal: by sequence number, the payloads without an outcome. */
    private final NavigableMap<Long, Bytes> openPayloads = new TreeMap<>();

    private final Map<Long, Instant> openDeadlines = new TreeMap<>();
    /** By sequence number, the recent payloads that submit has not refused. */
    private final NavigableMap<Long, Bytes> acceptedPayloads = new TreeMap<>();

    private @Nullable Gateway gateway;
    private long nextOrdinal;
    private long nextSequence;
    private long progressMicros;
    /** The instructions that the gateway has neither accepted nor refused. */
    private int waitingCount;

    private boolean isRevoked;

    SimulatedApplication(SimulatedPorts ports, GatewaySettings settings, ClientModel model) {
        this.ports = ports;
        this.settings = settings;
        this.model = model;
        model.setReceiptListener(ports::addReceipt);
        ports.setSigningListener(this::checkAcceptance);
        openGateway();
    }

    int getOpenCount() {
        return model.isNeverEnrolled() ? 0 : openPayloads.size() + waitingCount;
    }

    /** When the application last got an outcome, or began to wait for one; now if it waits for none. */
    long getProgressMicros() {
        return getOpenCount() == 0 ? ports.context.getNowMicros() : progressMicros;
    }

    /** Returns the sequence number, or -1 if the gateway has refused the instruction. */
    long submitPayload(Bytes payload, @Nullable Instant deadline) {
        if (gateway == null) {
            return -1;
        }
        Submission submission;
        try {
            submission = gateway.submit(payload, deadline);
        } catch (ClientException refusal) {
            if (refusal.getCode() != ErrorCode.OVERLOADED) {
                handleClosure(gateway, refusal);
            } else {
                ports.context.coverage().incrementCount("gateway_refusals");
            }
            return -1;
        }
        recordAcceptance(submission, payload, deadline);
        return submission.sequence();
    }

    /** Like {@link #submitPayload}, but the gateway accepts or refuses the instruction later. */
    void submitPayloadAsync(Bytes payload, @Nullable Instant deadline) {
        Gateway owner = gateway;
        if (owner == null) {
            return;
        }
        progressMicros = getProgressMicros();
        waitingCount++;
        var _ = owner.submitAsync(
                        PreparedInstruction.createUnsealed(
                                ports.clientId,
                                Instruction.createPublic(payload).withDeadline(deadline)),
                        _ -> {})
                .whenComplete((submission, failure) -> {
                    if (failure == null) {
                        ports.context.coverage().incrementCount("gateway_admissions");
                        recordAcceptance(submission, payload, deadline);
                    } else if (((ClientException) failure).getCode() == ErrorCode.OVERLOADED) {
                        ports.context.coverage().incrementCount("gateway_refusals");
                    } else {
                        handleClosure(owner, (ClientException) failure);
                    }
                    waitingCount--;
                });
    }

    private void recordAcceptance(Submission submission, Bytes payload, @Nullable Instant deadline) {
        progressMicros = getProgressMicros();
        nextSequence = submission.sequence() + 1;
        openPayloads.put(submission.sequence(), payload);
        acceptedPayloads.put(submission.sequence(), payload);
        acceptedPayloads
                .headMap(openPayloads.firstKey() - RETAINED_RECEIPT_COUNT)
                .clear();
        if (deadline != null) {
            openDeadlines.put(submission.sequence(), deadline);
        }
        awaitOutcome(Objects.requireNonNull(gateway), submission);
    }

    void cancelSequence(long sequence) {
        Objects.requireNonNull(gateway).cancel(sequence);
    }

    /** The gateway's process crashes, and resumes from the journal. */
    void restartGateway() {
        Gateway crashed = gateway;
        gateway = null;
        if (crashed != null && !isRevoked) {
            crashed.close();
            ports.context.coverage().incrementCount("gateway_restarts");
            ports.scheduleTask(RESTART_DELAY_MILLIS, this::openGateway);
        }
    }

    @Override
    public String toString() {
        return "gateway=" + ports.clientId + ", " + settings + ", openSequences=" + openPayloads.keySet()
                + (gateway == null ? "" : ", " + gateway.getStatistics() + ", lastError=" + gateway.getLastError());
    }

    private void openGateway() {
        GatewayStart start = new GatewayStart(nextOrdinal, nextSequence, openPayloads, Set.of(), openDeadlines);
        Gateway opened = Gateway.open(ports, settings, start, this::handleReceipt);
        gateway = opened;
        opened.getResumedSubmissions().forEach(submission -> awaitOutcome(opened, submission));
    }

    /** The ledger's checker requires a signature for every entry, so a refused instruction never becomes final. */
    private void checkAcceptance(Envelope envelope) {
        if (envelope.getKind() == EntryKind.INSTRUCTION) {
            List<Bytes> expectedPayloads = List.copyOf(acceptedPayloads
                    .subMap(envelope.getFirstSequence(), envelope.getEndSequence())
                    .values());
            checkCondition(
                    expectedPayloads.equals(envelope.getPayloads()),
                    "a signature without acceptance at firstSequence=" + envelope.getFirstSequence());
        }
    }

    private void handleReceipt(Receipt receipt) {
        checkCondition(receipt.leaf().ordinal() == nextOrdinal++, receipt);
        isRevoked = receipt.leaf().kind() == EntryKind.REVOCATION;
    }

    @SuppressWarnings("FutureReturnValueIgnored") // The callback handles the failure.
    private void awaitOutcome(Gateway owner, Submission submission) {
        submission.outcome().whenComplete((outcome, failure) -> {
            if (failure != null) {
                handleClosure(owner, (ClientException) failure);
                return;
            }
            Bytes payload = openPayloads.remove(submission.sequence());
            checkCondition(payload != null && isTrue(outcome, submission.sequence(), payload), outcome);
            openDeadlines.remove(submission.sequence());
            progressMicros = ports.context.getNowMicros();
            ports.receipts.headMap(nextOrdinal - RETAINED_RECEIPT_COUNT).clear();
            ports.context
                    .coverage()
                    .incrementCount("gateway_" + outcome.status().name().toLowerCase(Locale.ROOT));
        });
    }

    private boolean isTrue(Outcome outcome, long sequence, Bytes payload) {
        EntryLeaf leaf = outcome.receipt().leaf();
        boolean hasPayload = leaf.payloadDigest().equals(EntryLeaf.computePayloadDigest(payload));
        return leaf.ordinal() < nextOrdinal
                && switch (outcome.status()) {
                    case FINAL -> leaf.sequence() == sequence && leaf.kind() == EntryKind.INSTRUCTION && hasPayload;
                    case UNDELIVERABLE -> false;
                    case CONFLICT -> leaf.sequence() == sequence && leaf.kind() == EntryKind.INSTRUCTION && !hasPayload;
                    case CANCELLED ->
                        leaf.sequence() == sequence && leaf.kind() == EntryKind.CANCELLATION && !leaf.isExpiry();
                    case EXPIRED ->
                        leaf.sequence() == sequence && leaf.isExpiry() && openDeadlines.containsKey(sequence);
                    case REVOKED -> leaf.kind() == EntryKind.REVOCATION && !model.isSequenceFinal(sequence);
                };
    }

    /** A gateway may close by itself only after its revocation, or if it has started before its enrolment. */
    private void handleClosure(Gateway closed, ClientException reason) {
        if (closed.equals(gateway)) {
            checkCondition(reason.getCode() == (isRevoked ? ErrorCode.REVOKED : ErrorCode.NOT_ENROLLED), reason);
            restartGateway();
        }
    }

    /** The violation is thrown from an event of its own, because futures and the gateway catch what callbacks throw. */
    private void checkCondition(boolean condition, Object report) {
        if (!condition) {
            InvariantViolation violation = new InvariantViolation("true_gateway_outcome", this + " reported " + report);
            ports.scheduleTask(0, () -> {
                throw violation;
            });
        }
    }
}
