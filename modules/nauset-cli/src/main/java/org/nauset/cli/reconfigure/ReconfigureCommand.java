package org.nauset.cli.reconfigure;

import static org.nauset.cli.StandardOutput.printLine;

import com.google.common.collect.Maps;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.nauset.admin.CommandException;
import org.nauset.admin.UsageException;
import org.nauset.admin.reconfigure.ChangeClient;
import org.nauset.admin.reconfigure.ClusterView;
import org.nauset.admin.reconfigure.ProposalReview;
import org.nauset.admin.reconfigure.StatusLine;
import org.nauset.cli.ConfigOption;
import org.nauset.client.ClientConfig;
import org.nauset.client.ClientContext;
import org.nauset.client.Credentials;
import org.nauset.protocol.api.CallerRole;
import org.nauset.protocol.control.CancelRecord;
import org.nauset.protocol.control.ControlRecord;
import org.nauset.protocol.control.Proposal;
import org.nauset.protocol.control.Signatures;
import org.nauset.protocol.control.StartRecord;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.epoch.EpochProof;
import org.nauset.protocol.file.ApprovalFile;
import org.nauset.protocol.file.ConfigException;
import org.nauset.protocol.file.EpochProofFile;
import org.nauset.protocol.grpc.ValidatorStatus;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code nauset reconfigure}. */
@Command(
        name = "reconfigure",
        description = "Changes the members, keys, addresses, parameters or protocol version of a running cluster.")
public final class ReconfigureCommand {
    record ProposalLine(Bytes proposalDigest, int epoch) {}

    /** The options of the commands that show a proposal, as a picocli mixin. */
    static final class ReviewOptions {
        @Mixin
        ConfigOption configOption;

        @Option(
                names = "--allow-many-absent",
                description = "Accepts more absent members than half of the fault bound.")
        boolean allowsManyAbsent;

        void reviewProposal(ChangeClient client, ClusterView view, ApprovalFile proposal) {
            ProposalReview review = new ProposalReview(view.epochs(), proposal);
            review.checkProposal(allowsManyAbsent);
            boolean activatesVersion = proposal.record().proposal().committee().protocolVersion()
                    > view.getCommittee().protocolVersion();
            Map<Integer, ValidatorStatus> statuses = activatesVersion ? client.queryStatuses(view) : Map.of();
            review.checkVersions(Maps.transformValues(statuses, ValidatorStatus::getNewestProtocolVersion));
            review.describeProposal().forEach(System.err::println);
            review.describeOutdatedClients(statuses.values()).ifPresent(System.err::println);
        }
    }

    @Command(
            name = "propose",
            description = "Writes the next configuration. Without changes it is a refresh, which renews all shares.",
            footer = "%nAt least f + 1 current members must remain and not be absent. `max_payload_bytes`,"
                    + " `max_envelope_bytes`, `sequence_window` and the protocol version cannot decrease, and"
                    + " `gc_depth` is fixed. Parameters that have their default for the validator count follow the"
                    + " new count. `max_unit_bytes` must hold about 260 bytes per validator in both epochs. Member"
                    + " indexes end at 4,095.")
    void proposeChange(
            @Mixin ReviewOptions options,
            @Mixin ProposalOptions changes,
            @Option(names = "--output", required = true, paramLabel = "FILE", description = "The new proposal file.")
                    Path outputFile) {
        if (Files.exists(outputFile)) {
            throw new ConfigException(outputFile, "already exists");
        }
        useClient(options.configOption, (client, _) -> {
            ClusterView view = client.queryCluster();
            if (view.state().start() != null) {
                throw new CommandException("a change is running; wait for its epoch, or cancel it");
            }
            ApprovalFile proposal =
                    changes.createProposal(view.getEpoch(), view.state().counter());
            options.reviewProposal(client, view, proposal);
            proposal.write(outputFile);
            printProposalLine(proposal.record());
            System.err.printf(
                    "Next, distribute the file. %s members run: nauset reconfigure approve --config member.toml %s%n",
                    view.getCommittee().getQuorumSize(), outputFile);
        });
    }

    @Command(
            name = "approve",
            description = "Prints a proposal, signs it and sends the approval to every validator. Safe to repeat.")
    void approveChange(
            @Mixin ReviewOptions options,
            @Option(names = "--dry-run", description = "Only checks and prints the proposal.") boolean isDryRun,
            @Parameters(paramLabel = "PROPOSAL", description = "The output of `reconfigure propose`.")
                    Path proposalFile) {
        useClient(options.configOption, (client, credentials) -> {
            ClusterView view = client.queryCluster();
            ApprovalFile proposal =
                    ApprovalFile.read(proposalFile, view.getEpoch().clusterId());
            if (hasStarted(view, proposal.record().proposal())) {
                System.err.println("A quorum has already approved this proposal.");
                return;
            }
            options.reviewProposal(client, view, proposal);
            if (isDryRun) {
                printProposalLine(proposal.record());
            } else {
                signAndSend(client, credentials, view, proposal.record());
            }
        });
    }

