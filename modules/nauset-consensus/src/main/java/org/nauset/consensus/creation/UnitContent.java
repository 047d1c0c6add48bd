package org.nauset.consensus.creation;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.nauset.protocol.control.ControlRecord;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.envelope.Envelope;
import org.nauset.protocol.genesis.ProtocolParameters;
import org.nauset.protocol.unit.UnitPayloadBuilder;

/**
 * The envelopes or the control record of one own unit.
 *
 * @param envelopes the list that the queue has returned
 * @param frameIndexes for each of those envelopes, the index of the frame that holds it
 * @param frames the merged envelopes
 */
record UnitContent(
        List<Envelope> envelopes,
        List<Integer> frameIndexes,
        List<Bytes> frames,
        @Nullable ControlRecord record) {
    static final UnitContent EMPTY = new UnitContent(List.of(), List.of(), List.of(), null);

    static UnitContent createForRecord(ControlRecord record) {
        return new UnitContent(List.of(), List.of(), List.of(), record);
    }

    static UnitContent mergeEnvelopes(List<Envelope> envelopes, ProtocolParameters parameters) {
        UnitPayloadBuilder builder = new UnitPayloadBuilder(parameters);
        if (!envelopes.stream().allMatch(builder::addEnvelope)) {
            throw new IllegalStateException("envelopeCount=" + envelopes.size() + " exceeds the limits of one unit");
        }
        return new UnitContent(envelopes, builder.getEnvelopeIndexes(), builder.encodeFrames(), null);
    }

    boolean isEmpty() {
        return envelopes.isEmpty() && record == null;
    }

    int sumFrameBytes() {
        return frames.stream().mapToInt(Bytes::getLength).sum();
    }
}
