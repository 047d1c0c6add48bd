package org.nauset.gateway.internal.journal;

import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import org.nauset.gateway.internal.port.HeldJournal;
import org.nauset.gateway.internal.port.JournalException;
import org.nauset.gateway.internal.port.JournalPort;
import org.nauset.gateway.internal.store.MemoryDatabase;
import org.nauset.gateway.internal.store.RowStore;

/** One instance's access to a journal in memory, with the checks and repairs of a journal in a database. For simulations. */
public final class MemoryJournalPort implements JournalPort {
    private final MemoryDatabase database;
    private final JournalLoader loader;
    private @Nullable RowStore store;

    public MemoryJournalPort(MemoryDatabase database, JournalContext context) {
        this.database = database;
        loader = new JournalLoader(context);
    }

    @Override
    public @Nullable HeldJournal tryTakeJournal(boolean isForced) throws JournalException {
        if (database.getHolder() != null
                && !(isForced && database.getHolderHeight().isPresent())) {
            return null;
        }
        store = database.startGeneration();
        HeldJournal journal = loader.loadJournal(store, database.getHeader(), null);
        journal.commitChanges(journal.getState());
        return journal;
    }

    @Override
    public OptionalLong readHolderHeight() {
        return database.getHolderHeight();
    }

    @Override
    public void releaseJournal() {
        if (store != null && store.equals(database.getHolder())) {
            database.endConnection();
        }
        store = null;
    }
}
