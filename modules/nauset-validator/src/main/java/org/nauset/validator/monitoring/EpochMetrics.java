package org.nauset.validator.monitoring;

import com.google.common.collect.Sets;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import org.nauset.consensus.port.EpochStatus;
import org.nauset.metrics.MetricRegistry;
import org.nauset.protocol.genesis.Committee;
import org.nauset.validator.api.ServiceStatus;

/** The epoch and its reconfiguration. It also keeps the series with a peer or member label to the current members. */
public final class EpochMetrics {
    private final MetricRegistry metrics;
    private final Supplier<ServiceStatus> status;
    private final List<IntConsumer> memberRegistrars;
    private Set<Integer> registeredMembers = Set.of();

    private EpochMetrics(MetricRegistry metrics, Supplier<ServiceStatus> status, List<IntConsumer> memberRegistrars) {
        this.metrics = metrics;
        this.status = status;
        this.memberRegistrars = memberRegistrars;
    }

    /** @param memberRegistrars each adds series for one member index */
    public static void register(
            MetricRegistry metrics, Supplier<ServiceStatus> status, List<IntConsumer> memberRegistrars) {
        metrics.addSampler(new EpochMetrics(metrics, status, memberRegistrars)::updateMembers);
        Supplier<Committee> committee = () -> status.get().getCommittee();
        metrics.addGauge(
                "epoch",
                "The number of the current epoch.",
                () -> committee.get().epoch());
        metrics.addGauge(
                "protocol_version",
                "The protocol version of the epoch.",
                () -> committee.get().protocolVersion());
        metrics.addGauge(
                "members",
                "Members in the epoch, absent ones included.",
                () -> committee.get().getValidatorCount());
        metrics.addGauge(
                "absent_members",
                "Members that got no key shares of the epoch.",
                () -> committee.get().getAbsentCount());
        metrics.addGauge(
                "reconfiguring",
                "1 from the start of a reconfiguration to its completion or cancellation.",
                () -> status.get().epoch().change().start() == null ? 0 : 1);
        for (EpochStatus.Role role : EpochStatus.Role.values()) {
            metrics.addGauge(
                    "role",
                    "1 for this validator's role in the epoch.",
                    () -> status.get().epoch().role() == role ? 1 : 0,
                    "role",
                    role.name().toLowerCase(Locale.ROOT));
        }
    }

    private void updateMembers() {
        Set<Integer> members = Set.copyOf(status.get().getCommittee().listMemberIndexes());
        for (int removedIndex : Sets.difference(registeredMembers, members)) {
            metrics.removeSeries("peer", Integer.toString(removedIndex));
            metrics.removeSeries("member", Integer.toString(removedIndex));
        }
        for (int addedIndex : Sets.difference(members, registeredMembers)) {
            memberRegistrars.forEach(registrar -> registrar.accept(addedIndex));
        }
        registeredMembers = members;
    }
}
