package org.nauset.consensus.verification;

import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.nauset.consensus.message.SheddingNotice;
import org.nauset.consensus.port.Clock;
import org.nauset.consensus.port.TaskRunner;
import org.nauset.protocol.genesis.Committee;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides how much work a slow validator leaves to the others, because a quorum may have to wait for it. It is slow if its workers answer
 * late, which no peer can fake, and it also signs blocks after many peers' shares have arrived. Only the f / 3 slowest validators shed, so
 * an overload of all cannot cascade. See journal/load-shedding.md.
 */
public final class LoadShedding {
    private static final Logger LOGGER = LoggerFactory.getLogger(LoadShedding.class);

    /** Each level includes the lower ones. The level changes by one step, except that f / 3 slower peers reset it to NONE. */
    public enum Level {
        NONE,
        /** The validator checks no assigned unit, and its peers assign those to others. */
        SIGNATURE_CHECKS,
        /** It asks its gateways to use other validators. */
        GATEWAYS
    }

    /** A beacon takes 4 to 8 ms of one core. */
    private static final double MIN_TASK_MILLIS = 12;

    /** A CPU quota stops the process during a minority of the tasks, which a median would miss. */
    private static final double AVERAGED_TASK_COUNT = 8;

    /** Of the peers' shares, those that precede the own one. It is 0.1 on an average host, and below 0.5 on average by symmetry. */
    private static final double MIN_EARLY_FRACTION = 0.35;

    /** Moving gateways may take them to a censor. Under a flood, ordinary hosts reach 0.6. */
    private static final double MIN_GATEWAY_EARLY_FRACTION = 0.7;

    /** The time constant of that fraction. Gateways move only if it is still high this long after the checks have moved. */
    private static final long AVERAGED_MILLIS = 1500;

    /** One pause of the process must raise neither mean for long. */
    private static final long MAX_SAMPLE_MILLIS = 250;

    /** Shedding removes its own evidence, so each level is held for long against the time that it takes to detect the need again. */
    private static final long HOLD_MILLIS = 30_000;

    /** A validator must be this much slower than one that sheds to take its slot, so that equal ones do not alternate. */
    private static final double DISPLACEMENT_FACTOR = 1.5;

    private static final long NOTICE_INTERVAL_MILLIS = 500;
    private static final long NOTICE_VALIDITY_MILLIS = 3000;

    /** A peer whose newest share is further below the certified height counts as stopped. */
    private static final int MAX_LIVE_LAG_HEIGHTS = 8;

    private static final class Peer {
        long shareHeight = Long.MIN_VALUE;
        /** The newest share arrived before this validator had signed its own. */
        boolean isShareEarly;

        long delayMicros;
        long noticeEndMillis = Long.MIN_VALUE;
    }

    private final Clock clock;
    private final Consumer<SheddingNotice> noticeSender;
    /** Beside f faulty validators, the others then check a fifth more each. */
    private final int maxSheddingCount;

    private final List<Peer> peers;
    private double meanTaskMillis;
    private double earlyFraction;
    private Level level = Level.NONE;
    private long levelStartMillis;
    private long updateMillis;
    private long holdEndMillis;
    private long nextNoticeMillis = Long.MIN_VALUE;
    /** The meanTaskMillis of when this validator was last slow. It decays, so that a validator which is slow now ranks higher. */
    private double delayMillis;

    /** @param noticeSender broadcasts a notice soon */
    public LoadShedding(Committee committee, Clock clock, Consumer<SheddingNotice> noticeSender) {
        this.clock = clock;
        this.noticeSender = noticeSender;
        maxSheddingCount = committee.getFaultBound() / 3;
        updateMillis = clock.getMonotonicMillis();
        peers = Stream.generate(Peer::new).limit(committee.getValidatorCount()).toList();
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
        meanTaskMillis += (Math.min(durationMillis, MAX_SAMPLE_MILLIS) - meanTaskMillis) / AVERAGED_TASK_COUNT;
    }

