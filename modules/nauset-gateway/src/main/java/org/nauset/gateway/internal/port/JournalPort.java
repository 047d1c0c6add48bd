package org.nauset.gateway.internal.port;

import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * One instance's access to the journal, which at most one instance holds. Calls may block, and connect if necessary. For one
 * thread. After a JournalException from the port or its journal, the caller calls {@link #releaseJournal}.
 */
public interface JournalPort {
    /**
     * Starts a new generation, in which no earlier holder can commit. It creates, converts and checks the journal as necessary.
     *
     * @param isForced whether to replace a holder that is responsive
     * @return null while another instance holds the journal
     * @throws IllegalStateException if the journal has another owner, another secret ID or a newer format
     */
    @Nullable
    HeldJournal tryTakeJournal(boolean isForced) throws JournalException;

    /** The holder's last {@link HeldJournal#publishHeight}. Empty without a holder, and before its first call. Writes nothing. */
    OptionalLong readHolderHeight() throws JournalException;

    /** Discards uncommitted changes, and releases the lock and the connection, if there are any. */
    void releaseJournal();
}
