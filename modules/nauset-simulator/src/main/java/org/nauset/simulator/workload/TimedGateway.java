package org.nauset.simulator.workload;

import java.util.List;
import java.util.function.IntToLongFunction;
import org.nauset.client.gateway.Gateway;
import org.nauset.client.gateway.GatewaySettings;
import org.nauset.client.gateway.GatewayStart;
import org.nauset.client.sealing.Instruction;
import org.nauset.client.sealing.PreparedInstruction;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.envelope.Envelope;
import org.nauset.protocol.genesis.ClientIdentity;
import org.nauset.simulator.check.ClientModel;
import org.nauset.simulator.check.LedgerChecker;
import org.nauset.simulator.crypto.ClusterKeys;
import org.nauset.simulator.engine.SimulationContext;

/** A production gateway with the default settings, whose application only submits. */
public final class TimedGateway {
    /** Of those that the gateway has already delivered. */
    private static final int RETAINED_RECEIPT_COUNT = 1024;

    private final SimulatedPorts ports;
    private final Gateway gateway;

    /** @param oneWayMicros the delay to each validator, by its index */
    public TimedGateway(
            SimulationContext context,
            ClusterKeys keys,
            LedgerChecker ledger,
            List<ClientApi> validators,
            int gatewayIndex,
            IntToLongFunction oneWayMicros) {
        ClientIdentity identity = keys.getGenesis().initialClients().get(gatewayIndex);
        ClientModel model = ledger.registerClient(identity);
        ports = new SimulatedPorts(
                context,
                keys,
                ledger.getChanges(),
                validators,
                identity,
                unsigned -> {
                    Envelope envelope = unsigned.copyWithSignature(
                            keys.clusterContext().getSigningContext(),
                            keys.gatewayKeys().get(gatewayIndex));
                    model.recordSignedEnvelope(envelope);
                    return envelope;
                },
                /* hostileLinkProbability= */ 0);
        ports.oneWayMicros = oneWayMicros;
        model.setReceiptListener(ports::addReceipt);
        gateway = Gateway.open(
                ports,
                GatewaySettings.DEFAULTS,
                GatewayStart.FIRST_USE,
                receipt -> ports.receipts
                        .headMap(receipt.leaf().ordinal() - RETAINED_RECEIPT_COUNT)
                        .clear());
    }

    public void submitPayload(Bytes payload, Runnable onReceipt, Runnable onRefusal) {
        var _ = gateway.submitAsync(
                        PreparedInstruction.createUnsealed(ports.clientId, Instruction.createPublic(payload)), _ -> {})
                .whenComplete((submission, refusal) -> {
                    if (refusal != null) {
                        onRefusal.run();
                    } else {
                        var _ = submission.outcome().thenRun(onReceipt);
                    }
                });
    }
}
