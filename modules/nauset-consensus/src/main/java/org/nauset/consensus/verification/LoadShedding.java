package org.nauset.consensus.verification;

import java.util.function.Consumer;
import java.util.function.Supplier;
import org.nauset.consensus.port.Clock;
import org.nauset.consensus.port.TaskRunner;
import org.nauset.protocol.genesis.Committee;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides how much work a slow validator leaves to the others, because a quorum may have to wait for it. It is slow if its workers answer
 * late, which no peer can fake, and it also signs blocks after nearly all peers, which is false if all are equally busy. The {@link Level} rises
 * by one for each {@link #EVIDENCE_MILLIS} of that, and falls by one for each {@link #HOLD_MILLIS} without. See journal/load-shedding.md.
 */
public final class LoadShedding {
    private static final Logger LOGGER = LoggerFactory.getLogger(LoadShedding.class);

    /** Each level includes the lower ones. */
    public enum Level {
        NONE,
        /** The validator attests nothing, so its peers assign its units to others. */
        SIGNATURE_CHECKS,
        /** It asks its gateways to use other validators. */
        GATEWAYS
    }

    private static final long EVIDENCE_MILLIS = 1000;

    /** Shedding removes its own evidence, so each level is held for long against the time that it takes to detect the need again. */
    private static final long HOLD_MILLIS = 30_000;

    /** A beacon takes 4 to 8 ms of one core. */
    private static final double MIN_TASK_MILLIS = 15;

    /** That threshold rises to this multiple with the number of peers that shed, which leaves the last slots to the slowest hosts. */
    private static final double MAX_THRESHOLD_FACTOR = 6;

    /** A CPU quota stops the process during a minority of the tasks, which a median would miss. */
    private static final double AVERAGED_TASK_COUNT = 8;

    /** One pause of the process must not raise the mean for long. */
    private static final long MAX_TASK_MILLIS = 250;

    /** A peer that sends shares for this long after its last attestation sheds. It is below EVIDENCE_MILLIS, so gateways move only within the bound. */
    private static final long ATTESTATION_TIMEOUT_MILLIS = 800;

    /** A peer whose newest share is further below the own one counts as stopped. */
    private static final int MAX_LIVE_LAG_HEIGHTS = 8;

    private static final class Peer {
        long shareHeight = Long.MIN_VALUE;
        long shareMillis;
        long attestationMillis;
        /** The newest share arrived before this validator had signed its own. */
        boolean isShareEarly;

        boolean isAttesting() {
            return shareMillis <= attestationMillis + ATTESTATION_TIMEOUT_MILLIS;
        }
    }

    private final Clock clock;
    private final int ownIndex;
    private final int faultBound;
    /** How many validators may shed. Beside f faulty ones, the others then check a fifth more each. */
    private final int maxSheddingCount;

    private final Peer[] peers;
    private double meanTaskMillis;
    private Level level = Level.NONE;
    private long updateMillis;
    private long evidenceMillis;
    private long holdEndMillis;
    private long withinBoundMillis;

    public LoadShedding(Committee committee, int ownIndex, Clock clock) {
        this.clock = clock;
        this.ownIndex = ownIndex;
        faultBound = committee.getFaultBound();
        maxSheddingCount = faultBound / 3;
        updateMillis = clock.getMonotonicMillis();
        peers = new Peer[committee.getValidatorCount()];
        for (int index = 0; index < peers.length; index++) {
            peers[index] = new Peer();
            peers[index].attestationMillis = updateMillis;
        }
    }

    public boolean isShedding(Level work) {
        return level.compareTo(work) >= 0;
    }

    /** Returns a runner that times each task until its result. The tasks' work must not depend on the load. */
    public TaskRunner createTimedRunner(TaskRunner tasks) {
        return new TaskRunner() {
            @Override
            public <T> void runTask(Priority priority, Supplier<T> task, Consumer<T> onResult) {
                long startMillis = clock.getMonotonicMillis();
                tasks.runTask(priority, task, result -> {
                    recordTask(clock.getMonotonicMillis() - startMillis);
                    onResult.accept(result);
                });
            }
        };
    }

    void recordTask(long durationMillis) {
        meanTaskMillis += (Math.min(durationMillis, MAX_TASK_MILLIS) - meanTaskMillis) / AVERAGED_TASK_COUNT;
    }

    /**
     * The units that let a peer sign reach this validator no later than that peer's share, so distance makes no share early.
     *
     * @param builtHeight the highest block that this validator has signed or downloaded
     */
    public void recordShare(int peerIndex, long height, long builtHeight) {
        Peer peer = peers[peerIndex];
        if (height > peer.shareHeight) {
            peer.shareHeight = height;
            peer.shareMillis = clock.getMonotonicMillis();
            peer.isShareEarly = height > builtHeight;
        }
    }

    void recordAttestation(int peerIndex) {
        peers[peerIndex].attestationMillis = clock.getMonotonicMillis();
    }

    /** Call for each certified height. */
    public void updateLevel(long height) {
        long nowMillis = clock.getMonotonicMillis();
        long elapsedMillis = Math.min(nowMillis - updateMillis, EVIDENCE_MILLIS / 2);
        updateMillis = nowMillis;
        int liveCount = 0;
        int earlyCount = 0;
        int attesterCount = 0;
        for (Peer peer : peers) {
            if (peer.shareHeight >= height - MAX_LIVE_LAG_HEIGHTS) {
                liveCount++;
                earlyCount += peer.isShareEarly ? 1 : 0;
                attesterCount += peer.isAttesting() ? 1 : 0;
            }
        }
        int sheddingCount = countSheddingPeers(liveCount, attesterCount);
        // Only the last few can begin at once, so they never add up to f, which would pass for faulty validators.
        boolean isSlow = sheddingCount < maxSheddingCount
                && liveCount - earlyCount < 2 * maxSheddingCount
                && meanTaskMillis
                        > MIN_TASK_MILLIS * (1 + (MAX_THRESHOLD_FACTOR - 1) * sheddingCount / maxSheddingCount);
        evidenceMillis = isSlow ? evidenceMillis + elapsedMillis : Math.max(0, evidenceMillis - elapsedMillis);
        withinBoundMillis = sheddingCount <= maxSheddingCount || level == Level.NONE ? nowMillis : withinBoundMillis;
        // Validators that began at the same time can exceed the bound. Their different thresholds spread the next
        // attempts.
        if (evidenceMillis >= EVIDENCE_MILLIS + EVIDENCE_MILLIS * ownIndex / peers.length / 2) {
            setLevel(level == Level.NONE ? Level.SIGNATURE_CHECKS : Level.GATEWAYS, sheddingCount);
        } else if (nowMillis > withinBoundMillis + EVIDENCE_MILLIS) {
            setLevel(Level.NONE, sheddingCount);
        } else if (level != Level.NONE && nowMillis >= holdEndMillis) {
            setLevel(level == Level.GATEWAYS ? Level.SIGNATURE_CHECKS : Level.NONE, sheddingCount);
        }
    }

    /** Shedding alone cannot silence f validators, so that many are faulty, and must not use up the bound. */
    private int countSheddingPeers(int liveCount, int attesterCount) {
        int excessCount = peers.length - 1 - attesterCount - faultBound;
        return excessCount >= 0 ? excessCount : liveCount - attesterCount;
    }

    private void setLevel(Level newLevel, int sheddingCount) {
        if (newLevel != level) {
            LOGGER.info(
                    "load shedding changes from level={} to level={} at beaconTaskMillis={}, sheddingPeerCount={}",
                    level,
                    newLevel,
                    Math.round(meanTaskMillis),
                    sheddingCount);
        }
        level = newLevel;
        evidenceMillis = 0;
        holdEndMillis = updateMillis + HOLD_MILLIS;
    }
}
