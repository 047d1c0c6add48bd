package org.nauset.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.nauset.protocol.api.AuthenticationToken;
import org.nauset.protocol.api.Caller;
import org.nauset.protocol.api.CallerRole;
import org.nauset.protocol.api.TokenAudience;
import org.nauset.protocol.block.CertifiedBlock;
import org.nauset.protocol.block.Checkpoint;
import org.nauset.protocol.block.Entry;
import org.nauset.protocol.block.EntryLeaf;
import org.nauset.protocol.block.MerkleTree;
import org.nauset.protocol.crypto.BlsKeys;
import org.nauset.protocol.crypto.Ed25519Keys;
import org.nauset.protocol.crypto.SigningKey;
import org.nauset.protocol.encoding.ByteReader;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.SigningContext;
import org.nauset.protocol.encoding.WireFormat;
import org.nauset.protocol.envelope.Attributes;
import org.nauset.protocol.envelope.EntryKind;
import org.nauset.protocol.envelope.Envelope;
import org.nauset.protocol.envelope.EnvelopeHeader;
import org.nauset.protocol.file.GenesisFile;
import org.nauset.protocol.file.SecretKeyFile;
import org.nauset.protocol.genesis.Genesis;
import org.nauset.protocol.tls.ValidatorTrustManager;

/** The vectors of docs/wire-format.md. A failure means that a change breaks existing clients or clusters. */
class WireVectorsTest {
    private JsonNode vectors;
    private Genesis genesis;
    private SigningContext context;
    private SigningKey gatewayKey;
    private Caller gateway;

    @BeforeEach
    void readVectors(@TempDir Path directory) throws IOException {
        vectors = new ObjectMapper()
                .readTree(Path.of("../../docs/wire-vectors.json").toFile());
        genesis = GenesisFile.read(Files.writeString(
                directory.resolve("genesis.json"), vectors.get("genesis").toString()));
        context = genesis.computeSigningContext();
        Path keyFile = Files.writeString(
                directory.resolve("gateway.key"),
                vectors.at("/gateway/key_file").asText());
        gatewayKey = Ed25519Keys.createSigningKey(SecretKeyFile.read(keyFile));
        gateway = new Caller(
                CallerRole.GATEWAY, vectors.at("/gateway/member_index").asInt(), Bytes.wrap(gatewayKey.getPublicKey()));
    }

    @Test
    void computesIdsTokenAndEnvelope() {
        assertThat(context.clusterId().toBytes()).isEqualTo(getBytes("/cluster_id"));
        assertThat(gateway.toIdentity().computeId().toBytes()).isEqualTo(getBytes("/gateway/client_id"));
        AuthenticationToken token = AuthenticationToken.sign(
                context,
                gateway,
                gatewayKey,
                new TokenAudience(vectors.at("/token/validator_index").asInt(), Bytes.EMPTY));
        assertThat(Bytes.wrap(token.encode())).isEqualTo(getBytes("/token/encoded"));
        assertThat(signV1Envelope(List.of())).isEqualTo(getBytes("/envelope/encoded"));
    }

    @Test
    void computesTheEnvelopeWithDeadlines() {
        List<Attributes> deadlines = vectors.at("/deadline_envelope/deadlines")
                .valueStream()
                .map(deadline -> Attributes.NONE.withDeadlineMillis(deadline.asLong()))
                .toList();
        assertThat(signV1Envelope(deadlines)).isEqualTo(getBytes("/deadline_envelope/encoded"));
    }

    @Test
    void acceptsTheCertificate() throws CertificateException {
        X509Certificate certificate = (X509Certificate) CertificateFactory.getInstance("X.509")
                .generateCertificate(
                        new ByteArrayInputStream(getBytes("/tls/certificate").toByteArray()));
        ValidatorTrustManager.createForAnyValidator(
                        context, index -> List.of(genesis.members().get(index).validatorPublicKey()))
                .checkServerTrusted(new X509Certificate[] {certificate}, "UNKNOWN");
        assertThat(ValidatorTrustManager.getValidatorIndex(certificate))
                .isEqualTo(vectors.at("/tls/validator_index").asInt());
    }

    @Test
    void verifiesTheBlockAndComputesItsProofs() {
        Checkpoint checkpoint = ByteReader.decode(getBytes("/block/checkpoint"), Checkpoint::read);
        checkpoint.verifySignature(
                context,
                BlsKeys.decodeVerifyingKey(genesis.checkpointPublicKey().toByteArray()));
        assertThat(checkpoint.header().computeDigest().toBytes()).isEqualTo(getBytes("/block/header_digest"));

        List<Entry> entries = new ArrayList<>();
        for (ByteReader reader = new ByteReader(getBytes("/block/entries")); reader.getRemainingBytes() > 0; ) {
            entries.add(Entry.read(reader, checkpoint.header().firstPosition() + entries.size()));
        }
        assertThat(entries).extracting(Entry::payload).isEqualTo(getPayloads());
        MerkleTree tree = CertifiedBlock.verifyEntries(checkpoint.header(), entries);
        for (int index = 0; index < entries.size(); index++) {
            String proof = "/block/proofs/" + index;
            assertThat(entries.get(index).computeLeaf())
                    .isEqualTo(ByteReader.decode(getBytes(proof + "/leaf"), EntryLeaf::read));
            assertThat(tree.getPath(index)).isEqualTo(getBytes(proof + "/merkle_path"));
        }
    }

    private Bytes signV1Envelope(List<Attributes> attributes) {
        EnvelopeHeader header = new EnvelopeHeader(
                WireFormat.V1, EntryKind.INSTRUCTION, true, gateway.toIdentity().computeId());
        return Envelope.createUnsigned(
                        header, vectors.at("/envelope/first_sequence").asLong(), getPayloads(), attributes)
                .copyWithSignature(context, gatewayKey)
                .getEncoded();
    }

    private List<Bytes> getPayloads() {
        return vectors.at("/envelope/payloads")
                .valueStream()
                .map(text -> Bytes.wrap(text.asText().getBytes(UTF_8)))
                .toList();
    }

    private Bytes getBytes(String pointer) {
        return Bytes.parseHex(vectors.requiredAt(pointer).asText());
    }
}
