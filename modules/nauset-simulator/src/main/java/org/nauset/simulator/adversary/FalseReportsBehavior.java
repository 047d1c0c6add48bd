package org.nauset.simulator.adversary;

import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import org.nauset.consensus.message.PayloadVotes;
import org.nauset.consensus.message.PeerMessage;
import org.nauset.consensus.message.PeerStatus;
import org.nauset.consensus.message.SheddingNotice;
import org.nauset.consensus.message.WithholdingReport;
import org.nauset.protocol.encoding.ByteReader;
import org.nauset.protocol.unit.Unit;

/**
 * Accuses every honest creator of withholding its units and payloads, and claims to be the slowest validator that sheds load. It also
 * suspends and resumes its rounds with each own unit, which makes the peers repeat what it may have missed.
 */
final class FalseReportsBehavior implements ByzantineBehavior {
    private final AdversaryContext context;
    private final BitSet honestCreators = new BitSet();
    private final Map<Integer, PeerStatus> statusesByPeer = new HashMap<>();

    FalseReportsBehavior(AdversaryContext context) {
        this.context = context;
        context.listHonestPeers().forEach(honestCreators::set);
    }

    @Override
    public void sendMessage(int peer, PeerMessage message, MessageSender sender) {
        if (context.isColluder(peer)) {
            sender.sendMessage(peer, message);
            return;
        }
        switch (message) {
            case WithholdingReport _, SheddingNotice _ -> {}
            case PayloadVotes votes ->
                PeerMessages.sendVotes(
                        peer,
                        votes,
                        sender,
                        vote -> vote.flags() | (honestCreators.get(vote.key().creator()) ? PayloadVotes.WITHHELD : 0));
            case PeerStatus status -> {
                statusesByPeer.put(peer, status);
                sender.sendMessage(peer, status);
            }
            default -> sender.sendMessage(peer, message);
        }
        Unit unit = context.findOwnUnit(message);
        if (unit != null) {
            sendReports(peer, sender);
        }
    }

    private void sendReports(int peer, MessageSender sender) {
        context.countLie("false_reports");
        sender.sendMessage(peer, new WithholdingReport(honestCreators));
        sender.sendMessage(peer, new SheddingNotice(ByteReader.MAX_COUNTER));
        PeerStatus status = statusesByPeer.get(peer);
        if (status != null) {
            sender.sendMessage(
                    peer,
                    new PeerStatus(
                            status.certifiedHeight(),
                            status.snapshotHeight(),
                            status.firstRetainedHeight(),
                            PeerStatus.SUSPENDED_ROUND,
                            status.knownForkers()));
            sender.sendMessage(peer, status);
        }
    }
}
