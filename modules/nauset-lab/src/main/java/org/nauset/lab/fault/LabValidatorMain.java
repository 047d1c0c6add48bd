package org.nauset.lab.fault;

import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Path;
import java.util.List;
import org.nauset.lab.cluster.PreparedCluster;
import org.nauset.lab.trace.TracingExtensions;
import org.nauset.simulator.scenario.FaultAction;
import org.nauset.simulator.scenario.FaultClock;
import org.nauset.simulator.scenario.Scenario;
import org.nauset.simulator.scenario.ScenarioFile;
import org.nauset.validator.config.ValidatorConfig;
import org.nauset.validator.runtime.LibraryPreloader;
import org.nauset.validator.runtime.Validator;
import org.nauset.validator.runtime.ValidatorExtensions;

/**
 * The production validator with {@link FaultExtensions}. The arguments are validator.toml, the scenario file and the
 * prepared directory. Standard input carries the time origin, and its end is a power loss.
 */
public final class LabValidatorMain {
    private LabValidatorMain() {}

    /** Returns whether the validator is traced, or has a fault that cannot be applied from outside its process. */
    public static boolean isNeeded(Scenario scenario, int validatorIndex, List<String> jvmOptions) {
        return hasInternalFault(scenario, validatorIndex)
                || jvmOptions.stream()
                        .anyMatch(option -> option.startsWith("-D" + TracingExtensions.DIRECTORY_PROPERTY + "="));
    }

    public static void main(String[] arguments) {
        LibraryPreloader.startPreloading();
        ValidatorConfig config = ValidatorConfig.read(Path.of(arguments[0]));
        Scenario scenario = ScenarioFile.read(Path.of(arguments[1]));
        FaultClock clock = new FaultClock(scenario);
        FaultExtensions extensions = scenario.isHonest(config.validatorIndex())
                ? new FaultExtensions(scenario, config.validatorIndex(), clock)
                : new LyingExtensions(
                        scenario,
                        config.validatorIndex(),
                        clock,
                        PreparedCluster.read(Path.of(arguments[2]), scenario));
        // Validator.run replaces System.err with an asynchronous stream, whose last lines a halt loses.
        PrintStream standardError = System.err;
        Thread.ofPlatform()
                .name("lab-input")
                .daemon()
                .start(() -> followStandardInput(clock, extensions, standardError));
        int index = config.validatorIndex();
        ValidatorExtensions faults = hasInternalFault(scenario, index) ? extensions : ValidatorExtensions.NONE;
        String traceDirectory = System.getProperty(TracingExtensions.DIRECTORY_PROPERTY);
        System.exit(Validator.run(
                config,
                traceDirectory == null
                        ? faults
                        : new TracingExtensions(
                                faults, Path.of(traceDirectory), index, scenario.isHonest(index), clock)));
    }

    private static boolean hasInternalFault(Scenario scenario, int validatorIndex) {
        return scenario.getValidatorFaults(validatorIndex).stream().anyMatch(fault -> isInternal(fault.action()));
    }

    private static boolean isInternal(FaultAction action) {
        return switch (action) {
            case POWER_LOSS, DISK_FULL, SLOW_DISK, CLOCK_SKEW -> true;
            default -> action.isLying();
        };
    }

    private static void followStandardInput(FaultClock clock, FaultExtensions extensions, PrintStream standardError) {
        try {
            clock.readOriginUntilEnd(System.in);
            extensions.losePower(standardError);
        } catch (IOException | InterruptedException e) {
            standardError.println("the power loss is incomplete: " + e);
        } finally {
            Runtime.getRuntime().halt(1);
        }
    }
}
