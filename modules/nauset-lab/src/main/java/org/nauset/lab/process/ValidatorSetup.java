package org.nauset.lab.process;

import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.nauset.admin.cluster.ClusterLayout;
import org.nauset.protocol.file.NetworkAddress;
import org.nauset.simulator.scenario.Scenario;

/**
 * Where and how one validator runs.
 *
 * @param layout holds its configuration, keys and data
 * @param outputDirectory receives its log and samples
 * @param restartsAfterSignal true if an exit by a signal that the lab did not send is an external crash, and not a
 *     violation
 * @param sharedJvm null if the validator has its own process
 */
public record ValidatorSetup(
        Scenario scenario,
        Path scenarioFile,
        Path preparedDirectory,
        int validatorIndex,
        ClusterLayout layout,
        NetworkAddress metricsAddress,
        Path outputDirectory,
        List<String> jvmOptions,
        boolean restartsAfterSignal,
        @Nullable SharedJvm sharedJvm) {

    /** Returns a validator's directory below the output directory of a run or a host. */
    public static Path resolveOutputDirectory(Path rootDirectory, int validatorIndex) {
        return rootDirectory.resolve("validators").resolve(Integer.toString(validatorIndex));
    }

    public Path getEpochKeyDirectory() {
        return layout.getValidatorKeyDirectory(validatorIndex).resolve("epochs");
    }

    public Path getLogFile() {
        return outputDirectory.resolve("validator.log");
    }
}
