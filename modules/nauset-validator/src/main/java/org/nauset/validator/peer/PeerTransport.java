package org.nauset.validator.peer;

import io.netty.channel.EventLoop;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ThreadFactory;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.nauset.consensus.message.ForkProofMessage;
import org.nauset.consensus.message.PeerMessage;
import org.nauset.consensus.message.PeerVersion;
import org.nauset.consensus.message.VerifiedMessage;
import org.nauset.consensus.port.PeerNetwork;
import org.nauset.protocol.encoding.Bytes;

/**
 * The links to all other validators. The {@link PeerNetwork} methods, flushFrames and pollInputs belong to the consensus
 * thread; the others are thread-safe. Nothing is sent before flushFrames, so one step of the consensus thread costs one
 * hand-off per event loop and one write per peer.
 */
public final class PeerTransport implements PeerNetwork, AutoCloseable {
    private final int ownIndex;
    private final Map<Lane, LaneResources> laneResources = new EnumMap<>(Lane.class);
    /** By lane and peer index. The own index is absent. */
    private final Map<Lane, Map<Integer, PeerLink>> links = new EnumMap<>(Lane.class);

    private final Inbox liveInbox = new Inbox();
    private final Inbox bulkInbox = new Inbox();
    private final Set<PeerLink> unflushedLinks = new LinkedHashSet<>();
    private final TokenBucket syncLimit;
    private final PeerConnector connector;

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
        ownIndex = settings.validatorIndex();
        syncLimit =
                new TokenBucket(settings.syncBytesPerSecond(), 2L * PeerMessage.SYNC_REPLY_BYTES, System.nanoTime());
        connector = new PeerConnector(
                settings,
                new ConnectionContext(
                        settings.signingContext().clusterId(), this::findLink, frameVerifier, onInput, onFailure),
                threadFactories);
        int validatorCount = settings.genesis().getValidatorCount();
        List<PeerStatistics> statistics =
                Stream.generate(PeerStatistics::new).limit(validatorCount).toList();
        addLane(
                Lane.LIVE,
                LaneLimits.computeForLiveLane(settings.genesis(), settings.roundIntervalMillis()),
                liveInbox,
                statistics);
        addLane(Lane.BULK, LaneLimits.computeForBulkLane(), bulkInbox, statistics);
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
    public void start() {
        connector.listenForPeers();
        connector.scheduleTicks(this::handleTick, PeerConnection.TICK_MILLIS);
        getLinks(Lane.LIVE).values().forEach(PeerLink::dialPeer);
    }

    @Override
    public void sendEncoded(int peerIndex, PeerMessage message, Bytes encoded) {
        Lane lane = Lane.getForMessage(message);
        enqueueFrame(getLink(peerIndex, lane), message.getType(), createFrame(lane, encoded));
    }

    @Override
    public void broadcast(PeerMessage message) {
        Lane lane = Lane.getForMessage(message);
        SendBudget.SharedFrame frame = createFrame(lane, message.encode());
        for (PeerLink link : getLinks(lane).values()) {
            enqueueFrame(link, message.getType(), frame);
        }
    }

    @Override
    public PeerVersion getPeerVersion(int peerIndex) {
        return getLink(peerIndex, Lane.LIVE).getPeerVersion();
    }

    @Override
    public long getSendCapacityBytes(int peerIndex) {
        PeerLink link = getLink(peerIndex, Lane.LIVE);
        return link.getConnection() == null ? 0 : link.sendQueue.getCapacityBytes();
    }

    @Override
    public long getReceivedBulkBytes(int peerIndex) {
        return getLink(peerIndex, Lane.BULK).receivedBytes.sum();
    }

    @Override
    public void mutePeer(int peerIndex, ForkProofMessage proof) {
        if (peerIndex != ownIndex) {
            getLink(peerIndex, Lane.LIVE).refusalFrame = proof.encode();
            for (Lane lane : Lane.values()) {
                getLink(peerIndex, lane).closeLink("the peer is muted");
            }
        }
    }

