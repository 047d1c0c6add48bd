package org.nauset.validator.runtime;

import com.sun.management.UnixOperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import org.nauset.protocol.file.ConfigException;
import org.nauset.protocol.genesis.Genesis;
import org.nauset.validator.monitoring.MonitoringServer;
import org.nauset.validator.peer.PeerTransport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Divides the process's limit on file descriptors. Clients get the remainder, so no connection can make a write fail. */
final class DescriptorBudget {
    private static final Logger LOGGER = LoggerFactory.getLogger(DescriptorBudget.class);

    /** About 80 jars, and three descriptors per event loop. */
    private static final int JVM_DESCRIPTOR_COUNT = 160;

    /** The open segment and index files, and one or two files per reading thread. */
    private static final int STORE_DESCRIPTOR_COUNT = 128;

    /** Evicted client connections whose sockets are still open. */
    private static final int EVICTED_CLIENT_COUNT = 128;

    /** About a tenth of the limit is kept for peers, so that the committee can grow without a restart. */
    private static final int DESCRIPTOR_LIMIT_PER_VALIDATOR = 64;

    private static final int MIN_CLIENT_CONNECTION_COUNT = 64;

    private DescriptorBudget() {}

    /** @throws ConfigException if the limit leaves fewer than MIN_CLIENT_CONNECTION_COUNT descriptors for clients */
    static int computeMaxClientConnectionCount(int validatorCount, int requestedCount) {
        long descriptorLimit = ManagementFactory.getPlatformMXBean(UnixOperatingSystemMXBean.class)
                .getMaxFileDescriptorCount();
        int reservedCount = JVM_DESCRIPTOR_COUNT
                + STORE_DESCRIPTOR_COUNT
                + EVICTED_CLIENT_COUNT
                + MonitoringServer.MAX_DESCRIPTOR_COUNT;
        int maxValidatorCount = Math.clamp(
                descriptorLimit / DESCRIPTOR_LIMIT_PER_VALIDATOR, validatorCount, Genesis.MAX_VALIDATOR_COUNT);
        int connectionCount = Math.clamp(
                descriptorLimit - reservedCount - PeerTransport.computeMaxDescriptorCount(maxValidatorCount),
                0,
                requestedCount);
        if (connectionCount < requestedCount) {
            String message =
                    "descriptorLimit=%s allows only clientConnectionCount=%s; raise the hard limit on open files to %s (ulimit -n, LimitNOFILE)"
                            .formatted(
                                    descriptorLimit,
                                    connectionCount,
                                    reservedCount
                                            + PeerTransport.computeMaxDescriptorCount(Genesis.MAX_VALIDATOR_COUNT)
                                            + requestedCount);
            if (connectionCount < MIN_CLIENT_CONNECTION_COUNT) {
                throw new ConfigException(message);
            }
            LOGGER.info("{}", message);
        }
        return connectionCount;
    }
}
