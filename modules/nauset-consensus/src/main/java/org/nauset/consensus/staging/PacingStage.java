package org.nauset.consensus.staging;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;
import org.nauset.consensus.port.Clock;
import org.nauset.protocol.genesis.Genesis;

/**
 * Bounds one cost of the payloads that pass. Each creator has a window of twice the median creator's open cost, which f liars cannot
 * raise above an honest one's. What exceeds it shares one pool at a fixed rate, by self-clocked fair queueing. So together, liars get
 * two thirds of the cost of n median creators, plus the pool, and a busy honest creator gets at least an equal share of the pool.
 */
final class PacingStage {
    private static final int MEDIAN_FACTOR = 2;
    private static final int EXPENSIVE_COST_FACTOR = 4;

    /**
     * Beyond one payload, a creator's expensive ones in the pool may total so many median open costs. Unlike the pool's rate, that also
     * bounds relaying on narrow links.
     */
    private static final int EXPENSIVE_MEDIAN_FACTOR = 16;

    /**
     * A payload counts towards that total for at most so many certified heights, because a restart makes its creator abandon it. A liar
     * gains nothing, since ordering frees the same space sooner.
     */
    private static final int MAX_POOL_HEIGHT_COUNT = 16;

    /** The pool's unused rate of this time is kept. */
    private static final long BURST_MILLIS = 64;

    /** What the pool does with a payload, one at a time. */
    @FunctionalInterface
    interface PoolWork {
        void startWork(PacedPayload payload, Runnable completionHandler);
    }

    private static final class Charge {
        final PacedPayload payload;
        final int cost;
        boolean isInWindow;
        boolean isInPool;
        int poolHeightCount;

        Charge(PacedPayload payload, int cost) {
            this.payload = payload;
            this.cost = cost;
        }

        long computeShareCost() {
            return !payload.needsVote() ? 0 : (long) cost * (payload.isExpensive() ? EXPENSIVE_COST_FACTOR : 1);
        }
    }

    private static final class Account {
        final List<Charge> openCharges = new ArrayList<>();
        final Deque<Charge> queue = new ArrayDeque<>();
        long openCost;
        long windowCost;
        long poolCost;

        /** The virtual time at which the head of queue begins. */
        double startTime;

        double computeFinishTime() {
            return startTime + queue.element().computeShareCost();
        }
    }

    private final Clock clock;
    private final int quorumSize;
    private final ToIntFunction<PayloadCost> costGetter;
    private final long minWindowCost;
    private final double poolCostPerMillisecond;
    private final boolean limitsExpensiveRate;
    private final PoolWork poolWork;
    private final Consumer<PacedPayload> listener;
    private final List<Account> accounts;
    private final Set<Account> waitingAccounts = new LinkedHashSet<>();
    private long medianCost;
    private boolean hasChanged;
    private boolean isPoolWorking;
    private double virtualTime;

    /** The time up to which the rate of the pool is used. */
    private double paidMillis = Double.NEGATIVE_INFINITY;

    /**
     * @param limitsExpensiveRate if false, expensive payloads get only a smaller share. Liars can make every payload count as expensive.
     * @param listener receives each added payload that still needs a vote, in each creator's order unless the pool works on one
     */
    PacingStage(
            Clock clock,
            int validatorCount,
            ToIntFunction<PayloadCost> costGetter,
            long minWindowCost,
            double poolCostPerMillisecond,
            boolean limitsExpensiveRate,
            PoolWork poolWork,
            Consumer<PacedPayload> listener) {
        this.clock = clock;
        quorumSize = validatorCount - Genesis.computeFaultBound(validatorCount);
        this.costGetter = costGetter;
        this.minWindowCost = minWindowCost;
        this.poolCostPerMillisecond = poolCostPerMillisecond;
        this.limitsExpensiveRate = limitsExpensiveRate;
        this.poolWork = poolWork;
        this.listener = listener;
        accounts = Stream.generate(Account::new).limit(validatorCount).toList();
    }

    void addPayload(PacedPayload payload) {
        Account account = accounts.get(payload.getCreator());
        if (waitingAccounts.isEmpty()) {
            limitBurst();
        }
        Charge charge = new Charge(payload, costGetter.applyAsInt(payload.getCost()));
        account.openCharges.add(charge);
        account.openCost += charge.cost;
        account.queue.add(charge);
        if (waitingAccounts.add(account)) {
            account.startTime = Math.max(account.startTime, virtualTime);
        }
        hasChanged = true;
    }

