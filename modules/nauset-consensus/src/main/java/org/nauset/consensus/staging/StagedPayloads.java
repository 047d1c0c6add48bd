package org.nauset.consensus.staging;

import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.nauset.consensus.context.CoreContext;
import org.nauset.consensus.dag.AdmittedUnit;
import org.nauset.consensus.dag.UnitGraph;
import org.nauset.consensus.ledger.Verdict;
import org.nauset.consensus.message.PayloadKey;
import org.nauset.consensus.message.PayloadRequest;
import org.nauset.consensus.message.PayloadVotes;
import org.nauset.consensus.message.PeerMessage;
import org.nauset.consensus.message.StagedPayload;
import org.nauset.consensus.message.StagedUnit;
import org.nauset.consensus.message.UnitMessage;
import org.nauset.consensus.message.VerifiedPayload;
import org.nauset.consensus.message.VerifiedUnit;
import org.nauset.consensus.ordering.OrderingHistory;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.envelope.Envelope;
import org.nauset.protocol.genesis.Committee;
import org.nauset.protocol.unit.SignedHeader;
import org.nauset.protocol.unit.Unit;
import org.nauset.protocol.unit.UnitPayload;

/** The core's entry point for staged payloads: it stores them, votes, fetches the withheld ones, and joins them with their units. */
public final class StagedPayloads {
    /** Payloads are kept up to this many rounds above the highest known one. */
    private static final int MAX_PAYLOAD_ROUNDS_AHEAD = 16;

    /** Higher, so that a slower validator keeps the votes for every payload that a faster one holds. */
    private static final int MAX_VOTE_ROUNDS_AHEAD = 40;

    /** How long the copy of a creator that delivers its payloads may take after a quorum has voted. */
    private static final long COPY_TIMEOUT_MILLIS = 250;

    /** A creator whose copies trail the votes by so many rounds is not expected to deliver. */
    private static final int MAX_DELIVERY_GAP_ROUNDS = 8;

    /** A creator's queries make this validator repeat a vote at most this often. */
    private static final long MIN_ANSWER_INTERVAL_MILLIS = 400;

    /** A creator that sends so many full payloads beyond its window would fill the downlink, and is not read for a while. */
    private static final int MAX_DROPPED_SIZE = 2;

    /** A creator whose payload was in two units, or had an invalid signature, gets no vote for so many rounds. */
    private static final int PENALTY_ROUNDS = 4096;

    /** After a withheld payload, or one with unknown gateways, those of its creator count as expensive for so many rounds. */
    private static final int EXPENSIVE_ROUNDS = 256;

    /** What a confirmation means for an admitted unit. */
    public enum Confirmation {
        NONE,
        /** The unit may be linked. */
        VALID,
        /** It may be linked, and this validator has found all of its signatures valid. */
        CHECKED,
        /** Another unit has used it. */
        USED
    }

    /** What staging needs from the rest of the core. The constructor calls none of these. */
    public interface Callbacks {
        long getClusterHeight();

        /** True while this validator is so far behind that it has missed votes, and gets whole rounds from one peer. */
        boolean isLagging();

        boolean isFaulty(int creator);

        void handleConfirmedPayload(int creator);

        void receiveUnit(int peer, UnitMessage message, VerifiedUnit unit);
    }

    private record RepeatedUse(AdmittedUnit unit, Digest stagedDigest) {}

    private final CoreContext context;
    private final UnitGraph graph;
    private final PayloadPacer pacer;
    private final VoteSender sender;
    private final Callbacks callbacks;
    private final StagingLimits limits;
    private final PayloadSlots slots;
    private final PayloadFetcher fetcher;
    private final PayloadServer server;
    private final StagedUnitDecoder decoder;
    private final ReadPauses readPauses;

    // These are by creator.
    private final long[] deliveredRounds;
    private final long[] missingRounds;
    private final long[] penaltyEndRounds;
    /** The only cause of the penalty, if a further confirmation could still cover that unit. */
    private final @Nullable RepeatedUse[] repeatedUses;

    private final long[] expensiveEndRounds;
    private final double[] droppedSizes;

    /** This validator may have missed the units of payloads up to this round, so they are the only ones that it evicts. */
    private long laggedRound;

