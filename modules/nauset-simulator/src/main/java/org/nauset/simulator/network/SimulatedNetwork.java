package org.nauset.simulator.network;

import com.google.common.collect.MapMaker;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.nauset.consensus.crypto.ClusterContext;
import org.nauset.consensus.epoch.EpochNetwork;
import org.nauset.consensus.message.EpochFrame;
import org.nauset.consensus.message.PeerMessage;
import org.nauset.consensus.message.PeerVersion;
import org.nauset.consensus.message.VerifiedMessage;
import org.nauset.consensus.port.MemberNetwork;
import org.nauset.consensus.port.PeerNetwork;
import org.nauset.consensus.port.PeerSet;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.MalformedException;
import org.nauset.simulator.engine.EventScheduler;
import org.nauset.simulator.engine.InvariantViolation;
import org.nauset.simulator.engine.SimulationContext;

/**
 * The links between all validators. Each pair has a connection with a live and a bulk lane in each direction. A
 * connection is up while both processes run, each has the other as a peer and has not muted it, and no fault cuts it.
 */
public final class SimulatedNetwork {
    public static final long UNLIMITED_RATE = Long.MAX_VALUE;

    private static final long MAX_CONNECT_DELAY_MICROS = 100_000;
    private static final long REDIAL_DELAY_MICROS = 500_000;

    /** One direction of a connection. isConnected and cutCount are equal in both directions. */
    private static final class Link {
        final Lane liveLane;
        final Lane bulkLane;
        boolean isConnected;
        long connectedMicros;
        /** Set while the sender has muted the recipient. */
        @Nullable
        Frame forkProof;

        /** False while the sender's peer set lacks the recipient. */
        boolean isPeer = true;

        int cutCount;
        int bulkCutCount;
        long extraDelayMicros;
        long sentBytes;
        long writeCount;
        long writtenMicros = -1;

        Link(Lane liveLane, Lane bulkLane) {
            this.liveLane = liveLane;
            this.bulkLane = bulkLane;
        }
    }

    private final SimulationContext context;
    /** By validator. */
    private final ClusterContext[] epochContexts;

    private final DelayModel delayModel;
    private final IntPredicate isHonest;
    private final int validatorCount;
    private final Link[][] links;
    private final @Nullable NetworkEndpoint[] endpoints;
    private final PeerVersion[] peerVersions;
    private final List<BandwidthLimit> sendLimits;
    private final List<BandwidthLimit> receiveLimits;

    /** By identity, so that the recipients of one encoding share a frame. */
    private final Map<Bytes, Frame> framesByEncoding =
            new MapMaker().weakKeys().weakValues().makeMap();

    private double lossProbability;

    /** @param isHonest a malformed frame from a sender that satisfies this is a violation */
    public SimulatedNetwork(
            SimulationContext context,
            ClusterContext clusterContext,
            int validatorCount,
            DelayModel delayModel,
            long laneCapacityBytes,
            IntPredicate isHonest) {
        this.context = context;

        this.delayModel = delayModel;
        this.isHonest = isHonest;
        this.validatorCount = validatorCount;
        links = new Link[validatorCount][validatorCount];
        epochContexts = new ClusterContext[validatorCount];
        Arrays.fill(epochContexts, clusterContext);
        endpoints = new NetworkEndpoint[validatorCount];
        peerVersions = new PeerVersion[validatorCount];
        Arrays.fill(peerVersions, PeerVersion.NEWEST);
        sendLimits = Stream.generate(BandwidthLimit::new).limit(validatorCount).toList();
        receiveLimits =
                Stream.generate(BandwidthLimit::new).limit(validatorCount).toList();
        for (int sender = 0; sender < validatorCount; sender++) {
            for (int recipient = 0; recipient < validatorCount; recipient++) {
                links[sender][recipient] = new Link(
                        createLane(sender, recipient, laneCapacityBytes),
                        createLane(sender, recipient, laneCapacityBytes));
            }
        }
    }

    /** The sending side of a validator's links in epoch 0. */
    public PeerNetwork createPort(int sender) {
        MemberNetwork port = createMemberPort(sender);
        return new EpochNetwork(port, 0, IntStream.range(0, validatorCount), sender, port::mutePeer);
    }

    /** The validator verifies the frames that arrive from now on in the epoch of clusterContext. */
    public void setEpochContext(int validatorIndex, ClusterContext clusterContext) {
        epochContexts[validatorIndex] = clusterContext;
    }

