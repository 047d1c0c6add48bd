package org.nauset.consensus.acknowledgement;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.nauset.consensus.collection.SlotTable;
import org.nauset.consensus.context.CoreContext;
import org.nauset.consensus.dag.AdmittedUnit;
import org.nauset.consensus.dag.UnitGraph;
import org.nauset.consensus.ledger.ClientRegistry;
import org.nauset.consensus.message.PayloadKey;
import org.nauset.consensus.message.PayloadRequest;
import org.nauset.consensus.message.PayloadVotes;
import org.nauset.consensus.message.PeerMessage;
import org.nauset.consensus.message.StagedPayload;
import org.nauset.consensus.message.StagedUnit;
import org.nauset.consensus.message.StagingDemand;
import org.nauset.consensus.message.UnitMessage;
import org.nauset.consensus.message.VerifiedMessage;
import org.nauset.consensus.message.VerifiedUnit;
import org.nauset.consensus.ordering.OrderingHistory;
import org.nauset.consensus.staging.PayloadCost;
import org.nauset.consensus.staging.PayloadPacer;
import org.nauset.consensus.staging.StagedPayloads;
import org.nauset.consensus.staging.StagingLimits;
import org.nauset.consensus.staging.StagingMode;
import org.nauset.consensus.staging.VoteSender;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.unit.UnitReference;

/**
 * The policy from protocol version 5 on. While staging is enforced, a unit that is not small is linkable only once a quorum has confirmed its
 * staged payload or, failing that, the unit itself. Otherwise it is also linkable once it has passed a pacer. See docs/protocol.md#staged-payloads and journal/staged-payloads.md.
 */
public final class ConfirmedParents implements ParentPolicy {
    /** In a {@link SenderWindows window}, a full unit that is deferred counts as so many. Those of honest validators rarely wait. */
    private static final int FULL_UNIT_WEIGHT = 4;

    /** Without staging, reading pauses only after so many full windows of dropped units. */
    private static final int BURST_DIVISOR = 3;

    /** If unstaged units would wait this long for the pacer, this validator demands staging. */
    private static final long MAX_PACING_MILLIS = 150;

    /** Peers may have had units of so many further rounds when this validator stopped. */
    private static final int RESTART_ROUND_COUNT = 2;

    /** What this policy needs from the rest of the core. The constructor calls none of these. */
    public interface Callbacks {
        long getClusterHeight();

        boolean isFaulty(int creator);

        /** True if peer says that creator omits it. */
        boolean isReportedBy(int peer, int creator);

        /** False while this validator checks no envelope before it is ordered. */
        boolean isChecking();

        /**
         * Called at most once for a unit, when it is released.
         *
         * @param isChecked true if this validator has found all of its signatures valid
         */
        void handleReleasedUnit(AdmittedUnit unit, boolean isChecked);

        void handleLinkableUnit(AdmittedUnit unit);

        /** A unit has arrived in two parts. */
        void receiveUnit(int peer, UnitMessage message, VerifiedUnit unit);
    }

    private final CoreContext context;
    private final UnitGraph graph;
    private final OrderingHistory history;
    private final Callbacks callbacks;
    private final VoteSender sender;
    private final PayloadPacer pacer;

    /** A staged payload can wait for rounds to pass, so a vote that a round needs must not wait behind it. */
    private final PayloadPacer unitPacer;

    private final PayloadPacer unstagedPacer;
    private final Deque<UnstagedUnit> pacedUnits = new ArrayDeque<>();
    private final StagingMode mode;
    private final AbandonedUnits abandonedUnits;
    private final SkippedUnits skippedUnits;
    private final StagedPayloads payloads;
    private final StagingLimits limits;
    private final LinkableUnits linkableUnits;
    private final SenderWindows windows;
    private final StallTimer stalls;
    private final SlotTable<UnitVote> votes;
    private final Set<UnitVote> deferredUnits = new LinkedHashSet<>();
    private long examinedHeight;

    /** Units up to this round may have lost their confirmations in a restart of all validators. It is -1 during the replay. */
    private long restartRound = -1;

