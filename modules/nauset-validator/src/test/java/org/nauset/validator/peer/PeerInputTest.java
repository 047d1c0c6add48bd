package org.nauset.validator.peer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.nauset.validator.peer.TransportCluster.encodeFrame;
import static org.nauset.validator.runtime.TestSupport.findFreeAddress;
import static org.nauset.validator.runtime.TestSupport.waitUntil;

import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.nauset.consensus.message.EpochFrame;
import org.nauset.consensus.message.PeerMessage;
import org.nauset.consensus.message.RecoveryRequest;
import org.nauset.consensus.message.SnapshotReply;
import org.nauset.consensus.message.SnapshotRequest;
import org.nauset.protocol.encoding.ByteWriter;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.file.NetworkAddress;
import org.nauset.validator.peer.TransportCluster.Node;
import org.nauset.validator.runtime.TestSupport;
import org.nauset.validator.socket.KeyUpdates;

/** Input that no honest validator sends. */
class PeerInputTest {
    private final TransportCluster cluster = new TransportCluster(2);
    private final NetworkAddress address = cluster.addresses.get(0);
    private final Node server = cluster.startNode(0);

    @AfterEach
    void closeCluster() throws Exception {
        cluster.close();
    }

    /** Returns the number of bytes that arrived before the close. */
    static long readUntilClosed(Socket socket) throws SocketTimeoutException {
        long byteCount = 0;
        try {
            while (socket.getInputStream().read() >= 0) {
                byteCount++;
            }
        } catch (SocketTimeoutException exception) {
            throw exception;
        } catch (IOException reset) {
            // A reset is a close too.
        }
        return byteCount;
    }

    @Test
    void malformedFrameClosesOnlyItsConnection() throws Exception {
        Node honest = cluster.startNode(2, findFreeAddress(), cluster.addresses);
        TransportCluster.waitUntilLinked(server, 0, honest, 2);
        long honestConnectionCount = server.transport.getStatistics(2).getConnectionCount();
        List<Map.Entry<Lane, byte[]>> inputs = List.of(
                Map.entry(Lane.LIVE, encodeFrame(Bytes.parseHex("ff"))),
                Map.entry(Lane.LIVE, encodeFrame(new RecoveryRequest(1).encode().slice(0, 5))),
                Map.entry(Lane.LIVE, encodeFrame(new SnapshotRequest(1, 0).encode())),
                Map.entry(Lane.BULK, encodeFrame(new RecoveryRequest(1).encode())),
                Map.entry(Lane.LIVE, HexFormat.of().parseHex("ffffffff")),
                Map.entry(Lane.LIVE, HexFormat.of().parseHex("00500000")),
                // A reply of 1 MiB that no request precedes.
                Map.entry(Lane.BULK, HexFormat.of().parseHex("00100000")));

        for (Map.Entry<Lane, byte[]> input : inputs) {
            SSLSocket socket = cluster.openLane(1, address, input.getKey());
            socket.getOutputStream().write(input.getValue());
            readUntilClosed(socket);
        }

        assertThat(server.transport.getStatistics(1).getMalformedFrameCount()).isEqualTo(inputs.size());
        honest.sendMessage(0, new RecoveryRequest(5));
        server.waitForMessage(2, new RecoveryRequest(5));
        assertThat(server.messages).hasSize(1);
        assertThat(server.transport.getStatistics(2).getConnectionCount()).isEqualTo(honestConnectionCount);
    }

    @Test
    void eachRequestAdmitsOneLargeReply() throws Exception {
        SSLSocket socket = cluster.openLane(1, address, Lane.BULK);
        server.sendMessage(1, new SnapshotRequest(7, 0));
        PeerMessage reply = new SnapshotReply(7, null, Bytes.wrap(new byte[100_000]));
        socket.getOutputStream().write(encodeFrame(reply.encode()));
        server.waitForMessage(1, reply);

        socket.getOutputStream().write(HexFormat.of().parseHex("00100000"));

        readUntilClosed(socket);
        assertThat(server.transport.getStatistics(1).getMalformedFrameCount()).isOne();
    }

