package org.nauset.consensus.staging;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import org.nauset.consensus.context.CoreContext;
import org.nauset.consensus.message.PayloadKey;
import org.nauset.consensus.message.PayloadVotes;

/** Collects the own votes for the next packets to every peer. */
public final class VoteSender {
    /** Just above the default round interval, so votes cost no packets of their own while rounds have their usual pace. */
    private static final long USUAL_INTERVAL_MILLIS = 56;

    /** A flush costs a write per peer, so the interval is shorter in a small cluster, and longer in a large one. */
    private static final double MIN_INTERVAL_MILLIS_PER_VALIDATOR = 0.6;

    private static final double MAX_INTERVAL_MILLIS_PER_VALIDATOR = 3;

    private final CoreContext context;
    private final long intervalMillis;
    private final List<PayloadVotes.Vote> unsentVotes = new ArrayList<>();
    private long flushMillis;

    public VoteSender(CoreContext context) {
        this.context = context;
        int validatorCount = context.getValidatorCount();
        intervalMillis = Math.round(Math.clamp(
                (double) USUAL_INTERVAL_MILLIS,
                MIN_INTERVAL_MILLIS_PER_VALIDATOR * validatorCount,
                MAX_INTERVAL_MILLIS_PER_VALIDATOR * validatorCount));
        flushMillis = context.getNowMillis();
    }

    public void addVote(PayloadKey key, int flags) {
        unsentVotes.add(new PayloadVotes.Vote(key, flags));
        context.outbox().requestFlush(Math.max(0, flushMillis + intervalMillis - context.getNowMillis()));
    }

    /** Call when packets go to every peer anyway. */
    public void broadcastVotes() {
        flushMillis = context.getNowMillis();
        unsentVotes.sort(Comparator.comparingLong(vote -> vote.key().round()));
        encodeVotes(unsentVotes, context.ports().network()::broadcast);
        unsentVotes.clear();
    }

    public void sendVotes(int peer, List<PayloadVotes.Vote> votes) {
        encodeVotes(votes, message -> context.ports().network().send(peer, message));
    }

    private static void encodeVotes(List<PayloadVotes.Vote> votes, Consumer<PayloadVotes> sender) {
        Lists.partition(votes, PayloadVotes.MAX_VOTE_COUNT)
                .forEach(part -> sender.accept(new PayloadVotes(List.copyOf(part))));
    }
}
