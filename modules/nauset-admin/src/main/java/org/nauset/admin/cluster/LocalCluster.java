package org.nauset.admin.cluster;

import java.io.IOException;
import java.net.InetAddress;
import java.net.NetworkInterface;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.nauset.admin.CommandException;
import org.nauset.admin.jvm.ValidatorJvm;
import org.nauset.protocol.file.ConfigException;
import org.nauset.protocol.file.ConfigFile;
import org.nauset.protocol.file.GenesisFile;
import org.nauset.protocol.file.NetworkAddress;
import org.nauset.protocol.genesis.Genesis;
import org.nauset.validator.monitoring.HealthProbe;
import org.nauset.validator.peer.LoopbackPorts;

/** The validators of a test cluster whose peer address belongs to this machine. */
public final class LocalCluster {
    private final ClusterLayout layout;
    private final List<Integer> validatorIndexes;

    private LocalCluster(ClusterLayout layout, List<Integer> validatorIndexes) {
        this.layout = layout;
        this.validatorIndexes = validatorIndexes;
    }

    public static LocalCluster open(Path directory) {
        ClusterLayout layout = new ClusterLayout(directory);
        Genesis genesis = GenesisFile.read(layout.getGenesisFile());
        List<Integer> validatorIndexes = IntStream.range(0, genesis.getValidatorCount())
                .filter(index -> isLocalAddress(genesis.members().get(index).peerAddress()))
                .boxed()
                .toList();
        if (validatorIndexes.isEmpty()) {
            throw new ConfigException(layout.getGenesisFile(), "no peer_address belongs to this machine");
        }
        return new LocalCluster(layout, validatorIndexes);
    }

    public List<Integer> getValidatorIndexes() {
        return validatorIndexes;
    }

    /** Returns the running processes by validator index. */
    public Map<Integer, ProcessHandle> findProcesses() throws IOException {
        Map<Path, ProcessHandle> allProcesses = ValidatorProcesses.findValidators();
        Map<Integer, ProcessHandle> processes = new TreeMap<>();
        for (int validatorIndex : validatorIndexes) {
            Path configFile = layout.getValidatorConfigFile(validatorIndex);
            ProcessHandle process = Files.exists(configFile) ? allProcesses.get(configFile.toRealPath()) : null;
            if (process != null) {
                processes.put(validatorIndex, process);
            }
        }
        return processes;
    }

    public NetworkAddress readMetricsAddress(int validatorIndex) {
        return ConfigFile.read(layout.getValidatorConfigFile(validatorIndex)).getAddress("metrics_listen_address");
    }

    /**
     * Starts each validator that is not running, and waits until all are ready. On failure, it stops the processes that
     * it started.
     */
    public void startValidators(Duration timeout) throws IOException, InterruptedException {
        Map<Integer, NetworkAddress> unreadyValidators = new TreeMap<>();
        validatorIndexes.forEach(index -> unreadyValidators.put(index, readMetricsAddress(index)));
        List<Integer> stoppedIndexes = new ArrayList<>(validatorIndexes);
        stoppedIndexes.removeAll(findProcesses().keySet());
        Map<Integer, Process> startedProcesses = new TreeMap<>();
        try {
            for (int validatorIndex : stoppedIndexes) {
                startedProcesses.put(validatorIndex, startValidator(validatorIndex));
            }
            boolean areAllReady = ValidatorProcesses.waitUntil(
                    () -> {
                        startedProcesses.forEach(this::checkProcessAlive);
                        unreadyValidators.values().removeIf(HealthProbe::isReady);
                        return unreadyValidators.isEmpty();
                    },
                    timeout);
            if (!areAllReady) {
                throw new CommandException("validators=%s are not ready after timeoutSeconds=%s; see %s"
                        .formatted(
                                unreadyValidators.keySet(),
                                timeout.toSeconds(),
                                layout.getLogFile(
                                        unreadyValidators.keySet().iterator().next())));
            }
        } catch (IOException | InterruptedException | RuntimeException e) {
            ValidatorProcesses.stopProcesses(
                    startedProcesses.values().stream().map(Process::toHandle).toList());
            throw e;
        }
    }

    /** Stops the running validators and returns their count. */
    public int stopValidators() throws IOException, InterruptedException {
        Map<Integer, ProcessHandle> processes = findProcesses();
        ValidatorProcesses.stopProcesses(processes.values());
        return processes.size();
    }

    private Process startValidator(int validatorIndex) throws IOException {
        // A validator of another cluster on this port would answer the readiness probe in place of the new one.
        int metricsPort = readMetricsAddress(validatorIndex).port();
        if (!LoopbackPorts.isPortFree(metricsPort)) {
            throw new CommandException("port=%s of validator %s is in use".formatted(metricsPort, validatorIndex));
        }
        return ValidatorProcesses.startValidator(
                layout.getValidatorConfigFile(validatorIndex),
                layout.getLogFile(validatorIndex),
                ValidatorJvm.createMachineShareOptions(validatorIndexes.size()));
    }

    private void checkProcessAlive(int validatorIndex, Process process) {
        if (process.isAlive()) {
            return;
        }
        Path logFile = layout.getLogFile(validatorIndex);
        try (Stream<String> lines = Files.lines(logFile, StandardCharsets.ISO_8859_1)) {
            String lastMessage = lines.filter(line -> !line.startsWith("\t"))
                    // Other threads may log while the validator stops.
                    .reduce((earlier, later) -> earlier.contains(" ERROR ") ? earlier : later)
                    .orElse("");
            throw new CommandException("validator %s exited with exitCode=%s; %s has: %s"
                    .formatted(validatorIndex, process.exitValue(), logFile, lastMessage));
        } catch (IOException e) {
            throw new ConfigException(logFile, e);
        }
    }

    private static boolean isLocalAddress(String address) {
        try {
            InetAddress hostAddress =
                    InetAddress.getByName(NetworkAddress.parse(address).host());
            return hostAddress.isLoopbackAddress() || NetworkInterface.getByInetAddress(hostAddress) != null;
        } catch (IOException e) {
            return false;
        }
    }
}