    @Command(
            name = "cancel",
            description = "Approves the end of the running change, and the withdrawal of all approvals so far.")
    void cancelChange(@Mixin ConfigOption configOption) {
        useClient(configOption, (client, credentials) -> {
            ClusterView view = client.queryCluster();
            if (view.state().start() == null) {
                System.err.println(
                        "No change is running. A quorum of cancellations only invalidates the existing proposal files.");
            }
            signAndSend(client, credentials, view, new CancelRecord(view.state().counter(), Signatures.NONE));
        });
    }

    @Command(
            name = "status",
            description = "Prints the epoch, the approvals so far and the members for which a change waits.",
            footer = {
                "%nAccepts any client's configuration. The JSON line has the newest verified epoch: `epoch`,"
                        + " `start_height`, `protocol_version`, `members`, `absent_members`, `next_member_index`,"
                        + " `parameters` and `quorum_size`.",
                "%n`phase` is `stable`, `dealing` until a quorum of dealings is ordered (`dealing_count`), or"
                        + " `preparing` until the validators are ready. `proposal_digest` identifies the running change."
                        + " `pending_approvals` has each proposal's `approval_count` and `missing_members`; a null"
                        + " digest is the cancellation.",
                "%n`blocking_members` lists the validators for which the others wait. It includes the cause,"
                        + " but a liar can add others. `waiting_for` and `obstacles` are each validator's own account of"
                        + " the signatures that it lacks and of why it is not ready. `errors` lists the validators that"
                        + " gave no answer."
            })
    void printStatus(
            @Mixin ConfigOption configOption,
            @Option(
                            names = "--export-epochs",
                            paramLabel = "FILE",
                            description = "Writes the verified epoch proofs to this file.")
                    @Nullable
                    Path epochsFile,
            @Option(
                            names = "--wait-for-epoch",
                            paramLabel = "E",
                            description = "First waits until this epoch has started.")
                    @Nullable
                    Integer awaitedEpoch,
            @Option(
                            names = "--timeout-seconds",
                            defaultValue = "120",
                            paramLabel = "S",
                            description = "The limit of that wait. Default: 120.")
                    int timeoutSeconds) {
        int expectedEpoch = awaitedEpoch == null ? 0 : awaitedEpoch;
        UsageException.checkOptionRange("wait_for_epoch", expectedEpoch, 0, Integer.MAX_VALUE);
        Duration timeout = Duration.ofSeconds(
                UsageException.checkOptionRange("timeout_seconds", timeoutSeconds, 1, Integer.MAX_VALUE));
        if (epochsFile != null) {
            EpochProofFile.checkReplaceable(epochsFile);
        }
        useClient(configOption, (client, _) -> {
            ClusterView view =
                    awaitedEpoch != null ? client.waitForEpoch(expectedEpoch, timeout) : client.queryCluster();
            printLine(StatusLine.create(view));
            if (view.getEpoch().getNumber() < expectedEpoch) {
                throw new CommandException(
                        "epoch=%s has not started within timeout_seconds=%s".formatted(expectedEpoch, timeoutSeconds));
            } else if (epochsFile != null) {
                EpochProofFile.write(epochsFile, view.epochs());
            }
        });
    }

    /** @throws CommandException if proposal has not started and can no longer start */
    private static boolean hasStarted(ClusterView view, Proposal proposal) {
        if (Stream.concat(
                        view.epochs().getProofs().stream().map(EpochProof::start),
                        Stream.ofNullable(view.state().start()))
                .anyMatch(start -> start.proposal().equals(proposal))) {
            return true;
        }
        int nextEpoch = view.getEpoch().getNumber() + 1;
        if (proposal.committee().epoch() != nextEpoch
                || proposal.counter() != view.state().counter()) {
            throw new CommandException(
                    "the proposal has epoch=%s and counter=%s; expected %s and %s, because of another change or a cancellation. Propose it again"
                            .formatted(
                                    proposal.committee().epoch(),
                                    proposal.counter(),
                                    nextEpoch,
                                    view.state().counter()));
        }
        return false;
    }

    private static void signAndSend(
            ChangeClient client, Credentials credentials, ClusterView view, ControlRecord record) {
        credentials.checkRole(CallerRole.MEMBER);
        int memberIndex = credentials.getCaller().memberIndex();
        ControlRecord sent = client.sendApprovals(
                view, record.addSignature(view.getEpoch().getSigningContext(), memberIndex, credentials.getKey()));
        printLine(StatusLine.ApprovalLine.create(view, sent.computeStatementDigest(), sent.signatures()));
        System.err.printf(
                "The validators hold at least %s of the %s approvals that it takes. Follow it with: nauset reconfigure status%n",
                sent.signatures().getCount(), view.getCommittee().getQuorumSize());
    }

    private static void useClient(ConfigOption configOption, BiConsumer<ChangeClient, Credentials> action) {
        ClientConfig config = ClientConfig.read(configOption.getFile());
        try (ClientContext context = ClientContext.open(config)) {
            Credentials credentials = config.readCredentials(context.getGenesis(), CallerRole.MEMBER);
            try (ChangeClient client = new ChangeClient(context, credentials)) {
                action.accept(client, credentials);
            }
        }
    }

    private static void printProposalLine(StartRecord start) {
        printLine(new ProposalLine(
                start.computeStatementDigest().toBytes(),
                start.proposal().committee().epoch()));
    }
}
