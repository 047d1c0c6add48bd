package org.nauset.lab.simulation.cluster;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.nauset.lab.adversary.Adversary;
import org.nauset.lab.adversary.MemberAccess;
import org.nauset.lab.scenario.Fault;
import org.nauset.lab.simulation.check.BlockTimeChecker;
import org.nauset.lab.simulation.check.LedgerChecker;
import org.nauset.lab.simulation.check.SigningChecker;
import org.nauset.lab.simulation.crypto.ClusterKeys;
import org.nauset.lab.simulation.engine.EventScheduler;
import org.nauset.lab.simulation.engine.SimulationContext;
import org.nauset.lab.simulation.network.DelayModel;
import org.nauset.lab.simulation.network.SimulatedNetwork;
import org.nauset.lab.simulation.workload.ClientApi;
import org.nauset.lab.simulation.workload.Workload;
import org.nauset.protocol.crypto.SigningKey;
import org.nauset.protocol.genesis.Genesis;

/** The validators of one run, their network and the checkers that observe them. */
public final class SimulatedCluster {
    final SimulationContext context;
    final ClusterKeys keys;
    final SimulatedNetwork network;
    final LedgerChecker ledger;
    final SigningChecker signing;
    final BlockTimeChecker blockTime;
    private final List<SimulatedValidator> validators = new ArrayList<>();
    private final Map<Integer, SigningKey> colluderKeys = new TreeMap<>();
    private List<Fault> lies = List.of();
    private double mutationProbability;

    public SimulatedCluster(
            SimulationContext context,
            ClusterKeys keys,
            DelayModel delayModel,
            long laneCapacityBytes,
            IntFunction<ValidatorOptions> options) {
        this.context = context;
        this.keys = keys;
        int validatorCount = keys.getGenesis().getValidatorCount();
        network = new SimulatedNetwork(context, keys.clusterContext(), delayModel, laneCapacityBytes, this::isHonest);
        ledger = new LedgerChecker(context, keys.clusterContext());
        signing = new SigningChecker(validatorCount);
        blockTime = new BlockTimeChecker(context, keys.getGenesis());
        for (int index = 0; index < validatorCount; index++) {
            validators.add(new SimulatedValidator(this, index, options.apply(index)));
        }
    }

    /** Makes every validator that the faults name a liar. Call before the validators start. */
    public void assignLies(List<Fault> faults) {
        lies = faults;
        faults.forEach(fault -> fault.validators()
                .forEach(index ->
                        colluderKeys.put(index, keys.validatorKeys().get(index).validatorKey())));
    }

    /** Makes the liars also send mutated and replayed messages. Call before the validators start. */
    public void setMutationProbability(double mutationProbability) {
        this.mutationProbability = mutationProbability;
    }

    public void startValidators() {
        validators.forEach(SimulatedValidator::startProcess);
    }

    /** Counts what the running processes have reached. Call once, at the end of a run. */
    public void stopValidators() {
        validators.forEach(SimulatedValidator::killProcess);
    }

    public SimulationContext getContext() {
        return context;
    }

    public Genesis getGenesis() {
        return keys.getGenesis();
    }

    public SimulatedNetwork getNetwork() {
        return network;
    }

    public LedgerChecker getLedger() {
        return ledger;
    }

    public SigningChecker getSigning() {
        return signing;
    }

    public List<SimulatedValidator> getValidators() {
        return validators;
    }

    public List<SimulatedValidator> listValidators(Predicate<SimulatedValidator> filter) {
        return validators.stream().filter(filter).toList();
    }

    public Workload createWorkload() {
        return new Workload(
                context,
                keys,
                ledger,
                validators.stream().<ClientApi>map(SimulatedClientApi::new).toList());
    }

    boolean isHonest(int validatorIndex) {
        return !colluderKeys.containsKey(validatorIndex);
    }

    /** Returns null unless the validator is a liar that mutates messages. */
    @Nullable
    MutatingNetwork createMutatingNetwork(int validatorIndex) {
        return isHonest(validatorIndex) || mutationProbability == 0
                ? null
                : new MutatingNetwork(
                        network.createPort(validatorIndex), context, keys, validatorIndex, mutationProbability);
    }

    /** Returns null for an honest validator. */
    @Nullable
    Adversary createAdversary(int validatorIndex) {
        return isHonest(validatorIndex)
                ? null
                : new Adversary(
                        keys.clusterContext(),
                        validatorIndex,
                        colluderKeys,
                        new MemberAccess(
                                keys.memberKeys().get(validatorIndex),
                                keys.suite()::createSigningKey,
                                (identity, envelope) ->
                                        ledger.registerClient(identity).recordSignedEnvelope(envelope)),
                        lies,
                        () -> (double) context.getNowMicros() / EventScheduler.MICROS_PER_SECOND,
                        context.random().nextLong());
    }
}
