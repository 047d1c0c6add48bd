package org.nauset.lab.process;

import java.io.BufferedWriter;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.nauset.admin.CommandException;
import org.nauset.admin.jvm.ValidatorJvm;
import org.nauset.simulator.scenario.Fault;
import org.nauset.simulator.scenario.FaultAction;
import org.nauset.simulator.scenario.Scenario;

/** One {@link SharedJvmMain} process. It starts with its first validator, and appends to that validator's log. */
public final class SharedJvm {
    private @Nullable Process process;

    /** @throws CommandException if a fault of the scenario acts on a validator's own process */
    public static void checkScenario(Scenario scenario) {
        for (Fault fault : scenario.faults()) {
            FaultAction action = fault.action();
            if (action.getCategory() != FaultAction.Category.NETWORK && action != FaultAction.GATEWAY_RESTART) {
                throw new CommandException(
                        "action=%s needs one JVM per validator; omit --jvm-count".formatted(action.getName()));
            }
        }
    }

    /** Returns the shared process, without waiting for the validator. */
    synchronized Process startValidator(ValidatorSetup setup) throws IOException {
        if (process == null) {
            process = ValidatorJvm.createProcessBuilder(
                            setup.jvmOptions(), SharedJvmMain.class.getName(), List.of(), setup.getLogFile())
                    .start();
        }
        BufferedWriter input = process.outputWriter();
        input.write(setup.layout().getValidatorConfigFile(setup.validatorIndex()) + "\n");
        input.flush();
        return process;
    }
}
