package org.nauset.validator.runtime;

import org.nauset.consensus.crypto.ValidatorKeys;
import org.nauset.consensus.message.VerifiedMessage;
import org.nauset.consensus.port.CoreDecorator;
import org.nauset.consensus.port.CorePorts;
import org.nauset.validator.monitoring.LatencyHistograms;

/** Gives each epoch's core a {@link StageTimer}, below the decorations of another decorator. */
record TimedCoreDecorator(CoreDecorator decorator, int committeeIndex, LatencyHistograms histograms)
        implements CoreDecorator {
    @Override
    public ValidatorKeys decorateKeys(ValidatorKeys keys) {
        return decorator.decorateKeys(keys);
    }

    @Override
    public CorePorts decoratePorts(CorePorts ports) {
        StageTimer stageTimer = new StageTimer(ports.network(), ports.clock(), committeeIndex, histograms);
        return decorator.decoratePorts(new CorePorts(
                ports.clock(),
                ports.tasks(),
                stageTimer,
                ports.store(),
                ports.envelopes(),
                block -> {
                    ports.blockListener().handleCertifiedBlock(block);
                    stageTimer.handleCertifiedBlock(block);
                },
                ports.parentOverride()));
    }

    @Override
    public VerifiedMessage rewriteMessage(VerifiedMessage message) {
        return decorator.rewriteMessage(message);
    }

    @Override
    public void observeMessage(int peerIndex, VerifiedMessage message) {
        decorator.observeMessage(peerIndex, message);
    }
}
