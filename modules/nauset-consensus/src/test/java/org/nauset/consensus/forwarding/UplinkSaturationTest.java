package org.nauset.consensus.forwarding;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.IntToLongFunction;
import org.junit.jupiter.api.Test;
import org.nauset.consensus.message.ForwardingAllowance;

/** 63 peers measure the payloads of an uplink of 125 MB/s, one per round. */
class UplinkSaturationTest {
    private static final int PEER_COUNT = 63;
    private static final int FAULT_BOUND = 21;
    private static final long ROUND_MILLIS = 100;
    private static final long UPLINK_BYTES_PER_MILLI = 125_000;

    private final PeerReports reports = new PeerReports(PEER_COUNT, FAULT_BOUND, 0);
    private final UplinkSaturation saturation = new UplinkSaturation(reports, 0);
    private long nowMillis;

    @Test
    void liarsAndSlowRecipientsDoNotSaturateTheUplink() {
        countSaturatedRounds(10, 40, 40, _ -> 40);

        assertThat(countSaturatedRounds(500, 40, 40, peer -> peer < 2 * FAULT_BOUND - 1 ? 5000 : 40))
                .isZero();
    }

    @Test
    void delayAtAllRecipientsDoesNotSaturateAnUplinkThatWasFaster() {
        countSaturatedRounds(10, 25, 25, _ -> 25);

        assertThat(countSaturatedRounds(150, 25, 25, _ -> ROUND_MILLIS)).isZero();
    }

    @Test
    void burstsSaturateAnUplinkWhoseMeanLoadIsLow() {
        countSaturatedRounds(10, 25, 25, _ -> 25);

        saturation.recordList(300 * UPLINK_BYTES_PER_MILLI);

        assertThat(countSaturatedRounds(200, 25, 25, _ -> 25)).isBetween(30, 80);
    }

    @Test
    void liarsCannotHideAQueue() {
        assertThat(countSaturatedRounds(10, 200, 200, peer -> peer < FAULT_BOUND ? 1 : 200))
                .isGreaterThanOrEqualTo(8);
    }

    @Test
    void uplinkThatBecomesNarrowerIsSaturated() {
        countSaturatedRounds(10, 25, 25, _ -> 25);

        assertThat(countSaturatedRounds(20, 25, 25, _ -> 250)).isPositive();
    }

    @Test
    void stateLastsAsLongAsTheLoad() {
        countSaturatedRounds(5, 200, 200, _ -> 200);

        assertThat(countSaturatedRounds(600, 200, 50, _ -> 50)).isEqualTo(600);
        assertThat(countSaturatedRounds(600, 60, 50, _ -> 50)).isLessThanOrEqualTo(20);
    }

    /**
     * @param offeredMillis the uplink's time for the load of a round
     * @param sentMillis its time for the part that is not forwarded
     * @param drainMillis what each peer reports
     */
    private int countSaturatedRounds(
            int roundCount, long offeredMillis, long sentMillis, IntToLongFunction drainMillis) {
        int saturatedCount = 0;
        for (int round = 0; round < roundCount; round++) {
            saturation.recordProbe();
            nowMillis += ROUND_MILLIS;
            for (int peer = 0; peer < PEER_COUNT; peer++) {
                long millis = drainMillis.applyAsLong(peer);
                long bytesPerSecond = 1000 * UPLINK_BYTES_PER_MILLI * sentMillis / millis;
                reports.recordReport(peer, new ForwardingAllowance(0, bytesPerSecond, millis), nowMillis);
            }
            reports.updateEstimate(nowMillis);
            saturation.updateState(1000.0 * UPLINK_BYTES_PER_MILLI * offeredMillis / ROUND_MILLIS, nowMillis);
            saturatedCount += saturation.isSaturated() ? 1 : 0;
        }
        return saturatedCount;
    }
}
