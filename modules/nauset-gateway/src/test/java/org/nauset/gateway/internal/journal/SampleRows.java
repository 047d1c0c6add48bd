package org.nauset.gateway.internal.journal;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.util.List;
import java.util.stream.IntStream;
import org.nauset.client.receipt.ReceiptVerifier;
import org.nauset.gateway.internal.migration.EpochHistory;
import org.nauset.gateway.internal.port.HeldJournal;
import org.nauset.gateway.internal.port.JournalException;
import org.nauset.gateway.internal.port.JournalPort;
import org.nauset.gateway.internal.port.JournalState;
import org.nauset.gateway.internal.port.OutcomeRow;
import org.nauset.gateway.internal.port.PendingRow;
import org.nauset.gateway.internal.port.RequestSecret;
import org.nauset.protocol.block.EntryLeaf;
import org.nauset.protocol.block.Receipt;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.encoding.SampleValues;
import org.nauset.protocol.envelope.EntryKind;
import org.nauset.protocol.epoch.EpochChain;

/** Rows of one gateway. */
final class SampleRows {
    static final JournalContext CONTEXT = createContext(SampleValues.GATEWAY_ID, new byte[32]);
    static final JournalState STATE = new JournalState(50, 3, 40, null, null, null);

    private SampleRows() {}

    static JournalContext createContext(Digest gatewayId, byte[] secret) {
        return new JournalContext(
                SampleValues.CONTEXT.clusterId(),
                gatewayId,
                1,
                new RequestSecret(secret),
                new EpochHistory(
                        () -> EpochChain.create(SampleValues.GENESIS), new ReceiptVerifier(SampleValues.GENESIS)));
    }

    static PendingRow createPendingRow(int index, Bytes payload) {
        String key = "p" + index;
        return new PendingRow(
                        key,
                        CONTEXT.secret().computeRequestDigest(key, payload),
                        index,
                        payload,
                        index % 2 == 0 ? null : Instant.ofEpochMilli(index),
                        index % 3 == 0)
                .withMinOrdinal(STATE.nextOrdinal());
    }

    /** It was decided at the time index. */
    static OutcomeRow createOutcome(int index) {
        SampleValues samples = new SampleValues(index);
        EntryLeaf leaf = new EntryLeaf(
                index, EntryKind.INSTRUCTION, 0, SampleValues.GATEWAY_ID, index, index, samples.createDigest());
        return new OutcomeRow(
                CONTEXT.secret().computeRequestDigest("k" + index, Bytes.EMPTY),
                index,
                null,
                index % 5 == 0 ? null : new Receipt(leaf, Bytes.EMPTY, samples.createCheckpoint()),
                index % 2 == 0,
                index);
    }

    static List<OutcomeRow> createOutcomes(int firstIndex, int endIndex) {
        return IntStream.range(firstIndex, endIndex)
                .mapToObj(SampleRows::createOutcome)
                .toList();
    }

    static List<PendingRow> createPendingRows(int count) {
        return IntStream.range(0, count)
                .mapToObj(index -> createPendingRow(index, new SampleValues(index).createBytes(20)))
                .toList();
    }

    static List<OutcomeRow> findOutcomes(HeldJournal journal, List<OutcomeRow> rows) throws JournalException {
        return journal.findOutcomes(rows.stream().map(OutcomeRow::getKeyDigest).toList());
    }

    static HeldJournal fillJournal(JournalPort port, List<OutcomeRow> outcomes, List<PendingRow> pendingRows)
            throws JournalException {
        HeldJournal journal = port.tryTakeJournal(false);
        journal.putOutcomes(outcomes);
        journal.putPendingRows(pendingRows);
        journal.commitChanges(STATE);
        return journal;
    }

    static HeldJournal retakeJournal(JournalPort port) throws JournalException {
        port.releaseJournal();
        return port.tryTakeJournal(false);
    }

    /** No row has changed, and the counters vouch for no lost row. Throws like the journal's reads. */
    static void assertTruthful(HeldJournal journal, List<OutcomeRow> outcomes, List<PendingRow> pendingRows)
            throws JournalException {
        List<OutcomeRow> foundOutcomes = findOutcomes(journal, outcomes);
        assertThat(foundOutcomes).isSubsetOf(outcomes);
        assertThat(journal.readPendingRows()).isSubsetOf(pendingRows);
        JournalState emptyState = CONTEXT.createEmptyState();
        if (foundOutcomes.size() < outcomes.size()) {
            assertThat(journal.getState()).isEqualTo(emptyState);
        } else if (journal.readPendingRows().size() < pendingRows.size()) {
            assertThat(journal.getState()).isIn(emptyState, JournalState.createEmpty(STATE.nextOrdinal()));
        } else {
            assertThat(journal.getState()).isIn(emptyState, STATE);
        }
    }
}