    @Test
    void replyToNoRequestIsNotDecoded() throws Exception {
        SSLSocket socket = cluster.openLane(1, address, Lane.BULK);
        server.sendMessage(1, new SnapshotRequest(7, 0));
        Bytes truncatedReply = new SnapshotReply(8, null, Bytes.EMPTY).encode().slice(0, 1 + Long.BYTES);
        socket.getOutputStream().write(encodeFrame(truncatedReply));
        socket.getOutputStream().write(encodeFrame(new SnapshotRequest(9, 0).encode()));
        server.waitForMessage(1, new SnapshotRequest(9, 0));

        socket.getOutputStream().write(encodeFrame(new SnapshotReply(8, null, Bytes.wrap(new byte[100_000])).encode()));

        readUntilClosed(socket);
        server.pollInputs();
        assertThat(server.messages).hasSize(1);
        assertThat(server.transport.getStatistics(1).getMalformedFrameCount()).isOne();
    }

    /** That epoch may have raised max_unit_bytes, and the link must carry its proof. */
    @Test
    void oversizedFrameFromAnUnknownEpochIsSkipped() throws Exception {
        SSLSocket socket = cluster.openLane(1, address, Lane.LIVE);
        socket.getOutputStream().write(encodeFrame(new EpochFrame(1, new RecoveryRequest(1).encode()).encode()));

        socket.getOutputStream().write(encodeFrame(Bytes.wrap(new byte[5 << 20])));
        socket.getOutputStream().write(encodeFrame(new RecoveryRequest(2).encode()));

        server.waitForMessage(1, new RecoveryRequest(2));
        assertThat(server.transport.getStatistics(1).getMalformedFrameCount()).isZero();
    }

    @Test
    void closesAConnectionThatLeavesKeyUpdateRepliesUnread() throws Exception {
        KeyUpdates.assertServerClosesConnection(cluster.openLane(1, address, Lane.LIVE));
    }

    @Test
    void attributesAResumedSessionToItsOwnCertificate() throws Exception {
        Map<Integer, SSLContext> contextsByIndex = Map.of(
                1, cluster.createSslContext(cluster.createIdentity(1)),
                2, cluster.createSslContext(cluster.createIdentity(2)));
        int nonce = 0;
        for (int peerIndex : new int[] {1, 2, 1, 2}) {
            try (SSLSocket socket =
                    cluster.openSocket(Objects.requireNonNull(contextsByIndex.get(peerIndex)), address)) {
                cluster.exchangeHello(socket, Lane.LIVE);
                RecoveryRequest request = new RecoveryRequest(nonce++);
                socket.getOutputStream().write(encodeFrame(request.encode()));
                server.waitForMessage(peerIndex, request);
            }
            TestSupport.waitUntil("the link is down", () -> !server.transport.isConnected(peerIndex));
        }
        assertThat(server.messages).hasSize(4);
    }

    @Test
    void refusesAConnectionWithoutACertificate() throws Exception {
        SSLSocket socket = cluster.openSocket(cluster.createSslContext(null), address);

        assertThatIOException().isThrownBy(() -> cluster.exchangeHello(socket, Lane.LIVE));
    }

    @Test
    void refusesAnotherVersionClusterOrTheOwnIndex() throws Exception {
        Bytes validHello = new Hello(cluster.context.getSigningContext().clusterId(), Lane.LIVE).encode();
        byte[] otherVersion = validHello.toByteArray();
        otherVersion[0]++;
        Map<Integer, Bytes> hellosByIndex =
                Map.of(0, validHello, 1, Bytes.wrap(otherVersion), 2, new Hello(Digest.ZERO, Lane.LIVE).encode());

        for (Map.Entry<Integer, Bytes> hello : hellosByIndex.entrySet()) {
            SSLSocket socket = cluster.openSocket(hello.getKey(), address);
            socket.getOutputStream().write(encodeFrame(hello.getValue()));
            assertThat(readUntilClosed(socket)).isZero();
        }

        assertThat(server.transport.hasInput()).isFalse();
        assertThat(server.transport.getStatistics(1).getMalformedFrameCount()).isOne();
    }

