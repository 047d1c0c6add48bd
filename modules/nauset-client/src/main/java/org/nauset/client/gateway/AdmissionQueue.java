package org.nauset.client.gateway;

import static org.nauset.client.internal.routing.FlowParameters.MAX_ADMISSION_MILLIS;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Queue;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.nauset.protocol.api.CreditCost;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.envelope.Attributes;

/**
 * The instructions that wait for credit, without a number. An unordered gateway takes timely ones first, so that neither the backlog
 * of a pause nor an overload that is not yet known delays them. Thread-safe, and it completes no future.
 */
final class AdmissionQueue {
    record Offer(
            Bytes payload,
            Attributes attributes,
            LongConsumer sequenceRecorder,
            long arrivalMillis,
            AdmissionFuture result) {
        int getCost() {
            return CreditCost.computeCost(payload);
        }
    }

    private final boolean isOrdered;
    private final int maxCount;

    /** Each holds older offers than the next. Only a flush makes arrivals available, so that they share a request. */
    private final Queue<Offer> overdue = new ArrayDeque<>(0);

    private final Deque<Offer> timely = new ArrayDeque<>(0);
    private final Queue<Offer> arrivals = new ArrayDeque<>(0);

    /** Of overdue and timely. */
    private long cost;

    private long arrivalCost;
    private boolean isClosed;
    /** Under overload some are refused anyway. If the oldest went first, every accepted one would have waited the whole timeout. */
    private boolean takesNewestFirst;

    AdmissionQueue(GatewaySettings settings) {
        isOrdered = settings.isOrdered();
        maxCount = settings.maxInFlightInstructions();
    }

    /** Returns null, or the offer to refuse: the oldest overdue one if the queue is full, and otherwise the new one. */
    synchronized @Nullable Offer addOffer(Offer offer) {
        boolean isFull =
                getCount() + arrivals.size() >= maxCount || cost + arrivalCost >= InstructionTable.MAX_IN_FLIGHT_BYTES;
        if (isClosed || (isFull && (overdue.isEmpty() || overdue.element().getCost() < offer.getCost()))) {
            return offer;
        }
        arrivals.add(offer);
        arrivalCost += offer.getCost();
        return isFull ? removeFirst(overdue) : null;
    }

    /** Makes the arrivals available, and returns their cost. */
    synchronized long flushArrivals() {
        long flushedCost = arrivalCost;
        timely.addAll(arrivals);
        arrivals.clear();
        cost += flushedCost;
        arrivalCost = 0;
        return flushedCost;
    }

    /** Updates which offers are overdue, and removes those that must be refused. */
    synchronized List<Offer> removeExpired(boolean isOverloaded, long timelyMillis, long nowMillis) {
        takesNewestFirst = isOverloaded && !isOrdered;
        while (!timely.isEmpty() && nowMillis - timely.element().arrivalMillis() >= timelyMillis) {
            overdue.add(timely.remove());
        }
        List<Offer> expired = new ArrayList<>(0);
        while (!overdue.isEmpty()
                && (isOverloaded || nowMillis - overdue.element().arrivalMillis() >= MAX_ADMISSION_MILLIS)) {
            expired.add(removeFirst(overdue));
        }
        return expired;
    }

    synchronized @Nullable Offer pollOffer() {
        if (takesNewestFirst && !timely.isEmpty()) {
            cost -= timely.getLast().getCost();
            return timely.removeLast();
        }
        Queue<Offer> source = timely.isEmpty() || (isOrdered && !overdue.isEmpty()) ? overdue : timely;
        return source.isEmpty() ? null : removeFirst(source);
    }

    /** Refuses all later offers, and returns the present ones. */
    synchronized List<Offer> close() {
        isClosed = true;
        flushArrivals();
        List<Offer> offers = new ArrayList<>(overdue);
        offers.addAll(timely);
        overdue.clear();
        timely.clear();
        cost = 0;
        return offers;
    }

    synchronized int getCount() {
        return overdue.size() + timely.size();
    }

    synchronized long getCost() {
        return cost;
    }

    synchronized long getOldestMillis() {
        Offer oldest = overdue.isEmpty() ? timely.peek() : overdue.peek();
        return oldest == null ? Long.MAX_VALUE : oldest.arrivalMillis();
    }

    synchronized boolean hasTimelyOffer() {
        return !timely.isEmpty();
    }

    private Offer removeFirst(Queue<Offer> source) {
        cost -= source.element().getCost();
        return source.remove();
    }
}
