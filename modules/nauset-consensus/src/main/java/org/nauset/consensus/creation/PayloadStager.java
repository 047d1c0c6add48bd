package org.nauset.consensus.creation;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.nauset.consensus.context.CoreContext;
import org.nauset.consensus.message.PayloadKey;
import org.nauset.consensus.message.StagedPayload;
import org.nauset.consensus.message.StagedUnit;
import org.nauset.consensus.message.UnitMessage;
import org.nauset.consensus.message.VerifiedPayload;
import org.nauset.consensus.port.EnvelopeQueue;
import org.nauset.consensus.port.ParentOverride;
import org.nauset.consensus.staging.PayloadCost;
import org.nauset.consensus.staging.StagedPayloads;
import org.nauset.consensus.staging.StagingLimits;
import org.nauset.consensus.staging.StagingMode;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.envelope.Envelope;
import org.nauset.protocol.unit.Unit;
import org.nauset.protocol.unit.UnitPayload;

/**
 * Sends each payload that is not small ahead of its unit, and gives it to a unit once a quorum has confirmed it.
 * Contents enter units in the order in which they have left the queue. See docs/protocol.md#staged-payloads.
 */
public final class PayloadStager extends PayloadSender {
    private static final int MAX_STAGED_COUNT = 16;

    /** Two exchanges of votes follow the payload. */
    private static final int INITIAL_DELAY_UNIT_COUNT = 3;

    /** A payload without a confirmation after this time may have been lost, or its votes. The interval then doubles. */
    private static final long MIN_QUERY_INTERVAL_MILLIS = 700;

    private static final long MAX_QUERY_INTERVAL_MILLIS = 2000;

    /**
     * A unit takes an unconfirmed payload this many rounds before a confirmation would be useless. If rounds outrun the votes of every
     * creator, they then stop until the units are confirmed.
     */
    private static final int EXPIRY_MARGIN_ROUNDS = 2;

    /** A payload that has expired within fewer own units was not slow. This validator has paused, and stages its envelopes again. */
    private static final int MIN_EXPIRY_UNIT_COUNT = 24;

    private static final class Staged {
        final UnitContent content;
        final long round;
        final long unitIndex;
        final PayloadCost cost;

        /** Null if it is not sent ahead. */
        final @Nullable Bytes payload;

        /** These two are null until the unit of round is durable. */
        @Nullable
        PayloadKey key;

        @Nullable
        StagedPayload message;

        /** Null unless its copies are paced, from startMillis on. */
        @Nullable
        PacedBroadcast broadcast;

        long startMillis;
        /** Staging has been demanded since it left the queue. */
        boolean isDemanded;

        boolean isReady;
        boolean isSent;
        long queryMillis = Long.MAX_VALUE;
        long queryIntervalMillis = MIN_QUERY_INTERVAL_MILLIS;

        Staged(UnitContent content, long round, long unitIndex, PayloadCost cost, @Nullable Bytes payload) {
            this.content = content;
            this.round = round;
            this.unitIndex = unitIndex;
            this.cost = cost;
            this.payload = payload;
            isReady = payload == null;
        }

        void markSent(long nowMillis) {
            isSent = true;
            queryMillis = nowMillis + MIN_QUERY_INTERVAL_MILLIS;
        }
    }

    private final CoreContext context;
    private final PayloadPipeline.Uplink uplink;
    private final EnvelopeQueue queue;
    private final OwnEnvelopes ownEnvelopes;
    private final StagedPayloads payloads;
    private final StagingMode mode;
    private final Deque<Staged> stagedContents = new ArrayDeque<>();

    /** The key of the payload in the unit that is being signed, if peers have it. */
    private @Nullable PayloadKey unitKey;

    private long unitCount;

    /** How many own units the last confirmed payload has waited. */
    private long delayUnitCount = INITIAL_DELAY_UNIT_COUNT;

    private long takenMillis;
    private long takeIntervalMillis;

    public PayloadStager(
            CoreContext context,
            PayloadPipeline.Uplink uplink,
            EnvelopeQueue queue,
            OwnEnvelopes ownEnvelopes,
            StagedPayloads payloads,
            StagingMode mode) {
        this.mode = mode;
        this.queue = queue;
        this.ownEnvelopes = ownEnvelopes;
        this.context = context;
        this.uplink = uplink;
        this.payloads = payloads;
        takenMillis = context.getNowMillis();
    }

