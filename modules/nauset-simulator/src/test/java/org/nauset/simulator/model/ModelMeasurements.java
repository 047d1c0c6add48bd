package org.nauset.simulator.model;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** The latencies of a run, and its message counts from the incident's onset. */
final class ModelMeasurements {
    private static final int BUCKET_MILLIS = 10;
    private static final int BUCKET_COUNT = 3000;

    /**
     * Other percentages are of the final instructions.
     *
     * @param windowP99Millis of the worst 10 s of submission time
     * @param memberP99Millis of the worst member within its share, from the onset
     * @param refusedCount of members within their share
     * @param duplicatePercent the copies beyond an instruction's first that no validator rejected
     * @param homePercent the gateways that end the run at their own validator
     * @param minWindowRate the receipts per second in the worst 10 s after the onset, at scale 1
     * @param ignoringPercent of the receipts of members above their share, those of members without credit
     * @param creditWindowP99Millis like windowP99Millis, of the members that observe credit
     * @param memberWindowP99Millis of the worst member, in the 10 s of submission time from the onset
     * @param peakAdmissionPercent the envelopes that validators admitted in the worst 2 s, in percent of the rate before the onset
     * @param peakUnitPercent the same for the envelopes in units
     */
    record Summary(
            long windowP99Millis,
            long settledP99Millis,
            long memberP99Millis,
            long refusedCount,
            long unfinishedCount,
            long duplicatePercent,
            long rejectionPercent,
            long receiptPercent,
            long requestPercent,
            long taskPercent,
            double handshakesPerGateway,
            long homePercent,
            long minWindowRate,
            long ignoringPercent,
            long creditWindowP99Millis,
            long memberWindowP99Millis,
            long peakAdmissionPercent,
            long peakUnitPercent) {}

    long openCount;
    long copyCount;
    long rejectionCount;
    long streamedReceiptCount;
    long requestCount;
    long handshakeCount;
    long taskCount;
    private final ModelScenario scenario;
    private final int[][] latenciesBySecond = new int[ModelScenario.END_MILLIS / 1000][BUCKET_COUNT];
    private final int[][] creditLatenciesBySecond = new int[ModelScenario.END_MILLIS / 1000][BUCKET_COUNT];
    private final int[][] latenciesByMember;
    private final int[][] onsetLatenciesByMember;
    private final int[] admissionsBySecond = new int[ModelScenario.END_MILLIS / 1000];
    private final int[] unitEnvelopesBySecond = new int[ModelScenario.END_MILLIS / 1000];
    private final int[] receiptsBySecond = new int[ModelScenario.END_MILLIS / 1000];
    private long finalCount;
    private long refusedCount;
    private long heavyReceiptCount;
    private long ignoringReceiptCount;

    ModelMeasurements(ModelScenario scenario) {
        this.scenario = scenario;
        latenciesByMember = new int[scenario.validatorCount()][BUCKET_COUNT];
        onsetLatenciesByMember = new int[scenario.validatorCount()][BUCKET_COUNT];
    }

    void resetCounts() {
        copyCount = openCount;
        rejectionCount = 0;
        streamedReceiptCount = 0;
        requestCount = 0;
        handshakeCount = 0;
        taskCount = 0;
        finalCount = 0;
    }

    void recordAdmission(long nowMillis) {
        addCount(admissionsBySecond, 1, nowMillis);
    }

    void recordUnit(int envelopeCount, long nowMillis) {
        addCount(unitEnvelopesBySecond, envelopeCount, nowMillis);
    }

    void recordRefusal(int memberIndex) {
        openCount--;
        refusedCount += scenario.isWithinShare(memberIndex) ? 1 : 0;
    }

