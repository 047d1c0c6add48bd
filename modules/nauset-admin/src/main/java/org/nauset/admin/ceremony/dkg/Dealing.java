package org.nauset.admin.ceremony.dkg;

import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.nauset.consensus.dealing.PolynomialPair;
import org.nauset.consensus.dealing.ProvenCommitments;
import org.nauset.protocol.crypto.NativeSharingScheme;
import org.nauset.protocol.crypto.SecretPolynomial;
import org.nauset.protocol.crypto.SharePair;
import org.nauset.protocol.encoding.Bytes;

/**
 * One dealer's contribution to both threshold keys: the fields of {@link ProvenCommitments}, and every member's shares.
 *
 * @param encryptedShares by recipient index: the beacon share followed by the checkpoint share
 */
public record Dealing(
        Bytes beaconCommitment,
        Bytes checkpointCommitment,
        Bytes beaconProof,
        Bytes checkpointProof,
        List<Bytes> encryptedShares) {

    /** The polynomials are not kept: the dealer decrypts its own shares like any recipient. */
    public static Dealing generateDealing(Roster roster, int dealerIndex, Random random) {
        return createDealing(
                roster,
                dealerIndex,
                SecretPolynomial.generatePolynomial(roster.getBeaconThreshold(), random),
                SecretPolynomial.generatePolynomial(roster.getQuorumSize(), random));
    }

    public static Dealing createDealing(
            Roster roster, int dealerIndex, SecretPolynomial beacon, SecretPolynomial checkpoint) {
        PolynomialPair polynomials = new PolynomialPair(beacon, checkpoint);
        ProvenCommitments commitments =
                polynomials.computeCommitments(NativeSharingScheme.INSTANCE, roster.createContextMessage(dealerIndex));
        return new Dealing(
                commitments.beaconCommitment(),
                commitments.checkpointCommitment(),
                commitments.beaconProof(),
                commitments.checkpointProof(),
                IntStream.range(0, roster.getMemberCount())
                        .mapToObj(index -> encryptShares(roster, dealerIndex, index, polynomials.computeShares(index)))
                        .toList());
    }

    /** A recipient that announced an unusable key gets no shares. It cannot complain, having no key to disclose. */
    public static Bytes encryptShares(Roster roster, int dealerIndex, int recipientIndex, SharePair shares) {
        return shares.encryptShares(
                NativeSharingScheme.INSTANCE,
                roster.getAnnouncement(recipientIndex).getEncryptionKey(dealerIndex),
                roster.createContextMessage(dealerIndex, recipientIndex));
    }

    ProvenCommitments extractCommitments() {
        return new ProvenCommitments(beaconCommitment, checkpointCommitment, beaconProof, checkpointProof);
    }
}
