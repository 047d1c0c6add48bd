package org.nauset.consensus.resharing;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.nauset.consensus.dealing.CommitmentPair;
import org.nauset.protocol.crypto.Commitment;
import org.nauset.protocol.crypto.SecretPolynomial;
import org.nauset.protocol.crypto.SharePair;
import org.nauset.protocol.crypto.SharingScheme;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.genesis.EpochKeys;

/** The public keys of the next epoch, and this validator's shares of them. */
record NextKeys(EpochKeys publicKeys, SharePair shares) {
    /**
     * Interpolates the checkpoint key, which therefore stays the same, and sums the beacon contributions.
     *
     * @param dealings a quorum, by the dealer's committee index
     */
    static NextKeys combineDealings(SharingScheme scheme, Map<Integer, ReceivedDealing> dealings, int shareCount) {
        BigInteger order = scheme.getGroupOrder();
        List<CommitmentPair> terms = new ArrayList<>();
        List<byte[]> beaconValues = new ArrayList<>();
        Map<Integer, byte[]> checkpointValues = new HashMap<>();
        dealings.forEach((dealerIndex, dealing) -> {
            BigInteger weight = SecretPolynomial.computeLagrangeWeight(
                    order, dealings.keySet(), dealerIndex, SecretPolynomial.SECRET_INDEX);
            terms.add(new CommitmentPair(
                    dealing.commitments().beacon(),
                    dealing.commitments().checkpoint().multiplyCommitment(weight)));
            beaconValues.add(dealing.shares().beaconShare().toByteArray());
            checkpointValues.put(dealerIndex, dealing.shares().checkpointShare().toByteArray());
        });
        CommitmentPair sum = CommitmentPair.addPairs(scheme, terms);
        return new NextKeys(
                new EpochKeys(
                        Bytes.wrap(sum.beacon().getPublicKey()),
                        Bytes.wrap(sum.checkpoint().getPublicKey()),
                        computeShareKeys(sum.beacon(), shareCount),
                        computeShareKeys(sum.checkpoint(), shareCount)),
                new SharePair(
                        Bytes.wrap(SecretPolynomial.addShares(order, beaconValues)),
                        Bytes.wrap(SecretPolynomial.interpolateShare(
                                order, checkpointValues, SecretPolynomial.SECRET_INDEX))));
    }

    private static List<Bytes> computeShareKeys(Commitment commitment, int shareCount) {
        return IntStream.range(0, shareCount)
                .mapToObj(index -> Bytes.wrap(commitment.computeSharePublicKey(index)))
                .toList();
    }
}
