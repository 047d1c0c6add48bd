package org.nauset.simulator.adversary;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.nauset.consensus.message.PeerMessage;
import org.nauset.consensus.message.UnitMessage;
import org.nauset.consensus.message.VerifiedMessage;
import org.nauset.consensus.ordering.OrderingHistory;
import org.nauset.protocol.block.CertifiedBlock;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.unit.SignedHeader;
import org.nauset.protocol.unit.Unit;
import org.nauset.protocol.unit.UnitHeader;
import org.nauset.protocol.unit.UnitReference;

/**
 * Keeps the vote on colluders' units open until the coin ends it, without a fork. A late unit reaches honest peers one
 * round after the colluders, who recognize it by its odd timestamp. By distance from a late candidate:
 *
 * <ol>
 *   <li>Only colluders support it.
 *   <li>Honest units link the supporter, so it is not rejected. The dissenter links none.
 *   <li>Honest units link the dissenter and vote no. Late units link none and vote yes.
 *   <li>Honest units vote no, which is not the next common vote. The supporter links late units and votes yes.
 *   <li>Honest units link the supporter and vote yes, which is not the next common vote either.
 * </ol>
 */
final class SplitVotesBehavior implements ByzantineBehavior {
    /** How long a colluder waits for the parents that its role needs. */
    private static final long PARENT_TIMEOUT_MILLIS = 100;
    /** How long it waits for a quorum without late units, which keeps it from running ahead of the honest validators. */
    private static final long QUORUM_TIMEOUT_MILLIS = 600;
    /** A late unit is released once this share of the honest validators can no longer support it. */
    private static final int RELEASE_PERCENT = 60;
    /** A candidate and its voters at distances 1 to 4. */
    private static final int BURST_ROUNDS = 5;
    /** Long enough for the ranking to show the cost of the previous burst. */
    private static final int BURST_INTERVAL_ROUNDS = 30;
    /** The supporter's index in the list of colluders. */
    private static final int SUPPORTER_RANK = 1;

    private static final int RETAINED_ROUNDS = 8;

    /** The first three colluders take the first three roles, and the others are candidates. */
    private enum Role {
        /** Every unit is late. */
        LATE_VOTER,
        /** Links late units, and relays them ahead of its own. */
        SUPPORTER,
        /** Links neither late units nor their supporters. */
        DISSENTER,
        /** Is late during an attack, and otherwise timely, to enter the first tier. */
        CANDIDATE
    }

    private record HeldUnit(int peer, long releaseRound, PeerMessage message, MessageSender sender) {}

    private final AdversaryContext context;
    private final List<Integer> colluders;
    private final Role role;
    private final OrderingHistory history;
    private final NavigableMap<UnitReference, PeerMessage> lateUnits = new TreeMap<>();
    private final List<HeldUnit> heldUnits = new ArrayList<>();
    private boolean hasColluderInFirstTier = true;
    private boolean isLate;
    private long sentRound;
    private final long[] peerRounds;
    private long parentRound;
    private long quorumMillis;

    SplitVotesBehavior(AdversaryContext context, List<Integer> colluders) {
        this.context = context;
        this.colluders = colluders;
        peerRounds = new long[context.cluster().getValidatorCount()];
        role = switch (colluders.indexOf(context.ownIndex())) {
            case 0 -> Role.LATE_VOTER;
            case SUPPORTER_RANK -> Role.SUPPORTER;
            case 2 -> Role.DISSENTER;
            default -> Role.CANDIDATE;
        };
        history = new OrderingHistory(context.cluster().getEpoch());
    }

    /** Repeats the ranking. After a restart or a snapshot it lacks blocks, and keeps its last result. */
    @Override
    public void observeBlock(CertifiedBlock block) {
        if (block.getHeight() == history.getHeight() + 1) {
            history.appendBatch(block.batch());
            history.pruneBelow(history.computeFloor(history.getHeight()));
            List<Digest> priorities = IntStream.range(0, context.cluster().getValidatorCount())
                    .mapToObj(unusedCreator -> context.createRandomDigest())
                    .toList();
            hasColluderInFirstTier = colluders.stream().anyMatch(history.selectFirstTier(priorities)::get);
        }
    }

    @Override
    public void observeMessage(int peer, VerifiedMessage message) {
        SignedHeader header = PeerMessages.findUnitHeader(message.getMessage());
        if (header != null
                && peer == header.getHeader().creator()
                && header.getHeader().round() <= sentRound + RETAINED_ROUNDS) {
            recordIfLate(header, message.getMessage());
            peerRounds[peer] = Math.max(peerRounds[peer], header.getHeader().round());
            releaseUnits();
        }
    }

