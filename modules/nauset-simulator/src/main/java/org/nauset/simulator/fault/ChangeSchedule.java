package org.nauset.simulator.fault;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.nauset.protocol.control.ChangeState;
import org.nauset.protocol.control.ControlRecord;
import org.nauset.protocol.control.Proposal;
import org.nauset.protocol.control.ProposalBuilder;
import org.nauset.protocol.encoding.MalformedException;
import org.nauset.protocol.encoding.WireFormat;
import org.nauset.protocol.envelope.Attributes;
import org.nauset.protocol.envelope.Envelope;
import org.nauset.protocol.genesis.Committee;
import org.nauset.protocol.genesis.Member;
import org.nauset.protocol.genesis.ProtocolParameters;
import org.nauset.protocol.version.ProtocolRules;
import org.nauset.simulator.check.ChangeChecker;
import org.nauset.simulator.cluster.SimulatedCluster;
import org.nauset.simulator.cluster.SimulatedConsortium;
import org.nauset.simulator.cluster.SimulatedValidator;
import org.nauset.simulator.engine.EventScheduler;
import org.nauset.simulator.engine.SeededRandom;
import org.nauset.simulator.engine.SimulationContext;

/**
 * The members of a run that changes its committee. They propose random changes until the planned number of epochs has
 * started, and cancel some at random. They also cancel a change that a faulty recipient blocks, and then name it absent.
 */
public final class ChangeSchedule {
    private static final long POLL_INTERVAL_MICROS = 100_000;
    private static final long BLOCKED_CHANGE_MICROS = 8 * EventScheduler.MICROS_PER_SECOND;

    private final SimulatedCluster cluster;
    private final SimulationContext context;
    private final SeededRandom random;
    private final FaultPeriod period;
    private final SimulatedConsortium consortium;
    private final ChangeChecker changes;
    private final RollingUpgrade upgrade;
    private final ExpiringMemberKeys expiringKeys;
    private final int lastEpoch;

    /** The records that the members have approved in the current state. */
    private final List<ControlRecord> pendingRecords = new ArrayList<>();

    /** A former member or a liar may submit it again. */
    private @Nullable ControlRecord obsoleteRecord;

    private int observedEpoch = -1;
    private long observedCounter;
    private long stateMicros;
    private long actionMicros;
    private boolean excludesFaultyMembers;

    private ChangeSchedule(SimulatedCluster cluster, long periodMicros, int lastEpoch) {
        this.cluster = cluster;
        this.lastEpoch = lastEpoch;
        context = cluster.getContext();
        random = context.random();
        period = new FaultPeriod(cluster, periodMicros);
        consortium = cluster.getConsortium();
        upgrade = RollingUpgrade.scheduleUpgrades(cluster, periodMicros);
        changes = cluster.getLedger().getChanges();
        expiringKeys = new ExpiringMemberKeys(cluster);
    }

    /** Call at time 0. Changes continue after periodMicros until lastEpoch has started. */
    public static void scheduleChanges(SimulatedCluster cluster, long periodMicros, int lastEpoch) {
        new ChangeSchedule(cluster, periodMicros, lastEpoch).pollChain();
    }

    private void pollChain() {
        if (changes.getCommittee().epoch() >= lastEpoch) {
            return;
        }
        ChangeState change = changes.getChange();
        if (changes.getCommittee().epoch() != observedEpoch || change.counter() != observedCounter) {
            planAction(change);
        }
        if (change.start() != null) {
            expiringKeys.submitRegistrations(
                    changes.getCommittee(), change.getStart().proposal().committee(), POLL_INTERVAL_MICROS);
        }
        if (pendingRecords.isEmpty()) {
            boolean isBlocked = isBlocked(change);
            excludesFaultyMembers |= isBlocked;
            if (isBlocked || context.getNowMicros() >= actionMicros) {
                approveRecords(change);
            }
        }
        for (SimulatedValidator validator : cluster.getValidators()) {
            if (!pendingRecords.isEmpty()) {
                validator.submitApprovals(random.drawElement(pendingRecords));
            } else if (obsoleteRecord != null) {
                validator.submitApprovals(obsoleteRecord);
            }
        }
        context.scheduler().scheduleAfter(POLL_INTERVAL_MICROS, this::pollChain);
    }

    private void planAction(ChangeState change) {
        observedEpoch = changes.getCommittee().epoch();
        observedCounter = change.counter();
        stateMicros = context.getNowMicros();
        pendingRecords.clear();
        if (change.start() == null) {
            actionMicros = stateMicros + random.drawLogUniform(1_000, period.getDurationMicros() / lastEpoch);
        } else {
            obsoleteRecord = change.start();
            actionMicros =
                    random.drawBoolean(0.2) ? stateMicros + random.drawLogUniform(1_000, 3_000_000) : Long.MAX_VALUE;
        }
    }