    @Test
    void refusesACertificateOfAnotherCluster() throws Exception {
        try (TransportCluster otherCluster = new TransportCluster(3)) {
            SSLSocket socket = cluster.openSocket(otherCluster.createIdentity(1), address);
            try {
                socket.getOutputStream()
                        .write(encodeFrame(
                                new Hello(cluster.context.getSigningContext().clusterId(), Lane.LIVE).encode()));
            } catch (IOException handshakeFailure) {
                // In TLS 1.3 the refusal can arrive before or after the first write.
            }
            assertThat(readUntilClosed(socket)).isZero();
            assertThat(server.transport.hasInput()).isFalse();
        }
    }

    @Test
    void idleConnectionsAreBoundedAndLockNobodyOut() throws Exception {
        List<Socket> sockets = new ArrayList<>();
        try {
            for (int count = 0; count < 100; count++) {
                sockets.add(new Socket(address.host(), address.port()));
            }
            cluster.openLane(1, address, Lane.LIVE);

            assertThat(server.transport.isConnected(1)).isTrue();
            assertThat(server.transport.getUnauthenticatedConnectionCount()).isLessThanOrEqualTo(40);
            assertThat(readUntilClosed(sockets.getFirst())).isZero();
        } finally {
            for (Socket socket : sockets) {
                socket.close();
            }
        }
    }

    @Test
    @EnabledOnOs(value = OS.LINUX, disabledReason = "needs a second loopback address")
    void floodFromOneAddressEvictsNoHandshakeFromAnother() throws Exception {
        SSLSocket honest = cluster.openSocket(1, address);
        honest.startHandshake();
        List<Socket> sockets = new ArrayList<>();
        try {
            for (int count = 0; count < 100; count++) {
                sockets.add(new Socket(address.host(), address.port(), InetAddress.ofLiteral("127.0.0.2"), 0));
            }
            assertThat(readUntilClosed(sockets.get(50))).isZero();

            cluster.exchangeHello(honest, Lane.LIVE);
        } finally {
            for (Socket socket : sockets) {
                socket.close();
            }
        }
    }

    @Test
    void floodFromManyAddressesEvictsNoHandshakeOfAKnownPeer() throws Exception {
        cluster.openLane(1, address, Lane.BULK);

        assertHandshakeSurvivesAFlood(count -> "127.0.0." + (2 + count));
    }

    /** Behind a proxy, all connections have one source address. */
    @Test
    @ExpectedToFail(withExceptions = {IOException.class, AssertionError.class})
    void floodThroughAProxyEvictsNoHandshakeOfAKnownPeer() throws Exception {
        cluster.openLane(1, address, Lane.BULK);

        assertHandshakeSurvivesAFlood(_ -> "127.0.0.1");
    }

    private void assertHandshakeSurvivesAFlood(IntFunction<String> sourceAddresses) throws Exception {
        SSLSocket honest = cluster.openSocket(1, address);
        honest.startHandshake();
        List<Socket> sockets = new ArrayList<>();
        try {
            for (int count = 0; count < 100; count++) {
                sockets.add(new Socket(
                        address.host(), address.port(), InetAddress.ofLiteral(sourceAddresses.apply(count)), 0));
            }
            assertThat(readUntilClosed(sockets.get(50))).isZero();

            cluster.exchangeHello(honest, Lane.LIVE);
        } finally {
            for (Socket socket : sockets) {
                socket.close();
            }
        }
    }

    @Test
    void newConnectionReplacesTheStaleOne() throws Exception {
        SSLSocket stale = cluster.openLane(1, address, Lane.LIVE);
        SSLSocket current = cluster.openLane(1, address, Lane.LIVE);

        readUntilClosed(stale);
        current.getOutputStream().write(encodeFrame(new RecoveryRequest(9).encode()));

        server.waitForMessage(1, new RecoveryRequest(9));
        assertThat(server.transport.isConnected(1)).isTrue();
    }

