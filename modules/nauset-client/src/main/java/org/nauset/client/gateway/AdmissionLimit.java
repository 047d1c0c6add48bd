package org.nauset.client.gateway;

import org.nauset.client.internal.routing.FlowParameters;

/**
 * Which new instructions the caller of a {@link SessionChannel} can accept, so that no overload delays them.
 *
 * @param endSequence the lowest sequence number for which the validators have no room yet
 */
public record AdmissionLimit(long endSequence, boolean isOverloaded) {
    public static final AdmissionLimit NONE = new AdmissionLimit(Long.MAX_VALUE, false);

    public enum Decision {
        ACCEPT,
        /** An overload may be beginning. The wait ends within a few seconds. */
        WAIT,
        REFUSE
    }

    /** @param sequence the number that the instruction would get */
    public Decision decideAdmission(long sequence, long waitedMillis) {
        if (isOverloaded) {
            return sequence < endSequence && waitedMillis < FlowParameters.OVERLOAD_ADMISSION_MILLIS
                    ? Decision.ACCEPT
                    : Decision.REFUSE;
        }
        return sequence < endSequence || waitedMillis >= FlowParameters.MAX_ONSET_MILLIS
                ? Decision.ACCEPT
                : Decision.WAIT;
    }
}