    public ConfirmedParents(
            CoreContext context,
            UnitGraph graph,
            OrderingHistory history,
            ClientRegistry registry,
            Callbacks callbacks) {
        this.context = context;
        this.graph = graph;
        this.history = history;
        this.callbacks = callbacks;
        sender = new VoteSender(context);
        pacer = PayloadPacer.createForVotes(context, registry, callbacks::isChecking);
        unitPacer = PayloadPacer.createForVotes(context, registry, callbacks::isChecking);
        unstagedPacer = PayloadPacer.createForUnstagedUnits(context, registry);
        mode = new StagingMode(context, graph);
        abandonedUnits = new AbandonedUnits(context.getValidatorCount(), graph, history);
        skippedUnits = new SkippedUnits(context.getValidatorCount(), graph, history);
        payloads = new StagedPayloads(context, graph, history, pacer, sender, new PayloadCallbacks());
        limits = payloads.getLimits();
        linkableUnits = new LinkableUnits(context, graph, history, callbacks::handleLinkableUnit);
        windows = new SenderWindows(context, graph, history);
        stalls = new StallTimer(context, graph, linkableUnits, new StallListener());
        votes = new SlotTable<>(context.getValidatorCount());
    }

    public StagingMode getMode() {
        return mode;
    }

    public StagedPayloads getPayloads() {
        return payloads;
    }

    @Override
    public boolean hasWindowCapacity(int peer, VerifiedUnit unit) {
        PayloadCost cost = new PayloadCost(
                unit.unit().payload().getLength(), unit.envelopes().size(), unit.instructionCount());
        return limits.isSmall(cost)
                || !hasFullWindow(peer)
                || payloads.isExpected(unit.unit().signedHeader(), StagedPayloads.computeStagedDigest(unit.unit()))
                || windows.offerUnit(peer, unit.getReference().creator(), computeOverflow(unit.getReference(), cost));
    }

    @Override
    public boolean hasFullWindow(int peer) {
        return !isLagging() && windows.hasFullWindow(peer);
    }

    @Override
    public void handleAdmittedUnit(AdmittedUnit unit) {
        UnitState state =
                new UnitState(unit, new UnitSize(unit.getPayloadBytes(), unit.getEnvelopeCount()), false, false);
        PayloadCost cost = PayloadCost.computeForUnit(unit);
        mode.recordAdmittedUnit(unit);
        int creator = unit.getReference().creator();
        // A forker's variants have a quota of their own.
        if (abandonedUnits.recordUnit(unit, limits.isSmall(cost)) && !callbacks.isFaulty(creator)) {
            mode.recordAbandonedUnit(creator);
        }
        if (creator == context.getOwnIndex()) {
            skippedUnits.recordOwnUnit(unit, mode::recordSkippedUnits);
        } else if (isLagging() && skippedUnits.recordUnitDuringLag(unit)) {
            mode.recordSkippedUnits(creator);
        }
        if (limits.isSmall(cost) || unit.isCertified()) {
            linkableUnits.addUnit(state);
            callbacks.handleReleasedUnit(unit, false);
            return;
        }
        state.isDeferred = true;
        linkableUnits.addUnit(state);
        UnitVote vote = new UnitVote(
                context,
                graph,
                sender,
                state,
                unit.getClockMillis() == unit.getHeader().timestampMillis()
                        ? unit.getHeader().payloadDigest()
                        : StagedPayloads.computeStagedDigest(graph.loadUnit(unit)));
        votes.addValue(unit.getReference().round(), vote.getCreator(), vote);
        deferredUnits.add(vote);
        vote.isUnenforced = !mode.isEnforcedEverywhere(unit.getReference());
        vote.isAdmittedDuringLag = isLagging();
        if (payloads.hasSlots()) {
            claimConfirmation(vote);
        }
        if (state.isDeferred) {
            windows.chargeUnit(state, computeWeight(cost), limits.computeFraction(cost));
            if (!mode.isEnforced(unit.getReference())) {
                skippedUnits.recordUnstagedUnit(unit.getReference(), limits.computeFraction(cost));
            }
            paceIfUnenforced(vote);
        }
        if (vote.getCreator() == context.getOwnIndex()
                || context.cluster().getParameters().gcDepth() < AcknowledgementHandler.MIN_GC_DEPTH
                || context.ports().parentOverride().ignoresAcknowledgements()) {
            releaseUnit(vote);
        }
    }

    @Override
    public void handleMessage(int peer, VerifiedMessage verified) {
        switch (verified.getMessage()) {
            case StagedPayload message -> payloads.handlePayload(peer, message, verified.getPayload());
            case StagedUnit message -> payloads.handleUnit(peer, message);
            case PayloadRequest request -> payloads.handleRequest(peer, request);
            case StagingDemand demand -> mode.handleDemand(demand);
            case PayloadVotes message -> handleVotes(peer, message);
            default -> {}
        }
    }

