package org.nauset.lab.adversary;

import com.google.common.hash.Hashing;
import java.util.ArrayList;
import java.util.List;
import org.nauset.protocol.crypto.SigningKey;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.SigningContext;
import org.nauset.protocol.envelope.EntryKind;
import org.nauset.protocol.envelope.Envelope;
import org.nauset.protocol.genesis.ClientIdentity;
import org.nauset.protocol.genesis.ClientRole;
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
            content.addAll(signPair(gatewayCount++));
        }
        return context.fillUnit(content.stream());
    }

    /** The key depends only on the indexes, so restarts stay within the same number of IDs. */
    private List<Envelope> signPair(int gatewayIndex) {
        SigningContext signingContext = context.cluster().getSigningContext();
        SigningKey key = member.keyFactory()
                .apply(Hashing.sha256()
                        .newHasher()
                        .putInt(context.ownIndex())
                        .putInt(gatewayIndex)
                        .hash()
                        .asBytes());
        ClientIdentity identity =
                new ClientIdentity(ClientRole.GATEWAY, context.ownIndex(), Bytes.wrap(key.getPublicKey()));
        List<Envelope> pair = List.of(
                Envelope.signRegistration(signingContext, member.memberKey(), EntryKind.ENROLMENT, identity),
                Envelope.sign(
                        signingContext,
                        key,
                        EntryKind.INSTRUCTION,
                        false,
                        identity.computeId(),
                        0,
                        List.of(Bytes.EMPTY)));
        pair.forEach(envelope -> member.envelopeListener().accept(identity, envelope));
        return pair;
    }
}
