package org.nauset.consensus.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.nauset.consensus.port.EnvelopeOutcome;
import org.nauset.protocol.block.Entry;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.SampleValues;
import org.nauset.protocol.encoding.WireFormat;
import org.nauset.protocol.envelope.Attributes;
import org.nauset.protocol.envelope.EntryKind;
import org.nauset.protocol.envelope.Envelope;
import org.nauset.protocol.envelope.EnvelopeHeader;

class ExpiryTest {
    private final TestLedgerState state = new TestLedgerState();

    @Test
    void expiresOnlyAfterTheDeadlineAndReleasesOrderedSuccessors() {
        state.ledger.startBlock(1000);
        assertThat(executeOrdered(0, 999L, 1000L, 1001L)).isEqualTo(EnvelopeOutcome.FINAL);
        assertThat(state.entries).extracting(Entry::isExpiry).containsExactly(true, false, false);
        assertThat(state.entries).extracting(Entry::ordinal).containsExactly(0L, 1L, 2L);

        TestLedgerState follower = new TestLedgerState();
        state.entries.forEach(follower.ledger::applyEntries);
        assertThat(follower.encodeSnapshot()).isEqualTo(state.encodeSnapshot());
    }

    @Test
    void checksExpiryLast() {
        state.ledger.startBlock(1000);
        executeOrdered(0, 1000L);
        state.ledger.startBlock(2000);
        assertThat(executeOrdered(0, 1000L)).isEqualTo(EnvelopeOutcome.FINAL);
        assertThat(executeOrdered(2, 1000L)).isEqualTo(EnvelopeOutcome.OUT_OF_ORDER);
        assertThat(executeOrdered(TestLedgerState.WINDOW + 1, 1000L)).isEqualTo(EnvelopeOutcome.BEYOND_WINDOW);
        assertThat(state.entries).extracting(Entry::kind).containsExactly(EntryKind.INSTRUCTION);
    }

    private EnvelopeOutcome executeOrdered(long firstSequence, Long... deadlines) {
        return state.executeEnvelope(Envelope.createUnsigned(
                        new EnvelopeHeader(
                                WireFormat.NEWEST, EntryKind.INSTRUCTION, true, TestLedgerState.GATEWAY.computeId()),
                        firstSequence,
                        Collections.nCopies(deadlines.length, Bytes.EMPTY),
                        Stream.of(deadlines)
                                .map(Attributes.NONE::withDeadlineMillis)
                                .toList())
                .copyWithSignature(TestLedgerState.CLUSTER.getSigningContext(), SampleValues.GATEWAY_KEY));
    }
}
