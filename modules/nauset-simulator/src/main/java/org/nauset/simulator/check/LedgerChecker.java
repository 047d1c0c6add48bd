package org.nauset.simulator.check;

import com.google.common.base.Suppliers;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.nauset.consensus.crypto.ClusterContext;
import org.nauset.protocol.block.BatchUnit;
import org.nauset.protocol.block.BlockHeader;
import org.nauset.protocol.block.CertifiedBlock;
import org.nauset.protocol.block.Entry;
import org.nauset.protocol.crypto.VerifyingKey;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.encoding.MalformedException;
import org.nauset.protocol.encoding.WireFormat;
import org.nauset.protocol.envelope.EntryKind;
import org.nauset.protocol.envelope.Envelope;
import org.nauset.protocol.genesis.ClientIdentity;
import org.nauset.protocol.genesis.Committee;
import org.nauset.protocol.genesis.Member;
import org.nauset.protocol.unit.UnitReference;
import org.nauset.simulator.engine.InvariantViolation;
import org.nauset.simulator.engine.SimulationContext;

/** Holds the one chain that all validators must agree on, and checks every block and share against it. */
public final class LedgerChecker {
    /** More than any seeded run reaches. It keeps the checkers' own memory constant in a long run. */
    static final int RETAINED_HEIGHT_COUNT = 16_384;

    private final SimulationContext context;
    private final ClusterContext clusterContext;
    private final ChangeChecker changes;
    private final InboxChecker inboxes;
    private final Map<Digest, ClientModel> clients = new HashMap<>();
    private final Map<Digest, Supplier<VerifyingKey>> clientKeys = new HashMap<>();
    /** By height, the first header digest that was certified or signed by an honest validator. */
    private final NavigableMap<Long, Digest> headerDigests = new TreeMap<>();
    /** The highest height of an honest validator's share. */
    private final Map<Integer, Long> signedHeightsByEpoch = new HashMap<>();
    /** Certified blocks whose predecessor nobody has reported yet. */
    private final Map<Long, CertifiedBlock> unappliedBlocks = new HashMap<>();
    /** Holds the units that a later batch could still contain. */
    private final TreeSet<UnitReference> orderedUnits = new TreeSet<>();

    private final Set<Integer> orderedForkers = new TreeSet<>();
    private @Nullable BlockHeader lastHeader;
    private long reportedHeight;
    private long honestHeight;

    public LedgerChecker(SimulationContext context, ClusterContext clusterContext) {
        this.context = context;
        this.clusterContext = clusterContext;
        changes = new ChangeChecker(context, clusterContext);
        inboxes = new InboxChecker(context, changes);
        clusterContext.getClusterGenesis().initialClients().forEach(identity -> addClient(identity, true));
    }

    public ChangeChecker getChanges() {
        return changes;
    }

    public InboxChecker getInboxes() {
        return inboxes;
    }

    /** Returns the model of identity, which starts as not enrolled unless the genesis lists it. */
    public ClientModel registerClient(ClientIdentity identity) {
        return addClient(identity, false);
    }

    /** True if sending envelope again can have no effect. */
    public boolean isSettled(Envelope envelope) {
        return envelope.getKind() == EntryKind.ENCRYPTION_KEY
                ? inboxes.isSettled(envelope)
                : Objects.requireNonNull(clients.get(envelope.getClientId())).isSettled(envelope);
    }

    /** The creators of the newest epoch with two ordered units in one round. Every validator that built their blocks has seen the fork. */
    public Set<Integer> getOrderedForkers() {
        return orderedForkers;
    }

    /** True if a removed member has a client that is enrolled and not revoked. */
    public boolean hasPendingRevocation() {
        return clients.values().stream().anyMatch(ClientModel::needsRevocation);
    }

    /** The highest height that any validator has reported as certified. */
    public long getReportedHeight() {
        return reportedHeight;
    }

    /** The newest block whose entries are checked, or null before the first. */
    public @Nullable BlockHeader findLastHeader() {
        return lastHeader;
    }

