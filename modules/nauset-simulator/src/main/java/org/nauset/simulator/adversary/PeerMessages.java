package org.nauset.simulator.adversary;

import java.util.List;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;
import org.nauset.consensus.message.PayloadVotes;
import org.nauset.consensus.message.PeerMessage;
import org.nauset.consensus.message.StagedPayload;
import org.nauset.consensus.message.StagedUnit;
import org.nauset.consensus.message.UnitMessage;
import org.nauset.protocol.unit.SignedHeader;

/** Reads and rewrites the messages of every protocol version alike. */
public final class PeerMessages {
    private PeerMessages() {}

    /** Returns null unless message delivers a unit, with or without its payload. */
    public static @Nullable SignedHeader findUnitHeader(PeerMessage message) {
        return switch (message) {
            case UnitMessage unit -> unit.unit().signedHeader();
            case StagedUnit unit -> unit.header();
            default -> null;
        };
    }

    /** The creator of the unit or staged payload in message, or -1. */
    public static int findCreator(PeerMessage message) {
        SignedHeader header = findUnitHeader(message);
        return header != null
                ? header.getHeader().creator()
                : message instanceof StagedPayload staged ? staged.creator() : -1;
    }

    /** Sends each vote with the flags that flagRewriter returns, unless those are neither HELD nor CONFIRMED. */
    static void sendVotes(
            int peer, PayloadVotes votes, MessageSender sender, ToIntFunction<PayloadVotes.Vote> flagRewriter) {
        List<PayloadVotes.Vote> rewritten = votes.votes().stream()
                .map(vote -> new PayloadVotes.Vote(
                        vote.key(), flagRewriter.applyAsInt(vote) | (vote.flags() & PayloadVotes.UNIT)))
                .filter(vote -> vote.hasFlag(PayloadVotes.HELD | PayloadVotes.CONFIRMED))
                .toList();
        if (!rewritten.isEmpty()) {
            sender.sendMessage(peer, new PayloadVotes(rewritten));
        }
    }
}
