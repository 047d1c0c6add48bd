package org.nauset.cli.enrolment;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.nauset.admin.KeyFiles;
import org.nauset.admin.UsageException;
import org.nauset.admin.enrolment.ClientFiles;
import org.nauset.cli.EpochsOption;
import org.nauset.cli.KeyOptions;
import org.nauset.cli.StandardOutput;
import org.nauset.protocol.api.CallerRole;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.epoch.EpochChain;
import org.nauset.protocol.file.ConfigException;
import org.nauset.protocol.file.GenesisFile;
import org.nauset.protocol.genesis.ClientIdentity;
import org.nauset.protocol.genesis.ClientRole;
import org.nauset.protocol.genesis.Genesis;
import org.nauset.protocol.key.KeySource;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code nauset client}. */
@Command(name = "client", description = "Prepares a gateway or reader on its own host.")
public final class ClientCommand {
    record ClientLine(Bytes clientId, ClientRole role, int memberIndex, Bytes clusterId) {}

    @Command(name = "init", description = "Generates a key, a configuration and the public identity file to enrol.")
    void initializeClient(
            @Option(names = "--dir", required = true, paramLabel = "D", description = "The client's new directory.")
                    Path directory,
            @Option(names = "--role", required = true, paramLabel = "ROLE", description = "gateway or reader.")
                    String roleName,
            @Option(
                            names = "--genesis",
                            required = true,
                            paramLabel = "FILE",
                            description = "The cluster's genesis file, which is copied to D.")
                    Path sourceGenesisFile,
            @Option(
                            names = "--member",
                            required = true,
                            paramLabel = "NAME",
                            description = "The name of the client's member. One that joined later needs --epochs.")
                    String memberName,
            @Option(
                            names = "--key-uri",
                            paramLabel = "URI",
                            description = "Uses this key in an HSM, and generates it unless it exists.")
                    @Nullable
                    String keyUri,
            @Mixin EpochsOption epochsOption) {
        ClientRole role = switch (roleName) {
            case "gateway" -> ClientRole.GATEWAY;
            case "reader" -> ClientRole.READER;
            default -> throw new UsageException("role=" + roleName + "; expected gateway or reader");
        };
        Genesis genesis = GenesisFile.read(sourceGenesisFile);
        EpochChain epochs = epochsOption.readEpochs(genesis);
        int memberIndex =
                EpochsOption.findMemberIndex(epochs.getNewest().committee().members(), memberName);
        Path keyFile = directory.resolve(roleName + ".key");
        Path configFile = directory.resolve(roleName + ".toml");
        Path identityFile = directory.resolve("identity.json");
        Path genesisFile = directory.resolve("genesis.json");
        for (Path file : List.of(keyFile, configFile, identityFile)) {
            if (Files.exists(file)) {
                throw new ConfigException(file, "already exists; a new client needs a new directory");
            }
        }
        if (Files.exists(genesisFile) && !GenesisFile.read(genesisFile).equals(genesis)) {
            throw new ConfigException(genesisFile, "differs from " + sourceGenesisFile);
        }
        KeySource key = KeySource.select(KeyOptions.parseOptionalUri("--key-uri", keyUri), keyFile);
        boolean isNewKey = !KeyFiles.hasKey(key);
        Bytes publicKey = Bytes.wrap(KeyFiles.generateKey(key).getPublicKey());
        KeyFiles.createParentDirectory(configFile);
        if (!Files.exists(genesisFile)) {
            GenesisFile.write(genesisFile, genesis);
        }
        ClientFiles.writeEpochs(genesisFile, epochs);
        ClientIdentity identity = new ClientIdentity(role, memberIndex, publicKey);
        Digest clusterId = genesis.computeSigningContext().clusterId();
        ClientFiles.writeConfig(configFile, genesisFile, memberIndex, key, CallerRole.valueOf(role.name()));
        // An existing key may have a request secret already, and another one could pay twice.
        if (role == ClientRole.GATEWAY && keyUri != null && isNewKey) {
            ClientFiles.addRequestSecret(configFile);
        }
        ClientFiles.writeIdentity(identityFile, clusterId, identity);
        StandardOutput.printLine(
                new ClientLine(identity.computeId().toBytes(), role, memberIndex, clusterId.toBytes()));
        System.err.printf(
                "Wrote %s. Next, give the public file %s to %s, who runs: nauset member enrol --config member.toml identity.json%n",
                configFile, identityFile, memberName);
    }
}
