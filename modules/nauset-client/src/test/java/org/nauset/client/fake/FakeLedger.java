package org.nauset.client.fake;

import java.time.Instant;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import org.nauset.protocol.api.FreshnessProofs;
import org.nauset.protocol.block.BatchUnit;
import org.nauset.protocol.block.BlockHeader;
import org.nauset.protocol.block.BlockInboxes;
import org.nauset.protocol.block.CertifiedBlock;
import org.nauset.protocol.block.Checkpoint;
import org.nauset.protocol.block.DigestTree;
import org.nauset.protocol.block.Entry;
import org.nauset.protocol.block.MerkleTree;
import org.nauset.protocol.block.Receipt;
import org.nauset.protocol.crypto.SigningKey;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.encoding.SigningContext;
import org.nauset.protocol.encoding.WireFormat;
import org.nauset.protocol.envelope.EntryKind;
import org.nauset.protocol.envelope.Envelope;
import org.nauset.protocol.envelope.KeyPublication;
import org.nauset.protocol.envelope.SessionId;
import org.nauset.protocol.envelope.SessionStart;
import org.nauset.protocol.genesis.ClientIdentity;
import org.nauset.protocol.genesis.Genesis;
import org.nauset.protocol.grpc.ErrorCode;
import org.nauset.protocol.grpc.FreshnessProof;
import org.nauset.protocol.unit.SampleUnits;
import org.nauset.protocol.unit.Unit;

/** The one order that all fake validators share. It applies the block rules, and signs with a single BLS key. */
public final class FakeLedger {
    /** The final state of one gateway or reader. */
    static final class ClientState {
        final ClientIdentity identity;
        final List<Receipt> receipts = new ArrayList<>();
        final Set<Long> finalSequences = new HashSet<>();
        long lowestOpenSequence;
        long nextOrdinal;
        boolean isRevoked;
        SessionId sessionId = SessionId.NONE;
        long usedSession;

        ClientState(ClientIdentity identity) {
            this.identity = identity;
        }
    }

    private record Queued(Envelope envelope, long dueNanos, Consumer<ErrorCode> resultHandler) {}

    private WireFormat format;
    private long blockTimestampMillis;
    /** Added to the time of each block. */
    public volatile long clockOffsetMillis;

    public volatile boolean certifiesEmptyBlocks;
    /** If true, only a gateway's lowest open number can become final. */
    public volatile boolean isAtGapLimit;
    /** An envelope whose first sequence number matches stays queued. */
    public volatile LongPredicate delayedSequences = sequence -> false;

    final FakeInboxes inboxes;

    private final SigningContext context;
    private final SigningKey checkpointKey;
    private final Map<Digest, ClientState> clients = new HashMap<>();
    private final List<Queued> queue = new ArrayList<>();
    private final List<CertifiedBlock> blocks = new ArrayList<>();
    private final List<Entry> entries = new ArrayList<>();

    FakeLedger(Genesis genesis, SigningKey checkpointKey) {
        context = genesis.computeSigningContext();
        this.checkpointKey = checkpointKey;
        inboxes = new FakeInboxes(genesis.createCommittee().listMemberIndexes());
        format = genesis.createCommittee().getWireFormat();
        genesis.initialClients().forEach(identity -> clients.put(identity.computeId(), new ClientState(identity)));
    }

    public synchronized List<Entry> getEntries() {
        return List.copyOf(entries);
    }

    /** Queues envelope for the next block, without checking its signature. */
    public synchronized void queueEnvelope(Envelope envelope) {
        addEnvelope(envelope, 0, code -> {});
    }

    /** The following blocks have this format, and skip envelopes of any other. */
    public synchronized void setFormat(WireFormat format) {
        this.format = format;
    }

