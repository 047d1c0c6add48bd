package org.nauset.lab;

import org.nauset.cli.CommandRunner;
import org.nauset.lab.check.MergeCommand;
import org.nauset.lab.cluster.HostCommand;
import org.nauset.lab.cluster.PrepareCommand;
import org.nauset.lab.cluster.RunCommand;
import org.nauset.lab.history.ReadOrderCommand;
import org.nauset.lab.load.LoadCommand;
import org.nauset.lab.network.EmulateLinksCommand;
import org.nauset.lab.plot.PlotCommand;
import org.nauset.simulator.SimulateCommand;
import org.nauset.simulator.dag.OrderDagCommand;
import picocli.CommandLine.Command;
import picocli.CommandLine.ScopeType;

/** The entry point of {@code nauset-lab}. */
@Command(
        name = "nauset-lab",
        description = "Tests Nauset clusters under load and faults.",
        mixinStandardHelpOptions = true,
        scope = ScopeType.INHERIT,
        subcommands = {
            RunCommand.class,
            PrepareCommand.class,
            HostCommand.class,
            EmulateLinksCommand.class,
            LoadCommand.class,
            ReadOrderCommand.class,
            MergeCommand.class,
            PlotCommand.class,
            SimulateCommand.class,
            OrderDagCommand.class,
        })
public final class LabCommand {
    private LabCommand() {}

    public static void main(String[] arguments) {
        System.exit(CommandRunner.runCommand(new LabCommand(), arguments));
    }
}