    /** The sending side of a validator's links. */
    public MemberNetwork createMemberPort(int sender) {
        return new MemberNetwork() {
            @Override
            public void setPeers(PeerSet peers) {
                BitSet memberIndexes = new BitSet();
                peers.peers().forEach(peer -> memberIndexes.set(peer.memberIndex()));
                for (int peer = 0; peer < validatorCount; peer++) {
                    if (links[sender][peer].isPeer != memberIndexes.get(peer)) {
                        links[sender][peer].isPeer = memberIndexes.get(peer);
                        resetConnection(sender, peer);
                    }
                }
            }

            @Override
            public void unmutePeer(int peerIndex) {
                links[sender][peerIndex].forkProof = null;
                scheduleConnection(sender, peerIndex);
            }

            @Override
            public void sendEncoded(int peerIndex, PeerMessage message, Bytes encoded) {
                if (peerIndex == sender) {
                    throw new IllegalArgumentException("peerIndex=" + peerIndex + " is the sender");
                }
                if (getPeerVersion(peerIndex).supportsType(message.getType())) {
                    sendFrame(
                            sender,
                            peerIndex,
                            framesByEncoding.computeIfAbsent(encoded, _ -> new Frame(message, encoded)));
                }
            }

            @Override
            public void multicast(BitSet recipients, PeerMessage message, Bytes encoded) {
                Frame frame = new Frame(message, encoded);
                for (int recipient = 0; recipient < validatorCount; recipient++) {
                    if (recipients.get(recipient) && getPeerVersion(recipient).supportsType(message.getType())) {
                        sendFrame(sender, recipient, frame);
                    }
                }
            }

            @Override
            public PeerVersion getPeerVersion(int peerIndex) {
                return peerVersions[sender].compareTo(peerVersions[peerIndex]) < 0
                        ? peerVersions[sender]
                        : peerVersions[peerIndex];
            }

            @Override
            public long getSendCapacityBytes(int peerIndex) {
                Link link = links[sender][peerIndex];
                return link.isConnected ? link.liveLane.getFreeBytes() : 0;
            }

            @Override
            public void pauseReading(int peerIndex, long pauseMillis) {
                Lane lane = links[peerIndex][sender].liveLane;
                lane.changeStallCount(1);
                context.scheduler()
                        .scheduleAfter(pauseMillis * EventScheduler.MICROS_PER_MILLI, () -> lane.changeStallCount(-1));
            }

            @Override
            public long getReceivedBulkBytes(int peerIndex) {
                return links[peerIndex][sender].bulkLane.getReceivedBytes();
            }

            @Override
            public void mutePeer(int peerIndex, Bytes refusalFrame) {
                links[sender][peerIndex].forkProof = new Frame(
                        PeerMessage.decode(EpochFrame.decode(refusalFrame).message()), refusalFrame);
                closeConnection(sender, peerIndex);
                truncateLink(peerIndex, sender, false);
                scheduleRefusal(sender, peerIndex);
            }
        };
    }

    /** Limits the validator's connections to the message types of version, as if it ran an older release. */
    public void setPeerVersion(int validatorIndex, PeerVersion version) {
        peerVersions[validatorIndex] = version;
    }

    /** Limits what the validator sends on all lanes together. Busy lanes get equal shares. */
    public void setSendRate(int validatorIndex, long bytesPerSecond) {
        sendLimits.get(validatorIndex).setRate(bytesPerSecond);
    }

    /** Limits what the validator receives on all lanes together. Busy lanes get equal shares. */
    public void setReceiveRate(int validatorIndex, long bytesPerSecond) {
        receiveLimits.get(validatorIndex).setRate(bytesPerSecond);
    }

    public boolean isConnectedSince(int first, int second, long sinceMicros) {
        return links[first][second].isConnected && links[first][second].connectedMicros <= sinceMicros;
    }

    public long getSentBytes(int sender) {
        return Stream.of(links[sender]).mapToLong(link -> link.sentBytes).sum();
    }

    /** Frames that sender queues for one peer at one instant count as one socket write. */
    public long getWriteCount(int sender) {
        return Stream.of(links[sender]).mapToLong(link -> link.writeCount).sum();
    }

    public void attachEndpoint(int validatorIndex, NetworkEndpoint endpoint) {
        endpoints[validatorIndex] = endpoint;
        for (int peer = 0; peer < validatorCount; peer++) {
            scheduleConnection(validatorIndex, peer);
        }
    }

    /** Closes the validator's connections. A prefix of what it has sent still arrives. */
    public void detachEndpoint(int validatorIndex) {
        endpoints[validatorIndex] = null;
        for (int peer = 0; peer < validatorCount; peer++) {
            closeConnection(validatorIndex, peer);
            truncateLink(peer, validatorIndex, false);
            links[validatorIndex][peer].forkProof = null;
        }
    }

    /** Loses a suffix of the frames in transit, then connects again. */
    public void resetConnection(int first, int second) {
        closeConnection(first, second);
        scheduleConnection(first, second);
    }

    /** The connection stays closed while the sum of all changes is positive. */
    public void changeCutCount(int first, int second, int change) {
        links[first][second].cutCount += change;
        links[second][first].cutCount += change;
        resetConnection(first, second);
    }

