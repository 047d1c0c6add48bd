package org.nauset.simulator.model;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import org.nauset.client.ClientException;
import org.nauset.client.gateway.AdmissionLimit;
import org.nauset.client.gateway.AdmissionLimit.Decision;
import org.nauset.client.gateway.GatewaySettings;
import org.nauset.client.gateway.SessionChannel;
import org.nauset.gateway.internal.session.GatewayStateMachine;
import org.nauset.protocol.block.Receipt;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.envelope.Attributes;
import org.nauset.protocol.envelope.SessionId;

/** A production {@link SessionChannel}, whose caller accepts, delays and refuses new keys as the durable gateway does. */
final class ModelDurableGateway implements SessionChannel.Listener {
    private static final int COMMIT_MILLIS = 5;
    private static final Attributes ATTRIBUTES = Attributes.NONE.withRequestDigest(Bytes.wrap(new byte[32]));

    private final ModelGateway ports;
    private final ModelMeasurements measurements;
    private final SessionChannel channel;
    private final Queue<Long> waitingArrivalMillis = new ArrayDeque<>();
    private final Map<Long, Long> arrivalMillisBySequence = new HashMap<>();
    private long nextSequence;
    private boolean isStepScheduled;

    ModelDurableGateway(ModelGateway ports, GatewaySettings settings, ModelMeasurements measurements) {
        this.ports = ports;
        this.measurements = measurements;
        channel = SessionChannel.open(ports, settings, 0, this);
        channel.startSession(SessionId.NONE.createSuccessor(1));
    }

    void submitInstruction() {
        waitingArrivalMillis.add(ports.getMillis());
        scheduleStep();
    }

    @Override
    public void handleAdmissionChange() {
        scheduleStep();
    }

    @Override
    public void handleReceipt(Receipt receipt) {
        measurements.recordReceipt(
                ports.memberIndex, arrivalMillisBySequence.remove(receipt.leaf().sequence()), ports.getMillis());
    }

    @Override
    public void handlePrunedReceipts(boolean includesRevocation) {}

    @Override
    public void handleSessionId(SessionId sessionId) {}

    @Override
    public void handleClose(ClientException reason) {
        throw reason;
    }

    private void scheduleStep() {
        if (!isStepScheduled) {
            isStepScheduled = true;
            ports.scheduleTask(COMMIT_MILLIS, this::runStep);
        }
    }

    private void runStep() {
        isStepScheduled = false;
        AdmissionLimit limit = channel.getAdmissionLimit();
        int inFlightLimit = channel.getStatistics().inFlightLimit();
        List<SessionChannel.Instruction> accepted = new ArrayList<>();
        while (!waitingArrivalMillis.isEmpty()) {
            Decision decision = limit.decideAdmission(nextSequence, computeWaitedMillis());
            if (decision == Decision.WAIT) {
                ports.scheduleTask(GatewayStateMachine.STEP_INTERVAL_MILLIS, this::scheduleStep);
                break;
            }
            long arrivalMillis = waitingArrivalMillis.remove();
            if (decision == Decision.REFUSE || arrivalMillisBySequence.size() >= inFlightLimit) {
                measurements.recordRefusal(ports.memberIndex);
            } else {
                arrivalMillisBySequence.put(nextSequence, arrivalMillis);
                accepted.add(new SessionChannel.Instruction(nextSequence++, ports.payload, ATTRIBUTES, false));
            }
        }
        if (!accepted.isEmpty()) {
            channel.sendInstructions(accepted);
        }
        channel.setWaitingInstructions(waitingArrivalMillis.size(), computeWaitedMillis(), COMMIT_MILLIS);
    }

    private long computeWaitedMillis() {
        return waitingArrivalMillis.isEmpty() ? 0 : ports.getMillis() - waitingArrivalMillis.element();
    }
}