    @Override
    public void handlePeerConnected(int peer) {
        mode.handlePeerConnected(peer);
        payloads.repeatVotes(peer);
    }

    @Override
    public long runStep() {
        if (restartRound < 0) {
            restartRound = deferredUnits.isEmpty() ? 0 : graph.getHighestRound() + RESTART_ROUND_COUNT;
        }
        if (history.getHeight() != examinedHeight) {
            examinedHeight = history.getHeight();
            linkableUnits.retryAllUnits();
            windows.releaseCharges();
        }
        long deadlineMillis = passUnstagedUnits();
        mode.sendDemandIfDue();
        for (UnitVote vote : List.copyOf(deferredUnits)) {
            deadlineMillis = Math.min(deadlineMillis, queryIfDue(vote));
        }
        deadlineMillis = Math.min(deadlineMillis, stalls.runStep(!deferredUnits.isEmpty()));
        deadlineMillis = Math.min(deadlineMillis, pacer.passDuePayloads());
        deadlineMillis = Math.min(deadlineMillis, unitPacer.passDuePayloads());
        deferredUnits.stream().filter(UnitVote::hasQuorum).toList().forEach(this::releaseUnit);
        return Math.min(deadlineMillis, payloads.sendRequests());
    }

    @Override
    public void sendAcknowledgements() {
        sender.broadcastVotes();
    }

    @Override
    public void pruneBelowFloor() {
        linkableUnits.retryAllUnits();
        windows.releaseCharges();
        votes.removeBelow(graph.getFloor());
        payloads.closeSlots();
        pacer.releaseCharges();
        unitPacer.releaseCharges();
        unstagedPacer.releaseCharges();
    }

    @Override
    public PeerMessage createUnitMessage(int peer, AdmittedUnit unit, List<Digest> strongParentDigests) {
        UnitVote vote = votes.findValue(unit.getReference(), UnitVote::getReference);
        if (vote != null && vote.confirmation != StagedPayloads.Confirmation.NONE) {
            return payloads.createUnitMessage(peer, unit, strongParentDigests);
        }
        if (vote != null) {
            mode.recordRelayedUnit(peer, unit, ++vote.relayedCount, callbacks.isReportedBy(peer, vote.getCreator()));
        }
        return new UnitMessage(strongParentDigests, graph.loadUnit(unit));
    }

    @Override
    public LinkableUnits getLinkableUnits() {
        return linkableUnits;
    }

    @Override
    public SenderWindows getWindows() {
        return windows;
    }

    @Override
    public long getRequestCount() {
        return payloads.getRequestCount();
    }

    @Override
    public long getVerifiedSignatureCount() {
        return pacer.getVerifiedSignatureCount() + unitPacer.getVerifiedSignatureCount();
    }

    private boolean isLagging() {
        return callbacks.getClusterHeight() > history.getHeight() + AcknowledgementHandler.MAX_CURRENT_LAG_HEIGHTS;
    }

    /** After a stall of its uplink, an honest creator delivers up to 22 full units at once, unless it had to stage them. */
    private double computeOverflow(UnitReference unit, PayloadCost cost) {
        return mode.isEnforcedEverywhere(unit) ? computeWeight(cost) : limits.computeFraction(cost) / BURST_DIVISOR;
    }

    private double computeWeight(PayloadCost cost) {
        return FULL_UNIT_WEIGHT * limits.computeFraction(cost);
    }

    private void handleVotes(int peer, PayloadVotes message) {
        List<PayloadVotes.Vote> answers = new ArrayList<>();
        for (PayloadVotes.Vote received : message.votes()) {
            PayloadKey key = received.key();
            if (!received.hasFlag(PayloadVotes.UNIT)) {
                payloads.handleVote(peer, received);
                continue;
            }
            for (UnitVote vote : votes.getValues(key.round(), key.creator())) {
                if (vote.createKey().equals(key)) {
                    vote.addVote(peer, received.flags());
                    if (received.hasFlag(PayloadVotes.QUERY) && vote.getOwnFlags() != PayloadVotes.UNIT) {
                        answers.add(new PayloadVotes.Vote(key, vote.getOwnFlags()));
                    }
                }
            }
        }
        sender.sendVotes(peer, answers);
    }

