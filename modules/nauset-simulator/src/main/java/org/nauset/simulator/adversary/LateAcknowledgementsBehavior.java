package org.nauset.simulator.adversary;

import java.util.ArrayList;
import java.util.List;
import java.util.function.DoubleSupplier;
import org.nauset.consensus.message.Acknowledgement;
import org.nauset.consensus.message.PayloadVotes;
import org.nauset.consensus.message.PeerMessage;
import org.nauset.simulator.scenario.Fault;

/** Holds acknowledgements and votes back. All liars release theirs together every delay_ms, so that many units become linkable at once. */
final class LateAcknowledgementsBehavior implements ByzantineBehavior {
    private static final long POLL_INTERVAL_MILLIS = 10;

    private final AdversaryContext context;
    private final Fault fault;
    private final DoubleSupplier faultTimeSeconds;
    private final List<Runnable> heldSends = new ArrayList<>();
    private long releaseCount;

    LateAcknowledgementsBehavior(AdversaryContext context, Fault fault, DoubleSupplier faultTimeSeconds) {
        this.context = context;
        this.fault = fault;
        this.faultTimeSeconds = faultTimeSeconds;
    }

    @Override
    public void sendMessage(int peer, PeerMessage message, MessageSender sender) {
        if ((message instanceof Acknowledgement || message instanceof PayloadVotes) && !context.isColluder(peer)) {
            context.countLie("late_acknowledgements");
            heldSends.add(() -> sender.sendMessage(peer, message));
        } else {
            sender.sendMessage(peer, message);
        }
    }

    @Override
    public long runStep() {
        long dueCount =
                (long) (1000 * (faultTimeSeconds.getAsDouble() - fault.atSeconds()) / Math.max(1, fault.delayMs()));
        if (dueCount > releaseCount) {
            releaseCount = dueCount;
            heldSends.forEach(Runnable::run);
            heldSends.clear();
        }
        return context.getNowMillis() + POLL_INTERVAL_MILLIS;
    }
}
