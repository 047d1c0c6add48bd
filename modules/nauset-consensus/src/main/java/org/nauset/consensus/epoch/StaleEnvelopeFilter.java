package org.nauset.consensus.epoch;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.nauset.consensus.ledger.ClientRegistry;
import org.nauset.consensus.ledger.Verdict;
import org.nauset.consensus.port.EnvelopeOutcome;
import org.nauset.consensus.port.EnvelopeQueue;
import org.nauset.consensus.port.ForwardingEnvelopeQueue;
import org.nauset.consensus.port.UnitAncestry;
import org.nauset.protocol.encoding.WireFormat;
import org.nauset.protocol.envelope.Envelope;
import org.nauset.protocol.genesis.Committee;
import org.nauset.protocol.genesis.Member;

/**
 * Keeps envelopes out of own units that a later epoch has invalidated since they were accepted. If a member key has been
 * replaced or removed, peers would take the unit's creator for a forger. If the format has changed, a block would give the envelope
 * no outcome.
 */
final class StaleEnvelopeFilter extends ForwardingEnvelopeQueue {
    /** Far more than the queue holds. After this many ordered units, none of its envelopes predates the epoch. */
    private static final int CHECKED_UNIT_COUNT = 1024;

    /** @param omittedOutcomes by index in taken, the outcomes of the envelopes that the unit omits */
    private record FilteredList(List<Envelope> taken, SortedMap<Integer, EnvelopeOutcome> omittedOutcomes) {}

    private final ClientRegistry registry;
    private final BitSet changedMembers = new BitSet();
    private final IdentityHashMap<List<Envelope>, FilteredList> filteredLists = new IdentityHashMap<>();
    private int remainingUnitCount;
    /** Null until the committee changes. */
    private @Nullable WireFormat format;

    StaleEnvelopeFilter(EnvelopeQueue queue, ClientRegistry registry) {
        super(queue);
        this.registry = registry;
    }

    void changeCommittee(Committee previous, Committee next) {
        remainingUnitCount = CHECKED_UNIT_COUNT;
        format = next.getWireFormat();
        for (Member member : previous.members()) {
            Member successor = next.findMember(member.memberIndex());
            if (successor == null || !successor.memberPublicKey().equals(member.memberPublicKey())) {
                changedMembers.set(member.memberIndex());
            }
        }
    }

    @Override
    public List<Envelope> takeEnvelopes(UnitAncestry ancestry) {
        List<Envelope> taken = super.takeEnvelopes(ancestry);
        if (format == null) {
            return taken;
        }
        SortedMap<Integer, EnvelopeOutcome> omittedOutcomes = new TreeMap<>();
        List<Envelope> valid = new ArrayList<>();
        for (int index = 0; index < taken.size(); index++) {
            EnvelopeOutcome outcome = findInvalidOutcome(taken.get(index));
            if (outcome != null) {
                omittedOutcomes.put(index, outcome);
            } else {
                valid.add(taken.get(index));
            }
        }
        if (omittedOutcomes.isEmpty()) {
            return taken;
        }
        filteredLists.put(valid, new FilteredList(taken, omittedOutcomes));
        if (valid.isEmpty()) {
            completeEnvelopes(valid, List.of());
        }
        return valid;
    }

    @Override
    public void requeueEnvelopes(List<Envelope> envelopes) {
        FilteredList filtered = filteredLists.remove(envelopes);
        super.requeueEnvelopes(filtered == null ? envelopes : filtered.taken());
    }

    @Override
    public void completeEnvelopes(List<Envelope> envelopes, List<EnvelopeOutcome> outcomes) {
        if (remainingUnitCount > 0 && --remainingUnitCount == 0) {
            changedMembers.clear();
        }
        FilteredList filtered = filteredLists.remove(envelopes);
        if (filtered == null) {
            super.completeEnvelopes(envelopes, outcomes);
            return;
        }
        List<EnvelopeOutcome> allOutcomes = new ArrayList<>(outcomes);
        filtered.omittedOutcomes().forEach(allOutcomes::add);
        super.completeEnvelopes(filtered.taken(), allOutcomes);
    }

    private @Nullable EnvelopeOutcome findInvalidOutcome(Envelope envelope) {
        if (envelope.getFormat() != format) {
            return EnvelopeOutcome.MALFORMED;
        }
        boolean hasObsoleteKey = envelope.getKind().isSignedByMember()
                && changedMembers.get(envelope.decodeSigningMember())
                && registry.verifyEnvelope(envelope) != Verdict.VALID;
        return hasObsoleteKey ? EnvelopeOutcome.BAD_SIGNATURE : null;
    }
}
