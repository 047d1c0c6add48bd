package org.nauset.validator.submission;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.nauset.consensus.port.Clock;
import org.nauset.consensus.port.ClusterLoad;
import org.nauset.protocol.genesis.Committee;
import org.nauset.protocol.grpc.Credit;
import org.nauset.protocol.grpc.CreditRequest;
import org.nauset.validator.submission.CreditStatistics.Limit;

/**
 * Decides how much each Submit stream may send, in units of {@link org.nauset.protocol.api.CreditCost}. Thread-safe and
 * deterministic.
 *
 * <p>While the {@link CreditWindow} has room for a member, its streams have <em>standing credit</em>, which reserves nothing.
 * During a <em>shortage</em>, each request needs a <em>grant</em>, which takes room until it is used. See journal/credit.md.
 */
public final class CreditAllocator {
    /** The limits are larger by this fraction for a member without traffic, and not at all from the mean rate on. */
    private static final double MAX_HEADROOM_FRACTION = 1;

    /** In the order of grants, the own member's relative rate counts as lower by this, which keeps its gateways at home. */
    private static final double OWN_MEMBER_BONUS = 0.1;

    /** Each grant costs two packets and a signature in a unit, so a partial one has at least this fraction of the base cost. */
    private static final double MIN_GRANT_FRACTION = 0.25;

    /** About ten payments. Renewals then cost a slow gateway one response per five, and it rarely waits during a failover. */
    private static final long MIN_STANDING_COST = 4 << 10;

    /** About five payments. Thousands of gateways hold it before any has a stream, and all may use it at once. */
    private static final long INITIAL_COST = 2 << 10;

    /** From this batch interval on, rounds are as long as under high load. */
    private static final double FULL_SHORTAGE_BATCH_MILLIS = 150;

    /** Several rounds, because each unit makes room for a moment. */
    private static final long SHORTAGE_MILLIS = 1000;

    /** Gateways that refuse instructions end the shortage for a while, although the overload continues. */
    private static final long OVERLOAD_SHORTAGE_MILLIS = 3000;

    /** Each certified block renews a redirection, so this outlasts the gaps between slow blocks. */
    private static final long REDIRECTION_MILLIS = 3000;

    private static final long GRANT_TIMEOUT_MILLIS = 1000;

    /** With a lower latency, a full window doubles within a second. */
    private static final long SATURATED_LATENCY_MILLIS = 600;

    /** Each unit makes room for the members within their share, so one that waits for this long exceeds it. The onset delays all for less. */
    private static final long EXCESS_WAIT_MILLIS = 1000;

    /** Added per unit of relative rate below MAX_LIGHT_RELATIVE_RATE, because such a member waits for the backlog of others. */
    private static final long LIGHT_WAIT_MILLIS = 10_000;

    /** Late event loops hide the demand, so each member above this relative rate counts as their cause. */
    private static final double MAX_LIGHT_RELATIVE_RATE = 0.8;

    private final Clock clock;
    private final int ownIndex;
    private final CreditWindow window;
    private final OverloadDetector detector = new OverloadDetector();
    private final LoopDelay loopDelay = new LoopDelay();
    private final List<MemberCredit> members = new ArrayList<>();
    /** The lightest first. */
    private final List<MemberCredit> membersByPriority = new ArrayList<>();
    /** The accounts with an unused grant, oldest first. */
    private final SequencedSet<CreditAccount> grantedAccounts = new LinkedHashSet<>();

    private int accountCount;
    /** The sum of {@link MemberCredit#getExpectedCost}. */
    private long expectedCost;

    private long shortageEndMillis = Long.MIN_VALUE;
    private @Nullable Limit unitLimit;
    private long lagEndMillis = Long.MIN_VALUE;
    private long redirectionEndMillis = Long.MIN_VALUE;
    private long overdraftCount;

    CreditAllocator(int ownIndex, Clock clock) {
        this.ownIndex = ownIndex;
        this.clock = clock;
        window = new CreditWindow(clock.getMonotonicMillis());
    }

