package org.nauset.lab.network;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.concurrent.FutureTask;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.nauset.admin.cluster.ValidatorAddresses;
import org.nauset.protocol.file.NetworkAddress;
import org.nauset.simulator.scenario.FaultClock;
import org.nauset.simulator.scenario.Scenario;
import org.nauset.simulator.scenario.ScenarioFile;

@Timeout(60)
class LinkEmulatorTest {
    private ServerSocket server;
    private LinkPlan plan;
    private FaultClock clock;
    private LinkEmulator emulator;
    private List<Route> routes;

    @AfterEach
    void stopEmulator() throws Exception {
        emulator.stopWorkers();
        server.close();
    }

    @Test
    void deliversEveryByteInOrderThenTheClose() throws Exception {
        startEmulator("\"jitter_ms\": 10, \"loss_percent\": 1", "");
        byte[] expectedData = new byte[12 << 20];
        new Random(1).nextBytes(expectedData);

        assertThat(transferData(expectedData)).isEqualTo(expectedData);
    }

    @Test
    void delaysBothDirections() throws Exception {
        startEmulator("\"jitter_ms\": 0", "");
        try (Socket dialer = connectDialer();
                Socket target = server.accept()) {
            long startNanos = System.nanoTime();
            dialer.getOutputStream().write(7);
            target.getOutputStream().write(target.getInputStream().read());

            assertThat(dialer.getInputStream().read()).isEqualTo(7);
            assertThat(System.nanoTime() - startNanos).isGreaterThanOrEqualTo(39_000_000);
        }
    }

    @Test
    void limitsBandwidth() throws Exception {
        startEmulator("\"bandwidth_mbit\": 8", "");
        long startNanos = System.nanoTime();

        assertThat(transferData(new byte[500_000])).hasSize(500_000);
        assertThat(System.nanoTime() - startNanos).isGreaterThanOrEqualTo(500_000_000);
    }

    @Test
    void holdsOneDirectionUntilThePartitionEnds() throws Exception {
        startEmulator(
                "\"jitter_ms\": 0", "{\"action\": \"one_way_partition\", \"until_seconds\": 600, \"validators\": [0]}");
        try (Socket dialer = connectDialer();
                Socket target = server.accept()) {
            clock.setOrigin(System.currentTimeMillis());
            dialer.getOutputStream().write(1);
            target.getOutputStream().write(2);
            assertThat(dialer.getInputStream().read()).isEqualTo(2);
            target.setSoTimeout(500);
            assertThatThrownBy(() -> target.getInputStream().read()).isInstanceOf(SocketTimeoutException.class);

            clock.setOrigin(System.currentTimeMillis() - 600_000);
            target.setSoTimeout(0);
            assertThat(target.getInputStream().read()).isEqualTo(1);
        }
    }

    @Test
    void stopsTheSenderWhileTheReceiverDoesNotRead() throws Exception {
        startEmulator("\"jitter_ms\": 0", "");
        try (SocketChannel dialer = SocketChannel.open(plan.getPeerAddress(0, 1).resolveAddress());
                Socket _ = server.accept()) {
            dialer.configureBlocking(false);
            long writtenBytes = 0;
            for (int i = 0; i < 1000; i++) {
                writtenBytes += dialer.write(ByteBuffer.allocate(1 << 20));
                Thread.sleep(1);
            }

            assertThat(writtenBytes).isBetween(1L, 64L << 20);
        }
    }

    @Test
    void closesTheDialerIfTheTargetIsDown() throws Exception {
        startEmulator("\"jitter_ms\": 0", "");
        server.close();
        try (Socket dialer = connectDialer()) {
            assertThat(dialer.getInputStream().read()).isEqualTo(-1);
        }
    }

    @Test
    void stallsInProportionToLoss() throws Exception {
        startEmulator("\"loss_percent\": 1", "");
        SplittableRandom random = new SplittableRandom(1);
        long stallCount = LongStream.generate(() -> routes.getFirst().forward().sampleDelayNanos(14_480, 0, random))
                .limit(100_000)
                .filter(delayNanos -> delayNanos >= 90_000_000)
                .count();

        // Ten segments: 1 - 0.99^10 = 9.6%.
        assertThat(stallCount).isBetween(9_000L, 10_200L);
    }

    private void startEmulator(String networkFields, String faults) throws IOException {
        Scenario scenario = ScenarioFile.parse("""
                {"validator_count": 4, "gateway_count": 1, "network": {"round_trip_ms": [[40]], %s},
                 "load": {"rate": 1, "duration_seconds": 1}, "faults": [%s]}
                """.formatted(networkFields, faults), Path.of(""));
        server = new ServerSocket(0, 10, InetAddress.getLoopbackAddress());
        NetworkAddress address = new NetworkAddress("127.0.0.1", server.getLocalPort());
        plan = new LinkPlan(scenario, server.getLocalPort());
        clock = new FaultClock(scenario);
        routes = plan.createRoutes(0, Collections.nCopies(4, new ValidatorAddresses(address, address, address)));
        emulator = new LinkEmulator(routes, clock, 1);
    }

    private Socket connectDialer() throws IOException {
        return new Socket(plan.getPeerAddress(0, 1).host(), plan.port());
    }

    private byte[] transferData(byte[] data) throws Exception {
        FutureTask<Void> sender = new FutureTask<>(() -> {
            try (Socket dialer = connectDialer()) {
                dialer.getOutputStream().write(data);
                return null;
            }
        });
        Thread.ofPlatform().start(sender);
        try (Socket target = server.accept()) {
            byte[] receivedData = target.getInputStream().readAllBytes();
            sender.get();
            return receivedData;
        }
    }
}
