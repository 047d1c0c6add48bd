package org.nauset.consensus.resharing;

import java.math.BigInteger;
import org.nauset.consensus.dealing.PolynomialPair;
import org.nauset.consensus.dealing.ProvenCommitments;
import org.nauset.consensus.message.ResharingMessage;
import org.nauset.protocol.crypto.Ed25519Keys;
import org.nauset.protocol.crypto.HpkeKeys;
import org.nauset.protocol.crypto.SecretPolynomial;
import org.nauset.protocol.encoding.ByteReader;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.MalformedException;

/** Shares this validator's checkpoint share and a new beacon secret among the recipients. */
final class Dealer {
    private final AttemptContext context;
    private final PolynomialPair polynomials;
    private final Bytes encodedCommitments;
    private final CertificateCollector acknowledgements;

    Dealer(AttemptContext context, Bytes checkpointShare) {
        this.context = context;
        byte[] seed = context.secrets.loadDealerSeed().toByteArray();
        BigInteger order = context.sharing.getGroupOrder();
        polynomials = new PolynomialPair(
                SecretPolynomial.derivePolynomial(
                        order, context.next.getFaultBound() + 1, HpkeKeys.deriveSeed(seed, 0)),
                SecretPolynomial.derivePolynomial(order, context.next.getQuorumSize(), HpkeKeys.deriveSeed(seed, 1))
                        .withSecret(checkpointShare.toByteArray()));
        ProvenCommitments commitments =
                polynomials.computeCommitments(context.sharing, context.createDealingContext(context.ownIndex));
        encodedCommitments = commitments.encode();
        acknowledgements = new CertificateCollector(
                context, context.start.createDealingRecord(context.ownIndex, commitments.computeDigest()));
    }

    /** @throws MalformedException unless a recipient has signed the request with its next validator key */
    void handleRequest(int recipientIndex, Bytes request) {
        ByteReader reader = new ByteReader(request);
        Bytes encryptionKey = reader.readFixedBytes(HpkeKeys.PUBLIC_KEY_SIZE_BYTES);
        Bytes signature = reader.readFixedBytes(Ed25519Keys.SIGNATURE_SIZE_BYTES);
        if (!context.isSignedByRecipient(
                recipientIndex, context.createRequestMessage(recipientIndex, encryptionKey), signature)) {
            throw new MalformedException("it is not signed by a recipient's next validator key");
        }
        Bytes encryptedShares = polynomials
                .computeShares(context.next.findCommitteeIndex(recipientIndex))
                .encryptShares(context.sharing, encryptionKey, context.createDealingContext(context.ownIndex));
        context.sendMessage(recipientIndex, ResharingMessage.Kind.DEALING, encodedCommitments, encryptedShares);
    }

    CertificateCollector getAcknowledgements() {
        return acknowledgements;
    }
}
