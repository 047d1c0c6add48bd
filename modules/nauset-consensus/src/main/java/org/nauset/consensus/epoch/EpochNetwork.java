package org.nauset.consensus.epoch;

import java.util.Arrays;
import java.util.BitSet;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.nauset.consensus.message.EpochFrame;
import org.nauset.consensus.message.ForkProofMessage;
import org.nauset.consensus.message.PeerMessage;
import org.nauset.consensus.message.PeerVersion;
import org.nauset.consensus.port.MemberNetwork;
import org.nauset.consensus.port.PeerNetwork;
import org.nauset.protocol.encoding.Bytes;

/** Translates a core's peer indexes to member indexes, and marks its frames with its epoch. */
public final class EpochNetwork implements PeerNetwork {
    private final MemberNetwork network;
    private final int epoch;
    private final int[] memberIndexes;
    private final BitSet broadcastRecipients = new BitSet();
    private final BiConsumer<Integer, Bytes> mutingHandler;

    /**
     * @param memberIndexes by peer index
     * @param mutingHandler receives the arguments of {@link MemberNetwork#mutePeer}
     */
    public EpochNetwork(
            MemberNetwork network,
            int epoch,
            IntStream memberIndexes,
            int ownMemberIndex,
            BiConsumer<Integer, Bytes> mutingHandler) {
        this.network = network;
        this.epoch = epoch;
        this.memberIndexes = memberIndexes.toArray();
        this.mutingHandler = mutingHandler;
        Arrays.stream(this.memberIndexes).forEach(broadcastRecipients::set);
        broadcastRecipients.clear(ownMemberIndex);
    }

    @Override
    public void sendEncoded(int peerIndex, PeerMessage message, Bytes encoded) {
        network.sendEncoded(memberIndexes[peerIndex], message, createFrame(message, encoded));
    }

    @Override
    public void broadcast(PeerMessage message) {
        network.multicast(broadcastRecipients, message, createFrame(message, message.encode()));
    }

    @Override
    public void multicast(BitSet peerIndexes, PeerMessage message) {
        BitSet recipients = new BitSet();
        peerIndexes.stream().forEach(peerIndex -> recipients.set(memberIndexes[peerIndex]));
        network.multicast(recipients, message, createFrame(message, message.encode()));
    }

    @Override
    public PeerVersion getPeerVersion(int peerIndex) {
        return network.getPeerVersion(memberIndexes[peerIndex]);
    }

    @Override
    public long getSendCapacityBytes(int peerIndex) {
        return network.getSendCapacityBytes(memberIndexes[peerIndex]);
    }

    @Override
    public void pauseReading(int peerIndex, long pauseMillis) {
        network.pauseReading(memberIndexes[peerIndex], pauseMillis);
    }

    @Override
    public long getReceivedBulkBytes(int peerIndex) {
        return network.getReceivedBulkBytes(memberIndexes[peerIndex]);
    }

    @Override
    public void mutePeer(int peerIndex, ForkProofMessage proof) {
        mutingHandler.accept(memberIndexes[peerIndex], createFrame(proof, proof.encode()));
    }

    /** A bulk message needs no epoch, and adding one would copy megabytes. */
    private Bytes createFrame(PeerMessage message, Bytes encoded) {
        return message.getType().isBulk() ? encoded : new EpochFrame(epoch, encoded).encode();
    }
}
