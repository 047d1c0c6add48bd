package org.nauset.cli.inbox;

import java.nio.file.Path;
import org.nauset.admin.UsageException;
import org.nauset.cli.ConfigOption;
import org.nauset.cli.client.LinePrinter;
import org.nauset.client.ClientConfig;
import org.nauset.client.ClientContext;
import org.nauset.client.inbox.InboxReader;
import org.nauset.client.line.InboxLineStream;
import org.nauset.client.line.LineStream;
import org.nauset.protocol.api.CallerRole;
import org.nauset.protocol.encoding.ByteReader;
import org.nauset.protocol.sealing.Keyring;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code nauset inbox}. */
@Command(name = "inbox", description = "Reads the instructions that name the member as a recipient.")
public final class InboxCommand {
    @Command(
            name = "tail",
            description = "Prints verified entries with their plaintext as JSON lines, and waits for future ones.")
    void printEntries(
            @Mixin ConfigOption configOption,
            @Option(
                            names = "--keyring",
                            required = true,
                            paramLabel = "DIR",
                            description = "The member's encryption keys.")
                    Path keyringDirectory,
            @Option(names = "--from", required = true, paramLabel = "N", description = "The first ordinal.")
                    long fromOrdinal,
            @Mixin LinePrinter printer) {
        printer.checkOptions();
        UsageException.checkOptionRange("from", fromOrdinal, 0, ByteReader.MAX_COUNTER);
        ClientConfig config = ClientConfig.read(configOption.getFile());
        Keyring keyring = Keyring.open(keyringDirectory);
        try (ClientContext context = ClientContext.open(config);
                LineStream stream = new InboxLineStream(InboxReader.open(
                        context,
                        config.readCredentials(context.getGenesis(), CallerRole.READER),
                        keyring,
                        fromOrdinal))) {
            printer.printStream(stream);
        }
    }
}
