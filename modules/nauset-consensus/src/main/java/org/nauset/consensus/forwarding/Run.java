package org.nauset.consensus.forwarding;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.nauset.consensus.port.EnvelopeOutcome;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.envelope.Envelope;
import org.nauset.protocol.genesis.ProtocolParameters;
import org.nauset.protocol.unit.UnitPayload;

/** Consecutive envelopes of one gateway that travel under one signature. */
final class Run {
    /** Small against a proxy's allowance per round, and large against the cost of its signature. */
    private static final int MAX_BYTES = 8 << 10;

    /** Of each part, in the taken list. */
    final List<Integer> indexes = new ArrayList<>();

    /** The failed attempt that preceded this one, if any. */
    final FailedAttempts.@Nullable Attempt previousAttempt;

    /** The list by which the queue knows this run once it is forwarded. */
    final List<Envelope> parts = new ArrayList<>();

    /** Of the first parts, as far as they are settled. */
    final List<EnvelopeOutcome> outcomes = new ArrayList<>();

    private int sizeBytes;
    private int instructionCount;

    private Run(FailedAttempts.@Nullable Attempt previousAttempt) {
        this.previousAttempt = previousAttempt;
    }

    /** Returns the runs of those envelopes that may be forwarded, largest first. */
    static List<Run> collectRuns(
            List<Envelope> envelopes,
            Predicate<Envelope> isEligible,
            FailedAttempts attempts,
            ProtocolParameters parameters) {
        List<Run> runs = new ArrayList<>();
        Map<Digest, Run> newestRuns = new HashMap<>();
        for (int index = 0; index < envelopes.size(); index++) {
            Envelope envelope = envelopes.get(index);
            FailedAttempts.Attempt attempt = attempts.findAttempt(envelope);
            if (!isEligible.test(envelope) || (attempt != null && attempt.isLast())) {
                continue;
            }
            Run run = newestRuns.get(envelope.getClientId());
            if (run == null || !Objects.equals(run.previousAttempt, attempt) || !run.canExtend(envelope, parameters)) {
                run = new Run(attempt);
                runs.add(run);
                newestRuns.put(envelope.getClientId(), run);
            }
            run.addPart(index, envelope);
        }
        runs.sort(Comparator.comparingInt(Run::getSizeBytes).reversed());
        return runs;
    }

    int getSizeBytes() {
        return sizeBytes;
    }

    Bytes encodeFrame() {
        return Envelope.mergeEnvelopes(parts).getEncoded();
    }

    private boolean canExtend(Envelope envelope, ProtocolParameters parameters) {
        return sizeBytes + envelope.getContentBytes() <= Math.min(MAX_BYTES, parameters.maxEnvelopeBytes())
                && instructionCount + envelope.getPayloadCount() <= ProtocolParameters.MAX_ENVELOPE_INSTRUCTIONS
                && envelope.isContinuationOf(parts.getLast());
    }

    private void addPart(int index, Envelope envelope) {
        sizeBytes += parts.isEmpty() ? UnitPayload.getFramedBytes(envelope) : envelope.getContentBytes();
        instructionCount += envelope.getPayloadCount();
        parts.add(envelope);
        indexes.add(index);
    }
}