    /** Call after each certified height. */
    void releaseCharges() {
        for (Account account : accounts) {
            account.openCharges.removeIf(charge -> {
                boolean isClosed = !charge.payload.isOpen();
                account.openCost -= isClosed ? charge.cost : 0;
                account.windowCost -= isClosed && charge.isInWindow ? charge.cost : 0;
                if (charge.isInPool && (isClosed || ++charge.poolHeightCount > MAX_POOL_HEIGHT_COUNT)) {
                    charge.isInPool = false;
                    account.poolCost -= charge.cost;
                }
                return isClosed;
            });
        }
        hasChanged = true;
    }

    /** Returns when to call it again, absent other input. */
    long passDuePayloads() {
        if (hasChanged && !waitingAccounts.isEmpty()) {
            medianCost = computeMedianCost();
            long windowCost = Math.max(minWindowCost, MEDIAN_FACTOR * medianCost);
            waitingAccounts.removeIf(account -> !passWithinWindow(account, windowCost));
        }
        hasChanged = false;
        long nowMillis = clock.getMonotonicMillis();
        while (!waitingAccounts.isEmpty() && !isPoolWorking) {
            Account account = waitingAccounts.stream()
                    .filter(this::mayUsePool)
                    .min(Comparator.comparingDouble(Account::computeFinishTime))
                    .orElse(null);
            if (account == null) {
                limitBurst();
                break;
            }
            double dueMillis = paidMillis + computeRateCost(account.queue.element()) / poolCostPerMillisecond;
            if (nowMillis < dueMillis) {
                return (long) Math.ceil(dueMillis);
            }
            passThroughPool(account);
        }
        return Long.MAX_VALUE;
    }

    /** How long the pool needs for the payloads that wait now. */
    double computeBacklogMillis() {
        long cost = waitingAccounts.stream()
                .flatMap(account -> account.queue.stream())
                .mapToLong(this::computeRateCost)
                .sum();
        return cost == 0 ? 0 : paidMillis + cost / poolCostPerMillisecond - clock.getMonotonicMillis();
    }

    private boolean mayUsePool(Account account) {
        Charge charge = account.queue.element();
        return !charge.payload.isExpensive()
                || account.poolCost + charge.cost <= EXPENSIVE_MEDIAN_FACTOR * medianCost
                || account.poolCost == 0;
    }

    private long computeRateCost(Charge charge) {
        return limitsExpensiveRate ? charge.computeShareCost() : Math.min(charge.cost, charge.computeShareCost());
    }

    private void limitBurst() {
        paidMillis = Math.max(paidMillis, (double) (clock.getMonotonicMillis() - BURST_MILLIS));
    }

    private long computeMedianCost() {
        long[] openCosts = new long[accounts.size()];
        Arrays.setAll(openCosts, creator -> accounts.get(creator).openCost);
        Arrays.sort(openCosts);
        // Stopped creators must not lower the median, and zeros complete a quorum, so that liars are a minority.
        int count = Math.max(quorumSize, (int)
                Arrays.stream(openCosts).filter(cost -> cost > 0).count());
        return openCosts[openCosts.length - count + count / 2];
    }

    /** Returns true if a payload remains. */
    private boolean passWithinWindow(Account account, long windowCost) {
        for (Charge charge = account.queue.peek(); charge != null; charge = account.queue.peek()) {
            if (charge.payload.needsVote()) {
                if (account.windowCost + charge.cost > windowCost) {
                    return true;
                }
                charge.isInWindow = true;
                account.windowCost += charge.cost;
                listener.accept(charge.payload);
            }
            account.queue.remove();
        }
        return false;
    }

    private void passThroughPool(Account account) {
        Charge charge = account.queue.remove();
        if (account.queue.isEmpty()) {
            waitingAccounts.remove(account);
        }
        if (charge.payload.needsVote()) {
            charge.isInPool = true;
            account.poolCost += charge.cost;
            account.startTime += charge.computeShareCost();
            virtualTime = account.startTime;
            paidMillis += computeRateCost(charge) / poolCostPerMillisecond;
            isPoolWorking = true;
            poolWork.startWork(charge.payload, () -> {
                isPoolWorking = false;
                limitBurst();
                listener.accept(charge.payload);
            });
        }
    }
}