    /** What Submit answers at once, or null if it accepts the envelope. */
    synchronized ErrorCode findRefusal(Envelope envelope) {
        if (envelope.getFormat() != format) {
            return format == WireFormat.V1 ? ErrorCode.UNAVAILABLE : ErrorCode.MALFORMED;
        }
        ClientState client = clients.get(envelope.getClientId());
        return client != null
                        && needsSession(envelope)
                        && envelope.getSessionId().number() < client.sessionId.number()
                ? ErrorCode.WRONG_SESSION
                : null;
    }

    public synchronized List<CertifiedBlock> getBlocks() {
        return blocks;
    }

    public synchronized void revokeClient(Digest clientId) {
        findClient(clientId).isRevoked = true;
    }

    synchronized ClientState findClient(Digest clientId) {
        return clients.get(clientId);
    }

    /** resultHandler gets the reason of a skip, or null. */
    synchronized void addEnvelope(Envelope envelope, long delayMillis, Consumer<ErrorCode> resultHandler) {
        queue.add(new Queued(envelope, System.nanoTime() + delayMillis * 1_000_000, resultHandler));
    }

    /** Orders at most maxCount due envelopes, and returns whether that made a block. */
    synchronized boolean createBlock(int maxCount) {
        int firstPosition = entries.size();
        long nowNanos = System.nanoTime();
        blockTimestampMillis = Instant.now().toEpochMilli() + clockOffsetMillis;
        List<Queued> due = queue.stream()
                .filter(queued -> queued.dueNanos() - nowNanos <= 0)
                .filter(queued -> !delayedSequences.test(queued.envelope().getFirstSequence()))
                .limit(maxCount)
                .toList();
        queue.removeAll(new HashSet<>(due));
        due.forEach(queued -> queued.resultHandler().accept(applyEnvelope(queued.envelope())));
        if (entries.size() == firstPosition && !certifiesEmptyBlocks) {
            return false;
        }
        appendBlock(firstPosition, List.of());
        return true;
    }

    /** Returns the reason of a skip, or null. */
    synchronized ErrorCode orderEnvelope(Envelope envelope) {
        int firstPosition = entries.size();
        blockTimestampMillis = Instant.now().toEpochMilli() + clockOffsetMillis;
        ErrorCode code = applyEnvelope(envelope);
        appendBlock(firstPosition, List.of());
        return code;
    }

    /** Certifies an empty block with a unit that holds the nonce, also while the cluster is paused. */
    synchronized FreshnessProof proveFreshness(Digest nonce) {
        DigestTree tree = new DigestTree(List.of(Digest.ZERO, Digest.ZERO, nonce));
        Unit unit = SampleUnits.createNonceUnit(tree.getRoot());
        blockTimestampMillis = Instant.now().toEpochMilli() + clockOffsetMillis;
        CertifiedBlock block =
                appendBlock(entries.size(), List.of(new BatchUnit(unit.getReference(), 0, new BitSet())));
        return FreshnessProofs.createProof(FreshnessProofs.createSharedPart(block, unit), tree, 2);
    }

    private CertifiedBlock appendBlock(int firstPosition, List<BatchUnit> batch) {
        List<Entry> added = List.copyOf(entries.subList(firstPosition, entries.size()));
        MerkleTree tree = new MerkleTree(added);
        BlockInboxes heads =
                format == WireFormat.V1 ? BlockInboxes.NONE : BlockInboxes.compute(inboxes.copyLengths(), added, tree);
        BlockHeader header = new BlockHeader(
                format,
                blocks.size() + 1L,
                Digest.ZERO,
                firstPosition,
                added.size(),
                added.stream().mapToLong(Entry::getContentBytes).sum(),
                tree.getRoot(),
                BatchUnit.computeBatchDigest(batch),
                blockTimestampMillis,
                Digest.ZERO,
                0,
                heads.computeRoot(),
                inboxes.getDirectoryDigest());
        Bytes signature = Bytes.wrap(checkpointKey.sign(Checkpoint.createMessage(context, header.computeDigest())));
        CertifiedBlock block =
                new CertifiedBlock(new Checkpoint(header, signature), batch, List.of(), added, tree, heads);
        blocks.add(block);
        for (int index = 0; index < added.size(); index++) {
            if (added.get(index).kind() != EntryKind.ENCRYPTION_KEY) {
                clients.get(added.get(index).clientId()).receipts.add(block.createReceipt(index));
            }
        }
        return block;
    }

