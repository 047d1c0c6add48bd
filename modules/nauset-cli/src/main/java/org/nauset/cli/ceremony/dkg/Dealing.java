package org.nauset.cli.ceremony.dkg;

import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.nauset.protocol.crypto.BlsKeys;
import org.nauset.protocol.crypto.HpkeKeys;
import org.nauset.protocol.crypto.SecretPolynomial;
import org.nauset.protocol.encoding.ByteWriter;
import org.nauset.protocol.encoding.Bytes;

/**
 * One dealer's contribution to both threshold keys.
 *
 * @param beaconProof a BLS signature by the committed secret, so that no dealer can cancel the others' contributions;
 *     likewise checkpointProof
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
        byte[] proofMessage = roster.createContextMessage(dealerIndex);
        return new Dealing(
                Bytes.wrap(beacon.computeCommitment().encodeCommitment()),
                Bytes.wrap(checkpoint.computeCommitment().encodeCommitment()),
                Bytes.wrap(BlsKeys.createSigningKey(beacon.getSecret()).sign(proofMessage)),
                Bytes.wrap(BlsKeys.createSigningKey(checkpoint.getSecret()).sign(proofMessage)),
                IntStream.range(0, roster.getMemberCount())
                        .mapToObj(recipientIndex -> encryptShares(
                                roster,
                                dealerIndex,
                                recipientIndex,
                                new SharePair(
                                        Bytes.wrap(beacon.computeShare(recipientIndex)),
                                        Bytes.wrap(checkpoint.computeShare(recipientIndex)))))
                        .toList());
    }

    /** A recipient that announced an unusable key gets no shares. It cannot complain, having no key to disclose. */
    public static Bytes encryptShares(Roster roster, int dealerIndex, int recipientIndex, SharePair shares) {
        return HpkeKeys.encryptMessage(
                        roster.getAnnouncement(recipientIndex)
                                .getEncryptionKey(dealerIndex)
                                .toByteArray(),
                        roster.createContextMessage(dealerIndex, recipientIndex),
                        new ByteWriter()
                                .writeFixedBytes(shares.beaconShare())
                                .writeFixedBytes(shares.checkpointShare())
                                .toBytes()
                                .toByteArray())
                .map(Bytes::wrap)
                .orElse(Bytes.EMPTY);
    }
}
