package org.nauset.cli.inbox;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.nauset.admin.UsageException;
import org.nauset.cli.ConfigOption;
import org.nauset.cli.StandardOutput;
import org.nauset.cli.ValidatorSelection;
import org.nauset.cli.client.LineFiles;
import org.nauset.cli.client.LinePrinter;
import org.nauset.cli.client.ReceiptCommand;
import org.nauset.client.ClientConfig;
import org.nauset.client.ClientContext;
import org.nauset.client.Credentials;
import org.nauset.client.inbox.InboxReader;
import org.nauset.client.line.LineStream;
import org.nauset.client.line.LineStreams;
import org.nauset.client.receipt.ReceiptJson;
import org.nauset.client.receipt.ReceiptVerifier;
import org.nauset.client.sealing.DisclosureJson;
import org.nauset.client.sealing.Disclosures;
import org.nauset.protocol.api.CallerRole;
import org.nauset.protocol.block.Receipt;
import org.nauset.protocol.encoding.ByteReader;
import org.nauset.protocol.file.GenesisFile;
import org.nauset.protocol.file.TextFiles;
import org.nauset.protocol.sealing.Keyring;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code nauset inbox}. */
@Command(
        name = "inbox",
        description = "Reads the instructions that name the member as a recipient, and discloses sealed ones.")
public final class InboxCommand {
    record ImportLine(long importedCount) {}

    static final class EntrySelection {
        @Option(
                names = "--position",
                required = true,
                split = ",",
                paramLabel = "P",
                description = "The position of an entry that the member has sent or received.")
        List<Long> positions = new ArrayList<>();

        @ArgGroup(exclusive = false)
        @Nullable
        ArchivedEntry archivedEntry;
    }

    static final class ArchivedEntry {
        @Option(
                names = "--receipt",
                required = true,
                paramLabel = "FILE",
                description = "For a pruned entry: the output of `nauset audit receipt`.")
        Path receiptFile;

        @Option(
                names = "--payload",
                required = true,
                paramLabel = "FILE",
                description = "That command's --payload-output.")
        Path payloadFile;
    }

    private static final String KEYRING_DESCRIPTION = "The directory of the member's private encryption keys.";

    @Command(
            name = "tail",
            description = "Prints verified entries with their plaintext as JSON lines, and waits for future ones.",
            footer = "%nA line has the fields of an inbox entry of the HTTP reader. After one with the status"
                    + " `key_unavailable`, the command fails.")
    void printEntries(
            @Mixin ConfigOption configOption,
            @Option(names = "--keyring", required = true, paramLabel = "DIR", description = KEYRING_DESCRIPTION)
                    Path keyringDirectory,
            @Option(
                            names = "--from",
                            required = true,
                            paramLabel = "N",
                            description = "The first ordinal, at most the current end.")
                    long fromOrdinal,
            @Option(names = "--validator", paramLabel = "I", description = "Read from this validator only.") @Nullable
                    Integer validatorIndex,
            @Mixin LinePrinter printer) {
        printer.checkOptions();
        UsageException.checkOptionRange("from", fromOrdinal, 0, ByteReader.MAX_COUNTER);
        ClientConfig config = ClientConfig.read(configOption.getFile());
        Keyring keyring = Keyring.open(keyringDirectory);
        try (ClientContext context = ClientContext.open(config);
                LineStream stream = LineStreams.wrapReader(openReader(
                        context,
                        config.readCredentials(context.getGenesis(), CallerRole.READER),
                        keyring,
                        fromOrdinal,
                        validatorIndex))) {
            printer.printStream(stream);
        }
    }

    private static InboxReader openReader(
            ClientContext context,
            Credentials credentials,
            Keyring keyring,
            long fromOrdinal,
            @Nullable Integer validatorIndex) {
        if (validatorIndex == null) {
            return InboxReader.open(context, credentials, keyring, fromOrdinal);
        }
        ValidatorSelection.selectValidators(context, credentials, List.of(validatorIndex));
        return InboxReader.openPinned(context, credentials, keyring, fromOrdinal, validatorIndex);
    }

    @Command(
            name = "disclose",
            description =
                    "Prints a disclosure, with which anyone can read and verify a sealed entry. Needs a reader's key.")
    void discloseEntries(
            @Mixin ConfigOption configOption,
            @Option(names = "--keyring", required = true, paramLabel = "DIR", description = KEYRING_DESCRIPTION)
                    Path keyringDirectory,
            @ArgGroup(multiplicity = "1") EntrySelection selection)
            throws IOException {
        selection.positions.forEach(
                position -> UsageException.checkOptionRange("position", position, 0, ByteReader.MAX_COUNTER));
        Keyring keyring = Keyring.open(keyringDirectory);
        ClientConfig config = ClientConfig.read(configOption.getFile());
        try (ClientContext context = ClientContext.open(config);
                StandardOutput output = new StandardOutput()) {
            Credentials credentials = config.readCredentials(context.getGenesis(), CallerRole.READER);
            ArchivedEntry archived = selection.archivedEntry;
            if (archived != null) {
                Receipt receipt = ReceiptJson.verifyLine(
                        TextFiles.readText(archived.receiptFile, ReceiptJson.MAX_LINE_LENGTH), context.getVerifier());
                output.writeLine(DisclosureJson.formatDisclosure(Disclosures.createDisclosure(
                        context, credentials, keyring, receipt, ReceiptCommand.readPayload(archived.payloadFile))));
            }
            for (long position : selection.positions) {
                output.writeLine(DisclosureJson.formatDisclosure(
                        Disclosures.fetchDisclosure(context, credentials, keyring, position)));
            }
        }
        System.err.println(
                "Keep the output confidential. If its gateway runs 0.4.0 or sets shares_key_blocks, it also opens the other"
                        + " entries that this gateway sealed for the same recipients within an hour.");
    }

    @Command(
            name = "import-disclosure",
            description =
                    "Verifies disclosures, and stores their seeds, so that the member reads entries whose key it has lost.")
    void importDisclosures(
            @Mixin ConfigOption configOption,
            @Option(names = "--keyring", required = true, paramLabel = "DIR", description = KEYRING_DESCRIPTION)
                    Path keyringDirectory,
            @Parameters(paramLabel = "FILE", description = DisclosureCommand.FILE_DESCRIPTION) Path file)
            throws IOException {
        Keyring keyring = Keyring.open(keyringDirectory);
        ReceiptVerifier verifier = new ReceiptVerifier(
                GenesisFile.read(ClientConfig.read(configOption.getFile()).genesisFile()));
        StandardOutput.printLine(new ImportLine(LineFiles.verifyLines(
                file,
                DisclosureJson.MAX_LINE_LENGTH,
                "disclosure",
                json -> DisclosureJson.verifyLine(json, verifier)
                        .importSeed(verifier.getSigningContext().clusterId(), keyring))));
    }
}
