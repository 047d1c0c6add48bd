package org.nauset.simulator.workload;

import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import org.nauset.protocol.encoding.WireFormat;
import org.nauset.protocol.envelope.Envelope;
import org.nauset.simulator.check.LedgerChecker;
import org.nauset.simulator.engine.SimulationContext;

/** Sends envelopes to random validators, without the production client, until the chain settles them. */
final class DirectSender {
    private final SimulationContext context;
    private final List<ClientApi> validators;
    private final LedgerChecker ledger;
    private final UnaryOperator<Envelope> renewal;
    private final List<Envelope> unsettledEnvelopes = new ArrayList<>();

    /** @param renewal returns what to send in place of an envelope, after an epoch may have changed the format or a member key */
    DirectSender(
            SimulationContext context,
            List<ClientApi> validators,
            LedgerChecker ledger,
            UnaryOperator<Envelope> renewal) {
        this.context = context;
        this.validators = validators;
        this.ledger = ledger;
        this.renewal = renewal;
        scheduleRetry();
    }

    int countUnsettled() {
        removeSettled();
        return unsettledEnvelopes.size();
    }

    void submitEnvelope(Envelope envelope) {
        unsettledEnvelopes.add(envelope);
        for (int count = context.random().drawOneOf(0, 1, 1, 1, 1, 1, 2, 3); count > 0; count--) {
            sendOnce(List.of(envelope));
        }
    }

    void sendOnce(List<Envelope> envelopes) {
        sendOnce(context.random().drawElement(validators), envelopes);
    }

    static void sendOnce(ClientApi validator, List<Envelope> envelopes) {
        validator.submitEnvelopes(envelopes, (unusedEnvelope, unusedError) -> {});
    }

    /** Only members sign again after a change of the format. */
    private void removeSettled() {
        WireFormat format = ledger.getChanges().getCommittee().getWireFormat();
        unsettledEnvelopes.removeIf(envelope -> ledger.isSettled(envelope)
                || (envelope.getFormat() != format && !envelope.getKind().isSignedByMember()));
    }

    private void scheduleRetry() {
        context.scheduler().scheduleAfter(context.random().nextLong(200_000, 1_200_000), () -> {
            removeSettled();
            unsettledEnvelopes.replaceAll(renewal);
            sendOnce(List.copyOf(unsettledEnvelopes));
            scheduleRetry();
        });
    }
}
