package org.nauset.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.nauset.consensus.port.BlockArchive;
import org.nauset.consensus.port.ValidatorStore;
import org.nauset.consensus.port.ValidatorStore.EntrySource;
import org.nauset.protocol.block.BatchUnit;
import org.nauset.protocol.block.BlockHeader;
import org.nauset.protocol.block.BlockInboxes;
import org.nauset.protocol.block.CertifiedBlock;
import org.nauset.protocol.block.Checkpoint;
import org.nauset.protocol.block.Entry;
import org.nauset.protocol.block.InboxHead;
import org.nauset.protocol.block.InboxLengths;
import org.nauset.protocol.block.MerkleTree;
import org.nauset.protocol.block.Snapshot;
import org.nauset.protocol.crypto.SigningKey;
import org.nauset.protocol.encoding.ByteReader;
import org.nauset.protocol.encoding.ByteWriter;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.encoding.Domain;
import org.nauset.protocol.encoding.SigningContext;
import org.nauset.protocol.encoding.WireFormat;
import org.nauset.protocol.envelope.Attributes;
import org.nauset.protocol.envelope.EntryKind;
import org.nauset.protocol.envelope.Envelope;
import org.nauset.protocol.envelope.EnvelopeHeader;
import org.nauset.protocol.genesis.DealtCluster;
import org.nauset.protocol.genesis.Genesis;
import org.nauset.protocol.unit.SignedHeader;
import org.nauset.protocol.unit.Unit;
import org.nauset.protocol.unit.UnitHeader;
import org.nauset.protocol.unit.UnitPayload;

/** A seeded sequence of rounds, each with units and the block that they form. Signatures are placeholders. */
public final class TestLedger {
    /** The block at a height orders the units of that round, except the instructions that the bit sets skip. */
    public record Round(List<Unit> units, List<BitSet> includedInstructions, CertifiedBlock block, Snapshot snapshot) {}

    public static final Genesis GENESIS =
            DealtCluster.dealLocalCluster(4, 1, new Random(1)).genesis();

    private static final SigningContext CONTEXT = GENESIS.computeSigningContext();
    private static final SigningKey PLACEHOLDER_KEY = new SigningKey() {
        @Override
        public byte[] sign(byte[] message) {
            return new byte[Envelope.SIGNATURE_BYTES];
        }

        @Override
        public byte[] getPublicKey() {
            throw new UnsupportedOperationException("a placeholder key has no public key");
        }
    };
    private static final Bytes PLACEHOLDER_SHARE = Bytes.wrap(new byte[Checkpoint.SIGNATURE_BYTES]);

    private final List<Round> rounds = new ArrayList<>();
    private final Random random;
    private final int maxUnitEnvelopes;
    private final int payloadBytes;
    private final long[] envelopeCounts;
    private final long[] nextOrdinals;
    private long nextPosition;
    private long[] inboxLengths = {};

    public TestLedger(long seed) {
        this(seed, 20, 2, 40);
    }

    public TestLedger(long seed, int clientCount, int maxUnitEnvelopes, int payloadBytes) {
        random = new Random(seed);
        this.maxUnitEnvelopes = maxUnitEnvelopes;
        this.payloadBytes = payloadBytes;
        envelopeCounts = new long[clientCount];
        nextOrdinals = new long[clientCount];
    }

    /** Addresses each instruction to one of that many members at random. Call it before the first round. */
    public TestLedger withInboxes(int memberCount) {
        inboxLengths = new long[memberCount];
        return this;
    }

    public Round getRound(long height) {
        while (rounds.size() < height) {
            rounds.add(createRound(rounds.size() + 1L));
        }
        return rounds.get((int) height - 1);
    }

    public CertifiedBlock getBlock(long height) {
        return getRound(height).block();
    }

    /** Appends the units and the built block of each height in the inclusive range. */
    public void appendRounds(ValidatorStore store, long firstHeight, long lastHeight) {
        for (long height = firstHeight; height <= lastHeight; height++) {
            Round round = getRound(height);
            List<EntrySource> sources = new ArrayList<>();
            for (Unit unit : round.units()) {
                sources.add(new EntrySource(
                        store.appendUnit(unit, List.of()),
                        round.includedInstructions().get(sources.size())));
            }
            store.appendBuiltBlock(round.block(), sources);
        }
    }

    /** Checks the block's content and every way to find its entries. */
    public void assertStored(BlockArchive archive, long height) {
        CertifiedBlock expected = getBlock(height);
        CertifiedBlock actual = archive.readBlock(height);
        assertThat(actual).as("block at height=%d", height).isNotNull();
        assertThat(actual.checkpoint()).isEqualTo(expected.checkpoint());
        assertThat(actual.batch()).isEqualTo(expected.batch());
        assertThat(actual.entries()).isEqualTo(expected.entries());
        for (Entry entry : expected.entries()) {
            assertThat(archive.findHeight(entry.position())).isEqualTo(height);
            assertThat(archive.findPositionByOrdinal(entry.clientId(), entry.ordinal()))
                    .isEqualTo(entry.position());
            assertThat(archive.findPositionBySequence(entry.clientId(), entry.sequence()))
                    .isEqualTo(entry.position());
        }
        for (InboxHead head : expected.inboxes().getHeads()) {
            int memberIndex = head.memberIndex();
            for (long ordinal = expected.inboxes().getFirstOrdinal(memberIndex);
                    ordinal < head.endOrdinal();
                    ordinal++) {
                assertThat(archive.readInboxSlice(memberIndex, ordinal))
                        .isEqualTo(expected.findInboxSlice(memberIndex, ordinal));
            }
        }
    }

