package org.nauset.simulator.model;

import org.nauset.simulator.model.ModelScenario.Incident;

/**
 * What differs from the plain incident.
 *
 * @param secondIncident a fault or cold start that begins with the incident
 * @param processorSlowdown multiplies all processor time from the onset
 */
record ModelVariation(
        Incident secondIncident,
        double processorSlowdown,
        LiarCredit liarCredit,
        CreditUse creditUse,
        boolean submitsSynchronously) {
    static final ModelVariation NONE =
            new ModelVariation(Incident.NONE, 1, LiarCredit.UNLIMITED, CreditUse.OBSERVED, false);

    /** How a lying validator answers a request for credit. */
    enum LiarCredit {
        UNLIMITED,
        /** It claims an overload, and grants nothing. */
        WITHHELD,
        /** It claims an overload, and grants one envelope at a time. */
        MINIMAL
    }

    enum CreditUse {
        OBSERVED,
        /** No validator knows credit, as in release 0.3.0. */
        UNSUPPORTED,
        /** The gateways of every second member above its share know no credit. */
        IGNORED,
        /** From the onset, f members request credit at every validator, and never use it. */
        HOARDED
    }

    ModelVariation withSecondIncident(Incident incident) {
        return new ModelVariation(incident, processorSlowdown, liarCredit, creditUse, submitsSynchronously);
    }

    ModelVariation withProcessorSlowdown(double slowdown) {
        return new ModelVariation(secondIncident, slowdown, liarCredit, creditUse, submitsSynchronously);
    }

    ModelVariation withLiarCredit(LiarCredit credit) {
        return new ModelVariation(secondIncident, processorSlowdown, credit, creditUse, submitsSynchronously);
    }

    ModelVariation withCreditUse(CreditUse use) {
        return new ModelVariation(secondIncident, processorSlowdown, liarCredit, use, submitsSynchronously);
    }

    ModelVariation withSynchronousSubmit() {
        return new ModelVariation(secondIncident, processorSlowdown, liarCredit, creditUse, true);
    }
}
