package org.nauset.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Preconditions;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;
import org.junit.jupiter.api.Test;
import org.nauset.consensus.port.CoreStatus;
import org.nauset.protocol.crypto.SigningKey;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.envelope.EntryKind;
import org.nauset.protocol.envelope.Envelope;
import org.nauset.protocol.genesis.ClientIdentity;
import org.nauset.protocol.genesis.ClientRole;
import org.nauset.protocol.genesis.ProtocolParameters;
import org.nauset.simulator.cluster.ProcessTiming;
import org.nauset.simulator.engine.EventScheduler;
import org.nauset.simulator.scenario.Fault;
import org.nauset.simulator.scenario.FaultAction;

/**
 * The promised p99 of finality, in simulated time: 16 validators with the default unit limits and round trips of 70 ms.
 * Only the verification of envelopes costs CPU time.
 */
class FinalityLatencyTest {
    private static final long PROMISED_P99_MILLIS = 3000;
    private static final int VALIDATOR_COUNT = 16;
    private static final int FAULT_BOUND = 5;
    private static final ProtocolParameters DEFAULTS = ProtocolParameters.createDefaults(VALIDATOR_COUNT);
    private static final List<Integer> SUBMITTER_INDEXES =
            IntStream.range(FAULT_BOUND + 1, VALIDATOR_COUNT).boxed().toList();
    private static final int SUBMISSION_INTERVAL_MILLIS = 20;

    /** The measured costs of one check, and the cores that a busy four-core host leaves to its verification workers. */
    private static final int INSTRUCTION_CHECK_MICROS = 45;

    private static final int ENROLMENT_CHECK_MICROS = 135;
    private static final double VERIFICATION_CORE_COUNT = 0.7;

    private final Histogram latencyMillis = new Histogram(3);
    private long seed = 1;
    private long nextSequence;
    private long submittedCount;
    /** Latency counts from the submission, or from this time if that is later. */
    private long quorumMicros;

    @Test
    void meetsTheLatencyPromiseWithoutAFlood() {
        ScriptedCluster cluster = startCluster(ENROLMENT_CHECK_MICROS, List.of());

        submitLoad(cluster, 5000);

        assertPromisedLatency(cluster);
    }

    @Test
    void meetsTheLatencyPromiseUnderAFloodOfEmptyInstructions() {
        ScriptedCluster cluster = startFloodedCluster(INSTRUCTION_CHECK_MICROS, FaultAction.FLOOD);
        supplyFlooders(cluster, _ -> cluster.signInstructions(nextSequence++, ""));

        submitLoad(cluster, 5000);

        assertPromisedLatency(cluster);
    }

    @Test
    void meetsTheLatencyPromiseUnderAFloodOfRepeatedEnrolments() {
        ScriptedCluster cluster = startFloodedCluster(ENROLMENT_CHECK_MICROS, FaultAction.FLOOD);
        supplyFlooders(cluster, index -> signEnrolment(cluster, index % VALIDATOR_COUNT));

        submitLoad(cluster, 5000);

        assertPromisedLatency(cluster);
    }

    /** These instructions never become final, and the flooders' invented attestations displace their real ones. */
    @Test
    void meetsTheLatencyPromiseUnderAFloodOfInstructionsThatNoLiarAttests() {
        // The result depends on the units' digests, so one seed can pass by chance.
        for (seed = 1; seed <= 3; seed++) {
            latencyMillis.reset();
            submittedCount = 0;
            nextSequence = 0;
            ScriptedCluster cluster =
                    startFloodedCluster(INSTRUCTION_CHECK_MICROS, FaultAction.FLOOD_INSTRUCTIONS, FaultAction.FLOOD);
            cluster.runFor(3000);

            submitLoad(cluster, 5000);

            assertPromisedLatency(cluster);
        }
    }

    @Test
    void meetsTheLatencyPromiseFromTheEndOfAPauseOfSixValidators() {
        ScriptedCluster cluster = startCluster(INSTRUCTION_CHECK_MICROS, List.of());
        IntStream.rangeClosed(0, FAULT_BOUND)
                .forEach(index -> cluster.getValidator(index).changePauseCount(1));
        submitLoad(cluster, 5000);
        assertThat(latencyMillis.getTotalCount()).isZero();

        quorumMicros = getNowMicros(cluster);
        IntStream.rangeClosed(0, FAULT_BOUND)
                .forEach(index -> cluster.getValidator(index).changePauseCount(-1));
        submitLoad(cluster, 3000);

        assertPromisedLatency(cluster);
    }

