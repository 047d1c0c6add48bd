package org.nauset.cli.enrolment;

import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.List;
import org.nauset.admin.KeyFiles;
import org.nauset.admin.UsageException;
import org.nauset.admin.enrolment.ClientFiles;
import org.nauset.cli.EpochsOption;
import org.nauset.cli.StandardOutput;
import org.nauset.protocol.api.CallerRole;
import org.nauset.protocol.crypto.Ed25519Keys;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.epoch.EpochChain;
import org.nauset.protocol.file.ConfigException;
import org.nauset.protocol.file.GenesisFile;
import org.nauset.protocol.genesis.ClientIdentity;
import org.nauset.protocol.genesis.ClientRole;
import org.nauset.protocol.genesis.Genesis;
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
        byte[] seed = KeyFiles.generateSeedFile(keyFile, new SecureRandom());
        if (!Files.exists(genesisFile)) {
            GenesisFile.write(genesisFile, genesis);
        }
        ClientFiles.writeEpochs(genesisFile, epochs);
        ClientIdentity identity = new ClientIdentity(role, memberIndex, Bytes.wrap(Ed25519Keys.derivePublicKey(seed)));
        Digest clusterId = genesis.computeSigningContext().clusterId();
        ClientFiles.writeConfig(configFile, genesisFile, memberIndex, keyFile, CallerRole.valueOf(role.name()));
        ClientFiles.writeIdentity(identityFile, clusterId, identity);
        StandardOutput.printLine(
                new ClientLine(identity.computeId().toBytes(), role, memberIndex, clusterId.toBytes()));
        System.err.printf(
                "Wrote %s. Next, give the public file %s to %s, who runs: nauset member enrol --config member.toml identity.json%n",
                configFile, identityFile, memberName);
    }
}
