package org.nauset.lab.load;

import com.google.common.collect.Sets;
import com.google.common.util.concurrent.Uninterruptibles;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.nauset.admin.CommandException;
import org.nauset.admin.cluster.ValidatorAddresses;
import org.nauset.admin.reconfigure.ChangeClient;
import org.nauset.admin.reconfigure.ClusterView;
import org.nauset.client.ClientContext;
import org.nauset.client.ClientException;
import org.nauset.client.ClusterClient;
import org.nauset.client.Credentials;
import org.nauset.lab.cluster.ScenarioKeys;
import org.nauset.lab.history.ReconfigurationResult;
import org.nauset.protocol.api.CallerRole;
import org.nauset.protocol.control.CancelRecord;
import org.nauset.protocol.control.ChangeState;
import org.nauset.protocol.control.ControlRecord;
import org.nauset.protocol.control.Proposal;
import org.nauset.protocol.control.ProposalBuilder;
import org.nauset.protocol.control.Signatures;
import org.nauset.protocol.control.StartRecord;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.MalformedException;
import org.nauset.protocol.genesis.DealtCluster;
import org.nauset.protocol.genesis.Member;
import org.nauset.simulator.scenario.FaultClock;
import org.nauset.simulator.scenario.MembershipPlan;
import org.nauset.simulator.scenario.Scenario;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Acts as the members' operators in the scenario's reconfigure actions, through the same calls as the command line. They
 * name the validators that do not answer absent, and cancel a change that others block.
 */
final class Reconfigurer {
    private static final Logger LOGGER = LoggerFactory.getLogger(Reconfigurer.class);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(250);

    /** Several times what resharing takes among 150 validators. */
    private static final double ATTEMPT_TIMEOUT_SECONDS = 40;

    private final Scenario scenario;
    private final MembershipPlan membership;
    private final ScenarioKeys keys;
    private final List<ValidatorAddresses> addresses;
    private final FaultClock clock;

    // The state of the current action.
    private final Set<Integer> absentMembers = new TreeSet<>();
    private final Set<Integer> cancelledBlockingMembers = new TreeSet<>();
    private @Nullable Proposal proposal;
    private double approvedSeconds;

    Reconfigurer(Scenario scenario, DealtCluster cluster, List<ValidatorAddresses> addresses, long originUnixMillis) {
        this.scenario = scenario;
        this.addresses = addresses;
        membership = scenario.planMembership();
        keys = new ScenarioKeys(cluster, membership);
        clock = new FaultClock(scenario);
        clock.setOrigin(originUnixMillis);
    }

    /** Returns at the end of the drain at the latest. */
    void applyChanges(ClientContexts contexts, Path resultsDirectory) {
        int memberIndex = membership.listPermanentMembers().getFirst();
        Credentials credentials = Credentials.create(CallerRole.MEMBER, memberIndex, keys.createMemberKey(memberIndex));
        for (int changeIndex = 0; changeIndex < membership.reconfigurations().size(); changeIndex++) {
            try (ClientContext context = contexts.openReaderContext(List.of());
                    ChangeClient changeClient = new ChangeClient(context, credentials);
                    ClusterClient clusterClient = new ClusterClient(context, credentials)) {
                ReconfigurationResult result = applyChange(changeIndex, changeClient, clusterClient);
                LOGGER.info("{}", result);
                ReconfigurationResult.FILES.writeResult(resultsDirectory, Integer.toString(changeIndex), result);
            }
        }
    }

