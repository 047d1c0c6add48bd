package org.nauset.cli.ceremony;

import java.nio.file.Path;
import org.nauset.admin.CommandException;
import org.nauset.admin.ceremony.ExchangeDirectory;
import org.nauset.admin.ceremony.MemberDirectory;
import org.nauset.admin.ceremony.Participant;
import picocli.CommandLine.Option;

/** The two directories of a member's step, as a picocli mixin. */
final class CeremonyOptions {
    /** A message can quote a name or a parser error from another member's file. */
    private static final int MAX_MESSAGE_LENGTH = 4096;

    @Option(names = "--dir", required = true, paramLabel = "D", description = "This member's private directory.")
    Path memberDirectory;

    @Option(
            names = "--exchange",
            required = true,
            paramLabel = "X",
            description = "The directory of the public files that the members exchange.")
    Path exchangeDirectory;

    static void printProgress(String message) {
        System.err.println(("%." + MAX_MESSAGE_LENGTH + "s").formatted(message).replaceAll("\\p{Cc}+", " "));
    }

    MemberDirectory getMemberDirectory() {
        if (memberDirectory
                .toAbsolutePath()
                .normalize()
                .startsWith(exchangeDirectory.toAbsolutePath().normalize())) {
            throw new CommandException("dir=%s is inside exchange=%s, which would publish its secret keys"
                    .formatted(memberDirectory, exchangeDirectory));
        }
        return new MemberDirectory(memberDirectory);
    }

    ExchangeDirectory getExchange() {
        return new ExchangeDirectory(exchangeDirectory, CeremonyOptions::printProgress);
    }

    Participant openParticipant() {
        return new Participant(getMemberDirectory(), getExchange(), CeremonyOptions::printProgress);
    }

    String formatCommand(String step) {
        return "nauset ceremony %s --dir %s --exchange %s".formatted(step, memberDirectory, exchangeDirectory);
    }
}
