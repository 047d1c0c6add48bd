package org.nauset.client.internal.routing;

/** The gateway's parameters for credit and refusal. docs/flow-control.md has the rules, and journal/credit.md the measurements. */
public final class FlowParameters {
    /** An instruction that has waited this long for admission is overdue. Validators need the rest of the promised latency. */
    public static final long ADMISSION_MILLIS = 1000;

    /** The same under overload, in which validators need longer. */
    public static final long OVERLOAD_ADMISSION_MILLIS = 600;

    /** Without an overload, an instruction waits this long for admission, which outlasts a restart of the cluster. */
    public static final long MAX_ADMISSION_MILLIS = 30_000;

    /** A grant that takes longer shows that timely instructions of other gateways wait, so overdue ones must not use it. */
    static final long PROMPT_GRANT_MILLIS = 500;

    /** While a signature takes this long, as with a hardware module, no instruction is admitted. A key in memory is far quicker. */
    static final long SIGNING_MILLIS = 50;

    /** A validator forgets an unused grant after this time. A statement or an open request of that age says little. */
    static final long CREDIT_VALIDITY_MILLIS = 1000;

    /** A validator with room answers within about a round, so the number of asked links doubles at this interval. */
    static final long HEDGE_MILLIS = 100;

    /** Under overload every request waits, and each surplus grant costs a validator three packets. */
    static final long OVERLOAD_HEDGE_MILLIS = 200;

    /** Under overload, the primary and one other link are asked, which finds the validators that have room. */
    static final long OVERLOAD_REQUEST_COUNT = 2;

    /** One more link is asked per this much waiting cost, which is enough to share a signature in a unit. */
    static final long COST_PER_REQUEST = 16 << 10;

    /** A request also covers what will arrive in this time, so that one grant empties the queue. */
    static final long LOOKAHEAD_MILLIS = 1000;

    /** The same for a gateway whose instructions are too rare to predict: about five payments. */
    static final long MIN_REQUEST_COST = 2 << 10;

    /** A gateway at this multiple of its usual rate suspects an overload, and not a faulty link, when it lacks credit. */
    static final long SURGE_FACTOR = 2;

    /** A surge exceeds that by about ten payments per second, which chance does not explain. */
    static final long MIN_SURGE_COST = 4 << 10;

    /** By this wait, all links have been asked for credit and have answered. */
    static final long CLAIM_WAIT_MILLIS = 700;

    /** The same for a gateway that has not yet connected its warm links, because its first few may all be liars. */
    static final long START_CLAIM_WAIT_MILLIS = 2500;

    /** A validator's statement on overload counts for this long, which spans a slow gateway's requests. */
    static final long CLAIM_VALIDITY_MILLIS = 3000;

    /** An overload ends this long after it was last confirmed. Refusals empty the queue for a moment. */
    static final long OVERLOAD_HOLD_MILLIS = 2000;

    /** A failover starts to reduce a backlog within this time, so one that grows for longer is an overload. */
    static final long BACKLOG_GROWTH_MILLIS = 3500;

    /** An ordered gateway stays on a link that takes this multiple of its arrivals, and its backlog within DRAIN_MILLIS. */
    static final double DRAIN_RATE_FACTOR = 1.5;

    /** Half of the time that validators allow for the backlog of a pause. */
    static final long DRAIN_MILLIS = 6000;

    /** Under overload a gateway keeps this much of its receipt rate in flight. */
    static final long OVERLOAD_LATENCY_MILLIS = 2000;

    /** The same if only its backlog shows the overload. The delay may then be in no queue, and a lower limit would only cost throughput. */
    static final long BACKLOG_LATENCY_MILLIS = 2500;

    /** Under overload, a gateway that accepts ahead of credit keeps this much of its send rate waiting for it. */
    static final long OVERLOAD_QUEUE_MILLIS = 500;

    /** The same while an overload is not yet known, in which the send rate still includes the standing credit. */
    static final long ONSET_QUEUE_MILLIS = 125;

    /** A gateway knows an overload within this time of a shortage of credit. A longer one is a pause, whose backlog it accepts. */
    public static final long MAX_ONSET_MILLIS = 3000;

    /** Added to those limits, so that a rate can grow from zero. */
    static final int MIN_IN_FLIGHT_COUNT = 4;

    /** Under overload, instructions are collected for this long, because a request costs as much CPU time as ten of them. */
    static final long OVERLOAD_FLUSH_MILLIS = 250;

    /** The same in a surge, which may be the onset of an overload. */
    static final long SURGE_FLUSH_MILLIS = 100;

    static final long PROMISED_LATENCY_MILLIS = 3000;

    private FlowParameters() {}
}
