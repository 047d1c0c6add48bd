package org.nauset.cli.client;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import org.nauset.cli.ConfigOption;
import org.nauset.cli.StandardOutput;
import org.nauset.client.receipt.ReceiptJson;
import org.nauset.client.receipt.ReceiptVerifier;
import org.nauset.protocol.block.EntryLeaf;
import org.nauset.protocol.block.Receipt;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.encoding.MalformedException;
import org.nauset.protocol.envelope.EntryKind;
import org.nauset.protocol.file.GenesisFile;
import org.nauset.protocol.genesis.Genesis;
import org.nauset.protocol.genesis.ProtocolParameters;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code nauset receipt}. */
@Command(name = "receipt", description = "Fetches receipts, and verifies them offline.")
public final class ReceiptCommand {
    record ResultLine(long verifiedCount) {}

    @Command(
            name = "fetch",
            description = "Prints the verified receipt of an entry, with a member's or a reader's key.",
            footer = "%nA member's key gets only that member's receipts.")
    void fetchReceipt(@Mixin ConfigOption configOption, @Mixin EntryOptions entry) {
        Receipt receipt = HistoryQueries.runQuery(
                configOption.getFile(), history -> entry.findEntry(history::fetchReceipt, history::fetchReceipt));
        try (StandardOutput output = new StandardOutput()) {
            output.writeLine(ReceiptJson.formatReceipt(receipt));
        }
    }

    @Command(
            name = "verify",
            description = "Verifies a file of receipt lines. Fails at the first invalid line.",
            footer = "%nChecks every field against the genesis file, and prints `verified_count`. A file without"
                    + " receipts is an error.")
    void verifyReceipts(
            @Option(names = "--genesis", required = true, paramLabel = "FILE", description = "The genesis file.")
                    Path genesisFile,
            @Option(names = "--payload", paramLabel = "FILE", description = "Every receipt must be for this payload.")
                    @Nullable
                    Path payloadFile,
            @Parameters(paramLabel = "RECEIPTS", description = "The output of submit, or - for standard input.")
                    Path receiptsFile)
            throws IOException {
        Genesis genesis = GenesisFile.read(genesisFile);
        ReceiptVerifier verifier = new ReceiptVerifier(genesis);
        Digest payloadDigest = payloadFile == null ? null : EntryLeaf.computePayloadDigest(readPayload(payloadFile));
        long verifiedCount = LineFiles.verifyLines(receiptsFile, ReceiptJson.MAX_LINE_LENGTH, "receipt", json -> {
            EntryLeaf leaf = ReceiptJson.verifyLine(json, verifier).leaf();
            String kindName = leaf.kind().name().toLowerCase(Locale.ROOT);
            if (payloadDigest != null
                    && leaf.kind() != EntryKind.INSTRUCTION
                    && !leaf.kind().isRegistration()) {
                throw new MalformedException(
                        "it has kind=" + kindName + "; expected an entry that orders " + payloadFile);
            }
            if (payloadDigest != null && !leaf.payloadDigest().equals(payloadDigest)) {
                throw new MalformedException("it has kind=%s and payload_digest=%s; expected that of %s%s"
                        .formatted(
                                kindName,
                                leaf.payloadDigest().toHex(),
                                payloadFile,
                                leaf.attributes().isSealed()
                                        ? "; the entry is sealed, so only `nauset disclosure verify` proves its plaintext"
                                        : ""));
            }
        });
        StandardOutput.printLine(new ResultLine(verifiedCount));
    }

    public static Bytes readPayload(Path file) throws IOException {
        // A later epoch may have raised the genesis limit.
        MalformedException.checkRange("payloadBytes", Files.size(file), 0, ProtocolParameters.ENVELOPE_BYTES_LIMIT);
        return Bytes.wrap(Files.readAllBytes(file));
    }
}
