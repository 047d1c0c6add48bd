package org.nauset.validator.submission;

import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.function.Consumer;

/** One member's part of a {@link CreditAllocator}, which guards all fields. */
final class MemberCredit {
    /** Gateways ask two validators for more than they have, so they use about half of their grants. */
    private static final double MIN_USED_FRACTION = 0.05;

    final boolean isOwn;
    /** See {@link ClusterUsage#computeRelativeRate}. */
    double relativeRate;
    /** Until then, its streams have no standing credit. */
    long shortageEndMillis = Long.MIN_VALUE;
    /** The first own unit since all of its requests were last met, or Long.MAX_VALUE. */
    long waitStartMillis = Long.MAX_VALUE;
    /** Until then, it counts as asking for more than its share. */
    long excessEndMillis = Long.MIN_VALUE;
    /** The sum of its streams' unused grants. */
    long reservedCost;
    /** What it has sent in a shortage since the window last had room for it. No stream's end resets it. */
    long debtCost;

    /** The streams that wait for a grant, each set in the order of their turns. */
    private final SequencedSet<CreditAccount> priorityAccounts = new LinkedHashSet<>();

    private final SequencedSet<CreditAccount> ordinaryAccounts = new LinkedHashSet<>();
    /** The part of its recent grants that it has used. */
    private double usedFraction = 1;

    MemberCredit(boolean isOwn) {
        this.isOwn = isOwn;
    }

    int getWaitingCount() {
        return priorityAccounts.size() + ordinaryAccounts.size();
    }

    CreditAccount getNextAccount() {
        return (priorityAccounts.isEmpty() ? ordinaryAccounts : priorityAccounts).getFirst();
    }

    /** An account that already waits with this priority keeps its turn. */
    void addWaitingAccount(CreditAccount account, boolean hasPriority) {
        (hasPriority ? ordinaryAccounts : priorityAccounts).remove(account);
        (hasPriority ? priorityAccounts : ordinaryAccounts).add(account);
    }

    void removeWaitingAccount(CreditAccount account) {
        priorityAccounts.remove(account);
        ordinaryAccounts.remove(account);
    }

    void visitWaitingAccounts(Consumer<CreditAccount> visitor) {
        priorityAccounts.forEach(visitor);
        ordinaryAccounts.forEach(visitor);
    }

    /** If true, its requests are no evidence of a shortage. */
    boolean isHoarding() {
        return usedFraction < MIN_USED_FRACTION;
    }

    /** What will probably arrive for its unused grants. A member that hoards grants thus takes no room from others. */
    long getExpectedCost() {
        return (long) (reservedCost * usedFraction);
    }

    /** @param averagedCost how much granted cost the moving average covers */
    void recordGrantEnd(long grantedCost, long usedCost, double averagedCost) {
        reservedCost -= grantedCost;
        double sample = Math.min(1, (double) usedCost / grantedCost);
        usedFraction += Math.min(1, grantedCost / averagedCost) * (sample - usedFraction);
    }
}
