package org.nauset.simulator.adversary;

import java.util.List;
import org.nauset.consensus.message.StagedUnit;
import org.nauset.consensus.message.StagingDemand;
import org.nauset.consensus.message.UnitMessage;
import org.nauset.consensus.message.VerifiedMessage;

/** Switches staging on and lets it expire, again and again. Each demand is as short as possible, and reaches one honest validator. */
final class DemandStagingBehavior implements ByzantineBehavior {
    /** From the end of one demand to the next. A negative gap makes that arrive just before the end. */
    private static final List<Integer> GAP_ROUNDS = List.of(-4, 40, -2, 1);

    private final AdversaryContext context;
    private final List<Integer> honestPeers;
    private long nextRound;
    private int demandCount;

    DemandStagingBehavior(AdversaryContext context) {
        this.context = context;
        honestPeers = context.listHonestPeers();
    }

    @Override
    public void observeMessage(int peer, VerifiedMessage message) {
        if (message.getMessage() instanceof StagingDemand(long endRound)) {
            nextRound = Math.max(nextRound, endRound + GAP_ROUNDS.get(demandCount % GAP_ROUNDS.size()));
        }
        long round = switch (message.getMessage()) {
            case UnitMessage unit -> unit.unit().getHeader().round();
            case StagedUnit unit -> unit.header().getHeader().round();
            default -> -1;
        };
        if (round >= nextRound
                && !context.isColluder(peer)
                && context.cluster().getCommittee().getRules().hasStagedPayloads()) {
            long endRound = round + GAP_ROUNDS.size() + 1;
            nextRound = endRound;
            context.countLie("staging_demands");
            context.ports()
                    .network()
                    .send(honestPeers.get(demandCount++ % honestPeers.size()), new StagingDemand(endRound));
        }
    }
}
