package org.nauset.cli.demo;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.nauset.admin.cluster.ClusterLayout;
import org.nauset.validator.peer.LoopbackPorts;

class TemporaryClusterTest {
    @Test
    @Timeout(600)
    void movesToOtherPortsIfAnotherProgramBindsOneFirst() throws Exception {
        int firstPort = LoopbackPorts.reservePorts(12);
        int secondPort = LoopbackPorts.reservePorts(12);
        Deque<Integer> basePorts = new ArrayDeque<>(List.of(firstPort, secondPort));
        try (ServerSocket _ = new ServerSocket(firstPort + 1, 1, InetAddress.getLoopbackAddress());
                TemporaryCluster cluster = new TemporaryCluster(_ -> basePorts.remove())) {
            ClusterLayout layout = cluster.startCluster(4, 1, Duration.ofMinutes(4));
            assertThat(layout.getGenesisFile()).content().contains("127.0.0.1:" + secondPort);
        }
    }
}
