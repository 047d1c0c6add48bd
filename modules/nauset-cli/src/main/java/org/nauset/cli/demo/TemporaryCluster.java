package org.nauset.cli.demo;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.nauset.cli.CommandException;
import org.nauset.cli.cluster.ClusterLayout;
import org.nauset.cli.cluster.LocalCluster;
import org.nauset.cli.cluster.TestClusterOptions;
import org.nauset.cli.cluster.TestClusterWriter;
import org.nauset.cli.cluster.ValidatorAddresses;
import org.nauset.cli.cluster.ValidatorProcesses;
import org.nauset.validator.peer.LoopbackPorts;

/** A cluster in a temporary directory. Closing it, or a signal that ends this JVM, stops and deletes it. */
final class TemporaryCluster implements AutoCloseable {
    private final Path directory = Files.createTempDirectory("nauset-demo-");
    private boolean isClosed;

    TemporaryCluster() throws IOException {
        Runtime.getRuntime().addShutdownHook(new Thread(this::close, "nauset-demo-cleanup"));
    }

    ClusterLayout startCluster(int validatorCount, int gatewayCount, Duration timeout)
            throws IOException, InterruptedException {
        List<ValidatorAddresses> addresses = ValidatorAddresses.assignAddresses(
                validatorCount,
                List.of(ValidatorAddresses.LOOPBACK_HOST),
                LoopbackPorts.reservePorts(validatorCount * ValidatorAddresses.PORTS_PER_VALIDATOR));
        synchronized (this) {
            TestClusterWriter.writeCluster(TestClusterOptions.createDefaults(directory, addresses, gatewayCount));
        }
        LocalCluster.open(directory).startValidators(timeout);
        return new ClusterLayout(directory);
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
