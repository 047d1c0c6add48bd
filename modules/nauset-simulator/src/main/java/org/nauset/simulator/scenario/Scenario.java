package org.nauset.simulator.scenario;

import static org.nauset.simulator.scenario.RangeChecks.checkIndexes;
import static org.nauset.simulator.scenario.RangeChecks.checkLength;
import static org.nauset.simulator.scenario.RangeChecks.checkRange;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.nauset.protocol.genesis.ProtocolParameters;
import org.nauset.protocol.version.ProtocolRules;

/**
 * A validated scenario with its defaults filled in. {@link ScenarioFile} reads and writes it. Member i runs validator
 * i. The <i>time origin</i> of a run is the start of warm-up; <i>fault time</i> counts from the end of warm-up.
 *
 * @param protocolVersion the version of the genesis
 * @param validatorSettings additional keys of every validator.toml
 * @param readerCount how many readers follow the order from the start of the warm-up
 */
public record Scenario(
        long seed,
        int protocolVersion,
        int validatorCount,
        int gatewayCount,
        int readerCount,
        List<Reader> lateReaders,
        Network network,
        Load load,
        List<Fault> faults,
        ProtocolParameters parameters,
        Map<String, Object> validatorSettings,
        ClientSettings clientSettings) {

    static final int MAX_GATEWAY_COUNT = 400_000;

    /** Each reader has its own threads and verifies the whole order. */
    private static final int MAX_READER_COUNT = 200;
    /** A gateway keeps about eight connections, and opens a replacement before it closes one. */
    private static final int CONNECTIONS_PER_GATEWAY = 10;

    public Scenario {
        MembershipPlan membership = MembershipPlan.create(validatorCount, faults);
        membership.checkChanges();
        checkRange(
                "protocol_version", protocolVersion, ProtocolRules.OLDEST_VOTING_VERSION, ProtocolRules.NEWEST_VERSION);
        checkRange("reader_count", readerCount, 0, MAX_READER_COUNT - lateReaders.size());
        for (Reader reader : lateReaders) {
            checkRange("at_seconds", reader.atSeconds(), 0, load.durationSeconds());
            checkRange("site", reader.site(), 0, network.countSites() - 1);
            checkIndexes("validators", reader.validators(), membership.countValidators());
        }
        lateReaders = List.copyOf(lateReaders);
        if (load.sealsInstructions() && membership.listPermanentMembers().size() < Math.max(2, validatorCount)) {
            throw new IllegalArgumentException("seals_instructions needs at least 2 members, and none that is removed");
        }
        checkRange("gateway_count", gatewayCount, 1, MAX_GATEWAY_COUNT);
        checkRange("payload_bytes", load.payloadBytes(), 0, parameters.maxPayloadBytes());
        if (!network.validatorSites().isEmpty()) {
            checkLength("validator_sites", network.validatorSites(), membership.countValidators());
        }
        if (!load.gatewayCounts().isEmpty()) {
            checkLength("gateway_counts", load.gatewayCounts(), validatorCount);
            List<Integer> permanentMembers = membership.listPermanentMembers();
            IntStream.range(0, validatorCount)
                    .filter(index -> !permanentMembers.contains(index))
                    .forEach(index -> checkRange(
                            "gateway_counts of a removed member",
                            load.gatewayCounts().get(index),
                            0,
                            0));
            int sum = load.gatewayCounts().stream().mapToInt(Integer::intValue).sum();
            if (sum != gatewayCount) {
                throw new IllegalArgumentException(
                        "gateway_counts has sum=%s; expected gateway_count=%s".formatted(sum, gatewayCount));
            }
        }
        for (Fault fault : faults) {
            checkIndexes("validators", fault.validators(), membership.countValidators());
            checkIndexes("peers", fault.peers(), membership.countValidators());
            checkIndexes("gateways", fault.gateways(), gatewayCount);
        }
        for (Burst burst : load.bursts()) {
            checkRange("payload_bytes", burst.payloadBytes(), 0, parameters.maxPayloadBytes());
            checkIndexes("gateways", burst.gateways(), gatewayCount);
            checkIndexes("members", burst.members(), validatorCount);
        }
        faults = List.copyOf(faults);
    }

    public MembershipPlan planMembership() {
        return MembershipPlan.create(validatorCount, faults);
    }

    /** Returns validatorCount plus the validators that reconfigurations add. */
    public int countAllValidators() {
        return planMembership().countValidators();
    }

    public int getValidatorSite(int validatorIndex) {
        return network.validatorSites().isEmpty()
                ? validatorIndex % network.countSites()
                : network.validatorSites().get(validatorIndex);
    }

    /** Returns the member index of each gateway. */
    public List<Integer> computeGatewayMembers() {
        if (load.gatewayCounts().isEmpty()) {
            List<Integer> members = planMembership().listPermanentMembers();
            return IntStream.range(0, gatewayCount)
                    .mapToObj(gatewayIndex -> members.get(gatewayIndex % members.size()))
                    .toList();
        }
        List<Integer> gatewayMembers = new ArrayList<>(gatewayCount);
        for (int memberIndex = 0; memberIndex < validatorCount; memberIndex++) {
            gatewayMembers.addAll(Collections.nCopies(load.gatewayCounts().get(memberIndex), memberIndex));
        }
        return Collections.unmodifiableList(gatewayMembers);
    }

    /** Returns the readers by index: one site after another for {@code readerCount}, then the late ones. */
    public List<Reader> listReaders() {
        return Stream.concat(
                        IntStream.range(0, readerCount)
                                .mapToObj(index ->
                                        new Reader(-load.warmupSeconds(), index % network.countSites(), List.of())),
                        lateReaders.stream())
                .toList();
    }

    /** Returns the member index of each reader: the member at its site, if there is one, with the fewest readers. */
    public List<Integer> computeReaderMembers() {
        List<Integer> members = new ArrayList<>();
        for (Reader reader : listReaders()) {
            members.add(planMembership().listPermanentMembers().stream()
                    .min(Comparator.comparing((Integer member) -> getValidatorSite(member) != reader.site())
                            .thenComparingInt(member -> Collections.frequency(members, member)))
                    .orElseThrow());
        }
        return members;
    }

    /** Returns the connections per gateway by which a run on one machine sizes its processes. */
    public int estimateGatewayConnectionCount() {
        return Math.min(validatorCount + 1, CONNECTIONS_PER_GATEWAY);
    }

    /** Returns the faults that list {@code validatorIndex}, except gateway_restart and reconfigure. */
    public List<Fault> getValidatorFaults(int validatorIndex) {
        return faults.stream()
                .filter(fault -> fault.action() != FaultAction.GATEWAY_RESTART
                        && fault.action() != FaultAction.RECONFIGURE
                        && fault.validators().contains(validatorIndex))
                .toList();
    }

    /** Returns the validators that any fault with a selected action lists. */
    public Set<Integer> findValidators(Predicate<FaultAction> actionFilter) {
        return faults.stream()
                .filter(fault -> actionFilter.test(fault.action()))
                .flatMap(fault -> fault.validators().stream())
                .collect(Collectors.toSet());
    }

    /** Returns whether the validator has no lying action at any time. A crashed validator is honest. */
    public boolean isHonest(int validatorIndex) {
        return getValidatorFaults(validatorIndex).stream()
                .noneMatch(fault -> fault.action().isLying());
    }

    /**
     * Returns whether a gateway_restart applies to a gateway: to those in {@code gateways} and to those of the members
     * in {@code validators}, or to all if both lists are empty.
     */
    public static boolean isGatewayAffected(Fault fault, int gatewayIndex, int memberIndex) {
        return fault.action() == FaultAction.GATEWAY_RESTART
                && ((fault.gateways().isEmpty() && fault.validators().isEmpty())
                        || fault.gateways().contains(gatewayIndex)
                        || fault.validators().contains(memberIndex));
    }

    /** Returns the fault time of the end of the load, or of the last start or end of a fault within the drain. */
    public double computeLastChangeSeconds() {
        return faults.stream()
                .flatMapToDouble(fault -> DoubleStream.of(fault.atSeconds(), fault.untilSeconds()))
                .filter(seconds -> seconds < load.getDrainEndSeconds())
                .reduce(load.durationSeconds(), Math::max);
    }

    /** Returns whether the faults that outlast the drain list so few validators that every instruction must finish. */
    public boolean keepsQuorum() {
        List<Integer> members = planMembership().listMembersAt(load.getDrainEndSeconds());
        long faultyCount = members.stream()
                .filter(validatorIndex -> getValidatorFaults(validatorIndex).stream()
                        .anyMatch(fault -> fault.action() != FaultAction.SHARED_CORES
                                && fault.isActiveAt(load.getDrainEndSeconds())))
                .count();
        return 3 * faultyCount < members.size();
    }

    /** Converts a Unix time to fault time, which is negative during warm-up. */
    public double toFaultTimeSeconds(long originUnixMillis, long unixMillis) {
        return (unixMillis - originUnixMillis) / 1000.0 - load.warmupSeconds();
    }
}
