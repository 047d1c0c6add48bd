package org.nauset.admin.ceremony.dkg;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.nauset.protocol.encoding.Bytes;

/** Decides which dealers qualify. The decision depends only on the signed documents, not on who evaluates them. */
public final class Qualification {
    private final Roster roster;
    private final Consumer<String> findings;
    private final SortedMap<Integer, VerifiedDealing> dealings = new TreeMap<>();
    private final Map<Integer, DealerStatus> exclusions = new HashMap<>();

    /** {@code documents} are distinct dealings with valid signatures. Details of misbehaviour go to {@code findings}. */
    public Qualification(Roster roster, List<SignedDocument> documents, Consumer<String> findings) {
        this.roster = roster;
        this.findings = findings;
        Map<String, List<SignedDocument>> documentsByDealer =
                documents.stream().collect(Collectors.groupingBy(SignedDocument::member));
        IntStream.range(0, roster.getMemberCount())
                .parallel()
                .forEach(
                        index -> verifyDealer(index, documentsByDealer.getOrDefault(roster.getName(index), List.of())));
    }

    /** The dealings that are not excluded so far, by ascending dealer index. */
    public synchronized List<VerifiedDealing> getDealings() {
        return List.copyOf(dealings.values());
    }

    /** Excludes each dealer that a complaint proves faulty, and then each whose commitments are outside G2. */
    public void applyComplaints(List<SignedDocument> complaints) {
        DisclosedKeys keys = new DisclosedKeys(roster, getDealings(), complaints, findings);
        // Ignoring a member after its first false complaint bounds the work to one share check per faulty member.
        Set<Integer> falseComplainants = new HashSet<>();
        for (VerifiedDealing dealing : getDealings()) {
            for (int recipientIndex : keys.getRecipients(dealing)) {
                if (falseComplainants.contains(recipientIndex)) {
                    continue;
                }
                if (keys.hasInvalidShares(dealing, recipientIndex)) {
                    excludeDealer(dealing.getDealerIndex(), DealerStatus.INVALID_SHARES);
                    break;
                }
                falseComplainants.add(recipientIndex);
                findings.accept("%s made a false complaint about %s; it is ignored"
                        .formatted(roster.getName(recipientIndex), roster.getName(dealing.getDealerIndex())));
            }
        }
        // Only the sums become keys, so the dealings are checked one by one only if a sum is outside the subgroup.
        if (!getDealings().isEmpty() && !VerifiedDealing.isSumInSubgroup(getDealings())) {
            getDealings().parallelStream()
                    .filter(dealing -> !VerifiedDealing.isSumInSubgroup(List.of(dealing)))
                    .forEach(dealing -> excludeMalformed(dealing.getDealerIndex(), "a commitment is outside G2"));
        }
    }

    /**
     * A late dealer can choose the summed shares of the faulty members, and so make one zero or a duplicate. Its dealing
     * looks like any other, but the sums become pseudorandom without any one dealing. The 2f faulty shares can spoil at
     * most 2f sets of dealings, and a faulty dealer makes at least q + 1, so one exclusion suffices and leaves a quorum.
     */
    public void excludeDegenerateSums() {
        List<VerifiedDealing> candidates = new ArrayList<>(getDealings());
        if (candidates.size() < roster.getQuorumSize()) {
            return;
        }
        Set<Integer> holders = VerifiedDealing.findDegenerateShareHolders(roster, candidates);
        if (holders.isEmpty()) {
            return;
        }
        holders.forEach(index -> findings.accept(roster.getName(index)
                + " has a summed share that is zero or a duplicate; it or another dealer chose that value"));
        candidates.sort(Comparator.comparing(dealing -> !holders.contains(dealing.getDealerIndex())));
        for (VerifiedDealing candidate : candidates) {
            List<VerifiedDealing> others = new ArrayList<>(candidates);
            others.remove(candidate);
            if (VerifiedDealing.findDegenerateShareHolders(roster, others).isEmpty()) {
                excludeDealer(candidate.getDealerIndex(), DealerStatus.DEGENERATE_SUM);
                return;
            }
        }
        throw new IllegalArgumentException(
                "the exclusion of no single dealer gives valid shares; let the absent members run `verify`, and repeat");
    }

    /** The decision on each dealer, by index. */
    public synchronized List<CeremonyResult.DealerDecision> listDecisions() {
        return IntStream.range(0, roster.getMemberCount())
                .mapToObj(index -> {
                    VerifiedDealing dealing = dealings.get(index);
                    return new CeremonyResult.DealerDecision(
                            exclusions.getOrDefault(index, DealerStatus.QUALIFIED),
                            dealing == null ? Bytes.EMPTY : dealing.getDigest());
                })
                .toList();
    }

    private void verifyDealer(int dealerIndex, List<SignedDocument> documents) {
        if (documents.size() != 1) {
            excludeDealer(
                    dealerIndex, documents.isEmpty() ? DealerStatus.NO_DEALING : DealerStatus.CONFLICTING_DEALINGS);
            return;
        }
        try {
            VerifiedDealing dealing = new VerifiedDealing(roster, documents.getFirst());
            synchronized (this) {
                dealings.put(dealerIndex, dealing);
            }
        } catch (IllegalArgumentException e) {
            excludeMalformed(dealerIndex, String.valueOf(e.getMessage()));
        }
    }

    private synchronized void excludeMalformed(int dealerIndex, String reason) {
        findings.accept(roster.getName(dealerIndex) + " signed a malformed dealing: " + reason);
        excludeDealer(dealerIndex, DealerStatus.MALFORMED_DEALING);
    }

    private synchronized void excludeDealer(int dealerIndex, DealerStatus status) {
        dealings.remove(dealerIndex);
        exclusions.put(dealerIndex, status);
    }
}
