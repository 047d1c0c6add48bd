package org.nauset.consensus.ledger;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.nauset.consensus.port.EnvelopeOutcome;
import org.nauset.protocol.block.DirectoryDigest;
import org.nauset.protocol.encoding.ByteReader;
import org.nauset.protocol.encoding.ByteWriter;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.envelope.Envelope;
import org.nauset.protocol.envelope.KeyPublication;

/** Every published encryption key, in final order. The directory's version is their count. The consensus thread writes it; {@link #findPublications} is thread-safe. */
final class KeyDirectory {
    /** @param digest that of the directory that ends with this key */
    private record PublishedKey(int epoch, KeyPublication publication, Digest digest) {}

    /**
     * @param newestVersion the lowest directory version that has the member's newest key
     * @param minAcceptedVersion lower versions select no key of the member, or one that is no longer acceptable
     * @param epochKeyCount the member's publications in newestEpoch, the epoch of its newest key
     */
    private record MemberKeys(
            int keyCount, int newestVersion, int minAcceptedVersion, int newestEpoch, int epochKeyCount) {
        static final MemberKeys NONE = new MemberKeys(0, 0, Integer.MAX_VALUE, 0, 0);

        int countKeysInEpoch(int epoch) {
            return epoch == newestEpoch ? epochKeyCount : 0;
        }
    }

    private final List<PublishedKey> keys = new ArrayList<>();
    private final Map<Integer, MemberKeys> keysByMember = new HashMap<>();
    private Digest digest = DirectoryDigest.INITIAL;

    /** Spares a copy of the directory for each client that asks for the same version. */
    private List<KeyPublication> lastFound = List.of();

    Digest getDigest() {
        return digest;
    }

    /** The outcome of a validly signed publication that cannot become an entry now, or null if it can. */
    @Nullable
    EnvelopeOutcome findSkipOutcome(Envelope envelope, int epoch) {
        MemberKeys member = getMemberKeys(envelope.decodeKeyPublication().memberIndex());
        if (envelope.getFirstSequence() < member.keyCount()) {
            return EnvelopeOutcome.FINAL;
        } else if (member.countKeysInEpoch(epoch) >= KeyPublication.MAX_KEYS_PER_MEMBER_AND_EPOCH) {
            return EnvelopeOutcome.REGISTRY_FULL;
        }
        return envelope.getFirstSequence() > member.keyCount() ? EnvelopeOutcome.OUT_OF_ORDER : null;
    }

    /** True if version exists, and selects the member's newest key or the one before it that is not retired. */
    boolean selectsAcceptableKey(int version, int memberIndex) {
        return version <= keys.size() && version >= getMemberKeys(memberIndex).minAcceptedVersion();
    }

    /** The directory as it was at directoryDigest, or null if it never had that digest. */
    synchronized @Nullable List<KeyPublication> findPublications(Digest directoryDigest) {
        int version = keys.size();
        while (version > 0 && !keys.get(version - 1).digest().equals(directoryDigest)) {
            version--;
        }
        if (version == 0 && !directoryDigest.equals(DirectoryDigest.INITIAL)) {
            return null;
        }
        if (lastFound.size() != version) {
            lastFound =
                    keys.stream().limit(version).map(PublishedKey::publication).toList();
        }
        return lastFound;
    }

    synchronized void addKey(KeyPublication publication, int epoch) {
        digest = DirectoryDigest.computeNext(digest, publication);
        keys.add(new PublishedKey(epoch, publication, digest));
        MemberKeys previous = getMemberKeys(publication.memberIndex());
        boolean acceptsPreviousKey = previous.keyCount() > 0 && !publication.retiresPrevious();
        keysByMember.put(
                publication.memberIndex(),
                new MemberKeys(
                        previous.keyCount() + 1,
                        keys.size(),
                        acceptsPreviousKey ? previous.newestVersion() : keys.size(),
                        epoch,
                        previous.countKeysInEpoch(epoch) + 1));
    }

    void writeSnapshot(ByteWriter writer) {
        writer.writeList(keys, (key, output) -> key.publication().write(output.writeInt(key.epoch())));
    }

    synchronized void readSnapshot(ByteReader reader) {
        lastFound = List.of();
        keys.clear();
        keysByMember.clear();
        digest = DirectoryDigest.INITIAL;
        for (int keyCount = reader.readCount("keyCount", Integer.MAX_VALUE); keyCount > 0; keyCount--) {
            int epoch = reader.readCount("epoch", Integer.MAX_VALUE);
            addKey(KeyPublication.read(reader), epoch);
        }
    }

    private MemberKeys getMemberKeys(int memberIndex) {
        return keysByMember.getOrDefault(memberIndex, MemberKeys.NONE);
    }
}
