package org.nauset.validator.submission;

import com.google.common.collect.HashBasedTable;
import com.google.common.collect.Table;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.HdrHistogram.Histogram;
import org.nauset.consensus.port.ClusterLoad;
import org.nauset.consensus.port.EnvelopeOutcome;
import org.nauset.protocol.block.Entry;
import org.nauset.protocol.envelope.Envelope;
import org.nauset.protocol.genesis.DealtCluster;
import org.nauset.protocol.genesis.Genesis;

/**
 * A queueing model of a cluster around real submission queues: a round lasts as long as the network or the processing
 * of its envelopes takes, and a unit is final a fixed number of rounds after its creation. Nothing is retried, so every
 * refusal by a validator counts.
 */
final class ClusterModel {
    static final int VALIDATOR_COUNT = 16;

    private static final Genesis GENESIS =
            DealtCluster.dealLocalCluster(VALIDATOR_COUNT, 1, new Random(1)).genesis();

    private static final int GATEWAYS_PER_MEMBER = 9000 / VALIDATOR_COUNT;

    /** Envelopes of one member that arrive at one validator. */
    record Flow(int memberIndex, int validatorIndex, double ratePerSecond) {}

    /** @param refusedCounts by member */
    record Result(double finalizedPerSecond, long p99Millis, List<Long> refusedCounts) {}

    private final int finalityRoundCount;
    private final FakeAncestry ancestry = new FakeAncestry();
    private final ManualClock clock = new ManualClock();
    private final TestEnvelopes envelopes = new TestEnvelopes();
    private final Random random = new Random(3);
    private final Histogram latencies = new Histogram(3);
    private final List<SubmissionQueue> queues;
    private final boolean hasChains;
    private final Table<Flow, Integer, Envelope> newestEnvelopes = HashBasedTable.create();
    private final Deque<List<List<Envelope>>> unitsByRound = new ArrayDeque<>();
    private final int capacityPerSecond;
    private long[] refusedCounts = new long[VALIDATOR_COUNT];

    /** Envelopes never merge. */
    ClusterModel(int capacityPerSecond, int finalityRoundCount) {
        this(/* hasChains= */ false, capacityPerSecond, finalityRoundCount);
    }

    /** @param hasChains whether a flow consists of gateways with Zipf rates, whose envelopes continue one another */
    ClusterModel(boolean hasChains, int capacityPerSecond, int finalityRoundCount) {
        queues = IntStream.range(0, VALIDATOR_COUNT)
                .mapToObj(index -> new SubmissionQueue(GENESIS, index, clock, () -> {}, latencies::recordValue))
                .toList();
        this.hasChains = hasChains;
        this.finalityRoundCount = finalityRoundCount;
        this.capacityPerSecond = capacityPerSecond;
    }

    /** Starts with stallMillis in which no round ends. */
    Result runLoad(List<Flow> flows, int networkRoundMillis, int stallMillis, int durationSeconds) {
        latencies.reset();
        refusedCounts = new long[VALIDATOR_COUNT];
        long startMillis = clock.getMonotonicMillis();
        submitArrivals(flows, stallMillis);
        while (clock.getMonotonicMillis() - startMillis < 1000L * durationSeconds) {
            unitsByRound.add(
                    queues.stream().map(queue -> queue.takeEnvelopes(ancestry)).toList());
            long envelopeCount =
                    unitsByRound.getLast().stream().mapToInt(List::size).sum();
            long networkMillis = Math.round(networkRoundMillis * random.nextDouble(0.7, 1.3));
            submitArrivals(flows, Math.max(networkMillis, 1000 * envelopeCount / capacityPerSecond));

            queues.forEach(queue -> queue.recordVerificationWork(1_000_000_000 * envelopeCount / capacityPerSecond));
            queues.forEach(queue -> queue.updateLoad(new ClusterLoad(envelopeCount, envelopeCount, 0, 0)));
            if (unitsByRound.size() == finalityRoundCount) {
                List<List<Envelope>> units = unitsByRound.remove();
                List<Entry> entries = units.stream()
                        .flatMap(List::stream)
                        .map(TestEnvelopes::createEntry)
                        .toList();
                for (int index = 0; index < VALIDATOR_COUNT; index++) {
                    queues.get(index).recordFinalEntries(entries);
                    queues.get(index)
                            .completeEnvelopes(
                                    units.get(index),
                                    Collections.nCopies(units.get(index).size(), EnvelopeOutcome.FINAL));
                }
            }
        }
        double elapsedSeconds = (clock.getMonotonicMillis() - startMillis) / 1000.0;
        return new Result(
                latencies.getTotalCount() / elapsedSeconds,
                latencies.getValueAtPercentile(99),
                LongStream.of(refusedCounts).boxed().toList());
    }

    private void submitArrivals(List<Flow> flows, long durationMillis) {
        for (long step = 0; step < durationMillis; step++) {
            clock.advanceTime(1);
            for (Flow flow : flows) {
                int arrivalCount = (int) (flow.ratePerSecond() / 1000 + random.nextDouble());
                submitEnvelopes(flow, arrivalCount);
            }
        }
    }

    /** A member has two flows. */
    private Envelope continueChain(Flow flow) {
        int gatewayIndex = (int) Math.pow(GATEWAYS_PER_MEMBER / 2.0, random.nextDouble());
        Envelope previous = newestEnvelopes.get(flow, gatewayIndex);
        Envelope envelope = previous == null
                ? envelopes.createEnvelope(flow.memberIndex(), gatewayIndex, 0, 1, 0)
                : envelopes.createContinuation(previous);
        newestEnvelopes.put(flow, gatewayIndex, envelope);
        return envelope;
    }

    private void submitEnvelopes(Flow flow, int envelopeCount) {
        for (int index = 0; index < envelopeCount; index++) {
            Envelope envelope = hasChains ? continueChain(flow) : envelopes.createEnvelope(flow.memberIndex(), 0, 1, 0);
            if (queues.get(flow.validatorIndex()).submitEnvelope(envelope, flow.memberIndex(), _ -> true, (_, _) -> {})
                    != AdmissionResult.ACCEPTED) {
                refusedCounts[flow.memberIndex()]++;
            }
        }
    }
}
