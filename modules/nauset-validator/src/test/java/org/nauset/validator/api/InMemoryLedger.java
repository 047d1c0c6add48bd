package org.nauset.validator.api;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.nauset.consensus.collection.LongRanges;
import org.nauset.consensus.port.BlockArchive;
import org.nauset.protocol.block.BlockHeader;
import org.nauset.protocol.block.BlockInboxes;
import org.nauset.protocol.block.CertifiedBlock;
import org.nauset.protocol.block.Checkpoint;
import org.nauset.protocol.block.DirectoryDigest;
import org.nauset.protocol.block.Entry;
import org.nauset.protocol.block.InboxLengths;
import org.nauset.protocol.block.InboxSlice;
import org.nauset.protocol.block.MerkleTree;
import org.nauset.protocol.block.Snapshot;
import org.nauset.protocol.crypto.Ed25519Keys;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.encoding.SigningContext;
import org.nauset.protocol.encoding.WireFormat;
import org.nauset.protocol.envelope.Attributes;
import org.nauset.protocol.envelope.EntryKind;
import org.nauset.protocol.envelope.Envelope;
import org.nauset.protocol.envelope.KeyPublication;
import org.nauset.protocol.envelope.SessionId;
import org.nauset.protocol.genesis.ClientIdentity;
import org.nauset.protocol.genesis.Genesis;
import org.nauset.validator.api.ClientDirectory.ClientState;

/** A client directory and an archive whose blocks a test creates, and stores when it chooses. */
final class InMemoryLedger implements ClientDirectory, BlockArchive {
    private final Genesis genesis;
    private final SigningContext signingContext;
    private final Multiset<Integer> endOrdinals = HashMultiset.create();
    private final Map<Digest, ClientState> clients = new ConcurrentHashMap<>();
    private final NavigableMap<Long, CertifiedBlock> storedBlocks = new ConcurrentSkipListMap<>();
    final List<KeyPublication> publications = new CopyOnWriteArrayList<>();
    final AtomicInteger signatureCheckCount = new AtomicInteger();
    volatile @Nullable RuntimeException readFailure;
    volatile Runnable readListener = () -> {};
    final AtomicInteger archiveReadCount = new AtomicInteger();
    /** The number of each client's newest entries that await a checkpoint. */
    volatile long uncertifiedEntryCount;

    /** Those of each later instruction. */
    volatile List<Integer> recipients = List.of();

    /** The committee of each later block. */
    volatile List<Integer> memberIndexes = List.of(0, 1, 2, 3);

    volatile boolean hasUnreadableBlocks;

    /** The index works, and no height is known to be unreadable. */
    volatile boolean failsReads;

    volatile boolean awaitsObjectListing;
    volatile LongRanges abandonedHeights = LongRanges.EMPTY;
    volatile long timestampMillis;
    volatile long height;
    volatile long nextPosition;
    private volatile long firstRetainedHeight = 1;
    private volatile long firstRetainedPosition;

    InMemoryLedger(Genesis genesis) {
        this.genesis = genesis;
        signingContext = genesis.computeSigningContext();
        genesis.initialClients().forEach(this::enrolClient);
    }

    void enrolClient(ClientIdentity identity) {
        clients.put(identity.computeId(), new ClientState(identity, false, 0, 0, SessionId.NONE));
    }

    /** Applies entryCount entries of each client, interleaved, and returns their block without storing it. */
    CertifiedBlock applyBlock(EntryKind kind, List<Digest> clientIds, int entryCount, int payloadBytes) {
        Attributes attributes = Attributes.NONE.withRecipients(kind == EntryKind.INSTRUCTION ? recipients : List.of());
        List<Entry> entries = new ArrayList<>();
        Bytes payload = Bytes.wrap(new byte[payloadBytes]);
        for (int index = 0; index < entryCount; index++) {
            for (Digest clientId : clientIds) {
                ClientState client = getClient(clientId);
                long sequence = client.lowestOpenSequence();
                endOrdinals.addAll(attributes.getRecipients());
                entries.add(new Entry(
                        WireFormat.NEWEST,
                        nextPosition + entries.size(),
                        kind,
                        client.identity().memberIndex(),
                        clientId,
                        client.nextOrdinal(),
                        sequence,
                        payload,
                        attributes));
                clients.put(
                        clientId,
                        new ClientState(
                                client.identity(),
                                kind == EntryKind.REVOCATION,
                                kind.isRegistration() ? sequence : sequence + 1,
                                client.nextOrdinal() + 1,
                                client.sessionId()));
            }
        }
        MerkleTree tree = new MerkleTree(entries);
        BlockInboxes inboxes =
                BlockInboxes.compute(InboxLengths.create(memberIndexes, endOrdinals::count), entries, tree);
        BlockHeader header = new BlockHeader(
                WireFormat.NEWEST,
                height + 1,
                Digest.ZERO,
                nextPosition,
                entries.size(),
                entries.stream().mapToLong(Entry::getContentBytes).sum(),
                tree.getRoot(),
                Digest.ZERO,
                timestampMillis,
                Digest.ZERO,
                0,
                inboxes.computeRoot(),
                computeDirectoryDigest(publications));
        height = header.height();
        nextPosition = header.getEndPosition();
        return new CertifiedBlock(
                new Checkpoint(header, Bytes.wrap(new byte[Checkpoint.SIGNATURE_BYTES])),
                List.of(),
                List.of(),
                entries,
                tree,
                inboxes);
    }

