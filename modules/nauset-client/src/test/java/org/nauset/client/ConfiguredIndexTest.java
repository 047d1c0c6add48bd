package org.nauset.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.nauset.client.fake.Behavior;
import org.nauset.client.fake.FakeCluster;
import org.nauset.client.member.MemberClient;
import org.nauset.protocol.api.CallerRole;
import org.nauset.protocol.control.Proposal;
import org.nauset.protocol.control.ProposalBuilder;
import org.nauset.protocol.crypto.Ed25519Keys;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.epoch.EpochProof;
import org.nauset.protocol.file.ConfigException;
import org.nauset.protocol.file.GenesisFile;
import org.nauset.protocol.file.NetworkAddress;
import org.nauset.protocol.file.SecretKeyFile;
import org.nauset.protocol.genesis.Member;
import org.nauset.protocol.key.KeySource;

/** The genesis has the members 0 to 6, and the client has no epoch file. */
class ConfiguredIndexTest {
    @AutoClose
    private FakeCluster cluster;

    @TempDir
    private Path directory;

    private final Map<Integer, NetworkAddress> addresses = new HashMap<>();

    @BeforeEach
    void enrolGateway() throws IOException {
        cluster = new FakeCluster(7, 1);
        byte[] seed = new byte[32];
        new MemberClient(cluster.getContext(), cluster.getMemberCredentials(0))
                .enrolClient(
                        Credentials.create(CallerRole.GATEWAY, 0, seed)
                                .getCaller()
                                .toIdentity(),
                        FakeCluster.TIMEOUT);
        SecretKeyFile.write(directory.resolve("gateway.key"), seed);
        GenesisFile.write(
                directory.resolve("genesis.json"), cluster.getContext().getGenesis());
        for (int index = 0; index < 7; index++) {
            addresses.put(index, cluster.getValidator(index).getAddress());
        }
    }

    @Test
    void rejectsAMistypedAddressIndex() {
        addresses.put(22, addresses.get(2));

        assertThatThrownBy(() -> openAndGetEpoch(List.of()))
                .isInstanceOf(ConfigException.class)
                .hasMessage(
                        "validator_addresses has index=22, which no member has had up to epoch=0; the next added member gets index=7");
    }

    @Test
    void rejectsAMistypedPreferredIndex() {
        assertThatThrownBy(() -> openAndGetEpoch(List.of(1, 8)))
                .hasMessageStartingWith("preferred_validators has index=8");
    }

    @Test
    void acceptsTheNextIndexesInAdvance() {
        addresses.put(7, addresses.get(0));

        assertThat(openAndGetEpoch(List.of(8))).isZero();
    }

    @Test
    void acceptsAMemberOfAnUnknownEpoch() {
        Proposal proposal = new ProposalBuilder(cluster.getContext().getCommittee(), 0)
                .putMember(createMember(7))
                .putMember(createMember(8))
                .build();
        EpochProof proof = cluster.createEpochProof(proposal, 5);
        cluster.getValidators().forEach(validator -> validator.setEpochProofs(proof));

        assertThat(openAndGetEpoch(List.of(8))).isOne();
    }

    @Test
    void acceptsAnyIndexWithoutAQuorum() {
        cluster.getValidators().subList(0, 3).forEach(validator -> validator.setBehavior(Behavior.FALSE_NOT_ENROLLED));

        assertThat(openAndGetEpoch(List.of(22))).isZero();
    }

    /** Its client address is that of another validator, so connections to it fail. */
    private Member createMember(int index) {
        return new Member(
                index,
                "added-" + index,
                "added.invalid:" + index,
                addresses.get(index - 7).toString(),
                createPublicKey(index),
                createPublicKey(-index),
                false);
    }

    private static Bytes createPublicKey(int seedByte) {
        byte[] seed = new byte[32];
        seed[0] = (byte) seedByte;
        return Bytes.wrap(Ed25519Keys.createSigningKey(seed).getPublicKey());
    }

    private int openAndGetEpoch(List<Integer> preferredValidators) {
        ClientConfig config = new ClientConfig(
                directory.resolve("genesis.json"),
                0,
                new KeySource.FileKey(directory.resolve("gateway.key")),
                CallerRole.GATEWAY,
                addresses,
                preferredValidators,
                1,
                1,
                directory.resolve("epochs.json"),
                null,
                null,
                null);
        try (ClientContext context = ClientContext.open(config)) {
            return context.getCommittee().epoch();
        }
    }
}
