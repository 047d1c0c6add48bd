package org.nauset.simulator.model;

import com.google.common.collect.Maps;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import org.nauset.protocol.envelope.Envelope;
import org.nauset.protocol.grpc.ErrorCode;
import org.nauset.simulator.model.ModelScenario.Incident;

/** A validator's submission queue, which is fair among members, its units and its lies to gateways. */
final class ModelValidator {
    /** Processor milliseconds. */
    private static final double SIGNATURE_COST = 0.05;

    private static final double HANDSHAKE_COST = 1.5;
    private static final double HANDSHAKE_CORES = 0.5;

    /** The registration, and the TLS handshake with the first call. */
    private static final int HANDSHAKE_STEP_COUNT = 2;
    /** As in a validator, the limit falls by a quarter of a unit for each unit that leaves the member a backlog. */
    private static final int MAX_QUEUE_UNIT_COUNT = 8;

    private static final int MIN_QUEUE_UNIT_COUNT = 3;

    /** A merged run has at most this many envelopes. */
    private static final int MAX_RUN_LENGTH = 50;

    private static final int HOLD_ROUND_COUNT = 4;
    private static final int MERGED_BYTES = Integer.BYTES + ModelCluster.PAYLOAD_BYTES;

    record Copy(ModelConnection connection, Envelope envelope) {
        ModelGateway getGateway() {
            return connection.gateway;
        }
    }

    /** @param proofHandlers one per nonce; each gets the height of the unit's block */
    record Unit(List<Copy> copies, int signatureCount, List<LongConsumer> proofHandlers) {}

    /** One gateway's copies that leave the queue together. */
    private record Run(long startMillis, Queue<Copy> copies) {}

    private static final class MemberQueue {
        final Queue<Run> runs = new ArrayDeque<>();
        int copyCount;
        /** The consecutive units that left some of the copies waiting. */
        int missedUnitCount;
    }

    final int index;
    final Set<ModelConnection> connections = new LinkedHashSet<>();
    long votingMillis;
    /** The block that orders the newest unit. */
    int orderedHeight;

    private final ModelCluster cluster;
    private final int unitBytes;

    /** From 0 for the slowest host to 1 for the fastest. */
    private final double coldSpeed;

    private final List<MemberQueue> memberQueues;
    /** The queues that are not empty, in the order of their next turn. */
    private final Queue<MemberQueue> activeQueues = new ArrayDeque<>();

    /** Each gateway's newest run in a member's queue. It grows until a unit takes it. */
    private final Map<ModelGateway, Run> queuedRuns = new HashMap<>();
    /** The runs that wait for the merge delay, oldest first. */
    private final Map<ModelGateway, Run> delayedRuns = new LinkedHashMap<>();

    private final List<Runnable> frozenTasks = new ArrayList<>();
    private final List<LongConsumer> queuedNonces = new ArrayList<>();
    private int unitCountSinceNonces;
    private Incident behavior = Incident.NONE;
    private int queuedCount;
    private double clientWork;
    private double handshakeEndMillis;

    ModelValidator(ModelCluster cluster, int index) {
        this.cluster = cluster;
        this.index = index;
        coldSpeed = new SplittableRandom(cluster.scenario.seed() * 1000 + index).nextDouble();
        unitBytes = cluster.genesis.parameters().maxUnitBytes();
        memberQueues = Stream.generate(MemberQueue::new)
                .limit(cluster.scenario.validatorCount())
                .toList();
    }

    Incident getBehavior() {
        return behavior;
    }

