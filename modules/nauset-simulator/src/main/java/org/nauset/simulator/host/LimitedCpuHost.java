package org.nauset.simulator.host;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.nauset.consensus.message.ForkProofMessage;
import org.nauset.consensus.message.PeerMessage;
import org.nauset.consensus.message.PipelinedHeader;
import org.nauset.consensus.message.PipelinedPayload;
import org.nauset.consensus.message.StagedPayload;
import org.nauset.consensus.message.StagedUnit;
import org.nauset.consensus.message.UnitMessage;
import org.nauset.consensus.port.ForwardingPeerNetwork;
import org.nauset.consensus.port.PeerNetwork;
import org.nauset.consensus.port.TaskRunner;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.Digest;

/**
 * Queues work at the thread pools of a four-core validator, whose busy threads share coreCount cores equally. The
 * consensus thread handles each input at once, but its next step and its messages wait until the cost has elapsed.
 */
public final class LimitedCpuHost implements Host {
    /** One flush to one peer, with both ends' share of the virtual network. */
    private static final long WRITE_MICROS = 340;

    private static final long BYTES_PER_MICROSECOND = 200;

    /** As in a validator, further messages of the live lane wait for the next step. */
    private static final int MAX_LIVE_MESSAGES_PER_STEP = 256;

    private record Job(LongSupplier costMicros, Runnable completion) {}

    /** Runs the jobs of one sequence in order. Sequences take turns. */
    private final class Pool {
        private final String countName;
        private final Deque<Deque<Job>> readySequences = new ArrayDeque<>();
        private int idleThreadCount;

        Pool(String name, int threadCount) {
            countName = name + "_us";
            idleThreadCount = threadCount;
        }

        void addJob(Deque<Job> sequence, LongSupplier costMicros, Runnable completion) {
            sequence.add(new Job(costMicros, completion));
            if (sequence.size() == 1) {
                readySequences.add(sequence);
                startJob();
            }
        }

        private void startJob() {
            if (idleThreadCount == 0 || readySequences.isEmpty()) {
                return;
            }
            Deque<Job> sequence = readySequences.remove();
            idleThreadCount--;
            busyThreadCount++;
            long costMicros = Math.round(sequence.element().costMicros().getAsLong() * meter.getCostFactor(ownIndex));
            meter.addCount(ownIndex, countName, costMicros);
            scheduler.scheduleAction(Math.round(costMicros * Math.max(1, busyThreadCount / coreCount)), () -> {
                idleThreadCount++;
                busyThreadCount--;
                Job job = sequence.remove();
                if (!sequence.isEmpty()) {
                    readySequences.add(sequence);
                }
                job.completion().run();
                startJob();
            });
        }
    }

    private final Scheduler scheduler;
    private final CostMeter meter;
    private final double coreCount;
    private final Pool consensusPool = new Pool("consensus", 1);
    private final Pool peerPool = new Pool("peer", 3);
    private final Pool verificationPool = new Pool("verification", 3);
    private final Map<TaskRunner.Priority, Pool> workerPools = Map.of(
            TaskRunner.Priority.CRITICAL,
            new Pool("critical", 2),
            TaskRunner.Priority.VERIFICATION,
            verificationPool,
            TaskRunner.Priority.FORWARDED_VERIFICATION,
            verificationPool,
            TaskRunner.Priority.BACKGROUND,
            new Pool("background", 2),
            TaskRunner.Priority.SIGNING,
            new Pool("signing", 1));
    private final Deque<Job> consensusJobs = new ArrayDeque<>();
    private final Map<Integer, Deque<Job>> readsByPeer = new HashMap<>();
    private final Map<Integer, Deque<Job>> bulkReadsByPeer = new HashMap<>();
    private final Map<Integer, Deque<Job>> writesByPeer = new HashMap<>();
    private final BitSet mutedPeers = new BitSet();
    private final int ownIndex;
    private final int[] peerIndexes;
    private Map<Integer, List<Job>> unflushedFrames = new TreeMap<>();
    private final Map<Integer, List<Job>> unwrittenFrames = new HashMap<>();
    private final Deque<Runnable> liveDeliveries = new ArrayDeque<>();
    private int deliveredCount;
    private long inputMicros;
    private int busyThreadCount;

    public LimitedCpuHost(Scheduler scheduler, CostMeter meter, double coreCount, int ownIndex, int validatorCount) {
        this.scheduler = scheduler;
        this.meter = meter;
        this.coreCount = coreCount;
        this.ownIndex = ownIndex;
        peerIndexes = IntStream.range(0, validatorCount)
                .filter(peer -> peer != ownIndex)
                .toArray();
    }

