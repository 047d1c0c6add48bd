package org.nauset.lab.cluster;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import org.nauset.admin.CommandException;
import org.nauset.admin.cluster.ValidatorProcesses;
import org.nauset.admin.jvm.ValidatorJvm;
import org.nauset.lab.LabCommand;
import org.nauset.lab.process.CpuAffinity;
import org.nauset.simulator.scenario.FaultClock;

/** Processes of one lab subcommand that print "ready" and then read the time origin from standard input. */
final class ChildProcesses implements AutoCloseable {
    private record Child(Process process, Path logFile) {}

    private final Path logDirectory;
    private final List<String> jvmOptions;
    private final List<Child> children = new CopyOnWriteArrayList<>();
    private boolean isClosed;

    ChildProcesses(Path logDirectory, List<String> jvmOptions) {
        this.logDirectory = logDirectory;
        this.jvmOptions = jvmOptions;
    }

    synchronized void startChild(String name, Object... arguments) throws IOException {
        if (isClosed) {
            throw new CommandException("the run was interrupted");
        }
        Path logFile = Files.createDirectories(logDirectory).resolve(name + ".log");
        List<String> argumentTexts = Stream.of(arguments).map(String::valueOf).toList();
        ProcessBuilder builder =
                ValidatorJvm.createProcessBuilder(jvmOptions, LabCommand.class.getName(), argumentTexts, logFile);
        children.add(new Child(builder.start(), logFile));
    }

    void waitUntilReady(Duration timeout) throws InterruptedException {
        for (Child child : children) {
            if (!ValidatorProcesses.waitUntil(
                            () -> hasPrintedReady(child) || !child.process().isAlive(), timeout)
                    || !child.process().isAlive()) {
                throw new CommandException("a process did not become ready; see " + child.logFile());
            }
        }
    }

    void sendOrigin(FaultClock clock) throws IOException {
        for (Child child : children) {
            clock.writeOrigin(child.process().getOutputStream());
        }
    }

    /** Keeps the processes off the first coreCount cores. */
    void avoidCores(int coreCount) throws IOException, InterruptedException {
        for (Child child : children) {
            CpuAffinity.pinProcess(child.process(), CpuAffinity.listRemainingCores(coreCount));
        }
    }

    void closeInputs() throws IOException {
        for (Child child : children) {
            child.process().getOutputStream().close();
        }
    }

    boolean haveAllExited() {
        return children.stream().noneMatch(child -> child.process().isAlive());
    }

    /** @throws CommandException if a process has exited with a failure */
    void checkExitCodes() {
        for (Child child : children) {
            if (!child.process().isAlive() && child.process().exitValue() != 0) {
                throw new CommandException("a process failed with exitCode=%s; see %s"
                        .formatted(child.process().exitValue(), child.logFile()));
            }
        }
    }

    @Override
    public synchronized void close() {
        isClosed = true;
        children.forEach(child -> child.process().destroyForcibly());
        children.forEach(child -> child.process().onExit().join());
    }

    private static boolean hasPrintedReady(Child child) {
        try (Stream<String> lines = Files.lines(child.logFile())) {
            return lines.anyMatch("ready"::equals);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
