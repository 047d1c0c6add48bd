package org.nauset.simulator.model;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import org.nauset.protocol.envelope.Envelope;
import org.nauset.protocol.grpc.ErrorCode;
import org.nauset.protocol.unit.UnitPayloadBuilder;
import org.nauset.simulator.model.ModelScenario.Incident;
import org.nauset.validator.submission.AdmissionResult;
import org.nauset.validator.submission.SubmissionQueue;

/** A validator around the production admission code: its handshakes, its units and its lies to gateways. */
final class ModelValidator {
    /** Processor milliseconds. */
    private static final double SIGNATURE_COST = 0.05;

    private static final double HANDSHAKE_COST = 1.5;
    private static final double HANDSHAKE_CORES = 0.5;

    /** The registration, and the TLS handshake with the first call. */
    private static final int HANDSHAKE_STEP_COUNT = 2;

    /**
     * @param queue the one that envelopes came from
     * @param proofHandlers one per nonce; each gets the height of the unit's block
     */
    record Unit(
            SubmissionQueue queue, List<Envelope> envelopes, int signatureCount, List<LongConsumer> proofHandlers) {}

    final int index;
    final Set<ModelConnection> connections = new LinkedHashSet<>();
    long votingMillis;

    /** The round of the newest unit. */
    int newestRound;

    /** The block that orders the newest unit. */
    int orderedHeight;

    private final ModelCluster cluster;

    /** From 0 for the slowest host to 1 for the fastest. */
    private final double coldSpeed;

    private final List<Runnable> frozenTasks = new ArrayList<>();
    private final List<LongConsumer> queuedNonces = new ArrayList<>();
    private int unitCountSinceNonces;
    private Incident behavior = Incident.NONE;
    private ModelAdmission admission;
    private boolean hasBacklog;
    private double clientWork;
    private double handshakeEndMillis;

    ModelValidator(ModelCluster cluster, int index) {
        this.cluster = cluster;
        this.index = index;
        coldSpeed = new SplittableRandom(cluster.scenario.seed() * 1000 + index).nextDouble();
        admission = new ModelAdmission(cluster, index);
    }

    ModelAdmission getAdmission() {
        return admission;
    }

    Incident getBehavior() {
        return behavior;
    }

    void setBehavior(Incident nextBehavior) {
        behavior = nextBehavior;
        if (behavior == Incident.KILL) {
            connections.forEach(ModelConnection::resetConnection);
            connections.clear();
            queuedNonces.clear();
            admission = new ModelAdmission(cluster, index);
        } else if (behavior == Incident.NONE) {
            frozenTasks.forEach(Runnable::run);
            frozenTasks.clear();
            connections.forEach(ModelConnection::sendReceipts);
        }
    }

    boolean isHonest() {
        return behavior == Incident.NONE;
    }

    boolean isVoting() {
        return behavior != Incident.KILL
                && behavior != Incident.FREEZE
                && behavior != Incident.SILENT_CENSOR
                && cluster.getMillis() >= votingMillis;
    }

    BitSet reportActiveValidators() {
        BitSet active = cluster.findActiveValidators();
        if (behavior == Incident.SILENT_CENSOR) {
            active.set(0, cluster.genesis.getFaultBound());
        } else if (behavior == Incident.CENSOR_WITH_FALSE_REPORTS) {
            active.clear(cluster.genesis.getQuorumSize(), cluster.validators.size());
        }
        return active;
    }

    boolean isCurrent() {
        return cluster.getMillisSinceRound() <= 5000;
    }

    void addClientWork(double costMillis) {
        clientWork += costMillis * cluster.scenario.scale();
    }

    double takeClientWork() {
        double work = clientWork;
        clientWork = 0;
        return work;
    }

    void runWhenAwake(Runnable task) {
        if (behavior == Incident.FREEZE) {
            frozenTasks.add(task);
        } else {
            task.run();
        }
    }

    void acceptConnection(ModelConnection connection, Runnable handshakeHandler) {
        if (behavior == Incident.KILL) {
            connection.resetConnection();
            return;
        }
        connections.add(connection);
        runWhenAwake(() -> {
            cluster.measurements.handshakeCount++;
            runHandshakeSteps(HANDSHAKE_STEP_COUNT, handshakeHandler);
        });
    }

    /** How long each message to a gateway waits in a cold validator. The slowest hosts lag by over a second. */
    long getResponseDelayMillis() {
        return (long)
                (cluster.scenario.getColdFraction(cluster.getMillis()) * (20 + 1500 * Math.pow(1 - coldSpeed, 8)));
    }

