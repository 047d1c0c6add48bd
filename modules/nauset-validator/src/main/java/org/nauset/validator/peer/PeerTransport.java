package org.nauset.validator.peer;

import com.google.common.collect.ImmutableMap;
import io.netty.channel.EventLoop;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.nauset.consensus.message.BlockReply;
import org.nauset.consensus.message.BlockRequest;
import org.nauset.consensus.message.PeerMessage;
import org.nauset.consensus.message.PeerVersion;
import org.nauset.consensus.message.SnapshotReply;
import org.nauset.consensus.message.SnapshotRequest;
import org.nauset.consensus.message.VerifiedMessage;
import org.nauset.consensus.port.MemberNetwork;
import org.nauset.consensus.port.PeerSet;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.genesis.Committee;
import org.nauset.protocol.rate.TokenBucket;

/**
 * The links to all other validators, by member index. The {@link MemberNetwork} methods, flushFrames and pollInputs belong to the consensus
 * thread; the others are thread-safe. Nothing is sent before flushFrames, so one step of the consensus thread costs one
 * hand-off per event loop and one write per peer.
 */
public final class PeerTransport implements NodeTransport {
    /** The end that accepted the live connection dials the bulk lane this much later, so that both rarely dial at once. */
    private static final int ACCEPTOR_DELAY_TICKS = 5;

    private final TransportSettings settings;
    private final Map<Lane, LaneResources> laneResources = new ConcurrentHashMap<>();
    private final Map<Integer, PeerStatistics> statistics = new ConcurrentHashMap<>();
    private final Inbox liveInbox = new Inbox();
    private final Inbox bulkInbox = new Inbox();
    private final Set<PeerLink> unflushedLinks = new LinkedHashSet<>();
    private final TokenBucket syncLimit;
    private final PeerConnector connector;

    /** By member index, without the own one. At equal round trips each validator writes to its successors first, so that no peer is the last recipient of every broadcast. */
    private volatile ImmutableMap<Integer, LinkPair> peers = ImmutableMap.of();

    private volatile boolean isRunning;

    private record LinkPair(PeerLink live, PeerLink bulk) {
        PeerLink getLink(Lane lane) {
            return lane == Lane.LIVE ? live : bulk;
        }

        Stream<PeerLink> streamLinks() {
            return Stream.of(live, bulk);
        }
    }

    /**
     * @param frameVerifier runs on an event loop, and throws to reject a frame
     * @param threadFactories returns the factory for a pool name
     * @param onInput runs on an event loop when pollInputs has something to deliver
     * @param onFailure receives a failure after which the transport is unreliable
     */
    public PeerTransport(
            TransportSettings settings,
            Function<Bytes, VerifiedMessage> frameVerifier,
            Function<String, ThreadFactory> threadFactories,
            Runnable onInput,
            Consumer<Throwable> onFailure) {
        this.settings = settings;
        syncLimit =
                new TokenBucket(settings.syncBytesPerSecond(), 2L * PeerMessage.SYNC_REPLY_BYTES, System.nanoTime());
        connector = new PeerConnector(
                settings,
                new ConnectionContext(
                        settings.signingContext().clusterId(), this::findLink, frameVerifier, onInput, onFailure),
                threadFactories);
    }

    /** Each link has at most a connection and a dial. */
    public static int computeMaxDescriptorCount(int validatorCount) {
        return 2 * Lane.values().length * validatorCount
                + ConnectionLimiter.computeMaxDescriptorCount(
                        PeerConnector.computeMaxUnauthenticatedCount(validatorCount));
    }

    /**
     * Listens, and dials every peer that is not muted.
     *
     * @throws ConfigException if the listen address cannot be bound
     */
    @Override
    public void start() {
        connector.listenForPeers();
        connector.scheduleTicks(this::handleTick, PeerConnection.TICK_MILLIS);
        isRunning = true;
        dialPeers();
    }

    @Override
    public void setPeers(PeerSet peerSet) {
        int ownIndex = settings.validatorIndex();
        List<PeerSet.Peer> others = peerSet.peers().stream()
                .filter(peer -> peer.memberIndex() != ownIndex)
                .sorted(Comparator.comparing(peer -> peer.memberIndex() < ownIndex))
                .toList();
        connector.setValidatorCount(others.size() + 1);
        setLimits(
                Lane.LIVE,
                LaneLimits.computeForLiveLane(peerSet.committees(), settings.roundIntervalMillis()),
                others.size());
        setLimits(Lane.BULK, LaneLimits.computeForBulkLane(), others.size());
        Map<Integer, LinkPair> removedPeers = new HashMap<>(peers);
        ImmutableMap.Builder<Integer, LinkPair> newPeers = ImmutableMap.builder();
        for (PeerSet.Peer peer : others) {
            LinkPair links = removedPeers.remove(peer.memberIndex());
            newPeers.put(peer.memberIndex(), links == null ? createLinks(peer) : updateLinks(links, peer));
        }
        peers = newPeers.buildOrThrow();
        int newestEpoch =
                peerSet.committees().stream().mapToInt(Committee::epoch).max().orElseThrow();
        streamLinks().forEach(link -> link.limitsEpoch = newestEpoch);
        removedPeers.values().stream()
                .flatMap(LinkPair::streamLinks)
                .forEach(link -> link.closeLink("the peer is no member"));
        dialPeers();
    }

