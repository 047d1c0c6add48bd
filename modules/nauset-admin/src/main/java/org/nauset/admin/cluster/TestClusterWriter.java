package org.nauset.admin.cluster;

import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.nauset.admin.enrolment.ClientFiles;
import org.nauset.admin.validator.OfflineStore;
import org.nauset.protocol.api.CallerRole;
import org.nauset.protocol.crypto.Ed25519Keys;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.file.ConfigException;
import org.nauset.protocol.file.ConfigFile;
import org.nauset.protocol.file.GenesisFile;
import org.nauset.protocol.file.NetworkAddress;
import org.nauset.protocol.file.SecretKeyFile;
import org.nauset.protocol.file.TextFiles;
import org.nauset.protocol.genesis.ClientIdentity;
import org.nauset.protocol.genesis.DealtCluster;
import org.nauset.protocol.genesis.Genesis;
import org.nauset.protocol.key.KeySource;
import org.nauset.protocol.tls.TlsIdentity;

/** Writes every file of a test cluster, in the {@link ClusterLayout}. One dealer generates all keys. */
public final class TestClusterWriter {
    private final TestClusterOptions options;
    private final ClusterLayout layout;
    private final DealtCluster cluster;

    private final List<TestObserver> observers;

    private TestClusterWriter(TestClusterOptions options, List<ValidatorAddresses> observerAddresses) {
        SecureRandom random = new SecureRandom();
        observers = IntStream.range(0, observerAddresses.size())
                .mapToObj(index ->
                        TestObserver.generate(index % options.addresses().size(), observerAddresses.get(index), random))
                .toList();
        this.options = options;
        this.layout = new ClusterLayout(options.directory());
        this.cluster = DealtCluster.dealCluster(
                        System.currentTimeMillis(),
                        options.parameters(),
                        options.addresses().stream()
                                .map(addresses -> addresses.peerAddress().toString())
                                .toList(),
                        options.addresses().stream()
                                .map(addresses -> addresses.clientAddress().toString())
                                .toList(),
                        options.gatewayMembers(),
                        random)
                .withFurtherClients(observers.stream().flatMap(TestObserver::streamClients));
    }

    /**
     * Returns the genesis and the secret keys that it wrote.
     *
     * @throws ConfigException if the directory already holds cluster files, or a file cannot be written
     */
    public static DealtCluster writeCluster(TestClusterOptions options) {
        return writeCluster(options, List.of());
    }

    /** Also writes one observer for each element of observerAddresses. Observer i belongs to member i mod n. */
    public static DealtCluster writeCluster(TestClusterOptions options, List<ValidatorAddresses> observerAddresses) {
        ClusterLayout layout = new ClusterLayout(options.directory());
        Stream.of(layout.getGenesisFile(), layout.getValidatorDirectory(0), layout.getReaderConfigFile())
                .filter(Files::exists)
                .findFirst()
                .ifPresent(path -> {
                    throw new ConfigException(path, "already exists; a new cluster needs a new directory");
                });
        return new TestClusterWriter(options, observerAddresses).writeFiles();
    }

    private DealtCluster writeFiles() {
        TextFiles.createDirectories(layout.directory());
        GenesisFile.write(layout.getGenesisFile(), cluster.genesis());
        TextFiles.createDirectories(layout.getGatewayDirectory());
        IntStream.range(0, options.addresses().size()).parallel().forEach(this::writeValidator);
        IntStream.range(0, cluster.getGatewayCount())
                .parallel()
                .forEach(gatewayIndex -> writeClient(
                        layout.getGatewayConfigFile(gatewayIndex),
                        layout.getGatewayKeyFile(gatewayIndex),
                        gatewayIndex));
        writeClient(layout.getReaderConfigFile(), layout.getReaderKeyFile(), cluster.getGatewayCount());
        IntStream.range(0, observers.size())
                .forEach(index -> observers.get(index).writeFiles(layout, index));
        return cluster;
    }