    /** Records that an honest validator has stored the block at height. */
    public void recordHonestBlock(long height) {
        honestHeight = Math.max(honestHeight, height);
    }

    /** The highest height that an honest validator has stored. */
    public long getHonestHeight() {
        return honestHeight;
    }

    /** Checks a checkpoint share that an honest validator sends in the epoch with epochNumber. */
    public void checkShare(int validatorIndex, int epochNumber, long height, Digest digest) {
        checkHeaderDigest(validatorIndex, height, digest);
        signedHeightsByEpoch.merge(epochNumber, height, Math::max);
        checkEpochEnd(epochNumber);
    }

    /** Shares precede the checkpoint that ends their epoch, so this runs at both events. */
    private void checkEpochEnd(int epochNumber) {
        if (epochNumber < changes.getCommittee().epoch()) {
            long lastHeight = changes.getEpochs().getEpoch(epochNumber + 1).startHeight();
            long signedHeight = signedHeightsByEpoch.getOrDefault(epochNumber, 0L);
            if (signedHeight > lastHeight) {
                throw new InvariantViolation(
                        "agreement",
                        "an honest share of epoch=%s has height=%s; expected at most lastHeight=%s"
                                .formatted(epochNumber, signedHeight, lastHeight));
            }
        }
    }

    private void checkHeaderDigest(int validatorIndex, long height, Digest digest) {
        Digest expected = headerDigests.putIfAbsent(height, digest);
        if (headerDigests.size() > RETAINED_HEIGHT_COUNT) {
            headerDigests.pollFirstEntry();
        }
        if (expected != null && !expected.equals(digest)) {
            throw new InvariantViolation(
                    "agreement",
                    "validator=%s has headerDigest=%s at height=%s; expected %s"
                            .formatted(validatorIndex, digest, height, expected));
        }
    }

    public void checkReportedBlock(int validatorIndex, CertifiedBlock block) {
        checkHeaderDigest(validatorIndex, block.getHeight(), block.getHeader().computeDigest());
        reportedHeight = Math.max(reportedHeight, block.getHeight());
        if (block.getHeight() > getAppliedHeight()) {
            unappliedBlocks.putIfAbsent(block.getHeight(), block);
            for (CertifiedBlock next; (next = unappliedBlocks.remove(getAppliedHeight() + 1)) != null; ) {
                applyBlock(next);
            }
        }
    }

    /** Checks that the block's content is what its header commits to. */
    static void checkBlockContent(CertifiedBlock block) {
        try {
            CertifiedBlock.verifyContent(
                    block.checkpoint(),
                    block.batch(),
                    block.records(),
                    block.inboxes().getLengths(),
                    block.entries());
        } catch (MalformedException exception) {
            throw new InvariantViolation("valid_block", exception.toString(), exception);
        }
    }

    private long getAppliedHeight() {
        return lastHeader == null ? 0 : lastHeader.height();
    }

    long getSigningMicros(Envelope envelope) {
        ClientModel client = clients.get(envelope.getClientId());
        return client == null ? 0 : client.getSigningMicros(envelope);
    }

    /** Uses no validator's registry. */
    public boolean isValidlySigned(Envelope envelope, Committee committee) {
        VerifyingKey key;
        if (envelope.getKind().isSignedByMember()) {
            Member member = committee.findMember(envelope.decodeSigningMember());
            key = member == null ? null : decodeKey(member.memberPublicKey());
        } else {
            Supplier<VerifyingKey> clientKey = clientKeys.get(envelope.getClientId());
            key = clientKey == null ? null : clientKey.get();
        }
        return key != null && envelope.verifySignature(clusterContext.getSigningContext(), key);
    }

    private VerifyingKey decodeKey(Bytes publicKey) {
        return clusterContext.getSchemes().decodeEd25519Key(publicKey.toByteArray());
    }

