package org.nauset.simulator.model;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.nauset.consensus.port.Clock;
import org.nauset.consensus.port.ClusterLoad;
import org.nauset.consensus.port.UnitAncestry;
import org.nauset.protocol.envelope.Envelope;
import org.nauset.protocol.grpc.Credit;
import org.nauset.protocol.grpc.CreditRequest;
import org.nauset.validator.submission.CreditAccount;
import org.nauset.validator.submission.SubmissionQueue;

/** The production queue of one validator process, with its ports into the model. */
final class ModelAdmission implements Clock, UnitAncestry {
    /** A copy that is never ordered counts as pending for this long. */
    private static final int HOLD_ROUND_COUNT = 4;

    /** Just below the time after which a grant expires. */
    private static final int HOARDING_INTERVAL_MILLIS = 900;

    private static final int HOARDING_STREAM_COUNT = 4;

    final SubmissionQueue queue;
    private final ModelCluster cluster;

    ModelAdmission(ModelCluster cluster, int validatorIndex) {
        this.cluster = cluster;
        queue = new SubmissionQueue(cluster.genesis, validatorIndex, this, () -> {}, _ -> {});
    }

    /** @param instructionCount of all units of the previous round */
    void startUnit(long instructionCount) {
        queue.updateLoad(new ClusterLoad(
                0,
                instructionCount,
                instructionCount * cluster.scenario.getPayloadBytes(),
                cluster.scenario.getMergeDelayMillis(cluster.getMillis())));
    }

    void startHoarding(int memberIndex) {
        CreditAccount.Listener listener = new CreditAccount.Listener() {
            @Override
            public void handleCredit(Credit credit) {}

            @Override
            public void handleRepayment() {}
        };
        List<CreditAccount> accounts = new ArrayList<>();
        while (accounts.size() < HOARDING_STREAM_COUNT) {
            accounts.add(queue.getCredit().openAccount(memberIndex, 0, listener));
        }
        repeatRequests(accounts);
    }

    @Override
    public long getMonotonicMillis() {
        return cluster.getMillis();
    }

    @Override
    public long getWallMillis() {
        return cluster.genesis.timestampMillis() + cluster.getMillis();
    }

    @Override
    public long getMaxAcceptedMillis() {
        return Long.MAX_VALUE;
    }

    @Override
    public boolean mayPrecedePassedDeadline(Envelope envelope, long elapsedMillis) {
        return false;
    }

    @Override
    public boolean hasValidSignature(Envelope envelope) {
        return true;
    }

    @Override
    public boolean needsClockFrame() {
        return false;
    }

    @Override
    public boolean isFinal(Envelope envelope) {
        return cluster.scenario.skipsDuplicates()
                && cluster.getGateway(envelope).isFinal(envelope.getFirstSequence());
    }

    @Override
    public @Nullable Copy findCopy(Envelope envelope) {
        ModelGateway gateway = cluster.getGateway(envelope);
        long sequence = envelope.getFirstSequence();
        int round = cluster.getRound();
        if (gateway.forgedSequences.remove(sequence)) {
            return () -> cluster.getRound() < round + HOLD_ROUND_COUNT;
        }
        return cluster.scenario.skipsDuplicates() && gateway.unitRounds.getOrDefault(sequence, round) < round
                ? () -> !gateway.isFinal(sequence)
                : null;
    }

    private void repeatRequests(List<CreditAccount> accounts) {
        CreditRequest request = CreditRequest.newBuilder()
                .setCost(Integer.MAX_VALUE)
                .setHasPriority(true)
                .build();
        accounts.forEach(account -> queue.getCredit().recordRequest(account, 0, 0, request));
        cluster.scheduleTask(HOARDING_INTERVAL_MILLIS, () -> repeatRequests(accounts));
    }
}
