package org.nauset.lab.check;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.nauset.lab.history.ResultFiles;

/**
 * What was sampled from one honest validator's process.
 *
 * @param isRunning true if it ran at the end, so that its order must have been read
 * @param violations failures of the process, such as an unplanned exit
 */
public record ValidatorReport(
        int validatorIndex,
        boolean isRunning,
        int finalEpoch,
        long maxLiveHeapBytes,
        List<CpuInterval> cpuIntervals,
        List<Integer> mutedValidators,
        List<Restart> restarts,
        List<String> violations) {

    public static final ResultFiles<ValidatorReport> FILES = new ResultFiles<>("validator", ValidatorReport.class);

    /** The CPU time of the process and of its host between two samples, around the fault time {@code midpointSeconds}. */
    public record CpuInterval(double midpointSeconds, long elapsedMillis, long cpuMillis, long hostCpuMillis) {}

    /**
     * Seconds from the start of the process until it signs again, and until it has all history; null if never.
     *
     * @param startSeconds the fault time of that start
     */
    public record Restart(
            double startSeconds,
            @JsonSetter(nulls = Nulls.SET) @Nullable Double rejoinSeconds,
            @JsonSetter(nulls = Nulls.SET) @Nullable Double catchUpSeconds) {}

    public void write(Path resultsDirectory) {
        FILES.writeResult(resultsDirectory, Integer.toString(validatorIndex), this);
    }
}
