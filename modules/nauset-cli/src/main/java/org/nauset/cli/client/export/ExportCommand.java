package org.nauset.cli.client.export;

import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.function.ToIntBiFunction;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.nauset.admin.CommandException;
import org.nauset.admin.MemberProfile;
import org.nauset.admin.ProgressReporter;
import org.nauset.admin.UsageException;
import org.nauset.cli.EpochsOption;
import org.nauset.cli.StandardOutput;
import org.nauset.cli.client.TimeConverter;
import org.nauset.client.ClientConfig;
import org.nauset.client.ClientContext;
import org.nauset.client.Credentials;
import org.nauset.client.line.EntryLine;
import org.nauset.client.reader.EntryBlock;
import org.nauset.client.reader.HistoryClient;
import org.nauset.protocol.api.CallerRole;
import org.nauset.protocol.block.BlockHeader;
import org.nauset.protocol.block.Entry;
import org.nauset.protocol.encoding.ByteWriter;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.MalformedException;
import org.nauset.protocol.epoch.EpochChain;
import org.nauset.protocol.file.GenesisFile;
import org.nauset.protocol.file.JsonDocuments;
import org.nauset.protocol.genesis.Genesis;
import org.nauset.protocol.genesis.Member;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code nauset export}. */
@Command(
        name = "export",
        description = "Prints a range of verified entries as JSON lines, from a cluster or from directories.",
        footer = "%nPrints the lines of `tail`. It verifies every block and fails at a gap, so exit code 0"
                + " means that the range is complete. An end that the source has not reached is an error. With"
                + " `--config`, the default end and `--member` need a cluster that is ordering. With"
                + " `--genesis`, a member's name or an added member needs current `--epochs`.")
public final class ExportCommand implements Runnable {
    /** Each task holds one block and its text. */
    private static final int PARALLELISM = Math.min(32, Runtime.getRuntime().availableProcessors());

    private static final int LINE_OVERHEAD_BYTES = 256;
    private static final Duration EPOCH_TIMEOUT = Duration.ofSeconds(30);

    /** The lines of the positions from firstPosition to endPosition, exclusive. */
    private record Chunk(long firstPosition, long endPosition, int lineCount, Bytes text) {}

    @Option(
            names = "--config",
            paramLabel = "FILE",
            description = "A reader's configuration, to read from the cluster.")
    @Nullable
    Path configFile;

    @Option(names = "--genesis", paramLabel = "FILE", description = "The genesis file, to read DIR offline.")
    @Nullable
    Path genesisFile;

    @Parameters(
            paramLabel = "DIR",
            description = "With --genesis: a data directory, an archive directory, a .toml file with `archive_url`, or"
                    + " several of them.")
    List<Path> directories = new ArrayList<>();

    @Option(
            names = "--from",
            paramLabel = "P",
            description =
                    "The first position. Default: 0, or the first that DIR should hold, so a trimmed archive needs it.")
    @Nullable
    Long fromPosition;

    @Option(names = "--to", paramLabel = "P", description = "The position after the last. Default: the current end.")
    @Nullable
    Long toPosition;

    @Option(
            names = "--from-time",
            paramLabel = "T",
            converter = TimeConverter.class,
            description = "In place of --from: the lowest block time, in ISO 8601 with an offset.")
    @Nullable
    Instant fromTime;

    @Option(
            names = "--to-time",
            paramLabel = "T",
            converter = TimeConverter.class,
            description = "In place of --to: the block time at which the range ends, exclusive.")
    @Nullable
    Instant toTime;

    @Option(
            names = "--member",
            paramLabel = "MEMBER",
            description = "Prints only the entries of the member with this name or index.")
    @Nullable
    String member;

    @Mixin
    EpochsOption epochsOption;

    private @Nullable Integer memberIndex;

    /** If the member is selected by name: the members from this index on are unknown, and may have that name too. */
    private int firstUnnamedIndex = Integer.MAX_VALUE;

    private long nextPosition;
    private long lineCount;

    @Override
    public void run() {
        checkRangeOptions();
        if (configFile != null && genesisFile == null && directories.isEmpty()) {
            ClientConfig config = ClientConfig.read(configFile);
            try (ClientContext context = ClientContext.open(config)) {
                Credentials credentials = config.readCredentials(context.getGenesis(), CallerRole.READER);
                credentials.checkRole(CallerRole.READER);
                try (HistoryClient history = new HistoryClient(context, credentials)) {
                    if (member != null) {
                        // One validator may conceal the change that has given the name to another member.
                        history.findEndPosition(Long.MAX_VALUE, EPOCH_TIMEOUT);
                        selectMember(member, context.getEpochChain(), MemberProfile::findMemberIndex);
                    }
                    exportEntries(new ClusterSource(context, credentials, history));
                }
            }
        } else if (configFile == null && genesisFile != null && !directories.isEmpty()) {
            Genesis genesis = GenesisFile.read(genesisFile);
            if (member != null) {
                selectMember(member, epochsOption.readEpochs(genesis), EpochsOption::findMemberIndex);
                if (firstUnnamedIndex != Integer.MAX_VALUE && !epochsOption.isGiven()) {
                    throw new CommandException(
                            "a change can rename members, so member=" + member + " needs --epochs; or give its index");
                }
            }
            exportEntries(new StoredSource(genesis, directories));
        } else {
            throw new UsageException("expected either --config, or --genesis and a directory");
        }
    }

