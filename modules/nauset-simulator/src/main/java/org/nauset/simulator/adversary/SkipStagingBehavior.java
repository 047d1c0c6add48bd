package org.nauset.simulator.adversary;

/** Puts each payload straight into its unit, however large it is. */
record SkipStagingBehavior(AdversaryContext context) implements ByzantineBehavior {
    @Override
    public boolean stagesPayloads(boolean isStaging) {
        context.countLie("unstaged_payloads");
        return false;
    }
}
