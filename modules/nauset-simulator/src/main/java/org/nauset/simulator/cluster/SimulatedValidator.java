package org.nauset.simulator.cluster;

import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.LongConsumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.nauset.consensus.collection.LongRanges;
import org.nauset.consensus.port.SecretStore;
import org.nauset.consensus.resharing.EpochSecrets;
import org.nauset.protocol.control.ControlRecord;
import org.nauset.protocol.crypto.SharePair;
import org.nauset.protocol.crypto.SigningKey;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.envelope.Envelope;
import org.nauset.simulator.crypto.ClusterKeys;
import org.nauset.simulator.crypto.SimulatedSecretStore;
import org.nauset.simulator.engine.EventScheduler;
import org.nauset.simulator.engine.InvariantViolation;
import org.nauset.simulator.engine.SimulationContext;

/**
 * One validator's machine and operator: its disk, its clock and its successive processes. The operator restarts a
 * process that a storage fault has stopped.
 */
public final class SimulatedValidator {
    /** The snapshot height in the latest status since the last loss of synced data. */
    long claimedSnapshotHeight;

    /** In any epoch. */
    long highestSentRound;

    long wallOffsetMillis;
    private long skewEndMicros = -1;
    final SigningKey configuredKey;
    private UnaryOperator<SigningKey> keyDecorator = UnaryOperator.identity();

    private final SimulatedCluster cluster;
    private final SimulationContext context;
    private final int index;
    private final ValidatorOptions options;
    private final ValidatorDisk disk;
    private final SimulatedSecretStore secretStore;
    private final SimulatedWitness witness = new SimulatedWitness();
    private final @Nullable SharePair genesisShares;
    private @Nullable SimulatedProcess process;
    private @Nullable Runnable unitTrigger;
    private int outageCount;
    private int pauseCount;

    private boolean isStoppedPermanently;
    private boolean hasStaleDisk;
    private boolean isUnconfirmed;
    private boolean needsRecovery;
    private boolean hasLostSecrets;
    private boolean isDecommissioned;
    private int keyDirectoryOutageCount;

    SimulatedValidator(SimulatedCluster cluster, int index, ValidatorOptions options) {
        this.cluster = cluster;
        this.context = cluster.context;
        this.index = index;
        this.options = options;
        disk = new ValidatorDisk(context.random(), options);
        secretStore = new SimulatedSecretStore(context.random());
        boolean isSpare = index >= cluster.getGenesis().getValidatorCount();
        configuredKey = isSpare
                ? cluster.keys.suite().generateSigningKey(context.random())
                : cluster.keys.validatorKeys().get(index).validatorKey();
        genesisShares = isSpare ? null : cluster.keys.genesisShares().get(index);
    }

    public int getIndex() {
        return index;
    }

    public ValidatorDisk getDisk() {
        return disk;
    }

    public SimulatedSecretStore getSecretStore() {
        return secretStore;
    }

    public SimulatedWitness getWitness() {
        return witness;
    }

    public long getHighestSentRound() {
        return highestSentRound;
    }

    public @Nullable SimulatedProcess findProcess() {
        return process;
    }

    public long getClaimedSnapshotHeight() {
        return claimedSnapshotHeight;
    }

    public boolean isHonest() {
        return cluster.isHonest(index);
    }

    /** True if the validator must be active and up to date once the faults have ended. */
    public boolean isExpectedToProgress() {
        return isCorrect() && !isDecommissioned;
    }

    /** True from a wipe or a rollback until the validator signs a unit again. */
    public boolean hasStaleDisk() {
        return hasStaleDisk;
    }

    /** True if the validator counts among the f faulty ones. */
    public boolean isFaulty() {
        return isUnconfirmed || isFaultyDespiteRecovery();
    }

    /** True if the validator would be faulty even with a confirmed signing record. */
    public boolean isFaultyDespiteRecovery() {
        return !isCorrect() || disk.isCorrupted();
    }

    /** True from a loss of data until the signing record is confirmed. From then on, a change may count on the validator. */
    public boolean needsRecovery() {
        return needsRecovery;
    }

    /** Applies from the next start on. */
    public void setKeyDecorator(UnaryOperator<SigningKey> keyDecorator) {
        this.keyDecorator = keyDecorator;
    }

    public void setWallOffsetMillis(long wallOffsetMillis) {
        skewEndMicros = getSkewEndMicros();
        this.wallOffsetMillis = wallOffsetMillis;
    }

    /** The last time at which the wall clock was wrong, or -1. */
    long getSkewEndMicros() {
        return wallOffsetMillis == 0 ? skewEndMicros : context.getNowMicros();
    }

    /** trigger runs once, in the step in which the validator sends its next new unit. */
    public void setUnitTrigger(Runnable trigger) {
        unitTrigger = trigger;
    }

    /** Kills the process, which stays down until each such call is matched by {@link #endOutage}. */
    public void beginOutage() {
        outageCount++;
        killProcess();
    }

    public void endOutage() {
        outageCount--;
        startProcess();
    }

    public void stopValidatorPermanently() {
        context.recordEvent("permanent_stops", index);
        isStoppedPermanently = true;
        beginOutage();
    }

    /** Stops a retired validator for good. That is no fault, because it has reported that the cluster does not need it. */
    public void decommissionValidator() {
        context.recordEvent("decommissions", index);
        isDecommissioned = true;
        beginOutage();
    }

