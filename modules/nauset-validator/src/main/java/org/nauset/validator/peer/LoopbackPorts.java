package org.nauset.validator.peer;

import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/**
 * Chooses the ports of temporary clusters. A validator's ports are unbound while it starts or is down, so this process
 * also binds the UDP ports of the same numbers until it exits, which keeps concurrent processes from choosing them.
 */
public final class LoopbackPorts {
    // Below the range that Linux uses for outgoing connections, which could occupy a port first.
    private static final int MIN_PORT = 24_000;
    private static final int MAX_PORT = 32_000;
    private static final int MAX_ATTEMPT_COUNT = 1000;

    /** The garbage collector would close an unreferenced socket. */
    private static final List<DatagramSocket> RESERVATIONS = new ArrayList<>();

    private static int nextPort = drawPort(1);

    private LoopbackPorts() {}

    /** Returns the first of portCount consecutive free ports. Successive calls get adjacent ports if possible. */
    public static synchronized int reservePorts(int portCount) {
        for (int attempt = 0; attempt < MAX_ATTEMPT_COUNT; attempt++) {
            int previousCount = RESERVATIONS.size();
            if (IntStream.range(nextPort, nextPort + portCount).allMatch(LoopbackPorts::tryReservePort)) {
                nextPort += portCount;
                return nextPort - portCount;
            }
            while (RESERVATIONS.size() > previousCount) {
                RESERVATIONS.removeLast().close();
            }
            nextPort = drawPort(portCount);
        }
        throw new IllegalStateException("found no portCount=%s consecutive free ports".formatted(portCount));
    }

    public static boolean isPortFree(int port) {
        try (ServerSocket _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
            return true;
        } catch (IOException exception) {
            return false;
        }
    }

    private static boolean tryReservePort(int port) {
        try {
            RESERVATIONS.add(new DatagramSocket(port, InetAddress.getLoopbackAddress()));
            return port < MAX_PORT && isPortFree(port);
        } catch (IOException exception) {
            return false;
        }
    }

    private static int drawPort(int portCount) {
        return ThreadLocalRandom.current().nextInt(MIN_PORT, MAX_PORT - portCount);
    }
}
