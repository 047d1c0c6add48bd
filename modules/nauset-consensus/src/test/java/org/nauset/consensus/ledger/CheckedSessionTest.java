package org.nauset.consensus.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.nauset.consensus.crypto.ClusterContext;
import org.nauset.consensus.crypto.NativeSignatureSchemes;
import org.nauset.protocol.block.Entry;
import org.nauset.protocol.block.EntryList;
import org.nauset.protocol.encoding.ByteWriter;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.SampleValues;
import org.nauset.protocol.encoding.WireFormat;
import org.nauset.protocol.envelope.Attributes;
import org.nauset.protocol.envelope.CheckedSession;
import org.nauset.protocol.envelope.EntryKind;
import org.nauset.protocol.envelope.Envelope;
import org.nauset.protocol.envelope.EnvelopeHeader;
import org.nauset.protocol.envelope.SessionId;
import org.nauset.protocol.version.ProtocolRules;

class CheckedSessionTest {
    private static final SessionId SESSION = new SessionId(1, CheckedSession.createNonce(7));
    /** The ordinal after the session's start. */
    private static final long FIRST_ORDINAL = 1;

    private final TestLedgerState state = new TestLedgerState();

    @Test
    void unreadKeyUnderAnotherNumberBecomesAStaleEntryAtEveryReplica() {
        openSession(state.ledger, SESSION);
        executeKeys(state.ledger, EntryKind.INSTRUCTION, 0, FIRST_ORDINAL, 10, 11);

        for (TestLedgerState replica : state.createReplicas()) {
            assertThat(executeKeys(replica.ledger, EntryKind.INSTRUCTION, 1, FIRST_ORDINAL, 20, 21, 10, 22))
                    .extracting(Entry::isStale)
                    .containsExactly(false, true, false);
            assertThat(executeKeys(replica.ledger, EntryKind.CANCELLATION, 9, FIRST_ORDINAL, 11))
                    .singleElement()
                    .matches(Entry::isStale);
        }
    }

    @Test
    void keyThatRepeatsWithinOneEnvelopeBecomesAStaleEntry() {
        openSession(state.ledger, SESSION);

        assertThat(executeKeys(state.ledger, EntryKind.INSTRUCTION, 0, FIRST_ORDINAL, 10, 11, 10, 12))
                .extracting(Entry::isStale)
                .containsExactly(false, false, true, false);
    }

    @Test
    void keyMayBeReusedAfterItsEntryHasBeenRead() {
        openSession(state.ledger, SESSION);
        executeKeys(state.ledger, EntryKind.INSTRUCTION, 0, FIRST_ORDINAL, 10);

        assertThat(isStale(state.ledger, 2, FIRST_ORDINAL + 1, 10)).isFalse();
        assertThat(isStale(state.ledger, 3, FIRST_ORDINAL + 1, 10)).isTrue();
    }

    @Test
    void onlyTheLowestOpenNumberDropsTheKeysThatItsSignerHasRead() {
        openSession(state.ledger, SESSION);
        executeKeys(state.ledger, EntryKind.INSTRUCTION, 0, FIRST_ORDINAL, 10);
        executeKeys(state.ledger, EntryKind.INSTRUCTION, 2, FIRST_ORDINAL + 1, 12);
        assertThat(isStale(state.ledger, 1, FIRST_ORDINAL, 11)).isFalse();
        int sizeBytes = state.encodeSnapshot().getLength();

        executeKeys(state.ledger, EntryKind.INSTRUCTION, 3, FIRST_ORDINAL + 3, 13);

        assertThat(state.encodeSnapshot().getLength()).isEqualTo(sizeBytes - 2 * Long.BYTES);
        for (TestLedgerState replica : state.createReplicas()) {
            assertThat(isStale(replica.ledger, 5, FIRST_ORDINAL + 3, 15)).isFalse();
            assertThat(isStale(replica.ledger, 6, FIRST_ORDINAL + 2, 16)).isTrue();
            assertThat(isStale(replica.ledger, 7, FIRST_ORDINAL + 100, 17)).isTrue();
        }
    }

