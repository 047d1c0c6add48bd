package org.nauset.simulator.durable;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.nauset.protocol.block.Receipt;
import org.nauset.protocol.crypto.SigningKey;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.encoding.SigningContext;
import org.nauset.protocol.encoding.WireFormat;
import org.nauset.protocol.envelope.EntryKind;
import org.nauset.protocol.envelope.Envelope;
import org.nauset.protocol.envelope.SessionStart;
import org.nauset.protocol.genesis.ClientIdentity;
import org.nauset.simulator.check.ClientModel;
import org.nauset.simulator.check.LedgerChecker;
import org.nauset.simulator.cluster.SimulatedCluster;
import org.nauset.simulator.engine.SeededRandom;
import org.nauset.simulator.engine.SimulationContext;
import org.nauset.simulator.workload.ClientApi;
import org.nauset.simulator.workload.SimulatedPorts;

/** How the instances of one gateway key reach the cluster, and what the validators retain of its history. */
final class GatewayAccess {
    final SimulationContext context;
    final LedgerChecker ledger;
    final List<ClientApi> validators;
    final SimulatedPorts ports;

    private final SimulatedCluster cluster;
    private final SigningContext signingContext;
    private final SigningKey key;
    private final ClientModel model;
    /** A lying validator may have kept any of them. */
    private final List<Envelope> signedEnvelopes = new ArrayList<>();
    /** By validator index, the first ordinal whose receipt is retained. */
    private final long[] retainedOrdinals;

    private long nextOrdinal;
    private long sessionNumber;

    GatewayAccess(
            SimulatedCluster cluster, ClientIdentity identity, SigningKey key, Consumer<Receipt> receiptListener) {
        this.cluster = cluster;
        this.key = key;
        context = cluster.getContext();
        ledger = cluster.getLedger();
        validators = cluster.listClientApis();
        signingContext = cluster.getKeys().clusterContext().getSigningContext();
        model = ledger.registerClient(identity);
        retainedOrdinals = new long[validators.size()];
        // If so, f validators ignore the gateway, in addition to the fault budget.
        boolean hasHostileLinks = context.random().drawBoolean(0.25);
        ports = new SimulatedPorts(
                context,
                cluster.getKeys(),
                ledger.getChanges(),
                validators,
                identity,
                this::signEnvelope,
                /* hostileLinkProbability= */ hasHostileLinks ? 1 : 0);
        model.setReceiptListener(receipt -> {
            nextOrdinal = receipt.leaf().ordinal() + 1;
            SessionStart start = receipt.leaf().attributes().getSessionStart();
            sessionNumber = start == null ? sessionNumber : start.sessionId().number();
            receiptListener.accept(receipt);
            ports.addReceipt(receipt);
        });
    }

    Digest getClusterId() {
        return signingContext.clusterId();
    }

    Digest getGatewayId() {
        return ports.getIdentity().computeId();
    }

    long getNextOrdinal() {
        return nextOrdinal;
    }

    /** That of the last certified open_session. */
    long getSessionNumber() {
        return sessionNumber;
    }

    boolean isPruned(int validatorIndex, long ordinal) {
        return ordinal < retainedOrdinals[validatorIndex];
    }

    /** Every validator deletes a prefix of the receipts. Some prefixes are longer than others. */
    void pruneReceipts() {
        SeededRandom random = context.random();
        long commonOrdinal = random.nextBoolean() ? nextOrdinal : random.nextLong(nextOrdinal + 1);
        context.traceEvent(() -> "durable " + getGatewayId() + " pruned below ordinal=" + commonOrdinal);
        Arrays.setAll(
                retainedOrdinals,
                index -> Math.max(
                        retainedOrdinals[index],
                        random.drawBoolean(0.8) ? commonOrdinal : random.nextLong(commonOrdinal, nextOrdinal + 1)));
    }

    /** Submits some envelopes of any earlier instance, preferably recent ones. */
    void releaseEnvelopes() {
        SeededRandom random = context.random();
        for (int count = Math.min(signedEnvelopes.size(), random.nextInt(1, 8)); count > 0; count--) {
            int age = (int) random.drawLogUniform(1, signedEnvelopes.size() + 1L);
            submitEnvelope(signedEnvelopes.get(signedEnvelopes.size() - age));
        }
    }

    /** One attempt, which may be lost. */
    void submitRevocation() {
        SigningKey memberKey =
                cluster.getConsortium().findMemberKey(ports.getIdentity().memberIndex());
        if (memberKey != null) {
            Envelope envelope = Envelope.signRegistration(
                    signingContext, memberKey, WireFormat.V4, EntryKind.REVOCATION, ports.getIdentity());
            model.recordSignedEnvelope(envelope);
            submitEnvelope(envelope);
        }
    }

    private Envelope signEnvelope(Envelope unsigned) {
        Envelope envelope = unsigned.copyWithSignature(signingContext, key);
        model.recordSignedEnvelope(envelope);
        signedEnvelopes.add(envelope);
        return envelope;
    }

    private void submitEnvelope(Envelope envelope) {
        context.random()
                .drawElement(validators)
                .submitEnvelopes(List.of(envelope), (unusedEnvelope, unusedError) -> {});
    }
}