    public void setYieldPolicy(Supplier<YieldPolicy> policy) {
        connector.yieldPolicy = policy;
    }

    /** Shows every peer the current own certificate, without a gap in the connection. */
    public void renewConnections() {
        peers.values().forEach(links -> links.live().renewConnection());
    }

    @Override
    public void sendEncoded(int peerIndex, PeerMessage message, Bytes encoded) {
        LinkPair links = peers.get(peerIndex);
        if (links != null) {
            enqueueFrame(links, message, createFrame(message, encoded));
        }
    }

    @Override
    public void multicast(BitSet memberIndexes, PeerMessage message, Bytes encoded) {
        if (peers.isEmpty()) {
            // Before the first setPeers, there is no send budget either.
            return;
        }
        SendBudget.SharedFrame frame = createFrame(message, encoded);
        for (LinkPair links : peers.values()) {
            if (memberIndexes.get(links.live().peerIndex)) {
                enqueueFrame(links, message, frame);
            }
        }
    }

    @Override
    public PeerVersion getPeerVersion(int peerIndex) {
        PeerLink link = findLink(peerIndex, Lane.LIVE);
        return link == null ? PeerVersion.NOT_CONNECTED : link.getPeerVersion();
    }

    @Override
    public long getSendCapacityBytes(int peerIndex) {
        PeerLink link = findLink(peerIndex, Lane.LIVE);
        return link == null || link.getConnection() == null ? 0 : link.sendQueue.getCapacityBytes();
    }

    @Override
    public void pauseReading(int peerIndex, long pauseMillis) {
        PeerLink link = findLink(peerIndex, Lane.LIVE);
        if (link != null) {
            link.statistics.throttleCount.increment();
            link.pauseReading(TimeUnit.MILLISECONDS.toNanos(pauseMillis));
            link.requestReadUpdate();
        }
    }

    @Override
    public long getReceivedBulkBytes(int peerIndex) {
        PeerLink link = findLink(peerIndex, Lane.BULK);
        return link == null ? 0 : link.receivedBytes.sum();
    }

    @Override
    public void mutePeer(int memberIndex, Bytes refusalFrame) {
        LinkPair links = peers.get(memberIndex);
        if (links != null) {
            links.live().refusalFrame = refusalFrame;
            links.streamLinks().forEach(link -> link.closeLink("the peer is muted"));
        }
    }

    @Override
    public void unmutePeer(int memberIndex) {
        LinkPair links = peers.get(memberIndex);
        if (links != null) {
            links.streamLinks().forEach(PeerLink::reopenLink);
            dialPeers();
        }
    }

    /** Hands everything sent since the previous call to the event loops. */
    @Override
    public void flushFrames() {
        if (unflushedLinks.isEmpty()) {
            return;
        }
        Map<EventLoop, List<PeerConnection>> connectionsByLoop = new HashMap<>();
        for (PeerLink link : unflushedLinks) {
            PeerConnection connection = link.getConnection();
            if (connection != null) {
                connectionsByLoop
                        .computeIfAbsent(connection.getEventLoop(), ignored -> new ArrayList<>())
                        .add(connection);
            }
        }
        unflushedLinks.clear();
        connectionsByLoop.forEach(
                (eventLoop, connections) -> eventLoop.execute(connector.guardTask(() -> writeFrames(connections))));
    }

    /** Delivers waiting input, taking turns among the peers of each lane. */
    @Override
    public void pollInputs(PeerInputHandler handler, int maxLiveMessageCount, int maxBulkMessageCount) {
        liveInbox.pollInputs(handler, maxLiveMessageCount);
        bulkInbox.pollInputs(handler, maxBulkMessageCount);
    }

    @Override
    public boolean hasInput() {
        return !liveInbox.isEmpty() || !bulkInbox.isEmpty();
    }

    /** Whether the live lane to peerIndex is up; false for the own index. */
    @Override
    public boolean isConnected(int peerIndex) {
        PeerLink link = findLink(peerIndex, Lane.LIVE);
        return link != null && link.getConnection() != null;
    }

    public PeerStatistics getStatistics(int peerIndex) {
        return statistics.computeIfAbsent(peerIndex, _ -> new PeerStatistics());
    }

    /** The writes to the sockets of all present and former peers. */
    public long getFlushCount() {
        return statistics.values().stream()
                .mapToLong(PeerStatistics::getFlushCount)
                .sum();
    }

    /** The heap that all send queues retain. */
    public long getSendQueueBytes() {
        return laneResources.values().stream()
                .mapToLong(resources -> resources.sendBudget().getTotalBytes())
                .sum();
    }

