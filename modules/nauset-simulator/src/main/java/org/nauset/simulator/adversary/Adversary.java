package org.nauset.simulator.adversary;

import com.google.common.collect.EvictingQueue;
import io.grpc.ServerInterceptor;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.DoubleSupplier;
import org.nauset.consensus.crypto.ClusterContext;
import org.nauset.consensus.crypto.ValidatorKeys;
import org.nauset.consensus.message.StagingDemand;
import org.nauset.consensus.message.VerifiedMessage;
import org.nauset.consensus.port.Clock;
import org.nauset.consensus.port.CorePorts;
import org.nauset.protocol.crypto.SigningKey;
import org.nauset.protocol.envelope.Envelope;
import org.nauset.protocol.genesis.Committee;
import org.nauset.simulator.scenario.Fault;
import org.nauset.simulator.scenario.FaultAction;

/**
 * Makes one validator lie as its faults say. Deterministic, given its seed and inputs. Decorate the keys and ports
 * before the core is built, then call observeMessage before each message and runStep after each step.
 */
public final class Adversary {
    private record ScheduledBehavior(Fault fault, ByzantineBehavior behavior) {}

    private final ClusterContext cluster;
    private final int ownIndex;
    private final Map<Integer, SigningKey> colluderKeys;
    private final List<Fault> faults;
    private final DoubleSupplier faultTimeSeconds;
    private final MemberAccess member;
    private final ClientTreatment clientTreatment = new ClientTreatment(this::isActive);
    private final Consumer<String> lieCounter;
    private final Random random;
    private final Queue<Envelope> withheldEnvelopes = EvictingQueue.create(StaleEnvelopesBehavior.MAX_WITHHELD_COUNT);
    private List<ScheduledBehavior> behaviors = List.of();
    private long demandEndRound;
    private long certifiedHeight;

    /**
     * The arguments name validators by member index. The adversary lies in the epoch of cluster.
     *
     * @param colluderKeys the validator key of every liar
     * @param faults any faults; only the lying ones that name ownIndex apply
     * @param faultTimeSeconds the current time on the faults' scale; thread-safe
     * @param lieCounter gets the name of a coverage counter whenever a lie has had an effect
     */
    public Adversary(
            ClusterContext cluster,
            int ownIndex,
            Map<Integer, SigningKey> colluderKeys,
            MemberAccess member,
            List<Fault> faults,
            DoubleSupplier faultTimeSeconds,
            Consumer<String> lieCounter,
            long seed) {
        this.lieCounter = lieCounter;
        this.cluster = cluster;
        Committee committee = cluster.getCommittee();
        this.ownIndex = committee.findCommitteeIndex(ownIndex);
        this.colluderKeys = new TreeMap<>();
        colluderKeys.forEach(
                (memberIndex, key) -> this.colluderKeys.put(committee.findCommitteeIndex(memberIndex), key));
        this.colluderKeys.remove(-1);
        this.member = member;
        this.faults = faults.stream()
                .filter(fault -> fault.action().isLying() && fault.validators().contains(ownIndex))
                .map(fault -> resolveStaggeredFork(fault, ownIndex))
                .toList();
        this.faultTimeSeconds = faultTimeSeconds;
        random = new Random(seed);
    }

    /** Takes over the envelopes that the same validator's adversary of the previous epoch has withheld. */
    public void inheritEnvelopes(Adversary previous) {
        withheldEnvelopes.addAll(previous.withheldEnvelopes);
    }

    public ValidatorKeys decorateKeys(ValidatorKeys keys) {
        return new ValidatorKeys(
                keys.validatorKey(),
                decorateShareKey(keys.beaconShareKey()),
                decorateShareKey(keys.checkpointShareKey()));
    }

    public CorePorts decoratePorts(CorePorts ports) {
        AdversaryContext context = new AdversaryContext(cluster, ownIndex, colluderKeys, ports, lieCounter, random);
        behaviors = faults.stream()
                .map(fault -> new ScheduledBehavior(fault, createBehavior(fault, context)))
                .toList();
        return new CorePorts(
                decorateClock(ports.clock()),
                ports.tasks(),
                new LyingNetwork(context, this::listActiveBehaviors),
                ports.store(),
                new LyingEnvelopeQueue(ports.envelopes(), this::listActiveBehaviors),
                block -> {
                    ports.blockListener().handleCertifiedBlock(block);
                    certifiedHeight = block.checkpoint().header().height();
                    behaviors.forEach(behavior -> behavior.behavior().observeBlock(block));
                },
                new LyingParentOverride(ports.parentOverride(), this::listActiveBehaviors, this::isStagingDemanded));
    }