    /** The bulk lane loses every new frame while the sum of all changes is positive. */
    public void changeBulkCutCount(int first, int second, int change) {
        links[first][second].bulkCutCount += change;
        links[second][first].bulkCutCount += change;
    }

    public void setExtraDelayMicros(int sender, int recipient, long delayMicros) {
        links[sender][recipient].extraDelayMicros = delayMicros;
    }

    /** One direction delivers nothing, and its queues fill, while the sum of all changes is positive. */
    public void changeStallCount(int sender, int recipient, int change) {
        links[sender][recipient].liveLane.changeStallCount(change);
        links[sender][recipient].bulkLane.changeStallCount(change);
    }

    /** Drops frames at random without closing the connection, as a send queue that is briefly full does. */
    public void setLossProbability(double lossProbability) {
        this.lossProbability = lossProbability;
    }

    private Lane createLane(int sender, int recipient, long capacityBytes) {
        return new Lane(
                context.scheduler(),
                capacityBytes,
                sendLimits.get(sender),
                receiveLimits.get(recipient),
                frame -> deliverFrame(sender, recipient, frame));
    }

    private void sendFrame(int sender, int recipient, Frame frame) {
        Link link = links[sender][recipient];
        if (!link.isConnected
                || (frame.isBulk && link.bulkCutCount > 0)
                || (lossProbability > 0 && context.random().drawBoolean(lossProbability))) {
            return;
        }
        Lane lane = frame.isBulk ? link.bulkLane : link.liveLane;
        if (!lane.offerFrame(frame, delayModel.drawDelayMicros(sender, recipient) + link.extraDelayMicros)) {
            context.coverage().incrementCount("lane_overflows");
            return;
        }
        link.sentBytes += frame.encoded.getLength();
        link.writeCount += link.writtenMicros == context.getNowMicros() ? 0 : 1;
        link.writtenMicros = context.getNowMicros();
    }

    private void deliverFrame(int sender, int recipient, Frame frame) {
        VerifiedMessage message;
        try {
            message = frame.verifyOnce(epochContexts[recipient]);
        } catch (MalformedException exception) {
            if (isHonest.test(sender)) {
                throw new InvariantViolation("valid_frames", "validator=" + sender + " sent " + exception, exception);
            }
            context.coverage().incrementCount("malformed_frames");
            return;
        }
        Objects.requireNonNull(endpoints[recipient]).handleMessage(sender, message);
    }

    private void closeConnection(int first, int second) {
        if (links[first][second].isConnected) {
            links[first][second].isConnected = false;
            links[second][first].isConnected = false;
            truncateLink(first, second, true);
            truncateLink(second, first, true);
        }
    }

    private void truncateLink(int sender, int recipient, boolean keepsPrefix) {
        Link link = links[sender][recipient];
        for (Lane lane : List.of(link.liveLane, link.bulkLane)) {
            lane.truncateFrames(keepsPrefix ? context.random().nextInt(lane.getFrameCount() + 1) : 0);
        }
    }

    /** A muted validator that dials receives the proof against it. */
    private void scheduleRefusal(int acceptor, int dialer) {
        Link link = links[acceptor][dialer];
        if (link.forkProof != null) {
            context.scheduler().scheduleAfter(REDIAL_DELAY_MICROS, () -> {
                if (link.forkProof != null && link.cutCount == 0 && endpoints[dialer] != null) {
                    deliverFrame(acceptor, dialer, link.forkProof);
                }
            });
        }
    }

    private void scheduleConnection(int first, int second) {
        scheduleRefusal(first, second);
        scheduleRefusal(second, first);
        if (canConnect(first, second)) {
            context.scheduler().scheduleAfter(context.random().drawLogUniform(500, MAX_CONNECT_DELAY_MICROS), () -> {
                if (canConnect(first, second)) {
                    links[first][second].isConnected = true;
                    links[second][first].isConnected = true;
                    links[first][second].connectedMicros = context.getNowMicros();
                    links[second][first].connectedMicros = context.getNowMicros();
                    notifyEndpoint(first, second);
                    notifyEndpoint(second, first);
                }
            });
        }
    }

    private void notifyEndpoint(int validatorIndex, int peerIndex) {
        NetworkEndpoint endpoint = endpoints[validatorIndex];
        if (endpoint != null) {
            endpoint.handlePeerConnected(peerIndex);
        }
    }

    private boolean canConnect(int first, int second) {
        Link link = links[first][second];
        return first != second
                && endpoints[first] != null
                && endpoints[second] != null
                && !link.isConnected
                && link.isPeer
                && links[second][first].isPeer
                && link.cutCount == 0
                && link.forkProof == null
                && links[second][first].forkProof == null;
    }
}