    @Test
    void finalizesAnInstructionInTimeAfterACrashOfAllValidators() {
        ScriptedCluster cluster = startCluster(INSTRUCTION_CHECK_MICROS, List.of());
        cluster.runLoad(0, 200, SUBMITTER_INDEXES);
        nextSequence = 200;
        IntStream.range(0, VALIDATOR_COUNT).forEach(cluster::stopValidator);
        cluster.runFor(5000);

        long restartMicros = getNowMicros(cluster);
        IntStream.range(0, VALIDATOR_COUNT).forEach(cluster::startValidator);
        cluster.waitUntilAll("phase=ACTIVE", status -> status.phase() == CoreStatus.Phase.ACTIVE);
        submitLoad(cluster, SUBMISSION_INTERVAL_MILLIS);
        cluster.waitUntil("finality", () -> latencyMillis.getTotalCount() == submittedCount);

        assertThat((getNowMicros(cluster) - restartMicros) / EventScheduler.MICROS_PER_MILLI)
                .isLessThanOrEqualTo(PROMISED_P99_MILLIS);
    }

    private ScriptedCluster startFloodedCluster(int checkMicros, FaultAction... actions) {
        List<Integer> flooderIndexes = IntStream.range(0, FAULT_BOUND).boxed().toList();
        return startCluster(
                checkMicros,
                Stream.of(actions)
                        .map(action -> Fault.createLie(0, Fault.NO_END_SECONDS, action, flooderIndexes, 2))
                        .toList());
    }

    private ScriptedCluster startCluster(int checkMicros, List<Fault> lies) {
        return new ScriptedCluster(script -> {
            script.seed = seed;
            script.validatorCount = VALIDATOR_COUNT;
            script.maxUnitBytes = DEFAULTS.maxUnitBytes();
            script.maxUnitEnvelopes = DEFAULTS.maxUnitEnvelopes();
            script.maxUnitInstructions = DEFAULTS.maxUnitInstructions();
            script.delayModel = (_, _) -> 35_000;
            script.timing = new ProcessTiming(
                    (scheduler, _) ->
                            new SlowVerificationHost(scheduler, Math.round(checkMicros / VERIFICATION_CORE_COUNT)),
                    0,
                    0,
                    0);
            script.lies = lies;
        });
    }

    /** Flooders repeat the envelopes of honest units. This submits enough distinct ones to fill a unit. */
    private static void supplyFlooders(ScriptedCluster cluster, IntFunction<Envelope> envelopeFactory) {
        for (int index = 0; index < DEFAULTS.maxUnitEnvelopes(); index++) {
            cluster.submitEnvelope(
                    SUBMITTER_INDEXES.get(index % SUBMITTER_INDEXES.size()), envelopeFactory.apply(index));
        }
        cluster.runFor(3000);
    }

    private static Envelope signEnrolment(ScriptedCluster cluster, int memberIndex) {
        SigningKey key = cluster.keys
                .suite()
                .generateSigningKey(cluster.simulation.getContext().random());
        ClientIdentity gateway = new ClientIdentity(ClientRole.GATEWAY, memberIndex, Bytes.wrap(key.getPublicKey()));
        return cluster.recordSigned(
                gateway,
                Envelope.signRegistration(
                        cluster.getSigningContext(),
                        cluster.keys.memberKeys().get(memberIndex),
                        EntryKind.ENROLMENT,
                        gateway));
    }

    private static long getNowMicros(ScriptedCluster cluster) {
        return cluster.simulation.getContext().getNowMicros();
    }

    private void submitLoad(ScriptedCluster cluster, int durationMillis) {
        for (int index = 0; index < durationMillis / SUBMISSION_INTERVAL_MILLIS; index++) {
            submittedCount++;
            cluster.getValidator(SUBMITTER_INDEXES.get(index % SUBMITTER_INDEXES.size()))
                    .submitEnvelopes(
                            List.of(cluster.signInstructions(nextSequence++, "payment")),
                            micros -> latencyMillis.recordValue(Math.min(micros, getNowMicros(cluster) - quorumMicros)
                                    / EventScheduler.MICROS_PER_MILLI));
            cluster.runFor(SUBMISSION_INTERVAL_MILLIS);
        }
    }

    private void assertPromisedLatency(ScriptedCluster cluster) {
        for (int count = 0; latencyMillis.getTotalCount() < submittedCount; count++) {
            Preconditions.checkState(
                    count < 600, "finalCount=%s; expected %s", latencyMillis.getTotalCount(), submittedCount);
            cluster.runFor(100);
        }
        assertThat(latencyMillis.getValueAtPercentile(99)).isLessThanOrEqualTo(PROMISED_P99_MILLIS);
    }
}