    public ClientTreatment getClientTreatment() {
        return clientTreatment;
    }

    public List<ServerInterceptor> createClientInterceptors() {
        return List.of(
                new FalseClientResponses(clientTreatment::falsifiesResponses), new ServiceDenial(clientTreatment));
    }

    public void observeMessage(int peer, VerifiedMessage message) {
        if (message.getMessage() instanceof StagingDemand(long endRound)) {
            demandEndRound = Math.max(demandEndRound, endRound);
        }
        listActiveBehaviors().forEach(behavior -> behavior.observeMessage(peer, message));
    }

    public VerifiedMessage rewriteMessage(VerifiedMessage message) {
        VerifiedMessage rewritten = message;
        for (ScheduledBehavior behavior : behaviors) {
            rewritten = behavior.behavior().rewriteMessage(rewritten);
        }
        return rewritten;
    }

    /** Returns the monotonic milliseconds by which to call it again. */
    public long runStep() {
        return listActiveBehaviors().stream()
                .mapToLong(ByzantineBehavior::runStep)
                .min()
                .orElse(Long.MAX_VALUE);
    }

    /** Two lies need staged payloads, whatever the honest validators demand. */
    private boolean isStagingDemanded() {
        return certifiedHeight < demandEndRound
                || isActive(FaultAction.WITHHOLD_PAYLOADS)
                || isActive(FaultAction.EQUIVOCATE_PAYLOADS);
    }

    private boolean isActive(FaultAction action) {
        return faults.stream()
                .anyMatch(fault -> fault.action() == action && fault.isActiveAt(faultTimeSeconds.getAsDouble()));
    }

    private List<ByzantineBehavior> listActiveBehaviors() {
        double seconds = faultTimeSeconds.getAsDouble();
        return behaviors.stream()
                .filter(behavior -> behavior.fault().isActiveAt(seconds))
                .map(ScheduledBehavior::behavior)
                .toList();
    }

    private Clock decorateClock(Clock clock) {
        return new Clock() {
            @Override
            public long getMonotonicMillis() {
                return clock.getMonotonicMillis();
            }

            @Override
            public long getUptimeMillis() {
                // A liar's timestamps follow its wall clock without a limit.
                return getWallMillis();
            }

            @Override
            public long getWallMillis() {
                long wallMillis = clock.getWallMillis();
                for (ByzantineBehavior behavior : listActiveBehaviors()) {
                    wallMillis = behavior.rewriteWallMillis(wallMillis);
                }
                return wallMillis;
            }
        };
    }

    /** A bad share is well formed: a real share over another message. */
    private SigningKey decorateShareKey(SigningKey key) {
        return new SigningKey() {
            @Override
            public byte[] sign(byte[] message) {
                return key.sign(
                        isActive(FaultAction.BAD_SHARES) ? Arrays.copyOf(message, message.length + 1) : message);
            }

            @Override
            public byte[] getPublicKey() {
                return key.getPublicKey();
            }
        };
    }

    /** A staggered fork is a fork that each validator starts delay_ms after the one before it. */
    private static Fault resolveStaggeredFork(Fault fault, int ownIndex) {
        if (fault.action() != FaultAction.STAGGERED_FORK) {
            return fault;
        }
        double atSeconds = fault.atSeconds() + fault.validators().indexOf(ownIndex) * (fault.delayMs() / 1000.0);
        return Fault.createLie(
                Math.min(atSeconds, fault.untilSeconds()),
                fault.untilSeconds(),
                FaultAction.FORK,
                fault.validators(),
                fault.conflictingUnitCount());
    }

    private List<Integer> listCommitteeIndexes(Fault fault) {
        return fault.validators().stream()
                .map(cluster.getCommittee()::findCommitteeIndex)
                .filter(index -> index >= 0)
                .toList();
    }

