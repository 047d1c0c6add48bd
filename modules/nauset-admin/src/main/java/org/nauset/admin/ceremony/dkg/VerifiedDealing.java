package org.nauset.admin.ceremony.dkg;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.nauset.consensus.dealing.CommitmentPair;
import org.nauset.protocol.crypto.BlsKeys;
import org.nauset.protocol.crypto.Commitment;
import org.nauset.protocol.crypto.HpkeKeys;
import org.nauset.protocol.crypto.NativeKeyDecoder;
import org.nauset.protocol.crypto.NativeSharingScheme;
import org.nauset.protocol.crypto.SharePair;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.genesis.Genesis;

/** A dealing with the right form and valid proofs of possession. Its shares may still be invalid. */
public final class VerifiedDealing {
    private final Roster roster;
    private final int dealerIndex;
    private final Bytes digest;
    private final CommitmentPair commitments;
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
        commitments = dealing.extractCommitments()
                .verifyProofs(
                        NativeSharingScheme.INSTANCE,
                        roster.getMemberCount(),
                        roster.createContextMessage(dealerIndex),
                        new NativeKeyDecoder());
    }

    /** Returns the genesis whose threshold keys are the sums of the contributions of {@code dealings}. */
    public static Genesis computeGenesis(Roster roster, Collection<VerifiedDealing> dealings) {
        CommitmentPair sum = addCommitments(dealings);
        Commitment beacon = sum.beacon();
        Commitment checkpoint = sum.checkpoint();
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
        return addCommitments(dealings).isInSubgroup();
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
        return commitments.decryptShares(
                NativeSharingScheme.INSTANCE,
                recipientIndex,
                decryptionKey,
                roster.createContextMessage(dealerIndex, recipientIndex),
                encryptedShares.get(recipientIndex));
    }

    /** Returns whether {@code decryptionKey} belongs to the key that the recipient announced for this dealer. */
    boolean isRecipientKey(int recipientIndex, Bytes decryptionKey) {
        return decryptionKey.getLength() == HpkeKeys.SEED_SIZE_BYTES
                && Bytes.wrap(HpkeKeys.derivePublicKey(decryptionKey.toByteArray()))
                        .equals(roster.getAnnouncement(recipientIndex).getEncryptionKey(dealerIndex));
    }

    private static CommitmentPair addCommitments(Collection<VerifiedDealing> dealings) {
        return CommitmentPair.addPairs(
                NativeSharingScheme.INSTANCE,
                dealings.stream().map(dealing -> dealing.commitments).toList());
    }
}
