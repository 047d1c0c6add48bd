package org.nauset.consensus.verification;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import java.util.function.IntPredicate;
import org.junit.jupiter.api.Test;
import org.nauset.consensus.port.Clock;
import org.nauset.consensus.verification.LoadShedding.Level;
import org.nauset.protocol.genesis.Committee;
import org.nauset.protocol.genesis.DealtCluster;

/** Validator 0 of 22, so f = 7 and two may shed. Unless a test changes that, it is slow, and all peers are prompt. */
class LoadSheddingTest {
    private static final Committee COMMITTEE =
            DealtCluster.dealLocalCluster(22, 1, new Random(1)).genesis().createCommittee();
    private static final int BLOCK_MILLIS = 100;

    private long nowMillis;
    private long height;
    private long taskMillis = 200;
    private IntPredicate sendsShares = _ -> true;
    private IntPredicate isEarly = _ -> true;
    private IntPredicate isAttester = _ -> true;

    private final LoadShedding shedding = new LoadShedding(COMMITTEE, 0, new Clock() {
        @Override
        public long getMonotonicMillis() {
            return nowMillis;
        }

        @Override
        public long getWallMillis() {
            return nowMillis;
        }
    });

    @Test
    void shedsChecksFirstAndGatewaysOnlyIfItIsStillLate() {
        assertThat(runBlocks(900)).isEqualTo(Level.NONE);
        assertThat(runBlocks(200)).isEqualTo(Level.SIGNATURE_CHECKS);
        isEarly = _ -> false;
        assertThat(runBlocks(5000)).isEqualTo(Level.SIGNATURE_CHECKS);
        isEarly = _ -> true;
        assertThat(runBlocks(1000)).isEqualTo(Level.GATEWAYS);
    }

    @Test
    void takesItsWorkBackOneLevelAtATime() {
        runBlocks(2000);
        isEarly = _ -> false;

        assertThat(runBlocks(29_000)).isEqualTo(Level.GATEWAYS);
        assertThat(runBlocks(2000)).isEqualTo(Level.SIGNATURE_CHECKS);
        assertThat(runBlocks(30_000)).isEqualTo(Level.NONE);
    }

    @Test
    void shedsNothingUnlessItIsAmongTheLastFourToSign() {
        isEarly = peer -> peer > 4;

        assertThat(runBlocks(10_000)).isEqualTo(Level.NONE);
    }

    @Test
    void earlySharesOfLiarsCannotMakeAPromptValidatorShed() {
        taskMillis = 8;

        assertThat(runBlocks(10_000)).isEqualTo(Level.NONE);
    }

    @Test
    void shedsBesideFaultyValidatorsThatAreSilentOrAttestNothing() {
        sendsShares = peer -> peer > 3;
        isAttester = peer -> peer > 7;

        assertThat(runBlocks(2500)).isEqualTo(Level.GATEWAYS);
    }

    @Test
    void shedsNothingOnceAThirdOfFPeersDo() {
        isAttester = peer -> peer > 2;
        assertThat(runBlocks(10_000)).isEqualTo(Level.NONE);

        isAttester = peer -> peer > 9;
        assertThat(runBlocks(10_000)).isEqualTo(Level.NONE);
    }

    @Test
    void leavesTheLastSlotToASlowerHost() {
        isAttester = peer -> peer > 1;
        taskMillis = 30;
        assertThat(runBlocks(10_000)).isEqualTo(Level.NONE);

        taskMillis = 100;
        assertThat(runBlocks(1500)).isEqualTo(Level.SIGNATURE_CHECKS);
    }

    @Test
    void stopsWhenTooManyPeersHaveBegunAtTheSameTime() {
        assertThat(runBlocks(1000)).isEqualTo(Level.SIGNATURE_CHECKS);
        isAttester = peer -> peer > 3;

        assertThat(runBlocks(1500)).isEqualTo(Level.SIGNATURE_CHECKS);
        assertThat(runBlocks(500)).isEqualTo(Level.NONE);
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
                if (isAttester.test(peer)) {
                    shedding.recordAttestation(peer);
                }
            }
            shedding.updateLevel(height);
        }
        if (shedding.isShedding(Level.GATEWAYS)) {
            return Level.GATEWAYS;
        }
        return shedding.isShedding(Level.SIGNATURE_CHECKS) ? Level.SIGNATURE_CHECKS : Level.NONE;
    }
}
