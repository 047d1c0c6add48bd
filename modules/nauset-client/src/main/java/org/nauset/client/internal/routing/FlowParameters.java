package org.nauset.client.internal.routing;

/** The gateway's parameters for credit and refusal. journal/credit.md has the measurements behind them. */
final class FlowParameters {
    /** A validator forgets an unused grant after this time. A statement or an open request of that age says little. */
    static final long CREDIT_VALIDITY_MILLIS = 1000;

    /** A validator with room answers within about a round, so the number of asked links doubles at this interval. */
    static final long HEDGE_MILLIS = 100;

    /** Under overload every request waits, and each surplus grant costs a validator three packets. */
    static final long OVERLOAD_HEDGE_MILLIS = 300;

    /** Under overload, the primary and one other link are asked, which finds the validators that have room. */
    static final long OVERLOAD_REQUEST_COUNT = 2;

    /** One more link is asked per this much waiting cost, which is enough to share a signature in a unit. */
    static final long COST_PER_REQUEST = 16 << 10;

    /** A request also covers what will arrive in this time, so that one grant empties the queue. */
    static final long LOOKAHEAD_MILLIS = 500;

    /** The same for a gateway whose instructions are too rare to predict: about five payments. */
    static final long MIN_REQUEST_COST = 2 << 10;

    /** A gateway that exhausts its credit at this multiple of its usual rate suspects an overload, not a faulty link. */
    static final long SURGE_FACTOR = 2;

    /** Beyond the round trip, a validator that has CPU time answers within this time. */
    static final long ANSWER_MILLIS = 100;

    /** A validator's statement on overload counts for this long, which spans a slow gateway's requests. */
    static final long CLAIM_VALIDITY_MILLIS = 3000;

    /** An overload ends this long after it was last confirmed. The limit itself empties the queue for a moment. */
    static final long OVERLOAD_HOLD_MILLIS = 2000;

    /** Receipts arrive in batches, so their rate is measured over this time. */
    static final long RATE_MILLIS = 2000;

    /** Under overload a gateway keeps this much of its receipt rate open. The latency's p99 is about twice that. */
    static final long OVERLOAD_LATENCY_MILLIS = 1600;

    /** Added to that limit, so that a rate can grow from zero. */
    static final long MIN_OPEN_INSTRUCTION_COUNT = 3;

    /** Under overload, instructions are collected for this long, because a request costs as much CPU time as ten of them. */
    static final long OVERLOAD_FLUSH_MILLIS = 250;

    static final long PROMISED_LATENCY_MILLIS = 3000;

    private FlowParameters() {}
}
