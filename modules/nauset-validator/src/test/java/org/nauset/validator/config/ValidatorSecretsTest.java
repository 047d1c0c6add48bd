package org.nauset.validator.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.nauset.consensus.crypto.NativeSignatureSchemes;
import org.nauset.consensus.port.SecretStore;
import org.nauset.consensus.resharing.EpochSecrets;
import org.nauset.protocol.control.Epoch;
import org.nauset.protocol.control.Proposal;
import org.nauset.protocol.control.ProposalBuilder;
import org.nauset.protocol.control.SampleChange;
import org.nauset.protocol.crypto.SharePair;
import org.nauset.protocol.crypto.SigningKey;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.file.SecretKeyFile;
import org.nauset.protocol.genesis.Committee;
import org.nauset.protocol.genesis.DealtCluster.MemberSecrets;
import org.nauset.protocol.genesis.EpochKeys;
import org.nauset.protocol.key.KeyUri;
import org.nauset.protocol.key.SecretWrapper;

/** Which of validator 1's secrets exist, and where, after a move into an HSM or a change of epoch. */
class ValidatorSecretsTest {
    /** Another member's genesis shares stand in for the new shares. */
    private static final int NEW_SHARES_INDEX = 2;

    private static final Bytes SEED = Bytes.wrap(new byte[32]);

    @TempDir
    private Path directory;

    private Path configFile;
    private KeyUri uri;

    @BeforeEach
    void writeValidator() throws IOException {
        configFile = TestConfigFiles.writeValidator(directory, SampleChange.CLUSTER, 1, "");
        uri = KeyUri.parse("pkcs11:object=validator?module-path=library&pin-source=pin", directory);
    }

    @Test
    void erasesTheGenesisSharesOnlyInAnEpochWithOtherShares() throws IOException {
        Path target = Files.move(directory.resolve("keys/beacon-share.key"), directory.resolve("target"));
        Files.createSymbolicLink(directory.resolve("keys/beacon-share.key"), target);
        createSecrets(readCredentials()).eraseEarlierEpochs(createEpoch(1, SampleChange.EPOCH.keys()), 1, _ -> 3);
        assertThat(readCredentials().genesisShares()).isNotNull();

        createSecrets(readCredentials()).eraseEarlierEpochs(createEpoch(2, createNewKeys()), 1, _ -> 3);

        assertThat(directory.resolve("keys")).isDirectoryNotContaining("glob:**share*");
        assertThat(target).doesNotExist();
    }

    @Test
    void destroysTheWrappingKeysOfLostFilesOnceItHoldsLaterShares() throws IOException {
        ValidatorCredentials credentials = moveIntoHsm();
        SecretWrapper wrapper = credentials.wrapper();
        SecretWrapper otherWrapper = new SecretWrapper(uri, wrapper.scope() + "0");
        otherWrapper.wrapSecret("epoch-1-attempt-1-shares", "lost", SEED);
        wrapper.wrapSecret("epoch-1-attempt-1-shares", "lost", SEED);
        wrapper.wrapSecret("epoch-1-attempt-1", "lost", SEED);
        wrapper.wrapSecret("epoch-1-attempt-3", "lost", SEED);

        createSecrets(credentials).eraseEarlierEpochs(createEpoch(1, createNewKeys()), 1, _ -> 3);
        assertThat(listKeyNames(wrapper))
                .containsExactlyInAnyOrder("epoch-1-attempt-1-shares", "epoch-1-attempt-1", "epoch-1-attempt-3");

        credentials.secretStore().writeSecret("epoch-2-attempt-1-shares", encodeNewShares());
        wrapper.wrapSecret("epoch-3-attempt-1-shares", "copy of the kept shares", SEED);
        createSecrets(credentials).eraseEarlierEpochs(createEpoch(3, createNewKeys()), 1, _ -> 3);

        assertThat(listKeyNames(wrapper))
                .containsExactlyInAnyOrder("epoch-2-attempt-1-shares", "epoch-3-attempt-1-shares");
        assertThat(listKeyNames(otherWrapper)).hasSize(1);
    }

