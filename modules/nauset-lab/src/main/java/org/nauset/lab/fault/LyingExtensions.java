package org.nauset.lab.fault;

import io.grpc.ServerInterceptor;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.nauset.consensus.crypto.ClusterContext;
import org.nauset.consensus.crypto.NativeSignatureSchemes;
import org.nauset.consensus.crypto.ValidatorKeys;
import org.nauset.consensus.message.VerifiedMessage;
import org.nauset.consensus.port.CorePorts;
import org.nauset.lab.cluster.ScenarioKeys;
import org.nauset.protocol.crypto.Ed25519Keys;
import org.nauset.protocol.genesis.DealtCluster;
import org.nauset.protocol.genesis.Member;
import org.nauset.simulator.adversary.Adversary;
import org.nauset.simulator.adversary.MemberAccess;
import org.nauset.simulator.scenario.Fault;
import org.nauset.simulator.scenario.FaultAction;
import org.nauset.simulator.scenario.FaultClock;
import org.nauset.simulator.scenario.Scenario;

/** Adds the lying actions to a validator's other faults. All liars know one another's validator keys. */
final class LyingExtensions extends FaultExtensions {
    private final Function<ClusterContext, Adversary> adversaryFactory;
    private Adversary adversary;

    LyingExtensions(Scenario scenario, int validatorIndex, FaultClock clock, DealtCluster cluster) {
        super(scenario, validatorIndex, clock);
        ScenarioKeys keys = new ScenarioKeys(cluster, scenario.planMembership());
        adversaryFactory = epoch -> new Adversary(
                epoch,
                validatorIndex,
                epoch.getCommittee().members().stream()
                        .filter(member -> !scenario.isHonest(member.memberIndex()))
                        .collect(Collectors.toMap(Member::memberIndex, keys::findValidatorKey)),
                new MemberAccess(keys.createMemberKey(validatorIndex), Ed25519Keys::createSigningKey, (_, _) -> {}),
                scenario.faults().stream()
                        .map(fault -> endEntriesWithLoad(fault, scenario.load().durationSeconds()))
                        .toList(),
                clock::getFaultTimeSeconds,
                _ -> {},
                computeSeed(scenario, validatorIndex));
        adversary = adversaryFactory.apply(new ClusterContext(cluster.genesis(), new NativeSignatureSchemes()));
    }

    @Override
    public void handleEpochStart(ClusterContext cluster) {
        Adversary next = adversaryFactory.apply(cluster);
        next.inheritEnvelopes(adversary);
        adversary = next;
    }

    @Override
    public ValidatorKeys decorateKeys(ValidatorKeys keys) {
        return adversary.decorateKeys(keys);
    }

    @Override
    public CorePorts decoratePorts(CorePorts ports) {
        return adversary.decoratePorts(super.decoratePorts(ports));
    }

    @Override
    public VerifiedMessage rewriteMessage(VerifiedMessage message) {
        return adversary.rewriteMessage(message);
    }

    @Override
    public void observeMessage(int peerIndex, VerifiedMessage message) {
        adversary.observeMessage(peerIndex, message);
    }

    @Override
    public long runStep() {
        return adversary.runStep();
    }

    @Override
    public List<ServerInterceptor> getInterceptors() {
        return adversary.createClientInterceptors();
    }

    /** A run ends only when the order has stopped growing, so a lie that adds entries must not outlast the load. */
    private static Fault endEntriesWithLoad(Fault fault, double loadEndSeconds) {
        return fault.action() == FaultAction.ALTERNATE_ENROLMENTS && fault.isActiveAt(loadEndSeconds)
                ? Fault.createLie(
                        fault.atSeconds(),
                        loadEndSeconds,
                        fault.action(),
                        fault.validators(),
                        fault.conflictingUnitCount())
                : fault;
    }
}
