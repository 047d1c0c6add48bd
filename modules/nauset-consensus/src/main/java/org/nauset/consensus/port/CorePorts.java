package org.nauset.consensus.port;

/** Everything outside the core. */
public record CorePorts(
        Clock clock,
        TaskRunner tasks,
        PeerNetwork network,
        ValidatorStore store,
        EnvelopeQueue envelopes,
        BlockListener blockListener,
        ParentOverride parentOverride,
        CoreTracer tracer) {
    public CorePorts(
            Clock clock,
            TaskRunner tasks,
            PeerNetwork network,
            ValidatorStore store,
            EnvelopeQueue envelopes,
            BlockListener blockListener,
            ParentOverride parentOverride) {
        this(clock, tasks, network, store, envelopes, blockListener, parentOverride, CoreTracer.NONE);
    }

    public CorePorts withNetwork(PeerNetwork newNetwork) {
        return new CorePorts(clock, tasks, newNetwork, store, envelopes, blockListener, parentOverride, tracer);
    }
}
