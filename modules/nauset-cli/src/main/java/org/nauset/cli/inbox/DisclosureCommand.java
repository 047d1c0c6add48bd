package org.nauset.cli.inbox;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.nauset.cli.StandardOutput;
import org.nauset.cli.client.LineFiles;
import org.nauset.client.receipt.ReceiptVerifier;
import org.nauset.client.sealing.DisclosureJson;
import org.nauset.protocol.block.EntryLeaf;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.file.GenesisFile;
import org.nauset.protocol.sealing.Disclosure;
import org.nauset.protocol.sealing.OpenedPayload;
import org.nauset.protocol.sealing.PayloadStatus;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code nauset disclosure}. */
@Command(name = "disclosure", description = "Verifies and opens disclosures offline.")
public final class DisclosureCommand {
    static final String FILE_DESCRIPTION = "The output of `nauset inbox disclose`, or - for standard input.";

    @SuppressWarnings("ArrayRecordComponent") // A line is only written.
    record DisclosedLine(
            long position,
            int member,
            Bytes gateway,
            long sequence,
            long timestamp,
            List<Integer> recipients,
            PayloadStatus status,
            byte[] payloadBase64) {}

    @Command(
            name = "verify",
            description =
                    "Prints each disclosed entry as its parties read it. Fails at the first line that proves nothing.")
    void verifyDisclosures(
            @Option(names = "--genesis", required = true, paramLabel = "FILE", description = "The genesis file.")
                    Path genesisFile,
            @Parameters(paramLabel = "FILE", description = FILE_DESCRIPTION) Path file)
            throws IOException {
        ReceiptVerifier verifier = new ReceiptVerifier(GenesisFile.read(genesisFile));
        try (StandardOutput output = new StandardOutput()) {
            LineFiles.verifyLines(file, DisclosureJson.MAX_LINE_LENGTH, "disclosure", json -> {
                Disclosure disclosure = DisclosureJson.verifyLine(json, verifier);
                OpenedPayload opened =
                        disclosure.openPayload(verifier.getSigningContext().clusterId());
                EntryLeaf leaf = disclosure.receipt().leaf();
                output.writeJsonLine(new DisclosedLine(
                        leaf.position(),
                        leaf.memberIndex(),
                        leaf.clientId().toBytes(),
                        leaf.sequence(),
                        disclosure.receipt().checkpoint().header().timestampMillis(),
                        leaf.attributes().getRecipients(),
                        opened.status(),
                        opened.plaintext().toByteArray()));
            });
        }
    }
}
