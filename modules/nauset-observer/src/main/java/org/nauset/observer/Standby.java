package org.nauset.observer;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.nauset.consensus.crypto.NativeSignatureSchemes;
import org.nauset.consensus.resharing.EpochSecrets;
import org.nauset.protocol.control.Epoch;
import org.nauset.protocol.epoch.EpochChain;
import org.nauset.protocol.file.ConfigException;
import org.nauset.protocol.file.NetworkAddress;
import org.nauset.validator.config.ValidatorConfig;
import org.nauset.validator.config.ValidatorCredentials;

/**
 * The validator that an observer becomes.
 *
 * @param newestEpoch the newest one that the observer has verified
 */
record Standby(ValidatorConfig validator, Epoch newestEpoch) {
    /** @throws ConfigException if the validator's files are missing or invalid, or do not fit the observer's store */
    static Standby load(ObserverConfig config) {
        Path file = config.validatorConfigFile();
        if (file == null) {
            throw new ConfigException(
                    config.file(), "validator_config_file is not set, so this observer is no standby");
        }
        EpochChain epochs = config.readEpochs();
        ValidatorConfig validator = ValidatorConfig.read(file, epochs.getProofs());
        if (!validator.genesis().equals(config.genesis())) {
            throw new ConfigException(file, "genesis_file differs from that of " + config.file());
        }
        if (validator.validatorIndex() != config.reader().memberIndex()) {
            throw new ConfigException(
                    file,
                    "validator_index=%s; expected the observer's member_index=%s"
                            .formatted(
                                    validator.validatorIndex(), config.reader().memberIndex()));
        }
        // Another directory could hold a stale signing record, and another retention would delete the history.
        if (!validator.storage().equals(config.storage())) {
            throw new ConfigException(
                    file,
                    "expected data_directory=%s and all other storage settings of %s"
                            .formatted(config.storage().dataDirectory(), config.file()));
        }
        checkLocalHost(file, "peer_listen_address", validator.network().peerListenAddress());
        checkLocalHost(file, "client_listen_address", validator.network().clientListenAddress());
        return new Standby(validator, epochs.getNewest());
    }

    /** A copied file defaults to the first site's addresses. The port is not tried, because the observer may be using it. */
    private static void checkLocalHost(Path file, String key, NetworkAddress address) {
        try {
            new ServerSocket(0, 1, InetAddress.getByName(address.host())).close();
        } catch (IOException exception) {
            throw new ConfigException(
                    file, "%s=%s; expected an address of this host".formatted(key, address), exception);
        }
    }

    /** Returns why the validator could not vote, or null. */
    @Nullable
    String findKeyObstacle() {
        int memberIndex = validator.validatorIndex();
        if (newestEpoch.committee().findRecipient(memberIndex) == null) {
            return "member_index=%s is removed or absent in epoch=%s".formatted(memberIndex, newestEpoch.getNumber());
        }
        ValidatorCredentials credentials = validator.credentials();
        EpochSecrets secrets = new EpochSecrets(
                credentials.secretStore(),
                new NativeSignatureSchemes(),
                credentials.validatorKey(),
                credentials.genesisShares());
        return secrets.findKeys(newestEpoch, memberIndex) != null
                ? null
                : "the validator key or the shares of epoch=%s are not here; copy the first site's epoch_key_directory to %s"
                        .formatted(newestEpoch.getNumber(), credentials.epochKeyDirectory());
    }
}
