package org.nauset.gateway.internal.port;

import java.util.List;
import org.nauset.protocol.encoding.Bytes;

/**
 * The journal while this instance holds it. Changes form one transaction until {@link #commitChanges}, and reads see them. A
 * read returns exactly what was written, the absence of a row included, or else throws. An empty list causes no I/O.
 */
public interface HeldJournal {
    /** The state of the last commit. */
    JournalState getState();

    /** In sequence order. */
    List<PendingRow> readPendingRows() throws JournalException;

    /** The outcomes that exist for the distinct keyDigests, in any order. */
    List<OutcomeRow> findOutcomes(List<Bytes> keyDigests) throws JournalException;

    /** Adds each row, or replaces the one with its key digest. The key digests are distinct. */
    void putPendingRows(List<PendingRow> rows) throws JournalException;

    void removePendingRows(List<Bytes> keyDigests) throws JournalException;

    /** Adds each row, or replaces the one with its key digest. The key digests are distinct, but sequence numbers may repeat. */
    void putOutcomes(List<OutcomeRow> rows) throws JournalException;

    /** Removes about maxCount of the outcomes that were decided before endMillis, also those of earlier formats. */
    void removeExpiredOutcomes(long endMillis, int maxCount) throws JournalException;

    EarlierRecords getEarlierRecords();

    /**
     * Makes the changes and state durable. It always checks that the journal is as this instance left it, but writes nothing if
     * nothing has changed.
     */
    void commitChanges(JournalState state) throws JournalException;

    /** Shows the standbys verifiedHeight. It follows every commit, so an unchanged value must be cheap. */
    void publishHeight(long verifiedHeight) throws JournalException;
}
