package org.nauset.protocol.unit;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.envelope.Envelope;
import org.nauset.protocol.genesis.ProtocolParameters;

/**
 * Fills one unit within the genesis limits. An envelope that continues its gateway's latest one in the unit is merged
 * with it, so every other validator receives, stores and checks one signature for the whole run.
 */
public final class UnitPayloadBuilder {
    private static final class Run {
        final List<Envelope> parts = new ArrayList<>();
        int contentBytes;
        int payloadCount;
    }

    private final ProtocolParameters parameters;
    private final List<Run> runs = new ArrayList<>();
    private final Map<Digest, Integer> latestRunIndexes = new HashMap<>();
    private final List<Integer> runIndexes = new ArrayList<>();
    private boolean isClockSpaceReserved;
    private int unitBytes;
    private int instructionCount;

    public UnitPayloadBuilder(ProtocolParameters parameters) {
        this.parameters = parameters;
    }

    /** Keeps space for a clock frame. The first envelope may use it, because a unit may hold only one. */
    public void reserveClockSpace() {
        isClockSpaceReserved = true;
    }

    /** Returns false, with no change, if envelope does not fit. */
    public boolean addEnvelope(Envelope envelope) {
        int payloadCount = envelope.getPayloads().size();
        int contentBytes = envelope.getContentBytes();
        Integer latestIndex = latestRunIndexes.get(envelope.getClientId());
        int runIndex = latestIndex != null && canExtend(runs.get(latestIndex), envelope) ? latestIndex : runs.size();
        int addedBytes = runIndex < runs.size() ? contentBytes : UnitPayload.getFramedBytes(envelope);
        boolean displacesClock = isClockSpaceReserved
                && !runs.isEmpty()
                && !ClockFrames.hasSpaceForClock(
                        Math.max(runs.size(), runIndex + 1), unitBytes + addedBytes, parameters);
        if (displacesClock
                || runIndex >= parameters.maxUnitEnvelopes()
                || unitBytes + addedBytes > parameters.maxUnitBytes()
                || instructionCount + payloadCount > parameters.maxUnitInstructions()) {
            return false;
        }
        if (runIndex == runs.size()) {
            runs.add(new Run());
            latestRunIndexes.put(envelope.getClientId(), runIndex);
        }
        Run run = runs.get(runIndex);
        run.parts.add(envelope);
        run.contentBytes += contentBytes;
        run.payloadCount += payloadCount;
        runIndexes.add(runIndex);
        unitBytes += addedBytes;
        instructionCount += payloadCount;
        return true;
    }

    /** After merging, so also the number of signatures. */
    public int getEnvelopeCount() {
        return runs.size();
    }

    /** The frames of the merged envelopes. */
    public List<Bytes> encodeFrames() {
        return runs.stream()
                .map(run -> Envelope.mergeEnvelopes(run.parts).getEncoded())
                .toList();
    }

    /** For each added envelope, the index of the payload's envelope that holds it. */
    public List<Integer> getEnvelopeIndexes() {
        return runIndexes;
    }

    private boolean canExtend(Run run, Envelope envelope) {
        return run.payloadCount + envelope.getPayloads().size() <= ProtocolParameters.MAX_ENVELOPE_INSTRUCTIONS
                && run.contentBytes + envelope.getEncoded().getLength() <= parameters.maxEnvelopeBytes()
                && envelope.isContinuationOf(run.parts.get(run.parts.size() - 1));
    }
}
