package org.nauset.protocol.encoding;

import java.util.BitSet;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.nauset.protocol.api.AuthenticationToken;
import org.nauset.protocol.api.Caller;
import org.nauset.protocol.api.CallerRole;
import org.nauset.protocol.api.TokenAudience;
import org.nauset.protocol.block.BatchUnit;
import org.nauset.protocol.block.BlockHeader;
import org.nauset.protocol.block.BlockInboxes;
import org.nauset.protocol.block.CertifiedBlock;
import org.nauset.protocol.block.Checkpoint;
import org.nauset.protocol.block.Entry;
import org.nauset.protocol.block.InboxLengths;
import org.nauset.protocol.block.MerkleTree;
import org.nauset.protocol.crypto.Ed25519Keys;
import org.nauset.protocol.crypto.SigningKey;
import org.nauset.protocol.envelope.Attributes;
import org.nauset.protocol.envelope.EntryKind;
import org.nauset.protocol.envelope.Envelope;
import org.nauset.protocol.envelope.EnvelopeHeader;
import org.nauset.protocol.envelope.KeyPublication;
import org.nauset.protocol.envelope.SessionId;
import org.nauset.protocol.envelope.SessionStart;
import org.nauset.protocol.genesis.ClientIdentity;
import org.nauset.protocol.genesis.ClientRole;
import org.nauset.protocol.genesis.DealtCluster;
import org.nauset.protocol.genesis.Genesis;
import org.nauset.protocol.unit.ForkProof;
import org.nauset.protocol.unit.SignedHeader;
import org.nauset.protocol.unit.Unit;
import org.nauset.protocol.unit.UnitHeader;
import org.nauset.protocol.unit.UnitPayload;
import org.nauset.protocol.unit.UnitReference;

/** Seeded, well-formed values of the protocol's types, validly signed by the keys of {@link #CLUSTER}. */
public final class SampleValues {
    public static final DealtCluster CLUSTER = DealtCluster.dealLocalCluster(4, 2, new Random(1));
    public static final Genesis GENESIS = CLUSTER.genesis();
    public static final SigningContext CONTEXT = GENESIS.computeSigningContext();
    public static final List<SigningKey> VALIDATOR_KEYS = CLUSTER.memberSecrets().stream()
            .map(secrets -> createKey(secrets.validatorSeed()))
            .toList();
    public static final SigningKey GATEWAY_KEY = createKey(CLUSTER.clientSeeds().get(0));
    public static final Digest GATEWAY_ID = GENESIS.initialClients().get(0).computeId();

    public final Random random;

    public SampleValues(long seed) {
        random = new Random(seed);
    }

    public static SigningKey createKey(Bytes seed) {
        return Ed25519Keys.createSigningKey(seed.toByteArray());
    }

    /** Returns a copy of bytes with the lowest bit at offset inverted. */
    public static Bytes flipBit(Bytes bytes, int offset) {
        byte[] copy = bytes.toByteArray();
        copy[offset] ^= 1;
        return Bytes.wrap(copy);
    }

    public <T> List<T> createList(int minCount, int maxCount, Supplier<T> generator) {
        return Stream.generate(generator)
                .limit(random.nextInt(minCount, maxCount + 1))
                .toList();
    }

    /** Every order of magnitude up to the limit is equally likely. */
    public long createCounter() {
        return (random.nextLong() & ByteReader.MAX_COUNTER) >>> random.nextInt(63);
    }

    public Bytes createBytes(int length) {
        byte[] bytes = new byte[length];
        random.nextBytes(bytes);
        return Bytes.wrap(bytes);
    }

    public Digest createDigest() {
        return Digest.decode(createBytes(Digest.SIZE_BYTES));
    }

    public BitSet createBitSet() {
        return BitSet.valueOf(createBytes(random.nextInt(33)).toByteArray());
    }

    public ClientIdentity createIdentity() {
        return new ClientIdentity(
                random.nextBoolean() ? ClientRole.GATEWAY : ClientRole.READER,
                random.nextInt(4),
                Bytes.wrap(createKey(createBytes(32)).getPublicKey()));
    }

    public AuthenticationToken createToken() {
        return AuthenticationToken.sign(
                CONTEXT,
                new Caller(
                        List.of(CallerRole.values()).get(random.nextInt(3)),
                        random.nextInt(4),
                        Bytes.wrap(GATEWAY_KEY.getPublicKey())),
                GATEWAY_KEY,
                new TokenAudience(0, Bytes.EMPTY));
    }

