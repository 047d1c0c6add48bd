package org.nauset.lab.history;

import java.util.List;

/**
 * What became of one reconfigure action. Times are fault times.
 *
 * @param failure why the change did not complete, or empty
 */
public record ReconfigurationResult(
        double atSeconds,
        double approvedSeconds,
        double endSeconds,
        int epoch,
        List<Integer> absentValidators,
        String failure) {
    public static final ResultFiles<ReconfigurationResult> FILES =
            new ResultFiles<>("reconfiguration", ReconfigurationResult.class);
}
