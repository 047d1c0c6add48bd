package org.nauset.validator.peer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.nauset.validator.runtime.TestSupport.findFreeAddress;
import static org.nauset.validator.runtime.TestSupport.waitUntil;

import com.google.common.base.Stopwatch;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.nauset.consensus.message.Alert;
import org.nauset.consensus.message.ForkProofMessage;
import org.nauset.consensus.message.PeerMessage;
import org.nauset.consensus.message.PeerVersion;
import org.nauset.consensus.message.RecoveryRequest;
import org.nauset.consensus.message.SnapshotReply;
import org.nauset.consensus.message.SnapshotRequest;
import org.nauset.protocol.control.SampleChange;
import org.nauset.protocol.crypto.SigningKey;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.encoding.SampleValues;
import org.nauset.protocol.file.NetworkAddress;
import org.nauset.protocol.tls.TlsIdentity;
import org.nauset.protocol.unit.UnitReference;
import org.nauset.validator.peer.TransportCluster.Node;
import org.nauset.validator.peer.TransportCluster.Received;
import org.nauset.validator.runtime.TestSupport;

class PeerTransportTest {
    private final TransportCluster cluster = new TransportCluster(1);

    @AfterEach
    void closeCluster() throws Exception {
        cluster.close();
    }

    /** Without yielding, one of the two instances replaces the other's connection about once a second. */
    @Test
    void yieldingSecondInstanceLetsTheFirstKeepItsConnection() {
        Node peer = cluster.startNode(1);
        Node first = cluster.startNode(0);
        TransportCluster.waitUntilLinked(first, 0, peer, 1);
        Node second = cluster.startNode(0, TestSupport.findFreeAddress(), cluster.addresses);
        second.transport.setYieldPolicy(() -> YieldPolicy.GRADUALLY);
        TestSupport.waitUntil(
                "the second instance has connected",
                () -> second.transport.getStatistics(1).getConnectionCount() > 0);

        AtomicLong connectionCount = new AtomicLong();
        Stopwatch sinceReplacement = Stopwatch.createStarted();
        TestSupport.waitUntil("the first instance keeps its connection", () -> {
            long currentCount = peer.transport.getStatistics(0).getConnectionCount();
            if (connectionCount.getAndSet(currentCount) != currentCount) {
                sinceReplacement.reset().start();
            }
            return first.transport.isConnected(1) && sinceReplacement.elapsed().toSeconds() >= 3;
        });
    }

    @Test
    void yieldingEndsWithItsCause() throws Exception {
        Node peer = cluster.startNode(0);
        try (BlackHoleProxy proxy = new BlackHoleProxy(cluster.addresses.get(0), 0)) {
            Node node = startNodeBehindProxy(proxy);
            TransportCluster.waitUntilLinked(peer, 0, node, 1);
            long connectionCount = node.transport.getStatistics(0).getConnectionCount();
            AtomicLong queryCount = new AtomicLong();
            node.transport.setYieldPolicy(
                    () -> queryCount.incrementAndGet() <= 2 ? YieldPolicy.AT_ONCE : YieldPolicy.NEVER);

            proxy.silenceExistingConnections();

            TestSupport.waitUntil(
                    "the node has dialed again",
                    () -> node.transport.getStatistics(0).getConnectionCount() > connectionCount);
            assertThat(queryCount).hasValueGreaterThan(2);
        }
    }

    @Test
    void deliversOneStepInOrderWithOneFlushPerPeer() {
        Node sender = cluster.startNode(0);
        Node firstReceiver = startDialOnlyNode(1);
        Node secondReceiver = startDialOnlyNode(2);
        TransportCluster.waitUntilLinked(sender, 0, firstReceiver, 1);
        TransportCluster.waitUntilLinked(sender, 0, secondReceiver, 2);
        long previousFlushCount = sender.transport.getStatistics(1).getFlushCount();

        List<Received> expected = LongStream.range(0, 500)
                .mapToObj(nonce -> new Received(0, new RecoveryRequest(nonce)))
                .toList();
        expected.forEach(received -> sender.broadcast(received.message()));
        sender.transport.flushFrames();

        for (Node receiver : List.of(firstReceiver, secondReceiver)) {
            receiver.waitForMessage(0, expected.getLast().message());
            assertThat(receiver.messages).isEqualTo(expected);
            assertThat(receiver.connectedPeers).contains(0);
        }
        // Heartbeats may add a few.
        assertThat(sender.transport.getStatistics(1).getFlushCount() - previousFlushCount)
                .isBetween(1L, 20L);
        assertThat(sender.transport.getSendQueueBytes()).isZero();
    }