    @Override
    public void scheduleStep(Runnable step) {
        consensusPool.addJob(consensusJobs, this::takeInputMicros, () -> {
            runInput(step);
            Map<Integer, List<Job>> frames = unflushedFrames;
            unflushedFrames = new TreeMap<>();
            consensusPool.addJob(consensusJobs, this::takeInputMicros, () -> frames.forEach(this::writeFrames));
            deliveredCount = 0;
            if (!liveDeliveries.isEmpty()) {
                scheduler.scheduleAction(0, this::deliverMessages);
            }
        });
    }

    @Override
    public <T> void runTask(TaskRunner.Priority priority, Supplier<T> task, Consumer<T> onResult) {
        List<T> result = new ArrayList<>();
        scheduler.scheduleAction(
                0,
                () -> Objects.requireNonNull(workerPools.get(priority))
                        .addJob(
                                new ArrayDeque<>(),
                                () -> meter.measureMicros(() -> result.add(task.get())),
                                () -> onResult.accept(result.getFirst())));
    }

    @Override
    public void runInput(Runnable input) {
        long costMicros = meter.measureMicros(input);
        inputMicros += costMicros;
    }

    @Override
    public void receiveMessage(int peerIndex, PeerMessage message, Runnable delivery) {
        long costMicros = switch (message) {
            case UnitMessage unit ->
                CostMeter.ED25519_MICROS
                        + (unit.unit().payload().getLength()
                                        + (long) Digest.SIZE_BYTES
                                                * unit.strongParentDigests().size())
                                / BYTES_PER_MICROSECOND;
            case PipelinedPayload pipelined -> pipelined.payload().getLength() / BYTES_PER_MICROSECOND;
            case StagedPayload staged -> staged.payload().getLength() / BYTES_PER_MICROSECOND;
            case PipelinedHeader _, StagedUnit _ -> CostMeter.ED25519_MICROS;
            case ForkProofMessage _ -> 2 * CostMeter.ED25519_MICROS;
            default -> 0;
        };
        peerPool.addJob(
                (message.getType().isBulk() ? bulkReadsByPeer : readsByPeer)
                        .computeIfAbsent(peerIndex, _ -> new ArrayDeque<>()),
                () -> mutedPeers.get(peerIndex) ? 0 : costMicros,
                message.getType().isBulk()
                        ? delivery
                        : () -> {
                            liveDeliveries.add(delivery);
                            deliverMessages();
                        });
    }

    @Override
    public PeerNetwork decorateNetwork(PeerNetwork simulatedNetwork) {
        return new ForwardingPeerNetwork(simulatedNetwork) {
            @Override
            public void sendEncoded(int peerIndex, PeerMessage message, Bytes encoded) {
                if (getSendCapacityBytes(peerIndex) > 0) {
                    meter.addCount(ownIndex, message.getType().name(), 1);
                    unflushedFrames
                            .computeIfAbsent(peerIndex, _ -> new ArrayList<>())
                            .add(new Job(
                                    () -> encoded.getLength() / BYTES_PER_MICROSECOND,
                                    () -> network.sendEncoded(peerIndex, message, encoded)));
                }
            }

            @Override
            public void broadcast(PeerMessage message) {
                Bytes encoded = message.encode();
                Arrays.stream(peerIndexes).forEach(peer -> sendEncoded(peer, message, encoded));
            }

            @Override
            public void mutePeer(int peerIndex, ForkProofMessage proof) {
                mutedPeers.set(peerIndex);
                super.mutePeer(peerIndex, proof);
            }
        };
    }

    private void deliverMessages() {
        for (; deliveredCount < MAX_LIVE_MESSAGES_PER_STEP && !liveDeliveries.isEmpty(); deliveredCount++) {
            liveDeliveries.remove().run();
        }
    }

    private long takeInputMicros() {
        long takenMicros = inputMicros;
        inputMicros = 0;
        return takenMicros;
    }

    /** Frames join a write that has not started. */
    private void writeFrames(int peerIndex, List<Job> newFrames) {
        List<Job> frames = unwrittenFrames.computeIfAbsent(peerIndex, _ -> new ArrayList<>());
        frames.addAll(newFrames);
        if (frames.size() > newFrames.size()) {
            return;
        }
        meter.addCount(ownIndex, "writes", 1);
        peerPool.addJob(
                writesByPeer.computeIfAbsent(peerIndex, _ -> new ArrayDeque<>()),
                () -> {
                    unwrittenFrames.remove(peerIndex);
                    return WRITE_MICROS
                            + frames.stream()
                                    .mapToLong(frame -> frame.costMicros().getAsLong())
                                    .sum();
                },
                () -> frames.forEach(frame -> frame.completion().run()));
    }
}
