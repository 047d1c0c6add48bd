package org.nauset.lab.process;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.nauset.admin.cluster.ValidatorProcesses;
import org.nauset.admin.jvm.ValidatorJvm;
import org.nauset.lab.fault.LabValidatorMain;
import org.nauset.simulator.scenario.FaultClock;

/**
 * One start of a validator: {@code nauset validator run}, {@link LabValidatorMain} if its faults or a trace need that, or a part of
 * a {@link SharedJvm}.
 */
final class ValidatorProcess {
    /** Undoing unsynced writes takes milliseconds; the rest is for a JVM that is still starting on a busy machine. */
    private static final Duration POWER_LOSS_TIMEOUT = Duration.ofSeconds(30);

    private final long startUnixMillis = System.currentTimeMillis();
    private final Process process;
    private boolean needsOrigin;
    private @Nullable CpuThrottle throttle;
    private double maxCoreCount = Integer.MAX_VALUE;
    private volatile boolean isPaused;

    ValidatorProcess(ValidatorSetup setup) throws IOException {
        Path configFile = setup.layout().getValidatorConfigFile(setup.validatorIndex());
        needsOrigin = LabValidatorMain.isNeeded(setup.scenario(), setup.validatorIndex(), setup.jvmOptions());
        SharedJvm sharedJvm = setup.sharedJvm();
        if (sharedJvm != null) {
            process = sharedJvm.startValidator(setup);
            return;
        }
        process = needsOrigin
                ? ValidatorJvm.createProcessBuilder(
                                setup.jvmOptions(),
                                LabValidatorMain.class.getName(),
                                List.of(
                                        configFile.toString(),
                                        setup.scenarioFile().toString(),
                                        setup.preparedDirectory().toString()),
                                setup.getLogFile())
                        .start()
                : ValidatorProcesses.startValidator(configFile, setup.getLogFile(), setup.jvmOptions());
    }

    long getStartUnixMillis() {
        return startUnixMillis;
    }

    boolean isAlive() {
        return process.isAlive();
    }

    boolean isPaused() {
        return isPaused;
    }

    int getExitCode() {
        return process.exitValue();
    }

    void sendOriginOnce(FaultClock clock) {
        if (needsOrigin && clock.hasOrigin()) {
            needsOrigin = false;
            try {
                clock.writeOrigin(process.getOutputStream());
            } catch (IOException e) {
                // The pipe is closed only if the process has exited, which the supervisor reports.
            }
        }
    }

    /** Freezes or resumes the process; its sockets stay open. */
    void setPaused(boolean shouldPause) throws IOException, InterruptedException {
        if (isPaused != shouldPause && process.isAlive()) {
            stopThrottle();
            // The JDK sends only SIGTERM and SIGKILL. Every shell has kill built in.
            String command = "kill -s %s %s".formatted(shouldPause ? "STOP" : "CONT", process.pid());
            if (new ProcessBuilder("sh", "-c", command).start().waitFor() != 0 && process.isAlive()) {
                throw new IOException("command=\"" + command + "\" failed");
            }
            isPaused = shouldPause;
        }
    }

    /** @param coreCount Integer.MAX_VALUE for no limit */
    void limitCores(double coreCount) throws IOException, InterruptedException {
        int pinnedCount = (int) Math.ceil(coreCount);
        if (maxCoreCount != coreCount) {
            maxCoreCount = coreCount;
            stopThrottle();
            CpuAffinity.pinProcess(process, CpuAffinity.listFirstCores(pinnedCount));
        }
        if (throttle == null && !isPaused && coreCount < pinnedCount) {
            throttle = new CpuThrottle(process, coreCount / pinnedCount);
        }
    }

    void losePower() throws IOException, InterruptedException {
        stopThrottle();
        process.getOutputStream().close();
        setPaused(false);
        process.waitFor(POWER_LOSS_TIMEOUT);
        killProcess();
    }

    void killProcess() {
        stopThrottle();
        process.destroyForcibly().onExit().join();
    }

    private void stopThrottle() {
        if (throttle != null) {
            throttle.stopThrottling();
            throttle = null;
        }
    }
}