    /**
     * The units that let a peer sign reach this validator no later than that peer's share, so distance makes no share early.
     *
     * @param builtHeight the highest block that this validator has signed or downloaded
     */
    public void recordShare(int peerIndex, long height, long builtHeight) {
        Peer peer = peers.get(peerIndex);
        if (height > peer.shareHeight) {
            peer.shareHeight = height;
            peer.isShareEarly = height > builtHeight;
        }
    }

    void recordNotice(int peerIndex, SheddingNotice notice) {
        Peer peer = peers.get(peerIndex);
        peer.delayMicros = notice.delayMicros();
        peer.noticeEndMillis = clock.getMonotonicMillis() + NOTICE_VALIDITY_MILLIS;
    }

    /**
     * Call for each certified height.
     *
     * @param isBacklogged true if unit creation pauses for the assigned checks, which delays a round without delaying a share
     */
    public void updateLevel(long height, boolean isBacklogged) {
        long nowMillis = clock.getMonotonicMillis();
        double elapsedMillis = (double) Math.min(nowMillis - updateMillis, MAX_SAMPLE_MILLIS);
        updateMillis = nowMillis;
        List<Peer> livePeers = peers.stream()
                .filter(peer -> peer.shareHeight >= height - MAX_LIVE_LAG_HEIGHTS)
                .toList();
        // A validator that gets no shares follows by downloads, and is behind all of its peers.
        double sample = livePeers.stream()
                .mapToInt(peer -> peer.isShareEarly ? 1 : 0)
                .average()
                .orElse(1);
        earlyFraction += (sample - earlyFraction) * elapsedMillis / AVERAGED_MILLIS;
        boolean isSlow = meanTaskMillis > MIN_TASK_MILLIS && (earlyFraction > MIN_EARLY_FRACTION || isBacklogged);
        delayMillis = Math.max(delayMillis * (1 - 2 * elapsedMillis / HOLD_MILLIS), isSlow ? meanTaskMillis : 0);
        long delayMicros = Math.round(1000 * delayMillis);
        double minPeerMicros = delayMicros / (level == Level.NONE ? DISPLACEMENT_FACTOR : 1);
        // A silent liar cannot take a slot.
        long slowerCount = livePeers.stream()
                .filter(peer -> nowMillis < peer.noticeEndMillis && peer.delayMicros >= minPeerMicros)
                .count();
        Level newLevel = slowerCount < maxSheddingCount ? selectLevel(isSlow, nowMillis) : Level.NONE;
        if (isSlow || newLevel != level) {
            holdEndMillis = nowMillis + HOLD_MILLIS;
        }
        if (newLevel != level) {
            LOGGER.info(
                    "load shedding changes from level={} to level={} at beaconTaskMillis={}, earlySharePercent={}, slowerPeerCount={}",
                    level,
                    newLevel,
                    Math.round(meanTaskMillis),
                    Math.round(100 * earlyFraction),
                    slowerCount);
            level = newLevel;
            levelStartMillis = nowMillis;
        }
        if (level != Level.NONE && nowMillis >= nextNoticeMillis) {
            nextNoticeMillis = nowMillis + NOTICE_INTERVAL_MILLIS;
            noticeSender.accept(new SheddingNotice(delayMicros));
        }
    }

    private Level selectLevel(boolean isSlow, long nowMillis) {
        if (!isSlow) {
            Level lowerLevel = level == Level.GATEWAYS ? Level.SIGNATURE_CHECKS : Level.NONE;
            return nowMillis < holdEndMillis ? level : lowerLevel;
        }
        if (level == Level.NONE) {
            return Level.SIGNATURE_CHECKS;
        }
        return earlyFraction > MIN_GATEWAY_EARLY_FRACTION && nowMillis >= levelStartMillis + AVERAGED_MILLIS
                ? Level.GATEWAYS
                : level;
    }
}