    private ReconfigurationResult applyChange(int changeIndex, ChangeClient changeClient, ClusterClient clusterClient) {
        double atSeconds = membership.reconfigurations().get(changeIndex).atSeconds();
        Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(Math.round(
                1000 * (Math.min(atSeconds, scenario.load().getDrainEndSeconds()) - clock.getFaultTimeSeconds()))));
        absentMembers.clear();
        cancelledBlockingMembers.clear();
        proposal = null;
        approvedSeconds = atSeconds;
        String failure = "the run ended before it";
        int epoch = 0;
        double attemptEndSeconds = Double.NEGATIVE_INFINITY;
        while (clock.getFaultTimeSeconds() < scenario.load().getDrainEndSeconds()) {
            try {
                epoch = clusterClient.fetchEpochs().getNewest().getNumber();
                if (isComplete(epoch)) {
                    failure = "";
                    break;
                } else if (clock.getFaultTimeSeconds() >= attemptEndSeconds) {
                    ClusterView view = changeClient.queryCluster();
                    failure = "the last query found phase=%s and blockingMembers=%s"
                            .formatted(view.state().phase(), view.findBlockingMembers());
                    if (!isComplete(view.getEpoch().getNumber()) && advanceChange(changeIndex, view, changeClient)) {
                        attemptEndSeconds = clock.getFaultTimeSeconds() + ATTEMPT_TIMEOUT_SECONDS;
                    }
                }
            } catch (ClientException | CommandException | MalformedException exception) {
                failure = String.valueOf(exception.getMessage());
                LOGGER.warn("The reconfiguration is repeated: {}", failure);
            }
            Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
        }
        return new ReconfigurationResult(
                atSeconds, approvedSeconds, clock.getFaultTimeSeconds(), epoch, List.copyOf(absentMembers), failure);
    }

    private boolean isComplete(int epoch) {
        return proposal != null && epoch >= proposal.committee().epoch();
    }

    /** Starts the change, or cancels it if members block it. Returns whether it is running. */
    private boolean advanceChange(int changeIndex, ClusterView view, ChangeClient client) {
        if (view.state().phase() == ChangeState.Phase.STABLE) {
            // A validator that missed only an earlier query must not count, or too many may be absent for ever.
            absentMembers.clear();
            absentMembers.addAll(
                    Sets.union(cancelledBlockingMembers, view.errors().keySet()));
            proposal = createProposal(changeIndex, view);
            approvedSeconds = clock.getFaultTimeSeconds();
            approveRecord(new StartRecord(proposal, Signatures.NONE), view, client);
            return true;
        }
        List<Integer> blockingMembers = view.findBlockingMembers();
        if (proposal == null
                || blockingMembers.isEmpty()
                || Sets.union(absentMembers, Set.copyOf(blockingMembers)).size()
                        > proposal.committee().getFaultBound()) {
            return proposal != null;
        }
        cancelledBlockingMembers.addAll(blockingMembers);
        approveRecord(new CancelRecord(view.state().counter(), Signatures.NONE), view, client);
        return false;
    }

    private Proposal createProposal(int changeIndex, ClusterView view) {
        ProposalBuilder builder =
                new ProposalBuilder(view.getCommittee(), view.state().counter());
        membership.reconfigurations().get(changeIndex).removedValidators().forEach(builder::removeMember);
        List<Integer> memberIndexes = membership.listMembers(changeIndex + 1);
        for (int index : memberIndexes) {
            builder.putMember(new Member(
                    index,
                    "member-" + index,
                    addresses.get(index).peerAddress().toString(),
                    addresses.get(index).clientAddress().toString(),
                    Bytes.wrap(keys.createValidatorKey(index, changeIndex + 1).getPublicKey()),
                    Bytes.wrap(keys.createMemberKey(index).getPublicKey()),
                    false));
        }
        absentMembers.retainAll(memberIndexes);
        return builder.setAbsentMembers(absentMembers).build();
    }

    private void approveRecord(ControlRecord record, ClusterView view, ChangeClient client) {
        ControlRecord approved = record;
        for (Member member :
                view.getCommittee().members().subList(0, view.getCommittee().getQuorumSize())) {
            approved = approved.addSignature(
                    view.getEpoch().getSigningContext(),
                    member.memberIndex(),
                    keys.createMemberKey(member.memberIndex()));
        }
        client.sendApprovals(view, approved);
    }
}
