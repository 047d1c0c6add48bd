package org.nauset.admin.ceremony;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigInteger;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.nauset.admin.ceremony.dkg.CeremonyResult;
import org.nauset.admin.ceremony.dkg.DealerStatus;
import org.nauset.admin.ceremony.dkg.Dealing;
import org.nauset.admin.ceremony.dkg.DocumentKind;
import org.nauset.admin.ceremony.dkg.MemberKeys;
import org.nauset.admin.ceremony.dkg.VerifiedDealing;
import org.nauset.protocol.crypto.BlsKeys;
import org.nauset.protocol.crypto.SecretPolynomial;
import org.nauset.protocol.crypto.SharePair;

/** Of seven members, 5 and 6 collude, and 6 deals last. */
class DegenerateShareTest {
    private static final int LAST_DEALER_INDEX = 6;

    private TestCeremony ceremony;
    private SecretPolynomial checkpoint;

    @BeforeEach
    void publishHonestDealings(@TempDir Path directory) {
        ceremony = new TestCeremony(directory, 7);
        ceremony.publishDealings(IntStream.range(0, 5));
        checkpoint = SecretPolynomial.generatePolynomial(5, new Random(1));
    }

    @Test
    void excludesADealerThatMakesItsOwnShareZero() {
        BigInteger value = addBeaconShares(6, 0).negate();
        publishLastDealing(value.add(BigInteger.TEN), value);

        checkCompletion(6, 6);
    }

    @Test
    void excludesADealerThatMakesItsTwoSharesEqual() {
        BigInteger value = new BigInteger(1, addShares(6, 0).checkpointShare().toByteArray())
                .add(new BigInteger(1, checkpoint.computeShare(6)))
                .subtract(addBeaconShares(6, 0));
        publishLastDealing(BigInteger.TEN, value);

        checkCompletion(6, 6);
    }

    @Test
    void completesWhenTheFirstExclusionWouldGiveAnotherZeroShare() {
        publishLastDealing(addBeaconShares(5, 0).negate(), addBeaconShares(6, 1).negate());

        checkCompletion(5, 1);
    }

    private void checkCompletion(int holderIndex, int expectedExcludedIndex) {
        List<CeremonyResult> results = ceremony.verifyDealings(IntStream.range(0, 5));

        assertThat(results).hasSize(1);
        assertThat(results.getFirst().dealers().get(expectedExcludedIndex).status())
                .isEqualTo(DealerStatus.DEGENERATE_SUM);
        assertThat(results.getFirst().listDealingDigests()).hasSize(5);
        assertThat(ceremony.messages)
                .anyMatch(message -> message.startsWith(TestCeremony.getName(holderIndex) + " has a summed share"));
        ceremony.installAndCheck(IntStream.range(0, 7), results.getFirst().genesisDigest());
    }

    /** The beacon polynomial is (x - 6)(x - 7) plus the line through the shares of members 5 and 6. */
    private void publishLastDealing(BigInteger colluderShare, BigInteger ownShare) {
        BigInteger slope = ownShare.subtract(colluderShare);
        SecretPolynomial beacon = new SecretPolynomial(
                BlsKeys.GROUP_ORDER,
                List.of(
                        BigInteger.ONE,
                        slope.subtract(BigInteger.valueOf(13)),
                        colluderShare
                                .subtract(slope.multiply(BigInteger.valueOf(6)))
                                .add(BigInteger.valueOf(42))));
        ceremony.exchange.publishDocument(ceremony.signDocument(
                DocumentKind.DEALING,
                LAST_DEALER_INDEX,
                Dealing.createDealing(ceremony.roster, LAST_DEALER_INDEX, beacon, checkpoint)));
    }

    private BigInteger addBeaconShares(int memberIndex, int firstDealerIndex) {
        return new BigInteger(
                1, addShares(memberIndex, firstDealerIndex).beaconShare().toByteArray());
    }

    private SharePair addShares(int memberIndex, int firstDealerIndex) {
        MemberKeys keys = ceremony.getDirectory(memberIndex).readKeys();
        return SharePair.addPairs(ceremony.exchange.readDocuments(DocumentKind.DEALING, ceremony.roster).stream()
                .map(document -> new VerifiedDealing(ceremony.roster, document))
                .filter(dealing -> dealing.getDealerIndex() >= firstDealerIndex)
                .map(dealing -> dealing.decryptShares(memberIndex, keys).orElseThrow())
                .toList());
    }
}
