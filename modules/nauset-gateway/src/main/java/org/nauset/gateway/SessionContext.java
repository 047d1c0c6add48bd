package org.nauset.gateway;

import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.nauset.client.ClientContext;
import org.nauset.client.Credentials;
import org.nauset.client.gateway.GatewaySettings;
import org.nauset.gateway.internal.journal.Database;
import org.nauset.gateway.internal.journal.Journal;
import org.nauset.gateway.internal.journal.JournalOwner;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.WireFormat;
import org.nauset.protocol.envelope.Attributes;
import org.nauset.protocol.envelope.Envelope;
import org.nauset.protocol.version.ProtocolRules;

/** What all sessions of one instance share. */
record SessionContext(
        ClientContext client,
        Credentials credentials,
        GatewaySettings gatewaySettings,
        JournalSettings journalSettings,
        CommitteeSource committees,
        Limits limits) {
    /**
     * Recovery from a stale journal relies on the two counts that earlier instances used, so they must never decrease.
     *
     * @param maxPendingSpan pending instructions span fewer sequence numbers than this
     * @param minReservedCount an instance may always sign this many numbers from its lowest open one
     * @param discoveryTimeout bounds one attempt to find the end of the key's history
     * @param journalTimeout an instance whose database has not answered for this long refuses requests
     * @param replayStallTimeout the fence waits this long for the replay's next receipt, because its entries would keep a later
     *     session from skipping pruned receipts
     * @param markerTimeout after this, a fence with a tag is signed without waiting for a refused marker
     * @param runTimeout see {@link RunPacer}
     * @param markerOffsets draws the marker of a fence without a tag
     */
    record Limits(
            int maxPendingSpan,
            int minReservedCount,
            Duration discoveryTimeout,
            Duration journalTimeout,
            Duration replayStallTimeout,
            Duration markerTimeout,
            Duration runTimeout,
            Supplier<List<Integer>> markerOffsets) {
        /** The span is 3 s at 5,000 keys per second. The journal's timeout is below that of a standby's takeover. */
        static final Limits DEFAULTS = new Limits(
                32_768,
                64,
                Duration.ofSeconds(60),
                Duration.ofSeconds(4),
                Duration.ofSeconds(1),
                Duration.ofSeconds(2),
                Duration.ofSeconds(2),
                FenceMarker::drawOffsets);
    }

    Journal openJournal(Database database, boolean mayCreate, Runnable progressHandler) throws SQLException {
        String name = "gateway=" + credentials.getClientId().toHex() + " of cluster="
                + client.getSigningContext().clusterId().toHex();
        JournalOwner owner = new JournalOwner(name, getFirstOrdinal(), limits.maxPendingSpan());
        return new Journal(database, owner, mayCreate, progressHandler);
    }

    /** The ordinal after the key's enrolment, which a key of the genesis lacks. */
    long getFirstOrdinal() {
        return client.getGenesis()
                        .initialClients()
                        .contains(credentials.getCaller().toIdentity())
                ? 0
                : 1;
    }

    Bytes createTag(Tags.Kind kind, String subject) {
        return Tags.createTag(kind, credentials.getClientId(), subject);
    }

    /** Shows a later journal that the cancellations above it end no key. */
    Bytes createFenceStartTag() {
        return createTag(Tags.Kind.SESSION, "start");
    }

    boolean supportsTags() {
        return committees.getCommittee().getRules().hasCancellationTags();
    }

    /** Returns null if the newest known committee accepts such an instruction. */
    @Nullable
    String describeLimitViolation(int payloadBytes, @Nullable Instant deadline) {
        int maxPayloadBytes = getMaxPayloadBytes();
        if (payloadBytes > maxPayloadBytes) {
            return "payload_bytes=" + payloadBytes + " exceeds max_payload_bytes=" + maxPayloadBytes;
        }
        int protocolVersion = committees.getCommittee().protocolVersion();
        return deadline != null && protocolVersion < ProtocolRules.DEADLINE_VERSION
                ? "a deadline needs protocol_version=" + ProtocolRules.DEADLINE_VERSION + "; the cluster has "
                        + protocolVersion
                : null;
    }

    int getSequenceWindow() {
        return committees.getCommittee().parameters().sequenceWindow();
    }

    int getMaxPayloadBytes() {
        return Envelope.computeMaxPayloadBytes(
                committees.getCommittee().parameters(), WireFormat.NEWEST, Attributes.NONE.withDeadlineMillis(0));
    }
}
