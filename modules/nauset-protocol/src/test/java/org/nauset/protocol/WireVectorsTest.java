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
import org.nauset.protocol.block.InboxHead;
import org.nauset.protocol.block.MerkleTree;
import org.nauset.protocol.crypto.BlsKeys;
import org.nauset.protocol.crypto.Ed25519Keys;
import org.nauset.protocol.crypto.SigningKey;
import org.nauset.protocol.encoding.ByteReader;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.encoding.SigningContext;
import org.nauset.protocol.encoding.WireFormat;
import org.nauset.protocol.envelope.Attributes;
import org.nauset.protocol.envelope.EntryKind;
import org.nauset.protocol.envelope.Envelope;
import org.nauset.protocol.envelope.EnvelopeHeader;
import org.nauset.protocol.envelope.SessionId;
import org.nauset.protocol.envelope.SessionStart;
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
    void computesTheVersion4EnvelopesAndTheirBlock() {
        Digest clientId = gateway.toIdentity().computeId();
        assertThat(Envelope.sign(context, gatewayKey, EntryKind.INSTRUCTION, true, clientId, 0, getPayloads())
                        .getEncoded())
                .isEqualTo(getBytes("/version_4/envelope"));
        Envelope opening =
                Envelope.createOpenSession(clientId, SessionId.NONE, 7).copyWithSignature(context, gatewayKey);
        assertThat(opening.getEncoded()).isEqualTo(getBytes("/version_4/open_session"));
        SessionId sessionId = opening.decodeOpenedSessionId();
        Attributes attributes = Attributes.NONE
                .withDirectoryVersion(2)
                .withRecipients(List.of(3, 1))
                .withRequestDigest(getBytes("/version_4/request_digest"))
                .withDeadlineMillis(2000);
        Envelope instruction = Envelope.createUnsigned(
                        new EnvelopeHeader(WireFormat.V4, EntryKind.INSTRUCTION, false, clientId, sessionId),
                        0,
                        getPayloads().subList(0, 1),
                        List.of(attributes))
                .copyWithSignature(context, gatewayKey);
        assertThat(instruction.getEncoded()).isEqualTo(getBytes("/version_4/session_envelope"));

        CertifiedBlock block = verifyBlock("/version_4/block", getBytes("/version_4/checkpoint_public_key"));
        int memberIndex = gateway.memberIndex();
        assertThat(block.entries())
                .containsExactly(
                        Entry.create(0, memberIndex, clientId, 0, opening, 0, 1000)
                                .withSessionStart(new SessionStart(sessionId, 0, 0)),
                        Entry.create(1, memberIndex, clientId, 1, instruction, 0, 1000));
        Digest delivered =
                InboxHead.computeEntriesDigest(block.tree().computeLeafDigest(1).toBytes());
        assertThat(block.getHeader().inboxRoot())
                .isEqualTo(InboxHead.computeRoot(List.of(
                        new InboxHead(0, 0, Digest.ZERO),
                        new InboxHead(1, 1, delivered),
                        new InboxHead(2, 0, Digest.ZERO),
                        new InboxHead(3, 1, delivered))));
    }

    @Test
    void verifiesTheBlockAndComputesItsProofs() {
        assertThat(verifyBlock("/block", genesis.checkpointPublicKey()).entries())
                .extracting(Entry::payload)
                .isEqualTo(getPayloads());
    }

    private CertifiedBlock verifyBlock(String pointer, Bytes publicKey) {
        Checkpoint checkpoint = ByteReader.decode(getBytes(pointer + "/checkpoint"), Checkpoint::read);
        checkpoint.verifySignature(context, BlsKeys.decodeVerifyingKey(publicKey.toByteArray()));
        assertThat(checkpoint.header().computeDigest().toBytes()).isEqualTo(getBytes(pointer + "/header_digest"));

        List<Entry> entries = new ArrayList<>();
        for (ByteReader reader = new ByteReader(getBytes(pointer + "/entries")); reader.getRemainingBytes() > 0; ) {
            entries.add(Entry.read(reader, checkpoint.header().firstPosition() + entries.size()));
        }
        assertThat(checkpoint.header().computeEntriesBytes())
                .isEqualTo(getBytes(pointer + "/entries").getLength());
        MerkleTree tree = CertifiedBlock.verifyEntries(checkpoint.header(), entries);
        for (int index = 0; index < entries.size(); index++) {
            String proof = pointer + "/proofs/" + index;
            assertThat(entries.get(index).computeLeaf())
                    .isEqualTo(ByteReader.decode(getBytes(proof + "/leaf"), EntryLeaf::read));
            assertThat(tree.getPath(index)).isEqualTo(getBytes(proof + "/merkle_path"));
        }
        return new CertifiedBlock(checkpoint, List.of(), entries, tree);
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