    /** Frees the sequence numbers below firstSequence. The entry of the session's start is left to the caller. */
    void startSession(Digest clientId, SessionId sessionId, long firstSequence) {
        ClientState client = getClient(clientId);
        clients.put(
                clientId, new ClientState(client.identity(), false, firstSequence, client.nextOrdinal(), sessionId));
    }

    void storeBlock(CertifiedBlock block) {
        storedBlocks.put(block.getHeight(), block);
    }

    void deleteBlocksBelow(CertifiedBlock firstRetained) {
        firstRetainedHeight = firstRetained.getHeight();
        firstRetainedPosition = firstRetained.getHeader().firstPosition();
        storedBlocks.headMap(firstRetainedHeight).clear();
    }

    @Override
    public @Nullable ClientState findClient(Digest clientId) {
        return clients.get(clientId);
    }

    @Override
    public long getMinCertifiedEntryCount(Digest clientId) {
        return getClient(clientId).nextOrdinal() - uncertifiedEntryCount;
    }

    @Override
    public boolean isSequenceFinal(Digest clientId, long sequence) {
        return sequence < getClient(clientId).lowestOpenSequence();
    }

    @Override
    public BitSet listFinalSequences(Digest clientId, long baseSequence) {
        return new BitSet();
    }

    @Override
    public boolean verifyEnvelope(Envelope envelope) {
        signatureCheckCount.incrementAndGet();
        Bytes publicKey = envelope.getKind().isSignedByMember()
                ? genesis.members().get(envelope.decodeSigningMember()).memberPublicKey()
                : getClient(envelope.getClientId()).identity().publicKey();
        return envelope.verifySignature(signingContext, Ed25519Keys.decodeVerifyingKey(publicKey.toByteArray()));
    }

    @Override
    public @Nullable CertifiedBlock readBlock(long blockHeight) {
        archiveReadCount.incrementAndGet();
        readListener.run();
        RuntimeException failure = readFailure;
        if (failure != null) {
            throw failure;
        }
        return failsReads ? null : storedBlocks.get(blockHeight);
    }

    @Override
    public @Nullable Snapshot readNewestSnapshot() {
        return null;
    }

    @Override
    public long findHeight(long position) {
        return storedBlocks.values().stream()
                .map(CertifiedBlock::getHeader)
                .filter(header -> header.firstPosition() <= position && position < header.getEndPosition())
                .mapToLong(BlockHeader::height)
                .findFirst()
                .orElse(NOT_FOUND);
    }

    @Override
    public long findPositionByOrdinal(Digest clientId, long ordinal) {
        return findPosition(
                entry -> entry.ordinal() == ordinal && entry.clientId().equals(clientId));
    }

    @Override
    public long findPositionBySequence(Digest clientId, long sequence) {
        return findPosition(entry -> entry.sequence() == sequence
                && entry.kind().usesGatewaySequence()
                && entry.clientId().equals(clientId));
    }

    @Override
    public @Nullable InboxSlice readInboxSlice(int memberIndex, long ordinal) {
        archiveReadCount.incrementAndGet();
        return storedBlocks.values().stream()
                .map(block -> block.findInboxSlice(memberIndex, ordinal))
                .filter(Objects::nonNull)
                .findFirst()
                .orElse(null);
    }

    @Override
    public @Nullable List<KeyPublication> findPublications(Digest directoryDigest) {
        return IntStream.rangeClosed(0, publications.size())
                .mapToObj(version -> List.copyOf(publications).subList(0, version))
                .filter(prefix -> computeDirectoryDigest(prefix).equals(directoryDigest))
                .findFirst()
                .orElse(null);
    }

    @Override
    public LongRanges getStoredHeights() {
        return LongRanges.ofValues(storedBlocks.keySet().stream().mapToLong(Long::longValue));
    }

    @Override
    public LongRanges getUnarchivedHeights() {
        return LongRanges.EMPTY;
    }

    @Override
    public LongRanges getLogHeights() {
        return getStoredHeights();
    }

    @Override
    public long findMissingHeight(long fromHeight) {
        long missingHeight = Math.max(fromHeight, firstRetainedHeight);
        while (storedBlocks.containsKey(missingHeight)) {
            missingHeight++;
        }
        return missingHeight;
    }

    @Override
    public LongRanges getAbandonedHeights() {
        return abandonedHeights;
    }

    @Override
    public boolean hasUnreadableBlocks() {
        return hasUnreadableBlocks;
    }

    @Override
    public boolean awaitsObjectListing() {
        return awaitsObjectListing;
    }

    @Override
    public List<Digest> listClientIds(int memberIndex) {
        return clients.keySet().stream()
                .filter(clientId -> getClient(clientId).identity().memberIndex() == memberIndex)
                .toList();
    }

    @Override
    public long getFirstRetainedHeight() {
        return firstRetainedHeight;
    }

    @Override
    public long getFirstRetainedPosition() {
        return firstRetainedPosition;
    }

    private static Digest computeDirectoryDigest(List<KeyPublication> keys) {
        Digest digest = DirectoryDigest.INITIAL;
        for (KeyPublication key : keys) {
            digest = DirectoryDigest.computeNext(digest, key);
        }
        return digest;
    }

    private long findPosition(Predicate<Entry> condition) {
        archiveReadCount.incrementAndGet();
        return storedBlocks.values().stream()
                .flatMap(block -> block.entries().stream())
                .filter(condition)
                .mapToLong(Entry::position)
                .findFirst()
                .orElse(NOT_FOUND);
    }
}