    @Override
    public void handlePeerConnected(int peer) {
        for (Staged staged : stagedContents) {
            if (staged.message != null) {
                context.ports().network().send(peer, staged.message);
            }
        }
    }

    @Override
    public long sendPayloadIfDue() {
        long nowMillis = context.getNowMillis();
        long deadlineMillis = Long.MAX_VALUE;
        for (Staged staged : stagedContents) {
            if (!staged.isSent && staged.message != null) {
                deadlineMillis = Math.min(deadlineMillis, sendDueCopies(staged, staged.message, nowMillis));
            }
            if (nowMillis >= staged.queryMillis && staged.key != null && !payloads.isConfirmed(staged.key)) {
                payloads.queryVotes(staged.key);
                staged.queryIntervalMillis = Math.min(2 * staged.queryIntervalMillis, MAX_QUERY_INTERVAL_MILLIS);
                staged.queryMillis = nowMillis + staged.queryIntervalMillis;
            }
        }
        return deadlineMillis;
    }

    @Override
    public void requeueContents() {
        stagedContents.stream()
                .map(staged -> staged.content.envelopes())
                .filter(envelopes -> !envelopes.isEmpty())
                .forEach(queue::requeueEnvelopes);
        stagedContents.clear();
    }

    @Override
    boolean isSending() {
        return false;
    }

    @Override
    int countStagedContents() {
        return stagedContents.size();
    }

    @Override
    UnitContent selectContent(NextUnit unit, Supplier<UnitContent> source) {
        unitCount++;
        unitKey = null;
        if (unit.isReserved()) {
            return UnitContent.EMPTY;
        }
        boolean isDemanded = shouldStage();
        updateReadiness(unit.round());
        UnitContent content = pollReadyContent();
        if (unit.record() != null) {
            stageContent(UnitContent.createForRecord(unit.record()), unit.round(), isDemanded);
        } else if (!unit.isLimited() && shouldTakeContent()) {
            stageContent(source.get(), unit.round(), isDemanded);
        }
        return content.isEmpty() ? pollReadyContent() : content;
    }

    @Override
    void broadcastUnit(Unit unit) {
        uplink.handleOwnUnit(unit.getHeader().round());
        context.outbox()
                .broadcast(
                        unitKey == null ? new UnitMessage(List.of(), unit) : new StagedUnit(List.of(), unit, unitKey));
        boolean hasPayload = false;
        for (Staged staged : stagedContents) {
            if (staged.payload != null && staged.key == null && mustSendAhead(staged)) {
                hasPayload = true;
                startTransfer(staged, staged.payload);
            }
        }
        if (!hasPayload) {
            sendProbeIfDue(unitKey == null ? unit.payload().getLength() : 0);
        }
    }

    /** While this is false, contents that have not been sent ahead enter their units unconfirmed, and the line shrinks to nothing. */
    boolean shouldStage() {
        ParentOverride override = context.ports().parentOverride();
        return override.ignoresAcknowledgements() ? override.stagesPayloads() : mode.shouldStage();
    }

    private boolean mustSendAhead(Staged staged) {
        staged.isDemanded |= shouldStage();
        return staged.isDemanded;
    }

    private void updateReadiness(long round) {
        Staged oldest = stagedContents.peek();
        if (oldest != null && isExpired(oldest, round) && unitCount - oldest.unitIndex < MIN_EXPIRY_UNIT_COUNT) {
            // Envelopes return in the order in which they have left the queue.
            ownEnvelopes.requeueBelow(round);
            requeueContents();
        }
        for (Staged staged : stagedContents) {
            if (!staged.isReady && staged.isSent && staged.key != null && payloads.isConfirmed(staged.key)) {
                staged.isReady = true;
                delayUnitCount = unitCount - staged.unitIndex;
            }
            staged.isReady |= isExpired(staged, round);
        }
    }

    private static boolean isExpired(Staged staged, long round) {
        return staged.payload != null && round + EXPIRY_MARGIN_ROUNDS > staged.round + StagingLimits.MAX_AGE_ROUNDS;
    }

