package org.nauset.validator.submission;

import java.util.Arrays;
import java.util.stream.IntStream;
import org.nauset.protocol.genesis.Committee;

/**
 * Each member's recent rate of final entries in the whole cluster, in bytes per second. Every validator derives it from
 * the same certified blocks, so all agree on who exceeds its share without exchanging messages. Envelopes that add no
 * entry still use units, so a member's rate counts as at least that of its envelopes in own units. Not thread-safe.
 */
final class ClusterUsage {
    /** Several times the finality latency under overload; with less, the weights that follow the rates oscillate. */
    private static final double TIME_CONSTANT_SECONDS = 4;

    private double[] memberRates = {};
    private double[] ownUnitRates = {};
    private int memberCount;
    private double totalRate;
    private long updateMillis;

    ClusterUsage(long nowMillis) {
        updateMillis = nowMillis;
    }

    void setCommittee(Committee committee) {
        memberCount = committee.getValidatorCount();
        memberRates = Arrays.copyOf(memberRates, committee.nextMemberIndex());
        ownUnitRates = Arrays.copyOf(ownUnitRates, committee.nextMemberIndex());
    }

    void recordBlock(long[] bytesByMember, long nowMillis) {
        double decayFactor = Math.exp((updateMillis - nowMillis) / 1000.0 / TIME_CONSTANT_SECONDS);
        updateMillis = nowMillis;
        Arrays.setAll(
                memberRates, index -> memberRates[index] * decayFactor + bytesByMember[index] / TIME_CONSTANT_SECONDS);
        Arrays.setAll(ownUnitRates, index -> ownUnitRates[index] * decayFactor);
        totalRate = IntStream.range(0, memberRates.length)
                .mapToDouble(this::getRate)
                .sum();
    }

    void recordOwnUnitBytes(int memberIndex, long sizeBytes) {
        ownUnitRates[memberIndex] += sizeBytes / TIME_CONSTANT_SECONDS;
    }

    double getMeanRate() {
        return totalRate / memberCount;
    }

    /** The member's rate divided by the mean of all members' rates; 0 in an idle cluster. */
    double computeRelativeRate(int memberIndex) {
        return totalRate < 1 || memberIndex >= memberRates.length ? 0 : getRate(memberIndex) / getMeanRate();
    }

    private double getRate(int memberIndex) {
        return Math.max(memberRates[memberIndex], ownUnitRates[memberIndex]);
    }
}
