package org.nauset.simulator.adversary;

import java.util.List;
import java.util.function.DoubleSupplier;
import org.nauset.consensus.message.StagingDemand;
import org.nauset.simulator.scenario.Fault;

/** Switches staging on and lets it expire, again and again. Each demand is as short as possible, and reaches one honest validator. */
final class DemandStagingBehavior implements ByzantineBehavior {
    private static final int DEMAND_MILLIS = 3000;
    /** Each slot lasts one demand. So every third demand arrives just as the previous one expires. */
    private static final List<Boolean> IS_DEMANDED_BY_SLOT = List.of(true, false, true, true, false);

    private static final long POLL_INTERVAL_MILLIS = 10;

    private final AdversaryContext context;
    private final Fault fault;
    private final DoubleSupplier faultTimeSeconds;
    private final List<Integer> honestPeers;
    private long nextSlotIndex;

    DemandStagingBehavior(AdversaryContext context, Fault fault, DoubleSupplier faultTimeSeconds) {
        this.context = context;
        this.fault = fault;
        this.faultTimeSeconds = faultTimeSeconds;
        honestPeers = context.listHonestPeers();
    }

    @Override
    public long runStep() {
        long slotIndex = (long) (1000 * (faultTimeSeconds.getAsDouble() - fault.atSeconds()) / DEMAND_MILLIS);
        if (slotIndex >= nextSlotIndex
                && context.cluster().getCommittee().getRules().hasStagedPayloads()) {
            nextSlotIndex = slotIndex + 1;
            if (IS_DEMANDED_BY_SLOT.get(Math.floorMod(slotIndex, IS_DEMANDED_BY_SLOT.size()))) {
                context.countLie("staging_demands");
                context.ports()
                        .network()
                        .send(
                                honestPeers.get(Math.floorMod(slotIndex, honestPeers.size())),
                                new StagingDemand(DEMAND_MILLIS));
            }
        }
        return context.getNowMillis() + POLL_INTERVAL_MILLIS;
    }
}
