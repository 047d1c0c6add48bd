package org.nauset.simulator.scripted;

import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.nauset.consensus.port.CoreTuning;
import org.nauset.consensus.port.HighLoadTuning;
import org.nauset.protocol.genesis.ProtocolParameters;
import org.nauset.protocol.version.ProtocolRules;
import org.nauset.simulator.cluster.ProcessTiming;
import org.nauset.simulator.crypto.SignatureSuite;
import org.nauset.simulator.network.DelayModel;
import org.nauset.simulator.scenario.Fault;
import org.nauset.storage.StoreSettings;

/** The settings of a {@link ScriptedCluster}. A test overwrites the defaults that matter to it. */
final class ClusterScript {
    int protocolVersion = ProtocolRules.NEWEST_VERSION;
    int validatorCount = 4;
    /** Machines that are stopped until the test starts them. */
    int spareCount;

    int gatewayCount = 1;
    int idleRoundIntervalMillis = 50;
    int gcDepth = 100;
    int snapshotInterval = 200;
    int maxPayloadBytes = 1024;
    long seed = 1;
    int maxUnitBytes = 512 << 10;
    CoreTuning tuning = CoreTuning.DEFAULTS;
    HighLoadTuning highLoad = HighLoadTuning.DEFAULTS;
    int maxUnitEnvelopes = 512;
    int maxUnitInstructions = 2048;
    int sequenceWindow = 65_536;
    long laneCapacityBytes = 64 << 20;
    UnaryOperator<StoreSettings> storeCustomizer = UnaryOperator.identity();
    SignatureSuite suite = SignatureSuite.FAST;
    ProcessTiming timing = ProcessTiming.INSTANT;
    /** Replaces timing for single validators. */
    Map<Integer, ProcessTiming> timingsByValidator = Map.of();

    DelayModel delayModel = (_, _) -> 5_000;
    /** These run no core; the test sends their messages through a {@link ByzantinePeer}. */
    List<Integer> byzantineIndexes = List.of();
    /** Lying actions of validators that do run a core. */
    List<Fault> lies = List.of();

    /** Lets the test call {@link ScriptedChanges#activateNewestVersion}. */
    void startInPreviousVersion() {
        protocolVersion = ProtocolRules.OLDEST_VOTING_VERSION;
    }

    /** Every validator treats every unit as light, as it does when all creators are equally busy. */
    boolean ignoresAcknowledgements;

    /** Every validator demands staging from its start. */
    boolean demandsStaging;

    ProtocolParameters createParameters() {
        return new ProtocolParameters(
                maxPayloadBytes,
                64 << 10,
                maxUnitBytes,
                maxUnitEnvelopes,
                maxUnitInstructions,
                "110",
                validatorCount,
                gcDepth,
                sequenceWindow,
                snapshotInterval,
                Math.max(64, gatewayCount),
                64);
    }
}
