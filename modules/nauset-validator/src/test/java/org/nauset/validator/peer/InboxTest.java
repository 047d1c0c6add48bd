package org.nauset.validator.peer;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.nauset.consensus.crypto.ClusterContext;
import org.nauset.consensus.crypto.NativeSignatureSchemes;
import org.nauset.consensus.message.BlockReply;
import org.nauset.consensus.message.LagNotice;
import org.nauset.consensus.message.MessageVerifier;
import org.nauset.consensus.message.PeerMessage;
import org.nauset.consensus.message.PeerStatus;
import org.nauset.consensus.message.VerifiedMessage;
import org.nauset.protocol.genesis.DealtCluster;

class InboxTest implements PeerInputHandler {
    private final List<PeerMessage> messages = new ArrayList<>();

    @Test
    void lagNoticesTakeNoTurnFromBlockReplies() {
        MessageVerifier verifier = new MessageVerifier(new ClusterContext(
                DealtCluster.dealLocalCluster(4, 1, new Random(1)).genesis(), new NativeSignatureSchemes()));
        PeerMessage notice = new LagNotice(new PeerStatus(100, 100, 1, 0, new BitSet()));
        PeerMessage reply = new BlockReply(1, List.of());
        Inbox inbox = new Inbox();
        for (int peerIndex = 0; peerIndex < 63; peerIndex++) {
            Inbox.LinkQueue queue = inbox.createQueue(peerIndex, () -> {});
            List.of(notice, notice, reply)
                    .forEach(message -> queue.addMessage(verifier.verifyFrame(message.encode()), 50));
        }

        inbox.pollInputs(this, 1);

        assertThat(messages).hasSize(2 * 63 + 1).last().isEqualTo(reply);
    }

    @Override
    public void handlePeerConnected(int peerIndex) {}

    @Override
    public void handleMessage(int peerIndex, VerifiedMessage message) {
        messages.add(message.getMessage());
    }
}
