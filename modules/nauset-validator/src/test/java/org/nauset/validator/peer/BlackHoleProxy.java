package org.nauset.validator.peer;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.nauset.protocol.file.NetworkAddress;

/** Forwards TCP connections with a delay, and can make the existing ones discard their data without closing. */
final class BlackHoleProxy implements AutoCloseable {
    @FunctionalInterface
    private interface SocketOperation {
        void run() throws IOException;
    }

    private final ServerSocket server = new ServerSocket(0, 8, InetAddress.getLoopbackAddress());
    private final List<Socket> sockets = new CopyOnWriteArrayList<>();
    private final Set<Socket> silencedSockets = ConcurrentHashMap.newKeySet();

    private final long delayMillis;

    /** @param delayMillis in each direction. As on a real link, the target accepts a connection with its first bytes */
    BlackHoleProxy(NetworkAddress target, long delayMillis) throws IOException {
        this.delayMillis = delayMillis;
        Thread.startVirtualThread(() -> {
            while (!server.isClosed()) {
                try {
                    connectSockets(server.accept(), target);
                } catch (IOException exception) {
                    // The proxy is closed.
                }
            }
        });
    }

    NetworkAddress getAddress() {
        return new NetworkAddress("127.0.0.1", server.getLocalPort());
    }

    void silenceExistingConnections() {
        silencedSockets.addAll(sockets);
    }

    @Override
    public void close() throws IOException {
        server.close();
        for (Socket socket : sockets) {
            socket.close();
        }
    }

    private void connectSockets(Socket inbound, NetworkAddress target) {
        Socket outbound = new Socket();
        sockets.add(inbound);
        sockets.add(outbound);
        ScheduledExecutorService outboundWriter = createWriter();
        scheduleOperation(outboundWriter, () -> {
            outbound.connect(new InetSocketAddress(target.host(), target.port()));
            Thread.startVirtualThread(() -> forwardBytes(outbound, inbound, createWriter()));
        });
        Thread.startVirtualThread(() -> forwardBytes(inbound, outbound, outboundWriter));
    }

    private void forwardBytes(Socket source, Socket destination, ScheduledExecutorService writer) {
        byte[] buffer = new byte[16 << 10];
        try (writer) {
            for (int length; (length = source.getInputStream().read(buffer)) > 0; ) {
                byte[] chunk = Arrays.copyOf(buffer, length);
                if (!silencedSockets.contains(source)) {
                    scheduleOperation(
                            writer, () -> destination.getOutputStream().write(chunk));
                }
            }
        } catch (IOException exception) {
            // The close is deliberately not forwarded.
        }
    }

    private static ScheduledExecutorService createWriter() {
        return Executors.newSingleThreadScheduledExecutor(Thread.ofVirtual().factory());
    }

    private void scheduleOperation(ScheduledExecutorService writer, SocketOperation operation) {
        var _ = writer.schedule(
                () -> {
                    try {
                        operation.run();
                    } catch (IOException exception) {
                        // The destination is closed, or not listening.
                    }
                },
                delayMillis,
                TimeUnit.MILLISECONDS);
    }
}