    @Test
    void negotiatesNewestVersionAtBothEnds() {
        Node listener = cluster.startNode(0);
        Node dialer = startDialOnlyNode(1);
        TransportCluster.waitUntilLinked(listener, 0, dialer, 1);

        assertThat(listener.transport.getPeerVersion(1)).isEqualTo(PeerVersion.NEWEST);
        assertThat(dialer.transport.getPeerVersion(0)).isEqualTo(PeerVersion.NEWEST);
    }

    @ParameterizedTest
    @CsvSource({"nauset-peer/v3 nauset-peer/v2 nauset-peer/v1,V3", "nauset-peer/v99 nauset-peer/v4 nauset-peer/v3,V4"})
    void selectsNewestVersionThatDialerOffers(String offeredProtocols, PeerVersion expectedVersion) throws Exception {
        Node node = cluster.startNode(0);
        SSLSocket socket = cluster.openSocket(1, cluster.addresses.get(0));
        TransportCluster.offerProtocols(socket, offeredProtocols.split(" ", -1));
        cluster.exchangeHello(socket, Lane.LIVE);

        assertThat(node.transport.isConnected(1)).isTrue();
        assertThat(node.transport.getPeerVersion(1)).isEqualTo(expectedVersion);
    }

    /** Release 0.1.0 offers no protocol. */
    @ParameterizedTest
    @ValueSource(strings = {"", "nauset-peer/v2 nauset-peer/v1"})
    void refusesADialerWithoutACommonVersion(String offeredProtocols) throws Exception {
        Node node = cluster.startNode(0);
        SSLSocket socket = TransportCluster.offerProtocols(
                cluster.openSocket(1, cluster.addresses.get(0)),
                offeredProtocols.isEmpty() ? new String[0] : offeredProtocols.split(" ", -1));

        assertThatThrownBy(() -> cluster.exchangeHello(socket, Lane.LIVE))
                .isInstanceOfAny(AssertionError.class, IOException.class);
        assertThat(node.transport.getPeerVersion(1)).isEqualTo(PeerVersion.NOT_CONNECTED);
    }

    @Test
    void simultaneousDialsSettleOnOneConnectionPerPair() {
        List<Node> nodes =
                IntStream.range(0, 4).parallel().mapToObj(cluster::startNode).toList();
        // Longer than the silence timeout, so heartbeats alone must keep the connections up.
        AtomicLong stableSinceNanos = new AtomicLong(System.nanoTime());
        waitUntil("no connection changes for 4 s", () -> {
            for (Node node : nodes) {
                node.pollInputs();
                long connectedCount = IntStream.range(0, 4)
                        .filter(node.transport::isConnected)
                        .count();
                if (!node.connectedPeers.isEmpty()
                        || connectedCount < 3
                        || node.transport.getUnauthenticatedConnectionCount() > 0) {
                    stableSinceNanos.set(System.nanoTime());
                    node.connectedPeers.clear();
                }
            }
            return System.nanoTime() - stableSinceNanos.get() > TimeUnit.SECONDS.toNanos(4);
        });
        for (int index = 0; index < 4; index++) {
            nodes.get(index).broadcast(new RecoveryRequest(index));
            nodes.get(index).transport.flushFrames();
        }
        for (int receiverIndex = 0; receiverIndex < 4; receiverIndex++) {
            for (int offset = 1; offset < 4; offset++) {
                int senderIndex = (receiverIndex + offset) % 4;
                nodes.get(receiverIndex).waitForMessage(senderIndex, new RecoveryRequest(senderIndex));
            }
            assertThat(nodes.get(receiverIndex).messages).hasSize(3);
        }
    }