    public Envelope createEnvelope() {
        EntryKind kind = EntryKind.decode(random.nextInt(EntryKind.values().length));
        if (kind == EntryKind.OPEN_SESSION) {
            return Envelope.createOpenSession(GATEWAY_ID, createSessionId(), random.nextLong())
                    .copyWithSignature(CONTEXT, GATEWAY_KEY);
        } else if (kind == EntryKind.ENCRYPTION_KEY) {
            KeyPublication publication = new KeyPublication(0, createDigest().toBytes(), random.nextBoolean());
            return Envelope.signKeyPublication(
                    CONTEXT, createKey(CLUSTER.memberSecrets().get(0).memberSeed()), random.nextInt(3), publication);
        } else if (kind == EntryKind.UNDELIVERABLE) {
            // No envelope has this kind, but an instruction with recipients can become such an entry.
            EnvelopeHeader header = new EnvelopeHeader(
                    WireFormat.V4, EntryKind.INSTRUCTION, random.nextBoolean(), GATEWAY_ID, createSessionId());
            Attributes attributes = createAttributes(EntryKind.INSTRUCTION).withDeadlineMillis(createCounter());
            return Envelope.createUnsigned(header, createCounter(), List.of(createBytes(9)), List.of(attributes))
                    .copyWithSignature(CONTEXT, GATEWAY_KEY);
        } else if (kind.isRegistration()) {
            ClientIdentity identity = createIdentity();
            return Envelope.signRegistration(
                    CONTEXT,
                    createKey(
                            CLUSTER.memberSecrets().get(identity.memberIndex()).memberSeed()),
                    kind,
                    identity);
        }
        return Envelope.sign(
                CONTEXT,
                GATEWAY_KEY,
                kind,
                random.nextBoolean(),
                GATEWAY_ID,
                createCounter(),
                createList(1, 3, () -> createBytes(kind == EntryKind.CANCELLATION ? 0 : random.nextInt(20))));
    }

    public UnitReference createReference() {
        return new UnitReference(random.nextInt(4), createCounter(), createDigest());
    }

    /** A unit of creator 0 in round 5, which links validator 3 as a strong or a weak parent. */
    public Unit createUnit() {
        Bytes payload = UnitPayload.encode(createList(0, 2, this::createEnvelope));
        BitSet strongParents = new BitSet();
        strongParents.set(0, random.nextInt(3, 5));
        UnitHeader header = new UnitHeader(
                0,
                5,
                createCounter(),
                strongParents,
                createDigest(),
                strongParents.get(3) ? List.of() : List.of(new UnitReference(3, 2, createDigest())),
                UnitPayload.computeDigest(payload),
                createBytes(Checkpoint.SIGNATURE_BYTES));
        return new Unit(SignedHeader.sign(CONTEXT, VALIDATOR_KEYS.get(0), header), payload);
    }

    public SignedHeader createSignedHeader() {
        return createUnit().signedHeader();
    }

    public ForkProof createForkProof() {
        return new ForkProof(createSignedHeader(), createSignedHeader());
    }

    public List<BatchUnit> createBatch() {
        return createList(0, 3, () -> new BatchUnit(createReference(), createCounter(), createBitSet()));
    }

    public Entry createEntry(long position) {
        EntryKind kind = EntryKind.decode(random.nextInt(EntryKind.values().length));
        return new Entry(
                WireFormat.V4,
                position,
                kind,
                random.nextInt(4),
                createDigest(),
                createCounter(),
                createCounter(),
                createBytes(random.nextInt(20)),
                createAttributes(kind));
    }

    private SessionId createSessionId() {
        return new SessionId(random.nextInt(1, 100), random.nextLong());
    }

    /** Every item that an entry of kind can have. */
    private Attributes createAttributes(EntryKind kind) {
        Attributes request = Attributes.NONE.withRequestDigest(createDigest().toBytes());
        return switch (kind) {
            case INSTRUCTION ->
                request.withRecipients(createList(1, 8, () -> random.nextInt(64)))
                        .withDirectoryVersion(random.nextInt(9));
            case CANCELLATION, UNDELIVERABLE -> request;
            case OPEN_SESSION ->
                Attributes.NONE.withSessionStart(new SessionStart(createSessionId(), createCounter(), 0));
            case ENROLMENT, REVOCATION, ENCRYPTION_KEY -> Attributes.NONE;
        };
    }

    public Checkpoint createCheckpoint() {
        return createBlock(random.nextInt(3)).checkpoint();
    }

    /** The content matches the header. The signature is random, because real ones cost milliseconds. */
    public CertifiedBlock createBlock(int entryCount) {
        long firstPosition = createCounter() / 2;
        List<Entry> entries = LongStream.range(firstPosition, firstPosition + entryCount)
                .mapToObj(this::createEntry)
                .toList();
        List<BatchUnit> batch = createBatch();
        MerkleTree tree = new MerkleTree(entries);
        List<Integer> memberIndexes = entries.stream()
                .flatMap(entry -> entry.attributes().getRecipients().stream())
                .distinct()
                .sorted()
                .toList();
        BlockInboxes inboxes =
                BlockInboxes.compute(InboxLengths.create(memberIndexes, index -> entryCount + index), entries, tree);
        BlockHeader header = new BlockHeader(
                WireFormat.NEWEST,
                createCounter(),
                createDigest(),
                firstPosition,
                entryCount,
                entries.stream().mapToLong(Entry::getContentBytes).sum(),
                tree.getRoot(),
                BatchUnit.computeBatchDigest(batch),
                createCounter(),
                createDigest(),
                random.nextInt(1000),
                inboxes.computeRoot(),
                Digest.ZERO);
        return new CertifiedBlock(
                new Checkpoint(header, createBytes(Checkpoint.SIGNATURE_BYTES)),
                batch,
                List.of(),
                entries,
                tree,
                inboxes);
    }
}
