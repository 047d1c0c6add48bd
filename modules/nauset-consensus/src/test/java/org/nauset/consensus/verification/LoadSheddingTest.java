package org.nauset.consensus.verification;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.IntPredicate;
import org.junit.jupiter.api.Test;
import org.nauset.consensus.message.SheddingNotice;
import org.nauset.consensus.port.Clock;
import org.nauset.consensus.verification.LoadShedding.Level;
import org.nauset.protocol.genesis.Committee;
import org.nauset.protocol.genesis.DealtCluster;

/** Validator 0 of 22, so f = 7 and two may shed. Unless a test changes that, it is slow, and all peers are prompt. */
class LoadSheddingTest implements Clock {
    private static final Committee COMMITTEE =
            DealtCluster.dealLocalCluster(22, 1, new Random(1)).genesis().createCommittee();
    private static final int BLOCK_MILLIS = 100;

    private long nowMillis;
    private long height;
    private long taskMillis = 50;
    private boolean isBacklogged;
    private IntPredicate sendsShares = _ -> true;
    private IntPredicate isEarly = _ -> true;
    private Map<Integer, Integer> delayMillisByPeer = Map.of();

    private final List<SheddingNotice> notices = new ArrayList<>();
    private final LoadShedding shedding = new LoadShedding(COMMITTEE, this, notices::add);

    @Override
    public long getMonotonicMillis() {
        return nowMillis;
    }

    @Override
    public long getWallMillis() {
        return nowMillis;
    }

    @Test
    void shedsChecksFirstAndGatewaysOnlyIfItIsStillLate() {
        assertThat(runBlocks(500)).isEqualTo(Level.NONE);
        assertThat(notices).isEmpty();
        assertThat(runBlocks(300)).isEqualTo(Level.SIGNATURE_CHECKS);
        assertThat(notices).hasSize(1);
        isEarly = _ -> false;
        assertThat(runBlocks(5000)).isEqualTo(Level.SIGNATURE_CHECKS);
        isEarly = _ -> true;
        assertThat(runBlocks(2000)).isEqualTo(Level.GATEWAYS);
    }

    /** As measured on a host that had lost 1.5 of its 4 cores. */
    @Test
    void shedsChecksIfHalfOfTheSharesAreEarly() {
        sendsShares = peer -> peer > 7;
        isEarly = peer -> peer % 2 == 0;

        assertThat(runBlocks(2000)).isEqualTo(Level.SIGNATURE_CHECKS);
        isEarly = peer -> peer > 12;
        assertThat(runBlocks(10_000)).isEqualTo(Level.SIGNATURE_CHECKS);
    }

    @Test
    void backlogOfChecksShedsThemAtOnceButMovesNoGateway() {
        isEarly = _ -> false;
        runBlocks(1000);
        isBacklogged = true;

        assertThat(runBlocks(100)).isEqualTo(Level.SIGNATURE_CHECKS);
        assertThat(runBlocks(5000)).isEqualTo(Level.SIGNATURE_CHECKS);
    }

    @Test
    void takesItsWorkBackOneLevelAtATime() {
        runBlocks(3000);
        isEarly = _ -> false;

        assertThat(runBlocks(30_000)).isEqualTo(Level.GATEWAYS);
        assertThat(runBlocks(2000)).isEqualTo(Level.SIGNATURE_CHECKS);
        assertThat(runBlocks(30_000)).isEqualTo(Level.NONE);
    }

    @Test
    void shedsNothingIfMostPeersAreAsBusy() {
        isEarly = peer -> peer <= 7;

        assertThat(runBlocks(10_000)).isEqualTo(Level.NONE);
    }

    @Test
    void earlySharesOfLiarsCannotMakeAPromptValidatorShed() {
        taskMillis = 8;

        assertThat(runBlocks(10_000)).isEqualTo(Level.NONE);
    }

    @Test
    void onePauseOfTheProcessShedsNothing() {
        taskMillis = 5;
        isEarly = _ -> false;
        runBlocks(2000);
        nowMillis += 5000;
        taskMillis = 5000;
        isEarly = _ -> true;
        assertThat(runBlocks(100)).isEqualTo(Level.NONE);
        taskMillis = 5;

        assertThat(runBlocks(200)).isEqualTo(Level.NONE);
    }

    @Test
    void onlyTheSlowestValidatorsShed() {
        delayMillisByPeer = Map.of(1, 100, 2, 20, 3, 20);
        assertThat(runBlocks(3000)).isEqualTo(Level.GATEWAYS);

        delayMillisByPeer = Map.of(1, 100, 2, 60);
        assertThat(runBlocks(100)).isEqualTo(Level.NONE);
        delayMillisByPeer = Map.of(1, 100, 2, 40);
        assertThat(runBlocks(10_000)).isEqualTo(Level.NONE);

        delayMillisByPeer = Map.of(1, 100);
        assertThat(runBlocks(3000)).isEqualTo(Level.SIGNATURE_CHECKS);
    }

    @Test
    void rankOfARecoveredValidatorDecays() {
        runBlocks(3000);
        taskMillis = 5;
        isEarly = _ -> false;
        delayMillisByPeer = Map.of(1, 25, 2, 25);

        assertThat(runBlocks(5000)).isEqualTo(Level.GATEWAYS);
        assertThat(runBlocks(10_000)).isEqualTo(Level.NONE);
    }

    @Test
    void liarsThatWithholdTheirSharesTakeNoSlot() {
        sendsShares = peer -> peer > 7;
        delayMillisByPeer = Map.of(1, 1000, 2, 1000, 3, 1000);

        assertThat(runBlocks(3000)).isEqualTo(Level.GATEWAYS);
    }

    private Level runBlocks(int durationMillis) {
        for (int index = 0; index < durationMillis / BLOCK_MILLIS; index++) {
            nowMillis += BLOCK_MILLIS;
            height++;
            shedding.recordTask(taskMillis);
            for (int peer = 1; peer < COMMITTEE.getValidatorCount(); peer++) {
                if (sendsShares.test(peer)) {
                    shedding.recordShare(peer, height, isEarly.test(peer) ? height - 1 : height);
                }
            }
            delayMillisByPeer.forEach(
                    (peer, millis) -> shedding.recordNotice(peer, new SheddingNotice(1000L * millis)));
            shedding.updateLevel(height, isBacklogged);
        }
        if (shedding.isShedding(Level.GATEWAYS)) {
            return Level.GATEWAYS;
        }
        return shedding.isShedding(Level.SIGNATURE_CHECKS) ? Level.SIGNATURE_CHECKS : Level.NONE;
    }
}
