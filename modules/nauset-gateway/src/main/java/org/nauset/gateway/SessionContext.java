package org.nauset.gateway;

import java.sql.SQLException;
import org.nauset.client.ClientContext;
import org.nauset.client.Credentials;
import org.nauset.client.gateway.GatewaySettings;
import org.nauset.gateway.internal.journal.Database;
import org.nauset.gateway.internal.journal.Journal;

/**
 * What all sessions of one instance share.
 *
 * @param deadlineCheck throws a ClientException unless a new key may have a deadline
 */
record SessionContext(
        ClientContext client,
        Credentials credentials,
        GatewaySettings gatewaySettings,
        JournalSettings journalSettings,
        int maxPendingSpan,
        Runnable deadlineCheck) {
    Journal openJournal(Database database) throws SQLException {
        String owner = "gateway=" + credentials.getClientId().toHex() + " of cluster="
                + client.getSigningContext().clusterId().toHex();
        boolean hasEnrolment = !client.getGenesis()
                .initialClients()
                .contains(credentials.getCaller().toIdentity());
        return new Journal(database, owner, hasEnrolment ? 1 : 0);
    }
}