    /** The core repeats what the replaced connection may have lost only after this report. */
    @Test
    void reportsEveryReplacementOfAConnection() throws Exception {
        for (int connectionCount = 1; connectionCount <= 3; connectionCount++) {
            cluster.openLane(1, address, Lane.LIVE);
            server.pollInputs();

            assertThat(server.connectedPeers).containsOnly(1).hasSize(connectionCount);
        }
    }

    @Test
    void pausedPeerIsNotReadAndOthersAre() throws Exception {
        Node paused = cluster.startNode(1, findFreeAddress(), cluster.addresses);
        Node other = cluster.startNode(2, findFreeAddress(), cluster.addresses);
        TransportCluster.waitUntilLinked(server, 0, paused, 1);
        TransportCluster.waitUntilLinked(server, 0, other, 2);

        server.transport.pauseReading(1, TimeUnit.HOURS.toMillis(1));

        // The pause begins when the connection's event loop gets to it.
        long[] sentCount = {0};
        waitUntil("50 unread messages", () -> {
            paused.sendMessage(0, new RecoveryRequest(sentCount[0]));
            other.sendMessage(0, new RecoveryRequest(sentCount[0]));
            server.waitForMessage(2, new RecoveryRequest(sentCount[0]++));
            return 2 * sentCount[0] - server.messages.size() >= 50;
        });
    }

    @Test
    void floodingPeerIsThrottledAndOthersAreNot() throws Exception {
        Node honest = cluster.startNode(2, findFreeAddress(), cluster.addresses);
        TransportCluster.waitUntilLinked(server, 0, honest, 2);
        ByteWriter flood = new ByteWriter();
        for (int nonce = 0; nonce < 20_000; nonce++) {
            flood.writeBytes(new RecoveryRequest(nonce).encode());
        }
        SSLSocket socket = cluster.openLane(1, address, Lane.LIVE);
        long startNanos = System.nanoTime();
        Thread.startVirtualThread(() -> {
            try {
                while (true) {
                    socket.getOutputStream().write(flood.toBytes().toByteArray());
                }
            } catch (IOException closed) {
                // The test has ended.
            }
        });
        waitUntil("the flood is throttled", () -> {
            server.pollInputs();
            return server.transport.getStatistics(1).getThrottleCount() > 0;
        });

        for (long nonce = 0; nonce < 50; nonce++) {
            honest.sendMessage(0, new RecoveryRequest(nonce));
            server.waitForMessage(2, new RecoveryRequest(nonce));
        }

        // Both bursts, both rates, and the frames of one socket read.
        long elapsedSeconds = 1 + TimeUnit.NANOSECONDS.toSeconds(System.nanoTime() - startNanos);
        assertThat((long) server.messages.size()).isLessThan(8000 + 6300 * elapsedSeconds + 7000);
        assertThat(server.transport.getStatistics(2).getThrottleCount()).isZero();
    }

    @Test
    void secondProcessWithAPeersKeyGetsNoReplyToTheFirstOnesRequest() throws Exception {
        Node first = cluster.startNode(1, findFreeAddress(), cluster.addresses);
        TransportCluster.waitUntilLinked(server, 0, first, 1);
        first.sendMessage(0, new SnapshotRequest(7, 0));
        server.waitForMessage(1, new SnapshotRequest(7, 0));
        first.transport.close();
        Node second = cluster.startNode(1, findFreeAddress(), cluster.addresses);
        TransportCluster.waitUntilLinked(server, 0, second, 1);
        second.sendMessage(0, new SnapshotRequest(8, 0));
        server.waitForMessage(1, new SnapshotRequest(8, 0));

        server.sendMessage(1, new SnapshotReply(7, null, Bytes.wrap(new byte[100_000])));
        PeerMessage reply = new SnapshotReply(8, null, Bytes.EMPTY);
        server.sendMessage(1, reply);

        second.waitForMessage(0, reply);
        assertThat(second.transport.getStatistics(0).getMalformedFrameCount()).isZero();
    }
}