    /** The size of the messages that wait for pollInputs. */
    public long getInboxBytes() {
        return streamLinks().mapToLong(link -> link.inboxQueue.getQueuedBytes()).sum();
    }

    public int getUnauthenticatedConnectionCount() {
        return connector.getUnauthenticatedCount();
    }

    @Override
    public void close() {
        isRunning = false;
        streamLinks().forEach(link -> link.closeLink("the validator is stopping"));
        connector.close();
    }

    /** A round waits for its longest paths, so those get the first writes. See journal/fault-free-tail.md. */
    private static void writeFrames(List<PeerConnection> connections) {
        connections.sort(
                Comparator.comparingLong(PeerConnection::getRoundTripMillis).reversed());
        connections.forEach(PeerConnection::writeQueuedFrames);
    }

    private void setLimits(Lane lane, LaneLimits limits, int peerCount) {
        laneResources.compute(
                lane,
                (_, previous) -> previous == null
                        ? LaneResources.create(lane, limits, peerCount)
                        : previous.changeLimits(limits, peerCount));
    }

    private LinkPair createLinks(PeerSet.Peer peer) {
        PeerEndpoint endpoint = new PeerEndpoint(settings, peer);
        return new LinkPair(createLink(endpoint, Lane.LIVE, liveInbox), createLink(endpoint, Lane.BULK, bulkInbox));
    }

    private PeerLink createLink(PeerEndpoint endpoint, Lane lane, Inbox inbox) {
        return new PeerLink(
                settings.validatorIndex(),
                endpoint,
                getResources(lane),
                inbox,
                getStatistics(endpoint.memberIndex),
                connector);
    }

    private LinkPair updateLinks(LinkPair links, PeerSet.Peer peer) {
        links.live().applyLimits(getResources(Lane.LIVE));
        if (links.live().endpoint.updatePeer(peer)) {
            links.streamLinks().forEach(PeerLink::recheckCertificate);
        }
        return links;
    }

    private void dialPeers() {
        if (isRunning) {
            peers.values().forEach(links -> links.live().dialPeer());
        }
    }

    private SendBudget.SharedFrame createFrame(PeerMessage message, Bytes encoded) {
        return getResources(Lane.getForMessage(message)).sendBudget().createFrame(encoded);
    }

    private void enqueueFrame(LinkPair links, PeerMessage message, SendBudget.SharedFrame frame) {
        PeerMessage.Type type = message.getType();
        if (!links.live().getPeerVersion().supportsType(type)) {
            return;
        }
        PeerLink link = type.isBulk() ? links.bulk() : links.live();
        if (message instanceof BlockRequest request) {
            link.expectReply(request.requestId());
        } else if (message instanceof SnapshotRequest request) {
            link.expectReply(request.requestId());
        } else if (type == PeerMessage.Type.EPOCH_PROOF_REQUEST) {
            link.expectReply();
        } else if (type == PeerMessage.Type.BLOCK_REPLY || type == PeerMessage.Type.SNAPSHOT_REPLY) {
            // Delaying the peer's next request, rather than this reply, also limits disk reads and queued bytes.
            long pauseNanos = syncLimit.consumeTokens(frame.getContent().getLength(), System.nanoTime());
            if (pauseNanos > 0) {
                link.pauseReading(pauseNanos);
                link.requestReadUpdate();
            }
        }
        boolean isQueued = switch (message) {
            case BlockReply reply -> link.enqueueReply(reply.requestId(), frame);
            case SnapshotReply reply -> link.enqueueReply(reply.requestId(), frame);
            default -> link.enqueueFrame(frame);
        };
        if (isQueued) {
            unflushedLinks.add(link);
        }
    }

    private void handleTick() {
        streamLinks().forEach(link -> {
            PeerConnection connection = link.getConnection();
            if (connection != null && connection.getEventLoop().inEventLoop()) {
                link.closeIfKeyIsReplaced();
                connection.handleTick();
                if (link.lane == Lane.LIVE) {
                    openBulkLane(link.peerIndex, connection);
                }
            }
        });
    }

    /** Keeps the bulk lane open beside the live one, because the end that needs blocks may be unable to dial. */
    private void openBulkLane(int peerIndex, PeerConnection liveConnection) {
        PeerLink bulk = findLink(peerIndex, Lane.BULK);
        if (bulk != null && (liveConnection.isDialed() || liveConnection.getTickCount() > ACCEPTOR_DELAY_TICKS)) {
            bulk.dialPeer();
        }
    }

    private Stream<PeerLink> streamLinks() {
        return peers.values().stream().flatMap(LinkPair::streamLinks);
    }

    private LaneResources getResources(Lane lane) {
        return Objects.requireNonNull(laneResources.get(lane));
    }

    private @Nullable PeerLink findLink(int peerIndex, Lane lane) {
        LinkPair links = peers.get(peerIndex);
        return links == null ? null : links.getLink(lane);
    }
}