    @Test
    void signerThatNeverReadsKeepsAtMostTwoPeriodsOfKeys() {
        openSession(state.ledger, SESSION);
        int emptyBytes = state.encodeSnapshot().getLength();
        // The first period ends within an envelope.
        long sequence = 0;
        while (state.ledger.getNextPosition() < 2 * UnreadKeys.PERIOD_LENGTH - 256) {
            long[] keys = LongStream.range(sequence + 1, sequence + 51).toArray();
            assertThat(executeKeys(state.ledger, EntryKind.INSTRUCTION, sequence, FIRST_ORDINAL, keys))
                    .noneMatch(Entry::isStale);
            sequence += keys.length;
            state.entries.clear();
        }
        TestLedgerState restored = new TestLedgerState();
        restored.readSnapshot(state.encodeSnapshot());

        List<Entry> entries = executeKeys(
                state.ledger,
                EntryKind.INSTRUCTION,
                sequence,
                FIRST_ORDINAL,
                LongStream.range(-50, 0).toArray());
        for (int offset = 50; offset < 350; offset += 50) {
            executeKeys(
                    state.ledger,
                    EntryKind.INSTRUCTION,
                    sequence + offset,
                    FIRST_ORDINAL,
                    LongStream.range(-offset - 50, -offset).toArray());
        }
        state.entries.forEach(restored.ledger::applyEntries);

        assertThat(entries).noneMatch(Entry::isStale);
        assertThat(state.entries.getLast().isStale()).isTrue();
        assertThat(state.encodeSnapshot().getLength() - emptyBytes)
                .isEqualTo(Long.BYTES * (state.ledger.getNextPosition() - UnreadKeys.PERIOD_LENGTH));
        assertThat(restored.encodeSnapshot().equals(state.encodeSnapshot())).isTrue();
    }

    @Test
    void sessionIsCheckedOnlyOnRequestAndFromProtocolVersion5() {
        Ledger earlier = new Ledger(new ClusterContext(
                TestLedgerState.CLUSTER.getClusterGenesis().withProtocolVersion(ProtocolRules.SESSION_VERSION),
                new NativeSignatureSchemes()));
        openSession(earlier, SESSION);
        openSession(state.ledger, new SessionId(1, 7));

        for (Ledger ledger : List.of(earlier, state.ledger)) {
            assertThat(isStale(ledger, 0, FIRST_ORDINAL, 10)).isFalse();
            assertThat(isStale(ledger, 1, FIRST_ORDINAL, 10)).isFalse();
        }
        assertThat(TestLedgerState.encodeSnapshot(earlier).getLength())
                .isEqualTo(state.encodeSnapshot().getLength());
    }

    private void openSession(Ledger ledger, SessionId sessionId) {
        executeEnvelope(ledger, Envelope.createOpenSession(SampleValues.GATEWAY_ID, SessionId.NONE, sessionId.nonce()));
    }

    private boolean isStale(Ledger ledger, long sequence, long readOrdinal, long key) {
        return executeKeys(ledger, EntryKind.INSTRUCTION, sequence, readOrdinal, key)
                .getFirst()
                .isStale();
    }

    private List<Entry> executeKeys(Ledger ledger, EntryKind kind, long firstSequence, long readOrdinal, long... keys) {
        SessionId sessionId =
                ledger.getRegistry().findClient(SampleValues.GATEWAY_ID).getSessionId();
        List<Attributes> attributes = LongStream.of(keys)
                .mapToObj(key -> new ByteWriter()
                        .writeInt(0)
                        .writeLong(key)
                        .writeLong(0)
                        .writeLong(0)
                        .writeInt((int) readOrdinal)
                        .toBytes())
                .map(Attributes.NONE::withRequestDigest)
                .toList();
        EnvelopeHeader header =
                new EnvelopeHeader(WireFormat.V4, kind, /* isOrdered= */ false, SampleValues.GATEWAY_ID, sessionId);
        return executeEnvelope(
                ledger,
                Envelope.createUnsigned(
                        header, firstSequence, Collections.nCopies(keys.length, Bytes.EMPTY), attributes));
    }

    private List<Entry> executeEnvelope(Ledger ledger, Envelope envelope) {
        List<Entry> entries = new ArrayList<>();
        ledger.executeEnvelope(envelope, Verdict.VALID, (_, run) -> entries.addAll(new EntryList(List.of(run))));
        state.entries.addAll(entries);
        return entries;
    }
}
