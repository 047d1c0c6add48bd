package org.nauset.cli.client;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.nauset.protocol.epoch.EpochChain;
import org.nauset.protocol.genesis.Committee;
import org.nauset.protocol.grpc.ValidatorStatus;
import org.nauset.validator.api.ServiceStatus;

/** Formats validators' reports for people. */
final class StatusTable {
    private static final String ROW_FORMAT = "%3s %-16.16s %-11s %9s %9s %13s %7s %5s %9s %9s %-7.16s %-7s %-19s  %s";
    private static final int MAX_SHOWN_RANGE_COUNT = 3;
    /** Five seconds at the default round interval. */
    private static final int MAX_SIGNING_LAG_ROUNDS = 100;

    private static final String DEALER_KEYS_NOTE = "test-only dealer keys";

    private static final Set<ValidatorStatus.Role> NON_VOTING_ROLES =
            Set.of(ValidatorStatus.Role.JOINING, ValidatorStatus.Role.OBSERVING, ValidatorStatus.Role.RETIRED);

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
        if (NON_VOTING_ROLES.contains(status.getRole()) || status.getRole() == ValidatorStatus.Role.LEAVING) {
            notes.add(status.getRole().name().toLowerCase(Locale.ROOT));
        }
        if (status.getMissingBlockHeight() > 0) {
            notes.add("backfill from height " + status.getMissingBlockHeight() + ", " + status.getMissingBlockCount()
                    + " blocks left");
        }
        if (status.getUnobtainableBlockCount() > 0) {
            notes.add(status.getUnobtainableBlockCount() + " blocks unobtainable");
        }
        if (status.getPhase() == ValidatorStatus.Phase.ACTIVE && hasStoppedSigning(status)) {
            notes.add("not signing");
        }
        if (isStalled(status)) {
            notes.add("no checkpoint for " + status.getMillisSinceCheckpoint() / 1000 + " s");
        }
        if (status.getMutedValidatorsCount() > 0) {
            notes.add("muted " + status.getMutedValidatorsList());
        }
        if (status.getIsDiskFull()) {
            notes.add("disk full");
        } else if (status.getIsDiskNearlyFull()) {
            notes.add("disk nearly full");
        }
        return notes;
    }

    /** @param reports by validator index, in ascending order */
    static List<String> formatTable(boolean hasDealerKeys, EpochChain epochs, Map<Integer, StatusReport> reports) {
        Committee committee = epochs.getNewest().committee();
        long activeCount = reports.keySet().stream()
                .filter(index -> reports.get(index) instanceof StatusReport.Answer(ValidatorStatus status)
                        && status.getPhase() == ValidatorStatus.Phase.ACTIVE
                        && !hasStoppedSigning(status)
                        && !isStalled(status)
                        && !NON_VOTING_ROLES.contains(status.getRole())
                        && !isMuted(committee, index, reports)
                        && !isBehind(committee, status, reports))
                .count();
        List<String> lines = new ArrayList<>();
        lines.add("%s of %s validators are active; a quorum is %s%s%s"
                .formatted(
                        activeCount,
                        reports.size(),
                        committee.getQuorumSize(),
                        committee.epoch() == 0 ? "" : " in epoch " + committee.epoch(),
                        hasDealerKeys ? "; " + DEALER_KEYS_NOTE : ""));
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
                "SAFE TO",
                "STORED HEIGHTS",
                "NOTES"));
        reports.forEach((index, report) -> lines.add(formatRow(
                index,
                Objects.requireNonNull(epochs.findMember(index, committee.epoch()))
                        .name(),
                report,
                status -> formatPhase(committee, index, status, reports))));
        // Names and error messages come from other members, and must not control the terminal.
        return lines.stream()
                .map(line -> line.replaceAll("\\p{Cc}", " ").stripTrailing())
                .toList();
    }

    private static String formatRow(
            int index, String name, StatusReport report, Function<ValidatorStatus, String> phaseFormatter) {
        return switch (report) {
            case StatusReport.Failure(String error) ->
                String.format(Locale.ROOT, "%3d %-16.16s %-11s %.160s", index, name, "no answer", error);
            case StatusReport.Answer(ValidatorStatus status) -> {
                List<String> notes = listNotes(status);
                notes.remove(DEALER_KEYS_NOTE);
                yield ROW_FORMAT.formatted(
                        index,
                        name,
                        phaseFormatter.apply(status),
                        status.getLastSignedRound(),
                        status.getCertifiedHeight(),
                        status.getNextPosition(),
                        status.getMillisSinceCheckpoint(),
                        status.getConnectedPeersCount(),
                        formatGigabytes(status.getStoredBytes()),
                        formatGigabytes(status.getFreeDiskBytes()),
                        status.getSoftwareVersion(),
                        formatSafeOperation(status),
                        formatStoredHeights(status),
                        String.join("; ", notes));
            }
        };
    }

    private static String formatPhase(
            Committee committee, int index, ValidatorStatus status, Map<Integer, StatusReport> reports) {
        if (isMuted(committee, index, reports)) {
            return "muted";
        }
        if (status.getPhase() == ValidatorStatus.Phase.ACTIVE && isBehind(committee, status, reports)) {
            return "behind";
        }
        return isStalled(status) ? "stalled" : status.getPhase().name().toLowerCase(Locale.ROOT);
    }

    /** A validator that is cut off from its peers does not know that they have advanced. Up to f reports may be false. */
    private static boolean isBehind(Committee committee, ValidatorStatus status, Map<Integer, StatusReport> reports) {
        long aheadCount = reports.values().stream()
                .filter(report -> report instanceof StatusReport.Answer(ValidatorStatus other)
                        && other.getCertifiedHeight() - status.getCertifiedHeight() > MAX_SIGNING_LAG_ROUNDS)
                .count();
        return status.getEpoch() < committee.epoch() || aheadCount > committee.getFaultBound();
    }

    /** A muted validator may not know it, and f validators may accuse one falsely. */
    private static boolean isMuted(Committee committee, int index, Map<Integer, StatusReport> reports) {
        List<Integer> accusers = reports.keySet().stream()
                .filter(reporter -> reports.get(reporter) instanceof StatusReport.Answer(ValidatorStatus status)
                        && status.getMutedValidatorsList().contains(index))
                .toList();
        return accusers.contains(index) || accusers.size() > committee.getFaultBound();
    }

    /** If all rounds stop, no validator is behind the others or their quorum. */
    private static boolean isStalled(ValidatorStatus status) {
        return status.getPhase() == ValidatorStatus.Phase.ACTIVE
                && status.getMillisSinceCheckpoint() > ServiceStatus.CHECKPOINT_TIMEOUT_MILLIS;
    }

    /** A validator that signs far behind the quorum helps to form none. */
    private static boolean hasStoppedSigning(ValidatorStatus status) {
        return status.getHasStoppedSigning()
                || status.getQuorumRound() - status.getLastSignedRound() > MAX_SIGNING_LAG_ROUNDS;
    }

    private static String formatSafeOperation(ValidatorStatus status) {
        if (status.getIsSafeToRestart()) {
            return status.getIsSafeToWipe() ? "wipe" : "restart";
        }
        return status.getMaintenanceObstacle().isEmpty() ? "unknown" : "nothing";
    }

    private static String formatStoredHeights(ValidatorStatus status) {
        int hiddenCount = Math.max(0, status.getStoredHeightsCount() - MAX_SHOWN_RANGE_COUNT);
        return status.getStoredHeightsList().stream()
                .skip(hiddenCount)
                .map(range -> range.getFirstHeight() + "-" + range.getLastHeight())
                .collect(Collectors.joining(",", hiddenCount > 0 ? "...," : "", ""));
    }

    private static String formatGigabytes(long sizeBytes) {
        return String.format(Locale.ROOT, "%.1f", sizeBytes / 1e9);
    }
}
