package org.nauset.cli.client;

import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.EnumValueDescriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import org.nauset.admin.CommandException;
import org.nauset.cli.ConfigOption;
import org.nauset.cli.StandardOutput;
import org.nauset.cli.ValidatorSelection;
import org.nauset.client.ClientConfig;
import org.nauset.client.ClientContext;
import org.nauset.client.ClientException;
import org.nauset.client.ClusterClient;
import org.nauset.client.Credentials;
import org.nauset.protocol.api.ApiMessages;
import org.nauset.protocol.api.CallerRole;
import org.nauset.protocol.grpc.ValidatorStatus;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code nauset status}. */
@Command(
        name = "status",
        description = "Prints each validator's own report as a JSON line. Fails unless all of them answer.",
        footer = {
            "%nAccepts the configuration of a gateway, reader or member. A line has the fields of"
                    + " `ValidatorStatus` in nauset.proto and `notes` on what needs attention, or else"
                    + " `validator_index` and `error`. Nothing in it is verified.",
            "%nIn the table, AGE MS is the time since the last checkpoint, SAFE TO is what /maintenancez"
                    + " permits (`wipe`, only `restart`, or `nothing`), and STORED HEIGHTS has the newest ranges of"
                    + " stored blocks. A validator counts as active if it signs, and is neither muted, stalled nor"
                    + " behind."
        })
public final class StatusCommand implements Runnable {

    @Mixin
    ConfigOption configOption;

    @Option(names = "--validator", paramLabel = "I", description = "Query this validator only.")
    @Nullable
    Integer validatorIndex;

    @Option(names = "--watch", description = "Show a table that refreshes every second.")
    boolean isWatching;

    @Option(names = "--count", paramLabel = "K", description = "With --watch: exit after K tables.")
    long tableCount = Long.MAX_VALUE;

    record ErrorLine(int validatorIndex, String error) {}

    @Override
    public void run() {
        ClientConfig config = ClientConfig.read(configOption.getFile());
        try (ClientContext context = ClientContext.open(config)) {
            printStatus(context, config.readCredentials(context.getGenesis(), CallerRole.READER));
        }
    }

    private void printStatus(ClientContext context, Credentials credentials) {
        List<Integer> indexes = ValidatorSelection.selectValidators(
                context, credentials, validatorIndex == null ? List.of() : List.of(validatorIndex));
        try (ClusterClient client = new ClusterClient(context, credentials);
                ExecutorService executor = Executors.newFixedThreadPool(ValidatorSelection.MAX_PARALLEL_CALLS);
                StandardOutput output = new StandardOutput()) {
            IntFunction<CompletableFuture<StatusReport>> query =
                    index -> CompletableFuture.supplyAsync(() -> queryValidator(client, index), executor);
            if (isWatching) {
                StatusWatcher.watchStatus(context, validatorIndex, query, tableCount, output);
            } else {
                printLines(indexes, indexes.stream().map(query::apply).toList(), output);
            }
        }
    }

    private static void printLines(
            List<Integer> indexes, List<CompletableFuture<StatusReport>> reports, StandardOutput output) {
        int failureCount = 0;
        for (int lineIndex = 0; lineIndex < indexes.size(); lineIndex++) {
            switch (reports.get(lineIndex).join()) {
                case StatusReport.Answer(ValidatorStatus status) -> output.writeJsonLine(convertStatus(status));
                case StatusReport.Failure(String error) -> {
                    output.writeJsonLine(new ErrorLine(indexes.get(lineIndex), error));
                    failureCount++;
                }
            }
        }
        if (failureCount > 0) {
            throw new CommandException("%s of %s validators gave no status".formatted(failureCount, indexes.size()));
        }
    }

    private static StatusReport queryValidator(ClusterClient client, int index) {
        try {
            return new StatusReport.Answer(client.getStatus(index));
        } catch (ClientException e) {
            return new StatusReport.Failure(String.valueOf(e.getMessage()));
        }
    }

    /** Protobuf's own JSON would quote 64-bit integers and write the cluster ID in Base64. */
    private static Map<String, Object> convertStatus(ValidatorStatus status) {
        Map<String, Object> fields = new LinkedHashMap<>();
        for (FieldDescriptor field : ValidatorStatus.getDescriptor().getFields()) {
            fields.put(
                    field.getName(),
                    switch (status.getField(field)) {
                        case ByteString bytes -> ApiMessages.toBytes(bytes);
                        case EnumValueDescriptor value -> value.getName().toLowerCase(Locale.ROOT);
                        case Object value -> value;
                    });
        }
        fields.remove("checkpoint");
        fields.put(
                "stored_heights",
                status.getStoredHeightsList().stream()
                        .map(range -> List.of(range.getFirstHeight(), range.getLastHeight()))
                        .toList());
        fields.put("notes", StatusTable.listNotes(status));
        return fields;
    }
}