    private void claimConfirmation(UnitVote vote) {
        vote.confirmation = payloads.claimConfirmation(vote.state.unit, vote.stagedDigest);
        if (vote.confirmation == StagedPayloads.Confirmation.VALID
                || vote.confirmation == StagedPayloads.Confirmation.CHECKED) {
            releaseUnit(vote);
        }
    }

    /** A lagging validator admits many rounds at once, so only {@link SkippedUnits} bounds what it releases. */
    private void paceIfUnenforced(UnitVote vote) {
        if (mode.isEnforced(vote.getReference())) {
            if (vote.isUnenforced && !payloads.isExpected(vote.state.unit.getSignedHeader(), vote.stagedDigest)) {
                vote.queryNow(context.getNowMillis());
            }
            return;
        }
        if (isLagging()) {
            releaseUnit(vote);
            return;
        }
        UnstagedUnit unit = new UnstagedUnit(vote, passed -> {
            if (!mode.isEnforced(passed.getReference())) {
                releaseUnit(passed);
            }
        });
        pacedUnits.add(unit);
        unstagedPacer.addPayload(unit);
        unstagedPacer.passDuePayloads();
    }

    /** Returns when to call it again. */
    private long passUnstagedUnits() {
        long deadlineMillis = unstagedPacer.passDuePayloads();
        pacedUnits.removeIf(unit -> !unit.needsVote());
        if (!pacedUnits.isEmpty() && unstagedPacer.computeBacklogMillis() > MAX_PACING_MILLIS) {
            mode.recordExcessVolume();
            pacedUnits.forEach(unit -> mode.recordSuspect(unit.getCreator()));
        }
        return deadlineMillis;
    }

    private void releaseUnit(UnitVote vote) {
        if (deferredUnits.remove(vote)) {
            vote.state.isExpired = vote.getReference().round() < graph.getFloor();
            vote.confirmOnQuery();
            linkableUnits.releaseUnit(vote.state);
            callbacks.handleReleasedUnit(vote.state.unit, vote.isChecked());
        }
    }

    /** Returns when to call it again. */
    private long queryIfDue(UnitVote vote) {
        if (!vote.isOpen() || history.isOrdered(vote.getReference())) {
            releaseUnit(vote);
            return Long.MAX_VALUE;
        }
        if (context.getNowMillis() >= vote.getQueryMillis(stalls.isStalled())) {
            if (vote.isUnenforced || vote.getReference().round() <= restartRound) {
                vote.startPacing(unitPacer);
            }
            vote.sendQuery(context.getNowMillis());
        }
        return vote.getQueryMillis(stalls.isStalled());
    }

    private final class StallListener implements StallTimer.Listener {
        @Override
        public boolean mayBeLinkedElsewhere(UnitState state) {
            UnitVote vote = findVote(state);
            return vote != null
                    && ((vote.isUnenforced && !vote.isAdmittedDuringLag && !mode.isWithholder(vote.getCreator()))
                            || vote.confirmation == StagedPayloads.Confirmation.USED);
        }

        @Override
        public void releaseNeededUnit(UnitState state) {
            UnitVote vote = Objects.requireNonNull(findVote(state));
            if (vote.confirmation == StagedPayloads.Confirmation.USED) {
                payloads.penalizeRepeatedUse(vote.state.unit, vote.stagedDigest);
            }
            releaseUnit(vote);
        }

        @Override
        public void startVote(UnitState state) {
            UnitVote vote = findVote(state);
            if (vote != null) {
                vote.startPacing(unitPacer);
            }
        }

        @Override
        public void startAllVotes() {
            deferredUnits.forEach(vote -> vote.startPacing(unitPacer));
        }

        private @Nullable UnitVote findVote(UnitState state) {
            return votes.findValue(state.getReference(), UnitVote::getReference);
        }
    }

    private final class PayloadCallbacks implements StagedPayloads.Callbacks {
        @Override
        public long getClusterHeight() {
            return callbacks.getClusterHeight();
        }

        @Override
        public boolean isLagging() {
            return ConfirmedParents.this.isLagging();
        }

        @Override
        public boolean isFaulty(int creator) {
            return callbacks.isFaulty(creator);
        }

        @Override
        public void handleConfirmedPayload(int creator) {
            deferredUnits.stream()
                    .filter(vote -> vote.getCreator() == creator)
                    .toList()
                    .forEach(ConfirmedParents.this::claimConfirmation);
        }

        @Override
        public void receiveUnit(int peer, UnitMessage message, VerifiedUnit unit) {
            callbacks.receiveUnit(peer, message, unit);
        }
    }
}
