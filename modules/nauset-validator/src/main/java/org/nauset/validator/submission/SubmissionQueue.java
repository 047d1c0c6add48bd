package org.nauset.validator.submission;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.function.IntToDoubleFunction;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import org.nauset.consensus.port.Clock;
import org.nauset.consensus.port.EnvelopeOutcome;
import org.nauset.consensus.port.EnvelopeQueue;
import org.nauset.protocol.block.Entry;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.envelope.Envelope;
import org.nauset.protocol.genesis.Genesis;
import org.nauset.protocol.genesis.ProtocolParameters;
import org.nauset.protocol.unit.UnitPayload;
import org.nauset.protocol.unit.UnitPayloadBuilder;

/**
 * The envelopes that this validator has accepted and that are not final yet. Thread-safe and deterministic.
 *
 * <p>An envelope's cost is its share of the scarcest per-unit limit (bytes, signatures or instructions), scaled to
 * bytes. A {@link UnitBudget} bounds the cost of each unit, {@link MemberShares} divides it among members in their
 * arrival order, and an envelope is refused if it would wait for more than 1.5 s, or less under overload.
 */
public final class SubmissionQueue implements EnvelopeQueue {
    /** One or two rounds: by then a unit has taken envelopes from the queue. */
    public static final int RETRY_DELAY_MILLIS = 80;

    /** Bounds the memory. In full units: 3.6 s of the shortest rounds. */
    private static final long MAX_OUTSTANDING_UNIT_COUNT = 72;

    private static final long MAX_OUTSTANDING_COST = 128 << 20;

    /** Counted per entry beside its payload: its leaf, and its part of an envelope. */
    private static final int ENTRY_OVERHEAD_BYTES = 128;

    private record OwnUnit(List<Submission> submissions, UnitBudget.Sample sample) {}

    private final ProtocolParameters parameters;
    private final Clock clock;
    private final Runnable wakeUpCallback;
    private final LongConsumer latencyRecorder;
    private final int memberCount;
    private final int signatureCost;
    private final int instructionCost;
    private final long maxOutstandingCost;

    // The monitor of this object guards all state below. No callback runs under it.
    private final UnitBudget unitBudget;
    private final ClusterUsage usage;
    private final MemberShares shares;
    private final GatewayShares gatewayShares;
    private final BacklogDetector backlogs;
    private final PriorityQueue<Submission> queued = new PriorityQueue<>();
    private final IdentityHashMap<List<Envelope>, OwnUnit> inFlight = new IdentityHashMap<>();
    private final Map<Digest, Submission> submissionsByKey = new HashMap<>();
    private boolean wasUnitFull;
    private long outstandingCost;
    private long acceptedCount;
    private long duplicateCount;
    private long overloadedCount;
    private long requeuedCount;
    private long completedCount;
    private long skippedCount;

    /**
     * @param wakeUpCallback runs on the submitting thread when the queue becomes non-empty
     * @param latencyRecorder receives, on the consensus thread, each envelope's milliseconds from acceptance to its
     *     certified block
     */
    public SubmissionQueue(
            Genesis genesis, int validatorIndex, Clock clock, Runnable wakeUpCallback, LongConsumer latencyRecorder) {
        this.parameters = genesis.parameters();
        this.clock = clock;
        this.wakeUpCallback = wakeUpCallback;
        this.latencyRecorder = latencyRecorder;
        signatureCost = parameters.maxUnitBytes() / parameters.maxUnitEnvelopes();
        instructionCost = parameters.maxUnitBytes() / parameters.maxUnitInstructions();
        maxOutstandingCost = Math.min(MAX_OUTSTANDING_COST, MAX_OUTSTANDING_UNIT_COUNT * parameters.maxUnitBytes());
        unitBudget = new UnitBudget(parameters.maxUnitBytes(), clock.getMonotonicMillis());
        memberCount = genesis.getValidatorCount();
        usage = new ClusterUsage(memberCount, clock.getMonotonicMillis());
        shares = new MemberShares(memberCount, validatorIndex, usage);
        gatewayShares = new GatewayShares(memberCount);
        backlogs = new BacklogDetector(memberCount);
    }