    private void checkRangeOptions() {
        if ((fromPosition != null && fromTime != null) || (toPosition != null && toTime != null)) {
            throw new UsageException("expected either a position or a time for each end of the range");
        }
        if (fromTime != null && toTime != null && fromTime.isAfter(toTime)) {
            throw new UsageException("from-time=" + fromTime + "; expected at most to-time=" + toTime);
        }
        long maxFromPosition = toPosition == null
                ? Long.MAX_VALUE
                : UsageException.checkOptionRange("to", toPosition, 0, Long.MAX_VALUE);
        if (fromPosition != null) {
            UsageException.checkOptionRange("from", fromPosition, 0, maxFromPosition);
        }
    }

    private void selectMember(String nameOrIndex, EpochChain epochs, ToIntBiFunction<List<Member>, String> finder) {
        int index = finder.applyAsInt(listAllMembers(epochs), nameOrIndex);
        memberIndex = index;
        if (!MemberProfile.isIndex(nameOrIndex, index)) {
            firstUnnamedIndex = epochs.getNewest().committee().nextMemberIndex();
        }
    }

    /** Includes removed members, whose entries stay in the order. The newest epoch's come first. */
    private static List<Member> listAllMembers(EpochChain epochs) {
        return epochs.getEpochs().reversed().stream()
                .flatMap(epoch -> epoch.committee().members().stream())
                .toList();
    }

    private void exportEntries(ExportSource source) {
        long firstPosition = fromTime != null
                ? source.findPosition(fromTime)
                : Objects.requireNonNullElseGet(fromPosition, source::findFirstPosition);
        long lastKnownPosition = toTime != null
                ? source.findPosition(toTime)
                : toPosition != null ? source.findEndPosition(toPosition) : source.findEndPosition();
        long endPosition = toPosition == null
                ? lastKnownPosition
                : MalformedException.checkRange("to", toPosition, 0, lastKnownPosition);
        nextPosition = MalformedException.checkRange("from", firstPosition, 0, endPosition);
        ProgressReporter progress = new ProgressReporter();
        try (StandardOutput output = new StandardOutput();
                Stream<Supplier<EntryBlock>> blocks =
                        firstPosition == endPosition ? Stream.empty() : source.readBlocks(firstPosition, endPosition)) {
            blocks.gather(Gatherers.mapConcurrent(
                            PARALLELISM, block -> formatBlock(block.get(), firstPosition, endPosition)))
                    .filter(chunk -> chunk.firstPosition() < chunk.endPosition())
                    .forEachOrdered(chunk -> {
                        checkContinuity(chunk.firstPosition());
                        output.writeBytes(chunk.text());
                        nextPosition = chunk.endPosition();
                        lineCount += chunk.lineCount();
                        progress.reportProgress(() -> "Checked up to entry %s of %s."
                                .formatted(nextPosition - firstPosition, endPosition - firstPosition));
                    });
            checkContinuity(endPosition);
        }
        System.err.printf("Exported %d entries: from=%d, to=%d.%n", lineCount, firstPosition, endPosition);
    }

    private void checkContinuity(long position) {
        if (position != nextPosition) {
            throw new CommandException("the positions from %s to %s are not stored; the output ends before them"
                    .formatted(nextPosition, position - 1));
        }
    }

    private boolean isSelected(Entry entry) {
        if (entry.memberIndex() >= firstUnnamedIndex) {
            throw new CommandException(
                    "position=%s belongs to memberIndex=%s, whose name is unknown; give member=%s as an index, or newer --epochs"
                            .formatted(entry.position(), entry.memberIndex(), member));
        }
        return memberIndex == null || entry.memberIndex() == memberIndex;
    }

    private Chunk formatBlock(EntryBlock block, long firstPosition, long endPosition) {
        BlockHeader header = block.checkpoint().header();
        List<Entry> entries = block.entries().stream()
                .filter(entry ->
                        entry.position() >= firstPosition && entry.position() < endPosition && isSelected(entry))
                .toList();
        ByteWriter text = new ByteWriter(entries.stream()
                .mapToInt(entry -> LINE_OVERHEAD_BYTES + entry.payload().getLength() * 4 / 3)
                .sum());
        for (Entry entry : entries) {
            text.writeFixedBytes(Bytes.wrap(JsonDocuments.encodeDocument(EntryLine.fromEntry(entry, header))))
                    .writeUnsignedByte('\n');
        }
        return new Chunk(
                Math.max(firstPosition, header.firstPosition()),
                Math.min(endPosition, header.getEndPosition()),
                entries.size(),
                text.toBytes());
    }
}
