package org.nauset.simulator;

import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.nauset.protocol.control.ProposalBuilder;
import org.nauset.protocol.encoding.MalformedException;
import org.nauset.protocol.genesis.Genesis;
import org.nauset.simulator.cluster.SimulatedCluster;
import org.nauset.simulator.cluster.SimulatedConsortium;
import org.nauset.simulator.cluster.SimulatedValidator;
import org.nauset.simulator.engine.EventScheduler;
import picocli.CommandLine.Option;

/** The change of committee of a {@link TimedRun}. Validators that have crashed by then are absent. */
final class TimedChange {
    @Option(
            names = "--change-at-seconds",
            description = "When members approve a change, from the start of the warm-up. Default: never.")
    private @Nullable Double changeSeconds;

    @Option(names = "--added", description = "How many members it adds. They get no submissions.")
    private int addedCount;

    @Option(names = "--removed", description = "How many members it removes, from index 0. They get no submissions.")
    private int removedCount;

    int getAddedCount() {
        return (int) MalformedException.checkRange("--added", addedCount, 0, Genesis.MAX_VALIDATOR_COUNT);
    }

    /** Returns the validators that are in both committees. */
    List<SimulatedValidator> scheduleChange(SimulatedCluster cluster) {
        int validatorCount = cluster.getGenesis().getValidatorCount();
        MalformedException.checkRange("--removed", removedCount, 0, validatorCount - 1L);
        if (changeSeconds != null) {
            cluster.getContext()
                    .scheduler()
                    .scheduleAt(
                            (long) (changeSeconds * EventScheduler.MICROS_PER_SECOND),
                            () -> approveChange(cluster, validatorCount));
        }
        return cluster.getValidators().subList(removedCount, validatorCount);
    }

    private void approveChange(SimulatedCluster cluster, int validatorCount) {
        SimulatedConsortium consortium = cluster.getConsortium();
        ProposalBuilder proposal = consortium.createProposal();
        IntStream.range(0, removedCount).forEach(proposal::removeMember);
        IntStream.range(validatorCount, validatorCount + addedCount)
                .mapToObj(consortium::createMember)
                .forEach(proposal::putMember);
        proposal.setAbsentMembers(IntStream.range(removedCount, validatorCount)
                .filter(index -> cluster.getValidators().get(index).findProcess() == null)
                .boxed()
                .toList());
        consortium.submitRecord(consortium.approveProposal(proposal.build()));
    }
}