    /** The proxy delays the preferred dial, which then replaces a connection that already carries messages. */
    @Test
    void exchangesMessagesWhileASimultaneousDialReplacesTheConnection() throws Exception {
        try (BlackHoleProxy proxy = new BlackHoleProxy(cluster.addresses.get(1), 200)) {
            List<NetworkAddress> addresses = new ArrayList<>(cluster.addresses);
            addresses.set(1, proxy.getAddress());
            Node lower = cluster.startNode(0, cluster.addresses.get(0), addresses);
            Node higher = cluster.startNode(1);

            // The delayed handshake takes 800 ms.
            long endNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(2);
            do {
                TransportCluster.waitUntilLinked(lower, 0, higher, 1);
            } while (System.nanoTime() - endNanos < 0);
        }
    }

    @Test
    void peerRejoinsFromAnotherAddressAndUsesTheBulkLane() {
        Node server = cluster.startNode(0);
        Node original = startDialOnlyNode(3);
        TransportCluster.waitUntilLinked(server, 0, original, 3);
        original.transport.close();
        waitUntil("the link is down", () -> !server.transport.isConnected(3));
        assertThat(server.transport.getSendCapacityBytes(3)).isZero();

        Node restarted = startDialOnlyNode(3);
        TransportCluster.waitUntilLinked(server, 0, restarted, 3);
        PeerMessage request = createBulkRequest(1);
        restarted.sendMessage(0, request);
        server.waitForMessage(3, request);
        PeerMessage reply = createBulkReply(1, 3_000_001);
        server.sendMessage(3, reply);

        restarted.waitForMessage(0, reply);
        assertThat(restarted.messages).hasSize(1);
    }

    @Test
    void bulkRequestReachesAPeerThatCannotBeDialed() {
        Node server = cluster.startNode(0);
        Node moved = startDialOnlyNode(3);
        PeerMessage request = createBulkRequest(1);

        waitUntil("the request arrives", () -> {
            server.sendMessage(3, request);
            moved.pollInputs();
            return moved.messages.contains(new Received(0, request));
        });

        PeerMessage reply = createBulkReply(1, 3_000_001);
        moved.sendMessage(0, reply);
        server.waitForMessage(3, reply);
    }

    @Test
    void replacesASilentConnection() throws Exception {
        Node server = cluster.startNode(0);
        try (BlackHoleProxy proxy = new BlackHoleProxy(cluster.addresses.get(0), 0)) {
            Node dialer = startNodeBehindProxy(proxy);
            TransportCluster.waitUntilLinked(server, 0, dialer, 1);
            long connectionCount = server.transport.getStatistics(1).getConnectionCount();

            proxy.silenceExistingConnections();

            TransportCluster.waitUntilLinked(server, 0, dialer, 1);
            assertThat(server.transport.getStatistics(1).getConnectionCount()).isGreaterThan(connectionCount);
        }
    }

    /** One round trip exceeds the silence timeout, and the dialer's two exceed the handshake timeout. */
    @Test
    void connectsOverALinkWithARoundTripOfOverFiveSeconds() throws Exception {
        Node server = cluster.startNode(0);
        try (BlackHoleProxy proxy = new BlackHoleProxy(cluster.addresses.get(0), 2600)) {
            Node dialer = startNodeBehindProxy(proxy);

            waitUntil("a message arrives", () -> {
                dialer.sendMessage(0, new RecoveryRequest(1));
                server.pollInputs();
                return server.messages.contains(new Received(1, new RecoveryRequest(1)));
            });
        }
    }

    /** A proxy cannot show this: its sockets have a short round trip. */
    @ParameterizedTest
    @CsvSource({"0, 3000", "300, 3000", "4400, 13200", "3600000, 30000"})
    void silenceTimeoutCoversThreeRoundTripsWithinItsBounds(long roundTripMillis, long expectedMillis) {
        assertThat(PeerConnection.computeMaxSilentTicks(roundTripMillis) * PeerConnection.TICK_MILLIS)
                .isEqualTo(expectedMillis);
    }

