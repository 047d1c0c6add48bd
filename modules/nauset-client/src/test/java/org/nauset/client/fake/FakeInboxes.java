package org.nauset.client.fake;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.nauset.protocol.block.DirectoryDigest;
import org.nauset.protocol.block.Entry;
import org.nauset.protocol.block.InboxLengths;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.envelope.KeyPublication;

/** The inbox lengths and the key directory of a {@link FakeLedger}, whose lock guards them. */
final class FakeInboxes {
    private final List<Integer> memberIndexes;
    private final Multiset<Integer> endOrdinals = HashMultiset.create();
    private final List<KeyPublication> publications = new ArrayList<>();

    /** By directory version. */
    private final List<Digest> digests = new ArrayList<>(List.of(DirectoryDigest.INITIAL));

    FakeInboxes(List<Integer> memberIndexes) {
        this.memberIndexes = memberIndexes;
    }

    /** Returns entry, or the undeliverable entry that replaces it. */
    Entry deliverEntry(Entry entry) {
        List<Integer> recipients = entry.attributes().getRecipients();
        boolean isDeliverable = memberIndexes.containsAll(recipients)
                && (!entry.attributes().isSealed()
                        || Stream.concat(recipients.stream(), Stream.of(entry.memberIndex()))
                                .allMatch(party ->
                                        selectsAcceptableKey(entry.attributes().getDirectoryVersion(), party)));
        if (!isDeliverable) {
            return entry.toUndeliverable();
        }
        endOrdinals.addAll(recipients);
        return entry;
    }

    long countKeys(int memberIndex) {
        return countKeys(memberIndex, publications.size());
    }

    void addKey(KeyPublication publication) {
        digests.add(DirectoryDigest.computeNext(getDirectoryDigest(), publication));
        publications.add(publication);
    }

    Digest getDirectoryDigest() {
        return digests.get(publications.size());
    }

    List<KeyPublication> listPublications(Digest directoryDigest) {
        return List.copyOf(publications.subList(0, digests.indexOf(directoryDigest)));
    }

    InboxLengths copyLengths() {
        return InboxLengths.create(memberIndexes, endOrdinals::count);
    }

    private long countKeys(int memberIndex, int version) {
        return publications.stream()
                .limit(version)
                .filter(key -> key.memberIndex() == memberIndex)
                .count();
    }

    private boolean selectsAcceptableKey(int version, int memberIndex) {
        List<KeyPublication> laterKeys = publications.stream()
                .skip(version)
                .filter(key -> key.memberIndex() == memberIndex)
                .toList();
        return version <= publications.size()
                && countKeys(memberIndex, version) > 0
                && laterKeys.size() <= 1
                && laterKeys.stream().noneMatch(KeyPublication::retiresPrevious);
    }
}
