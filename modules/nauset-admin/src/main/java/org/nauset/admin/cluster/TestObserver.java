package org.nauset.admin.cluster;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.security.SecureRandom;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.stream.Stream;
import org.nauset.admin.enrolment.ClientFiles;
import org.nauset.protocol.api.CallerRole;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.file.ConfigException;
import org.nauset.protocol.file.ConfigFile;
import org.nauset.protocol.file.NetworkAddress;
import org.nauset.protocol.file.SecretKeyFile;
import org.nauset.protocol.file.TextFiles;
import org.nauset.protocol.genesis.ClientIdentity;
import org.nauset.protocol.genesis.ClientRole;
import org.nauset.protocol.genesis.DealtCluster;
import org.nauset.protocol.key.KeySource;

/** An observer of a test cluster. It is its member's standby, and has one reader of that member. */
record TestObserver(int memberIndex, ValidatorAddresses addresses, Bytes observerSeed, Bytes readerSeed) {
    static TestObserver generate(int memberIndex, ValidatorAddresses addresses, SecureRandom random) {
        return new TestObserver(
                memberIndex, addresses, DealtCluster.generateSeed(random), DealtCluster.generateSeed(random));
    }

    /** For the genesis. */
    Stream<ClientIdentity> streamClients() {
        return Stream.of(observerSeed, readerSeed)
                .map(seed -> new ClientIdentity(ClientRole.READER, memberIndex, DealtCluster.derivePublicKey(seed)));
    }

    /** The member's validator files must exist, because the standby gets a copy of its keys. */
    void writeFiles(ClusterLayout layout, int observerIndex) {
        Path directory = layout.getObserverDirectory(observerIndex);
        copyKeys(layout.getValidatorKeyDirectory(memberIndex), directory.resolve("keys"));
        Map<String, Object> standby = new LinkedHashMap<>();
        standby.put("genesis_file", directory.relativize(layout.getGenesisFile()));
        standby.put("validator_index", memberIndex);
        standby.put("peer_listen_address", getListenAddress(addresses.peerAddress()));
        standby.put("client_listen_address", getListenAddress(addresses.clientAddress()));
        standby.put("metrics_listen_address", addresses.metricsAddress());
        ConfigFile.write(directory.resolve("validator.toml"), standby);

        Map<String, Object> observer = new LinkedHashMap<>();
        observer.put("client_listen_address", getListenAddress(addresses.clientAddress()));
        observer.put("metrics_listen_address", addresses.metricsAddress());
        observer.put("validator_config_file", "validator.toml");
        writeReader(layout, directory, "observer", observerSeed, observer);

        Map<String, Object> reader = new LinkedHashMap<>();
        reader.put("observer_address", addresses.clientAddress());
        reader.put(
                "observer_public_key",
                DealtCluster.derivePublicKey(observerSeed).toHex());
        writeReader(layout, directory, "reader", readerSeed, reader);
    }

    private void writeReader(
            ClusterLayout layout, Path directory, String name, Bytes seed, Map<String, Object> extraSettings) {
        Path configFile = directory.resolve(name + ".toml");
        Path keyFile = directory.resolve(name + ".key");
        SecretKeyFile.write(keyFile, seed.toByteArray());
        TextFiles.writeText(
                configFile,
                ClientFiles.formatConfig(
                                configFile,
                                layout.getGenesisFile(),
                                memberIndex,
                                new KeySource.FileKey(keyFile),
                                CallerRole.READER)
                        + ConfigFile.formatSettings(extraSettings));
    }

    /** A machine often resolves its own name to a loopback address, or sits behind address translation. */
    private static NetworkAddress getListenAddress(NetworkAddress address) {
        return address.host().equals(ValidatorAddresses.LOOPBACK_HOST)
                ? address
                : new NetworkAddress("0.0.0.0", address.port());
    }

    private static void copyKeys(Path sourceDirectory, Path targetDirectory) {
        TextFiles.createDirectories(targetDirectory);
        try (DirectoryStream<Path> files = Files.newDirectoryStream(sourceDirectory)) {
            for (Path file : files) {
                Files.copy(file, targetDirectory.resolve(file.getFileName()), StandardCopyOption.COPY_ATTRIBUTES);
            }
        } catch (IOException exception) {
            throw new ConfigException(targetDirectory, exception);
        }
    }
}
