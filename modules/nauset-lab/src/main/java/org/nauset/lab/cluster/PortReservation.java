package org.nauset.lab.cluster;

import java.io.IOException;
import java.net.BindException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.nauset.cli.CommandException;
import org.nauset.cli.cluster.ValidatorAddresses;

/**
 * Keeps other runs from choosing a range of ports. A validator's ports are unbound while it starts or is down, so each
 * run also holds its ports on a loopback address that nothing else uses.
 */
final class PortReservation implements AutoCloseable {
    private static final String RESERVATION_HOST = "127.3.0.1";
    private static final int MAX_ATTEMPT_COUNT = 20;

    private final List<ServerSocket> sockets = new ArrayList<>();

    /** Returns the first of {@code portCount} reserved ports: {@code requestedBasePort}, or a free one if it is null. */
    int reservePorts(@Nullable Integer requestedBasePort, int portCount) throws IOException {
        for (int attempt = 1; ; attempt++) {
            int basePort =
                    requestedBasePort == null ? ValidatorAddresses.findFreeBasePort(portCount) : requestedBasePort;
            try {
                for (int port = basePort; port < basePort + portCount; port++) {
                    sockets.add(new ServerSocket());
                    sockets.getLast().bind(new InetSocketAddress(RESERVATION_HOST, port));
                }
                return basePort;
            } catch (BindException e) {
                close();
                if (requestedBasePort != null || attempt == MAX_ATTEMPT_COUNT) {
                    throw new CommandException("cannot reserve portCount=%s from basePort=%s: %s"
                            .formatted(portCount, basePort, e.getMessage()));
                }
            }
        }
    }

    @Override
    public void close() throws IOException {
        for (ServerSocket socket : sockets) {
            socket.close();
        }
        sockets.clear();
    }
}
