package org.nauset.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.nauset.protocol.block.CertifiedBlock;
import org.nauset.protocol.block.Checkpoint;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.file.GenesisFile;

/** The block at height h has the time h ms, and h mod 3 entries. */
class OfflineExportTest {
    private static final List<CertifiedBlock> CHAIN = TestLog.extendChain(List.of(), 12, Bytes.parseHex("ff"));

    @TempDir
    Path directory;

    @Test
    void exportsHalfOpenRangesOfPositionsAndTimes() throws Exception {
        TestLog.writeBlocks(directory.resolve("data"), CHAIN);

        assertThat(exportPositions()).isEqualTo(IntStream.range(0, 12).boxed().toList());
        assertThat(exportPositions("--from=2", "--to=5")).containsExactly(2, 3, 4);
        assertThat(exportPositions("--from-time=1970-01-01T01:00:00.005+01:00", "--to-time=1970-01-01T00:00:00.008Z"))
                .containsExactly(4, 5, 6);
        assertThat(exportPositions("--member=1")).isEmpty();
        assertThat(exportPositions("--member=member-0", createEpochsOption())).hasSize(12);
        runExport("--member=9").assertFailure("member=9; expected one of member-0, ", "--epochs");
        runExport("--to=13").assertFailure("to=13");
        runExport("--to-time=1970-01-01T00:00:00.0121Z").assertFailure("the stored blocks end before");
        runExport("--to-time=1970-01-01T00:00:00").assertFailure("with an offset");
    }

    /** `inbox tail` needs a validator that retains the inbox, and `export` selects only by sender. */
    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void exportsAnInboxFromStoredBlocks() throws Exception {
        TestLog.writeBlocks(directory.resolve("data"), CHAIN);

        runExport("--inbox=0").assertSuccess();
    }

    @Test
    void failsAtAGapOrAnInvalidCheckpoint() throws Exception {
        List<CertifiedBlock> blocks = new ArrayList<>(CHAIN);
        CertifiedBlock block = CHAIN.get(10);
        blocks.set(
                10,
                new CertifiedBlock(
                        new Checkpoint(
                                block.getHeader(), CHAIN.getFirst().checkpoint().signature()),
                        List.of(),
                        block.entries(),
                        block.tree()));
        blocks.remove(4);
        TestLog.writeBlocks(directory.resolve("data"), blocks);

        assertThat(runExport("--to=9")
                        .assertFailure("positions from 4 to 5 are not stored")
                        .output())
                .hasLineCount(4);
        runExport("--from-time=1970-01-01T00:00:00.005Z").assertFailure("are not stored");
        runExport("--from=6").assertFailure("signature at height=11 is invalid");
    }

    @Test
    void refusesAMemberNameThatAnUnknownLaterMemberMayHave() throws Exception {
        TestLog.writeBlocks(directory.resolve("data"), TestLog.extendChain(CHAIN, 14, Bytes.EMPTY, 4));

        runExport("--member=member-0", "--to=12").assertFailure("a change can rename members", "--epochs");
        runExport("--member=member-0", createEpochsOption()).assertFailure("memberIndex=4", "--epochs");
        assertThat(exportPositions("--member=member-0", "--to=12", createEpochsOption()))
                .hasSize(12);
        assertThat(exportPositions("--member=0")).hasSize(12);
    }

    /** The key directory of a validator that has seen no change. */
    private String createEpochsOption() throws Exception {
        return "--epochs=" + Files.createDirectories(directory.resolve("epochs"));
    }

    private List<Integer> exportPositions(String... options) throws Exception {
        return runExport(options).assertSuccess().parseLines().stream()
                .map(line -> line.get("position").asInt())
                .toList();
    }

    private CommandResult runExport(String... options) throws Exception {
        Path genesisFile = directory.resolve("genesis.json");
        GenesisFile.write(genesisFile, TestLog.GENESIS);
        return CommandResult.runCommand(
                directory,
                "",
                Stream.concat(
                                Stream.of("export", "--genesis", genesisFile, directory.resolve("data")),
                                Stream.of(options))
                        .toArray());
    }
}
