package org.nauset.consensus.fetch;

import java.util.Arrays;
import org.nauset.consensus.context.CoreContext;
import org.nauset.consensus.dag.AdmittedUnit;
import org.nauset.consensus.dag.UnitGraph;
import org.nauset.protocol.unit.UnitReference;

/**
 * Estimates how long a parent may be queued on this validator's link after its child has arrived. It is the longer of two
 * terms (journal/slow-links.md):
 *
 * <ul>
 *   <li>The delay that more than f creators' parents have had. Only admitted units and the creators' own copies
 *       count, so neither f liars nor a fetched backlog can raise it.
 *   <li>The rest of a drain period. It follows a stall and lasts as long, which a link of twice the load needs for the
 *       stall's envelopes. Waiting within it is no stall, so liars can at most double one.
 * </ul>
 */
final class QueueingDelay {
    /** Links share bandwidth equally, so the largest units take longer than those that set the estimate. */
    private static final int LARGEST_UNIT_FACTOR = 3;
    /** A child that waited less than this shows jitter, not a queue. */
    private static final long MIN_WAIT_MILLIS = 10;

    /** Longer than the rounds that a fork causes. A shorter pause leaves few envelopes. */
    private static final long MIN_STALL_MILLIS = 800;

    private static final long MAX_DELAY_MILLIS = 3000;
    private static final int SAMPLE_LIFETIME_ROUNDS = 8;

    private final CoreContext context;
    private final UnitGraph graph;
    /** By creator, the longest recent delay, and the quorum round in which it was measured. */
    private final long[] delaysMillis;

    private final long[] sampleRounds;

    private long measuredMillis;

    private long quorumRound;
    private long quorumMillis;
    private long drainedMillis;

    QueueingDelay(CoreContext context, UnitGraph graph) {
        this.context = context;
        this.graph = graph;
        delaysMillis = new long[context.getValidatorCount()];
        sampleRounds = new long[context.getValidatorCount()];
        quorumMillis = context.getNowMillis();
        drainedMillis = quorumMillis;
    }

    void recordAdmittedUnit(AdmittedUnit child) {
        recordQuorumRound();
        long receivedMillis = child.getArrival().receivedMillis();
        if (context.getNowMillis() < receivedMillis + MIN_WAIT_MILLIS) {
            return;
        }
        child.getHeader().strongParentCreators().stream().forEach(creator -> {
            AdmittedUnit parent = graph.findFirstUnit(child.getReference().round() - 1, creator);
            long sampleMillis = parent == null || parent.getArrival().sourcePeer() != creator
                    ? 0
                    : parent.getArrival().receivedMillis() - receivedMillis;
            recordSample(creator, sampleMillis);
        });
        updateMeasurement();
    }

    /** Call when a creator's own copy arrives after another. Otherwise fetching would hide the queue that makes it needless. */
    void recordOvertakenUnit(UnitReference reference) {
        AdmittedUnit unit = graph.findUnit(reference);
        if (unit != null) {
            recordSample(
                    reference.creator(),
                    context.getNowMillis() - unit.getArrival().receivedMillis());
        }
    }

    /** 0 unless this validator's link or consensus thread has a queue. */
    long getMeasuredMillis() {
        return measuredMillis;
    }

    /** True if the quorum round has not advanced for longer than any queue explains. */
    boolean isStalled() {
        return context.getNowMillis() >= quorumMillis + MAX_DELAY_MILLIS;
    }

    /** The delay of a message that is awaited from startMillis on. */
    long getDelayMillis(long startMillis) {
        return Math.max(Math.min(MAX_DELAY_MILLIS, LARGEST_UNIT_FACTOR * measuredMillis), drainedMillis - startMillis);
    }

    private void recordSample(int creator, long sampleMillis) {
        if (sampleMillis > getSampleMillis(creator)) {
            delaysMillis[creator] = sampleMillis;
            sampleRounds[creator] = graph.getQuorumRound();
        }
    }

    private void updateMeasurement() {
        long[] samples = new long[delaysMillis.length];
        Arrays.setAll(samples, this::getSampleMillis);
        Arrays.sort(samples);
        int faultBound = context.cluster().getCommittee().getFaultBound();
        measuredMillis = samples[samples.length - 1 - faultBound];
    }

    private void recordQuorumRound() {
        if (graph.getQuorumRound() > quorumRound) {
            // Blocks above the previous quorum round show that the cluster has not stalled.
            boolean isOvertaken = graph.getCertifiedHeight() > quorumRound;
            quorumRound = graph.getQuorumRound();
            long nowMillis = context.getNowMillis();
            long stallMillis = nowMillis - Math.max(quorumMillis, drainedMillis);
            if (stallMillis >= MIN_STALL_MILLIS && !isOvertaken) {
                drainedMillis = nowMillis + Math.min(MAX_DELAY_MILLIS, stallMillis);
            }
            quorumMillis = nowMillis;
            updateMeasurement();
        }
    }

    private long getSampleMillis(int creator) {
        return graph.getQuorumRound() < sampleRounds[creator] + SAMPLE_LIFETIME_ROUNDS ? delaysMillis[creator] : 0;
    }
}
