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
        Call call,
        Rounds rounds) {
    static final ModelVariation NONE = new ModelVariation(
            Incident.NONE, 1, LiarCredit.UNLIMITED, CreditUse.OBSERVED, Call.SUBMIT_ASYNC, Rounds.UNSTAGED);

    /**
     * @param stagingCount the rounds between taking an envelope from the queue and the unit that holds it
     * @param incidentMillis the duration of a round from the onset, or 0 for that of the incident
     * @param stallMillis added to the first round after the onset
     */
    record Rounds(int stagingCount, int incidentMillis, int stallMillis) {
        static final Rounds UNSTAGED = new Rounds(0, 0, 0);

        /** As in protocol version 5. */
        static Rounds createStaged(int incidentMillis, int stallMillis) {
            return new Rounds(3, incidentMillis, stallMillis);
        }
    }

    /** How the applications pay. */
    enum Call {
        SUBMIT_ASYNC,
        SUBMIT,
        /** See {@link ModelDurableGateway}. */
        DURABLE_SUBMIT
    }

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
        return new ModelVariation(incident, processorSlowdown, liarCredit, creditUse, call, rounds);
    }

    ModelVariation withProcessorSlowdown(double slowdown) {
        return new ModelVariation(secondIncident, slowdown, liarCredit, creditUse, call, rounds);
    }

    ModelVariation withLiarCredit(LiarCredit credit) {
        return new ModelVariation(secondIncident, processorSlowdown, credit, creditUse, call, rounds);
    }

    ModelVariation withCreditUse(CreditUse use) {
        return new ModelVariation(secondIncident, processorSlowdown, liarCredit, use, call, rounds);
    }

    ModelVariation withCall(Call newCall) {
        return new ModelVariation(secondIncident, processorSlowdown, liarCredit, creditUse, newCall, rounds);
    }

    ModelVariation withRounds(Rounds newRounds) {
        return new ModelVariation(secondIncident, processorSlowdown, liarCredit, creditUse, call, newRounds);
    }
}
