package org.nauset.cli.demo;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.nauset.admin.CommandException;
import org.nauset.admin.cluster.ClusterLayout;
import org.nauset.admin.cluster.LocalCluster;
import org.nauset.admin.cluster.TestClusterOptions;
import org.nauset.admin.cluster.TestClusterWriter;
import org.nauset.admin.cluster.ValidatorAddresses;
import org.nauset.admin.cluster.ValidatorProcesses;
import org.nauset.validator.peer.LoopbackPorts;

/** A cluster in a temporary directory. Closing it, or a signal that ends this JVM, stops and deletes it. */
final class TemporaryCluster implements AutoCloseable {
    private static final int MAX_ATTEMPT_COUNT = 3;

    private final IntUnaryOperator portAllocator;
    private final Path directory = Files.createTempDirectory("nauset-demo-");
    private boolean isClosed;

    /** @param portAllocator returns the first of that many consecutive ports */
    TemporaryCluster(IntUnaryOperator portAllocator) throws IOException {
        this.portAllocator = portAllocator;
        Runtime.getRuntime().addShutdownHook(new Thread(this::close, "nauset-demo-cleanup"));
    }

    ClusterLayout startCluster(int validatorCount, int gatewayCount, Duration timeout)
            throws IOException, InterruptedException {
        int portCount = validatorCount * ValidatorAddresses.PORTS_PER_VALIDATOR;
        for (int attempt = 1; ; attempt++) {
            int basePort = portAllocator.applyAsInt(portCount);
            List<ValidatorAddresses> addresses = ValidatorAddresses.assignAddresses(
                    validatorCount, List.of(ValidatorAddresses.LOOPBACK_HOST), basePort);
            Path clusterDirectory = directory.resolve(Integer.toString(attempt));
            synchronized (this) {
                TestClusterWriter.writeCluster(
                        TestClusterOptions.createDefaults(clusterDirectory, addresses, gatewayCount));
            }
            try {
                LocalCluster.open(clusterDirectory).startValidators(timeout);
                return new ClusterLayout(clusterDirectory);
            } catch (CommandException e) {
                // Another program can bind a port between its choice and its validator's start.
                if (attempt == MAX_ATTEMPT_COUNT
                        || IntStream.range(basePort, basePort + portCount).allMatch(LoopbackPorts::isPortFree)) {
                    throw e;
                }
            }
        }
    }

    @Override
    public synchronized void close() {
        if (isClosed) {
            return;
        }
        isClosed = true;
        try {
            ValidatorProcesses.stopProcesses(ProcessHandle.current().children().toList());
            MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
        } catch (IOException | InterruptedException e) {
            throw new CommandException("cannot clean up directory=" + directory, e);
        }
    }
}