    /** The limit with which a new stream of the member starts. */
    public synchronized long getInitialLimit(int memberIndex) {
        return clock.getMonotonicMillis() < members.get(memberIndex).shortageEndMillis || detector.isOverloaded()
                ? 0
                : INITIAL_COST;
    }

    /** @param promisedLimit the highest initial limit that the gateway was told, which it may use although the limit has fallen */
    public synchronized CreditAccount openAccount(
            int memberIndex, long promisedLimit, CreditAccount.Listener listener) {
        accountCount++;
        return new CreditAccount(
                members.get(memberIndex),
                listener,
                Math.max(promisedLimit, getInitialLimit(memberIndex)),
                clock.getMonotonicMillis());
    }

    /** Call once, after the account's last request. */
    public synchronized void closeAccount(CreditAccount account) {
        accountCount--;
        endGrant(account, 0);
        account.member.removeWaitingAccount(account);
    }

    /**
     * Call after the envelopes of a request have been queued or refused. The request ends the stream's grant.
     *
     * @param lastEnvelopeCost the part of cost that may exceed the limit
     * @param request null if the client knows no credit
     * @return false if the stream must not be read until {@link CreditAccount.Listener#handleRepayment}
     */
    public synchronized boolean recordRequest(
            CreditAccount account, long cost, long lastEnvelopeCost, @Nullable CreditRequest request) {
        long nowMillis = clock.getMonotonicMillis();
        MemberCredit member = account.member;
        endGrant(account, cost);
        account.recordRequest(cost, nowMillis);
        loopDelay.recordStep(nowMillis);
        account.receivesCredit = request != null;
        account.requestedCost = request == null ? 0 : Integer.toUnsignedLong(request.getCost());
        boolean isRedirected = request != null && nowMillis < redirectionEndMillis;
        if (!checkShortage(account, nowMillis) && !isRedirected) {
            member.removeWaitingAccount(account);
            renewStandingCredit(account, account.receivedCost == cost);
            return true;
        }
        if (!account.isOverdrawn) {
            account.isOverdrawn =
                    cost > 0 && (request == null || account.receivedCost - lastEnvelopeCost >= account.promisedLimit);
            account.limit = account.receivedCost - (account.isOverdrawn ? cost : 0);
            overdraftCount += account.isOverdrawn ? 1 : 0;
        }
        if (isRedirected && cost > 0) {
            // Only a statement without credit moves a gateway. Grants follow it, for one that has no other validator.
            account.publishLimit(account.limit, Credit.Supply.LAGGING, loopDelay.getBatchMillis());
        }
        account.requestedCost += account.receivedCost - account.limit;
        if (account.requestedCost == 0) {
            member.removeWaitingAccount(account);
        } else {
            member.addWaitingAccount(account, request != null && request.getHasPriority() && !account.isOverdrawn);
        }
        issueGrants(nowMillis);
        reportSupply(account);
        return !account.isOverdrawn;
    }

    /**
     * Call in place of {@link #recordRequest} while the validator refuses every envelope. The stream gets credit for one more, which
     * tells it why, and when that ends. More would make its gateway accept the backlog of an outage ahead of new instructions.
     */
    public synchronized void recordUnavailableRequest(CreditAccount account, long cost, boolean receivesCredit) {
        endGrant(account, cost);
        account.recordRequest(cost, clock.getMonotonicMillis());
        account.receivesCredit = receivesCredit;
        account.requestedCost = 0;
        account.member.removeWaitingAccount(account);
        account.publishLimit(account.receivedCost + 1, Credit.Supply.STANDING, loopDelay.getBatchMillis());
    }

    /** Call while this validator is behind the cluster. If credit is scarce too, it grants none, because its receipts would be late. */
    public synchronized void recordLag() {
        if (hasShortage()) {
            lagEndMillis = clock.getMonotonicMillis() + SHORTAGE_MILLIS;
        }
    }

    /** @param precedingCost that of the envelopes which precede this one in the current request */
    public synchronized boolean permitsEnvelope(CreditAccount account, long precedingCost) {
        return account.receivedCost + precedingCost < account.promisedLimit;
    }

