package org.nauset.consensus.creation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.nauset.consensus.ledger.Ledger;
import org.nauset.consensus.message.SampleMessages;
import org.nauset.consensus.port.ForwardingEnvelopeQueue;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.envelope.EntryKind;
import org.nauset.protocol.envelope.Envelope;
import org.nauset.protocol.unit.UnitReference;

final class OwnEnvelopesTest {
    @Test
    void requeuesEarlierOpenUnitsBeforeAnOmittedOne() {
        List<Envelope> requeued = new ArrayList<>();
        OwnEnvelopes ownEnvelopes = new OwnEnvelopes(
                new ForwardingEnvelopeQueue(null) {
                    @Override
                    public void requeueEnvelopes(List<Envelope> envelopes) {
                        requeued.addAll(envelopes);
                    }
                },
                new AncestorEnvelopes(4, null, new Ledger(SampleMessages.CLUSTER).getRegistry(), _ -> false));
        for (long round = 1; round <= 4; round++) {
            Envelope envelope =
                    Envelope.createUnsigned(EntryKind.INSTRUCTION, false, Digest.ZERO, round, List.of(Bytes.EMPTY));
            ownEnvelopes.addUnit(new UnitReference(0, round, Digest.ZERO), List.of(envelope), List.of(0));
        }

        ownEnvelopes.requeueUnit(new UnitReference(0, 3, Digest.ZERO));

        assertThat(requeued).map(Envelope::getFirstSequence).containsExactly(1L, 2L, 3L);
    }
}