    @Test
    void keepsTheWrappingKeyOfADamagedFileWhileTheCurrentSharesAreMissing() throws IOException {
        String name = "epoch-1-attempt-3-shares";
        ValidatorCredentials credentials = moveIntoHsm();
        credentials.secretStore().writeSecret(name, encodeNewShares());
        credentials.secretStore().writeSecret("epoch-1-attempt-1-shares", Bytes.EMPTY);
        credentials.wrapper().wrapSecret("epoch-1-attempt-2-shares", "lost", SEED);
        Path file = directory.resolve("keys/epochs").resolve(name);
        byte[] backup = Files.readAllBytes(file);
        Files.write(file, new byte[backup.length]);

        createSecrets(readCredentials()).eraseEarlierEpochs(createEpoch(1, createNewKeys()), 1, _ -> 3);

        assertThat(listKeyNames(credentials.wrapper())).contains(name, "epoch-1-attempt-2-shares");
        Files.write(file, backup);
        createSecrets(readCredentials()).eraseEarlierEpochs(createEpoch(1, createNewKeys()), 1, _ -> 3);
        assertThat(listKeyNames(credentials.wrapper())).containsExactly(name);
    }

    /** A standby with the same token has erased them after a cancellation. */
    @Test
    void startsWithoutTheWrappingKeysOfAnAttemptThatHasStartedNoEpoch() throws IOException {
        ValidatorCredentials credentials = moveIntoHsm();
        credentials.secretStore().writeSecret("epoch-1-attempt-1-seed", SEED);
        credentials.secretStore().writeSecret("epoch-1-attempt-1-shares", encodeNewShares());
        credentials.wrapper().destroyKey("epoch-1-attempt-1");
        credentials.wrapper().destroyKey("epoch-1-attempt-1-shares");

        SecretStore store = readCredentials().secretStore();

        assertThat(store.readSecret("epoch-1-attempt-1-seed")).isNull();
        assertThat(store.readSecret("epoch-1-attempt-1-shares")).isNull();
        store.writeSecret("epoch-1-attempt-1-seed", SEED);
        assertThat(store.readSecret("epoch-1-attempt-1-seed")).isEqualTo(SEED);
    }

    @Test
    void startsWithoutTheWrappingKeyOnlyOfAnObsoleteSecret() throws IOException {
        ValidatorCredentials credentials = moveIntoHsm();
        // The proposal with counter=2 starts attempt 3.
        Proposal proposal = new ProposalBuilder(SampleChange.EPOCH.committee(), 2).build();
        credentials
                .secretStore()
                .writeSecret(
                        "proof-1",
                        SampleChange.createProof(SampleChange.approveProposal(proposal, 5), 9)
                                .encode());
        credentials.secretStore().writeSecret("epoch-1-attempt-1-shares", SEED);
        credentials.secretStore().writeSecret("epoch-1-attempt-3-shares", encodeNewShares());

        credentials.wrapper().destroyKey("epoch-1-attempt-1-shares");
        assertThat(readCredentials().secretStore().readSecret("epoch-1-attempt-1-shares"))
                .isNull();

        credentials.wrapper().destroyKey("epoch-1-attempt-3-shares");
        assertThatThrownBy(this::readCredentials)
                .hasMessageContainingAll("epoch-1-attempt-3-shares", "lacks the wrapping key");
    }

