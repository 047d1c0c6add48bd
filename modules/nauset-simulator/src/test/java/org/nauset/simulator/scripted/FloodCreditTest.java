package org.nauset.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.nauset.simulator.scenario.Fault;
import org.nauset.simulator.scenario.FaultAction;
import org.nauset.validator.submission.CreditAllocator;

/** Validator 0 begins to flood after 9 s, when the others no longer attribute a surge to their start. */
class FloodCreditTest {
    private static final List<Integer> HONEST_INDEXES = List.of(1, 2, 3);

    /** These instructions are beyond the sequence window. */
    @ParameterizedTest
    @EnumSource(names = {"FLOOD_INSTRUCTIONS", "FLOOD_FULL_UNITS"})
    void instructionsThatAddNoEntryDoNotShrinkTheCreditWindow(FaultAction action) {
        assertWindowIsKept(action);
    }

    @Test
    void copiesOfOpenInstructionsDoNotShrinkTheCreditWindow() {
        assertWindowIsKept(FaultAction.FLOOD);
    }

    private static void assertWindowIsKept(FaultAction action) {
        ScriptedCluster cluster = new ScriptedCluster(
                script -> script.lies = List.of(Fault.createLie(9, Fault.NO_END_SECONDS, action, List.of(0), 2)));
        cluster.runLoad(0, 800, HONEST_INDEXES);
        CreditAllocator credit = cluster.simulation.listClientApis().get(1).getCredit();
        long usualCost = credit.getStatistics().windowCost();

        cluster.runLoad(800, 300, HONEST_INDEXES);

        assertThat(credit.getStatistics().windowCost()).isGreaterThan(usualCost * 95 / 100);
    }
}