    public StagedPayloads(
            CoreContext context,
            UnitGraph graph,
            OrderingHistory history,
            PayloadPacer pacer,
            VoteSender sender,
            Callbacks callbacks) {
        this.context = context;
        this.graph = graph;
        this.pacer = pacer;
        this.sender = sender;
        this.callbacks = callbacks;
        Committee committee = context.cluster().getCommittee();
        limits = new StagingLimits(committee);
        slots = new PayloadSlots(
                committee, graph, history, limits, context.ports().tracer());
        fetcher = new PayloadFetcher(context);
        server = new PayloadServer(context, graph, slots);
        decoder = new StagedUnitDecoder(committee, server);
        readPauses = new ReadPauses(context, graph);
        deliveredRounds = new long[context.getValidatorCount()];
        missingRounds = new long[context.getValidatorCount()];
        penaltyEndRounds = new long[context.getValidatorCount()];
        repeatedUses = new RepeatedUse[context.getValidatorCount()];
        expensiveEndRounds = new long[context.getValidatorCount()];
        droppedSizes = new double[context.getValidatorCount()];
    }

    /** False if nothing has been staged recently. */
    public boolean hasSlots() {
        return !slots.isEmpty();
    }

    public StagingLimits getLimits() {
        return limits;
    }

    /** Call once per round, when the broadcast of payload begins. */
    public PayloadKey addOwnPayload(long round, VerifiedPayload payload, PayloadCost cost) {
        PayloadSlot slot = slots.getSlot(round, context.getOwnIndex());
        slots.storePayload(slot, payload, cost);
        addOwnVote(slot, payload.digest(), PayloadVotes.HELD);
        return slot.createKey(payload.digest());
    }

    public boolean isConfirmed(PayloadKey key) {
        PayloadSlot slot = slots.findSlot(key.round(), key.creator());
        return slot != null && slot.isConfirmed && slot.votes.isSelected(key.digestPrefix());
    }

    /** Makes the peers repeat their votes for an own payload, or request it. */
    public void queryVotes(PayloadKey key) {
        PayloadSlot slot = slots.findSlot(key.round(), key.creator());
        if (slot != null) {
            sender.addVote(key, slot.votes.getFlags(context.getOwnIndex(), key.digestPrefix()) | PayloadVotes.QUERY);
        }
    }

    public void handlePayload(int peer, StagedPayload message, VerifiedPayload payload) {
        PayloadCost cost = PayloadCost.computeForPayload(payload.encoded(), payload.envelopes());
        if (limits.isSmall(cost)) {
            return;
        }
        PayloadKey key = new PayloadKey(message.creator(), message.round(), payload.digest());
        fetcher.removeFetch(key, peer);
        if (isInRange(key.round(), MAX_PAYLOAD_ROUNDS_AHEAD)) {
            PayloadSlot slot = slots.getSlot(key.round(), key.creator());
            if (peer == key.creator()) {
                deliveredRounds[peer] = Math.max(deliveredRounds[peer], key.round());
            }
            if (slots.hasFullWindow(key.creator())) {
                slots.evictPayloads(key.creator(), callbacks.isLagging() ? Long.MAX_VALUE : laggedRound);
            }
            if (slot.votes.isSelected(key.digestPrefix())) {
                storeSelectedPayload(slot, payload, cost);
            } else if (peer == key.creator() && !slot.isReceived && !slot.votes.hasSelection()) {
                offerPayload(slot, payload, cost);
            }
        }
        decoder.removeHeaders(key, (source, header) -> completeUnit(source, header, payload));
    }

    public void handleVote(int peer, PayloadVotes.Vote vote) {
        PayloadKey key = vote.key();
        if (isInRange(key.round(), MAX_VOTE_ROUNDS_AHEAD)) {
            PayloadSlot slot = slots.getSlot(key.round(), key.creator());
            addVote(slot, peer, key.digestPrefix(), vote.flags());
            if (vote.hasFlag(PayloadVotes.QUERY) && peer == key.creator()) {
                answerQuery(slot, key);
            }
        }
    }

    /** The peer may have restarted, or lost the messages of its last connection. */
    public void repeatVotes(int peer) {
        int ownIndex = context.getOwnIndex();
        sender.sendVotes(
                peer,
                slots.streamOpenSlots()
                        .map(slot -> {
                            Digest digestPrefix = slot.votes.getVotedPrefix(ownIndex);
                            return new PayloadVotes.Vote(
                                    slot.createKey(digestPrefix), slot.votes.getFlags(ownIndex, digestPrefix));
                        })
                        .filter(vote -> vote.flags() != 0)
                        .toList());
    }

