package org.nauset.validator.peer;

import com.google.common.base.Joiner;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;
import org.nauset.consensus.message.PeerMessage;
import org.nauset.consensus.message.PeerVersion;
import org.nauset.protocol.encoding.Bytes;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/**
 * One lane to one peer: its queues and limits, which outlive connections, and the choice of its connection.
 *
 * <p>Both ends dial, so a validator that its peers cannot reach at its configured address still joins. A newly
 * established connection replaces the current one, because a peer dials only after it has lost its own end. The exception
 * is a simultaneous dial, where both ends keep the connection that the lower index dialed. Thread-safe.
 */
final class PeerLink {
    private static final Logger LOGGER = LoggerFactory.getLogger(PeerLink.class);

    private static final long MIN_REDIAL_DELAY_MILLIS = 50;
    private static final long MAX_REDIAL_DELAY_MILLIS = 1000;

    /** Allows one retransmitted SYN. A fresh attempt then avoids the kernel's exponential backoff. */
    private static final Duration SHORT_CONNECT_TIMEOUT = Duration.ofMillis(1800);

    private static final int SHORT_CONNECT_ATTEMPT_COUNT = 4;
    /** Two connections that are established this close together come from a simultaneous dial. */
    private static final long SIMULTANEOUS_DIAL_NANOS = TimeUnit.SECONDS.toNanos(2);
    /** A connection that lasted this long resets the backoff. */
    private static final long STABLE_CONNECTION_NANOS = TimeUnit.SECONDS.toNanos(5);
    /** Longer than the core waits for a reply. */
    private static final long REPLY_WINDOW_NANOS = TimeUnit.SECONDS.toNanos(60);
    /** A faulty peer can cause at most one warning per link in this time. */
    private static final long WARNING_INTERVAL_NANOS = TimeUnit.MINUTES.toNanos(1);

    final int peerIndex;
    final Lane lane;
    final SendQueue sendQueue;
    final Inbox.LinkQueue inboxQueue;
    final PeerEndpoint endpoint;
    final PeerStatistics statistics;
    final LongAdder receivedBytes = new LongAdder();
    final OpenRequests openRequests = new OpenRequests();
    private final ReceivedRequests receivedRequests = new ReceivedRequests();
    /** The newest epoch whose parameters the limits cover. */
    volatile int limitsEpoch;
    /** The highest epoch that the peer's frames have claimed. */
    volatile int peerEpoch;

    volatile RateLimit frameLimit;
    volatile RateLimit byteLimit;

    /** What a connection that this link does not adopt is sent: the fork proof, once the peer is muted. */
    volatile @Nullable Bytes refusalFrame;

    private final PeerConnector connector;
    private final boolean isLowerIndex;

    private volatile int maxFrameBytes;
    private volatile @Nullable PeerConnection connection;
    private volatile PeerVersion peerVersion = PeerVersion.NOT_CONNECTED;
    private volatile long replyDeadlineNanos = System.nanoTime();
    private volatile long pausedUntilNanos = System.nanoTime();
    private @Nullable PeerConnection dialedConnection;
    private @Nullable X509Certificate certificate;
    private int keyRank = PeerEndpoint.UNTRUSTED_RANK;
    private long connectedNanos;
    private long nextWarningNanos = System.nanoTime();
    private long backoffMillis = MIN_REDIAL_DELAY_MILLIS;
    private long yieldDelayMillis;
    private long yieldEndNanos = System.nanoTime();
    private boolean isRedialScheduled;
    private boolean isLossLogged;

    /** Since the last established connection. */
    private long dialFailureCount;

    private long dialFailureLoggedNanos = System.nanoTime() - WARNING_INTERVAL_NANOS;
    private volatile boolean isClosed;

    PeerLink(
            int ownIndex,
            PeerEndpoint endpoint,
            LaneResources resources,
            Inbox inbox,
            PeerStatistics statistics,
            PeerConnector connector) {
        this.endpoint = endpoint;
        this.peerIndex = endpoint.memberIndex;
        this.lane = resources.lane();
        this.sendQueue = new SendQueue(resources.sendBudget());
        this.inboxQueue = inbox.createQueue(peerIndex, this::requestReadUpdate);

        this.statistics = statistics;
        this.connector = connector;
        this.isLowerIndex = ownIndex < peerIndex;
        applyLimits(resources);
    }

    void applyLimits(LaneResources resources) {
        frameLimit = resources.createFrameLimit();
        byteLimit = resources.createByteLimit();
        maxFrameBytes = resources.limits().maxFrameBytes();
        inboxQueue.setLimit(resources.limits().maxInboxBytes());
    }

    @Nullable
    PeerConnection getConnection() {
        return connection;
    }

    PeerVersion getPeerVersion() {
        return peerVersion;
    }

