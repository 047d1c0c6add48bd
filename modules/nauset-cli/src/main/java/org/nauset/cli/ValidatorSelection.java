package org.nauset.cli;

import java.util.Collections;
import java.util.List;
import org.nauset.admin.UsageException;
import org.nauset.client.ClientContext;
import org.nauset.client.ClientException;
import org.nauset.client.ClusterClient;
import org.nauset.client.Credentials;
import org.nauset.protocol.encoding.MalformedException;
import org.nauset.protocol.genesis.Committee;

/** Turns {@code --validator} options into member indexes of the running cluster. */
public final class ValidatorSelection {
    /** More simultaneous TLS handshakes could exceed the call timeout on a small machine. */
    public static final int MAX_PARALLEL_CALLS = 32;

    private ValidatorSelection() {}

    /** Returns the distinct requestedIndexes, which may name former members; or if there is none, all current members. */
    public static List<Integer> selectValidators(
            ClientContext context, Credentials credentials, List<Integer> requestedIndexes) {
        requestedIndexes.forEach(index -> UsageException.checkOptionRange("validator", index, 0, Integer.MAX_VALUE));
        try (ClusterClient client = new ClusterClient(context, credentials)) {
            if (requestedIndexes.isEmpty()) {
                updateCommittee(client);
            } else {
                client.discoverValidator(Collections.max(requestedIndexes));
            }
        }
        Committee committee = context.getCommittee();
        requestedIndexes.forEach(
                index -> MalformedException.checkRange("validator", index, 0, committee.nextMemberIndex() - 1L));
        return requestedIndexes.isEmpty()
                ? committee.listMemberIndexes()
                : requestedIndexes.stream().distinct().toList();
    }

    private static void updateCommittee(ClusterClient client) {
        try {
            client.fetchEpochs();
        } catch (ClientException _) {
            // The command asks the known committee, and fails for each member that does not answer.
        }
    }
}