    public void handleRequest(int peer, PayloadRequest request) {
        server.handleRequest(peer, request.key());
    }

    public void handleUnit(int peer, StagedUnit message) {
        PayloadKey key = message.key();
        PayloadSlot slot = slots.findSlot(key.round(), key.creator());
        AdmittedUnit admitted = graph.findUnit(message.header().getReference());
        if (admitted != null) {
            // The fetcher learns from second copies which creators and relays deliver.
            VerifiedUnit unit = graph.findCachedUnit(admitted);
            if (unit != null) {
                callbacks.receiveUnit(peer, new UnitMessage(message.strongParentDigests(), unit.unit()), unit);
            }
        } else if (slot != null && slot.payload != null && slot.hasPayload(key.digestPrefix())) {
            completeUnit(peer, message, slot.payload);
        } else if (!graph.isSatisfied(message.header().getReference())
                && !(callbacks.isLagging() && message.strongParentDigests().isEmpty())) {
            awaitPayload(peer, message, slot);
        }
    }

    /** Returns the digest under which the payload of unit, which is not small, would have been staged. */
    public static Digest computeStagedDigest(Unit unit) {
        return UnitPayload.readClockMillis(unit) == unit.getHeader().timestampMillis()
                ? unit.getHeader().payloadDigest()
                : UnitPayload.computeDigest(UnitPayload.replaceClockLead(unit.payload(), 0));
    }

    /** True if this validator has confirmed the payload of the unit of header, and has admitted no other unit for that confirmation. */
    public boolean isExpected(SignedHeader header, Digest stagedDigest) {
        return findExpectingSlot(header, stagedDigest) != null;
    }

    /** Gives an unused confirmation to unit, if there is one. */
    public Confirmation claimConfirmation(AdmittedUnit unit, Digest stagedDigest) {
        Predicate<PayloadSlot> isMatch = slot -> slot.isConfirmed && slot.votes.isSelected(stagedDigest);
        PayloadSlot slot = slots.findSlot(unit.getHeader(), isMatch.and(PayloadSlot::isUnused));
        if (slot != null) {
            slots.recordUse(slot, unit);
            fetcher.removeFetch(slot.createKey(stagedDigest), -1);
            return stagedDigest.equals(slot.checkedDigest) ? Confirmation.CHECKED : Confirmation.VALID;
        }
        PayloadSlot expecting = findExpectingSlot(unit.getSignedHeader(), stagedDigest);
        if (expecting != null) {
            expecting.earlyUnit = unit.getReference();
        }
        PayloadSlot holder = slots.findSlot(unit.getHeader(), candidate -> candidate.hasPayload(stagedDigest));
        if (holder != null) {
            slots.recordReceivedUnit(holder, unit.getSignedHeader());
        }
        return slots.findSlot(unit.getHeader(), isMatch) == null ? Confirmation.NONE : Confirmation.USED;
    }

    /** Call if a round has needed a unit whose confirmation was {@link Confirmation#USED}. */
    public void penalizeRepeatedUse(AdmittedUnit unit, Digest stagedDigest) {
        int creator = unit.getReference().creator();
        boolean wasPenalized = isPenalized(creator);
        penalizeCreator(creator);
        repeatedUses[creator] = wasPenalized ? null : new RepeatedUse(unit, stagedDigest);
    }

    /** Returns the cheapest message that gives peer an admitted unit. */
    public PeerMessage createUnitMessage(int peer, AdmittedUnit unit, List<Digest> strongParentDigests) {
        return server.createUnitMessage(peer, unit, strongParentDigests);
    }

    /** Returns when to call it again, absent other input. */
    public long sendRequests() {
        return fetcher.sendRequests();
    }

    /** Call after the graph's floor has advanced, and before the history is pruned. */
    public void closeSlots() {
        laggedRound = callbacks.isLagging() ? callbacks.getClusterHeight() : laggedRound;
        slots.closeSlots();
    }

    public long getRequestCount() {
        return fetcher.getRequestCount();
    }

    private @Nullable PayloadSlot findExpectingSlot(SignedHeader header, Digest stagedDigest) {
        return slots.findSlot(
                header.getHeader(),
                slot -> slot.isUnused()
                        && slot.votes.isSelected(stagedDigest)
                        && (slot.earlyUnit == null || slot.earlyUnit.equals(header.getReference())));
    }

