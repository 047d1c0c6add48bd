package org.nauset.lab.check;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.nauset.lab.history.GatewayHistory;
import org.nauset.lab.history.OrderDigest;
import org.nauset.lab.history.ShardHistory;
import org.nauset.lab.history.ViolationLog;

/** Checks a run against the safety promises. A missing part is a violation, because it leaves something unchecked. */
public final class HistoryChecker {
    private final int gatewayCount;
    private final Set<Integer> honestValidators;
    private final Set<Integer> enrollingMembers;
    private final boolean hasRetention;

    /**
     * @param enrollingMembers the members whose lying validators enrol further gateways
     * @param hasRetention true if validators may have deleted old entries
     */
    public HistoryChecker(
            int gatewayCount, Set<Integer> honestValidators, Set<Integer> enrollingMembers, boolean hasRetention) {
        this.enrollingMembers = enrollingMembers;
        this.gatewayCount = gatewayCount;
        this.honestValidators = new TreeSet<>(honestValidators);
        this.hasRetention = hasRetention;
    }

    /**
     * Returns the number of gateways whose receipts could not be compared with the order.
     *
     * @param history the results of all load shards and of the honest validators
     * @param hasFinalQuorum true if the cluster had a quorum after the last receipt. Otherwise only validators that are
     *     down may hold the newest blocks, so a receipt beyond every order is unchecked and not lost.
     */
    public int checkHistory(RunHistory history, boolean hasFinalQuorum, ViolationLog violations) {
        checkValidators(history, violations);
        List<GatewayHistory> gateways = collectGateways(history.shards(), violations);
        history.readers().forEach(reader -> violations.addViolations(reader.violations()));
        if (!hasFinalQuorum && history.orders().isEmpty()) {
            return gatewayCount;
        }
        OrderDigest order = OrderChecker.checkOrders(history.orders(), hasRetention, violations);
        if (order == null) {
            return gatewayCount;
        }
        if (order.gatewayEntryCounts().size() != gatewayCount) {
            violations.addViolation(
                    "the order of validator=%d has gatewayCount=%d; expected %d",
                    order.validatorIndex(), order.gatewayEntryCounts().size(), gatewayCount);
            return gatewayCount;
        }
        if (order.endPosition() == 0) {
            violations.addViolation("the longest order has endPosition=0, so the run checked nothing");
        }
        order.otherClientMembers().stream()
                .filter(memberIndex -> !enrollingMembers.contains(memberIndex))
                .forEach(memberIndex -> violations.addViolation(
                        "the order has an entry of member=%d from a client that is not a gateway of the run",
                        memberIndex));
        history.readers().forEach(reader -> OrderChecker.checkReader(reader, order, violations));
        List<GatewayHistory> checkedGateways = gateways.stream()
                .filter(gateway -> hasFinalQuorum || gateway.lastPosition() < order.endPosition())
                .toList();
        checkedGateways.forEach(new ReceiptChecker(order, history.unreceiptedEntries(), violations)::checkGateway);
        return gatewayCount - checkedGateways.size();
    }

    private void checkValidators(RunHistory history, ViolationLog violations) {
        Set<Integer> unreportedValidators = new TreeSet<>(honestValidators);
        for (ValidatorReport report : history.reports()) {
            int validatorIndex = report.validatorIndex();
            unreportedValidators.remove(validatorIndex);
            report.violations()
                    .forEach(violation -> violations.addViolation("validator=%d: %s", validatorIndex, violation));
            if (report.isRunning()
                    && history.orders().stream().noneMatch(order -> order.validatorIndex() == validatorIndex)) {
                violations.addViolation("the order of running validator=%d is missing", validatorIndex);
            }
            for (int mutedIndex : report.mutedValidators()) {
                if (honestValidators.contains(mutedIndex)) {
                    violations.addViolation("validator=%d muted honest validator=%d", validatorIndex, mutedIndex);
                }
            }
        }
        unreportedValidators.forEach(index -> violations.addViolation("the report of validator=%d is missing", index));
    }

    private List<GatewayHistory> collectGateways(List<ShardHistory> shards, ViolationLog violations) {
        BitSet seenGateways = new BitSet(gatewayCount);
        List<GatewayHistory> gateways = new ArrayList<>();
        for (ShardHistory shard : shards) {
            violations.addViolations(shard.violations());
            for (GatewayHistory gateway : shard.gateways()) {
                int gatewayIndex = gateway.gatewayIndex();
                if (gatewayIndex >= gatewayCount || seenGateways.get(gatewayIndex)) {
                    violations.addViolation(
                            "shard=%s has gateway=%d, which is in another shard or not in the scenario",
                            shard.shardName(), gatewayIndex);
                } else {
                    seenGateways.set(gatewayIndex);
                    gateways.add(gateway);
                }
            }
        }
        if (gateways.size() < gatewayCount) {
            violations.addViolation(
                    "the load results have gatewayCount=%d; expected %d (the first missing is gateway=%d)",
                    gateways.size(), gatewayCount, seenGateways.nextClearBit(0));
        }
        return gateways;
    }
}