    public synchronized boolean isOverdrawn(CreditAccount account) {
        return account.isOverdrawn;
    }

    /** If the result is true, the caller must call {@link #endLoopProbe} in a new task of its event loop. */
    public synchronized boolean tryStartLoopProbe() {
        return loopDelay.tryStartProbe(clock.getMonotonicMillis());
    }

    public synchronized void endLoopProbe() {
        loopDelay.endProbe();
    }

    public synchronized CreditStatistics getStatistics() {
        Set<Limit> limits = EnumSet.noneOf(Limit.class);
        if (hasShortage() && loopDelay.isLate(clock.getMonotonicMillis())) {
            limits.add(Limit.CLIENT_CPU);
        }
        if (hasShortage() && window.isUplinkFull()) {
            limits.add(Limit.UPLINK);
        }
        if (hasShortage() && (unitLimit != null || limits.isEmpty())) {
            limits.add(Objects.requireNonNullElse(unitLimit, Limit.FINALITY_LATENCY));
        }
        return new CreditStatistics(
                (long) window.computeWindowCost(), window.getOutstandingCost() + expectedCost, overdraftCount, limits);
    }

    public synchronized boolean isMemberOverloaded(int memberIndex) {
        return memberIndex < members.size()
                && clock.getMonotonicMillis() < members.get(memberIndex).shortageEndMillis
                && getShortageSupply(members.get(memberIndex)) == Credit.Supply.OVERLOADED;
    }

    synchronized void setCommittee(Committee committee) {
        window.setCommittee(committee);
        while (members.size() < committee.nextMemberIndex()) {
            members.add(new MemberCredit(members.size() == ownIndex));
            membersByPriority.add(members.getLast());
        }
    }

    /** See {@link org.nauset.consensus.port.EnvelopeQueue#redirectGateways}. */
    synchronized void redirectGateways() {
        redirectionEndMillis = clock.getMonotonicMillis() + REDIRECTION_MILLIS;
    }

    /** See {@link org.nauset.consensus.port.EnvelopeQueue#getCpuShortage}. */
    synchronized double getCpuShortage() {
        return Math.min(1, loopDelay.getBatchMillis() / FULL_SHORTAGE_BATCH_MILLIS);
    }

    synchronized boolean hasShortage() {
        return clock.getMonotonicMillis() < shortageEndMillis;
    }

    /**
     * Charges an envelope to its member, or returns false if the envelope must be refused. A stream's credit bounds nothing, because a gateway
     * can open new streams or save their credit. So a member may exceed the window by limitFactor intake limits, and then has to wait until the window has
     * room for it. By then, every lighter member has had its grants.
     */
    synchronized boolean tryChargeEnvelope(int memberIndex, long cost, int limitFactor) {
        MemberCredit member = members.get(memberIndex);
        if (!hasShortage() || computeRoom(member) + member.reservedCost > 0) {
            member.debtCost = 0;
        } else if (member.debtCost < member.reservedCost + limitFactor * window.computeIntakeCost()) {
            member.debtCost += cost;
        } else {
            return false;
        }
        return true;
    }

    /** See {@link CreditWindow#addOutstandingCost}. */
    synchronized void addOutstandingCost(int memberIndex, long cost) {
        window.addOutstandingCost(cost, memberIndex == ownIndex);
    }

    /** See {@link CreditWindow#addQueuedCost}. */
    synchronized void addQueuedCost(long cost, RunQueue queue) {
        window.addQueuedCost(cost, queue);
    }