    private void writeValidator(int validatorIndex) {
        DealtCluster.MemberSecrets secrets = cluster.memberSecrets().get(validatorIndex);
        Path memberKeyFile = layout.getMemberKeyFile(validatorIndex);
        TextFiles.createDirectories(Objects.requireNonNull(memberKeyFile.getParent()));
        writeKey(memberKeyFile, secrets.memberSeed());
        ClientFiles.writeConfig(
                memberKeyFile.resolveSibling("member.toml"),
                layout.getGenesisFile(),
                validatorIndex,
                new KeySource.FileKey(memberKeyFile),
                CallerRole.MEMBER);
        writeValidatorFiles(
                layout,
                cluster,
                validatorIndex,
                options.addresses().get(validatorIndex).metricsAddress(),
                options.validatorSettings().apply(validatorIndex));
        initializeStore(layout, cluster.genesis(), validatorIndex);
    }

    /** Creates the data directory with its first record, so that a new validator is not taken for a wiped one. */
    public static void initializeStore(ClusterLayout layout, Genesis genesis, int validatorIndex) {
        OfflineStore.initializeStore(layout.getDataDirectory(validatorIndex), genesis, validatorIndex);
    }

    /** Writes one validator's keys and validator.toml, but neither the genesis file nor the data directory. */
    public static void writeValidatorFiles(
            ClusterLayout layout,
            DealtCluster cluster,
            int validatorIndex,
            NetworkAddress metricsAddress,
            Map<String, ?> extraSettings) {
        DealtCluster.MemberSecrets secrets = cluster.memberSecrets().get(validatorIndex);
        writeFilesWithoutShares(
                layout, cluster.genesis(), validatorIndex, secrets.validatorSeed(), metricsAddress, extraSettings);
        Path keyDirectory = layout.getValidatorKeyDirectory(validatorIndex);
        writeKey(keyDirectory.resolve("beacon-share.key"), secrets.beaconShare());
        writeKey(keyDirectory.resolve("checkpoint-share.key"), secrets.checkpointShare());
    }

    /** Writes what a validator needs that joins in a later epoch: its key, its TLS identity and validator.toml. */
    public static void writeFilesWithoutShares(
            ClusterLayout layout,
            Genesis genesis,
            int validatorIndex,
            Bytes validatorSeed,
            NetworkAddress metricsAddress,
            Map<String, ?> extraSettings) {
        // The key files and the data directory have the default names of validator.toml.
        Path keyDirectory = layout.getValidatorKeyDirectory(validatorIndex);
        TextFiles.createDirectories(keyDirectory);
        writeKey(keyDirectory.resolve("validator.key"), validatorSeed);
        TlsIdentity.generate(
                        genesis.computeSigningContext(),
                        validatorIndex,
                        Ed25519Keys.createSigningKey(validatorSeed.toByteArray()))
                .write(keyDirectory.resolve("tls.pem"));

        Path configFile = layout.getValidatorConfigFile(validatorIndex);
        Map<String, Object> settings = new LinkedHashMap<>();
        settings.put("genesis_file", getRelativePath(configFile, layout.getGenesisFile()));
        settings.put("validator_index", validatorIndex);
        settings.put("metrics_listen_address", metricsAddress);
        settings.putAll(extraSettings);
        ConfigFile.write(configFile, settings);
    }

    private void writeClient(Path configFile, Path keyFile, int clientIndex) {
        SecretKeyFile.writeWithoutSync(
                keyFile, cluster.clientSeeds().get(clientIndex).toByteArray());
        ClientIdentity client = cluster.genesis().initialClients().get(clientIndex);
        TextFiles.writeTextWithoutSync(
                configFile,
                ClientFiles.formatConfig(
                        configFile,
                        layout.getGenesisFile(),
                        client.memberIndex(),
                        new KeySource.FileKey(keyFile),
                        CallerRole.valueOf(client.role().name())));
    }

    /** Relative paths let the directory be moved, or copied to other hosts. */
    private static Path getRelativePath(Path configFile, Path targetFile) {
        return Objects.requireNonNull(configFile.getParent()).relativize(targetFile);
    }

    private static void writeKey(Path file, Bytes secretKey) {
        SecretKeyFile.write(file, secretKey.toByteArray());
    }
}
