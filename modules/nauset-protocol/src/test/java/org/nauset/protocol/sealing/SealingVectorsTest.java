package org.nauset.protocol.sealing;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nauset.protocol.block.Entry;
import org.nauset.protocol.encoding.ByteReader;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.encoding.WireFormat;
import org.nauset.protocol.envelope.Attributes;
import org.nauset.protocol.envelope.EntryKind;
import org.nauset.protocol.envelope.KeyPublication;

/** The sealing vectors of docs/wire-format.md, which an implementation without BouncyCastle has computed. */
class SealingVectorsTest {
    @TempDir
    private Path keyringDirectory;

    private JsonNode vectors;
    private Digest clusterId;
    private KeyDirectory directory = KeyDirectory.EMPTY;

    @BeforeEach
    void readVectors() throws IOException {
        vectors = new ObjectMapper()
                .readTree(Path.of("../../docs/wire-vectors.json").toFile());
        clusterId = Digest.decode(getBytes("/cluster_id"));
        for (JsonNode key : vectors.at("/sealing/keys")) {
            directory = directory.withPublications(List.of(
                    ByteReader.decode(Bytes.parseHex(key.get("publication").asText()), KeyPublication::read)));
            assertThat(directory.getDigest().toHex())
                    .isEqualTo(key.get("directory_digest").asText());
        }
    }

    @Test
    void computesTheSealedPayload() {
        Entry entry = createEntry(getBytes("/sealing/payload"));
        SealingContext context = SealingContext.create(clusterId, entry);
        byte[] seed = getBytes("/sealing/seed").toByteArray();
        KeyBlock keyBlock = KeyBlock.create(context, context.findPartyKeys(directory), seed);

        assertThat(context.digest().toBytes()).isEqualTo(getBytes("/sealing/context"));
        assertThat(keyBlock.computeId().toBytes()).isEqualTo(getBytes("/sealing/key_block_id"));
        assertThat(keyBlock.deriveContentKey(seed)
                        .encryptPayload(keyBlock.slots(), getBytes("/sealing/nonce"), getPlaintext()))
                .isEqualTo(entry.payload());
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void eachPartyOpensThePayloadAndNoneOfTheInvalidOnes(int keyIndex) {
        PayloadOpener opener = createOpener(keyIndex);
        assertThat(opener.openEntry(createEntry(getBytes("/sealing/payload")), directory))
                .isEqualTo(new OpenedPayload(PayloadStatus.VALID, getPlaintext()));
        assertThat(vectors.at("/sealing/invalid_payloads"))
                .hasSize(4)
                .allSatisfy(payload -> assertThat(
                                opener.openEntry(createEntry(Bytes.parseHex(payload.asText())), directory))
                        .isEqualTo(OpenedPayload.INVALID));
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 4})
    void anEarlierOrLaterKeyOfAPartyIsNotSelected(int keyIndex) {
        assertThat(createOpener(keyIndex).openEntry(createEntry(getBytes("/sealing/payload")), directory))
                .isEqualTo(OpenedPayload.KEY_UNAVAILABLE);
    }

    private PayloadOpener createOpener(int keyIndex) {
        Keyring keyring = Keyring.open(keyringDirectory);
        keyring.addKey(getBytes("/sealing/keys/" + keyIndex + "/private_key").toByteArray());
        return new PayloadOpener(clusterId, keyring);
    }

    private Entry createEntry(Bytes payload) {
        return new Entry(
                WireFormat.V4,
                0,
                EntryKind.INSTRUCTION,
                vectors.at("/gateway/member_index").asInt(),
                Digest.decode(getBytes("/gateway/client_id")),
                0,
                0,
                payload,
                Attributes.readForEntry(new ByteReader(getBytes("/sealing/attributes")), EntryKind.INSTRUCTION));
    }

    private Bytes getPlaintext() {
        return Bytes.wrap(vectors.at("/sealing/plaintext").asText().getBytes(UTF_8));
    }

    private Bytes getBytes(String pointer) {
        return Bytes.parseHex(vectors.requiredAt(pointer).asText());
    }
}
