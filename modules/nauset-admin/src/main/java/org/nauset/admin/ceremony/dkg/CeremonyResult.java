package org.nauset.admin.ceremony.dkg;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.Digest;

/** The genesis that one member computed, and its decision on each dealer. Signing it also accepts the own shares. */
public record CeremonyResult(Bytes genesisDigest, List<DealerDecision> dealers) {
    /** How many hexadecimal digits of a digest appear in a file name. */
    public static final int SHORT_DIGEST_LENGTH = 16;

    /** {@code dealingDigest} is empty unless the dealer is qualified. */
    public record DealerDecision(DealerStatus status, Bytes dealingDigest) {
        String formatDecision() {
            return status == DealerStatus.QUALIFIED
                    ? ("dealing %." + SHORT_DIGEST_LENGTH + "s").formatted(dealingDigest.toHex())
                    : status.getDescription();
        }
    }

    /** Returns the signers of each distinct result. Reports malformed documents to {@code findings}. */
    public static Map<CeremonyResult, Set<String>> groupResults(
            Roster roster, List<SignedDocument> documents, Consumer<String> findings) {
        Map<CeremonyResult, Set<String>> signers = new LinkedHashMap<>();
        for (SignedDocument document : documents) {
            try {
                CeremonyResult result = document.parseContent(CeremonyResult.class);
                if (result.dealers.size() != roster.getMemberCount()
                        || result.genesisDigest.getLength() != Digest.SIZE_BYTES) {
                    throw new IllegalArgumentException("expected a digest and one decision per member");
                }
                signers.computeIfAbsent(result, key -> new TreeSet<>()).add(document.member());
            } catch (IllegalArgumentException e) {
                findings.accept("%s signed an invalid result: %s".formatted(document.member(), e.getMessage()));
            }
        }
        return signers;
    }

    public Set<Bytes> listDealingDigests() {
        return dealers.stream()
                .map(DealerDecision::dealingDigest)
                .filter(digest -> !digest.isEmpty())
                .collect(Collectors.toSet());
    }

    /** One line per dealer whose dealing is used by only one of the two results. */
    public List<String> describeDifferences(Roster roster, CeremonyResult other) {
        return IntStream.range(0, dealers.size())
                .filter(index -> !dealers.get(index).dealingDigest.equals(other.dealers.get(index).dealingDigest))
                .mapToObj(index -> "dealer %s: here %s; there %s"
                        .formatted(
                                roster.getName(index),
                                dealers.get(index).formatDecision(),
                                other.dealers.get(index).formatDecision()))
                .toList();
    }
}
