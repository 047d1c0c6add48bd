package org.nauset.simulator.scenario;

import static org.nauset.simulator.scenario.RangeChecks.checkRange;

import java.util.List;

/**
 * A settlement reader that reads from position 0.
 *
 * @param atSeconds the fault time of its start
 * @param validators one to read only from it, several to prefer them, or none for the client library's choice
 */
public record Reader(double atSeconds, int site, List<Integer> validators) {
    public Reader {
        checkRange("at_seconds", atSeconds, -Fault.NO_END_SECONDS, Fault.NO_END_SECONDS);
        validators = List.copyOf(validators);
    }
}