    private ByzantineBehavior createBehavior(Fault fault, AdversaryContext context) {
        return switch (fault.action()) {
            case FORK -> new ForkBehavior(context, fault.conflictingUnitCount());
            case FORK_BOMB -> new ForkBombBehavior(context, listCommitteeIndexes(fault), fault.conflictingUnitCount());
            case WITHHOLD -> new WithholdBehavior(context, fault);
            case WITHHOLD_ATTESTATIONS -> new WithholdAttestationsBehavior(context);
            case FORK_PER_PEER -> new ForkPerPeerBehavior(context);
            case SPLIT_VOTES -> new SplitVotesBehavior(context, listCommitteeIndexes(fault));
            case CENSOR -> new CensorBehavior(context, () -> isActive(FaultAction.CENSOR));
            case FORGE -> new ForgeBehavior(context);
            case FALSE_RESPONSE -> new FalseResponseBehavior(context);
            case FLOOD -> new FloodBehavior(context);
            case FLOOD_INSTRUCTIONS -> SignatureFloodBehavior.createInstructionFlood(context, member);
            case FLOOD_ENROLMENTS -> SignatureFloodBehavior.createEnrolmentFlood(context, member);
            case FLOOD_FULL_UNITS -> SignatureFloodBehavior.createFullUnitFlood(context, member, fault.unitBytes());
            case WITHHOLD_PAYLOADS -> new WithholdPayloadsBehavior(context);
            case SPLIT_CONFIRMATIONS -> new SplitConfirmationsBehavior(context);
            case CONFIRM_TO_CREATOR -> new ConfirmToCreatorBehavior(context);
            case EQUIVOCATE_PAYLOADS -> new EquivocatePayloadsBehavior(context);
            case FLOOD_PAYLOADS ->
                new PayloadFloodBehavior(
                        context, SignatureFloodBehavior.createFullUnitFlood(context, member, fault.unitBytes()));
            case REUSE_PAYLOADS ->
                new ReusePayloadsBehavior(
                        context, SignatureFloodBehavior.createFullUnitFlood(context, member, fault.unitBytes()));
            case FALSE_PAYLOAD_HINTS -> new FalsePayloadHintsBehavior(context);
            case SKIP_STAGING -> new SkipStagingBehavior(context);
            case DEMAND_STAGING -> new DemandStagingBehavior(context);
            case FALSE_REPORTS -> new FalseReportsBehavior(context);
            case SHORT_DEMANDS -> new ShortDemandsBehavior(context, fault, faultTimeSeconds);
            case SILENCE -> new SilenceBehavior(context);
            case FALSE_ACKNOWLEDGEMENTS -> new FalseAcknowledgementsBehavior(context);
            case SELECTIVE_ACKNOWLEDGEMENTS -> new SelectiveAcknowledgementsBehavior(context);
            case LATE_ACKNOWLEDGEMENTS -> new LateAcknowledgementsBehavior(context, fault, faultTimeSeconds);
            case ABUSE_FORWARDING ->
                new AbuseForwardingBehavior(context, member, () -> isActive(FaultAction.ABUSE_FORWARDING));
            case SILENT_RELAY -> new SilentRelayBehavior(context);
            case SLOW_SERVICE -> new SlowServiceBehavior(context, fault, faultTimeSeconds);
            case FORGED_COPIES -> new ForgedCopiesBehavior(context);
            case UNORDERED_COPIES -> new UnorderedCopiesBehavior(context);
            case FORGED_SESSIONS -> new ForgedSessionsBehavior(context);
            case STALE_ENVELOPES -> new StaleEnvelopesBehavior(context, withheldEnvelopes);
            case ALTERNATE_ENROLMENTS -> new AlternateEnrolmentsBehavior(context, member);
            // The decorated keys and the ClientTreatment do all of these.
            case BAD_SHARES, CENSOR_GATEWAYS, CENSOR_SEQUENCES, FALSE_REFUSAL, WITHHOLD_RECEIPTS ->
                new ByzantineBehavior() {};
            default ->
                throw new IllegalArgumentException("action=" + fault.action().getName() + " is not a lying action");
        };
    }
}