    private boolean isBlocked(ChangeState change) {
        return change.start() != null
                && !change.getStart().proposal().keepsShares()
                && context.getNowMicros() >= stateMicros + BLOCKED_CHANGE_MICROS
                && change.getStart().proposal().committee().listRecipients().stream()
                        .anyMatch(member -> !getValidator(member).isExpectedToProgress());
    }

    /** Sometimes two proposals compete. */
    private void approveRecords(ChangeState change) {
        if (change.start() != null) {
            context.traceEvent(() -> "members cancel the change");
            pendingRecords.add(consortium.approveCancellation());
            return;
        }
        for (int count = random.drawBoolean(0.15) ? 2 : 1; count > 0; count--) {
            Proposal proposal = drawProposal();
            // Members cannot see a lost signing record, so the change itself must wait for its recovery.
            if (proposal != null
                    && period.isWithinFaultBound(proposal.committee(), SimulatedValidator::isFaultyDespiteRecovery)) {
                context.traceEvent(() -> "members approve keepsShares=" + proposal.keepsShares() + " members="
                        + proposal.committee().members().stream()
                                .map(member -> member.memberIndex() + (member.isAbsent() ? " absent" : ""))
                                .toList());
                pendingRecords.add(consortium.approveProposal(proposal));
            }
        }
    }

    /** Returns null if the drawn change breaks a rule, such as the minimum number of members. */
    private @Nullable Proposal drawProposal() {
        Committee current = changes.getCommittee();
        boolean activatesVersion = current.protocolVersion() < ProtocolRules.NEWEST_VERSION && random.drawBoolean(0.7);
        if (activatesVersion) {
            upgrade.upgradeAllValidators();
        }
        if (activatesVersion && random.drawBoolean(0.7)) {
            return Proposal.createActivation(current, changes.getChange().counter(), ProtocolRules.NEWEST_VERSION);
        }
        ProposalBuilder builder = consortium
                .createProposal()
                .setProtocolVersion(activatesVersion ? ProtocolRules.NEWEST_VERSION : current.protocolVersion());
        IntStream.range(
                        current.nextMemberIndex(),
                        random.nextInt(
                                current.nextMemberIndex(),
                                cluster.getValidators().size() + 1))
                .forEach(index -> builder.putMember(consortium.createMember(index)));
        double removalProbability = random.drawElement(List.of(0.0, 0.2, 0.4));
        // The next quorum then often needs a member that is being reinstated.
        double absenceProbability = current.getAbsentCount() > 0 ? 0.3 : 0.12;
        List<Integer> absentMembers = new ArrayList<>();
        for (Member member : current.members()) {
            SimulatedValidator validator = getValidator(member);
            if (random.drawBoolean(removalProbability)) {
                builder.removeMember(member.memberIndex());
            } else if (validator.isExpectedToProgress()
                    ? random.drawBoolean(member.isAbsent() ? 0.08 : absenceProbability)
                    : excludesFaultyMembers || random.nextBoolean()) {
                absentMembers.add(member.memberIndex());
            } else if (validator.isHonest() && random.drawBoolean(0.15)) {
                builder.putMember(consortium.replaceKeys(member.memberIndex(), random.nextBoolean()));
            }
        }
        try {
            return builder.setAbsentMembers(absentMembers)
                    .setParameters(drawParameters(builder.getParameters()))
                    .build();
        } catch (MalformedException invalid) {
            return null;
        }
    }

    private ProtocolParameters drawParameters(ProtocolParameters current) {
        return random.nextBoolean()
                ? current
                : new ProtocolParameters(
                        Math.min(
                                2 * current.maxPayloadBytes(),
                                current.maxEnvelopeBytes()
                                        - Envelope.OVERHEAD_BYTES
                                        - Envelope.computeFramingBytes(WireFormat.NEWEST, Attributes.NONE)),
                        current.maxEnvelopeBytes(),
                        current.maxUnitBytes(),
                        random.drawOneOf(2, 8, 512),
                        random.drawOneOf(256, 2048),
                        random.drawElement(List.of("1", "110")),
                        current.priorityTierSize(),
                        current.gcDepth(),
                        2 * current.sequenceWindow(),
                        random.drawOneOf(1, 3, 10, 30, 200),
                        current.maxGatewaysPerMember(),
                        current.maxReadersPerMember());
    }

    private SimulatedValidator getValidator(Member member) {
        return cluster.getValidators().get(member.memberIndex());
    }
}