    /** The process cannot change its key directory while the sum of all changes is positive. */
    public void changeKeyDirectoryOutageCount(int change) {
        keyDirectoryOutageCount += change;
    }

    /** The process is frozen, with its connections open, while the sum of all changes is positive. */
    public void changePauseCount(int change) {
        pauseCount += change;
        for (int peer = 0; peer < cluster.getValidators().size(); peer++) {
            cluster.network.changeStallCount(peer, index, change);
        }
        if (process != null) {
            process.getLoop().setPaused(pauseCount > 0);
        }
    }

    public boolean isPaused() {
        return pauseCount > 0;
    }

    /** Checks the validator's own files, before its peers can replace what it has discarded. */
    public void checkKeptBlocks() {
        LongRanges durableHeights = disk.getKeptHeights().intersect(LongRanges.of(1, claimedSnapshotHeight));
        if (durableHeights.isEmpty() || disk.isCorrupted()) {
            return;
        }
        LongRanges lostHeights =
                durableHeights.subtract(disk.getData().readIntactHeights()).subtract(disk.readArchivedHeights());
        if (!lostHeights.isEmpty()) {
            throw new InvariantViolation("kept_blocks", "validator=" + index + " has discarded heights=" + lostHeights);
        }
    }

    /** Copies the key directory, and returns the action that restores the copy. The validator may then never vote again. */
    public Runnable createKeyBackup() {
        Map<String, Bytes> backup = new TreeMap<>();
        secretStore.listNames().forEach(name -> backup.put(name, Objects.requireNonNull(secretStore.readSecret(name))));
        return () -> {
            hasLostSecrets = true;
            witness.eraseRound();
            secretStore.listNames().forEach(secretStore::eraseSecret);
            backup.forEach(secretStore::writeSecret);
        };
    }

    /** Call during an outage, with every change of the disk that loses synced data. */
    public void recordDiskLoss() {
        hasStaleDisk = true;
        claimedSnapshotHeight = 0;
        isUnconfirmed = true;
        needsRecovery = true;
        cluster.listCheckers().forEach(checkers -> checkers.recordDiskLoss(index));
    }

    /** latencyRecorder receives each accepted envelope's microseconds until its certified block. */
    public void submitEnvelopes(List<Envelope> envelopes, LongConsumer latencyRecorder) {
        if (process != null && pauseCount == 0) {
            process.submitEnvelopes(envelopes, latencyRecorder, (unusedEnvelope, unusedCode) -> {});
        }
    }

    public void submitApprovals(ControlRecord record) {
        if (process != null && pauseCount == 0) {
            process.submitApprovals(record);
        }
    }

    boolean isKeyDirectoryWritable() {
        return keyDirectoryOutageCount == 0;
    }

    EpochSecrets createSecrets(SecretStore store) {
        return new EpochSecrets(
                store, cluster.keys.clusterContext().getSchemes(), keyDecorator.apply(configuredKey), genesisShares);
    }

    /** The validator would not have to recover in the next epoch. */
    void recordConfirmation() {
        isUnconfirmed = hasStaleDisk;
        needsRecovery = false;
    }

    void startProcess() {
        if (process == null && outageCount == 0) {
            context.recordEvent("process_starts", index);
            process = new SimulatedProcess(cluster, this, options);
            process.getLoop().setPaused(pauseCount > 0);
            process.getLoop().runAction(process::startCore);
        }
    }

    void killProcess() {
        if (process != null) {
            process.endProcess();
            process = null;
            cluster.network.detachEndpoint(index);
            context.coverage().addCount("repaired_blocks", disk.getRepairedBlockCount());
            disk.closeProcessFiles();
        }
    }

    long getWallMillis() {
        return ClusterKeys.GENESIS_TIMESTAMP_MILLIS
                + context.getNowMicros() / EventScheduler.MICROS_PER_MILLI
                + wallOffsetMillis;
    }

    void handleNewUnit() {
        hasStaleDisk = false;
        Runnable trigger = unitTrigger;
        unitTrigger = null;
        if (trigger != null) {
            trigger.run();
        }
    }

    void handleFailure(Throwable failure) {
        if (process == null) {
            // The store reports a failure to its handler and then throws it too.
            return;
        }
        ValidatorDisk.FailureCause cause = disk.findFailureCause(failure);
        if (cause == null && !isHonest()) {
            // A liar's core sees its own lies, which break its invariants.
            context.recordEvent("liar_exceptions", index);
            context.traceEvent(failure::toString);
            beginOutage();
            return;
        }
        if (cause == null) {
            throw new InvariantViolation("no_exception", "validator=" + index + " threw " + failure, failure);
        }
        context.recordEvent("stops_by_" + cause.name().toLowerCase(Locale.ROOT), index);
        beginOutage();
        if (cause == ValidatorDisk.FailureCause.CORRUPTION) {
            recordDiskLoss();
        } else if (cause == ValidatorDisk.FailureCause.POWER_LOSS) {
            disk.losePower();
        }
        context.scheduler().scheduleAfter(context.random().drawLogUniform(20_000, 1_000_000), this::endOutage);
    }

    private boolean isCorrect() {
        return isHonest() && !isStoppedPermanently && !hasLostSecrets;
    }
}
