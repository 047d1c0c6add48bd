package org.nauset.simulator.adversary;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.DoubleSupplier;
import org.nauset.protocol.envelope.Envelope;
import org.nauset.simulator.scenario.Fault;

/**
 * Includes every envelope, but late. The delay grows slowly, so that a timeout that follows the latency grows with it.
 * The colluders stop at different delays from half of delay_ms to all of it, so that some stay just under any timeout
 * in that range.
 */
final class SlowServiceBehavior implements ByzantineBehavior {
    private static final double GROWTH_SECONDS = 10;
    /** The last envelopes are included this long before the fault ends. */
    private static final double FLUSH_SECONDS = 0.5;

    private static final int MAX_DELAYED_COUNT = 65_536;

    private record DelayedEnvelope(double dueSeconds, Envelope envelope) {}

    private final AdversaryContext context;
    private final Fault fault;
    private final DoubleSupplier faultTimeSeconds;
    private final double maxDelaySeconds;
    private final Deque<DelayedEnvelope> delayedEnvelopes = new ArrayDeque<>();

    SlowServiceBehavior(AdversaryContext context, Fault fault, DoubleSupplier faultTimeSeconds) {
        this.context = context;
        this.fault = fault;
        this.faultTimeSeconds = faultTimeSeconds;
        int rank = fault.validators().indexOf(context.ownIndex());
        maxDelaySeconds =
                fault.delayMs() / 1000.0 * (1 - 0.5 * rank / fault.validators().size());
    }

    @Override
    public List<Envelope> rewriteEnvelopes(List<Envelope> envelopes) {
        double nowSeconds = faultTimeSeconds.getAsDouble();
        double delaySeconds = maxDelaySeconds * Math.min(1, (nowSeconds - fault.atSeconds()) / GROWTH_SECONDS);
        double dueSeconds = Math.min(nowSeconds + delaySeconds, fault.untilSeconds() - FLUSH_SECONDS);
        envelopes.stream()
                .limit(MAX_DELAYED_COUNT - delayedEnvelopes.size())
                .forEach(envelope -> delayedEnvelopes.add(new DelayedEnvelope(dueSeconds, envelope)));
        List<Envelope> content = context.fillUnit(delayedEnvelopes.stream()
                .takeWhile(delayed -> delayed.dueSeconds() <= nowSeconds)
                .map(DelayedEnvelope::envelope));
        content.forEach(_ -> delayedEnvelopes.remove());
        return content;
    }
}