    /**
     * Call before each own unit.
     *
     * @param latencyMillis the age of the oldest envelope in an own unit that is not final
     */
    synchronized void recordRound(ClusterLoad load, long latencyMillis) {
        long nowMillis = clock.getMonotonicMillis();
        loopDelay.recordStep(nowMillis);
        boolean isLoopLate = loopDelay.isLate(nowMillis);
        detector.recordLoad(load.newInstructionCount(), hasShortage(), nowMillis);
        detector.updateState(
                hasShortage(),
                isLoopLate || members.stream().anyMatch(member -> member.getWaitingCount() > 0 && !member.isHoarding()),
                isLoopLate || unitLimit != null || latencyMillis > SATURATED_LATENCY_MILLIS);
        window.recordRound(load, detector.getState(), isLoopLate, nowMillis);
        for (MemberCredit member : members) {
            member.waitStartMillis =
                    member.getWaitingCount() == 0 ? Long.MAX_VALUE : Math.min(member.waitStartMillis, nowMillis);
            long maxWaitMillis = EXCESS_WAIT_MILLIS
                    + (long) (LIGHT_WAIT_MILLIS * Math.max(0, MAX_LIGHT_RELATIVE_RATE - member.relativeRate));
            if (member.waitStartMillis <= nowMillis - maxWaitMillis
                    || (isLoopLate && member.relativeRate > MAX_LIGHT_RELATIVE_RATE)) {
                member.excessEndMillis = nowMillis + SHORTAGE_MILLIS;
            }
            member.visitWaitingAccounts(this::reportSupply);
        }
    }

    /** @param limit what has kept envelopes out of the new own unit, or null */
    synchronized void recordUnit(@Nullable Limit limit) {
        unitLimit = limit;
        issueGrants(clock.getMonotonicMillis());
    }

    synchronized void recordBlock(long cost, ClusterUsage usage) {
        window.recordBlock(cost, clock.getMonotonicMillis());
        detector.recordFinalRatio(window.computeFinalRatio(), clock.getMonotonicMillis());
        for (int index = 0; index < members.size(); index++) {
            members.get(index).relativeRate = usage.computeRelativeRate(index);
        }
        membersByPriority.sort(
                Comparator.comparingDouble(member -> member.relativeRate - (member.isOwn ? OWN_MEMBER_BONUS : 0)));
        issueGrants(clock.getMonotonicMillis());
    }

    /** Starts or extends the shortage of the account's member if that is due, and returns whether it has one. */
    private boolean checkShortage(CreditAccount account, long nowMillis) {
        MemberCredit member = account.member;
        if (computeRoom(member) <= 0 || loopDelay.isLate(nowMillis)) {
            extendShortage(member, nowMillis);
        } else if (hasShortage() && !member.isOwn && (account.requestedCost > 0 || detector.isOverloaded())) {
            // Many members overflow to a validator at once, and each would find the same room.
            member.shortageEndMillis = shortageEndMillis;
        }
        return nowMillis < member.shortageEndMillis;
    }

    private void extendShortage(MemberCredit member, long nowMillis) {
        member.shortageEndMillis = nowMillis + SHORTAGE_MILLIS;
        if (!member.isHoarding() || window.computeRoom(1) <= 0 || loopDelay.isLate(nowMillis)) {
            shortageEndMillis = nowMillis + (detector.isOverloaded() ? OVERLOAD_SHORTAGE_MILLIS : SHORTAGE_MILLIS);
        }
    }

    /**
     * All streams may use their standing credit at once, so they share one window, beside what each has sent recently. A
     * response costs a packet, so the limit rises only when half of the credit is used, or on request.
     */
    private void renewStandingCredit(CreditAccount account, boolean replacesInitialLimit) {
        long standingCost = computeSharedCost() + account.getRecentCost();
        if (replacesInitialLimit
                || account.supply != Credit.Supply.STANDING
                || account.requestedCost > 0
                || account.isBatchIntervalOutdated(loopDelay.getBatchMillis())
                || account.limit - account.receivedCost < standingCost / 2) {
            account.publishLimit(
                    account.receivedCost + standingCost + Math.min(window.getBaseCost(), account.requestedCost),
                    Credit.Supply.STANDING,
                    loopDelay.getBatchMillis());
        }
    }

    private long computeSharedCost() {
        return Math.max(
                MIN_STANDING_COST,
                Math.min(window.getBaseCost(), (long) window.computeSurgeWindowCost() / Math.max(1, accountCount)));
    }

