package org.nauset.consensus.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.UnaryOperator;
import org.nauset.consensus.crypto.ClusterContext;
import org.nauset.consensus.crypto.NativeSignatureSchemes;
import org.nauset.consensus.port.EnvelopeOutcome;
import org.nauset.protocol.block.Entry;
import org.nauset.protocol.block.EntryList;
import org.nauset.protocol.control.Epoch;
import org.nauset.protocol.control.ProposalBuilder;
import org.nauset.protocol.crypto.SigningKey;
import org.nauset.protocol.encoding.ByteReader;
import org.nauset.protocol.encoding.ByteWriter;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.SampleValues;
import org.nauset.protocol.envelope.EntryKind;
import org.nauset.protocol.envelope.Envelope;
import org.nauset.protocol.genesis.ClientIdentity;
import org.nauset.protocol.genesis.Committee;
import org.nauset.protocol.genesis.Genesis;
import org.nauset.protocol.genesis.ProtocolParameters;

/** A ledger with a sequence window of 256 and room for two gateways and two readers per member. */
final class TestLedgerState {
    static final int WINDOW = 256;
    static final ClientIdentity GATEWAY = SampleValues.GENESIS.initialClients().getFirst();
    private static final Genesis BASE = SampleValues.GENESIS;
    static final ClusterContext CLUSTER = new ClusterContext(
            new Genesis(
                    0,
                    true,
                    new ProtocolParameters(64, 4096, 8192, 8, 256, "1", 4, 10, WINDOW, 10, 2, 2),
                    BASE.members(),
                    BASE.beaconPublicKey(),
                    BASE.checkpointPublicKey(),
                    List.of(GATEWAY)),
            new NativeSignatureSchemes());

    final Ledger ledger = new Ledger(CLUSTER);
    final List<Entry> entries = new ArrayList<>();
    private ClusterContext cluster = CLUSTER;

    static Envelope signEnvelope(EntryKind kind, boolean isOrdered, long firstSequence, int count) {
        return Envelope.sign(
                CLUSTER.getSigningContext(),
                SampleValues.GATEWAY_KEY,
                kind,
                isOrdered,
                GATEWAY.computeId(),
                firstSequence,
                Collections.nCopies(count, Bytes.EMPTY));
    }

    static Envelope signRegistration(EntryKind kind, ClientIdentity identity, int signerIndex) {
        return Envelope.signRegistration(CLUSTER.getSigningContext(), getMemberKey(signerIndex), kind, identity);
    }

    EnvelopeOutcome executeEnvelope(Envelope envelope) {
        return ledger.executeEnvelope(
                envelope,
                ledger.getRegistry().verifyEnvelope(envelope),
                (_, run) -> entries.addAll(new EntryList(List.of(run))));
    }

    EnvelopeOutcome executeInstructions(long firstSequence, int count) {
        return executeEnvelope(signEnvelope(EntryKind.INSTRUCTION, /* isOrdered= */ false, firstSequence, count));
    }

    EnvelopeOutcome executeRegistration(EntryKind kind, ClientIdentity identity) {
        return executeEnvelope(signRegistration(kind, identity, identity.memberIndex()));
    }

    ClientRecord getGateway() {
        return ledger.getRegistry().findClient(GATEWAY.computeId());
    }

    static SigningKey getMemberKey(int memberIndex) {
        return SampleValues.createKey(
                SampleValues.CLUSTER.memberSecrets().get(memberIndex).memberSeed());
    }

    static Envelope signAsGateway(Envelope unsigned) {
        return unsigned.copyWithSignature(CLUSTER.getSigningContext(), SampleValues.GATEWAY_KEY);
    }

    /** Starts the next epoch from the current one's snapshot, as a validator does. */
    void changeCommittee(UnaryOperator<ProposalBuilder> change) {
        Bytes snapshot = encodeSnapshot();
        Committee committee = change.apply(new ProposalBuilder(cluster.getCommittee(), 0))
                .build()
                .committee();
        cluster = new ClusterContext(
                cluster.getClusterGenesis(),
                new Epoch(
                        cluster.getEpoch().clusterId(),
                        committee,
                        cluster.getEpoch().keys(),
                        0,
                        0),
                cluster.getSchemes());
        ledger.enterEpoch(cluster);
        readSnapshot(snapshot);
    }

    /** This state, one that has applied its entries, and one that has read its snapshot. Only for epoch 0. */
    List<TestLedgerState> createReplicas() {
        TestLedgerState follower = new TestLedgerState();
        entries.forEach(follower.ledger::applyEntries);
        TestLedgerState restored = new TestLedgerState();
        restored.readSnapshot(encodeSnapshot());
        assertThat(List.of(follower.encodeSnapshot(), restored.encodeSnapshot()))
                .containsOnly(encodeSnapshot());
        return List.of(this, follower, restored);
    }

    void readSnapshot(Bytes snapshot) {
        ledger.readSnapshot(new ByteReader(snapshot), ledger.getFormat());
    }

    Bytes encodeSnapshot() {
        return encodeSnapshot(ledger);
    }

    static Bytes encodeSnapshot(Ledger ledger) {
        ByteWriter writer = new ByteWriter();
        ledger.writeSnapshot(writer);
        return writer.toBytes();
    }
}