    void setBehavior(Incident nextBehavior) {
        behavior = nextBehavior;
        if (behavior == Incident.KILL) {
            connections.forEach(ModelConnection::resetConnection);
            connections.clear();
            memberQueues.forEach(queue -> {
                queue.runs.clear();
                queue.copyCount = 0;
            });
            queuedRuns.clear();
            queuedNonces.clear();
            activeQueues.clear();
            queuedCount = 0;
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
        return behavior != Incident.KILL && behavior != Incident.FREEZE && cluster.getMillis() >= votingMillis;
    }

    boolean isCurrent() {
        return cluster.getMillisSinceRound() <= 5000;
    }

    boolean hasBacklog(int memberIndex) {
        return isHonest() && memberQueues.get(memberIndex).missedUnitCount > 2;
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

    void receiveCopy(Copy copy) {
        long sequence = copy.envelope().getFirstSequence();
        long timeoutMillis = Math.max(600, copy.getGateway().getLatencyMillis() * 3 / 2);
        long roundMillis = cluster.scenario.getRoundMillis(cluster.getMillis());
        timeoutMillis = Math.min(timeoutMillis, Math.max(1000, Math.min(2500, 12 * roundMillis)));
        switch (behavior) {
            case CENSOR -> {}
            case CENSOR_SOME -> {
                if (sequence % 10 != 0) {
                    admitCopy(copy);
                }
            }
            case FORGED_COPY -> copy.getGateway().forgedSequences.add(sequence);
            case SLOW_SERVICE -> copy.connection().delayInOrder(timeoutMillis - 8 * roundMillis, () -> admitCopy(copy));
            case FALSE_REFUSAL -> refuseCopy(copy);
            case SLOW_REFUSAL -> copy.connection().delayInOrder(timeoutMillis - 50, () -> refuseCopy(copy));
            default -> admitCopy(copy);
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

    /** Members take turns, each with one gateway's run. Consecutive copies of a gateway merge. */
    Unit createUnit() {
        // The intervals are those of NonceQueue.
        int nonceInterval = queuedCount == 0 && delayedRuns.isEmpty()
                ? 1
                : activeQueues.stream().anyMatch(queue -> queue.missedUnitCount > 0) ? 16 : 4;
        if (++unitCountSinceNonces >= nonceInterval && !queuedNonces.isEmpty()) {
            unitCountSinceNonces = 0;
            Unit unit = new Unit(List.of(), 0, List.copyOf(queuedNonces));
            queuedNonces.clear();
            return unit;
        }
        long maxStartMillis = cluster.getMillis() - cluster.scenario.getMergeDelayMillis(cluster.getMillis());
        List.copyOf(Maps.filterValues(delayedRuns, run -> run.startMillis() <= maxStartMillis)
                        .keySet())
                .forEach(this::releaseRun);
        List<Copy> copies = new ArrayList<>();
        Map<ModelGateway, Long> lastSequences = new HashMap<>();
        int signatureBudget = cluster.scenario.getSignatureBudget();
        int signatureCount = 0;
        while (!activeQueues.isEmpty()
                && signatureCount < signatureBudget
                && (copies.size() + 1) * MERGED_BYTES + (signatureCount + 1) * Envelope.OVERHEAD_BYTES <= unitBytes) {
            MemberQueue queue = activeQueues.element();
            Copy copy = queue.runs.element().copies().remove();
            boolean endsRun = queue.runs.element().copies().isEmpty();
            if (endsRun) {
                queue.runs.remove();
            }
            queuedCount--;
            if (--queue.copyCount == 0) {
                activeQueues.remove().missedUnitCount = 0;
            } else if (!hasPriority(copy)
                    && !queue.runs.element().copies().element().getGateway().equals(copy.getGateway())) {
                activeQueues.add(activeQueues.remove());
            }
            if (!isDuplicate(copy)) {
                long sequence = copy.envelope().getFirstSequence();
                Long previous = lastSequences.put(copy.getGateway(), sequence);
                signatureCount += previous != null && previous == sequence - 1 ? 0 : 1;
                copies.add(copy);
                if (!copy.envelope().isOrdered()) {
                    copy.getGateway().unitRounds.putIfAbsent(sequence, cluster.getRound());
                }
            }
        }
        activeQueues.forEach(queue -> queue.missedUnitCount++);
        return new Unit(copies, signatureCount, List.of());
    }

    private boolean isDuplicate(Copy copy) {
        long sequence = copy.envelope().getFirstSequence();
        return cluster.scenario.skipsDuplicates()
                && (copy.getGateway().isFinal(sequence)
                        || copy.getGateway().unitRounds.getOrDefault(sequence, Integer.MAX_VALUE) < cluster.getRound());
    }

    private void admitCopy(Copy copy) {
        MemberQueue queue = memberQueues.get(copy.getGateway().memberIndex);
        int queueLimit = Math.max(MIN_QUEUE_UNIT_COUNT, MAX_QUEUE_UNIT_COUNT - queue.missedUnitCount / 4)
                * unitBytes
                / MERGED_BYTES;
        if (!isCurrent()) {
            copy.connection().rejectEnvelope(copy.envelope(), ErrorCode.UNAVAILABLE);
        } else if (copy.getGateway().forgedSequences.remove(copy.envelope().getFirstSequence())) {
            cluster.scheduleTask(
                    (long) HOLD_ROUND_COUNT * cluster.scenario.getRoundMillis(cluster.getMillis()),
                    () -> admitCopy(copy));
        } else if (queuedCount >= queueLimit
                && queue.copyCount * (hasPriority(copy) ? 1 : activeQueues.size()) >= queueLimit) {
            refuseCopy(copy);
        } else if (!isDuplicate(copy)) {
            addClientWork(copy.connection().continuesRequest() ? 0 : SIGNATURE_COST);
            queueCopy(copy, queue);
        }
    }

    private void queueCopy(Copy copy, MemberQueue queue) {
        boolean isMerging = cluster.scenario.getMergeDelayMillis(cluster.getMillis()) > 0;
        Run run = queuedRuns.get(copy.getGateway());
        if (isMerging && run != null && !run.copies().isEmpty() && run.copies().size() < MAX_RUN_LENGTH) {
            run.copies().add(copy);
            queue.copyCount++;
            queuedCount++;
        } else {
            run = delayedRuns.computeIfAbsent(
                    copy.getGateway(), gateway -> new Run(cluster.getMillis(), new ArrayDeque<>()));
            run.copies().add(copy);
            if (run.copies().size() == MAX_RUN_LENGTH || !isMerging) {
                releaseRun(copy.getGateway());
            }
        }
    }

    private void releaseRun(ModelGateway gateway) {
        MemberQueue queue = memberQueues.get(gateway.memberIndex);
        if (queue.runs.isEmpty()) {
            activeQueues.add(queue);
        }
        Run run = delayedRuns.remove(gateway);
        queue.runs.add(run);
        queuedRuns.put(gateway, run);
        queue.copyCount += run.copies().size();
        queuedCount += run.copies().size();
    }

    /** Stands for the weights that favor a member with a low rate in the whole cluster. */
    private boolean hasPriority(Copy copy) {
        return cluster.scenario.isOverload() && cluster.scenario.isWithinShare(copy.getGateway().memberIndex);
    }

    private static void refuseCopy(Copy copy) {
        copy.connection().rejectEnvelope(copy.envelope(), ErrorCode.OVERLOADED);
    }
}
