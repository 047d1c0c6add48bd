package org.nauset.client.gateway;

import com.google.common.collect.Maps;
import java.time.Duration;
import java.time.Instant;
import java.util.Map;
import java.util.Set;
import org.nauset.client.ClientContext;
import org.nauset.client.ClientException;
import org.nauset.client.Credentials;
import org.nauset.client.concurrent.CallbackGuard;
import org.nauset.client.internal.query.QueryRunner;
import org.nauset.client.sealing.PreparedInstruction;
import org.nauset.protocol.encoding.ByteReader;
import org.nauset.protocol.encoding.Bytes;

/**
 * Where a gateway resumes. Every assigned sequence number without an acknowledged receipt belongs in one of the
 * collections; a number left out remains a gap, which blocks the gateway once the sequence window is full.
 *
 * @param nextOrdinal the ordinal after the last receipt that the application has durably acknowledged
 * @param nextSequence above every sequence number ever assigned
 * @param resentPayloads the open public instructions to submit again, by sequence number
 * @param cancelledSequences the open instructions to cancel; their outcome tells whether they were final already
 * @param resentDeadlines the original deadline of each resent instruction that has one
 * @param resentInstructions like resentPayloads, for the saved results of {@link Gateway#prepareInstruction}
 */
public record GatewayStart(
        long nextOrdinal,
        long nextSequence,
        Map<Long, Bytes> resentPayloads,
        Set<Long> cancelledSequences,
        Map<Long, Instant> resentDeadlines,
        Map<Long, PreparedInstruction> resentInstructions) {

    /** For a key that has never submitted. */
    public static final GatewayStart FIRST_USE = new GatewayStart(0, 0, Map.of(), Set.of());

    public GatewayStart {
        resentPayloads = Map.copyOf(Maps.transformValues(resentPayloads, GatewayStart::copyPayload));
        cancelledSequences = Set.copyOf(cancelledSequences);
        checkBelow("nextOrdinal", nextOrdinal, ByteReader.MAX_COUNTER);
        checkBelow("nextSequence", nextSequence, ByteReader.MAX_COUNTER);
        for (long sequence : resentPayloads.keySet()) {
            checkBelow("resentSequence", sequence, nextSequence);
        }
        for (long sequence : cancelledSequences) {
            checkBelow("cancelledSequence", sequence, nextSequence);
        }
        resentDeadlines = Map.copyOf(resentDeadlines);
        if (!resentPayloads.keySet().containsAll(resentDeadlines.keySet())) {
            throw new IllegalArgumentException("resentDeadlines has a sequence number that resentPayloads lacks");
        }
        resentInstructions = Map.copyOf(resentInstructions);
        for (long sequence : resentInstructions.keySet()) {
            checkBelow("resentSequence", sequence, nextSequence);
            if (resentPayloads.containsKey(sequence)) {
                throw new IllegalArgumentException(
                        "sequence=" + sequence + " is in resentPayloads and in resentInstructions");
            }
        }
    }

    /** For instructions without recipients. */
    public GatewayStart(
            long nextOrdinal,
            long nextSequence,
            Map<Long, Bytes> resentPayloads,
            Set<Long> cancelledSequences,
            Map<Long, Instant> resentDeadlines) {
        this(nextOrdinal, nextSequence, resentPayloads, cancelledSequences, resentDeadlines, Map.of());
    }

    /** For instructions without deadlines. */
    public GatewayStart(
            long nextOrdinal, long nextSequence, Map<Long, Bytes> resentPayloads, Set<Long> cancelledSequences) {
        this(nextOrdinal, nextSequence, resentPayloads, cancelledSequences, Map.of());
    }

    /**
     * For an application without saved state: asks a quorum where the gateway's history ends, and cancels the gaps in
     * it. Blocks. An instruction that an earlier process left in flight can still take a sequence number; the new
     * instruction then ends as CONFLICT. Only in protocol version 3 does an equal payload give FINAL.
     *
     * @throws ClientException if the gateway is revoked or not enrolled, or no quorum answers within timeout
     */
    public static GatewayStart discover(ClientContext context, Credentials credentials, Duration timeout) {
        CallbackGuard.checkMayBlock("GatewayStart.discover");
        return QueryRunner.runCall(
                context,
                credentials,
                timeout,
                () -> {},
                runner -> new StartDiscovery(context, credentials, runner).discoverStart());
    }

    public GatewayStart withResentInstructions(Map<Long, PreparedInstruction> instructions) {
        return new GatewayStart(
                nextOrdinal, nextSequence, resentPayloads, cancelledSequences, resentDeadlines, instructions);
    }

    /** The application may reuse the array that it has wrapped. */
    static Bytes copyPayload(Bytes payload) {
        return Bytes.wrap(payload.toByteArray());
    }

    static void checkBelow(String name, long value, long limit) {
        if (value < 0 || value >= limit) {
            throw new IllegalArgumentException(name + "=" + value + "; expected at least 0 and below " + limit);
        }
    }
}
