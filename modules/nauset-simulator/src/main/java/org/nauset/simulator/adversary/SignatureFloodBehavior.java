package org.nauset.simulator.adversary;

import com.google.common.base.Supplier;
import com.google.common.base.Suppliers;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.envelope.Envelope;
import org.nauset.protocol.genesis.ProtocolParameters;
import org.nauset.protocol.unit.UnitPayload;

/** Fills every unit with the most signatures that it may hold. All are valid, and each is signed only once. */
final class SignatureFloodBehavior implements ByzantineBehavior {
    /** Few enough to fit a member's registry. */
    private static final int ENROLLED_GATEWAY_COUNT = 64;

    private final AdversaryContext context;
    private final Supplier<List<Envelope>> flood;
    private final int maxBytes;
    private long unitCount;

    private SignatureFloodBehavior(AdversaryContext context, int maxBytes, Supplier<List<Envelope>> floodFactory) {
        this.maxBytes = maxBytes;
        this.context = context;
        flood = Suppliers.memoize(floodFactory);
    }

    /** The empty instructions are beyond the sequence window, so they never become final and cost what new ones would. */
    static ByzantineBehavior createInstructionFlood(AdversaryContext context, MemberAccess member) {
        return createPayloadFlood(context, member, 0, Integer.MAX_VALUE);
    }

    /** Like {@link #createInstructionFlood}, with payloads that also fill max_unit_bytes. A unitBytes above 0 truncates each unit. */
    static ByzantineBehavior createFullUnitFlood(AdversaryContext context, MemberAccess member, int unitBytes) {
        ProtocolParameters parameters = context.cluster().getParameters();
        int emptyBytes = UnitPayload.getFramedBytes(
                new OwnGateway(context, member, -1).signInstruction(parameters.sequenceWindow(), Bytes.EMPTY));
        return createPayloadFlood(
                context,
                member,
                Math.clamp(
                        parameters.maxUnitBytes() / (parameters.maxUnitEnvelopes() + 1L) - emptyBytes,
                        0,
                        parameters.maxPayloadBytes()),
                unitBytes == 0 ? Integer.MAX_VALUE : unitBytes);
    }

    private static ByzantineBehavior createPayloadFlood(
            AdversaryContext context, MemberAccess member, int payloadBytes, int maxBytes) {
        Bytes payload = Bytes.wrap(new byte[payloadBytes]);
        ProtocolParameters parameters = context.cluster().getParameters();
        OwnGateway gateway = new OwnGateway(context, member, -1);
        return new SignatureFloodBehavior(
                context,
                maxBytes,
                () -> IntStream.range(0, parameters.maxUnitEnvelopes())
                        .mapToObj(index -> index == 0
                                ? gateway.signEnrolment()
                                : gateway.signInstruction((long) parameters.sequenceWindow() + index, payload))
                        .toList());
    }

    static ByzantineBehavior createEnrolmentFlood(AdversaryContext context, MemberAccess member) {
        return new SignatureFloodBehavior(context, Integer.MAX_VALUE, () -> {
            List<Envelope> enrolments = IntStream.range(0, ENROLLED_GATEWAY_COUNT)
                    .mapToObj(index -> new OwnGateway(context, member, index).signEnrolment())
                    .toList();
            return IntStream.range(0, context.cluster().getParameters().maxUnitEnvelopes())
                    .mapToObj(index -> enrolments.get(index % ENROLLED_GATEWAY_COUNT))
                    .toList();
        });
    }

    @Override
    public List<Envelope> rewriteEnvelopes(List<Envelope> envelopes) {
        // Peers postpone a heavy unit with an unknown gateway, so the first unit has only the enrolment.
        return context.fillUnit(
                Stream.concat(envelopes.stream(), flood.get().stream().limit(unitCount++ == 0 ? 1 : Long.MAX_VALUE)),
                maxBytes);
    }
}