    private ClientModel addClient(ClientIdentity identity, boolean isEnrolled) {
        clientKeys.putIfAbsent(identity.computeId(), Suppliers.memoize(() -> decodeKey(identity.publicKey())));
        return clients.computeIfAbsent(
                identity.computeId(),
                unusedId -> new ClientModel(context, identity.memberIndex(), changes, inboxes, isEnrolled));
    }

    private void applyBlock(CertifiedBlock block) {
        BlockHeader header = block.getHeader();
        checkBlockContent(block);
        block.checkpoint().verifySignature(clusterContext.getSigningContext(), clusterContext.getCheckpointKey());
        checkChain(header);
        checkFormat(header.format(), header);
        checkBatch(block);
        long position = header.firstPosition();
        for (Entry entry : block.entries()) {
            if (entry.position() != position++) {
                throw new InvariantViolation("gap_free_positions", entry + " at height=" + header.height());
            }
            applyEntry(block, entry);
        }
        inboxes.checkHeader(block);
        lastHeader = header;
        if (changes.applyBlock(block)) {
            checkEpochEnd(changes.getCommittee().epoch() - 1);
            orderedUnits.clear();
            orderedForkers.clear();
        }
        context.scheduler().updateFingerprint(header.computeDigest().word0());
        context.coverage().incrementCount("blocks");
        context.coverage().addCount("entries", header.entryCount());
        context.coverage().addCount("ordered_units", block.batch().size());
    }

    private void applyEntry(CertifiedBlock block, Entry entry) {
        checkFormat(entry.format(), entry);
        ClientModel client = clients.get(entry.clientId());
        if (entry.kind() == EntryKind.ENCRYPTION_KEY) {
            inboxes.applyPublication(entry);
        } else if (client != null) {
            client.applyEntry(block, entry);
        } else {
            throw new InvariantViolation("no_forgery", entry + " has an unknown client ID");
        }
        if (entry.kind() != EntryKind.INSTRUCTION) {
            context.coverage().incrementCount("entries_" + entry.kind().name().toLowerCase(Locale.ROOT));
        } else if (entry.attributes().isSealed()) {
            context.coverage().incrementCount("entries_sealed");
        }
    }

    private void checkFormat(WireFormat format, Object subject) {
        if (format != changes.getCommittee().getWireFormat()) {
            throw new InvariantViolation(
                    "current_format",
                    subject + " under " + changes.getCommittee().getRules());
        }
    }

    private void checkChain(BlockHeader header) {
        boolean isSuccessor = lastHeader == null
                ? header.previousDigest()
                                .equals(clusterContext.getSigningContext().clusterId())
                        && header.firstPosition() == 0
                : header.previousDigest().equals(lastHeader.computeDigest())
                        && header.firstPosition() == lastHeader.getEndPosition()
                        && header.timestampMillis() >= lastHeader.timestampMillis();
        if (!isSuccessor) {
            throw new InvariantViolation("header_chain", header + " does not follow " + lastHeader);
        }
    }

    private static boolean isSameSlot(UnitReference unit, @Nullable UnitReference other) {
        return other != null && other.round() == unit.round() && other.creator() == unit.creator();
    }

    private void checkBatch(CertifiedBlock block) {
        long lowestRound = Math.max(
                changes.getEpochs().getNewest().startHeight() + 1,
                block.getHeight() - clusterContext.getParameters().gcDepth());
        orderedUnits.headSet(new UnitReference(0, lowestRound, Digest.ZERO)).clear();
        for (BatchUnit unit : block.batch()) {
            UnitReference reference = unit.reference();
            if (reference.round() < lowestRound
                    || reference.round() > block.getHeight()
                    || !orderedUnits.add(reference)) {
                throw new InvariantViolation(
                        "valid_batch", reference + " is repeated or out of range at height=" + block.getHeight());
            }
            if (isSameSlot(reference, orderedUnits.lower(reference))
                    || isSameSlot(reference, orderedUnits.higher(reference))) {
                orderedForkers.add(reference.creator());
                context.coverage().incrementCount("ordered_forks");
            }
        }
    }
}