    @Test
    void movesAReplacementKeyIntoTheHsmAndFindsItDuringAnOutage() throws IOException {
        Bytes publicKey = Bytes.wrap(
                createSecrets(readCredentials()).addValidatorKey(SEED).getPublicKey());

        EpochSecrets secrets = createSecrets(moveIntoHsm());

        SigningKey key = secrets.findValidatorKey(publicKey);
        InMemoryHsm.TokenState token = InMemoryHsm.getState(uri.token());
        assertThat(token.signingKeys.values())
                .anySatisfy(stored -> assertThat(stored).isSameAs(key));
        assertThat(readCredentials().secretStore().readSecret("validator-" + publicKey.toHex()))
                .isNotEqualTo(SEED);

        token.isOffline = true;
        assertThat(secrets.findValidatorKey(publicKey)).isSameAs(key);

        token.isOffline = false;
        token.signingKeys.values().remove(key);
        assertThat(secrets.findValidatorKey(publicKey)).isNull();
    }

    @Test
    void findsASecretThatOnlyTheRunningProcessCanStillRead() throws IOException {
        ValidatorCredentials credentials = moveIntoHsm();
        WrappingSecretStore store = credentials.secretStore();
        Epoch laterEpoch = createEpoch(1, createNewKeys());
        store.writeSecret("epoch-1-attempt-1-shares", encodeNewShares());
        assertThat(store.findLostSecret(SampleChange.EPOCH)).isNull();

        credentials.wrapper().destroyKey(GenesisShareFiles.BEACON_NAME);
        assertThat(store.findLostSecret(SampleChange.EPOCH)).contains("beacon-share.key", "lacks the wrapping key");
        assertThat(store.findLostSecret(laterEpoch)).isNull();

        credentials.wrapper().destroyKey("epoch-1-attempt-1-shares");
        assertThat(store.findLostSecret(laterEpoch)).contains("epoch-1-attempt-1-shares");
        InMemoryHsm.getState(uri.token()).isOffline = true;
        assertThat(store.findLostSecret(laterEpoch)).isNull();
    }

    private List<String> listKeyNames(SecretWrapper wrapper) {
        String prefix = wrapper.formatLabel("");
        return InMemoryHsm.getState(uri.token()).secretsByKeyLabel.keySet().stream()
                .filter(label -> label.startsWith(prefix))
                .map(label -> label.substring(prefix.length()))
                .toList();
    }

    private ValidatorCredentials moveIntoHsm() throws IOException {
        new InMemoryHsm().importSigningKey(uri, SecretKeyFile.read(directory.resolve("keys/validator.key")));
        Files.writeString(configFile, "key_uri = \"" + uri + "\"\n", StandardOpenOption.APPEND);
        ValidatorCredentials credentials = readCredentials();
        credentials.wrapPlaintextSecrets();
        return credentials;
    }

    private ValidatorCredentials readCredentials() {
        return ValidatorConfig.read(configFile).credentials();
    }

    private static EpochSecrets createSecrets(ValidatorCredentials credentials) {
        return new EpochSecrets(
                credentials.secretStore(),
                new NativeSignatureSchemes(),
                credentials.validatorKey(),
                credentials.genesisShares());
    }

    private static Bytes encodeNewShares() {
        MemberSecrets secrets = SampleChange.CLUSTER.memberSecrets().get(NEW_SHARES_INDEX);
        return new SharePair(secrets.beaconShare(), secrets.checkpointShare()).encode();
    }

    private static EpochKeys createNewKeys() {
        EpochKeys keys = SampleChange.EPOCH.keys();
        int memberCount = keys.beaconSharePublicKeys().size();
        return new EpochKeys(
                keys.beaconPublicKey(),
                keys.checkpointPublicKey(),
                Collections.nCopies(memberCount, keys.beaconSharePublicKeys().get(NEW_SHARES_INDEX)),
                Collections.nCopies(
                        memberCount, keys.checkpointSharePublicKeys().get(NEW_SHARES_INDEX)));
    }

    private static Epoch createEpoch(int number, EpochKeys keys) {
        Committee committee = SampleChange.EPOCH.committee();
        while (committee.epoch() < number) {
            committee = new ProposalBuilder(committee, 0).build().committee();
        }
        return new Epoch(SampleChange.EPOCH.clusterId(), committee, keys, 9, 5000);
    }
}
