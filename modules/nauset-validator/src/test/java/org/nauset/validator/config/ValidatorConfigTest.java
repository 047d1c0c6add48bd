package org.nauset.validator.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.nauset.consensus.crypto.NativeSignatureSchemes;
import org.nauset.consensus.resharing.EpochSecrets;
import org.nauset.protocol.control.Proposal;
import org.nauset.protocol.control.ProposalBuilder;
import org.nauset.protocol.control.SampleChange;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.epoch.EpochChain;
import org.nauset.protocol.epoch.EpochProof;
import org.nauset.protocol.file.ConfigException;
import org.nauset.protocol.file.EpochProofFile;
import org.nauset.protocol.file.GenesisFile;
import org.nauset.protocol.file.NetworkAddress;
import org.nauset.protocol.genesis.DealtCluster;
import org.nauset.protocol.genesis.Member;
import org.nauset.protocol.genesis.ProtocolParameters;
import org.nauset.protocol.tls.ValidatorTrustManager;
import org.nauset.storage.LogStore;
import org.nauset.storage.StoreSettings;

class ValidatorConfigTest {
    private static final DealtCluster CLUSTER = DealtCluster.dealCluster(
            0,
            ProtocolParameters.createDefaults(4),
            List.of("127.0.0.1:7000", "127.0.0.1:7001", "127.0.0.1:7002", "127.0.0.1:7003"),
            List.of("127.0.0.1:8000", "127.0.0.1:8001", "127.0.0.1:8002", "127.0.0.1:8003"),
            List.of(0),
            new Random(1));

    @TempDir
    private Path directory;

    @Test
    void twoKeysAreEnough() throws IOException {
        ValidatorConfig config = readConfig("");

        assertThat(config.validatorIndex()).isEqualTo(1);
        assertThat(config.network().peerListenAddress()).hasToString("127.0.0.1:7001");
        assertThat(config.network().clientListenAddress()).hasToString("127.0.0.1:8001");
        assertThat(config.network().metricsListenAddress()).hasToString("127.0.0.1:9464");
        assertThat(config.storage().dataDirectory()).isEqualTo(directory.resolve("one/data"));
        assertThat(config.storage().retentionBytes()).isEqualTo(StoreSettings.UNLIMITED_RETENTION);
    }

