package org.nauset.admin.cluster;

import java.util.List;
import java.util.stream.IntStream;
import org.nauset.admin.UsageException;
import org.nauset.protocol.file.NetworkAddress;

/** The three addresses of one validator of a test cluster. The genesis file holds the first two. */
public record ValidatorAddresses(
        NetworkAddress peerAddress, NetworkAddress clientAddress, NetworkAddress metricsAddress) {
    public static final String LOOPBACK_HOST = "127.0.0.1";
    public static final int PORTS_PER_VALIDATOR = 3;

    /** Validator i runs on host i mod the host count, on three consecutive ports from {@code basePort + 3 * i}. */
    public static List<ValidatorAddresses> assignAddresses(int validatorCount, List<String> hosts, int basePort) {
        int maxBasePort = NetworkAddress.MAX_PORT + 1 - PORTS_PER_VALIDATOR * validatorCount;
        if (basePort < 1 || basePort > maxBasePort) {
            throw new UsageException("basePort=%s; expected 1 to %s for validatorCount=%s"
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
}