    /** Hands everything sent since the previous call to the event loops. */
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
        connectionsByLoop.forEach((eventLoop, connections) ->
                eventLoop.execute(connector.guardTask(() -> connections.forEach(PeerConnection::writeQueuedFrames))));
    }

    /** Delivers waiting input, taking turns among the peers of each lane. */
    public void pollInputs(PeerInputHandler handler, int maxLiveMessageCount, int maxBulkMessageCount) {
        liveInbox.pollInputs(handler, maxLiveMessageCount);
        bulkInbox.pollInputs(handler, maxBulkMessageCount);
    }

    public boolean hasInput() {
        return !liveInbox.isEmpty() || !bulkInbox.isEmpty();
    }

    /** Whether the live lane to peerIndex is up; false for the own index. */
    public boolean isConnected(int peerIndex) {
        PeerLink link = findLink(peerIndex, Lane.LIVE);
        return link != null && link.getConnection() != null;
    }

    public PeerStatistics getStatistics(int peerIndex) {
        return getLink(peerIndex, Lane.LIVE).statistics;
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
        streamLinks().forEach(link -> link.closeLink("the validator is stopping"));
        connector.close();
    }

    private void addLane(Lane lane, LaneLimits limits, Inbox inbox, List<PeerStatistics> statistics) {
        int validatorCount = statistics.size();
        LaneResources resources = LaneResources.create(lane, limits, validatorCount - 1);
        // Each validator writes to its successors first, so that no peer is the last recipient of every broadcast.
        Map<Integer, PeerLink> laneLinks = new LinkedHashMap<>();
        for (int offset = 1; offset < validatorCount; offset++) {
            int peerIndex = (ownIndex + offset) % validatorCount;
            laneLinks.put(
                    peerIndex,
                    new PeerLink(ownIndex, peerIndex, resources, inbox, statistics.get(peerIndex), connector));
        }
        laneResources.put(lane, resources);
        links.put(lane, laneLinks);
    }

    private SendBudget.SharedFrame createFrame(Lane lane, Bytes encoded) {
        return Objects.requireNonNull(laneResources.get(lane)).sendBudget().createFrame(encoded);
    }

    private void enqueueFrame(PeerLink link, PeerMessage.Type type, SendBudget.SharedFrame frame) {
        if (!getPeerVersion(link.peerIndex).supportsType(type)) {
            return;
        }
        if (type == PeerMessage.Type.BLOCK_REQUEST || type == PeerMessage.Type.SNAPSHOT_REQUEST) {
            link.expectReply();
        } else if (type.isBulk()) {
            // Delaying the peer's next request, rather than this reply, also limits disk reads and queued bytes.
            long pauseNanos = syncLimit.consumeTokens(frame.getContent().getLength(), System.nanoTime());
            if (pauseNanos > 0) {
                link.pauseReading(pauseNanos);
                link.requestReadUpdate();
            }
        }
        if (link.enqueueFrame(frame)) {
            unflushedLinks.add(link);
        }
    }

    private void handleTick() {
        streamLinks().forEach(link -> {
            PeerConnection connection = link.getConnection();
            if (connection != null && connection.getEventLoop().inEventLoop()) {
                connection.handleTick();
            }
        });
    }

    private Stream<PeerLink> streamLinks() {
        return links.values().stream().flatMap(laneLinks -> laneLinks.values().stream());
    }

    private Map<Integer, PeerLink> getLinks(Lane lane) {
        return Objects.requireNonNull(links.get(lane));
    }

    private @Nullable PeerLink findLink(int peerIndex, Lane lane) {
        return getLinks(lane).get(peerIndex);
    }

    private PeerLink getLink(int peerIndex, Lane lane) {
        PeerLink link = findLink(peerIndex, lane);
        if (link == null) {
            throw new IllegalArgumentException("peerIndex=%s; expected a validator index other than validatorIndex=%s"
                    .formatted(peerIndex, ownIndex));
        }
        return link;
    }
}
