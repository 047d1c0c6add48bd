package org.nauset.simulator.fault;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.nauset.protocol.crypto.SigningKey;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.envelope.EntryKind;
import org.nauset.protocol.envelope.Envelope;
import org.nauset.protocol.genesis.ClientIdentity;
import org.nauset.protocol.genesis.ClientRole;
import org.nauset.protocol.genesis.Committee;
import org.nauset.protocol.genesis.Member;
import org.nauset.simulator.cluster.SimulatedCluster;
import org.nauset.simulator.engine.SeededRandom;

/** Members that keep using a key which the running change replaces or removes, so that its envelopes are queued at the boundary. */
final class ExpiringMemberKeys {
    /** Leaves most of max_readers_per_member to the workload. */
    private static final int MAX_READER_COUNT = 16;

    private final SimulatedCluster cluster;
    private final SeededRandom random;
    private final Map<Integer, List<ClientIdentity>> readersByMember = new HashMap<>();

    ExpiringMemberKeys(SimulatedCluster cluster) {
        this.cluster = cluster;
        random = cluster.getContext().random();
    }

    /** Each such member sends one registration to a random validator, within maxDelayMicros. */
    void submitRegistrations(Committee current, Committee next, long maxDelayMicros) {
        for (Member member : current.members()) {
            Member successor = next.findMember(member.memberIndex());
            if (successor == null || !successor.memberPublicKey().equals(member.memberPublicKey())) {
                List<Envelope> envelopes = List.of(signRegistration(current, member.memberIndex()));
                cluster.getContext().coverage().incrementCount("envelopes_of_expiring_keys");
                cluster.getContext()
                        .scheduler()
                        .scheduleAfter(
                                random.nextLong(maxDelayMicros),
                                () -> random.drawElement(cluster.listClientApis())
                                        .submitEnvelopes(envelopes, (_, _) -> {}));
            }
        }
    }

    private Envelope signRegistration(Committee current, int memberIndex) {
        List<ClientIdentity> readers = readersByMember.computeIfAbsent(memberIndex, _ -> new ArrayList<>());
        if (readers.size() < MAX_READER_COUNT) {
            SigningKey key = cluster.getKeys().suite().generateSigningKey(random);
            readers.add(new ClientIdentity(ClientRole.READER, memberIndex, Bytes.wrap(key.getPublicKey())));
        }
        ClientIdentity reader = random.drawElement(readers);
        Envelope envelope = Envelope.signRegistration(
                cluster.getKeys().clusterContext().getSigningContext(),
                Objects.requireNonNull(cluster.getConsortium().findMemberKey(memberIndex)),
                current.getWireFormat(),
                random.nextBoolean() ? EntryKind.ENROLMENT : EntryKind.REVOCATION,
                reader);
        cluster.getLedger().registerClient(reader).recordSignedEnvelope(envelope);
        return envelope;
    }
}
