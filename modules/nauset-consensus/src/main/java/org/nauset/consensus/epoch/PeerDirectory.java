package org.nauset.consensus.epoch;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import org.nauset.consensus.port.MemberNetwork;
import org.nauset.consensus.port.PeerSet;
import org.nauset.protocol.control.ChangeState;
import org.nauset.protocol.control.Epoch;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.epoch.EpochChain;
import org.nauset.protocol.genesis.Committee;
import org.nauset.protocol.genesis.Member;

/** Decides which members may be connected, and how much of the chain each may read. Indexes are member indexes. */
final class PeerDirectory {
    private final MemberNetwork network;

    /** The forkers of the current epoch, with the frames that tell them so. */
    private final Map<Integer, Bytes> refusalFrames = new TreeMap<>();

    /** For every peer, the highest block that it may download. */
    private final NavigableMap<Integer, Long> lastHeights = new TreeMap<>();

    private List<Committee> committees = List.of();

    /** A muted validator has to follow blocks and receive shares, or no change could reinstate it. */
    private boolean isMutingSuspended;

    PeerDirectory(MemberNetwork network) {
        this.network = network;
    }

    /** @param change the certified state of currentEpoch, which may be behind the newest of epochs */
    void updatePeers(EpochChain epochs, int currentEpoch, ChangeState change) {
        int newestEpoch = epochs.getNewest().getNumber();
        Committee proposed = change.start() == null || currentEpoch < newestEpoch
                ? null
                : change.getStart().proposal().committee();
        List<Committee> newCommittees = new ArrayList<>();
        NavigableMap<Integer, PeerSet.Peer> peers = new TreeMap<>();
        lastHeights.clear();
        long lastHeight = Long.MAX_VALUE;
        for (int number = newestEpoch; number >= Math.clamp(newestEpoch - 1, 0, currentEpoch); number--) {
            Epoch epoch = epochs.getEpoch(number);
            newCommittees.add(epoch.committee());
            for (Member member : epoch.committee().members()) {
                peers.putIfAbsent(member.memberIndex(), createPeer(List.of(member)));
                lastHeights.putIfAbsent(member.memberIndex(), lastHeight);
            }
            lastHeight = epoch.startHeight();
        }
        if (proposed != null) {
            for (Member member : proposed.members()) {
                Member current = newCommittees.getFirst().findMember(member.memberIndex());
                peers.put(
                        member.memberIndex(), createPeer(current == null ? List.of(member) : List.of(member, current)));
                lastHeights.put(member.memberIndex(), Long.MAX_VALUE);
            }
            newCommittees.addFirst(proposed);
        }
        if (!newCommittees.equals(committees)) {
            committees = List.copyOf(newCommittees);
            network.setPeers(new PeerSet(committees, List.copyOf(peers.values())));
        }
        setMutingSuspended(currentEpoch < newestEpoch
                || (proposed != null && !change.getStart().proposal().keepsShares()));
    }

    /** In ascending order, the own index included. */
    NavigableSet<Integer> getMemberIndexes() {
        return lastHeights.navigableKeySet();
    }

    /** Long.MAX_VALUE for a current or proposed member, and the last block of its last epoch for a removed one. */
    long getLastReadableHeight(int memberIndex) {
        return lastHeights.getOrDefault(memberIndex, 0L);
    }

    /** Also true for a member that no change has added or proposed. */
    boolean isRemoved(int memberIndex) {
        return getLastReadableHeight(memberIndex) < Long.MAX_VALUE;
    }

    boolean isForker(int memberIndex) {
        return refusalFrames.containsKey(memberIndex);
    }

    boolean isMuted(int memberIndex) {
        return !isMutingSuspended && isForker(memberIndex);
    }

    void addForker(int memberIndex, Bytes refusalFrame) {
        refusalFrames.put(memberIndex, refusalFrame);
        if (!isMutingSuspended) {
            network.mutePeer(memberIndex, refusalFrame);
        }
    }

    /** A fork proof mutes only within its epoch. */
    void clearForkers() {
        setMutingSuspended(true);
        refusalFrames.clear();
    }

    private void setMutingSuspended(boolean isSuspended) {
        if (isSuspended && !isMutingSuspended) {
            refusalFrames.keySet().forEach(network::unmutePeer);
        } else if (!isSuspended && isMutingSuspended) {
            refusalFrames.forEach(network::mutePeer);
        }
        isMutingSuspended = isSuspended;
    }

    private static PeerSet.Peer createPeer(List<Member> versions) {
        return new PeerSet.Peer(
                versions.getFirst().memberIndex(),
                versions.stream().map(Member::validatorPublicKey).distinct().toList(),
                versions.stream().map(Member::peerAddress).distinct().toList());
    }
}
