package org.nauset.consensus.creation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.nauset.consensus.ledger.Ledger;
import org.nauset.consensus.message.SampleMessages;
import org.nauset.consensus.port.EnvelopeOutcome;
import org.nauset.consensus.port.ForwardingEnvelopeQueue;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.envelope.EntryKind;
import org.nauset.protocol.envelope.Envelope;
import org.nauset.protocol.unit.UnitReference;

final class OwnEnvelopesTest {
    private final List<Envelope> requeued = new ArrayList<>();
    private final List<EnvelopeOutcome> reportedOutcomes = new ArrayList<>();
    private final OwnEnvelopes ownEnvelopes = new OwnEnvelopes(
            new ForwardingEnvelopeQueue(null) {
                @Override
                public void requeueEnvelopes(List<Envelope> envelopes) {
                    requeued.addAll(envelopes);
                }

                @Override
                public void completeEnvelopes(List<Envelope> envelopes, List<EnvelopeOutcome> outcomes) {
                    reportedOutcomes.addAll(outcomes);
                }
            },
            new AncestorEnvelopes(4, null, new Ledger(SampleMessages.CLUSTER).getRegistry(), _ -> false));

    @Test
    void requeuesEarlierOpenUnitsBeforeAnOmittedOne() {
        for (long round = 1; round <= 4; round++) {
            addUnit(round);
        }

        ownEnvelopes.requeueUnit(new UnitReference(0, 3, Digest.ZERO));

        assertThat(requeued).map(Envelope::getFirstSequence).containsExactly(1L, 2L, 3L);
    }

    @Test
    void refusesEnvelopesOnlyWhileNoOwnUnitIsOrdered() {
        long limitRound = 1 + OwnEnvelopes.MAX_UNORDERED_ROUND_COUNT;
        for (long round : new long[] {1, limitRound - 1, limitRound}) {
            addUnit(round);
            ownEnvelopes.requeueBelow(round + 1);
        }
        assertThat(reportedOutcomes).containsExactly(EnvelopeOutcome.NOT_ORDERED);

        ownEnvelopes.completeUnit(new UnitReference(0, limitRound + 1, Digest.ZERO), List.of());
        addUnit(limitRound + 2);
        ownEnvelopes.requeueBelow(limitRound + 3);
        assertThat(requeued).map(Envelope::getFirstSequence).containsExactly(1L, limitRound - 1, limitRound + 2);
    }

    private void addUnit(long round) {
        Envelope envelope =
                Envelope.createUnsigned(EntryKind.INSTRUCTION, false, Digest.ZERO, round, List.of(Bytes.EMPTY));
        ownEnvelopes.addUnit(new UnitReference(0, round, Digest.ZERO), List.of(envelope), List.of(0));
    }
}