    void recordReceipt(int memberIndex, long submissionMillis, long nowMillis) {
        openCount--;
        finalCount++;
        int bucket = (int) Math.min((nowMillis - submissionMillis) / BUCKET_MILLIS, BUCKET_COUNT - 1);
        latenciesBySecond[(int) (submissionMillis / 1000)][bucket]++;
        if (scenario.usesCredit(memberIndex)) {
            creditLatenciesBySecond[(int) (submissionMillis / 1000)][bucket]++;
        }
        if (submissionMillis >= ModelScenario.ONSET_MILLIS && scenario.isWithinShare(memberIndex)) {
            latenciesByMember[memberIndex][bucket]++;
            if (submissionMillis < ModelScenario.ONSET_MILLIS + 10_000) {
                onsetLatenciesByMember[memberIndex][bucket]++;
            }
        }
        if (nowMillis < ModelScenario.END_MILLIS) {
            receiptsBySecond[(int) (nowMillis / 1000)]++;
            if (nowMillis >= scenario.getSettledMillis() && !scenario.isWithinShare(memberIndex)) {
                heavyReceiptCount++;
                ignoringReceiptCount += scenario.usesCredit(memberIndex) ? 0 : 1;
            }
        }
    }

    Summary createSummary(List<ModelGateway> gateways) {
        int onsetSecond = ModelScenario.ONSET_MILLIS / 1000;
        return new Summary(
                computeWorstP99(latenciesBySecond, onsetSecond - 10, 10),
                computeWorstP99(latenciesBySecond, scenario.getSettledMillis() / 1000, 10),
                computeWorstP99(latenciesByMember, 0, 1),
                refusedCount,
                openCount,
                computePercent(copyCount - rejectionCount - finalCount),
                computePercent(rejectionCount),
                computePercent(streamedReceiptCount),
                computePercent(requestCount),
                computePercent(taskCount),
                Math.round(10.0 * handshakeCount / gateways.size()) / 10.0,
                100 * gateways.stream().filter(ModelGateway::isAtHome).count() / gateways.size(),
                IntStream.rangeClosed(onsetSecond + 1, receiptsBySecond.length - 10)
                                .mapToLong(second -> Arrays.stream(receiptsBySecond, second, second + 10)
                                        .sum())
                                .min()
                                .orElseThrow()
                        * scenario.scale()
                        / 10,
                100 * ignoringReceiptCount / Math.max(1, heavyReceiptCount),
                computeWorstP99(creditLatenciesBySecond, onsetSecond - 10, 10),
                computeWorstP99(onsetLatenciesByMember, 0, 1),
                computePeakPercent(admissionsBySecond),
                computePeakPercent(unitEnvelopesBySecond));
    }

    private static void addCount(int[] countsBySecond, int count, long nowMillis) {
        if (nowMillis < ModelScenario.END_MILLIS) {
            countsBySecond[(int) (nowMillis / 1000)] += count;
        }
    }

    private static long computePeakPercent(int[] countsBySecond) {
        int onsetSecond = ModelScenario.ONSET_MILLIS / 1000;
        long peakCount = IntStream.range(onsetSecond, countsBySecond.length - 1)
                .map(second -> countsBySecond[second] + countsBySecond[second + 1])
                .max()
                .orElseThrow();
        return 100 * peakCount / Math.max(1, countsBySecond[onsetSecond - 2] + countsBySecond[onsetSecond - 1]);
    }

    private long computePercent(long count) {
        return Math.round(100.0 * count / finalCount);
    }

    /** The highest p99 among all runs of windowLength consecutive histograms from firstIndex on. */
    private static long computeWorstP99(int[][] histograms, int firstIndex, int windowLength) {
        long worstMillis = 0;
        for (int index = firstIndex; index + windowLength <= histograms.length; index++) {
            int[][] window = Arrays.copyOfRange(histograms, index, index + windowLength);
            long remainingCount = (long) Math.ceil(
                    0.99 * Arrays.stream(window).flatMapToInt(IntStream::of).sum());
            int bucket = 0;
            for (; remainingCount > 0; bucket++) {
                for (int[] histogram : window) {
                    remainingCount -= histogram[bucket];
                }
            }
            worstMillis = Math.max(worstMillis, (long) bucket * BUCKET_MILLIS);
        }
        return worstMillis;
    }
}
