package org.nauset.consensus.creation;

import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.nauset.consensus.port.EnvelopeOutcome;
import org.nauset.consensus.port.EnvelopeQueue;
import org.nauset.protocol.envelope.Envelope;
import org.nauset.protocol.unit.UnitReference;

/** The envelopes in own units, from creation until they are in a certified block or can no longer be ordered. */
public final class OwnEnvelopes {
    /** @param envelopeIndexes for each submitted envelope, the index of the merged one that holds it */
    private record Content(List<Envelope> envelopes, List<Integer> envelopeIndexes) {}

    private final EnvelopeQueue queue;
    private final NavigableMap<UnitReference, Content> contentByUnit = new TreeMap<>();

    public OwnEnvelopes(EnvelopeQueue queue) {
        this.queue = queue;
    }

    void addUnit(UnitReference unit, List<Envelope> envelopes, List<Integer> envelopeIndexes) {
        if (!envelopes.isEmpty()) {
            contentByUnit.put(unit, new Content(envelopes, envelopeIndexes));
        }
    }

    /** Each part of a merged envelope gets the outcome of the whole. */
    public void completeUnit(UnitReference unit, List<EnvelopeOutcome> outcomes) {
        Content content = contentByUnit.remove(unit);
        if (content != null) {
            queue.completeEnvelopes(
                    content.envelopes(),
                    content.envelopeIndexes().stream()
                            .map(index -> index < outcomes.size() ? outcomes.get(index) : EnvelopeOutcome.UNKNOWN)
                            .toList());
        }
    }

    /** The unit's block has omitted its envelopes. */
    public void requeueUnit(UnitReference unit) {
        Content content = contentByUnit.remove(unit);
        if (content != null) {
            queue.requeueEnvelopes(content.envelopes());
        }
    }

    public void requeueBelow(long floorRound) {
        while (!contentByUnit.isEmpty() && contentByUnit.firstKey().round() < floorRound) {
            queue.requeueEnvelopes(contentByUnit.pollFirstEntry().getValue().envelopes());
        }
    }
}