    /** Returns false if the frame was dropped. The bulk lane dials at once and holds the frame meanwhile. */
    boolean enqueueFrame(SendBudget.SharedFrame frame) {
        if (isClosed || (lane == Lane.LIVE && connection == null)) {
            return false;
        }
        if (!sendQueue.offerFrame(frame)) {
            statistics.droppedFrameCount.increment();
            return false;
        }
        if (connection == null) {
            dialPeer();
        }
        return true;
    }

    synchronized void recordRequest(PeerConnection source, long requestId) {
        receivedRequests.addRequest(requestId, source == connection);
    }

    /** Like {@link #enqueueFrame}, but drops the reply to a request of an earlier connection. */
    synchronized boolean enqueueReply(long requestId, SendBudget.SharedFrame frame) {
        return !receivedRequests.isExpired(requestId) && enqueueFrame(frame);
    }

    /** Admits large frames for a while; otherwise every peer could claim one at any time. */
    void expectReply() {
        replyDeadlineNanos = System.nanoTime() + REPLY_WINDOW_NANOS;
    }

    void expectReply(long requestId) {
        expectReply();
        openRequests.addRequest(requestId);
    }

    int getMaxFrameBytes() {
        boolean isSolicited = replyDeadlineNanos - System.nanoTime() > 0;
        return switch (lane) {
            // An epoch proof holds two control records, each of which fits a unit.
            case LIVE -> isSolicited ? 2 * maxFrameBytes : maxFrameBytes;
            case BULK ->
                isSolicited && !openRequests.isEmpty() ? maxFrameBytes : OpenRequests.MAX_UNSOLICITED_FRAME_BYTES;
        };
    }

    /** Frames up to this size are skipped if they exceed the limit, which the peer's epoch may have raised. */
    int getMaxSkippedFrameBytes() {
        return lane == Lane.LIVE && peerEpoch > limitsEpoch ? PeerMessage.MAX_FRAME_BYTES : 0;
    }

    /** Stops reading for pauseNanos, also from a later connection. */
    synchronized void pauseReading(long pauseNanos) {
        long deadlineNanos = System.nanoTime() + pauseNanos;
        if (deadlineNanos - pausedUntilNanos > 0) {
            pausedUntilNanos = deadlineNanos;
        }
    }

    long getRemainingPauseNanos() {
        return Math.max(0, pausedUntilNanos - System.nanoTime());
    }

    void requestReadUpdate() {
        PeerConnection current = connection;
        if (current != null) {
            current.requestReadUpdate();
        }
    }

    synchronized void dialPeer() {
        if (!isClosed && connection == null && dialedConnection == null && !isRedialScheduled) {
            dialedConnection = connector.dialPeer(this, selectConnectTimeout());
        }
    }

    /** Dials beside the current connection, which the new one replaces. */
    synchronized void renewConnection() {
        if (!isClosed && connection != null && dialedConnection == null) {
            dialedConnection = connector.dialPeer(this, selectConnectTimeout());
        }
    }

    /** Call it after the peer's keys have changed. */
    synchronized void recheckCertificate() {
        if (connection != null) {
            setKeyRank(endpoint.computeKeyRank(Objects.requireNonNull(certificate)));
            closeIfKeyIsReplaced();
        }
    }

    synchronized void closeIfKeyIsReplaced() {
        if (connection != null && isReplacedKey(keyRank)) {
            connection.closeConnection("the validator key was replaced");
        }
    }

    /** Returns whether candidate, whose peer is authenticated, becomes the connection of this link. */
    synchronized boolean adoptConnection(PeerConnection candidate, X509Certificate candidateCertificate) {
        // The keys may have changed since the handshake, and a resumed session has skipped the trust manager.
        int candidateRank = endpoint.computeKeyRank(candidateCertificate);
        PeerConnection previous = connection;
        long nowNanos = System.nanoTime();
        boolean isSimultaneousDial =
                previous != null && candidateRank == keyRank && nowNanos - connectedNanos < SIMULTANEOUS_DIAL_NANOS;
        if (isClosed
                || isReplacedKey(candidateRank)
                || (candidate.isDialed() && candidate != dialedConnection)
                || (previous != null && isSimultaneousDial && isPreferred(previous) && !isPreferred(candidate))) {
            return false;
        }
        if (candidate == dialedConnection) {
            dialedConnection = null;
        } else if (dialedConnection != null && isPreferred(candidate)) {
            dialedConnection.closeConnection("the peer dialed first");
            dialedConnection = null;
        }
        if (receivedRequests.expireRequests()) {
            sendQueue.clearFrames();
        }
        peerVersion = candidate.getPeerVersion();
        connection = candidate;
        certificate = candidateCertificate;
        setKeyRank(candidateRank);
        connectedNanos = nowNanos;
        dialFailureCount = 0;
        if (previous != null) {
            previous.closeConnection("a newer connection replaced it");
        } else if (isLossLogged) {
            isLossLogged = false;
            LOGGER.info("Connected to peerIndex={} on lane={}", peerIndex, lane);
        }
        if (lane == Lane.LIVE) {
            statistics.connectionCount.increment();
            inboxQueue.reportConnection();
        }
        return true;
    }