    @Test
    void overridesOnlyTheListedPeerAddresses() throws IOException {
        ValidatorConfig config = readConfig("round_interval_millis = 800\n[peer_addresses]\n2 = \"[::1]:9002\"\n");

        assertThat(config.network().peerAddresses()).containsExactly(Map.entry(2, NetworkAddress.parse("[::1]:9002")));
        assertThat(config.idleRoundIntervalMillis()).isEqualTo(800);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            round_interval = 50                               | unknown key: round_interval
            peer_addresses.4096 = "127.0.0.1:1"               | unknown key: peer_addresses.4096
            peer_thread_count = 0                             | peer_thread_count has value=0
            idle_round_interval_millis = 10                   | expected 50 to 5000
            archive_directory = "data/archive"                | expected a path outside data_directory
            archive_first_height = 5                          | has no effect without archive_directory
            data_directory = "."                              | expected a path outside data_directory
            validator_key_file = "absent.key"                 | absent.key: no such file
            validator_key_file = "../two/keys/validator.key"  | for validator_index=1
            beacon_share_file = "keys/checkpoint-share.key"   | checkpoint-share.key: the key has publicKey=
            checkpoint_share_file = "keys/beacon-share.key"   | beacon-share.key: the key has publicKey=
            tls_identity_file = "../two/keys/tls.pem"         | validatorIndex=2; expected 1
            """)
    void errorNamesTheCause(String extraToml, String expectedMessage) throws IOException {
        TestConfigFiles.writeValidator(directory.resolve("two"), CLUSTER, 2, "");

        assertThatThrownBy(() -> readConfig(extraToml))
                .isInstanceOf(ConfigException.class)
                .hasMessageContaining(expectedMessage);
    }

    @Test
    void namesAnotherClustersGenesisFile() throws IOException {
        Path file = TestConfigFiles.writeValidator(directory, CLUSTER, 1, "");
        GenesisFile.write(
                directory.resolve("genesis.json"),
                DealtCluster.dealLocalCluster(4, 1, new Random(2)).genesis());

        assertThatThrownBy(() -> ValidatorConfig.read(file)).hasMessageContaining("belongs to another cluster");
    }

    @ParameterizedTest
    @CsvSource({"validator.key", "beacon-share.key", "checkpoint-share.key", "tls.pem"})
    void refusesAKeyFileThatOthersCanRead(String fileName) throws IOException {
        Path file = TestConfigFiles.writeValidator(directory, CLUSTER, 1, "");
        Path keyFile = directory.resolve("keys").resolve(fileName);

        Files.setPosixFilePermissions(keyFile, PosixFilePermissions.fromString("r--r-----"));
        assertThat(ValidatorConfig.read(file).validatorIndex()).isOne();

        Files.setPosixFilePermissions(keyFile, PosixFilePermissions.fromString("rw-r--r--"));
        assertThatThrownBy(() -> ValidatorConfig.read(file))
                .hasMessageContainingAll(fileName, "permissions=rw-r--r--", "chmod 600");
    }

    @ParameterizedTest
    @MethodSource("listSecretNames")
    void refusesAnEpochSecretThatOthersCanRead(String name) throws IOException {
        Path file = TestConfigFiles.writeValidator(directory, CLUSTER, 1, "");
        DirectorySecretStore store = new DirectorySecretStore(directory.resolve("keys/epochs"));
        for (String storedName : List.of(name, "entered-epoch")) {
            store.writeSecret(storedName, Bytes.EMPTY);
        }
        Files.setPosixFilePermissions(
                directory.resolve("keys/epochs/entered-epoch"), PosixFilePermissions.fromString("rw-r--r--"));
        assertThat(ValidatorConfig.read(file).validatorIndex()).isOne();

        Files.setPosixFilePermissions(
                directory.resolve("keys/epochs").resolve(name), PosixFilePermissions.fromString("rw-r--r--"));

        assertThatThrownBy(() -> ValidatorConfig.read(file))
                .hasMessageContainingAll(name, "permissions=rw-r--r--", "chmod 600");
    }

    @Test
    void needsNoGenesisSharesOnceTheEpochFileProvesARefresh() throws IOException {
        Path file = TestConfigFiles.writeValidator(directory, SampleChange.CLUSTER, 1, "");
        Files.delete(directory.resolve("keys/beacon-share.key"));
        Files.delete(directory.resolve("keys/checkpoint-share.key"));
        writeEpochFile(Proposal.createActivation(SampleChange.EPOCH.committee(), 0, 2));
        assertThatThrownBy(() -> ValidatorConfig.read(file))
                .hasMessageContainingAll("beacon-share.key: no such file", "epochs.json");

        writeEpochFile(new ProposalBuilder(SampleChange.EPOCH.committee(), 0).build());

        assertThat(ValidatorConfig.read(file).credentials().genesisShares()).isNull();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void needsNoReplacedValidatorKey(boolean isProofImported) throws IOException, CertificateException {
        Path file = TestConfigFiles.writeValidator(directory, SampleChange.CLUSTER, 1, "");
        DirectorySecretStore store = new DirectorySecretStore(directory.resolve("keys/epochs"));
        Bytes publicKey =
                Bytes.wrap(new EpochSecrets(store, new NativeSignatureSchemes(), SampleChange.createKey(0), null)
                        .addValidatorKey(store.generateSeed())
                        .getPublicKey());
        Files.delete(directory.resolve("keys/validator.key"));
        Files.delete(directory.resolve("keys/tls.pem"));
        assertThatThrownBy(() -> ValidatorConfig.read(file)).hasMessageContaining("validator.key: no such file");

        Member member = SampleChange.EPOCH.committee().members().get(1);
        Proposal proposal = new ProposalBuilder(SampleChange.EPOCH.committee(), 0)
                .putMember(member.withKeys(publicKey, member.memberPublicKey()))
                .build();
        if (isProofImported) {
            writeEpochFile(proposal);
        } else {
            store.writeSecret("proof-1", createProof(proposal).encode());
        }

        X509Certificate certificate =
                ValidatorConfig.read(file).credentials().tlsIdentity().getCertificate();
        assertThat(ValidatorTrustManager.createForValidator(SampleChange.EPOCH.getClusterSigningContext(), 1, publicKey)
                        .checkCertificate(certificate))
                .isEqualTo(publicKey);
    }

    @Test
    void refusesAKeyDirectoryThatALinkPutsIntoTheDataDirectory() throws IOException {
        Path file = TestConfigFiles.writeValidator(directory, CLUSTER, 1, "");
        Files.createSymbolicLink(
                directory.resolve("keys/epochs"), Files.createDirectories(directory.resolve("data/epochs")));

        assertThatThrownBy(() -> ValidatorConfig.read(file))
                .hasMessageContainingAll("epoch_key_directory", "outside data_directory");
    }

    @Test
    void locksNoArchiveThatALinkPutsIntoTheDataDirectory() throws IOException {
        ValidatorConfig config = readConfig("archive_directory = \"archive\"\n");
        StoreSettings settings = config.storage().createSettings(config.genesis(), 1);
        Path link = directory.resolve("one/archive");
        Files.createSymbolicLink(link, Files.createDirectories(directory.resolve("one/data/archive")));

        assertThatThrownBy(() -> LogStore.initializeArchive(settings))
                .hasStackTraceContaining("inside data_directory=");
        assertThatThrownBy(settings.archiveDisk()::acquireLock).hasMessageContaining("inside data_directory=");

        Files.delete(link);
        Files.createSymbolicLink(link, Files.createDirectories(directory.resolve("volume")));
        LogStore.initializeArchive(settings);
        assertThat(directory.resolve("volume")).isDirectoryContaining("glob:**.archive");
    }

    static List<String> listSecretNames() {
        return List.of("epoch-1-attempt-1-shares", "epoch-1-attempt-1-seed", "validator-" + "ab".repeat(32));
    }

    private void writeEpochFile(Proposal proposal) {
        EpochProofFile.write(
                directory.resolve("epochs.json"),
                EpochChain.create(SampleChange.CLUSTER.genesis()).appendTrusted(createProof(proposal)));
    }

    private static EpochProof createProof(Proposal proposal) {
        return SampleChange.createProof(SampleChange.approveProposal(proposal, 5), 9);
    }

    private ValidatorConfig readConfig(String extraToml) throws IOException {
        return ValidatorConfig.read(TestConfigFiles.writeValidator(directory.resolve("one"), CLUSTER, 1, extraToml));
    }
}