    private void issueGrants(long nowMillis) {
        while (!grantedAccounts.isEmpty()
                && nowMillis - grantedAccounts.getFirst().grantMillis >= GRANT_TIMEOUT_MILLIS) {
            endGrant(grantedAccounts.getFirst(), 0);
        }
        for (MemberCredit member : membersByPriority) {
            long cost;
            while (member.getWaitingCount() > 0 && (cost = computeGrant(member.getNextAccount(), nowMillis)) > 0) {
                grantCredit(member.getNextAccount(), cost, nowMillis);
            }
        }
    }

    /** Returns 0 if the account has to wait. A request that the room does not cover extends the shortage. */
    private long computeGrant(CreditAccount account, long nowMillis) {
        MemberCredit member = account.member;
        long minGrantCost = (long) (MIN_GRANT_FRACTION * window.getBaseCost());
        long isolatedRoom = computeRoom(member);
        // Other members' unused grants must not shut out the own member, or a light one.
        long room = member.isOwn ? isolatedRoom : isolatedRoom - (expectedCost - member.getExpectedCost());
        if (member.relativeRate < 1) {
            room = Math.max(room, Math.min(isolatedRoom, minGrantCost - member.reservedCost));
        }
        if (room < account.requestedCost) {
            extendShortage(member, nowMillis);
        }
        return room < Math.min(account.requestedCost, minGrantCost)
                ? 0
                : Math.min(account.requestedCost, Math.max(minGrantCost, room / member.getWaitingCount()));
    }

    /** An overdrawn stream gets several grants in a row. Only the last one stays reserved, for its next request. */
    private void grantCredit(CreditAccount account, long cost, long nowMillis) {
        MemberCredit member = account.member;
        endGrant(account, account.reservedCost);
        expectedCost -= member.getExpectedCost();
        member.reservedCost += cost;
        member.debtCost = 0;
        expectedCost += member.getExpectedCost();
        account.reservedCost = cost;
        account.requestedCost -= cost;
        account.grantMillis = nowMillis;
        grantedAccounts.add(account);
        account.publishLimit(account.limit + cost, getShortageSupply(member), loopDelay.getBatchMillis());
        member.removeWaitingAccount(account);
        if (account.limit <= account.receivedCost && account.requestedCost > 0) {
            member.addWaitingAccount(account, false);
        } else if (member.getWaitingCount() == 0 && account.requestedCost == 0) {
            member.waitStartMillis = Long.MAX_VALUE;
        }
    }

    private void endGrant(CreditAccount account, long usedCost) {
        if (grantedAccounts.remove(account)) {
            expectedCost -= account.member.getExpectedCost();
            account.member.recordGrantEnd(account.reservedCost, usedCost, (double) window.getBaseCost());
            expectedCost += account.member.getExpectedCost();
            account.reservedCost = 0;
        }
    }

    private void reportSupply(CreditAccount account) {
        Credit.Supply supply = getShortageSupply(account.member);
        if (account.supply != supply) {
            account.publishLimit(account.limit, supply, loopDelay.getBatchMillis());
        }
    }

    private Credit.Supply getShortageSupply(MemberCredit member) {
        if (clock.getMonotonicMillis() < Math.max(lagEndMillis, redirectionEndMillis)) {
            return Credit.Supply.LAGGING;
        }
        boolean exceedsShare = member.relativeRate > 1 || clock.getMonotonicMillis() < member.excessEndMillis;
        return detector.isOverloaded() && exceedsShare ? Credit.Supply.OVERLOADED : Credit.Supply.SCARCE;
    }

    /** What the member could be granted if no other member had an unused grant. */
    private long computeRoom(MemberCredit member) {
        if (clock.getMonotonicMillis() < lagEndMillis) {
            return 0;
        }
        double limitFactor = 1 + MAX_HEADROOM_FRACTION * Math.max(0, 1 - member.relativeRate);
        double room = window.computeRoom(limitFactor);
        if (member.isOwn && member.relativeRate < 1) {
            room = Math.max(room, window.computeReserveRoom(limitFactor));
        }
        return (long) room - Math.max(member.getExpectedCost(), member.reservedCost / 2);
    }
}
