package org.nauset.lab.cluster;

import com.google.common.hash.Hashing;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.nauset.admin.cluster.ValidatorAddresses;
import org.nauset.protocol.crypto.Ed25519Keys;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.file.ConfigException;
import org.nauset.protocol.file.GenesisFile;
import org.nauset.protocol.file.JsonDocuments;
import org.nauset.protocol.file.NetworkAddress;
import org.nauset.protocol.file.TextFiles;
import org.nauset.protocol.genesis.ClientIdentity;
import org.nauset.protocol.genesis.ClientRole;
import org.nauset.protocol.genesis.DealtCluster;
import org.nauset.protocol.genesis.Genesis;
import org.nauset.simulator.scenario.Scenario;
import org.nauset.simulator.scenario.ScenarioFile;

/**
 * A directory of three files that holds a test cluster: its genesis, all of its secret keys and a default scenario.
 * It serves every scenario with the same validator count and at most as many gateways and added validators.
 */
public final class PreparedCluster {
    /** 400,000 gateways at 67 bytes each. */
    private static final int MAX_SECRETS_SIZE_BYTES = 32 << 20;

    private PreparedCluster() {}

    /** @param addedPeerAddresses of the validators that are not in the genesis file */
    record Secrets(
            List<DealtCluster.MemberSecrets> memberSecrets, List<Bytes> clientSeeds, List<String> addedPeerAddresses) {}

    public static Path getScenarioFile(Path directory) {
        return directory.resolve("scenario.json");
    }

    /** Deals new keys and replaces an earlier cluster in {@code directory}. */
    public static void write(Path directory, Scenario scenario, List<ValidatorAddresses> allAddresses)
            throws IOException {
        List<ValidatorAddresses> addresses = allAddresses.subList(0, scenario.validatorCount());
        List<String> addedAddresses = allAddresses.stream()
                .skip(addresses.size())
                .map(address -> address.peerAddress().toString())
                .toList();
        DealtCluster cluster = DealtCluster.dealCluster(
                System.currentTimeMillis(),
                scenario.parameters(),
                addresses.stream()
                        .map(address -> address.peerAddress().toString())
                        .toList(),
                addresses.stream()
                        .map(address -> address.clientAddress().toString())
                        .toList(),
                scenario.computeGatewayMembers(),
                new SecureRandom());
        Files.createDirectories(directory);
        GenesisFile.write(
                getGenesisFile(directory), adaptCluster(cluster, scenario).genesis());
        Files.deleteIfExists(getSecretsFile(directory));
        TextFiles.writeSecretText(
                getSecretsFile(directory),
                JsonDocuments.formatDocument(
                        new Secrets(cluster.memberSecrets(), cluster.clientSeeds(), addedAddresses), false));
        ScenarioFile.write(getScenarioFile(directory), scenario);
    }

    /** Returns the cluster with the version, parameters, gateway count and gateway assignment of {@code scenario}. */
    public static DealtCluster read(Path directory, Scenario scenario) {
        Genesis genesis = GenesisFile.read(getGenesisFile(directory));
        Secrets secrets = readSecrets(getSecretsFile(directory));
        int preparedGatewayCount = secrets.clientSeeds().size() - 1;
        if (scenario.validatorCount() != genesis.members().size() || scenario.gatewayCount() > preparedGatewayCount) {
            throw new ConfigException(
                    directory,
                    "the scenario has validator_count=%s and gateway_count=%s; expected %s and at most %s"
                            .formatted(
                                    scenario.validatorCount(),
                                    scenario.gatewayCount(),
                                    genesis.members().size(),
                                    preparedGatewayCount));
        }
        int addedCount = scenario.countAllValidators() - scenario.validatorCount();
        if (addedCount > secrets.addedPeerAddresses().size()) {
            throw new ConfigException(
                    directory,
                    "the scenario has added_count=%s in all; expected at most %s"
                            .formatted(addedCount, secrets.addedPeerAddresses().size()));
        }
        return adaptCluster(new DealtCluster(genesis, secrets.memberSecrets(), secrets.clientSeeds()), scenario);
    }

