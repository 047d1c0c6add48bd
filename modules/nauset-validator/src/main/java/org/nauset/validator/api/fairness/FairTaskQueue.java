package org.nauset.validator.api.fairness;

import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/**
 * Deficit round robin among members, and within a member among its keys. A task's cost is known only after it has run,
 * so it becomes a debt that the following rounds repay. Not thread-safe.
 */
final class FairTaskQueue {
    /** The debt repaid per round: about the cost of the cheapest task. */
    private static final long QUANTUM_NANOS = 100_000;

    record Task(Account account, Runnable action) {}

    /** The root, a member or a key. */
    private static final class Node {
        /** In the order of their turns. A child without tasks stays until its debt is repaid. */
        final SequencedMap<Object, Node> children = new LinkedHashMap<>();

        final SequencedSet<Task> tasks = new LinkedHashSet<>();
        int taskCount;
        long debtNanos;

        Node getOrCreateChild(Object id) {
            return children.computeIfAbsent(id, _ -> new Node());
        }

        Node selectChild() {
            while (true) {
                Map.Entry<Object, Node> first = Objects.requireNonNull(children.firstEntry());
                Node child = first.getValue();
                if (child.debtNanos > 0) {
                    child.debtNanos -= QUANTUM_NANOS;
                    children.putLast(first.getKey(), child);
                } else if (child.taskCount == 0) {
                    children.pollFirstEntry();
                } else {
                    return child;
                }
            }
        }
    }

    private final Node root = new Node();

    boolean isEmpty() {
        return root.taskCount == 0;
    }

    /** Does nothing if the task is already queued. */
    void addTask(Task task) {
        Node member = root.getOrCreateChild(task.account().memberIndex());
        Node key = member.getOrCreateChild(task.account());
        if (key.tasks.add(task)) {
            addTaskCount(member, key, 1);
        }
    }

    void removeTask(Task task) {
        Node member = root.children.get(task.account().memberIndex());
        Node key = member == null ? null : member.children.get(task.account());
        if (member != null && key != null && key.tasks.remove(task)) {
            addTaskCount(member, key, -1);
            if (key.taskCount == 0 && key.debtNanos <= 0) {
                member.children.remove(task.account());
            }
        }
    }

    @Nullable
    Task pollTask() {
        if (isEmpty()) {
            return null;
        }
        Node member = root.selectChild();
        Node key = member.selectChild();
        addTaskCount(member, key, -1);
        return key.tasks.removeFirst();
    }

    /** Time for which nobody waited is free. */
    void recordCost(Account account, long costNanos) {
        if (isEmpty()) {
            root.children.clear();
            return;
        }
        Node member = root.getOrCreateChild(account.memberIndex());
        member.debtNanos += costNanos;
        member.getOrCreateChild(account).debtNanos += costNanos;
    }

    private void addTaskCount(Node member, Node key, int count) {
        root.taskCount += count;
        member.taskCount += count;
        key.taskCount += count;
    }
}
