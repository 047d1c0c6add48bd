package org.nauset.admin.reconfigure;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import org.nauset.admin.CommandException;
import org.nauset.client.ClientContext;
import org.nauset.client.ClientException;
import org.nauset.client.ClusterClient;
import org.nauset.client.Credentials;
import org.nauset.protocol.control.ChangeStatus;
import org.nauset.protocol.control.ControlRecord;
import org.nauset.protocol.control.Signatures;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.epoch.EpochChain;
import org.nauset.protocol.genesis.Committee;
import org.nauset.protocol.grpc.ValidatorStatus;

/** Blocking calls to all validators at once, about the change of committee. */
public final class ChangeClient implements AutoCloseable {
    /** Validators disagree for a moment whenever a start, cancel or ready record is ordered. */
    private static final int MAX_QUERY_COUNT = 10;

    static final Duration POLL_INTERVAL = Duration.ofMillis(300);

    private record Replies<T>(Map<Integer, T> values, Map<Integer, String> errors) {}

    private final ClientContext context;
    private final ClusterClient client;

    public ChangeClient(ClientContext context, Credentials credentials) {
        this.context = context;
        client = new ClusterClient(context, credentials);
    }

    /** @throws CommandException if no f + 1 validators agree */
    public ClusterView queryCluster() {
        for (int queryCount = 1; ; queryCount++) {
            Committee committee = context.getEpochChain().getNewest().committee();
            // Each reply also makes the context fetch the proofs of that validator's epoch.
            Replies<ChangeStatus> replies = callValidators(committee, client::getChangeStatus);
            EpochChain epochs = context.getEpochChain();
            if (epochs.getNewest().getNumber() > committee.epoch()) {
                continue;
            }
            Optional<ClusterView> view = ClusterView.findAgreement(epochs, replies.values, replies.errors);
            if (view.isPresent()) {
                return view.get();
            } else if (replies.values.size() <= committee.getFaultBound()) {
                throw createFailure(
                        "%s validators have reported their state; expected at least %s"
                                .formatted(replies.values.size(), committee.getFaultBound() + 1),
                        replies);
            } else if (queryCount >= MAX_QUERY_COUNT) {
                throw createFailure(
                        "no %s validators report the same state of epoch=%s"
                                .formatted(committee.getFaultBound() + 1, committee.epoch()),
                        replies);
            }
            Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
        }
    }

    /**
     * Repeats {@link #queryCluster}, also through an outage, until epoch has started or timeout has passed.
     *
     * @return the last view, which is of an earlier epoch after a timeout
     * @throws CommandException if the last query fails
     */
    public ClusterView waitForEpoch(int epoch, Duration timeout) {
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        while (true) {
            boolean isLastQuery = System.nanoTime() - deadlineNanos >= 0;
            try {
                ClusterView view = queryCluster();
                if (isLastQuery || view.getEpoch().getNumber() >= epoch) {
                    return view;
                }
            } catch (CommandException exception) {
                if (isLastQuery) {
                    throw new CommandException("the epoch is unknown after timeout_seconds=%s: %s"
                            .formatted(timeout.toSeconds(), exception.getMessage()));
                }
            }
            Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
        }
    }

    /** By member index, the status of each validator that answers. */
    public Map<Integer, ValidatorStatus> queryStatuses(ClusterView view) {
        return callValidators(view.getCommittee(), client::getStatus).values;
    }

    /**
     * Sends the approvals in record, and those that any validator holds for it, to every validator.
     *
     * @return record with all of these approvals
     * @throws CommandException unless f + 1 validators take them, or the record's counter has become outdated
     */
    public ControlRecord sendApprovals(ClusterView view, ControlRecord record) {
        SortedMap<Integer, Bytes> approvals = new TreeMap<>(view.collectApprovals()
                .getOrDefault(record.computeStatementDigest(), Signatures.NONE)
                .byMember());
        approvals.putAll(record.signatures().byMember());
        ControlRecord merged = record.withSignatures(new Signatures(approvals));
        Replies<Boolean> replies = callValidators(view.getCommittee(), memberIndex -> {
            client.submitApprovals(memberIndex, merged);
            return true;
        });
        if (replies.values.size() <= view.getCommittee().getFaultBound()) {
            throw createFailure(
                    "only %s validators have confirmed the approvals, which may take effect all the same; repeat this command"
                            .formatted(replies.values.size()),
                    replies);
        }
        return merged;
    }

    @Override
    public void close() {
        client.close();
    }

    private static <T> Replies<T> callValidators(Committee committee, IntFunction<T> call) {
        Replies<T> replies = new Replies<>(new TreeMap<>(), new TreeMap<>());
        try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            Map<Integer, CompletableFuture<T>> calls = new TreeMap<>();
            committee
                    .members()
                    .forEach(member -> calls.put(
                            member.memberIndex(),
                            CompletableFuture.supplyAsync(() -> call.apply(member.memberIndex()), executor)));
            calls.forEach((memberIndex, result) -> {
                try {
                    replies.values.put(memberIndex, ClientException.joinCall(result));
                } catch (ClientException exception) {
                    replies.errors.put(memberIndex, String.valueOf(exception.getMessage()));
                }
            });
        }
        return replies;
    }

    private static CommandException createFailure(String message, Replies<?> replies) {
        return new CommandException(message
                + replies.errors.values().stream()
                        .limit(3)
                        .map(error -> "; " + error)
                        .collect(Collectors.joining()));
    }
}