    @Test
    void stalledConsumerBoundsTheMemoryOfBothEnds() {
        Node sender = cluster.startNode(0);
        Node stalled = startDialOnlyNode(1);
        Node responsive = startDialOnlyNode(2);
        TransportCluster.waitUntilLinked(sender, 0, stalled, 1);
        TransportCluster.waitUntilLinked(sender, 0, responsive, 2);
        LaneLimits limits = LaneLimits.computeForLiveLane(List.of(cluster.context.getCommittee()), 50);
        PeerMessage alert = new Alert(
                0,
                LongStream.rangeClosed(1, 2000)
                        .mapToObj(round -> new UnitReference(3, round, Digest.ZERO))
                        .toList());

        waitUntil("the inbox and the send queue are full", () -> {
            IntStream.range(0, 20).forEach(ignored -> sender.sendMessage(1, alert));
            return stalled.transport.getInboxBytes() >= limits.maxInboxBytes()
                    && sender.transport.getStatistics(1).getDroppedFrameCount() > 500;
        });

        assertThat(sender.transport.getSendQueueBytes()).isLessThan(limits.maxSendQueueBytes() + (1 << 20));
        assertThat(stalled.transport.getInboxBytes()).isLessThan(limits.maxInboxBytes() + (1 << 20));
        sender.sendMessage(2, alert);
        responsive.waitForMessage(0, alert);
        waitUntil("the link carries new messages", () -> {
            stalled.messages.clear();
            sender.sendMessage(1, new RecoveryRequest(7));
            stalled.pollInputs();
            return stalled.messages.contains(new Received(0, new RecoveryRequest(7)));
        });
    }

    @Test
    void limitsTheRateOfServedBytes() {
        Node server = cluster.startNode(0);
        Node client = startDialOnlyNode(1);
        int replyCount = 12;
        long startNanos = System.nanoTime();

        for (int requestId = 0; requestId < replyCount; requestId++) {
            client.sendMessage(0, createBulkRequest(requestId));
            server.waitForMessage(1, createBulkRequest(requestId));
            PeerMessage reply = createBulkReply(requestId, PeerMessage.SYNC_REPLY_BYTES);
            server.sendMessage(1, reply);
            client.waitForMessage(0, reply);
        }

        // Two replies are the burst, and no request waits for the last.
        long limitedBytes = (replyCount - 3L) * PeerMessage.SYNC_REPLY_BYTES;
        assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
                .isGreaterThanOrEqualTo(
                        Duration.ofMillis(1000 * limitedBytes / TransportCluster.SYNC_BYTES_PER_SECOND));
    }

    @Test
    void mutedPeerIsDisconnectedAndThenReceivesOnlyTheProof() throws Exception {
        Node server = cluster.startNode(0);
        SSLSocket established = cluster.openLane(1, cluster.addresses.get(0), Lane.LIVE);

        ForkProofMessage proof = new ForkProofMessage(new SampleValues(1).createForkProof());
        server.transport.mutePeer(1, proof.encode());

        waitUntil("the link is down", () -> !server.transport.isConnected(1));
        PeerInputTest.readUntilClosed(established);
        SSLSocket refused = cluster.openLane(1, cluster.addresses.get(0), Lane.LIVE);
        byte[] expectedFrame = TransportCluster.encodeFrame(proof.encode());
        assertThat(refused.getInputStream().readNBytes(expectedFrame.length)).isEqualTo(expectedFrame);
        assertThat(PeerInputTest.readUntilClosed(refused)).isZero();
        assertThat(server.transport.isConnected(1)).isFalse();

        server.transport.unmutePeer(1);
        TransportCluster.waitUntilLinked(server, 0, cluster.startNode(1), 1);
    }

