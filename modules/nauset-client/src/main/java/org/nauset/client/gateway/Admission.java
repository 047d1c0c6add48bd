package org.nauset.client.gateway;

import static org.nauset.client.internal.routing.FlowParameters.ADMISSION_MILLIS;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.nauset.client.ClientException;
import org.nauset.client.gateway.AdmissionQueue.Offer;
import org.nauset.client.internal.routing.WaitingInstructions;

/** Gives each instruction of {@link Gateway#submitAsync} a number once a link has credit for it, or refuses it. */
final class Admission implements WaitingInstructions {
    /** The interval of steps while instructions wait, which bounds the delay of a refusal. */
    private static final long REVIEW_INTERVAL_MILLIS = ADMISSION_MILLIS / 4;

    private final AdmissionQueue queue;
    private final InstructionTable table;
    private final int maxEnvelopeInstructions;
    private final BooleanSupplier maySign;
    private final Consumer<List<Request>> requestHandler;

    Admission(
            GatewaySettings settings,
            InstructionTable table,
            BooleanSupplier maySign,
            Consumer<List<Request>> requestHandler) {
        queue = new AdmissionQueue(settings);
        maxEnvelopeInstructions = settings.maxEnvelopeInstructions();
        this.table = table;
        this.maySign = maySign;
        this.requestHandler = requestHandler;
    }

    /** Thread-safe. */
    void addOffer(Offer offer) {
        Offer refused = queue.addOffer(offer);
        if (refused != null) {
            refused.result().completeExceptionally(table.recordRefusals(1, "the gateway's admission queue is full"));
        }
    }

    /** See {@link AdmissionQueue#flushArrivals}. */
    long flushArrivals() {
        return queue.flushArrivals();
    }

    /** Returns when to call it again. */
    long refuseExpired(boolean isOverloaded, long timelyMillis, long nowMillis) {
        List<Offer> expired = queue.removeExpired(isOverloaded, timelyMillis, nowMillis);
        if (!expired.isEmpty()) {
            ClientException refusal = table.recordRefusals(
                    expired.size(),
                    isOverloaded
                            ? "the cluster is overloaded, and has granted no credit in time"
                            : "no validator has granted credit within the admission timeout");
            expired.forEach(offer -> offer.result().completeExceptionally(refusal));
        }
        return queue.getCount() == 0 ? Long.MAX_VALUE : nowMillis + REVIEW_INTERVAL_MILLIS;
    }

    /** Thread-safe. Call it after the table has stopped adding. */
    void close(ClientException reason) {
        queue.close().forEach(offer -> offer.result().completeExceptionally(reason));
    }

    @Override
    public int getCount() {
        return queue.getCount();
    }

    @Override
    public long getCost() {
        return queue.getCost();
    }

    @Override
    public long getOldestMillis() {
        return queue.getOldestMillis();
    }

    @Override
    public boolean canAdmit() {
        return queue.getCount() > 0 && maySign.getAsBoolean() && table.canAddNext();
    }

    @Override
    public boolean hasTimelyInstruction() {
        return queue.hasTimelyOffer();
    }

    @Override
    public void admitInstructions(long maxCost) {
        List<Request> requests = new ArrayList<>(1);
        boolean isTimely = queue.hasTimelyOffer();
        long cost = 0;
        Offer offer;
        do {
            offer = queue.pollOffer();
            if (offer != null && offer.result().tryClaim()) {
                cost += offer.getCost();
                admitOffer(offer, requests);
            }
        } while (offer != null
                && requests.size() < maxEnvelopeInstructions
                && cost < maxCost
                && queue.hasTimelyOffer() == isTimely
                && table.canAddNext());
        requestHandler.accept(requests);
    }

    /** The payload is signed only if the application gets its Submission. Otherwise the number is cancelled. */
    private void admitOffer(Offer offer, List<Request> requests) {
        @Nullable PendingInstruction instruction = null;
        boolean isAccepted = false;
        try {
            instruction = table.addNext(offer.payload(), offer.attributes(), /* hasCredit= */ true);
            table.cancelSkippedSequences().forEach(skipped -> requests.add(new Request(skipped, true)));
            offer.sequenceRecorder().accept(instruction.sequence);
            isAccepted = offer.result().completeAdmission(instruction.toSubmission());
        } catch (Throwable exception) { // A recorder in another language may throw a checked exception.
            offer.result().failAdmission(exception);
        }
        if (instruction != null) {
            requests.add(new Request(instruction, !isAccepted));
        }
    }
}
