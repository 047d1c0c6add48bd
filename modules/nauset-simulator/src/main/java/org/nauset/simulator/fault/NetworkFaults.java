package org.nauset.simulator.fault;

import java.util.List;
import java.util.function.IntConsumer;
import org.nauset.simulator.cluster.SimulatedCluster;
import org.nauset.simulator.cluster.SimulatedValidator;
import org.nauset.simulator.engine.SeededRandom;
import org.nauset.simulator.network.SimulatedNetwork;

/** Faults of links. */
final class NetworkFaults {
    private final SimulatedCluster cluster;
    private final SimulatedNetwork network;
    private final SeededRandom random;
    private final FaultPeriod period;

    @FunctionalInterface
    private interface LinkChange {
        /** change is 1 when the fault begins and -1 when it ends. */
        void changeLink(int inside, int outside, int change);
    }

    NetworkFaults(SimulatedCluster cluster, FaultPeriod period) {
        this.cluster = cluster;
        this.network = cluster.getNetwork();
        this.random = cluster.getContext().random();
        this.period = period;
    }

    void injectPartition() {
        separateValidators(network::changeCutCount);
    }

    void injectStall() {
        separateValidators((inside, outside, change) -> {
            network.changeStallCount(inside, outside, change);
            network.changeStallCount(outside, inside, change);
        });
    }

    void injectOneWayPartition() {
        boolean isOutbound = random.nextBoolean();
        separateValidators((inside, outside, change) ->
                network.changeStallCount(isOutbound ? inside : outside, isOutbound ? outside : inside, change));
    }

    /** Stalls random links of one sender for different durations, so that its units reach its peers unevenly. */
    void injectLinkStalls() {
        int sender = random.drawElement(cluster.getValidators()).getIndex();
        for (SimulatedValidator recipient : period.drawValidators()) {
            network.changeStallCount(sender, recipient.getIndex(), 1);
            period.scheduleRepair(() -> network.changeStallCount(sender, recipient.getIndex(), -1));
        }
    }

    void injectConnectionResets() {
        for (SimulatedValidator first : period.drawValidators()) {
            period.drawValidators().forEach(second -> network.resetConnection(first.getIndex(), second.getIndex()));
        }
    }

    /** Only the live lanes work, as until the end that can dial has opened the bulk lanes. */
    void injectBulkOutages() {
        separateValidators(network::changeBulkCutCount);
    }

    void injectSlowLinks() {
        for (SimulatedValidator validator : period.drawValidators()) {
            network.setReceiveRate(validator.getIndex(), random.drawLogUniform(5_000, 1_000_000));
            period.scheduleRepair(() -> network.setReceiveRate(validator.getIndex(), SimulatedNetwork.UNLIMITED_RATE));
        }
    }

    void injectMessageLoss() {
        network.setLossProbability(random.drawLogUniform(5, 500) / 1000.0);
        period.scheduleRepair(() -> network.setLossProbability(0));
    }

    private void separateValidators(LinkChange linkChange) {
        List<SimulatedValidator> insiders = period.drawValidators();
        List<SimulatedValidator> outsiders = cluster.listValidators(validator -> !insiders.contains(validator));
        IntConsumer changeLinks = change -> {
            cluster.getContext()
                    .traceEvent(() -> "separation change=" + change + " of validators="
                            + insiders.stream()
                                    .map(SimulatedValidator::getIndex)
                                    .toList());
            for (SimulatedValidator inside : insiders) {
                outsiders.forEach(outside -> linkChange.changeLink(inside.getIndex(), outside.getIndex(), change));
            }
        };
        changeLinks.accept(1);
        period.scheduleRepair(() -> changeLinks.accept(-1));
    }
}