    /**
     * Accepts or refuses an envelope that is within the genesis size limits.
     *
     * @param memberIndex the member whose share the envelope uses
     * @param signatureCheck runs on the calling thread, and only if the envelope is new and there is capacity
     */
    public AdmissionResult submitEnvelope(
            Envelope envelope, int memberIndex, Predicate<Envelope> signatureCheck, OutcomeListener listener) {
        Digest key = computeKey(envelope);
        int cost = computeCost(envelope);
        synchronized (this) {
            if (joinDuplicate(key, envelope, listener)) {
                return AdmissionResult.DUPLICATE;
            }
            if (!hasCapacity(envelope.getClientId(), memberIndex, cost)) {
                overloadedCount++;
                return AdmissionResult.OVERLOADED;
            }
        }
        // Capacity is not checked again, so the limit can be exceeded by one envelope per submitting thread.
        if (!signatureCheck.test(envelope)) {
            return AdmissionResult.BAD_SIGNATURE;
        }
        boolean wasEmpty;
        synchronized (this) {
            if (joinDuplicate(key, envelope, listener)) {
                return AdmissionResult.DUPLICATE;
            }
            wasEmpty = queued.isEmpty();
            addSubmission(key, envelope, memberIndex, cost).addListener(listener);
        }
        if (wasEmpty) {
            wakeUpCallback.run();
        }
        return AdmissionResult.ACCEPTED;
    }

    /** Records the entries of the newest certified block, from which the members' weights follow. */
    public void recordFinalEntries(List<Entry> entries) {
        long[] bytesByMember = new long[memberCount];
        for (Entry entry : entries) {
            bytesByMember[entry.memberIndex()] +=
                    ENTRY_OVERHEAD_BYTES + entry.payload().getLength();
        }
        synchronized (this) {
            usage.recordBlock(bytesByMember, clock.getMonotonicMillis());
            shares.updateWeights(usage);
        }
    }

    @Override
    public synchronized boolean isEmpty() {
        return queued.isEmpty();
    }

    @Override
    public synchronized List<Envelope> takeEnvelopes(long roundCount) {
        List<Submission> submissions = new ArrayList<>();
        List<Envelope> envelopes = new ArrayList<>();
        UnitPayloadBuilder unit = new UnitPayloadBuilder(parameters);
        long nowMillis = clock.getMonotonicMillis();
        unitBudget.startUnit(roundCount, usage.getMeanRate(), wasUnitFull, nowMillis);
        shares.startUnit();
        while (!queued.isEmpty() && unit.computeFillFraction() < unitBudget.getFraction()) {
            Submission next = queued.element();
            if (!unit.addEnvelope(next.envelope)) {
                break;
            }
            submissions.add(queued.remove());
            envelopes.add(next.envelope);
            shares.recordTaken(next);
            gatewayShares.recordTaken(next);
        }
        wasUnitFull = !queued.isEmpty();
        backlogs.recordUnit(memberIndex -> shares.getQueuedCost(memberIndex) > 0, nowMillis);
        if (!envelopes.isEmpty()) {
            inFlight.put(envelopes, new OwnUnit(submissions, unitBudget.recordCreation(nowMillis)));
        }
        return envelopes;
    }

    @Override
    public synchronized void requeueEnvelopes(List<Envelope> envelopes) {
        if (envelopes.isEmpty()) {
            return;
        }
        OwnUnit unit = removeInFlight(envelopes);
        unitBudget.removeSamplesThrough(unit.sample());
        unit.submissions().forEach(this::queueSubmission);
        requeuedCount += envelopes.size();
    }

    @Override
    public void completeEnvelopes(List<Envelope> envelopes, List<EnvelopeOutcome> outcomes) {
        if (envelopes.isEmpty()) {
            return;
        }
        long nowMillis = clock.getMonotonicMillis();
        List<Submission> submissions = releaseSubmissions(envelopes, outcomes, nowMillis);
        for (int index = 0; index < submissions.size(); index++) {
            Submission submission = submissions.get(index);
            latencyRecorder.accept(nowMillis - submission.acceptedMillis);
            for (OutcomeListener listener : submission.getListeners()) {
                listener.handleOutcome(submission.envelope, outcomes.get(index));
            }
        }
    }

