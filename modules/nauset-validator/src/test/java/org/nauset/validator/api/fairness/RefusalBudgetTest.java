package org.nauset.validator.api.fairness;

import static org.assertj.core.api.Assertions.assertThat;
import static org.nauset.validator.api.fairness.RefusalBudget.MIN_ENVELOPE_LIMIT;
import static org.nauset.validator.api.fairness.RefusalBudget.REFUSALS_PER_ACCEPTANCE;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.junit.jupiter.api.Test;

final class RefusalBudgetTest {
    private final Queue<Runnable> loopTasks = new ArrayDeque<>();
    private final RefusalBudget budget = new RefusalBudget(loopTasks::add);
    private final List<String> completedReads = new ArrayList<>();

    @Test
    void limitsOnlyTheRefusedMemberUntilTheNextIteration() {
        budget.recordRequest(0, MIN_ENVELOPE_LIMIT - 1, 0);
        assertThat(budget.hasRoom(0)).isTrue();

        budget.recordRequest(0, 0, 0);

        assertThat(budget.hasRoom(0)).isFalse();
        assertThat(budget.hasRoom(1)).isTrue();
        loopTasks.remove().run();
        assertThat(budget.hasRoom(0)).isTrue();
        assertThat(loopTasks).isEmpty();
    }

    @Test
    void runsEachMembersDeferredReadsInOrderWithinItsLimit() {
        List.of("a", "b", "c").forEach(name -> deferRead(0, name, MIN_ENVELOPE_LIMIT / 2));
        deferRead(1, "d", 1);

        loopTasks.remove().run();

        assertThat(completedReads).containsExactly("a", "b", "d");
        budget.recordRequest(1, 1000, 1000);
        assertThat(budget.hasRoom(0)).isFalse();
        loopTasks.remove().run();
        assertThat(completedReads).endsWith("c");
        assertThat(budget.hasRoom(0)).isTrue();
    }

    @Test
    void defersNoInputOfAnOverloadWithinTheFactor() {
        for (int requestIndex = 0; requestIndex < 10_000; requestIndex++) {
            budget.recordRequest(0, 1 + REFUSALS_PER_ACCEPTANCE, 1);
        }

        assertThat(budget.hasRoom(0)).isTrue();
    }

    @Test
    void deferredMembersDivideTheLimitThatAcceptancesAdd() {
        budget.recordRequest(2, 1000, 1000);
        int memberLimit = MIN_ENVELOPE_LIMIT + REFUSALS_PER_ACCEPTANCE * 1000 / 2;
        List.of("a", "b").forEach(name -> deferRead(0, name, memberLimit));
        List.of("c", "d").forEach(name -> deferRead(1, name, memberLimit - 1));

        loopTasks.remove().run();

        assertThat(completedReads).containsExactly("a", "c", "d");
    }

    private void deferRead(int memberIndex, String name, int refusedCount) {
        budget.deferRead(memberIndex, () -> {
            completedReads.add(name);
            budget.recordRequest(memberIndex, refusedCount, 0);
        });
    }
}
