package org.nauset.client.internal.routing;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.envelope.EntryKind;
import org.nauset.protocol.envelope.Envelope;

class OpenEnvelopesTest {
    @Test
    void deferredEnvelopesFollowNewOnes() {
        assertThat(listSendOrder(65_536)).containsExactly(3L, 4L, 5L, 0L, 1L, 2L);
    }

    @Test
    void deferredEnvelopeRegainsPriorityBeforeTheSequenceWindowIsFull() {
        assertThat(listSendOrder(6)).containsExactly(0L, 3L, 4L, 5L, 1L, 2L);
    }

    /** Sequence number s is signed at s ms, and those before 3 ms are deferred. */
    private static List<Long> listSendOrder(long sequenceWindow) {
        OpenEnvelopes envelopes = new OpenEnvelopes();
        for (long sequence = 0; sequence < 6; sequence++) {
            envelopes.addEnvelope(
                    Envelope.createUnsigned(EntryKind.INSTRUCTION, false, Digest.ZERO, sequence, List.of(Bytes.EMPTY)),
                    false,
                    sequence);
        }
        envelopes.deferBacklog(3, sequenceWindow);
        List<Long> sequences = new ArrayList<>();
        for (RoutedEnvelope next = envelopes.peekQueued(); next != null; next = envelopes.peekQueued()) {
            sequences.add(next.envelope.getFirstSequence());
            envelopes.removeQueued();
        }
        return sequences;
    }
}