    /** See {@link BacklogDetector}. */
    public boolean isBacklogged(int memberIndex) {
        return backlogs.isBacklogged(memberIndex);
    }

    public synchronized SubmissionStatistics getStatistics() {
        return new SubmissionStatistics(
                acceptedCount,
                duplicateCount,
                overloadedCount,
                requeuedCount,
                completedCount,
                skippedCount,
                queued.size(),
                (int) (acceptedCount - completedCount),
                outstandingCost,
                unitBudget.getCost());
    }

    /** See {@link MemberShares#computeFairTotal}. */
    synchronized double computeFairTotal(int memberIndex, double amount, IntToDoubleFunction demands) {
        return shares.computeFairTotal(memberIndex, amount, demands);
    }

    /** The first half of the signature, which differs between any two envelopes of a correct signer. */
    private static Digest computeKey(Envelope envelope) {
        Bytes encoded = envelope.getEncoded();
        return Digest.decode(encoded.slice(encoded.getLength() - Envelope.SIGNATURE_BYTES, Digest.SIZE_BYTES));
    }

    private int computeCost(Envelope envelope) {
        return Math.max(
                UnitPayload.getFramedBytes(envelope),
                Math.max(signatureCost, instructionCost * envelope.getPayloads().size()));
    }

    private boolean joinDuplicate(Digest key, Envelope envelope, OutcomeListener listener) {
        Submission original = submissionsByKey.get(key);
        if (original == null || !original.envelope.getEncoded().equals(envelope.getEncoded())) {
            return false;
        }
        original.addListener(listener);
        duplicateCount++;
        return true;
    }

    private boolean hasCapacity(Digest gatewayId, int memberIndex, int cost) {
        if (outstandingCost + cost > maxOutstandingCost) {
            return false;
        }
        // A busy gateway must not keep the other gateways of its member out, so those with few envelopes may exceed the
        // member's share. That delays only this member, and at most by as many full units again.
        double unitCount = unitBudget.computeQueueUnitCount();
        return shares.hasRoom(memberIndex, cost, unitBudget.getCost(), unitCount)
                || (gatewayShares.isBelowShare(gatewayId, memberIndex)
                        && shares.getQueuedCost(memberIndex) < 2 * unitCount * parameters.maxUnitBytes());
    }

    private Submission addSubmission(Digest key, Envelope envelope, int memberIndex, int cost) {
        Submission submission = new Submission(
                envelope,
                memberIndex,
                cost,
                clock.getMonotonicMillis(),
                shares.assignFinishTime(memberIndex, cost),
                acceptedCount++);
        queueSubmission(submission);
        submissionsByKey.putIfAbsent(key, submission);
        outstandingCost += cost;
        return submission;
    }

    private void queueSubmission(Submission submission) {
        queued.add(submission);
        shares.recordQueued(submission);
        gatewayShares.recordQueued(submission);
    }

    private synchronized List<Submission> releaseSubmissions(
            List<Envelope> envelopes, List<EnvelopeOutcome> outcomes, long nowMillis) {
        OwnUnit unit = removeInFlight(envelopes);
        for (Submission submission : unit.submissions()) {
            submissionsByKey.remove(computeKey(submission.envelope), submission);
            outstandingCost -= submission.cost;
        }
        for (EnvelopeOutcome outcome : outcomes) {
            if (outcome != EnvelopeOutcome.FINAL && outcome != EnvelopeOutcome.UNKNOWN) {
                skippedCount++;
            }
        }
        completedCount += envelopes.size();
        unitBudget.recordCompletion(unit.sample(), nowMillis);
        return unit.submissions();
    }

    private OwnUnit removeInFlight(List<Envelope> envelopes) {
        OwnUnit unit = inFlight.remove(envelopes);
        if (unit == null) {
            throw new IllegalStateException("list of envelopeCount=" + envelopes.size()
                    + " is not in flight; expected a list from takeEnvelopes, returned once");
        }
        return unit;
    }
}
