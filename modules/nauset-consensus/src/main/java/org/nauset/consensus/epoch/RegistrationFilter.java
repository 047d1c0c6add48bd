package org.nauset.consensus.epoch;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.IdentityHashMap;
import java.util.List;
import org.nauset.consensus.ledger.ClientRegistry;
import org.nauset.consensus.ledger.Verdict;
import org.nauset.consensus.port.EnvelopeOutcome;
import org.nauset.consensus.port.EnvelopeQueue;
import org.nauset.consensus.port.ForwardingEnvelopeQueue;
import org.nauset.consensus.port.UnitAncestry;
import org.nauset.protocol.envelope.Envelope;
import org.nauset.protocol.genesis.Committee;
import org.nauset.protocol.genesis.Member;

/**
 * Keeps a registration out of own units if its member key has been replaced or removed since it was accepted. Peers would
 * take the unit's creator for a forger.
 */
final class RegistrationFilter extends ForwardingEnvelopeQueue {
    /** Far more than the queue holds. After this many ordered units, none of its envelopes predates the epoch. */
    private static final int CHECKED_UNIT_COUNT = 1024;

    /** @param invalidIndexes the indexes in taken that the unit omits */
    private record FilteredList(List<Envelope> taken, BitSet invalidIndexes) {}

    private final ClientRegistry registry;
    private final BitSet changedMembers = new BitSet();
    private final IdentityHashMap<List<Envelope>, FilteredList> filteredLists = new IdentityHashMap<>();
    private int remainingUnitCount;

    RegistrationFilter(EnvelopeQueue queue, ClientRegistry registry) {
        super(queue);
        this.registry = registry;
    }

    void changeCommittee(Committee previous, Committee next) {
        remainingUnitCount = CHECKED_UNIT_COUNT;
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
        if (changedMembers.isEmpty()) {
            return taken;
        }
        BitSet invalidIndexes = new BitSet();
        List<Envelope> valid = new ArrayList<>();
        for (int index = 0; index < taken.size(); index++) {
            if (isInvalid(taken.get(index))) {
                invalidIndexes.set(index);
            } else {
                valid.add(taken.get(index));
            }
        }
        if (invalidIndexes.isEmpty()) {
            return taken;
        }
        filteredLists.put(valid, new FilteredList(taken, invalidIndexes));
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
        filtered.invalidIndexes().stream().forEach(index -> allOutcomes.add(index, EnvelopeOutcome.BAD_SIGNATURE));
        super.completeEnvelopes(filtered.taken(), allOutcomes);
    }

    private boolean isInvalid(Envelope envelope) {
        return envelope.getKind().isRegistration()
                && changedMembers.get(envelope.decodeIdentity().memberIndex())
                && registry.verifyEnvelope(envelope) != Verdict.VALID;
    }
}
