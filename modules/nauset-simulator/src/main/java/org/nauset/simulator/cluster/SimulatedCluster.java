package org.nauset.simulator.cluster;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.nauset.consensus.crypto.ClusterContext;
import org.nauset.consensus.port.PeerNetwork;
import org.nauset.protocol.control.Epoch;
import org.nauset.protocol.crypto.SigningKey;
import org.nauset.protocol.genesis.Committee;
import org.nauset.protocol.genesis.Genesis;
import org.nauset.simulator.adversary.Adversary;
import org.nauset.simulator.adversary.MemberAccess;
import org.nauset.simulator.check.BlockTimeChecker;
import org.nauset.simulator.check.EpochCheckers;
import org.nauset.simulator.check.LedgerChecker;
import org.nauset.simulator.check.SigningChecker;
import org.nauset.simulator.check.VoteChecker;
import org.nauset.simulator.crypto.ClusterKeys;
import org.nauset.simulator.engine.EventScheduler;
import org.nauset.simulator.engine.SimulationContext;
import org.nauset.simulator.network.DelayModel;
import org.nauset.simulator.network.SimulatedNetwork;
import org.nauset.simulator.scenario.Fault;
import org.nauset.simulator.workload.ClientApi;
import org.nauset.simulator.workload.Workload;

/** The validators of one run, their network and the checkers that observe them. */
public final class SimulatedCluster {
    final SimulationContext context;
    final ClusterKeys keys;
    final SimulatedNetwork network;
    final LedgerChecker ledger;

    private final SimulatedConsortium consortium;
    private final Map<Integer, EpochCheckers> checkersByEpoch = new TreeMap<>();
    private final List<SimulatedValidator> validators = new ArrayList<>();
    private final Map<Integer, SigningKey> colluderKeys = new TreeMap<>();
    private List<Fault> lies = List.of();
    private IntPredicate stagingDemand = _ -> false;
    private double mutationProbability;
    private @Nullable FetchLies fetchLies;
    private Runnable changeStepListener = () -> {};

    public SimulatedCluster(
            SimulationContext context,
            ClusterKeys keys,
            DelayModel delayModel,
            long laneCapacityBytes,
            IntFunction<ValidatorOptions> options) {
        this(context, keys, 0, delayModel, laneCapacityBytes, options);
    }

    /** @param spareCount further machines, with the next member indexes, whose validators wait for a change that adds them */
    public SimulatedCluster(
            SimulationContext context,
            ClusterKeys keys,
            int spareCount,
            DelayModel delayModel,
            long laneCapacityBytes,
            IntFunction<ValidatorOptions> options) {
        this.context = context;
        this.keys = keys;
        int validatorCount = keys.getGenesis().getValidatorCount() + spareCount;
        network = new SimulatedNetwork(
                context, keys.clusterContext(), validatorCount, delayModel, laneCapacityBytes, this::isHonest);
        ledger = new LedgerChecker(context, keys.clusterContext());
        consortium = new SimulatedConsortium(this);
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

    /** Makes the liars also aim at their peers' fetching. Call before the validators start. */
    public void setFetchLies(FetchLies fetchLies) {
        this.fetchLies = fetchLies;
    }

    /** While stagingDemand accepts a validator's index, that validator demands staging without a cause. */
    public void setStagingDemand(IntPredicate stagingDemand) {
        this.stagingDemand = stagingDemand;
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

    public SimulatedConsortium getConsortium() {
        return consortium;
    }

    public EpochCheckers getCheckers(Epoch epoch) {
        return checkersByEpoch.computeIfAbsent(epoch.getNumber(), _ -> {
            Committee committee = epoch.committee();
            return new EpochCheckers(
                    committee,
                    new SigningChecker(committee.getValidatorCount()),
                    new BlockTimeChecker(context, keys.getGenesis(), epoch, ledger),
                    new VoteChecker(committee.getQuorumSize() - colluderKeys.size()));
        });
    }

    /** The listener runs whenever a validator changes its key directory, or certifies a block with a control record. */
    public void setChangeStepListener(Runnable listener) {
        changeStepListener = listener;
    }

    public List<SimulatedValidator> getValidators() {
        return validators;
    }

    public List<SimulatedValidator> listValidators(Predicate<SimulatedValidator> filter) {
        return validators.stream().filter(filter).toList();
    }

    public ClusterKeys getKeys() {
        return keys;
    }

    public List<ClientApi> listClientApis() {
        return validators.stream().<ClientApi>map(SimulatedClientApi::new).toList();
    }

    /** @param gatewayCount the workload uses this many of the first gateways of the genesis */
    public Workload createWorkload(int gatewayCount) {
        return new Workload(context, keys, gatewayCount, ledger, consortium::findMemberKey, listClientApis());
    }

    void reportChangeStep() {
        changeStepListener.run();
    }

    Collection<EpochCheckers> listCheckers() {
        return checkersByEpoch.values();
    }

    boolean demandsStaging(int validatorIndex) {
        return stagingDemand.test(validatorIndex);
    }

    boolean isHonest(int validatorIndex) {
        return !colluderKeys.containsKey(validatorIndex);
    }

    /** Returns null unless the validator is a liar that mutates messages. */
    @Nullable
    MutatingNetwork createMutatingNetwork(int validatorIndex, ClusterContext epochContext, PeerNetwork port) {
        return isHonest(validatorIndex) || mutationProbability == 0
                ? null
                : new MutatingNetwork(
                        port,
                        context,
                        epochContext,
                        keys.validatorKeys().get(validatorIndex).validatorKey(),
                        epochContext.getCommittee().findCommitteeIndex(validatorIndex),
                        mutationProbability);
    }

    /** Returns null unless the validator is a liar that aims at fetching. */
    @Nullable
    FetchLiarNetwork createFetchLiarNetwork(int validatorIndex, ClusterContext epochContext, PeerNetwork port) {
        return isHonest(validatorIndex) || fetchLies == null
                ? null
                : new FetchLiarNetwork(
                        port,
                        context,
                        epochContext,
                        keys.validatorKeys().get(validatorIndex).validatorKey(),
                        epochContext.getCommittee().findCommitteeIndex(validatorIndex),
                        fetchLies);
    }

    /** Returns null for an honest validator. */
    @Nullable
    Adversary createAdversary(int validatorIndex, ClusterContext epochContext) {
        return isHonest(validatorIndex)
                ? null
                : new Adversary(
                        epochContext,
                        validatorIndex,
                        colluderKeys,
                        new MemberAccess(
                                keys.memberKeys().get(validatorIndex),
                                keys.suite()::createSigningKey,
                                (identity, envelope) ->
                                        ledger.registerClient(identity).recordSignedEnvelope(envelope)),
                        lies,
                        () -> (double) context.getNowMicros() / EventScheduler.MICROS_PER_SECOND,
                        context.coverage()::incrementCount,
                        context.random().nextLong());
    }
}