    private static boolean needsSession(Envelope envelope) {
        return envelope.getKind() == EntryKind.OPEN_SESSION
                || !envelope.getSessionId().isNone();
    }

    private ErrorCode applyEnvelope(Envelope envelope) {
        if (envelope.getFormat() != format) {
            return ErrorCode.MALFORMED;
        }
        if (envelope.getKind() == EntryKind.ENCRYPTION_KEY) {
            return publishKey(envelope);
        }
        ClientState client = clients.get(envelope.getClientId());
        if (client != null && client.isRevoked) {
            return ErrorCode.REVOKED;
        }
        if (envelope.getKind().isRegistration()) {
            if (client == null || envelope.getKind() == EntryKind.REVOCATION) {
                client = clients.computeIfAbsent(
                        envelope.getClientId(), id -> new ClientState(envelope.decodeIdentity()));
                client.isRevoked = envelope.getKind() == EntryKind.REVOCATION;
                addEntry(client, envelope, 0);
            }
            return null;
        }
        if (needsSession(envelope) && !envelope.getSessionId().equals(client.sessionId)) {
            return ErrorCode.WRONG_SESSION;
        }
        if (envelope.getKind() == EntryKind.OPEN_SESSION) {
            openSession(client, envelope);
            return null;
        }
        for (int index = 0; index < envelope.getPayloads().size(); index++) {
            long sequence = envelope.getFirstSequence() + index;
            if (envelope.isOrdered() && sequence > client.lowestOpenSequence) {
                return ErrorCode.OUT_OF_ORDER;
            }
            if (isAtGapLimit && sequence > client.lowestOpenSequence) {
                return ErrorCode.BEYOND_WINDOW;
            }
            if (sequence >= client.lowestOpenSequence && client.finalSequences.add(sequence)) {
                addEntry(client, envelope, index);
                client.usedSession =
                        Math.max(client.usedSession, envelope.getSessionId().number());
            }
            while (client.finalSequences.contains(client.lowestOpenSequence)) {
                client.lowestOpenSequence++;
            }
        }
        return null;
    }

    private ErrorCode publishKey(Envelope envelope) {
        KeyPublication publication = envelope.decodeKeyPublication();
        long keyCount = inboxes.countKeys(publication.memberIndex());
        if (envelope.getFirstSequence() == keyCount) {
            inboxes.addKey(publication);
            entries.add(Entry.create(
                    entries.size(),
                    publication.memberIndex(),
                    envelope.getClientId(),
                    keyCount,
                    envelope,
                    0,
                    blockTimestampMillis));
        }
        return envelope.getFirstSequence() > keyCount ? ErrorCode.OUT_OF_ORDER : null;
    }

    private void openSession(ClientState client, Envelope envelope) {
        client.sessionId = envelope.decodeOpenedSessionId();
        client.lowestOpenSequence = client.finalSequences.stream()
                .mapToLong(sequence -> sequence + 1)
                .max()
                .orElse(0);
        addEntry(client, envelope, 0);
        entries.add(entries.remove(entries.size() - 1)
                .withSessionStart(new SessionStart(client.sessionId, client.lowestOpenSequence, client.usedSession)));
    }

    private void addEntry(ClientState client, Envelope envelope, int index) {
        entries.add(inboxes.deliverEntry(Entry.create(
                entries.size(),
                client.identity.memberIndex(),
                envelope.getClientId(),
                client.nextOrdinal++,
                envelope,
                index,
                blockTimestampMillis)));
    }
}
