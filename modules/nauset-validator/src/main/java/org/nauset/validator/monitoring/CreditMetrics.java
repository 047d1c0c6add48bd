package org.nauset.validator.monitoring;

import java.util.Locale;
import java.util.function.IntConsumer;
import org.nauset.metrics.MetricRegistry;
import org.nauset.validator.submission.CreditAllocator;
import org.nauset.validator.submission.CreditStatistics;

/** Which resource limits the validator, and which members that affects. */
final class CreditMetrics {
    private CreditMetrics() {}

    /** Returns what registers the series of one member. */
    static IntConsumer register(MetricRegistry metrics, CreditAllocator credit) {
        metrics.addGauge(
                "credit_window_bytes",
                "The cost that may be accepted or granted and not yet final.",
                () -> credit.getStatistics().windowCost());
        metrics.addGauge(
                "credit_used_bytes",
                "The used part of the credit window.",
                () -> credit.getStatistics().usedCost());
        metrics.addCounter(
                "credit_overdrafts",
                "Times that a connection was not read because it had sent without credit.",
                () -> credit.getStatistics().overdraftCount());
        for (CreditStatistics.Limit limit : CreditStatistics.Limit.values()) {
            metrics.addGauge(
                    "credit_limited",
                    "1 while credit is scarce for lack of this resource. unit_size means the genesis limits, and"
                            + " finality_latency the disk or the other validators.",
                    () -> credit.getStatistics().limits().contains(limit) ? 1 : 0,
                    "resource",
                    limit.name().toLowerCase(Locale.ROOT));
        }
        return memberIndex -> metrics.addGauge(
                "member_overloaded",
                "1 while the member's gateways are told to refuse instructions.",
                () -> credit.isMemberOverloaded(memberIndex) ? 1 : 0,
                "member",
                Integer.toString(memberIndex));
    }
}