    synchronized void handleConnectionClosed(PeerConnection closed, String reason) {
        if (closed == connection) {
            boolean wasStable = System.nanoTime() - connectedNanos > STABLE_CONNECTION_NANOS;
            yieldDelayMillis = connector.yieldPolicy.get().computeDelayMillis(yieldDelayMillis, wasStable);
            yieldEndNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(drawDelayMillis(yieldDelayMillis));
            connection = null;
            receivedRequests.expireRequests();
            setKeyRank(PeerEndpoint.UNTRUSTED_RANK);
            if (wasStable) {
                backoffMillis = MIN_REDIAL_DELAY_MILLIS;
                if (lane == Lane.LIVE && !isClosed) {
                    isLossLogged = true;
                    LOGGER.info("Disconnected from peerIndex={}: {}", peerIndex, reason);
                }
            }
        } else if (closed == dialedConnection) {
            dialedConnection = null;
            yieldDelayMillis = 0;
            if (connection == null && !isClosed) {
                logDialFailure(reason);
            }
        } else {
            return;
        }
        if (connection == null) {
            sendQueue.clearFrames();
            scheduleRedial();
        }
    }

    synchronized void logViolation(String reason) {
        if (System.nanoTime() - nextWarningNanos >= 0) {
            nextWarningNanos = System.nanoTime() + WARNING_INTERVAL_NANOS;
            LOGGER.warn("Closing the connection to peerIndex={} on lane={}: {}", peerIndex, lane, reason);
        }
    }

    synchronized void reopenLink() {
        isClosed = false;
        refusalFrame = null;
    }

    synchronized void closeLink(String reason) {
        isClosed = true;
        sendQueue.clearFrames();
        if (connection != null) {
            connection.closeConnection(reason);
        }
        if (dialedConnection != null) {
            dialedConnection.closeConnection(reason);
        }
    }

    /** A failure is normal while peers start, so it becomes a warning only if it lasts. */
    private void logDialFailure(String reason) {
        Level level = Level.DEBUG;
        if (System.nanoTime() - dialFailureLoggedNanos >= WARNING_INTERVAL_NANOS) {
            dialFailureLoggedNanos = System.nanoTime();
            isLossLogged = true;
            level = dialFailureCount == 0 ? Level.INFO : Level.WARN;
        }
        dialFailureCount++;
        LOGGER.atLevel(level)
                .log(
                        "Cannot connect to peerIndex={} at address={} on lane={}, failureCount={}: {}",
                        peerIndex,
                        Joiner.on(" or ").join(endpoint.listAddresses()),
                        lane,
                        dialFailureCount,
                        reason);
    }

    private void setKeyRank(int rank) {
        keyRank = rank;
        if (lane == Lane.LIVE) {
            endpoint.liveKeyRank = rank;
        }
    }

    private boolean isReplacedKey(int rank) {
        return rank == PeerEndpoint.UNTRUSTED_RANK || rank > endpoint.liveKeyRank;
    }

    private boolean isPreferred(PeerConnection candidate) {
        return candidate.isDialed() == isLowerIndex;
    }

    /** The lower index reconnects soon after a partition, and the higher index also over a link with a long round trip. */
    private Duration selectConnectTimeout() {
        return isLowerIndex || dialFailureCount < SHORT_CONNECT_ATTEMPT_COUNT
                ? SHORT_CONNECT_TIMEOUT
                : PeerConnection.HANDSHAKE_TIMEOUT;
    }

    private void scheduleRedial() {
        if (isClosed || isRedialScheduled || dialedConnection != null) {
            return;
        }
        // The higher index always waits the longest delay, so that the two ends rarely dial at once.
        long maxDelayMillis = isLowerIndex || lane == Lane.BULK ? backoffMillis : MAX_REDIAL_DELAY_MILLIS;
        backoffMillis = Math.min(MAX_REDIAL_DELAY_MILLIS, 2 * backoffMillis);
        isRedialScheduled = true;
        connector.scheduleTask(this::redialPeer, drawDelayMillis(maxDelayMillis));
    }

    private static long drawDelayMillis(long maxDelayMillis) {
        return ThreadLocalRandom.current().nextLong(maxDelayMillis / 2, maxDelayMillis + 1);
    }

    /** Yielding ends with its cause, because the cluster may need this validator, and its peers may be unable to dial it. */
    private synchronized void redialPeer() {
        isRedialScheduled = false;
        if (System.nanoTime() - yieldEndNanos < 0 && connector.yieldPolicy.get() != YieldPolicy.NEVER) {
            scheduleRedial();
        } else if (lane == Lane.LIVE || sendQueue.getQueuedBytes() > 0) {
            dialPeer();
        }
    }
}
