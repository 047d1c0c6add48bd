package org.nauset.simulator;

import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.nauset.consensus.collection.LongRanges;
import org.nauset.consensus.port.BlockArchive;
import org.nauset.simulator.cluster.SimulatedBucket;
import org.nauset.simulator.cluster.SimulatedCluster;
import org.nauset.simulator.cluster.SimulatedProcess;
import org.nauset.simulator.cluster.SimulatedValidator;
import org.nauset.simulator.cluster.ValidatorDisk;
import org.nauset.simulator.engine.InvariantViolation;
import org.nauset.simulator.engine.SimulationContext;

/** Compares what the validators with an object store claim with what their volumes and stores hold. */
final class BucketChecker {
    private static final long POLL_INTERVAL_MICROS = 100_000;

    /** A probe is due every 10 s. A failed read is then checked file by file. */
    private static final long DETECTION_MICROS = 15_000_000;

    private BucketChecker() {}

    /** Checks until the end of the run that no store's reply makes a validator give a block up. */
    static void watchRetainedHeights(SimulatedCluster cluster) {
        for (SimulatedValidator validator : listRunningValidators(cluster)) {
            BlockArchive archive = getArchive(validator);
            if (archive.getFirstRetainedHeight() > 1
                    || !archive.getAbandonedHeights().isEmpty()) {
                throw new InvariantViolation(
                        "no_false_pruned",
                        "validator=%s has firstRetainedHeight=%s and abandonedHeights=%s"
                                .formatted(
                                        validator.getIndex(),
                                        archive.getFirstRetainedHeight(),
                                        archive.getAbandonedHeights()));
            }
        }
        cluster.getContext().scheduler().scheduleAfter(POLL_INTERVAL_MICROS, () -> watchRetainedHeights(cluster));
    }

    /** Returns what the validator still claims falsely or has yet to upload, or null. */
    static @Nullable InvariantViolation findUnmetCondition(SimulatedValidator validator, long lastHeight) {
        ValidatorDisk disk = validator.getDisk();
        if (disk.findBucket() == null) {
            return null;
        }
        LongRanges bucketHeights = disk.readBucketHeights();
        LongRanges pastHeights = LongRanges.of(1, lastHeight);
        LongRanges unsavedHeights =
                disk.getArchive().readIntactHeights().intersect(pastHeights).subtract(bucketHeights);
        return unsavedHeights.isEmpty()
                ? findFalseClaim(validator, bucketHeights, lastHeight)
                : new InvariantViolation(
                        "complete_bucket",
                        "validator=" + validator.getIndex() + " has not uploaded heights=" + unsavedHeights);
    }

    /** Lets the stores of a recovered cluster fail for longer than a fault of the schedule can, while nobody reads them. */
    static void checkLongOutages(SimulatedCluster cluster) {
        SimulationContext context = cluster.getContext();
        long lastHeight = cluster.getLedger().getReportedHeight();
        List<SimulatedValidator> validators = listRunningValidators(cluster);
        for (SimulatedValidator validator : validators) {
            getBucket(validator)
                    .setOutage(context.random()
                            .drawElement(List.of(
                                    SimulatedBucket.Outage.ABSENT,
                                    SimulatedBucket.Outage.FAILS_READS,
                                    SimulatedBucket.Outage.HIDES_OBJECTS)));
            context.coverage().addCount("released_files", validator.getDisk().countReleasedFiles());
        }
        context.scheduler().runFor(DETECTION_MICROS);
        for (SimulatedValidator validator : listRunningValidators(cluster)) {
            InvariantViolation violation =
                    findFalseClaim(validator, validator.getDisk().readServedBucketHeights(), lastHeight);
            if (violation != null) {
                throw violation;
            }
        }
        validators.forEach(validator -> getBucket(validator).setOutage(null));
    }

    private static @Nullable InvariantViolation findFalseClaim(
            SimulatedValidator validator, LongRanges bucketHeights, long lastHeight) {
        BlockArchive archive = getArchive(validator);
        LongRanges falseHeights = archive.getStoredHeights()
                .intersect(LongRanges.of(1, lastHeight))
                .subtract(archive.getLogHeights())
                .subtract(validator.getDisk().getArchive().readIntactHeights())
                .subtract(bucketHeights);
        return falseHeights.isEmpty()
                ? null
                : new InvariantViolation(
                        "true_claims",
                        "validator=" + validator.getIndex() + " claims unreadable heights=" + falseHeights);
    }

    private static List<SimulatedValidator> listRunningValidators(SimulatedCluster cluster) {
        return cluster.listValidators(validator -> {
            SimulatedProcess process = validator.findProcess();
            return validator.isHonest()
                    && validator.getDisk().findBucket() != null
                    && process != null
                    && process.findStatus() != null;
        });
    }

    private static BlockArchive getArchive(SimulatedValidator validator) {
        return Objects.requireNonNull(validator.findProcess()).getArchive();
    }

    private static SimulatedBucket getBucket(SimulatedValidator validator) {
        return Objects.requireNonNull(validator.getDisk().findBucket());
    }
}