    /** Each step queues behind those of all other handshakes. A cold validator finishes 25 to 150 per second. */
    private void runHandshakeSteps(int stepCount, Runnable handshakeHandler) {
        if (stepCount == 0) {
            addClientWork(HANDSHAKE_COST);
            handshakeHandler.run();
            return;
        }
        double handshakeMillis = Math.max(
                HANDSHAKE_COST / HANDSHAKE_CORES,
                cluster.scenario.getColdFraction(cluster.getMillis()) * 1000 / (25 + 125 * coldSpeed));
        handshakeEndMillis = Math.max(handshakeEndMillis, (double) cluster.getMillis())
                + handshakeMillis * cluster.scenario.scale() / HANDSHAKE_STEP_COUNT;
        cluster.scheduleTask(
                (long) handshakeEndMillis - cluster.getMillis(),
                () -> runHandshakeSteps(stepCount - 1, handshakeHandler));
    }

    void receiveCopy(ModelConnection connection, Envelope envelope) {
        long sequence = envelope.getFirstSequence();
        long timeoutMillis = Math.max(600, connection.gateway.getLatencyMillis() * 3 / 2);
        long roundMillis = cluster.scenario.getRoundMillis(cluster.getMillis());
        timeoutMillis = Math.min(timeoutMillis, Math.max(1000, Math.min(2500, 12 * roundMillis)));
        switch (behavior) {
            case CENSOR, SILENT_CENSOR, CENSOR_WITH_FALSE_REPORTS -> {}
            case CENSOR_SOME -> {
                if (sequence % 10 != 0) {
                    admitCopy(connection, envelope);
                }
            }
            case FORGED_COPY -> connection.gateway.forgedSequences.add(sequence);
            case SLOW_SERVICE ->
                connection.delayInOrder(timeoutMillis - 8 * roundMillis, () -> admitCopy(connection, envelope));
            case FALSE_REFUSAL -> connection.rejectEnvelope(envelope, ErrorCode.OVERLOADED);
            case SLOW_REFUSAL ->
                connection.delayInOrder(
                        timeoutMillis - 50, () -> connection.rejectEnvelope(envelope, ErrorCode.OVERLOADED));
            default -> admitCopy(connection, envelope);
        }
    }

    /** Every liar that would delay an envelope or a receipt withholds the proof. */
    void receiveNonce(LongConsumer proofHandler, Consumer<ErrorCode> errorHandler) {
        if (behavior == Incident.FALSE_REFUSAL || behavior == Incident.FALSE_RECEIPTS || !isCurrent()) {
            errorHandler.accept(ErrorCode.UNAVAILABLE);
        } else if (isHonest()) {
            queuedNonces.add(height -> runWhenAwake(() -> proofHandler.accept(height)));
        }
    }

    /** @param instructionCount of all units of the previous round */
    Unit createUnit(long instructionCount) {
        newestRound = cluster.getRound();
        SubmissionQueue queue = admission.queue;
        admission.startUnit(instructionCount);
        // The intervals are those of NonceQueue.
        int nonceInterval = queue.isEmpty() ? 1 : hasBacklog ? 16 : 4;
        if (++unitCountSinceNonces >= nonceInterval && !queuedNonces.isEmpty()) {
            unitCountSinceNonces = 0;
            Unit unit = new Unit(queue, List.of(), 0, List.copyOf(queuedNonces));
            queuedNonces.clear();
            return unit;
        }
        List<Envelope> envelopes = queue.takeEnvelopes(admission);
        hasBacklog = !envelopes.isEmpty() && !queue.isEmpty();
        UnitPayloadBuilder payload = new UnitPayloadBuilder(cluster.genesis.parameters());
        for (Envelope envelope : envelopes) {
            payload.addEnvelope(envelope);
            if (!envelope.isOrdered()) {
                cluster.getGateway(envelope)
                        .unitRounds
                        .putIfAbsent(
                                envelope.getFirstSequence(),
                                cluster.getRound()
                                        + cluster.scenario.variation().rounds().stagingCount());
            }
        }
        return new Unit(queue, envelopes, payload.getEnvelopeCount(), List.of());
    }

    private void admitCopy(ModelConnection connection, Envelope envelope) {
        if (!isCurrent()) {
            connection.rejectEnvelope(envelope, ErrorCode.UNAVAILABLE);
        } else if (!admission.isFinal(envelope)) {
            cluster.measurements.recordAdmission(cluster.getMillis());
            Predicate<Envelope> signatureCheck = _ -> {
                addClientWork(connection.continuesRequest() ? 0 : SIGNATURE_COST);
                return true;
            };
            if (admission.queue.submitEnvelope(envelope, connection.gateway.memberIndex, signatureCheck, connection)
                    == AdmissionResult.OVERLOADED) {
                connection.rejectEnvelope(envelope, ErrorCode.OVERLOADED);
            }
        }
    }
}
