package org.nauset.protocol.encoding;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import java.util.List;
import java.util.Random;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.nauset.protocol.api.AuthenticationToken;
import org.nauset.protocol.block.BatchUnit;
import org.nauset.protocol.block.BlockHeader;
import org.nauset.protocol.block.Checkpoint;
import org.nauset.protocol.block.Entry;
import org.nauset.protocol.block.EntryLeaf;
import org.nauset.protocol.envelope.Envelope;
import org.nauset.protocol.genesis.ClientIdentity;
import org.nauset.protocol.genesis.Genesis;
import org.nauset.protocol.unit.ForkProof;
import org.nauset.protocol.unit.SignedHeader;
import org.nauset.protocol.unit.Unit;
import org.nauset.protocol.unit.UnitReference;

/** One encoding, with a generator of its valid values. */
public record Codec<T>(
        String name,
        Function<SampleValues, T> generator,
        BiConsumer<T, ByteWriter> writer,
        Function<ByteReader, T> reader) {
    public static final Codec<Envelope> ENVELOPE = new Codec<>(
            "envelope",
            SampleValues::createEnvelope,
            (envelope, output) -> output.writeFixedBytes(envelope.getEncoded()),
            input -> Envelope.decode(input.readFixedBytes(input.getRemainingBytes())));
    public static final Codec<Checkpoint> CHECKPOINT =
            new Codec<>("checkpoint", SampleValues::createCheckpoint, Checkpoint::write, Checkpoint::read);
    public static final Codec<AuthenticationToken> TOKEN = new Codec<>(
            "token",
            SampleValues::createToken,
            (token, output) -> output.writeFixedBytes(Bytes.wrap(token.encode())),
            input -> AuthenticationToken.decode(
                    input.readFixedBytes(input.getRemainingBytes()).toByteArray()));

    public static List<Codec<?>> listProtocolCodecs() {
        return List.of(
                ENVELOPE,
                CHECKPOINT,
                TOKEN,
                new Codec<>(
                        "bit set",
                        SampleValues::createBitSet,
                        (bits, output) -> output.writeBitSet(bits),
                        input -> input.readBitSet("bits", Genesis.MAX_VALIDATOR_COUNT)),
                new Codec<>("identity", SampleValues::createIdentity, ClientIdentity::write, ClientIdentity::read),
                new Codec<>("unit reference", SampleValues::createReference, UnitReference::write, UnitReference::read),
                new Codec<>("signed header", SampleValues::createSignedHeader, SignedHeader::write, SignedHeader::read),
                new Codec<>("unit", SampleValues::createUnit, Unit::write, Unit::read),
                new Codec<>("fork proof", SampleValues::createForkProof, ForkProof::write, ForkProof::read),
                new Codec<>("batch", SampleValues::createBatch, BatchUnit::writeBatch, BatchUnit::readBatch),
                new Codec<>("entry", samples -> samples.createEntry(0), Entry::write, input -> Entry.read(input, 0)),
                new Codec<>(
                        "leaf",
                        samples -> samples.createEntry(samples.createCounter()).computeLeaf(),
                        EntryLeaf::write,
                        EntryLeaf::read),
                new Codec<>(
                        "block header",
                        samples -> samples.createCheckpoint().header(),
                        BlockHeader::write,
                        BlockHeader::read));
    }

    public Bytes encodeValue(T value) {
        ByteWriter output = new ByteWriter();
        writer.accept(value, output);
        return output.toBytes();
    }

    public Bytes encodeSample(long seed) {
        return encodeValue(generator.apply(new SampleValues(seed)));
    }

    /** Asserts that a value survives encoding, and that neither a prefix nor an extension of its bytes decodes. */
    public void assertRoundTrip(long seed) {
        T value = generator.apply(new SampleValues(seed));
        Bytes encoded = encodeValue(value);
        assertThat(ByteReader.decode(encoded, reader))
                .as(name)
                .usingRecursiveComparison()
                .withEqualsForType(Bytes::equals, Bytes.class)
                .withEqualsForType(BitSet::equals, BitSet.class)
                .ignoringFields("lastLink", "payloadDigests")
                .isEqualTo(value);
        assertThat(decodeCanonically(encoded.slice(0, new Random(seed).nextInt(encoded.getLength()))))
                .as("a prefix of a %s", name)
                .isNull();
        assertThat(decodeCanonically(new ByteWriter()
                        .writeFixedBytes(encoded)
                        .writeUnsignedByte(0)
                        .toBytes()))
                .as("an extended %s", name)
                .isNull();
    }

    /** Changes each byte of a valid encoding in turn, to a small value or to a random one. */
    public void assertMutationsAreCanonical(long seed) {
        Bytes encoded = encodeSample(seed);
        Random random = new Random(seed);
        for (int offset = 0; offset < encoded.getLength(); offset++) {
            byte[] mutated = encoded.toByteArray();
            mutated[offset] = (byte) random.nextInt(random.nextBoolean() ? 4 : 256);
            decodeCanonically(Bytes.wrap(mutated));
        }
    }

    /** Returns null if input is malformed, and otherwise asserts that its value encodes to input again. */
    public T decodeCanonically(Bytes input) {
        T value;
        try {
            value = ByteReader.decode(input, reader);
        } catch (MalformedException exception) {
            return null;
        }
        if (!encodeValue(value).equals(input)) {
            throw new AssertionError(name + " decodes from non-canonical input=" + input.toHex());
        }
        return value;
    }
}
