package org.nauset.consensus.forwarding;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nauset.consensus.message.ForwardingAllowance;
import org.nauset.consensus.message.PeerMessage;
import org.nauset.consensus.message.UplinkProbe;
import org.nauset.protocol.encoding.ByteReader;

/** 63 peers measure an uplink of 37.5 MB/s, which takes 40 ms for the copies of one unit. */
class UplinkEstimateTest {
    private static final int PEER_COUNT = 63;
    private static final int FAULT_BOUND = 21;
    private static final long UPLINK_BYTES_PER_SECOND = 37_500_000;
    private static final long DRAIN_MILLIS = 40;
    private static final long UNIT_BYTES = UPLINK_BYTES_PER_SECOND * DRAIN_MILLIS / 1000;

    private final PeerReports reports = new PeerReports(PEER_COUNT, FAULT_BOUND, 0);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void doesNotDependOnHowTheUplinkIsShared(boolean servesPeersInTurn) {
        for (int peer = 0; peer < PEER_COUNT; peer++) {
            recordMeasurement(peer, servesPeersInTurn ? DRAIN_MILLIS * (peer + 1) / PEER_COUNT : DRAIN_MILLIS, 60);
        }

        assertEstimateIsBetween(0.9, 1.1);
    }

    @Test
    void measuresASaturatedUplink() {
        IntStream.range(0, PEER_COUNT).forEach(peer -> recordMeasurement(peer, DRAIN_MILLIS, DRAIN_MILLIS / 4));

        assertEstimateIsBetween(0.9, 1.1);
    }

    @ParameterizedTest
    @ValueSource(longs = {0, ByteReader.MAX_COUNTER})
    void liarsNeitherMoveTheEstimateFarNorAttractEnvelopes(long claimedRate) {
        for (int peer = 0; peer < PEER_COUNT; peer++) {
            recordMeasurement(peer, DRAIN_MILLIS * (peer + 1) / PEER_COUNT, 60);
            if (peer % 3 == 0) {
                reports.recordReport(
                        peer, new ForwardingAllowance(ByteReader.MAX_COUNTER, claimedRate, claimedRate), 0);
            }
        }

        assertEstimateIsBetween(0.5, 1.1);
        assertThat(reports.getAllowanceBytesPerSecond(0)).isEqualTo(reports.getAllowanceBytesPerSecond(1));
    }

    @Test
    void liarsAndOneSlowRecipientDoNotLowerTheEstimate() {
        IntStream.range(0, PEER_COUNT)
                .forEach(peer -> recordMeasurement(peer, peer <= FAULT_BOUND ? 500 : DRAIN_MILLIS, 600));

        assertEstimateIsBetween(0.9, 1.1);
    }

    @Test
    void jitterIsNoEvidenceOfANarrowUplink() {
        IntStream.range(0, PEER_COUNT).forEach(peer -> recordMeasurement(peer, 5, 60));

        reports.updateEstimate(0);

        assertThat(reports.isUplinkKnown()).isFalse();
    }

    @Test
    void stallRaisesTheTransmissionTimeOnlyIfItLasts() {
        IntStream.range(0, PEER_COUNT).forEach(peer -> recordMeasurement(peer, DRAIN_MILLIS, 60));
        reports.updateEstimate(0);
        ForwardingAllowance stalledReport = new ForwardingAllowance(0, UPLINK_BYTES_PER_SECOND / 4, 4 * DRAIN_MILLIS);

        for (long nowMillis = 1000; nowMillis <= 20_000; nowMillis += 1000) {
            assertThat(reports.computeTransmissionMillis(UNIT_BYTES)).isBetween(36.0, 44.0);
            for (int peer = 0; peer < PEER_COUNT; peer++) {
                reports.recordReport(peer, stalledReport, nowMillis);
            }
            reports.updateEstimate(nowMillis);
        }

        assertThat(reports.computeTransmissionMillis(UNIT_BYTES)).isBetween(150.0, 170.0);
    }

    @Test
    void stallDoesNotMakeTheUplinkFull() {
        UplinkBudget budget = new UplinkBudget(reports, 1 << 20, 0);
        for (long nowMillis = 100; nowMillis <= 3000; nowMillis += 100) {
            long stallFactor = nowMillis < 1000 ? 1 : 4;
            ForwardingAllowance report =
                    new ForwardingAllowance(0, UPLINK_BYTES_PER_SECOND / stallFactor, stallFactor * DRAIN_MILLIS);
            for (int peer = 0; peer < PEER_COUNT; peer++) {
                reports.recordReport(peer, report, nowMillis);
            }
            reports.updateEstimate(nowMillis);
            budget.startUnit(PEER_COUNT, UNIT_BYTES, nowMillis);
            budget.recordOfferedBytes((int) (UNIT_BYTES / PEER_COUNT), 100, nowMillis);

            assertThat(budget.isUplinkFull()).isFalse();
        }
    }

    @Test
    void spreadOmitsTheDelayThatAllCopiesShare() {
        IntStream.range(0, PEER_COUNT)
                .forEach(peer -> recordMeasurement(peer, 100 + DRAIN_MILLIS * (peer + 1) / PEER_COUNT, 200));

        reports.updateEstimate(0);

        assertThat(reports.computeTransmissionMillis(UNIT_BYTES)).isGreaterThan(130);
        assertThat(reports.computeSpreadMillis(UNIT_BYTES)).isBetween(32.0, 44.0);
    }

    @Test
    void anyProbesGiveAValidReply() {
        ProbeMeter meter = new ProbeMeter();
        for (long sentMillis : new long[] {Long.MAX_VALUE, Long.MIN_VALUE, 0, Long.MAX_VALUE}) {
            meter.recordProbe(new UplinkProbe(sentMillis, ByteReader.MAX_COUNTER), -1000);

            ForwardingAllowance reply = meter.createReply(0);
            assertThat(PeerMessage.decode(reply.encode())).isEqualTo(reply);
        }
    }

    /** Each peer's clock has another origin. A unit waits for the one before it, and then for delayMillis. */
    private void recordMeasurement(int peer, long delayMillis, long intervalMillis) {
        long offsetMillis = 1_000_000L * (peer - FAULT_BOUND);
        ProbeMeter meter = new ProbeMeter();
        meter.recordProbe(new UplinkProbe(0, 0), offsetMillis);
        for (int index = 0; index < 20; index++) {
            long startMillis = index * Math.max(intervalMillis, DRAIN_MILLIS);
            meter.recordProbe(
                    new UplinkProbe(index * intervalMillis, UNIT_BYTES), offsetMillis + startMillis + delayMillis);
        }
        reports.recordReport(peer, meter.createReply(100_000), 0);
    }

    private void assertEstimateIsBetween(double minFactor, double maxFactor) {
        reports.updateEstimate(0);
        assertThat(reports.isUplinkKnown()).isTrue();
        assertThat((double) reports.getUplinkBytesPerSecond() / UPLINK_BYTES_PER_SECOND)
                .isBetween(minFactor, maxFactor);
    }
}
