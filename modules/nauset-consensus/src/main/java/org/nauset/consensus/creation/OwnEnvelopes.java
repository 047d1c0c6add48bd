package org.nauset.consensus.creation;

import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.nauset.consensus.block.BatchLimit;
import org.nauset.consensus.port.EnvelopeOutcome;
import org.nauset.consensus.port.EnvelopeQueue;
import org.nauset.protocol.envelope.Envelope;
import org.nauset.protocol.unit.UnitReference;

/** The envelopes in own units, from creation until they are in a certified block or can no longer be ordered. */
public final class OwnEnvelopes {
    /** @param envelopeIndexes for each submitted envelope, the index of the merged one that holds it */
    private record Content(List<Envelope> envelopes, List<Integer> envelopeIndexes) {}

    private final EnvelopeQueue queue;
    private final AncestorEnvelopes ancestors;
    private final NavigableMap<UnitReference, Content> contentByUnit = new TreeMap<>();
    /** How many envelopes at the head of the queue a block has omitted. */
    private int omittedEnvelopeCount;

    public OwnEnvelopes(EnvelopeQueue queue, AncestorEnvelopes ancestors) {
        this.ancestors = ancestors;
        this.queue = queue;
    }

    /**
     * Returns the envelopes of the next unit. Omitted ones wait until too few units are open for a block to omit them again.
     * Otherwise, while own units arrive in bursts, newer envelopes could use the whole {@link BatchLimit} of every block.
     */
    List<Envelope> takeEnvelopes(
            long round,
            List<UnitReference> strongParents,
            List<UnitReference> weakParents,
            UnitTime time,
            boolean isHolding) {
        ancestors.addParents(round, strongParents, weakParents, time);
        if (isHolding || (omittedEnvelopeCount > 0 && contentByUnit.size() >= BatchLimit.MAX_FULL_UNIT_COUNT)) {
            return List.of();
        }
        List<Envelope> envelopes = queue.takeEnvelopes(ancestors);
        omittedEnvelopeCount = Math.max(0, omittedEnvelopeCount - envelopes.size());
        return envelopes;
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

    /** The unit's block has omitted its envelopes, or may have. The ledger skips those that are already final. */
    public void requeueUnit(UnitReference unit) {
        Content content = contentByUnit.remove(unit);
        if (content != null) {
            // An earlier unit is still open if no later unit has linked it, or a snapshot has skipped its block.
            requeueBelow(unit.round());
            omittedEnvelopeCount += content.envelopes().size();
            queue.requeueEnvelopes(content.envelopes());
        }
    }

    /**
     * The units of a validator that is always gc_depth rounds late are never ordered, so envelopes that no block can make final
     * any longer get their outcome here.
     */
    public void requeueBelow(long floorRound) {
        while (!contentByUnit.isEmpty() && contentByUnit.firstKey().round() < floorRound) {
            List<Envelope> envelopes = contentByUnit.pollFirstEntry().getValue().envelopes();
            List<EnvelopeOutcome> outcomes = envelopes.stream()
                    .map(ancestors::findSettledOutcome)
                    .takeWhile(Objects::nonNull)
                    .toList();
            if (outcomes.size() == envelopes.size()) {
                queue.completeEnvelopes(envelopes, outcomes);
            } else {
                queue.requeueEnvelopes(envelopes);
            }
        }
    }

    /** No further unit of this DAG will be ordered. */
    public void endEpoch() {
        requeueBelow(Long.MAX_VALUE);
        ancestors.endEpoch();
    }
}
