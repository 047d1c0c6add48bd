package org.nauset.cli.ceremony.dkg;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.nauset.protocol.crypto.BlsKeys;
import org.nauset.protocol.crypto.HpkeKeys;
import org.nauset.protocol.crypto.PolynomialCommitment;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.genesis.Genesis;

/** A dealing with the right form and valid proofs of possession. Its shares may still be invalid. */
public final class VerifiedDealing {
    private final Roster roster;
    private final int dealerIndex;
    private final Bytes digest;
    private final PolynomialCommitment beaconCommitment;
    private final PolynomialCommitment checkpointCommitment;
    private final List<Bytes> encryptedShares;

    /** @throws IllegalArgumentException if {@code document}, whose signature the caller has checked, is malformed */
    public VerifiedDealing(Roster roster, SignedDocument document) {
        Dealing dealing = document.parseContent(Dealing.class);
        this.roster = roster;
        dealerIndex = roster.getIndex(document.member());
        digest = document.computeDigest().toBytes();
        encryptedShares = dealing.encryptedShares();
        if (encryptedShares.size() != roster.getMemberCount()) {
            throw new IllegalArgumentException("encrypted_shares has %s elements; expected memberCount=%s"
                    .formatted(encryptedShares.size(), roster.getMemberCount()));
        }
        byte[] proofMessage = roster.createContextMessage(dealerIndex);
        beaconCommitment = verifyCommitment(
                dealing.beaconCommitment(), roster.getBeaconThreshold(), proofMessage, dealing.beaconProof());
        checkpointCommitment = verifyCommitment(
                dealing.checkpointCommitment(), roster.getQuorumSize(), proofMessage, dealing.checkpointProof());
    }

    /** Returns the genesis whose threshold keys are the sums of the contributions of {@code dealings}. */
    public static Genesis computeGenesis(Roster roster, Collection<VerifiedDealing> dealings) {
        PolynomialCommitment beacon = addCommitments(dealings, dealing -> dealing.beaconCommitment);
        PolynomialCommitment checkpoint = addCommitments(dealings, dealing -> dealing.checkpointCommitment);
        return roster.createGenesis(
                index -> Bytes.wrap(beacon.computeSharePublicKey(index)),
                index -> Bytes.wrap(checkpoint.computeSharePublicKey(index)),
                Bytes.wrap(beacon.getPublicKey()),
                Bytes.wrap(checkpoint.getPublicKey()));
    }

    /** Returns the members whose summed share is zero or equals another key, which no genesis file may contain. */
    static SortedSet<Integer> findDegenerateShareHolders(Roster roster, Collection<VerifiedDealing> dealings) {
        Genesis genesis = computeGenesis(roster, dealings);
        List<List<Bytes>> shareKeys = genesis.members().stream()
                .map(member -> List.of(member.beaconSharePublicKey(), member.checkpointSharePublicKey()))
                .toList();
        Multiset<Bytes> keys = HashMultiset.create(List.of(genesis.beaconPublicKey(), genesis.checkpointPublicKey()));
        shareKeys.forEach(keys::addAll);
        return IntStream.range(0, shareKeys.size())
                .filter(index -> shareKeys.get(index).stream()
                        .anyMatch(key -> keys.count(key) > 1 || !BlsKeys.isCompressedFinitePoint(key.toByteArray())))
                .boxed()
                .collect(Collectors.toCollection(TreeSet::new));
    }

    /** Returns whether the summed commitments of one or more dealings lie in G2. */
    static boolean isSumInSubgroup(Collection<VerifiedDealing> dealings) {
        return addCommitments(dealings, dealing -> dealing.beaconCommitment).isInSubgroup()
                && addCommitments(dealings, dealing -> dealing.checkpointCommitment)
                        .isInSubgroup();
    }

    public int getDealerIndex() {
        return dealerIndex;
    }

    public Bytes getDigest() {
        return digest;
    }

    /** Returns the recipient's shares; empty if they do not decrypt or do not match the commitments. */
    public Optional<SharePair> decryptShares(int recipientIndex, MemberKeys recipientKeys) {
        return decryptShares(recipientIndex, recipientKeys.deriveDecryptionKey(dealerIndex));
    }

    Optional<SharePair> decryptShares(int recipientIndex, Bytes decryptionKey) {
        int sizeBytes = BlsKeys.SCALAR_SIZE_BYTES;
        return HpkeKeys.decryptMessage(
                        decryptionKey.toByteArray(),
                        roster.createContextMessage(dealerIndex, recipientIndex),
                        encryptedShares.get(recipientIndex).toByteArray())
                .map(Bytes::wrap)
                .filter(plaintext -> plaintext.getLength() == 2 * sizeBytes)
                .map(plaintext -> new SharePair(plaintext.slice(0, sizeBytes), plaintext.slice(sizeBytes, sizeBytes)))
                .filter(shares -> beaconCommitment.verifyShare(
                                recipientIndex, shares.beaconShare().toByteArray())
                        && checkpointCommitment.verifyShare(
                                recipientIndex, shares.checkpointShare().toByteArray()));
    }

    /** Returns whether {@code decryptionKey} belongs to the key that the recipient announced for this dealer. */
    boolean isRecipientKey(int recipientIndex, Bytes decryptionKey) {
        return decryptionKey.getLength() == HpkeKeys.SEED_SIZE_BYTES
                && Bytes.wrap(HpkeKeys.derivePublicKey(decryptionKey.toByteArray()))
                        .equals(roster.getAnnouncement(recipientIndex).getEncryptionKey(dealerIndex));
    }

    private static PolynomialCommitment addCommitments(
            Collection<VerifiedDealing> dealings, Function<VerifiedDealing, PolynomialCommitment> selector) {
        return PolynomialCommitment.addCommitments(
                dealings.stream().map(selector).toList());
    }

    private static PolynomialCommitment verifyCommitment(Bytes encoded, int threshold, byte[] message, Bytes proof) {
        PolynomialCommitment commitment = PolynomialCommitment.decodeCommitment(encoded.toByteArray(), threshold);
        if (!BlsKeys.decodeVerifyingKey(commitment.getPublicKey()).verify(message, proof.toByteArray())) {
            throw new IllegalArgumentException("a proof of possession is invalid");
        }
        return commitment;
    }
}