    private void penalizeCreator(int creator) {
        penaltyEndRounds[creator] = graph.getQuorumRound() + PENALTY_ROUNDS;
        repeatedUses[creator] = null;
    }

    /** An honest creator can stage equal bytes twice, and the second confirmation can trail its unit. That unit then uses it. */
    private void revokePenaltyIfConfirmed(PayloadSlot slot) {
        RepeatedUse use = repeatedUses[slot.creator];
        if (use != null
                && slot.unit == null
                && (slot.isUnused() || use.unit().getReference().equals(slot.receivedUnit))
                && slot.votes.isSelected(use.stagedDigest())
                && slots.findSlot(use.unit().getHeader(), slot::equals) != null) {
            slots.recordUse(slot, use.unit());
            fetcher.removeFetch(slot.createKey(use.stagedDigest()), -1);
            penaltyEndRounds[slot.creator] = 0;
            repeatedUses[slot.creator] = null;
        }
    }

    private void markExpensive(int creator) {
        expensiveEndRounds[creator] = graph.getQuorumRound() + EXPENSIVE_ROUNDS;
    }

    private boolean isPenalized(int creator) {
        return graph.getQuorumRound() < penaltyEndRounds[creator];
    }

    private boolean isSelected(PayloadKey key) {
        PayloadSlot slot = slots.findSlot(key.round(), key.creator());
        return slot != null && slot.votes.isSelected(key.digestPrefix());
    }

    private boolean isInRange(long round, int maxRoundsAhead) {
        long reachedRound =
                Math.max(graph.getHighestRound(), Math.min(callbacks.getClusterHeight(), graph.getCeiling()));
        return round >= slots.getLowestRound() && round <= reachedRound + maxRoundsAhead;
    }

    /** The holders' windows do not bound this for a validator that has missed units. If the payload is not stored, its unit fetches it again. */
    private void storeSelectedPayload(PayloadSlot slot, VerifiedPayload payload, PayloadCost cost) {
        if (!slot.isClosed && !slot.hasPayload(payload.digest()) && slots.hasStorageCapacity(slot.creator)) {
            slots.storePayload(slot, payload, cost);
        }
    }

    private void offerPayload(PayloadSlot slot, VerifiedPayload payload, PayloadCost cost) {
        int creator = slot.creator;
        boolean isLiar = context.ports().parentOverride().ignoresAcknowledgements();
        if (isLiar || !(slots.hasFullWindow(creator) || callbacks.isFaulty(creator) || isPenalized(creator))) {
            droppedSizes[creator] = 0;
            slot.isReceived = true;
            slots.storePayload(slot, payload, cost);
            PacedSlot paced = new PacedSlot(slot, payload.digest(), cost);
            if (isLiar) {
                paced.voteHeld();
            } else {
                pacer.addPayload(paced);
            }
        } else if (slots.hasFullWindow(creator)) {
            droppedSizes[creator] += limits.computeFraction(cost);
            if (droppedSizes[creator] > MAX_DROPPED_SIZE) {
                droppedSizes[creator] = 0;
                readPauses.pauseUnlessNeeded(creator);
            }
        }
    }

    private void addOwnVote(PayloadSlot slot, Digest digestPrefix, int flag) {
        sender.addVote(slot.createKey(digestPrefix), flag);
        addVote(slot, context.getOwnIndex(), digestPrefix, flag);
    }

    private void addVote(PayloadSlot slot, int voter, Digest digestPrefix, int flags) {
        if ((flags & PayloadVotes.WITHHELD) != 0) {
            slot.fetchers.set(voter);
            // A few validators are always slow, or have lost a connection.
            if (slot.fetchers.cardinality() > context.cluster().getCommittee().getFaultBound() / 3) {
                markExpensive(slot.creator);
            }
        }
        if (slot.votes.addVote(voter, digestPrefix, flags)) {
            int ownFlags = PayloadVotes.CONFIRMED;
            if (!slot.hasPayload(digestPrefix) && !callbacks.isLagging()) {
                boolean isInFlight = recordMissingPayload(slot);
                fetcher.addFetch(
                        slot.createKey(digestPrefix), slot.votes.copyHolders(), isInFlight ? COPY_TIMEOUT_MILLIS : 0);
                ownFlags |= isInFlight ? 0 : PayloadVotes.WITHHELD;
            }
            addOwnVote(slot, digestPrefix, ownFlags);
        } else if (!slot.isConfirmed && slot.votes.hasQuorum()) {
            slot.isConfirmed = true;
            revokePenaltyIfConfirmed(slot);
            callbacks.handleConfirmedPayload(slot.creator);
        }
    }

