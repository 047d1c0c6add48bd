package org.nauset.consensus.acknowledgement;

import java.util.List;
import org.nauset.consensus.context.CoreContext;
import org.nauset.consensus.dag.UnitGraph;
import org.nauset.consensus.ledger.Verdict;
import org.nauset.consensus.message.PayloadKey;
import org.nauset.consensus.message.PayloadVotes;
import org.nauset.consensus.staging.PacedPayload;
import org.nauset.consensus.staging.PayloadCost;
import org.nauset.consensus.staging.PayloadPacer;
import org.nauset.consensus.staging.StagedPayloads;
import org.nauset.consensus.staging.VoteSender;
import org.nauset.consensus.staging.VoteTally;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.envelope.Envelope;
import org.nauset.protocol.unit.UnitReference;

/** The votes for an admitted unit that is not small. They are needed only if no confirmation of a staged payload releases it. */
final class UnitVote implements PacedPayload {
    /** A staged payload's confirmations can trail its unit by this time. */
    private static final long START_DELAY_MILLIS = 150;

    /** The interval doubles with each query, so units that are never confirmed cost little. */
    private static final long MIN_QUERY_INTERVAL_MILLIS = 400;

    private static final long MAX_QUERY_INTERVAL_MILLIS = 2000;

    final UnitState state;
    final Digest stagedDigest;
    StagedPayloads.Confirmation confirmation = StagedPayloads.Confirmation.NONE;

    /** The unit has passed the pacer as an {@link UnstagedUnit}. */
    boolean isPassed;

    /** At its admission, some honest validator may not have enforced staging for the unit. */
    boolean isUnenforced;

    /** No window has bounded the unit and its ancestors, so a round that needs them must wait for votes. */
    boolean isAdmittedDuringLag;

    /** How often this validator has sent the whole unit to a peer. */
    int relayedCount;

    private final int ownIndex;
    private final UnitGraph graph;
    private final VoteSender sender;
    private final VoteTally tally;
    private boolean isChecked;
    private boolean isPaced;
    private long queryMillis;
    private long queryIntervalMillis;

    UnitVote(CoreContext context, UnitGraph graph, VoteSender sender, UnitState state, Digest stagedDigest) {
        ownIndex = context.getOwnIndex();
        this.graph = graph;
        this.sender = sender;
        this.state = state;
        this.stagedDigest = stagedDigest;
        tally = new VoteTally(context.cluster().getCommittee());
        queryMillis = context.getNowMillis() + START_DELAY_MILLIS;
    }

    UnitReference getReference() {
        return state.getReference();
    }

    PayloadKey createKey() {
        return new PayloadKey(
                getCreator(), getReference().round(), getReference().digest());
    }

    void addVote(int voter, int flags) {
        tally.addVote(voter, flags);
        if (!hasConfirmed() && tally.justifiesConfirmation()) {
            addOwnVote(PayloadVotes.CONFIRMED);
        }
    }

    /** No confirmation is on its way. */
    void queryNow(long nowMillis) {
        queryMillis = nowMillis;
    }

    /** The unit is linkable for another reason, so peers that ask get a confirmation. */
    void confirmOnQuery() {
        tally.addVote(ownIndex, PayloadVotes.CONFIRMED);
    }

    int getOwnFlags() {
        return tally.getFlags(ownIndex) | PayloadVotes.UNIT;
    }

    boolean hasQuorum() {
        return tally.hasQuorum();
    }

    /** True if this validator has found all of the unit's signatures valid. */
    boolean isChecked() {
        return isChecked || confirmation == StagedPayloads.Confirmation.CHECKED;
    }

    /** @param isUrgent true while a round may need the unit */
    long getQueryMillis(boolean isUrgent) {
        return isUrgent ? queryMillis - Math.max(0, queryIntervalMillis - MIN_QUERY_INTERVAL_MILLIS) : queryMillis;
    }

    /** The own vote will follow, unless the unit becomes linkable first. */
    void startPacing(PayloadPacer pacer) {
        if (!isPaced) {
            isPaced = true;
            pacer.addPayload(this);
        }
    }

    /** Peers keep no vote for a unit that they have not admitted, so each validator asks for the earlier ones. */
    void sendQuery(long nowMillis) {
        queryIntervalMillis = Math.clamp(2 * queryIntervalMillis, MIN_QUERY_INTERVAL_MILLIS, MAX_QUERY_INTERVAL_MILLIS);
        queryMillis = nowMillis + queryIntervalMillis;
        sender.addVote(createKey(), getOwnFlags() | PayloadVotes.QUERY);
    }

    @Override
    public int getCreator() {
        return getReference().creator();
    }

    @Override
    public PayloadCost getCost() {
        return PayloadCost.computeForUnit(state.unit);
    }

    @Override
    public List<Envelope> loadEnvelopes() {
        return graph.loadEnvelopes(state.unit);
    }

    @Override
    public boolean isOpen() {
        return !state.unit.isCertified() && getReference().round() >= graph.getFloor();
    }

    @Override
    public boolean needsVote() {
        return isOpen() && !hasConfirmed();
    }

    @Override
    public void recordVerdict(Verdict verdict) {
        isChecked = verdict == Verdict.VALID;
    }

    @Override
    public void voteHeld() {
        if (needsVote()) {
            addOwnVote(PayloadVotes.HELD);
        }
    }

    private boolean hasConfirmed() {
        return (getOwnFlags() & PayloadVotes.CONFIRMED) != 0;
    }

    private void addOwnVote(int flag) {
        sender.addVote(createKey(), flag | PayloadVotes.UNIT);
        addVote(ownIndex, flag);
    }
}
