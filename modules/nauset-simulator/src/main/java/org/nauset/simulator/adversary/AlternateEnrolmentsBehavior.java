package org.nauset.simulator.adversary;

import java.util.ArrayList;
import java.util.List;
import org.nauset.protocol.envelope.Envelope;
import org.nauset.protocol.genesis.ProtocolParameters;

/** Fills units with enrolments, each followed by the first instruction of its gateway, whose key is then still new. */
final class AlternateEnrolmentsBehavior implements ByzantineBehavior {
    private static final int MAX_PAIRS_PER_UNIT = 256;
    /** With the default registry, the attack then lasts for 480 rounds. */
    private static final int UNIT_INTERVAL = 8;
    /** IDs that stay free for the member's other gateways, unless that is over half of its registry. */
    private static final int RESERVED_ID_COUNT = 1024;

    private final AdversaryContext context;
    private final MemberAccess member;
    private long unitCount;
    private int gatewayCount;

    AlternateEnrolmentsBehavior(AdversaryContext context, MemberAccess member) {
        this.context = context;
        this.member = member;
    }

    @Override
    public List<Envelope> rewriteEnvelopes(List<Envelope> envelopes) {
        if (unitCount++ % UNIT_INTERVAL != 0) {
            return envelopes;
        }
        ProtocolParameters parameters = context.cluster().getParameters();
        int maxGatewayCount =
                parameters.maxGatewaysPerMember() - Math.min(RESERVED_ID_COUNT, parameters.maxGatewaysPerMember() / 2);
        int pairCount = Math.min(MAX_PAIRS_PER_UNIT, (parameters.maxUnitEnvelopes() - envelopes.size()) / 2);
        List<Envelope> content = new ArrayList<>(envelopes);
        for (int index = 0; index < pairCount && gatewayCount < maxGatewayCount; index++) {
            OwnGateway gateway = new OwnGateway(context, member, gatewayCount++);
            content.add(gateway.signEnrolment());
            content.add(gateway.signEmptyInstruction(0));
        }
        return context.fillUnit(content.stream());
    }
}
