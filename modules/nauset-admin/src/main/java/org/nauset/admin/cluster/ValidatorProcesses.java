package org.nauset.admin.cluster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import org.nauset.admin.CommandException;
import org.nauset.admin.jvm.ValidatorJvm;

/**
 * Starts, finds and stops {@code validator run} processes.
 *
 * <p>A process is identified by the configuration file in its command line. Unlike a PID file, that cannot become stale,
 * and it also finds a validator that was restarted by hand.
 */
public final class ValidatorProcesses {
    private static final String MAIN_CLASS = "org.nauset.cli.NausetCommand";
    private static final List<String> COMMAND_PREFIX = List.of(MAIN_CLASS, "validator", "run");
    private static final String CONFIG_OPTION = "--config";
    private static final Duration STOP_TIMEOUT = Duration.ofSeconds(15);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

    private ValidatorProcesses() {}

    /** Starts a process that outlives this one, without waiting for it. */
    public static Process startValidator(Path configFile, Path logFile, List<String> extraJvmOptions)
            throws IOException {
        List<String> arguments = List.of("validator", "run", CONFIG_OPTION, configFile.toString());
        return ValidatorJvm.createProcessBuilder(extraJvmOptions, MAIN_CLASS, arguments, logFile)
                .start();
    }

    /** Returns the validator processes of this machine, by the real path of their configuration file. */
    public static Map<Path, ProcessHandle> findValidators() {
        Map<Path, ProcessHandle> processes = new HashMap<>();
        ProcessHandle.allProcesses()
                .forEach(process -> findConfigFile(process).ifPresent(file -> processes.put(file, process)));
        return processes;
    }

    /** Sends SIGTERM, then SIGKILL to each process that is still running after a timeout, and waits for the exits. */
    public static void stopProcesses(Collection<ProcessHandle> processes) throws InterruptedException {
        BooleanSupplier haveAllExited = () -> processes.stream().noneMatch(ValidatorProcesses::isRunning);
        processes.forEach(ProcessHandle::destroy);
        if (!waitUntil(haveAllExited, STOP_TIMEOUT)) {
            processes.forEach(ProcessHandle::destroyForcibly);
            if (!waitUntil(haveAllExited, STOP_TIMEOUT)) {
                throw new CommandException("pids=%s did not exit after SIGKILL"
                        .formatted(processes.stream()
                                .filter(ValidatorProcesses::isRunning)
                                .toList()));
            }
        }
    }

    /** Polls {@code condition}, and returns false on timeout. */
    public static boolean waitUntil(BooleanSupplier condition, Duration timeout) throws InterruptedException {
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        while (!condition.getAsBoolean()) {
            if (System.nanoTime() - deadlineNanos >= 0) {
                return false;
            }
            Thread.sleep(POLL_INTERVAL);
        }
        return true;
    }

    /** A zombie counts as alive, but has no command; in a container without an init process it is never reaped. */
    private static boolean isRunning(ProcessHandle process) {
        return process.isAlive() && process.info().command().isPresent();
    }

    private static Optional<Path> findConfigFile(ProcessHandle process) {
        List<String> arguments = process.info().arguments().map(List::of).orElse(List.of());
        if (Collections.indexOfSubList(arguments, COMMAND_PREFIX) < 0) {
            return Optional.empty();
        }
        // The option has the form "--config FILE" or "--config=FILE", and `validator run` has no other option.
        Path configFile = Path.of(arguments.getLast().replaceFirst("^" + CONFIG_OPTION + "=", ""));
        Path resolvedFile =
                Path.of("/proc", Long.toString(process.pid()), "cwd").resolve(configFile);
        try {
            return Files.exists(resolvedFile) ? Optional.of(resolvedFile.toRealPath()) : Optional.empty();
        } catch (IOException e) {
            return Optional.empty();
        }
    }
}