    public void assertAbsent(BlockArchive archive, long height) {
        assertThat(archive.readBlock(height)).as("block at height=%d", height).isNull();
        for (Entry entry : getBlock(height).entries()) {
            assertThat(archive.findHeight(entry.position())).isEqualTo(BlockArchive.NOT_FOUND);
            assertThat(archive.findPositionByOrdinal(entry.clientId(), entry.ordinal()))
                    .isEqualTo(BlockArchive.NOT_FOUND);
            assertThat(archive.findPositionBySequence(entry.clientId(), entry.sequence()))
                    .isEqualTo(BlockArchive.NOT_FOUND);
        }
    }

    public static Bytes encodeLong(long value) {
        return new ByteWriter(Long.BYTES).writeLong(value).toBytes();
    }

    private Round createRound(long height) {
        List<Unit> units = new ArrayList<>();
        List<BitSet> includedInstructions = new ArrayList<>();
        List<Entry> entries = new ArrayList<>();
        long firstPosition = nextPosition;
        for (int creator = 0; creator < GENESIS.getValidatorCount(); creator++) {
            BitSet included = new BitSet();
            Bytes payload =
                    createUnitPayload(height % 7 == 0 ? 0 : random.nextInt(maxUnitEnvelopes + 1), included, entries);
            UnitHeader header = new UnitHeader(
                    creator,
                    height,
                    height,
                    new BitSet(),
                    Digest.ZERO,
                    List.of(),
                    UnitPayload.computeDigest(payload),
                    PLACEHOLDER_SHARE);
            units.add(new Unit(SignedHeader.sign(CONTEXT, PLACEHOLDER_KEY, header), payload));
            includedInstructions.add(included);
        }
        List<BatchUnit> batch = units.stream()
                .map(unit -> new BatchUnit(unit.getReference(), height, new BitSet()))
                .toList();
        MerkleTree tree = new MerkleTree(entries);
        Bytes state = encodeLong(height);
        BlockInboxes inboxes = BlockInboxes.compute(
                InboxLengths.create(
                        IntStream.range(0, inboxLengths.length).boxed().toList(), index -> inboxLengths[index]),
                entries,
                tree);
        BlockHeader header = new BlockHeader(
                WireFormat.NEWEST,
                height,
                Digest.ZERO,
                firstPosition,
                entries.size(),
                entries.stream().mapToLong(Entry::getContentBytes).sum(),
                tree.getRoot(),
                BatchUnit.computeBatchDigest(batch),
                height,
                Snapshot.computeStateDigest(state),
                state.getLength(),
                inboxes.computeRoot(),
                Digest.ZERO);
        Checkpoint checkpoint = new Checkpoint(header, PLACEHOLDER_SHARE);
        return new Round(
                units,
                includedInstructions,
                new CertifiedBlock(checkpoint, batch, List.of(), entries, tree, inboxes),
                new Snapshot(checkpoint, state));
    }

    private Bytes createUnitPayload(int envelopeCount, BitSet included, List<Entry> entries) {
        List<Envelope> envelopes = new ArrayList<>();
        int instructionIndex = 0;
        while (envelopes.size() < envelopeCount) {
            // A log-uniform index approximates a Zipf distribution with exponent 1.
            int clientIndex = (int) Math.pow(envelopeCounts.length + 1.0, random.nextDouble()) - 1;
            Digest clientId = Digest.compute(Domain.PAYLOAD, encodeLong(clientIndex));
            // Each group of 8 envelopes is final in descending order of sequence number.
            long sequence = 2 * (envelopeCounts[clientIndex]++ ^ 7);
            List<Bytes> payloads = Stream.generate(this::createPayload)
                    .limit(random.nextInt(10) == 0 ? 2 : 1)
                    .toList();
            Attributes attributes = inboxLengths.length == 0
                    ? Attributes.NONE
                    : Attributes.NONE.withRecipients(List.of(random.nextInt(inboxLengths.length)));
            // An envelope's deadline is not part of its entries.
            Attributes signedAttributes =
                    attributes.isEmpty() ? attributes : attributes.withDeadlineMillis(ByteReader.MAX_COUNTER);
            envelopes.add(Envelope.createUnsigned(
                    new EnvelopeHeader(WireFormat.NEWEST, EntryKind.INSTRUCTION, false, clientId),
                    sequence,
                    payloads,
                    Collections.nCopies(payloads.size(), signedAttributes)));
            for (Bytes payload : payloads) {
                if (random.nextInt(20) > 0) {
                    included.set(instructionIndex);
                    attributes.getRecipients().forEach(index -> inboxLengths[index]++);
                    entries.add(new Entry(
                            WireFormat.NEWEST,
                            nextPosition++,
                            EntryKind.INSTRUCTION,
                            clientIndex % 4,
                            clientId,
                            nextOrdinals[clientIndex]++,
                            sequence,
                            payload,
                            attributes));
                }
                instructionIndex++;
                sequence++;
            }
        }
        return UnitPayload.encode(envelopes);
    }

    private Bytes createPayload() {
        byte[] payload = new byte[payloadBytes];
        random.nextBytes(payload);
        return Bytes.wrap(payload);
    }
}
