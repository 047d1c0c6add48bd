package org.nauset.validator.peer;

import org.nauset.protocol.rate.TokenBucket;

/** The limits of a lane and the state that its links share. */
record LaneResources(
        Lane lane, LaneLimits limits, SendBudget sendBudget, TokenBucket surplusFrames, TokenBucket surplusBytes) {

    static LaneResources create(Lane lane, LaneLimits limits, int peerCount) {
        return new LaneResources(
                lane,
                limits,
                new SendBudget(limits.maxSendQueueBytes(), limits.totalSendQueueBytes(), peerCount),
                createSurplus(limits.frameRate()),
                createSurplus(limits.byteRate()));
    }

    /** For another set of peers. The totals and surpluses are the same for any set, and stay shared with this object. */
    LaneResources changeLimits(LaneLimits newLimits, int peerCount) {
        sendBudget.setQueueLimit(newLimits.maxSendQueueBytes(), peerCount);
        return new LaneResources(lane, newLimits, sendBudget, surplusFrames, surplusBytes);
    }

    RateLimit createFrameLimit() {
        return new RateLimit(createGuaranteed(limits.frameRate()), surplusFrames);
    }

    RateLimit createByteLimit() {
        return new RateLimit(createGuaranteed(limits.byteRate()), surplusBytes);
    }

    private static TokenBucket createGuaranteed(LaneLimits.Rate rate) {
        return new TokenBucket(rate.guaranteedPerSecond(), rate.burst(), System.nanoTime());
    }

    private static TokenBucket createSurplus(LaneLimits.Rate rate) {
        return new TokenBucket(rate.surplusPerSecond(), rate.surplusPerSecond(), System.nanoTime());
    }
}
