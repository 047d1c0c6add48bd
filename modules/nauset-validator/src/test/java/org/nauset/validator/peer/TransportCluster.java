package org.nauset.validator.peer;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.TrustManager;
import org.jspecify.annotations.Nullable;
import org.nauset.consensus.crypto.ClusterContext;
import org.nauset.consensus.crypto.NativeSignatureSchemes;
import org.nauset.consensus.message.MessageVerifier;
import org.nauset.consensus.message.PeerMessage;
import org.nauset.consensus.message.RecoveryRequest;
import org.nauset.consensus.message.VerifiedMessage;
import org.nauset.consensus.port.PeerSet;
import org.nauset.protocol.crypto.Ed25519Keys;
import org.nauset.protocol.crypto.SigningKey;
import org.nauset.protocol.encoding.ByteWriter;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.file.NetworkAddress;
import org.nauset.protocol.genesis.DealtCluster;
import org.nauset.protocol.tls.TlsIdentity;
import org.nauset.protocol.tls.ValidatorTrustManager;
import org.nauset.validator.runtime.TestSupport;

/** The transports of a four-validator cluster. The test thread acts as the consensus thread of each. */
final class TransportCluster implements AutoCloseable {
    static final int VALIDATOR_COUNT = 4;
    static final long SYNC_BYTES_PER_SECOND = 16 << 20;

    record Received(int peerIndex, PeerMessage message) {}

    /** One started transport and what it has delivered. */
    static final class Node implements PeerInputHandler {
        final PeerTransport transport;
        final List<Received> messages = new ArrayList<>();
        final List<Integer> connectedPeers = new ArrayList<>();

        Node(PeerTransport transport) {
            this.transport = transport;
        }

        @Override
        public void handlePeerConnected(int peerIndex) {
            connectedPeers.add(peerIndex);
        }

        @Override
        public void handleMessage(int peerIndex, VerifiedMessage message) {
            messages.add(new Received(peerIndex, message.getMessage()));
        }

        void sendMessage(int peerIndex, PeerMessage message) {
            transport.send(peerIndex, message);
            transport.flushFrames();
        }

        void broadcast(PeerMessage message) {
            BitSet memberIndexes = new BitSet();
            memberIndexes.set(0, VALIDATOR_COUNT);
            transport.multicast(memberIndexes, message, message.encode());
        }

        void pollInputs() {
            transport.pollInputs(this, 1000, 1000);
        }

        void waitForMessage(int peerIndex, PeerMessage message) {
            TestSupport.waitUntil(message.getType() + " arrives from peerIndex=" + peerIndex, () -> {
                pollInputs();
                return messages.contains(new Received(peerIndex, message));
            });
        }
    }

    final DealtCluster dealt;
    final ClusterContext context;
    final List<NetworkAddress> addresses =
            Stream.generate(TestSupport::findFreeAddress).limit(VALIDATOR_COUNT).toList();

    private final List<AutoCloseable> resources = new CopyOnWriteArrayList<>();
    private final List<Throwable> failures = new CopyOnWriteArrayList<>();

    TransportCluster(long seed) {
        dealt = DealtCluster.dealLocalCluster(VALIDATOR_COUNT, 1, new Random(seed));
        context = new ClusterContext(dealt.genesis(), new NativeSignatureSchemes());
    }

    Node startNode(int validatorIndex) {
        return startNode(validatorIndex, addresses.get(validatorIndex), addresses);
    }

    Node startNode(int validatorIndex, NetworkAddress listenAddress, List<NetworkAddress> peerAddresses) {
        return startNode(validatorIndex, createIdentity(validatorIndex), listenAddress, peerAddresses);
    }

    Node startNode(
            int validatorIndex,
            TlsIdentity identity,
            NetworkAddress listenAddress,
            List<NetworkAddress> peerAddresses) {
        Node node = createNode(validatorIndex, identity, listenAddress, peerAddresses);
        node.transport.setPeers(createPeerSet(index -> List.of(getValidatorKey(index))));
        node.transport.start();
        return node;
    }

    /** The node has no peers, and is not started. */
    Node createNode(
            int validatorIndex,
            TlsIdentity identity,
            NetworkAddress listenAddress,
            List<NetworkAddress> peerAddresses) {
        PeerTransport transport = new PeerTransport(
                new TransportSettings(
                        context.getSigningContext(),
                        validatorIndex,
                        identity.createKeyManager(),
                        listenAddress,
                        Maps.toMap(IntStream.range(0, VALIDATOR_COUNT).iterator(), peerAddresses::get),
                        1,
                        50,
                        SYNC_BYTES_PER_SECOND),
                new MessageVerifier(context)::verifyFrame,
                poolName -> Thread.ofPlatform()
                        .daemon()
                        .uncaughtExceptionHandler((thread, failure) -> failures.add(failure))
                        .factory(),
                () -> {},
                failures::add);
        resources.addFirst(transport);
        return new Node(transport);
    }

