package org.nauset.cli;

import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.nauset.client.ClientContext;
import org.nauset.client.ClusterClient;
import org.nauset.client.Credentials;
import org.nauset.protocol.encoding.MalformedException;
import org.nauset.protocol.genesis.Committee;
import org.nauset.protocol.grpc.ValidatorStatus;

/** Turns {@code --validator} options into member indexes of the running cluster. */
public final class ValidatorSelection {
    /** More simultaneous TLS handshakes could exceed the call timeout on a small machine. */
    public static final int MAX_PARALLEL_CALLS = 32;

    private ValidatorSelection() {}

    /** Returns the distinct requestedIndexes, which may name former members; or if there is none, all current members. */
    public static List<Integer> selectValidators(
            ClientContext context, Credentials credentials, List<Integer> requestedIndexes) {
        if (requestedIndexes.isEmpty()
                || Collections.max(requestedIndexes) >= context.getCommittee().nextMemberIndex()) {
            updateCommittee(context, credentials);
        }
        Committee committee = context.getCommittee();
        requestedIndexes.forEach(
                index -> MalformedException.checkRange("validator", index, 0, committee.nextMemberIndex() - 1L));
        return requestedIndexes.isEmpty()
                ? committee.listMemberIndexes()
                : requestedIndexes.stream().distinct().toList();
    }

    /** Any reply makes context learn its sender's epoch. Unlike ClusterClient.fetchEpochs, this asks each validator once. */
    private static void updateCommittee(ClientContext context, Credentials credentials) {
        ExecutorService executor = Executors.newFixedThreadPool(
                MAX_PARALLEL_CALLS, Thread.ofVirtual().factory());
        try (ClusterClient client = new ClusterClient(context, credentials)) {
            executor.invokeAny(context.listValidators(credentials).stream()
                    .<Callable<ValidatorStatus>>map(index -> () -> client.getStatus(index))
                    .toList());
        } catch (ExecutionException _) {
            // No validator answers. The command reports that for each member of the known committee.
        } catch (InterruptedException e) {
            throw new CommandException("interrupted while asking for the epoch", e);
        } finally {
            executor.shutdownNow();
        }
    }
}
