package org.nauset.cli;

import java.util.List;
import org.nauset.cli.aot.AotCacheCommand;
import org.nauset.cli.audit.AuditCommand;
import org.nauset.cli.audit.ForksCommand;
import org.nauset.cli.ceremony.CeremonyCommand;
import org.nauset.cli.client.ReceiptCommand;
import org.nauset.cli.client.StatusCommand;
import org.nauset.cli.client.SubmitCommand;
import org.nauset.cli.client.TailCommand;
import org.nauset.cli.client.export.ExportCommand;
import org.nauset.cli.cluster.ClusterCommand;
import org.nauset.cli.demo.DemoCommand;
import org.nauset.cli.enrolment.ClientCommand;
import org.nauset.cli.enrolment.KeyCommand;
import org.nauset.cli.enrolment.MemberCommand;
import org.nauset.cli.gateway.GatewayCommand;
import org.nauset.cli.inbox.DisclosureCommand;
import org.nauset.cli.inbox.InboxCommand;
import org.nauset.cli.logging.LogFormat;
import org.nauset.cli.observer.ObserverCommand;
import org.nauset.cli.reader.ReaderCommand;
import org.nauset.cli.reconfigure.ReconfigureCommand;
import org.nauset.cli.validator.ValidatorCommand;
import org.nauset.validator.config.SoftwareVersion;
import org.nauset.validator.runtime.LibraryPreloader;
import picocli.CommandLine;
import picocli.CommandLine.Command;

/** The entry point of the {@code nauset} command. */
@Command(
        name = "nauset",
        description = "A leaderless Byzantine fault-tolerant ordering cluster.",
        mixinStandardHelpOptions = true,
        scope = CommandLine.ScopeType.INHERIT,
        versionProvider = NausetCommand.VersionProvider.class)
public final class NausetCommand {
    private static final List<Class<?>> SUBCOMMANDS = List.of(
            DemoCommand.class,
            ClusterCommand.class,
            CeremonyCommand.class,
            ValidatorCommand.class,
            ObserverCommand.class,
            ClientCommand.class,
            MemberCommand.class,
            KeyCommand.class,
            GatewayCommand.class,
            ReaderCommand.class,
            ReconfigureCommand.class,
            SubmitCommand.class,
            TailCommand.class,
            InboxCommand.class,
            ExportCommand.class,
            StatusCommand.class,
            AuditCommand.class,
            ForksCommand.class,
            ReceiptCommand.class,
            DisclosureCommand.class,
            AotCacheCommand.class);

    private NausetCommand() {}

    public static void main(String[] arguments) {
        String logFormat = System.getenv(LogFormat.VARIABLE);
        if (!LogFormat.trySelectFormat(logFormat)) {
            CommandRunner.printError("nauset", LogFormat.VARIABLE + "=" + logFormat + "; expected text or json");
            System.exit(CommandLine.ExitCode.USAGE);
        }
        if (arguments.length == 0
                || !List.of("validator", "observer", "gateway", "reader").contains(arguments[0])) {
            // logback.xml reads this property. Only a service reports its normal operation.
            System.setProperty("nauset.log.default", "WARN");
        }
        if (arguments.length > 0
                && List.of("submit", "tail", "status", "member", "reconfigure", "gateway", "reader", "inbox", "export")
                        .contains(arguments[0])) {
            LibraryPreloader.startPreloading();
        }
        System.exit(runCommand(arguments));
    }

    /** Returns the exit code. */
    public static int runCommand(String... arguments) {
        return CommandRunner.executeCommandLine(createCommandLine(arguments), arguments);
    }

    /** Returns the model of the command that the first argument names, or else of all commands. */
    static CommandLine createCommandLine(String... arguments) {
        // picocli inspects every registered command by reflection, which takes 0.2 s for all of them.
        List<Class<?>> namedCommands = SUBCOMMANDS.stream()
                .filter(type -> arguments.length > 0
                        && type.getAnnotation(Command.class).name().equals(arguments[0]))
                .toList();
        CommandLine commandLine = new CommandLine(new NausetCommand());
        (namedCommands.isEmpty() ? SUBCOMMANDS : namedCommands).forEach(commandLine::addSubcommand);
        return commandLine;
    }

    static final class VersionProvider implements CommandLine.IVersionProvider {
        @Override
        public String[] getVersion() {
            return new String[] {"nauset " + SoftwareVersion.VERSION};
        }
    }
}