    /** Returns false if the creator has skipped the payload, or an earlier one has been missing for long. */
    private boolean recordMissingPayload(PayloadSlot slot) {
        long deliveredRound = deliveredRounds[slot.creator];
        if (missingRounds[slot.creator] <= deliveredRound) {
            missingRounds[slot.creator] = slot.round;
        }
        return deliveredRound < slot.round && slot.round < missingRounds[slot.creator] + MAX_DELIVERY_GAP_ROUNDS;
    }

    private void answerQuery(PayloadSlot slot, PayloadKey key) {
        if (context.getNowMillis() < slot.answeredMillis + MIN_ANSWER_INTERVAL_MILLIS || slot.isClosed) {
            return;
        }
        slot.answeredMillis = context.getNowMillis();
        int flags = slot.votes.getFlags(context.getOwnIndex(), key.digestPrefix());
        if (flags != 0) {
            sender.addVote(key, flags);
        } else if (!slot.isReceived && !slots.hasFullWindow(key.creator())) {
            context.ports().network().send(key.creator(), new PayloadRequest(key));
        }
    }

    /** Without votes, only the header's sender is asked, so a false header costs no other peer anything. */
    private void awaitPayload(int peer, StagedUnit message, @Nullable PayloadSlot slot) {
        PayloadKey key = message.key();
        BitSet sources = slot != null && !slot.isClosed && isSelected(key) ? slot.votes.copyHolders() : new BitSet();
        sources.set(peer);
        fetcher.addFetch(key, sources, 0);
        PayloadKey displacedKey = decoder.addHeader(peer, message);
        if (displacedKey != null && !isSelected(displacedKey)) {
            fetcher.removeFetch(displacedKey, -1);
        }
    }

    private void completeUnit(int peer, StagedUnit message, VerifiedPayload payload) {
        PayloadSlot slot = slots.findSlot(message.key().round(), message.key().creator());
        boolean isCharged = true;
        if (slot != null && peer == slot.creator) {
            isCharged = slot.hasCreatorsHeader;
            slot.hasCreatorsHeader = true;
        }
        VerifiedUnit unit = decoder.completeUnit(peer, message, payload, isCharged);
        if (unit != null) {
            if (slot != null && slot.hasPayload(message.key().digestPrefix())) {
                slots.recordReceivedUnit(slot, message.header());
            }
            callbacks.receiveUnit(peer, new UnitMessage(message.strongParentDigests(), unit.unit()), unit);
        }
    }

    private final class PacedSlot implements PacedPayload {
        private final PayloadSlot slot;
        private final Digest digest;
        private final PayloadCost cost;

        PacedSlot(PayloadSlot slot, Digest digest, PayloadCost cost) {
            this.slot = slot;
            this.digest = digest;
            this.cost = cost;
        }

        @Override
        public int getCreator() {
            return slot.creator;
        }

        @Override
        public PayloadCost getCost() {
            return cost;
        }

        @Override
        public List<Envelope> loadEnvelopes() {
            return Objects.requireNonNull(slot.payload).envelopes();
        }

        @Override
        public boolean isExpensive() {
            return graph.getQuorumRound() < expensiveEndRounds[slot.creator];
        }

        @Override
        public boolean isOpen() {
            return !slot.isClosed;
        }

        @Override
        public boolean needsVote() {
            return isOpen() && !slot.votes.hasSelection() && !isPenalized(slot.creator);
        }

        @Override
        public void recordVerdict(Verdict verdict) {
            if (verdict == Verdict.VALID) {
                slot.checkedDigest = digest;
            } else if (verdict == Verdict.INVALID) {
                penalizeCreator(slot.creator);
            } else {
                markExpensive(slot.creator);
            }
        }

        @Override
        public void voteHeld() {
            if (needsVote()) {
                addOwnVote(slot, digest, PayloadVotes.HELD);
            }
        }
    }
}