    private UnitContent pollReadyContent() {
        Staged staged = stagedContents.peek();
        if (staged == null || !(staged.isReady || !mustSendAhead(staged))) {
            return UnitContent.EMPTY;
        }
        stagedContents.remove();
        unitKey = staged.key != null && payloads.isConfirmed(staged.key) ? staged.key : null;
        return staged.content;
    }

    /**
     * A unit takes one content, so a longer line than the confirmations need would never shrink. Envelopes then stay in the queue, and join
     * the next ones, unless payloads are too full for that.
     */
    private boolean shouldTakeContent() {
        if (!shouldStage()) {
            // In every second unit. One content with the envelopes of the whole line would be a burst that peers fetch
            // from each other.
            return unitCount % 2 == 0
                    && !stagedContents.isEmpty()
                    && stagedContents.size() < StagingLimits.OWN_WINDOW_SIZE;
        }
        if (stagedContents.isEmpty()) {
            return true;
        }
        StagingLimits limits = payloads.getLimits();
        double windowSize = stagedContents.stream()
                .mapToDouble(staged -> limits.computeFraction(staged.cost))
                .sum();
        long neededCount = delayUnitCount + (stagedContents.element().isReady ? 0 : 1);
        return windowSize <= StagingLimits.OWN_WINDOW_SIZE - 1
                && stagedContents.size() < MAX_STAGED_COUNT
                && (stagedContents.size() < neededCount || limits.computeFraction(stagedContents.getLast().cost) > 0.5);
    }

    private void stageContent(UnitContent content, long round, boolean isDemanded) {
        takeIntervalMillis = context.getNowMillis() - takenMillis;
        takenMillis = context.getNowMillis();
        if (!content.isEmpty()) {
            Bytes payload =
                    UnitPayload.encode(context.cluster().getCommittee(), 0, 0, content.record(), content.frames());
            PayloadCost cost = new PayloadCost(
                    payload.getLength(),
                    content.frames().size(),
                    content.envelopes().stream()
                            .mapToInt(Envelope::getPayloadCount)
                            .sum());
            boolean isSentAhead = !payloads.getLimits().isSmall(cost);
            if (!isSentAhead) {
                // It measures no confirmation, so the delay of an earlier payload would keep the line long.
                delayUnitCount = Math.min(delayUnitCount, INITIAL_DELAY_UNIT_COUNT);
            }
            Staged staged = new Staged(content, round, unitCount, cost, isSentAhead ? payload : null);
            staged.isDemanded = isDemanded;
            stagedContents.add(staged);
        }
    }

    /** Copies that leave quickly share the packets of the unit. */
    private void startTransfer(Staged staged, Bytes payload) {
        staged.key = payloads.addOwnPayload(
                staged.round, VerifiedPayload.parse(payload, context.cluster().getCommittee()), staged.cost);
        staged.message = new StagedPayload(context.getOwnIndex(), staged.round, payload);
        if (uplink.estimateTransmissionMillis(payload.getLength()) < PayloadPipeline.MIN_START_MILLIS
                || context.ports().parentOverride().ignoresAcknowledgements()) {
            context.outbox().broadcast(staged.message);
            staged.markSent(context.getNowMillis());
            sendProbeIfDue(payload.getLength());
        } else {
            staged.startMillis = context.getNowMillis() + PacedBroadcast.PAYLOAD_DELAY_MILLIS;
        }
    }

    /** Returns when to call it again. */
    private long sendDueCopies(Staged staged, StagedPayload message, long nowMillis) {
        if (nowMillis < staged.startMillis) {
            return staged.startMillis;
        }
        if (staged.broadcast == null) {
            staged.broadcast = new PacedBroadcast(
                    context, uplink, message, message.payload().getLength(), nowMillis, takeIntervalMillis);
        }
        long dueMillis = staged.broadcast.sendDueCopies(context.ports().network(), nowMillis);
        if (dueMillis == Long.MAX_VALUE) {
            staged.markSent(nowMillis);
        }
        return dueMillis;
    }

    private void sendProbeIfDue(int payloadBytes) {
        if (uplink.isProbeDue(payloadBytes)) {
            context.outbox().broadcast(uplink.createProbe(payloadBytes));
        }
    }
}
