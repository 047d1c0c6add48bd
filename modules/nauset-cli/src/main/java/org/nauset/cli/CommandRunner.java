package org.nauset.cli;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileSystemException;
import java.util.Locale;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import org.nauset.admin.UsageException;
import org.nauset.cli.logging.LogFormat;
import org.nauset.protocol.file.ConfigException;
import org.slf4j.LoggerFactory;
import picocli.CommandLine;

/** Runs a picocli command so that every failure is one line on standard error and a non-zero exit code. */
public final class CommandRunner {
    private CommandRunner() {}

    /** Returns the exit code: 1 for a failure and 2 for a usage error. */
    public static int runCommand(Object command, String... arguments) {
        return executeCommandLine(new CommandLine(command), arguments);
    }

    static int executeCommandLine(CommandLine commandLine, String... arguments) {
        // Error Prone's DefaultLocale check covers neither System.out.printf nor libraries.
        Locale.setDefault(Locale.ROOT);
        String name = commandLine.getCommandName();
        return commandLine
                .setExpandAtFiles(false)
                .setParameterExceptionHandler((failure, ignoredArguments) -> {
                    String helpCommand =
                            failure.getCommandLine().getCommandSpec().qualifiedName() + " --help";
                    printError(
                            name, redactPasswords(String.valueOf(failure.getMessage())) + " (see " + helpCommand + ")");
                    return CommandLine.ExitCode.USAGE;
                })
                .setExecutionExceptionHandler((failure, ignoredCommandLine, ignoredResult) -> {
                    LoggerFactory.getLogger(CommandRunner.class).debug("the command failed", failure);
                    printError(name, describeFailure(failure));
                    return failure instanceof UsageException
                            ? CommandLine.ExitCode.USAGE
                            : CommandLine.ExitCode.SOFTWARE;
                })
                .execute(arguments);
    }

    public static String describeFailure(Throwable failure) {
        Throwable cause = failure.getCause();
        boolean isWrapper = failure instanceof ExecutionException
                || failure instanceof CompletionException
                || failure instanceof CommandLine.ExecutionException
                || failure instanceof UncheckedIOException
                || failure instanceof NoClassDefFoundError
                || failure.getMessage() == null;
        if (isWrapper && cause != null) {
            return describeFailure(cause);
        }
        if (failure instanceof FileSystemException fileFailure) {
            return fileFailure.getFile() + ": " + ConfigException.describeFailure(fileFailure);
        }
        String message = failure.getMessage() == null ? failure.toString() : failure.getMessage();
        if (cause instanceof IOException ioCause && !message.contains(ConfigException.describeFailure(ioCause))) {
            return message + ": " + describeFailure(cause);
        }
        return message;
    }

    public static void printError(String commandName, String message) {
        LogFormat.printError(commandName + ": " + message.replaceAll("\\p{Cntrl}+", " "));
    }

    /** The parser quotes each argument that it does not expect, such as the URL after a misspelled option. */
    private static String redactPasswords(String message) {
        return message.replaceAll("(?s)://.*@", "://...@").replaceAll("(?is)(password|pin-value)=.*", "$1=...");
    }
}