    /** The scenario's readers need no prepared keys, so one prepared cluster serves any number of them. */
    public static byte[] deriveReaderSeed(Bytes dealtReaderSeed, int readerIndex) {
        return Hashing.sha256()
                .newHasher()
                .putBytes(dealtReaderSeed.toByteArray())
                .putInt(readerIndex)
                .hash()
                .asBytes();
    }

    public static byte[] deriveInboxReaderSeed(Bytes dealtReaderSeed, int memberIndex) {
        return deriveReaderSeed(dealtReaderSeed, -1 - memberIndex);
    }

    /** The initial clients are the scenario's gateways, the dealt reader and the scenario's readers. */
    private static DealtCluster adaptCluster(DealtCluster cluster, Scenario scenario) {
        Genesis genesis = cluster.genesis();
        List<ClientIdentity> clients = new ArrayList<>();
        for (int memberIndex : scenario.computeGatewayMembers()) {
            Bytes publicKey = genesis.initialClients().get(clients.size()).publicKey();
            clients.add(new ClientIdentity(ClientRole.GATEWAY, memberIndex, publicKey));
        }
        clients.add(new ClientIdentity(
                ClientRole.READER,
                scenario.planMembership().listPermanentMembers().getFirst(),
                genesis.initialClients().get(cluster.getGatewayCount()).publicKey()));
        List<Integer> readerMembers = scenario.computeReaderMembers();
        for (int index = 0; index < readerMembers.size(); index++) {
            byte[] publicKey = Ed25519Keys.derivePublicKey(deriveReaderSeed(cluster.getReaderSeed(), index));
            clients.add(new ClientIdentity(ClientRole.READER, readerMembers.get(index), Bytes.wrap(publicKey)));
        }
        for (int memberIndex = 0;
                scenario.load().sealsInstructions() && memberIndex < scenario.validatorCount();
                memberIndex++) {
            byte[] publicKey = Ed25519Keys.derivePublicKey(deriveInboxReaderSeed(cluster.getReaderSeed(), memberIndex));
            clients.add(new ClientIdentity(ClientRole.READER, memberIndex, Bytes.wrap(publicKey)));
        }
        List<Bytes> clientSeeds = new ArrayList<>(cluster.clientSeeds().subList(0, scenario.gatewayCount()));
        clientSeeds.add(cluster.getReaderSeed());
        return new DealtCluster(
                new Genesis(
                        scenario.protocolVersion(),
                        genesis.timestampMillis(),
                        genesis.hasDealerKeys(),
                        scenario.parameters(),
                        genesis.members(),
                        genesis.beaconPublicKey(),
                        genesis.checkpointPublicKey(),
                        clients),
                cluster.memberSecrets(),
                clientSeeds);
    }

    /** By validator index, added validators included. A validator has three consecutive ports. */
    public static List<ValidatorAddresses> readAddresses(Path directory, Genesis genesis, Scenario scenario) {
        Stream<ValidatorAddresses> initial = genesis.members().stream()
                .map(member -> createAddresses(
                        NetworkAddress.parse(member.peerAddress()), NetworkAddress.parse(member.clientAddress())));
        List<String> addedAddresses = scenario.countAllValidators() > genesis.getValidatorCount()
                ? readSecrets(getSecretsFile(directory)).addedPeerAddresses()
                : List.of();
        return Stream.concat(
                        initial,
                        addedAddresses.stream()
                                .map(NetworkAddress::parse)
                                .map(address -> createAddresses(
                                        address, new NetworkAddress(address.host(), address.port() + 1))))
                .limit(scenario.countAllValidators())
                .toList();
    }

    private static ValidatorAddresses createAddresses(NetworkAddress peerAddress, NetworkAddress clientAddress) {
        return new ValidatorAddresses(
                peerAddress,
                clientAddress,
                new NetworkAddress(ValidatorAddresses.LOOPBACK_HOST, clientAddress.port() + 1));
    }

    private static Secrets readSecrets(Path file) {
        try {
            return JsonDocuments.parseDocument(TextFiles.readText(file, MAX_SECRETS_SIZE_BYTES), Secrets.class);
        } catch (IllegalArgumentException e) {
            throw new ConfigException(file, "not the secrets file of a prepared cluster", e);
        }
    }

    static Path getGenesisFile(Path directory) {
        return directory.resolve("genesis.json");
    }

    private static Path getSecretsFile(Path directory) {
        return directory.resolve("secrets.json");
    }
}
