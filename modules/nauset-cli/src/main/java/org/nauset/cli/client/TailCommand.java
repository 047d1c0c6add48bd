package org.nauset.cli.client;

import com.google.common.primitives.Longs;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.nauset.admin.UsageException;
import org.nauset.cli.ConfigOption;
import org.nauset.cli.ValidatorSelection;
import org.nauset.client.ClientConfig;
import org.nauset.client.ClientContext;
import org.nauset.client.Credentials;
import org.nauset.client.line.LineStream;
import org.nauset.client.line.LineStreams;
import org.nauset.client.reader.EntryReader;
import org.nauset.client.reader.HistoryClient;
import org.nauset.protocol.api.CallerRole;
import org.nauset.protocol.encoding.ByteReader;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code nauset tail}. */
@Command(
        name = "tail",
        description = "Prints verified entries as JSON lines, and waits for future ones.",
        footer = "%nNeeds a reader's configuration, and changes validator when one fails, lies or lags. A line"
                + " has `position`, `kind`, `member`, `gateway`, `sequence`, `ordinal`, `height`, `timestamp`,"
                + " any `attributes` and `payload_base64`. A watermark's line has `watermark` and"
                + " `next_position`.")
public final class TailCommand implements Runnable {
    @Mixin
    ConfigOption configOption;

    static final class StartOptions {
        @Option(
                names = "--from",
                paramLabel = "P",
                description = "The first position, at most the current end, or latest for that end.")
        String position = "";

        @Option(
                names = "--from-time",
                paramLabel = "T",
                converter = TimeConverter.class,
                description = "The lowest block time, in ISO 8601 with an offset.")
        @Nullable
        Instant time;
    }

    @ArgGroup(multiplicity = "1")
    StartOptions start;

    @Mixin
    LinePrinter printer;

    @Option(names = "--validator", paramLabel = "I", description = "Read from this validator only.")
    @Nullable
    Integer validatorIndex;

    @Override
    public void run() {
        printer.checkOptions();
        ClientConfig config = ClientConfig.read(configOption.getFile());
        try (ClientContext context = ClientContext.open(config);
                LineStream stream = LineStreams.wrapReader(
                        openReader(context, config.readCredentials(context.getGenesis(), CallerRole.READER)))) {
            printer.printStream(stream);
        }
    }

    private long findStartPosition(ClientContext context, Credentials credentials) {
        if (start.time == null && !start.position.equals("latest")) {
            Long position = Longs.tryParse(start.position);
            if (position == null) {
                throw new UsageException("from=" + start.position + "; expected a position or latest");
            }
            return UsageException.checkOptionRange("from", position, 0, ByteReader.MAX_COUNTER);
        }
        try (HistoryClient history = new HistoryClient(context, credentials)) {
            return start.time == null ? history.findEndPosition() : history.findPosition(start.time);
        }
    }

    private EntryReader openReader(ClientContext context, Credentials credentials) {
        long fromPosition = findStartPosition(context, credentials);
        if (validatorIndex == null) {
            return EntryReader.open(context, credentials, fromPosition);
        }
        ValidatorSelection.selectValidators(context, credentials, List.of(validatorIndex));
        return EntryReader.openPinned(context, credentials, fromPosition, validatorIndex);
    }
}
