package org.nauset.validator.runtime;

import java.time.Duration;
import java.util.function.BooleanSupplier;
import org.nauset.protocol.Polling;
import org.nauset.protocol.file.NetworkAddress;
import org.nauset.validator.peer.LoopbackPorts;

/** Ports and waiting, for tests that run real servers. */
public final class TestSupport {
    private static final Duration TIMEOUT = Duration.ofSeconds(60);

    private TestSupport() {}

    public static NetworkAddress findFreeAddress() {
        return new NetworkAddress("127.0.0.1", LoopbackPorts.reservePorts(1));
    }

    public static void waitUntil(String description, BooleanSupplier condition) {
        Polling.waitUntil(description, TIMEOUT, condition);
    }
}
