package org.nauset.gateway.internal.journal;

import static org.assertj.core.api.Assertions.assertThat;
import static org.nauset.gateway.internal.journal.SampleRows.CONTEXT;
import static org.nauset.gateway.internal.journal.SampleRows.STATE;
import static org.nauset.gateway.internal.journal.SampleRows.assertTruthful;
import static org.nauset.gateway.internal.journal.SampleRows.createOutcomes;
import static org.nauset.gateway.internal.journal.SampleRows.createPendingRows;
import static org.nauset.gateway.internal.journal.SampleRows.fillJournal;
import static org.nauset.gateway.internal.journal.SampleRows.retakeJournal;

import com.google.common.reflect.Reflection;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.nauset.gateway.internal.port.HeldJournal;
import org.nauset.gateway.internal.port.JournalException;
import org.nauset.gateway.internal.port.JournalPort;
import org.nauset.gateway.internal.port.JournalState;
import org.nauset.gateway.internal.port.OutcomeRow;
import org.nauset.gateway.internal.port.PendingRow;
import org.nauset.gateway.internal.store.IntegrityChecker;
import org.nauset.gateway.internal.store.MemoryDatabase;
import org.nauset.gateway.internal.store.RowStore;

class CheckedJournalTest {
    /** A known issue: the sums that prove a key's absence are not stored. */
    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void takingAnIntactJournalDoesNotScanItsOutcomes() throws JournalException {
        List<String> calledMethods = new ArrayList<>();
        RowStore store = Reflection.newProxy(RowStore.class, (proxy, method, arguments) -> {
            calledMethods.add(method.getName());
            return List.of();
        });

        JournalTables.readTables(store, new IntegrityChecker(CONTEXT.getIdentity()), 0);

        assertThat(calledMethods).doesNotContain("scanOutcomeKeys");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void damageIsRepairedAndNeverRead(boolean isHeldDuringDamage) throws JournalException {
        List<OutcomeRow> outcomes = createOutcomes(10, 90);
        List<PendingRow> pendingRows = createPendingRows(3);
        Set<JournalState> repairedStates = new HashSet<>();
        Random random = new Random(1);
        for (int runIndex = 0; runIndex < 1000; runIndex++) {
            MemoryDatabase database = new MemoryDatabase();
            JournalPort port = new MemoryJournalPort(database, CONTEXT);
            HeldJournal journal = fillJournal(port, outcomes, pendingRows);
            for (int faultIndex = 0; faultIndex <= runIndex % 2; faultIndex++) {
                database.injectDamage(random);
            }
            try {
                journal = isHeldDuringDamage ? journal : retakeJournal(port);
                journal.removeExpiredOutcomes(10, 100);
                assertTruthful(journal, outcomes, pendingRows);
            } catch (JournalException exception) {
                assertThat(exception).hasMessageContaining("the journal is damaged");
            }
            journal = retakeJournal(port);
            assertTruthful(journal, outcomes, pendingRows);
            repairedStates.add(journal.getState());
        }
        assertThat(repairedStates)
                .containsExactlyInAnyOrder(
                        STATE, CONTEXT.createEmptyState(), JournalState.createEmpty(STATE.nextOrdinal()));
    }
}
