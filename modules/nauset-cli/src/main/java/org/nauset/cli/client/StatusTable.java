package org.nauset.cli.client;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.nauset.protocol.genesis.Genesis;
import org.nauset.protocol.grpc.ValidatorStatus;

/** Formats validators' reports for people. */
final class StatusTable {
    private static final String ROW_FORMAT = "%3s %-16.16s %-11s %9s %9s %13s %7s %5s %9s %9s %-7.16s  %s";
    private static final String DEALER_KEYS_NOTE = "test-only dealer keys";

    private StatusTable() {}

    /** Conditions that need an operator's attention. */
    static List<String> listNotes(ValidatorStatus status) {
        List<String> notes = new ArrayList<>();
        if (status.getHasDealerKeys()) {
            notes.add(DEALER_KEYS_NOTE);
        }
        if (status.getPhase() != ValidatorStatus.Phase.ACTIVE
                && status.getClusterHeight() > status.getCertifiedHeight()) {
            notes.add("catch-up at height %s of %s".formatted(status.getCertifiedHeight(), status.getClusterHeight()));
        }
        if (status.getMissingBlockHeight() > 0) {
            notes.add("backfill at height %s of %s"
                    .formatted(status.getMissingBlockHeight(), status.getCertifiedHeight()));
        }
        if (status.getMutedValidatorsCount() > 0) {
            notes.add("muted " + status.getMutedValidatorsList());
        }
        if (status.getIsDiskNearlyFull()) {
            notes.add("disk nearly full");
        }
        return notes;
    }

    /** @param reports by validator index, in ascending order */
    static List<String> formatTable(Genesis genesis, Map<Integer, StatusReport> reports) {
        long activeCount = reports.values().stream()
                .filter(report -> report instanceof StatusReport.Answer(ValidatorStatus status)
                        && status.getPhase() == ValidatorStatus.Phase.ACTIVE)
                .count();
        List<String> lines = new ArrayList<>();
        lines.add("%s of %s validators are active; a quorum is %s%s"
                .formatted(
                        activeCount,
                        reports.size(),
                        genesis.getQuorumSize(),
                        genesis.hasDealerKeys() ? "; " + DEALER_KEYS_NOTE : ""));
        lines.add(ROW_FORMAT.formatted(
                "#",
                "MEMBER",
                "PHASE",
                "ROUND",
                "HEIGHT",
                "NEXT POSITION",
                "AGE MS",
                "PEERS",
                "LOG GB",
                "FREE GB",
                "VERSION",
                "NOTES"));
        reports.forEach((index, report) ->
                lines.add(formatRow(index, genesis.members().get(index).name(), report)));
        // Names and error messages come from other members, and must not control the terminal.
        return lines.stream()
                .map(line -> line.replaceAll("\\p{Cc}", " ").stripTrailing())
                .toList();
    }

    private static String formatRow(int index, String name, StatusReport report) {
        return switch (report) {
            case StatusReport.Failure(String error) ->
                String.format(Locale.ROOT, "%3d %-16.16s %-11s %.160s", index, name, "no answer", error);
            case StatusReport.Answer(ValidatorStatus status) -> {
                List<String> notes = listNotes(status);
                notes.remove(DEALER_KEYS_NOTE);
                yield ROW_FORMAT.formatted(
                        index,
                        name,
                        status.getPhase().name().toLowerCase(Locale.ROOT),
                        status.getLastSignedRound(),
                        status.getCertifiedHeight(),
                        status.getNextPosition(),
                        status.getMillisSinceCheckpoint(),
                        status.getConnectedPeersCount(),
                        formatGigabytes(status.getStoredBytes()),
                        formatGigabytes(status.getFreeDiskBytes()),
                        status.getSoftwareVersion().isEmpty() ? "0.1.0" : status.getSoftwareVersion(),
                        String.join("; ", notes));
            }
        };
    }

    private static String formatGigabytes(long sizeBytes) {
        return String.format(Locale.ROOT, "%.1f", sizeBytes / 1e9);
    }
}
