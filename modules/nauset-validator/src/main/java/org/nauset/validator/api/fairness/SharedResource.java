package org.nauset.validator.api.fairness;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A capacity that accounts share by max-min fairness. Any account may use what is free. Above the capacity, the member
 * that holds most loses the largest allocation of its largest key, and its revoked keys go before all its others. Among
 * equal keys or allocations, the oldest idle one loses, or else the requester. Thread-safe.
 */
public final class SharedResource {

    /** @param maxAmountPerKey checked by {@link #tryAllocate} only */
    public record Limits(long capacity, long maxAmountPerKey) {}

    /** The root, a member, a key or an allocation. Its amount is the sum of its children's, which are oldest first. */
    static class Node {
        final @Nullable Node parent;
        final SequencedMap<Object, Node> children = new LinkedHashMap<>();
        long amount;

        Node(@Nullable Node parent) {
            this.parent = parent;
        }

        boolean hasIdleAllocation() {
            return children.values().stream().anyMatch(Node::hasIdleAllocation);
        }

        Node getOrCreateChild(Object id) {
            return children.computeIfAbsent(id, _ -> new Node(this));
        }
    }

    private volatile Limits limits;
    private final Predicate<Account> isRevoked;
    /** The monitor of this object guards the whole tree. No eviction handler runs under it. */
    private final Node root = new Node(null);

    public SharedResource(Limits limits, Predicate<Account> isRevoked) {
        this.limits = limits;
        this.isRevoked = isRevoked;
    }

    /** A lower capacity evicts at the next allocation. */
    public void setLimits(Limits newLimits) {
        limits = newLimits;
    }

    public Limits getLimits() {
        return limits;
    }

    /**
     * Returns null if the key is at its limit, or the new allocation is itself the one to evict.
     *
     * @param isIdle runs on any thread, under the monitor of this object
     * @param evictionHandler runs at most once, on any thread, and must free what the allocation stood for
     */
    public @Nullable Allocation tryAllocate(
            Account account, long amount, BooleanSupplier isIdle, Runnable evictionHandler) {
        Allocation allocation;
        List<Allocation> victims;
        synchronized (this) {
            Node key = root.getOrCreateChild(account.memberIndex()).getOrCreateChild(account);
            if (key.amount + amount > limits.maxAmountPerKey()) {
                return null;
            }
            allocation = new Allocation(key, account, isIdle, evictionHandler);
            key.children.put(allocation, allocation);
            victims = resizeAllocation(allocation, amount);
        }
        victims.stream().filter(victim -> !victim.equals(allocation)).forEach(victim -> victim.evictionHandler.run());
        return victims.contains(allocation) ? null : allocation;
    }

    public synchronized long getAmount(int memberIndex) {
        Node member = root.children.get(memberIndex);
        return member == null ? 0 : member.amount;
    }

    /** Returns the allocations that it has released to get within the capacity. */
    private synchronized List<Allocation> resizeAllocation(Allocation allocation, long amount) {
        if (allocation.isReleased) {
            return List.of();
        }
        allocation.addAmount(amount - allocation.amount);
        if (root.amount <= limits.capacity()) {
            return List.of();
        }
        List<Allocation> victims = new ArrayList<>();
        while (root.amount > limits.capacity()) {
            Node key = selectVictim(selectVictim(root, allocation.member), allocation.key);
            Allocation victim = (Allocation) selectVictim(key, allocation);
            victim.release();
            victims.add(victim);
        }
        return victims;
    }

    private Node selectVictim(Node parent, Node requester) {
        Node victim = requester;
        long maxRank = -1;
        Node idleVictim = null;
        for (var entry : parent.children.entrySet()) {
            Node child = entry.getValue();
            boolean goesFirst =
                    child.amount > 0 && entry.getKey() instanceof Account account && isRevoked.test(account);
            long rank = child.amount + (goesFirst ? parent.amount : 0);
            if (rank > maxRank) {
                victim = child;
                idleVictim = null;
                maxRank = rank;
            }
            if (rank == maxRank) {
                if (child.equals(requester)) {
                    victim = child;
                } else if (idleVictim == null && !parent.equals(root) && child.hasIdleAllocation()) {
                    idleVictim = child;
                }
            }
        }
        return idleVictim == null ? victim : idleVictim;
    }

    /** One connection's or call's part of the resource. After its release or eviction, the methods do nothing. */
    public final class Allocation extends Node {
        private final Node key;
        private final Node member;
        private final Account account;
        private final BooleanSupplier isIdle;
        private final Runnable evictionHandler;
        private boolean isReleased;

        private Allocation(Node key, Account account, BooleanSupplier isIdle, Runnable evictionHandler) {
            super(key);
            this.key = key;
            this.account = account;
            this.isIdle = isIdle;
            this.evictionHandler = evictionHandler;
            member = Objects.requireNonNull(key.parent);
        }

        @Override
        boolean hasIdleAllocation() {
            return isIdle.getAsBoolean();
        }

        /** May evict this allocation too. */
        public void setAmount(long newAmount) {
            resizeAllocation(this, newAmount).forEach(victim -> victim.evictionHandler.run());
        }

        /** Makes this allocation and its key the newest. */
        public void resetAge() {
            synchronized (SharedResource.this) {
                if (!isReleased) {
                    key.children.putLast(this, this);
                    member.children.putLast(account, key);
                }
            }
        }

        public void release() {
            synchronized (SharedResource.this) {
                if (isReleased) {
                    return;
                }
                isReleased = true;
                addAmount(-amount);
                key.children.remove(this);
                if (key.children.isEmpty()) {
                    member.children.remove(account);
                }
            }
        }

        private void addAmount(long addedAmount) {
            for (Node node = this; node != null; node = node.parent) {
                node.amount += addedAmount;
            }
        }
    }
}
