package org.nauset.cli.cluster;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;
import org.nauset.cli.CommandException;
import org.nauset.protocol.file.NetworkAddress;

/** The three addresses of one validator of a test cluster. The genesis file holds the first two. */
public record ValidatorAddresses(
        NetworkAddress peerAddress, NetworkAddress clientAddress, NetworkAddress metricsAddress) {
    public static final String LOOPBACK_HOST = "127.0.0.1";
    public static final int PORTS_PER_VALIDATOR = 3;

    // Free ports are taken below the range that Linux uses for outgoing connections, which could occupy them first.
    private static final int MIN_RANDOM_PORT = 24_000;
    private static final int MAX_RANDOM_PORT = 32_000;
    private static final int MAX_SEARCH_ATTEMPTS = 100;

    /** Validator i runs on host i mod the host count, on three consecutive ports from {@code basePort + 3 * i}. */
    public static List<ValidatorAddresses> assignAddresses(int validatorCount, List<String> hosts, int basePort) {
        int maxBasePort = NetworkAddress.MAX_PORT + 1 - PORTS_PER_VALIDATOR * validatorCount;
        if (basePort < 1 || basePort > maxBasePort) {
            throw new CommandException("basePort=%s; expected 1 to %s for validatorCount=%s"
                    .formatted(basePort, maxBasePort, validatorCount));
        }
        return IntStream.range(0, validatorCount)
                .mapToObj(validatorIndex -> {
                    String host = hosts.get(validatorIndex % hosts.size());
                    int port = basePort + PORTS_PER_VALIDATOR * validatorIndex;
                    return new ValidatorAddresses(
                            new NetworkAddress(host, port),
                            new NetworkAddress(host, port + 1),
                            new NetworkAddress(LOOPBACK_HOST, port + 2));
                })
                .toList();
    }

    /** Returns the first of {@code portCount} consecutive loopback ports that are free at this moment. */
    public static int findFreeBasePort(int portCount) {
        for (int attempt = 0; attempt < MAX_SEARCH_ATTEMPTS; attempt++) {
            int basePort = ThreadLocalRandom.current().nextInt(MIN_RANDOM_PORT, MAX_RANDOM_PORT - portCount);
            if (IntStream.range(basePort, basePort + portCount).allMatch(ValidatorAddresses::isPortFree)) {
                return basePort;
            }
        }
        throw new CommandException("found no portCount=%s consecutive free ports".formatted(portCount));
    }

    static boolean isPortFree(int port) {
        try (ServerSocket socket = new ServerSocket()) {
            socket.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), port));
            return true;
        } catch (IOException e) {
            return false;
        }
    }
}
