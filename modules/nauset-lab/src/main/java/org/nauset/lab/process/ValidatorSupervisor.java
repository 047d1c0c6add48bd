package org.nauset.lab.process;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.nauset.admin.validator.ValidatorJoin;
import org.nauset.lab.check.ValidatorReport;
import org.nauset.lab.cluster.PreparedCluster;
import org.nauset.lab.cluster.ScenarioKeys;
import org.nauset.simulator.scenario.Fault;
import org.nauset.simulator.scenario.FaultAction;
import org.nauset.simulator.scenario.FaultClock;
import org.nauset.simulator.scenario.MembershipPlan;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs one validator through a scenario. Each step compares the process with what the faults demand at the current
 * time, and marker files record the one-time actions, so a new supervisor can continue where another one stopped.
 */
public final class ValidatorSupervisor implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(ValidatorSupervisor.class);
    private static final Duration STEP_INTERVAL = Duration.ofMillis(20);
    /** A process that a signal ends has this exit code plus the signal's number. */
    private static final int SIGNAL_EXIT_CODE_BASE = 128;
    /** A validator that fails just before a full disk ends needs this long to exit. */
    private static final double FULL_DISK_EXIT_SECONDS = 10;

    private final ValidatorSetup setup;
    private final FaultClock clock;
    private final List<Fault> faults;
    private final MembershipPlan membership;
    private final ValidatorHistory history;
    private final MetricsSampler sampler;
    private final Thread faultThread;
    private volatile @Nullable ValidatorProcess process;
    private volatile boolean hasFailed;
    private boolean hasExitedOnFullDisk;
    private int preparedChangeCount;
    private boolean isClosed;

    /** Starts the validator, unless a fault keeps it down at the current time. */
    public ValidatorSupervisor(ValidatorSetup setup, FaultClock clock) throws IOException {
        this.setup = setup;
        this.clock = clock;
        this.membership = setup.scenario().planMembership();
        // A power loss needs the process, so it precedes a simultaneous kill.
        this.faults = setup.scenario().getValidatorFaults(setup.validatorIndex()).stream()
                .sorted(Comparator.comparingDouble(Fault::atSeconds)
                        .thenComparing(fault -> fault.action() != FaultAction.POWER_LOSS))
                .toList();
        this.history = new ValidatorHistory(setup.outputDirectory());
        this.sampler = new MetricsSampler(setup, clock, history, () -> process);
        this.faultThread = Thread.ofPlatform()
                .name("supervisor-" + setup.validatorIndex())
                .daemon()
                .start(this::runSteps);
    }

    public ValidatorSetup getSetup() {
        return setup;
    }

    /** Returns the newest sample of the current process. */
    public Optional<MetricsSample> findCurrentSample() {
        ValidatorProcess currentProcess = process;
        return history.findNewestSample()
                .filter(sample ->
                        currentProcess != null && sample.startUnixMillis() == currentProcess.getStartUnixMillis());
    }

    /** Returns whether the validator exited without a fault that explains it, and stays down. */
    public boolean hasFailed() {
        return hasFailed;
    }

    /** Returns whether a process exists and is not paused. */
    public boolean isRunning() {
        ValidatorProcess currentProcess = process;
        return currentProcess != null && currentProcess.isAlive() && !currentProcess.isPaused();
    }

    /** Returns whether a reconfiguration has removed the validator, or has yet to add it. */
    public boolean isOutsideCommittee() {
        return !membership.listMembersAt(clock.getFaultTimeSeconds()).contains(setup.validatorIndex());
    }

    /** Returns whether the validator has no process and will not get another in this run. */
    public boolean isDownToEnd() {
        double drainEndSeconds = setup.scenario().load().getDrainEndSeconds();
        return process == null
                && (hasFailed
                        || hasActiveFault(
                                fault -> fault.action().stopsProcess() && fault.untilSeconds() >= drainEndSeconds));
    }

    /** Returns whether nothing keeps this honest validator from following the order. */
    public boolean isUnimpaired() {
        return isFaultFree() && !isOutsideCommittee();
    }

    /** Returns whether the validator is free of faults, and has neither retired nor entered the scenario's last epoch. */
    public boolean isBeforeLastEpoch() {
        int lastEpoch = membership.reconfigurations().size();
        return isFaultFree()
                && findCurrentSample()
                        .filter(sample -> sample.phase().equals("retired")
                                || sample.getValue(MetricsSample.Column.EPOCH) >= lastEpoch)
                        .isEmpty();
    }

    private boolean isFaultFree() {
        return !hasFailed
                && setup.scenario().isHonest(setup.validatorIndex())
                && !hasActiveFault(fault -> fault.action() != FaultAction.CLOCK_SKEW
                        && fault.action() != FaultAction.PACKET_LOSS
                        && fault.action() != FaultAction.SHARED_CORES);
    }

    /** Returns whether the validator is unimpaired, and not yet active with the whole history. */
    public boolean isCatchingUp() {
        return isUnimpaired()
                && findCurrentSample().filter(MetricsSample::hasWholeHistory).isEmpty();
    }

    private boolean hasActiveFault(Predicate<Fault> filter) {
        double faultTimeSeconds = clock.getFaultTimeSeconds();
        return faults.stream().anyMatch(fault -> fault.isActiveAt(faultTimeSeconds) && filter.test(fault));
    }

    public void addViolation(String description) {
        LOGGER.warn("validator={}: {}", setup.validatorIndex(), description);
        history.addViolation(description);
    }

    /** @param hasOrder true if the validator's order must be among the results */
    public ValidatorReport createReport(boolean hasOrder) {
        return history.createReport(setup, clock, hasOrder);
    }

    /** Leaves the process running. Its exit is no violation afterwards, which validators that share a JVM need. */
    public void stopSupervising() {
        sampler.stopSampling();
        faultThread.interrupt();
        synchronized (this) {
            isClosed = true;
        }
    }

    /** Kills the process. Idempotent. */
    @Override
    public void close() {
        stopSupervising();
        synchronized (this) {
            killProcess();
        }
    }

    private void runSteps() {
        try {
            while (runStep()) {
                Thread.sleep(STEP_INTERVAL);
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        } catch (IOException | RuntimeException e) {
            addViolation("the supervisor failed: " + e);
            hasFailed = true;
        }
    }

    private synchronized boolean runStep() throws IOException, InterruptedException {
        if (isClosed) {
            return false;
        }
        handleExit();
        for (int faultIndex = 0; faultIndex < faults.size(); faultIndex++) {
            applyOneTimeActions(faultIndex);
        }
        installReplacementKeys();
        boolean isKeptDown = clock.getFaultTimeSeconds() < membership.computeStartSeconds(setup.validatorIndex())
                || hasActiveFault(fault -> fault.action().stopsProcess()
                        || (fault.action() == FaultAction.DISK_FULL && hasExitedOnFullDisk));
        if (process == null && !isKeptDown && !hasFailed) {
            startProcess();
        }
        ValidatorProcess currentProcess = process;
        if (currentProcess != null) {
            currentProcess.sendOriginOnce(clock);
            currentProcess.setPaused(hasActiveFault(fault -> fault.action() == FaultAction.PAUSE));
            currentProcess.limitCores(faults.stream()
                    .filter(fault ->
                            fault.action() == FaultAction.SHARED_CORES && fault.isActiveAt(clock.getFaultTimeSeconds()))
                    .mapToDouble(Fault::coreCount)
                    .min()
                    .orElse(Integer.MAX_VALUE));
        }
        return true;
    }

    private void installReplacementKeys() {
        List<Fault> changes = membership.reconfigurations();
        while (preparedChangeCount < changes.size()
                && clock.getFaultTimeSeconds()
                        >= changes.get(preparedChangeCount).atSeconds() - MembershipPlan.PREPARATION_SECONDS) {
            if (changes.get(preparedChangeCount++).validators().contains(setup.validatorIndex())) {
                ScenarioKeys keys =
                        new ScenarioKeys(PreparedCluster.read(setup.preparedDirectory(), setup.scenario()), membership);
                ValidatorJoin.addReplacementKey(
                        setup.getEpochKeyDirectory(),
                        keys.getValidatorSeed(setup.validatorIndex(), preparedChangeCount));
            }
        }
    }

    private void startProcess() throws IOException {
        ValidatorProcess newProcess = new ValidatorProcess(setup);
        process = newProcess;
        hasExitedOnFullDisk = false;
        history.addSample(MetricsSample.createLaunchSample(newProcess.getStartUnixMillis()));
        if (clock.hasOrigin()) {
            LOGGER.info("validator={} started", setup.validatorIndex());
        }
    }

    private void handleExit() {
        ValidatorProcess exitedProcess = process;
        if (exitedProcess == null || exitedProcess.isAlive()) {
            return;
        }
        process = null;
        int exitCode = exitedProcess.getExitCode();
        double faultTimeSeconds = clock.getFaultTimeSeconds();
        // A running validator waits for free space, so only a start may fail.
        hasExitedOnFullDisk =
                history.findNewestSample().filter(MetricsSample::isActive).isEmpty()
                        && faults.stream()
                                .anyMatch(fault -> fault.action() == FaultAction.DISK_FULL
                                        && faultTimeSeconds >= fault.atSeconds()
                                        && clock.toFaultTimeSeconds(exitedProcess.getStartUnixMillis())
                                                < fault.untilSeconds()
                                        && faultTimeSeconds < fault.untilSeconds() + FULL_DISK_EXIT_SECONDS);
        if (hasExitedOnFullDisk || (setup.restartsAfterSignal() && exitCode > SIGNAL_EXIT_CODE_BASE)) {
            LOGGER.info("validator={} exited with exitCode={} and will restart", setup.validatorIndex(), exitCode);
        } else {
            addViolation(String.format(
                    Locale.ROOT,
                    "unplanned exit with exitCode=%s at faultTimeSeconds=%.1f; see %s",
                    exitCode,
                    faultTimeSeconds,
                    setup.getLogFile()));
            hasFailed = true;
        }
    }

    private void applyOneTimeActions(int faultIndex) throws IOException, InterruptedException {
        Fault fault = faults.get(faultIndex);
        double faultTimeSeconds = clock.getFaultTimeSeconds();
        Path validatorDirectory = setup.layout().getValidatorDirectory(setup.validatorIndex());
        Path backupDirectory = validatorDirectory.resolve("backup-" + faultIndex);
        Path backupMarker = validatorDirectory.resolve("backup-" + faultIndex + ".done");
        Path faultMarker = validatorDirectory.resolve("fault-" + faultIndex + ".done");
        if (fault.action() == FaultAction.DISK_ROLLBACK
                && faultTimeSeconds >= fault.atSeconds() - fault.rollbackSeconds()
                && !Files.exists(backupMarker)) {
            copyDataWhilePaused(backupDirectory);
            Directories.createMarkerFile(backupMarker);
        }
        if (fault.action().stopsProcess() && faultTimeSeconds >= fault.atSeconds() && !Files.exists(faultMarker)) {
            LOGGER.info(
                    "validator={}: {}", setup.validatorIndex(), fault.action().getName());
            crashValidator(fault.action(), backupDirectory);
            Directories.createMarkerFile(faultMarker);
        }
    }

    /** The step that calls this resumes the process. */
    private void copyDataWhilePaused(Path backupDirectory) throws IOException, InterruptedException {
        ValidatorProcess currentProcess = process;
        if (currentProcess != null) {
            currentProcess.setPaused(true);
        }
        Directories.copyTree(setup.layout().getDataDirectory(setup.validatorIndex()), backupDirectory);
    }

    private void crashValidator(FaultAction action, Path backupDirectory) throws IOException, InterruptedException {
        ValidatorProcess currentProcess = process;
        if (currentProcess != null && action == FaultAction.POWER_LOSS) {
            currentProcess.losePower();
        }
        killProcess();
        Path dataDirectory = setup.layout().getDataDirectory(setup.validatorIndex());
        if (action == FaultAction.DISK_WIPE || action == FaultAction.DISK_ROLLBACK) {
            Directories.deleteTree(dataDirectory);
        }
        if (action == FaultAction.DISK_ROLLBACK) {
            Files.move(backupDirectory, dataDirectory);
        }
    }

    private void killProcess() {
        ValidatorProcess currentProcess = process;
        process = null;
        if (currentProcess != null) {
            currentProcess.killProcess();
        }
    }
}
