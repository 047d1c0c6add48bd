package org.nauset.simulator.check;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.nauset.protocol.block.BlockHeader;
import org.nauset.protocol.block.CertifiedBlock;
import org.nauset.protocol.block.Entry;
import org.nauset.protocol.encoding.ByteReader;
import org.nauset.protocol.encoding.ByteWriter;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.encoding.Domain;
import org.nauset.protocol.encoding.WireFormat;
import org.nauset.protocol.envelope.Attributes;
import org.nauset.protocol.envelope.Envelope;
import org.nauset.protocol.envelope.KeyPublication;
import org.nauset.simulator.engine.InvariantViolation;
import org.nauset.simulator.engine.SimulationContext;

/**
 * A reference implementation of the key directory, of deliverability and of their digests in block headers. It shares only the
 * tagged hash function with the ledger.
 */
public final class InboxChecker {
    private static final int MAX_KEYS_PER_MEMBER_AND_EPOCH = 64;

    /** @param version the directory's version once it has this key */
    private record PublishedKey(int version, int epoch, boolean retiresPrevious) {}

    private record SignedPublication(long sequence, Bytes payload) {}

    /** One entry of an inbox, in the block of header. */
    public record Delivery(BlockHeader header, Digest leafDigest) {}

    private final SimulationContext context;
    private final ChangeChecker changes;
    private final Set<SignedPublication> signedPublications = new HashSet<>();
    private final ListMultimap<Integer, PublishedKey> keysByMember = ArrayListMultimap.create();
    private final Map<Integer, Long> endOrdinalsByMember = new HashMap<>();
    private final Map<Integer, List<Delivery>> deliveriesByMember = new HashMap<>();
    private Digest directoryDigest = Digest.ZERO;

    InboxChecker(SimulationContext context, ChangeChecker changes) {
        this.context = context;
        this.changes = changes;
    }

    public int getDirectoryVersion() {
        return keysByMember.size();
    }

    /** The member's inbox by ordinal, which grows with each checked block. Call it before the first one. */
    public List<Delivery> recordDeliveries(int memberIndex) {
        return Collections.unmodifiableList(deliveriesByMember.computeIfAbsent(memberIndex, _ -> new ArrayList<>()));
    }

    public int getKeyCount(int memberIndex) {
        return keysByMember.get(memberIndex).size();
    }

    public void recordSignedPublication(Envelope envelope) {
        signedPublications.add(new SignedPublication(
                envelope.getFirstSequence(), envelope.getPayloads().getFirst()));
    }

    /** True if sending the publication again in this epoch can have no effect. */
    public boolean isSettled(Envelope envelope) {
        int memberIndex = envelope.decodeSigningMember();
        return changes.isRemoved(memberIndex)
                || envelope.getFirstSequence() < getKeyCount(memberIndex)
                || hasReachedKeyLimit(memberIndex);
    }

    boolean isDeliverable(int senderIndex, Attributes attributes) {
        List<Integer> recipients = attributes.getRecipients();
        if (!changes.getCommittee().listMemberIndexes().containsAll(recipients)) {
            return false;
        }
        int version = attributes.getDirectoryVersion();
        return !attributes.isSealed()
                || (version <= getDirectoryVersion()
                        && Stream.concat(Stream.of(senderIndex), recipients.stream())
                                .allMatch(party -> hasAcceptableKey(party, version)));
    }

    void applyPublication(Entry entry) {
        KeyPublication publication = ByteReader.decode(entry.payload(), KeyPublication::read);
        int memberIndex = publication.memberIndex();
        checkCondition(
                entry.sequence() == getKeyCount(memberIndex)
                        && entry.ordinal() == entry.sequence()
                        && !hasReachedKeyLimit(memberIndex),
                "key_directory",
                entry);
        checkCondition(
                entry.memberIndex() == memberIndex
                        && signedPublications.remove(new SignedPublication(entry.sequence(), entry.payload())),
                "no_forgery",
                entry);
        checkCondition(!changes.isRemoved(memberIndex), "removed_member", entry);
        keysByMember.put(
                memberIndex,
                new PublishedKey(
                        getDirectoryVersion() + 1, changes.getCommittee().epoch(), publication.retiresPrevious()));
        directoryDigest = hashDigests(
                Domain.DIRECTORY, List.of(directoryDigest, Digest.compute(Domain.PAYLOAD, entry.payload())));
    }

    /** Call after the block's publications, and before its control records. */
    void checkHeader(CertifiedBlock block) {
        if (block.getHeader().format() == WireFormat.V1) {
            return;
        }
        ListMultimap<Integer, Digest> leafDigestsByMember = ArrayListMultimap.create();
        for (Entry entry : block.entries()) {
            entry.attributes()
                    .getRecipients()
                    .forEach(recipient -> leafDigestsByMember.put(
                            recipient, entry.computeLeaf().computeDigest()));
        }
        List<Digest> heads = new ArrayList<>();
        for (int memberIndex : changes.getCommittee().listMemberIndexes()) {
            List<Digest> leafDigests = leafDigestsByMember.get(memberIndex);
            List<Delivery> deliveries = deliveriesByMember.get(memberIndex);
            if (deliveries != null) {
                leafDigests.forEach(leafDigest -> deliveries.add(new Delivery(block.getHeader(), leafDigest)));
            }
            heads.add(Digest.compute(
                    Domain.INBOX,
                    new ByteWriter()
                            .writeUnsignedShort(memberIndex)
                            .writeLong(endOrdinalsByMember.merge(memberIndex, (long) leafDigests.size(), Long::sum))
                            .writeDigest(
                                    leafDigests.isEmpty()
                                            ? Digest.ZERO
                                            : hashDigests(Domain.INBOX_ENTRIES, leafDigests))
                            .toBytes()));
        }
        checkCondition(block.getHeader().inboxRoot().equals(computeRoot(heads)), "inbox_root", block.getHeader());
        checkCondition(block.getHeader().directoryDigest().equals(directoryDigest), "key_directory", block.getHeader());
        context.coverage().addCount("inbox_deliveries", leafDigestsByMember.size());
    }

    private boolean hasReachedKeyLimit(int memberIndex) {
        return keysByMember.get(memberIndex).stream()
                        .filter(key -> key.epoch() == changes.getCommittee().epoch())
                        .count()
                >= MAX_KEYS_PER_MEMBER_AND_EPOCH;
    }

    private boolean hasAcceptableKey(int memberIndex, int version) {
        List<PublishedKey> newerKeys = keysByMember.get(memberIndex).stream()
                .filter(key -> key.version() > version)
                .toList();
        return newerKeys.size() < getKeyCount(memberIndex)
                && (newerKeys.isEmpty()
                        || (newerKeys.size() == 1 && !newerKeys.getFirst().retiresPrevious()));
    }

    /** The left subtree is the largest complete one that leaves a node for the right. */
    private static Digest computeRoot(List<Digest> nodes) {
        if (nodes.size() == 1) {
            return nodes.getFirst();
        }
        int leftCount = Integer.highestOneBit(nodes.size() - 1);
        return hashDigests(
                Domain.NODE,
                List.of(computeRoot(nodes.subList(0, leftCount)), computeRoot(nodes.subList(leftCount, nodes.size()))));
    }

    private static Digest hashDigests(Domain domain, List<Digest> digests) {
        ByteWriter writer = new ByteWriter();
        digests.forEach(writer::writeDigest);
        return Digest.compute(domain, writer.toBytes());
    }

    private static void checkCondition(boolean condition, String invariant, Object subject) {
        if (!condition) {
            throw new InvariantViolation(invariant, subject.toString());
        }
    }
}
