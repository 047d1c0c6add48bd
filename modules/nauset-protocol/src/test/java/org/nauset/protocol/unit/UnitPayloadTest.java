package org.nauset.protocol.unit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.nauset.protocol.encoding.ByteWriter;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.encoding.SampleValues;
import org.nauset.protocol.encoding.WireFormat;
import org.nauset.protocol.envelope.EntryKind;
import org.nauset.protocol.envelope.Envelope;
import org.nauset.protocol.envelope.EnvelopeHeader;
import org.nauset.protocol.genesis.Committee;

class UnitPayloadTest {
    private static final Committee NEWEST = SampleValues.GENESIS.createCommittee();
    private static final Committee VERSION_3 =
            SampleValues.GENESIS.withProtocolVersion(3).createCommittee();

    private final SampleValues samples = new SampleValues(1);

    @Test
    void fullUnitKeepsItsClock() {
        SignedHeader header = samples.createSignedHeader();
        long timestampMillis = header.getHeader().timestampMillis();
        Bytes frame = Bytes.wrap(new byte[NEWEST.parameters().maxUnitBytes() - Integer.BYTES]);

        Bytes payload = UnitPayload.encode(NEWEST, timestampMillis, timestampMillis + 1234, null, List.of(frame));

        assertThat(UnitPayload.parseEnvelopes(payload, NEWEST)).isEmpty();
        assertThat(UnitPayload.readClockMillis(new Unit(header, payload))).isEqualTo(timestampMillis + 1234);
    }

    @Test
    void version3ClockFramePrecedesTheEnvelopesAndAddsNone() {
        Bytes frame = createEnvelope(WireFormat.V1).getEncoded();

        Bytes payload = UnitPayload.encode(VERSION_3, 0, 1234, null, List.of(frame));

        assertThat(payload.slice(0, 12))
                .isEqualTo(new ByteWriter().writeInt(8).writeLong(1234).toBytes());
        assertThat(UnitPayload.parseEnvelopes(payload, VERSION_3))
                .extracting(Envelope::getEncoded)
                .containsExactly(frame);
    }

    @Test
    void fullVersion3UnitOmitsTheClockFrame() {
        List<Bytes> frames = Collections.nCopies(
                VERSION_3.parameters().maxUnitEnvelopes(),
                createEnvelope(WireFormat.V1).getEncoded());

        assertThat(UnitPayload.encode(VERSION_3, 0, 1234, null, frames))
                .isEqualTo(UnitPayload.encode(VERSION_3, 0, 0, null, frames));
    }

    @Test
    void eachVersionSkipsTheOtherEnvelopeFormatAndRejectsTheOtherUnitFormat() {
        List<Envelope> envelopes = List.of(createEnvelope(WireFormat.V1), createEnvelope(WireFormat.V4));
        Bytes oldPayload = UnitPayload.encode(WireFormat.V1, envelopes);
        Bytes newPayload = UnitPayload.encode(WireFormat.V4, envelopes);

        assertThat(UnitPayload.parseEnvelopes(oldPayload, VERSION_3))
                .extracting(Envelope::getFormat)
                .containsExactly(WireFormat.V1);
        assertThat(UnitPayload.parseEnvelopes(newPayload, NEWEST))
                .extracting(Envelope::getFormat)
                .containsExactly(WireFormat.V4);
        assertThatThrownBy(() -> UnitPayload.parseEnvelopes(oldPayload, NEWEST)).hasMessageContaining("unitFormat=V1");
        assertThatThrownBy(() -> UnitPayload.parseEnvelopes(newPayload, VERSION_3))
                .hasMessageContaining("unitFormat=V4");
    }

    @Test
    void digestCoversEveryBit() {
        List<Bytes> frames = List.of(
                createEnvelope(WireFormat.V4).getEncoded(),
                samples.createBytes(9),
                createEnvelope(WireFormat.V1).getEncoded());
        Bytes payload = UnitPayload.encode(NEWEST, 0, 5, null, frames);
        Set<Digest> digests =
                new HashSet<>(Set.of(ParsedPayload.parse(payload, NEWEST).computeDigest()));
        assertThat(digests).containsExactly(UnitPayload.computeDigest(payload));

        for (int bitIndex = 0; bitIndex < Byte.SIZE * payload.getLength(); bitIndex++) {
            byte[] changed = payload.toByteArray();
            changed[bitIndex / Byte.SIZE] ^= (byte) (1 << (bitIndex % Byte.SIZE));
            assertThat(digests.add(UnitPayload.computeDigest(Bytes.wrap(changed))))
                    .as("bitIndex=%d", bitIndex)
                    .isTrue();
        }
    }

    private Envelope createEnvelope(WireFormat format) {
        return Envelope.createUnsigned(
                new EnvelopeHeader(format, EntryKind.INSTRUCTION, false, Digest.ZERO),
                0,
                List.of(samples.createBytes(40), Bytes.EMPTY),
                List.of());
    }
}
