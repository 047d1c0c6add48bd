package org.nauset.cli;

import java.io.IOException;
import java.util.Arrays;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;
import picocli.CommandLine.Model.ArgSpec;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;

class CommandReferenceTest {
    private static final String INTRODUCTION = """
            Each command prints this text with `--help`. Results go to standard output, and progress and errors to standard
            error. The exit code is 0 for success, 1 for a failure and 2 for a usage error. `--config` names a
            [TOML file](settings.md). A member is given by its name or index, or as `index:N` if that is ambiguous. Times are
            block times in ISO 8601 with an offset, such as `2027-01-31T17:00:00Z`. See also the
            [environment variables](../installation.md#environment).
            """;

    @Test
    void pageMatchesTheCommands() throws IOException {
        ReferencePages.assertPageIsCurrent(
                "commands.md", "Commands", INTRODUCTION + formatCommand(NausetCommand.createCommandLine()));
    }

    private static String formatCommand(CommandLine command) {
        if (!command.getSubcommands().isEmpty()) {
            return command.getSubcommands().entrySet().stream()
                    // The order of annotated methods differs between JVM runs.
                    .sorted(Map.Entry.comparingByKey())
                    .map(entry -> formatCommand(entry.getValue()))
                    .collect(Collectors.joining());
        }
        CommandSpec spec = command.getCommandSpec();
        spec.usageMessage().width(1000);
        String synopsis = new CommandLine.Help(spec, CommandLine.Help.defaultColorScheme(CommandLine.Help.Ansi.OFF))
                .synopsis(0)
                .replace(" [-hV]", "");
        String options = spec.args().stream()
                .filter(argument -> !argument.inherited() && !isCommonOption(argument))
                .map(CommandReferenceTest::formatArgument)
                .collect(Collectors.joining());
        return "\n## %s\n\n%s\n\n`%s`\n%s%s"
                .formatted(
                        spec.qualifiedName().substring("nauset ".length()),
                        String.join(" ", spec.usageMessage().description()),
                        synopsis.strip(),
                        options.isEmpty() ? "" : "\n" + options,
                        Arrays.stream(spec.usageMessage().footer())
                                .map(paragraph -> paragraph.replace("%n", "\n") + "\n")
                                .collect(Collectors.joining()));
    }

    private static boolean isCommonOption(ArgSpec argument) {
        return argument instanceof OptionSpec option
                && (option.usageHelp()
                        || option.versionHelp()
                        || option.description()[0].equals(ConfigOption.DESCRIPTION));
    }

    private static String formatArgument(ArgSpec argument) {
        String name = argument instanceof OptionSpec option ? option.longestName() : argument.paramLabel();
        return "- `%s`: %s\n".formatted(name, String.join(" ", argument.description()));
    }
}