    /** A core broadcasts while it replays a log with a fork, and its peers are set only after the replay. */
    @Test
    void dropsABroadcastThatPrecedesThePeerSet() {
        Node node = cluster.createNode(0, cluster.createIdentity(0), cluster.addresses.get(0), cluster.addresses);

        node.broadcast(new RecoveryRequest(1));
        node.transport.flushFrames();

        assertThat(node.transport.getSendQueueBytes()).isZero();
    }

    @Test
    void connectsAnAddedMemberAndRefusesARemovedOne() throws Exception {
        Node server = cluster.startNode(0);
        Node remaining = startDialOnlyNode(2);
        TransportCluster.waitUntilLinked(server, 0, remaining, 2);
        long connectionCount = server.transport.getStatistics(2).getConnectionCount();
        SSLSocket established = cluster.openLane(1, cluster.addresses.get(0), Lane.LIVE);

        setKeysOfPeerOne(server);

        PeerInputTest.readUntilClosed(established);
        assertRefused(cluster.createIdentity(1), Lane.LIVE);
        setKeysOfPeerOne(server, cluster.getValidatorKey(1));
        TransportCluster.waitUntilLinked(server, 0, cluster.startNode(1), 1);
        assertThat(server.transport.getStatistics(2).getConnectionCount()).isEqualTo(connectionCount);
    }

    @Test
    void oldKeyCannotDisplaceItsReplacementAndEndsWithTheEpoch() throws Exception {
        Node server = cluster.startNode(0);
        SigningKey nextKey = SampleChange.createKey(1);
        TlsIdentity nextIdentity = TlsIdentity.generate(cluster.context.getSigningContext(), 1, nextKey);
        setKeysOfPeerOne(server, nextKey, cluster.getValidatorKey(1));
        Node next = cluster.startNode(1, nextIdentity, TestSupport.findFreeAddress(), cluster.addresses);
        TransportCluster.waitUntilLinked(server, 0, next, 1);

        assertRefused(cluster.createIdentity(1), Lane.LIVE);
        assertRefused(cluster.createIdentity(1), Lane.BULK);

        next.transport.close();
        waitUntil("the link is down", () -> !server.transport.isConnected(1));
        Node old = startDialOnlyNode(1);
        TransportCluster.waitUntilLinked(server, 0, old, 1);
        setKeysOfPeerOne(server, nextKey);
        waitUntil("the link is down", () -> !server.transport.isConnected(1));
        assertRefused(cluster.createIdentity(1), Lane.LIVE);
    }

    private void setKeysOfPeerOne(Node node, SigningKey... keys) {
        node.transport.setPeers(
                cluster.createPeerSet(index -> index == 1 ? List.of(keys) : List.of(cluster.getValidatorKey(index))));
    }

    /** The server answers a Hello only on a connection that it adopts. */
    private void assertRefused(TlsIdentity identity, Lane lane) throws Exception {
        SSLSocket socket = cluster.openSocket(identity, cluster.addresses.get(0));
        try {
            socket.getOutputStream()
                    .write(TransportCluster.encodeFrame(
                            new Hello(cluster.context.getSigningContext().clusterId(), lane).encode()));
        } catch (IOException _) {
            return;
        }
        assertThat(PeerInputTest.readUntilClosed(socket)).isZero();
    }

    /** The node listens on an address that its peers do not know, so each link has exactly one dialer. */
    private Node startDialOnlyNode(int validatorIndex) {
        return cluster.startNode(validatorIndex, findFreeAddress(), cluster.addresses);
    }

    /** Validator 1, which alone dials, and reaches validator 0 through proxy. */
    private Node startNodeBehindProxy(BlackHoleProxy proxy) {
        List<NetworkAddress> addresses = new ArrayList<>(cluster.addresses);
        addresses.set(0, proxy.getAddress());
        return cluster.startNode(1, findFreeAddress(), addresses);
    }

    private static PeerMessage createBulkRequest(long requestId) {
        return new SnapshotRequest(requestId, 0);
    }

    private static PeerMessage createBulkReply(long requestId, int chunkBytes) {
        byte[] chunk = new byte[chunkBytes];
        new Random(requestId).nextBytes(chunk);
        return new SnapshotReply(requestId, null, Bytes.wrap(chunk));
    }
}
