package org.nauset.admin.ceremony.dkg;

import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.nauset.protocol.crypto.SharePair;
import org.nauset.protocol.encoding.Bytes;

/** The decryption keys that members have disclosed for a set of dealings, checked against their announcements. */
public final class DisclosedKeys {
    private final Roster roster;
    /** By dealing digest, then by recipient index. */
    private final Map<Bytes, SortedMap<Integer, Bytes>> keys = new HashMap<>();

    /** Ignores keys for other dealings. Reports a malformed document or a wrong key to {@code findings}. */
    public DisclosedKeys(
            Roster roster,
            Collection<VerifiedDealing> dealings,
            List<SignedDocument> documents,
            Consumer<String> findings) {
        this.roster = roster;
        Map<Bytes, VerifiedDealing> dealingsByDigest =
                dealings.stream().collect(Collectors.toMap(VerifiedDealing::getDigest, dealing -> dealing));
        for (SignedDocument document : documents) {
            try {
                addKeys(roster.getIndex(document.member()), document.parseContent(Disclosure.class), dealingsByDigest);
            } catch (IllegalArgumentException e) {
                findings.accept("%s signed an invalid disclosure: %s".formatted(document.member(), e.getMessage()));
            }
        }
    }

    /** The members that disclosed their key for {@code dealing}, in ascending order. */
    Set<Integer> getRecipients(VerifiedDealing dealing) {
        return getKeys(dealing).keySet();
    }

    /** Returns whether the disclosed shares of {@code recipientIndex} are invalid, which proves the dealer faulty. */
    boolean hasInvalidShares(VerifiedDealing dealing, int recipientIndex) {
        return dealing.decryptShares(
                        recipientIndex, Objects.requireNonNull(getKeys(dealing).get(recipientIndex)))
                .isEmpty();
    }

    public boolean isDealerProvenFaulty(VerifiedDealing dealing) {
        return getRecipients(dealing).stream().anyMatch(recipientIndex -> hasInvalidShares(dealing, recipientIndex));
    }

    /** Interpolates the shares of {@code memberIndex}; empty until q valid pairs are disclosed. */
    public Optional<SharePair> repairShares(VerifiedDealing dealing, int memberIndex) {
        Map<Integer, SharePair> pairs = new HashMap<>();
        getKeys(dealing)
                .forEach((recipientIndex, key) ->
                        dealing.decryptShares(recipientIndex, key).ifPresent(pair -> pairs.put(recipientIndex, pair)));
        return pairs.size() < roster.getQuorumSize()
                ? Optional.empty()
                : Optional.of(SharePair.interpolatePair(pairs, memberIndex));
    }

    private SortedMap<Integer, Bytes> getKeys(VerifiedDealing dealing) {
        return keys.getOrDefault(dealing.getDigest(), new TreeMap<>());
    }

    private void addKeys(int recipientIndex, Disclosure disclosure, Map<Bytes, VerifiedDealing> dealings) {
        for (Disclosure.DisclosedKey key : disclosure.keys()) {
            VerifiedDealing dealing = dealings.get(key.dealingDigest());
            if (dealing == null || getKeys(dealing).containsKey(recipientIndex)) {
                continue;
            }
            if (!dealing.isRecipientKey(recipientIndex, key.decryptionKey())) {
                throw new IllegalArgumentException("the key for dealer " + roster.getName(dealing.getDealerIndex())
                        + " does not match the announced one");
            }
            keys.computeIfAbsent(key.dealingDigest(), digest -> new TreeMap<>())
                    .put(recipientIndex, key.decryptionKey());
        }
    }
}