    /** A member without keys is no peer. */
    PeerSet createPeerSet(IntFunction<List<SigningKey>> validatorKeys) {
        return new PeerSet(
                List.of(context.getCommittee()),
                IntStream.range(0, VALIDATOR_COUNT)
                        .mapToObj(index -> new PeerSet.Peer(
                                index,
                                validatorKeys.apply(index).stream()
                                        .map(key -> Bytes.wrap(key.getPublicKey()))
                                        .toList(),
                                List.of(addresses.get(index).toString())))
                        .filter(peer -> !peer.validatorPublicKeys().isEmpty())
                        .toList());
    }

    /** Waits until a message has crossed the link in each direction, and discards those messages. */
    static void waitUntilLinked(Node first, int firstIndex, Node second, int secondIndex) {
        PeerMessage probe = new RecoveryRequest(-1);
        TestSupport.waitUntil("the link carries messages", () -> {
            first.sendMessage(secondIndex, probe);
            second.sendMessage(firstIndex, probe);
            first.pollInputs();
            second.pollInputs();
            return first.messages.contains(new Received(secondIndex, probe))
                    && second.messages.contains(new Received(firstIndex, probe));
        });
        deliverLastProbe(first, firstIndex, second, secondIndex);
        deliverLastProbe(second, secondIndex, first, firstIndex);
        first.messages.clear();
        second.messages.clear();
    }

    /**
     * If both ends dial, one connection can replace the other after it has carried messages. Like the core, this sends
     * again only after the sender's handlePeerConnected, so a loss that the transport does not report is a timeout.
     */
    private static void deliverLastProbe(Node sender, int senderIndex, Node receiver, int receiverIndex) {
        Set<PeerMessage> sentProbes = new HashSet<>();
        TestSupport.waitUntil("the last probe arrives from peerIndex=" + senderIndex, () -> {
            sender.pollInputs();
            PeerMessage probe = new RecoveryRequest(-2L - Collections.frequency(sender.connectedPeers, receiverIndex));
            if (sentProbes.add(probe)) {
                sender.sendMessage(receiverIndex, probe);
            }
            receiver.pollInputs();
            return receiver.messages.contains(new Received(senderIndex, probe));
        });
    }

    /** Opens a TLS connection with validatorIndex's identity, on which a test writes frames of its choice. */
    SSLSocket openSocket(int validatorIndex, NetworkAddress address) throws Exception {
        return openSocket(createIdentity(validatorIndex), address);
    }

    SSLSocket openSocket(TlsIdentity identity, NetworkAddress address) throws Exception {
        return openSocket(createSslContext(identity), address);
    }

    SSLContext createSslContext(@Nullable TlsIdentity identity) throws Exception {
        SSLContext sslContext = SSLContext.getInstance("TLSv1.3");
        sslContext.init(
                identity == null ? new KeyManager[0] : new KeyManager[] {identity.createKeyManager()},
                new TrustManager[] {
                    ValidatorTrustManager.createForAnyValidator(
                            context.getSigningContext(),
                            index -> List.of(Bytes.wrap(getValidatorKey(index).getPublicKey())))
                },
                null);
        return sslContext;
    }

    /** Sockets of one sslContext resume its earlier sessions. */
    SSLSocket openSocket(SSLContext sslContext, NetworkAddress address) throws Exception {
        SSLSocket socket = (SSLSocket) sslContext.getSocketFactory().createSocket(address.host(), address.port());
        resources.add(socket);
        socket.setSoTimeout(60_000);
        return offerProtocols(socket, "nauset-peer/v4");
    }

    static SSLSocket offerProtocols(SSLSocket socket, String... protocols) {
        SSLParameters parameters = socket.getSSLParameters();
        parameters.setApplicationProtocols(protocols);
        socket.setSSLParameters(parameters);
        return socket;
    }

    SSLSocket openLane(int validatorIndex, NetworkAddress address, Lane lane) throws Exception {
        return exchangeHello(openSocket(validatorIndex, address), lane);
    }

    SSLSocket exchangeHello(SSLSocket socket, Lane lane) throws Exception {
        Bytes hello = new Hello(context.getSigningContext().clusterId(), lane).encode();
        socket.getOutputStream().write(encodeFrame(hello));
        assertThat(socket.getInputStream().readNBytes(Integer.BYTES + hello.getLength()))
                .isEqualTo(encodeFrame(hello));
        return socket;
    }

    static byte[] encodeFrame(Bytes frame) {
        return new ByteWriter().writeBytes(frame).toBytes().toByteArray();
    }

    SigningKey getValidatorKey(int validatorIndex) {
        return Ed25519Keys.createSigningKey(
                dealt.memberSecrets().get(validatorIndex).validatorSeed().toByteArray());
    }

    @Override
    public void close() throws Exception {
        for (AutoCloseable resource : resources) {
            resource.close();
        }
        assertThat(failures).isEmpty();
    }

    TlsIdentity createIdentity(int validatorIndex) {
        return TlsIdentity.generate(context.getSigningContext(), validatorIndex, getValidatorKey(validatorIndex));
    }
}
