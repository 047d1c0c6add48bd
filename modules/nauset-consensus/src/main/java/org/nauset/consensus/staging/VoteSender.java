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
    /** A flush costs a write per peer, so this delay per validator bounds the CPU time of votes at any cluster size. */
    private static final double DELAY_MILLIS_PER_VALIDATOR = 0.6;

    private final CoreContext context;
    private final long delayMillis;
    private final List<PayloadVotes.Vote> unsentVotes = new ArrayList<>();

    public VoteSender(CoreContext context) {
        this.context = context;
        delayMillis = Math.round(DELAY_MILLIS_PER_VALIDATOR * context.getValidatorCount());
    }

    public void addVote(PayloadKey key, int flags) {
        unsentVotes.add(new PayloadVotes.Vote(key, flags));
        context.outbox().requestFlush(delayMillis);
    }

    /** Call when packets go to every peer anyway. */
    public void broadcastVotes() {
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