    @Override
    public List<SignedHeader> selectParents(List<SignedHeader> admitted, List<SignedHeader> selected) {
        long round = admitted.getFirst().getHeader().round();
        if (round > parentRound) {
            parentRound = round;
            quorumMillis = context.getNowMillis();
        }
        isLate = role == Role.LATE_VOTER || (role == Role.CANDIDATE && isAttackRound(round + 1));
        Predicate<UnitHeader> isUseful = createParentFilter(round);
        int quorumSize = context.cluster().getCommittee().getQuorumSize();
        long usefulCount =
                admitted.stream().map(SignedHeader::getHeader).filter(isUseful).count();
        long timelyCount =
                admitted.stream().filter(unit -> !isLateUnit(unit.getHeader())).count();
        long waitedMillis = context.getNowMillis() - quorumMillis;
        if ((timelyCount < quorumSize && waitedMillis < QUORUM_TIMEOUT_MILLIS)
                || (usefulCount < quorumSize && waitedMillis < PARENT_TIMEOUT_MILLIS)) {
            return List.of();
        }
        return admitted.stream()
                .sorted(Comparator.comparing((SignedHeader unit) -> !isUseful.test(unit.getHeader()))
                        .thenComparing(unit -> isLateUnit(unit.getHeader())))
                .limit(Math.max(quorumSize, usefulCount))
                .toList();
    }

    @Override
    public long rewriteWallMillis(long wallMillis) {
        return isLate ? wallMillis | 1 : wallMillis & ~1L;
    }

    @Override
    public void sendMessage(int peer, PeerMessage message, MessageSender sender) {
        Unit unit = context.findOwnUnit(message);
        if (unit != null && unit.getHeader().round() > sentRound) {
            sentRound = unit.getHeader().round();
            releaseUnits();
            lateUnits.keySet().removeIf(reference -> reference.round() < sentRound - RETAINED_ROUNDS);
            recordIfLate(unit.signedHeader(), message);
        }
        if (unit != null && unit.getHeader().round() == sentRound && !context.isColluder(peer)) {
            if (isLateUnit(unit.getHeader())) {
                heldUnits.add(new HeldUnit(peer, sentRound + 1, message, sender));
                return;
            }
            relayLateParents(peer, unit.getHeader(), sender);
            releaseUnits();
        }
        sender.sendMessage(peer, message);
    }

    /** A peer that has created its next unit can no longer support a late one; by then, most distant peers have too. */
    private void releaseUnits() {
        long[] rounds = context.listHonestPeers().stream()
                .mapToLong(peer -> peerRounds[peer])
                .sorted()
                .toArray();
        long commonRound = Math.max(sentRound - 2, rounds[rounds.length - 1 - rounds.length * RELEASE_PERCENT / 100]);
        heldUnits.removeIf(held -> {
            boolean isDue = held.releaseRound() <= Math.max(commonRound, peerRounds[held.peer()]);
            if (isDue) {
                held.sender().sendMessage(held.peer(), held.message());
            }
            return isDue;
        });
    }

    /** Against a ranking each late unit has a cost, so candidates attack in short bursts, and only from the tier. */
    private boolean isAttackRound(long round) {
        return context.cluster().getParameters().priorityTierSize()
                        == context.cluster().getValidatorCount()
                || (hasColluderInFirstTier && round % BURST_INTERVAL_ROUNDS < BURST_ROUNDS);
    }

    private Predicate<UnitHeader> createParentFilter(long round) {
        BitSet lateCreators = new BitSet();
        lateUnits.keySet().stream()
                .filter(reference -> reference.round() == round - 1)
                .forEach(reference -> lateCreators.set(reference.creator()));
        if (isLate) {
            // The observers are the units that link the supporter.
            return parent -> colluders.size() <= SUPPORTER_RANK
                    || parent.strongParentCreators().get(colluders.get(SUPPORTER_RANK));
        }
        return switch (role) {
            case SUPPORTER, LATE_VOTER -> unusedParent -> true;
            case DISSENTER ->
                parent -> !isLateUnit(parent) && !parent.strongParentCreators().intersects(lateCreators);
            case CANDIDATE -> parent -> !isLateUnit(parent);
        };
    }

    private void relayLateParents(int peer, UnitHeader child, MessageSender sender) {
        lateUnits.forEach((reference, unit) -> {
            if (reference.round() == child.round() - 1
                    && child.strongParentCreators().get(reference.creator())) {
                heldUnits.add(new HeldUnit(peer, child.round(), unit, sender));
            }
        });
    }

    /** Keeps one unit per slot, because colluders may also fork. */
    private void recordIfLate(SignedHeader unit, PeerMessage message) {
        UnitReference reference = unit.getReference();
        if (isLateUnit(unit.getHeader())
                && lateUnits.keySet().stream()
                        .noneMatch(known ->
                                known.round() == reference.round() && known.creator() == reference.creator())) {
            lateUnits.put(
                    reference,
                    message instanceof UnitMessage whole ? new UnitMessage(List.of(), whole.unit()) : message);
        }
    }

    private boolean isLateUnit(UnitHeader header) {
        return colluders.contains(header.creator()) && header.timestampMillis() % 2 == 1;
    }
}
