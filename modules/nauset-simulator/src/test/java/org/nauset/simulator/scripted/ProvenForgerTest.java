package org.nauset.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.nauset.simulator.scenario.Fault;
import org.nauset.simulator.scenario.FaultAction;

/** Validator 3 keeps creating units after its forgeries have exposed it. */
class ProvenForgerTest {
    private static final int FORGER = 3;

    private final ScriptedCluster cluster = new ScriptedCluster(script ->
            script.lies = List.of(Fault.createLie(0, Fault.NO_END_SECONDS, FaultAction.FORGE, List.of(FORGER), 2)));

    ProvenForgerTest() {
        cluster.runLoad(0, 200, List.of(0, 1, 2));
    }

    @Test
    void pauseOfAnHonestValidatorOrdersNoUnitOfTheForger() {
        long exposedHeight = cluster.getReportedHeight();

        cluster.getValidator(0).changePauseCount(1);
        cluster.runFor(1500);
        cluster.getValidator(0).changePauseCount(-1);

        assertThat(cluster.waitForIdenticalBlocks(20).stream()
                        .skip(exposedHeight)
                        .flatMap(block -> block.batch().stream())
                        .map(unit -> unit.reference().creator()))
                .containsOnly(0, 1, 2);
    }

    @Test
    void forgerDoesNotMakeARestartSafe() {
        assertThat(cluster.getStatus(0).maintenance().restartObstacle()).contains("Peers [3]");
    }

    @Test
    void orderingContinuesWhenEveryQuorumNeedsTheForger() {
        cluster.stopValidator(0);
        cluster.submitEnvelope(1, cluster.signInstructions(200, "pay"));

        assertThat(ScriptedCluster.listEntries(cluster.waitForIdenticalBlocks(12)))
                .hasSize(201);
    }

    @Test
    void quorumThatKeepsNeedingTheForgerWaitsOnlyOnce() {
        cluster.stopValidator(0);
        cluster.runFor(5000);
        long height = cluster.getReportedHeight();

        cluster.runFor(5000);

        assertThat(cluster.getReportedHeight()).isGreaterThan(height + 50);
    }

    @Test
    void forgerIsAvoidedAgainOnceTheHonestValidatorsAreAQuorum() {
        cluster.stopValidator(0);
        cluster.runFor(5000);
        cluster.startValidator(0);
        cluster.runLoad(200, 500, List.of(1, 2));
        long height = cluster.getReportedHeight();

        cluster.getValidator(0).changePauseCount(1);
        cluster.runFor(1500);

        assertThat(cluster.getReportedHeight()).isLessThan(height + 8);
    }
}
