package org.nauset.simulator.adversary;

import java.util.function.DoubleSupplier;
import org.nauset.consensus.message.StagingDemand;
import org.nauset.consensus.port.CoreSettings;
import org.nauset.protocol.block.CertifiedBlock;
import org.nauset.protocol.genesis.Committee;
import org.nauset.simulator.scenario.Fault;

/**
 * Keeps every honest validator unsure whether its peers enforce staging. Demands of delay_ms overlap for four seconds, and for the next four
 * each one expires just before the next.
 */
final class ShortDemandsBehavior implements ByzantineBehavior {
    private static final int PHASE_SECONDS = 4;
    private static final int GAP_MILLIS = 10;

    /** From the certified height to the newest round. */
    private static final int ORDERING_ROUNDS = 4;

    private final AdversaryContext context;
    private final Fault fault;
    private final DoubleSupplier faultTimeSeconds;
    private long certifiedHeight;
    private long dueMillis = Long.MIN_VALUE;

    ShortDemandsBehavior(AdversaryContext context, Fault fault, DoubleSupplier faultTimeSeconds) {
        this.context = context;
        this.fault = fault;
        this.faultTimeSeconds = faultTimeSeconds;
    }

    /** One liar sends them, because the demands of several would close the gaps. */
    @Override
    public void observeBlock(CertifiedBlock block) {
        certifiedHeight = block.checkpoint().header().height();
    }

    @Override
    public long runStep() {
        Committee committee = context.cluster().getCommittee();
        if (!committee.getRules().hasStagedPayloads()
                || committee.findCommitteeIndex(fault.validators().getFirst()) != context.ownIndex()) {
            return Long.MAX_VALUE;
        }
        if (context.getNowMillis() >= dueMillis) {
            boolean overlaps =
                    (faultTimeSeconds.getAsDouble() - fault.atSeconds()) % (2 * PHASE_SECONDS) < PHASE_SECONDS;
            dueMillis = context.getNowMillis() + GAP_MILLIS + (overlaps ? fault.delayMs() / 3 : fault.delayMs());
            context.countLie("short_demands");
            context.ports()
                    .network()
                    .broadcast(new StagingDemand(certifiedHeight
                            + ORDERING_ROUNDS
                            + fault.delayMs() / CoreSettings.DEFAULT_ROUND_INTERVAL_MILLIS));
        }
        return dueMillis;
    }
}
