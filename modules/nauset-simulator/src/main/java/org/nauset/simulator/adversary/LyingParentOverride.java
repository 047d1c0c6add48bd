package org.nauset.simulator.adversary;

import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.nauset.consensus.port.ParentOverride;
import org.nauset.protocol.unit.SignedHeader;

/** Lets the active behaviors choose the parents, and lifts the limits that acknowledgements put on an honest core. */
record LyingParentOverride(
        ParentOverride honestOverride,
        Supplier<List<ByzantineBehavior>> activeBehaviors,
        BooleanSupplier isStagingDemanded)
        implements ParentOverride {
    @Override
    public List<SignedHeader> selectParents(List<SignedHeader> admitted, List<SignedHeader> selected) {
        List<SignedHeader> parents = honestOverride.selectParents(admitted, selected);
        for (ByzantineBehavior behavior : activeBehaviors.get()) {
            parents = behavior.selectParents(admitted, parents);
        }
        return parents;
    }

    @Override
    public boolean ignoresAcknowledgements() {
        return !activeBehaviors.get().isEmpty();
    }

    @Override
    public boolean demandsStaging() {
        return honestOverride.demandsStaging();
    }

    @Override
    public boolean stagesPayloads() {
        boolean isStaging = isStagingDemanded.getAsBoolean();
        for (ByzantineBehavior behavior : activeBehaviors.get()) {
            isStaging = behavior.stagesPayloads(isStaging);
        }
        return isStaging;
    }
}
