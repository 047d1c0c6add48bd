package org.nauset.consensus.forwarding;

import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.nauset.consensus.port.EnvelopeOutcome;
import org.nauset.consensus.port.EnvelopeQueue;
import org.nauset.protocol.envelope.Envelope;

/** One list from the {@link EnvelopeQueue}, divided between an own unit and proxies. */
final class TakenList {
    final List<Envelope> envelopes;

    /** By index in envelopes; null while unknown. */
    final @Nullable EnvelopeOutcome[] outcomes;

    /** Those that are neither final nor timed out. */
    final List<Batch> batches;

    /** The indexes of the envelopes with which the own unit begins. */
    final List<Integer> keptIndexes;

    /** The own unit's content, or null if it has none or has been returned. */
    @Nullable
    List<Envelope> unitEnvelopes;

    /** Of the own unit, once it is durable. */
    long round = Long.MAX_VALUE;

    /** When that own unit or a later one was certified or fell below the floor. */
    long certifiedHeight = Long.MAX_VALUE;

    long certifiedMillis;

    TakenList(List<Envelope> envelopes, List<Batch> batches, List<Integer> keptIndexes, List<Envelope> unitEnvelopes) {
        this.envelopes = envelopes;
        this.batches = batches;
        this.keptIndexes = keptIndexes;
        this.unitEnvelopes = unitEnvelopes.isEmpty() ? null : unitEnvelopes;
        outcomes = new EnvelopeOutcome[envelopes.size()];
    }

    boolean hasAllOutcomes() {
        return Arrays.stream(outcomes).allMatch(Objects::nonNull);
    }
}
