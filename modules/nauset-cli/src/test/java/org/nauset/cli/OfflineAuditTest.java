package org.nauset.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.nauset.client.receipt.ReceiptJson;
import org.nauset.protocol.block.CertifiedBlock;
import org.nauset.protocol.block.Checkpoint;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.storage.file.FileKind;

/** The audit and forks commands, on directories with planted defects. */
class OfflineAuditTest extends OfflineTestBase {
    private static final List<CertifiedBlock> CHAIN =
            TestLog.extendChain(List.of(), 12, Bytes.wrap("original".getBytes(ISO_8859_1)));
    private static final List<CertifiedBlock> OTHER_CHAIN =
            TestLog.extendChain(CHAIN.subList(0, 6), 12, Bytes.parseHex("ff"));

    @Test
    void acceptsAnIntactLogAndRejectsChangedContent() throws Exception {
        Path data = writeLog("data", CHAIN);
        assertThat(runCommand("audit", "verify", data).assertSuccess().output())
                .hasLineCount(1)
                .contains(
                        "\"block_count\":12,\"entry_count\":12,",
                        CHAIN.getLast().getHeader().computeDigest().toHex());

        Path segment = data.resolve(FileKind.SEGMENT.formatName(1));
        Files.writeString(
                segment, Files.readString(segment, ISO_8859_1).replaceFirst("original", "replaced"), ISO_8859_1);
        runCommand("audit", "verify", data).assertFailure(data.toString());
        runCommand("audit", "verify", Files.createDirectory(directory.resolve("empty")))
                .assertFailure("no log found");
    }

    @Test
    void reportsEveryGapInvalidCheckpointAndBrokenLink() throws Exception {
        List<CertifiedBlock> blocks = new ArrayList<>(CHAIN);
        blocks.set(11, OTHER_CHAIN.get(11));
        CertifiedBlock block = CHAIN.get(7);
        Checkpoint invalidCheckpoint =
                new Checkpoint(block.getHeader(), CHAIN.get(0).checkpoint().signature());
        blocks.set(7, new CertifiedBlock(invalidCheckpoint, block.batch(), block.entries(), block.tree()));
        blocks.subList(3, 5).clear();
        blocks.removeFirst();

        CommandResult result =
                runCommand("audit", "verify", writeLog("data", blocks)).assertFailure("problem_count=4");

        assertThat(result.parseLines().subList(0, 4))
                .map(line ->
                        line.get("problem").asText() + " " + line.get("first_height") + "-" + line.get("last_height"))
                .containsExactly("gap 1-1", "gap 4-5", "invalid_block 8-8", "broken_chain 12-12");
    }

    @Test
    void provesOnlyAStoredEntryWithAValidCheckpoint() throws Exception {
        CertifiedBlock block = CHAIN.get(1);
        Checkpoint invalidCheckpoint =
                new Checkpoint(block.getHeader(), CHAIN.getFirst().checkpoint().signature());
        Path data = writeLog(
                "data",
                List.of(
                        CHAIN.getFirst(),
                        new CertifiedBlock(invalidCheckpoint, block.batch(), block.entries(), block.tree())));

        assertThat(runCommand("audit", "receipt", data, "--position=0")
                        .assertSuccess()
                        .output())
                .isEqualTo(ReceiptJson.formatReceipt(CHAIN.getFirst().createReceipt(0)) + "\n");
        runCommand("audit", "receipt", data, "--position=1").assertFailure("signature at height=2 is invalid");
        runCommand("audit", "receipt", data, "--position=3").assertFailure("no stored entry has position=3");
        runCommand("audit", "receipt", data, "--sequence=0").assertFailure("--gateway and --sequence");
    }

    @Test
    void comparesOverlappingOrdersAndFindsTheFirstConflict() throws Exception {
        String whole = "--data-dir=" + writeLog("whole", CHAIN);
        String prefix = "--data-dir=" + writeLog("prefix", CHAIN.subList(0, 3));
        String suffix = "--data-dir=" + writeLog("suffix", CHAIN.subList(6, 12));
        String other = "--data-dir=" + writeLog("other", OTHER_CHAIN);

        assertThat(runCommand("audit", "compare", suffix, whole, prefix)
                        .assertSuccess()
                        .output())
                .endsWith("{\"compared_count\":9}\n");
        runCommand("audit", "compare", prefix, other, suffix)
                .assertFailure("conflicting certified blocks at position=6");
        runCommand("audit", "compare", prefix, suffix).assertFailure("nothing was compared");
    }

    @Test
    void exportsForkProofsThatVerifyOffline() throws Exception {
        byte[] seed = TestLog.CLUSTER.memberSecrets().get(2).validatorSeed().toByteArray();
        Path data = TestLog.writeForkProof(directory.resolve("data"), TestLog.GENESIS, 2, seed);
        String proofs = runCommand("forks", "export", "--data-dir=" + data)
                .assertSuccess()
                .output();

        assertThat(verifyProofs(proofs).assertSuccess().output())
                .isEqualTo("{\"verified_count\":1,\"validators\":[2]}\n");
        verifyProofs(proofs.replace("\"validator\":2", "\"validator\":1"))
                .assertFailure("line 1", "expected validator=2");
        verifyProofs(proofs.replace("00020000000000000007", "00010000000000000007"))
                .assertFailure("not signed by creator=1");

        // The form that release 0.1.0 exported.
        verifyProofs(proofs.replace("\"epoch\":0,", "").replace(",\"epoch_proofs\":[]", ""))
                .assertSuccess();

        Path forged = TestLog.writeForkProof(directory.resolve("forged"), TestLog.GENESIS, 1, seed);
        CommandResult listing = runCommand("forks", "list", "--data-dir=" + forged, "--data-dir=" + data)
                .assertFailure("1 of 2 sources failed", "not signed by creator=1");
        assertThat(listing.output()).hasLineCount(1).contains("\"validator\":2", data.toString());
    }

    private CommandResult verifyProofs(String proofs) throws Exception {
        return CommandResult.runCommand(directory, proofs, "forks", "verify", "--genesis", genesisFile, "-");
    }

    private Path writeLog(String name, List<CertifiedBlock> blocks) {
        return TestLog.writeBlocks(directory.resolve(name), blocks);
    }
}
