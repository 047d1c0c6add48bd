package org.nauset.simulator.fault;

import java.util.List;
import org.nauset.simulator.cluster.SimulatedCluster;
import org.nauset.simulator.cluster.SimulatedValidator;
import org.nauset.simulator.cluster.SimulatedVolume;
import org.nauset.simulator.engine.SimulationContext;

/** Faults that endanger old blocks but no safety record, so any number of validators may have them at once. */
final class HistoryFaults {
    private static final long POLL_INTERVAL_MICROS = 50_000;

    private final SimulatedCluster cluster;
    private final SimulationContext context;
    private final FaultPeriod period;

    HistoryFaults(SimulatedCluster cluster, FaultPeriod period) {
        this.cluster = cluster;
        this.context = cluster.getContext();
        this.period = period;
    }

    /** Each flip waits until its validator needs the file neither for replay nor for a unit above the floor. */
    void injectFlippedOldBytes() {
        long highestRound = cluster.getValidators().stream()
                .mapToLong(SimulatedValidator::getHighestSentRound)
                .max()
                .orElseThrow();
        for (SimulatedValidator validator : period.drawValidators()) {
            flipAtHeight(
                    validator,
                    validator.getDisk().computeAgedHeight(highestRound),
                    validator.getDisk().prepareSealedFileFlip());
        }
    }

    void injectFlippedArchiveBytes() {
        for (SimulatedValidator validator : drawArchivingValidators()) {
            context.recordEvent("flipped_archive_bytes", validator.getIndex());
            validator.getDisk().flipArchiveByte();
        }
    }

    void injectArchiveWipes() {
        for (SimulatedValidator validator : drawArchivingValidators()) {
            context.recordEvent("archive_wipes", validator.getIndex());
            validator.beginOutage();
            validator.getDisk().losePower();
            validator.getDisk().wipeArchive();
            period.scheduleRepair(validator::endOutage);
        }
    }

    /** Each archive is full, hung or unreadable. */
    void injectArchiveOutages() {
        for (SimulatedValidator validator : drawArchivingValidators()) {
            context.recordEvent("archive_outages", validator.getIndex());
            SimulatedVolume archive = validator.getDisk().getArchive();
            switch (context.random().nextInt(3)) {
                case 0 -> {
                    archive.setFull(true);
                    period.scheduleRepair(() -> archive.setFull(false));
                }
                case 1 -> {
                    archive.setExtraDelayMicros(context.random().drawLogUniform(500_000, 20_000_000));
                    period.scheduleRepair(() -> archive.setExtraDelayMicros(0));
                }
                default -> failReads(archive);
            }
        }
    }

    void injectReadErrors() {
        for (SimulatedValidator validator : period.drawValidators()) {
            context.recordEvent("read_errors", validator.getIndex());
            failReads(validator.getDisk().getData());
        }
    }

    private void flipAtHeight(SimulatedValidator validator, long snapshotHeight, Runnable flip) {
        if (validator.getClaimedSnapshotHeight() > snapshotHeight) {
            context.recordEvent("flipped_old_bytes", validator.getIndex());
            flip.run();
        } else {
            period.scheduleFault(POLL_INTERVAL_MICROS, () -> flipAtHeight(validator, snapshotHeight, flip));
        }
    }

    private void failReads(SimulatedVolume volume) {
        volume.setReadErrorProbability(context.random().drawElement(List.of(0.02, 0.2, 1.0)));
        period.scheduleRepair(() -> volume.setReadErrorProbability(0));
    }

    private List<SimulatedValidator> drawArchivingValidators() {
        return period.drawValidators().stream()
                .filter(validator -> validator.getDisk().getSettings().archiveDisk() != null)
                .toList();
    }
}
