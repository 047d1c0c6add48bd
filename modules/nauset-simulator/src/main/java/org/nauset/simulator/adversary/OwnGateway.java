package org.nauset.simulator.adversary;

import com.google.common.hash.Hashing;
import java.util.List;
import org.nauset.protocol.crypto.SigningKey;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.encoding.SigningContext;
import org.nauset.protocol.encoding.WireFormat;
import org.nauset.protocol.envelope.EntryKind;
import org.nauset.protocol.envelope.Envelope;
import org.nauset.protocol.envelope.EnvelopeHeader;
import org.nauset.protocol.genesis.ClientIdentity;
import org.nauset.protocol.genesis.ClientRole;

/** A gateway of a liar's member. Its key depends only on the indexes, so restarts stay within the same number of IDs. */
final class OwnGateway {
    private final SigningContext signingContext;
    private final WireFormat format;
    private final MemberAccess member;
    private final SigningKey key;
    private final ClientIdentity identity;

    OwnGateway(AdversaryContext context, MemberAccess member, int gatewayIndex) {
        this.member = member;
        format = context.getFormat();
        signingContext = context.cluster().getSigningContext();
        key = member.keyFactory()
                .apply(Hashing.sha256()
                        .newHasher()
                        .putInt(context.ownIndex())
                        .putInt(gatewayIndex)
                        .hash()
                        .asBytes());
        identity = new ClientIdentity(ClientRole.GATEWAY, context.ownIndex(), Bytes.wrap(key.getPublicKey()));
    }

    Digest computeId() {
        return identity.computeId();
    }

    Envelope signEnrolment() {
        return reportEnvelope(
                Envelope.signRegistration(signingContext, member.memberKey(), format, EntryKind.ENROLMENT, identity));
    }

    Envelope signEmptyInstruction(long sequence) {
        return signInstruction(sequence, Bytes.EMPTY);
    }

    Envelope signInstruction(long sequence, Bytes payload) {
        EnvelopeHeader header =
                new EnvelopeHeader(format, EntryKind.INSTRUCTION, /* isOrdered= */ false, identity.computeId());
        return reportEnvelope(Envelope.createUnsigned(header, sequence, List.of(payload), List.of())
                .copyWithSignature(signingContext, key));
    }

    private Envelope reportEnvelope(Envelope envelope) {
        member.envelopeListener().accept(identity, envelope);
        return envelope;
    }
}
