package org.nauset.client;

import com.google.common.io.MoreFiles;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.nauset.protocol.api.CallerRole;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.file.ConfigException;
import org.nauset.protocol.file.ConfigFile;
import org.nauset.protocol.file.NetworkAddress;
import org.nauset.protocol.file.SecretKeyFile;
import org.nauset.protocol.file.Setting;
import org.nauset.protocol.genesis.ClientIdentity;
import org.nauset.protocol.genesis.ClientRole;
import org.nauset.protocol.genesis.Genesis;
import org.nauset.protocol.genesis.Member;
import org.nauset.protocol.genesis.ProtocolParameters;
import org.nauset.protocol.key.KeySource;

/**
 * The TOML file of a gateway, reader or member.
 *
 * @param key from key_file or key_uri
 * @param role what the key is enrolled as, if the file states it
 * @param validatorAddresses overrides of the genesis client addresses, by validator index
 * @param preferredValidators the validators to use first, in this order; if empty, the member's own
 * @param epochFile keeps the verified epoch proofs
 * @param requestSecretFile a key file with a durable gateway's request secret; see {@link Credentials#deriveRequestSecret}
 * @param proxyAddress the HTTP CONNECT proxy of every connection to a validator; if null, the JVM's proxy settings apply
 * @param observer the only server that a reader uses, or null for the validators
 * @param sharesKeyBlocks see {@link org.nauset.protocol.sealing.PayloadSealer}
 */
@Setting(key = "genesis_file", defaultValue = "required", description = "The cluster's definition.")
@Setting(key = "member_index", defaultValue = "required", description = "The member that owns the key.")
@Setting(
        key = "key_file",
        defaultValue = "required without key_uri",
        description = "The gateway, reader or member key.")
@Setting(key = "key_uri", description = "That key in an HSM.")
@Setting(
        key = "role",
        description =
                "`gateway`, `reader` or `member`. Commands need it for a key that the genesis file does not" + " list.")
@Setting(
        key = "epoch_file",
        defaultValue = "genesis.epochs.json, beside genesis.json",
        description = "A writable file for the verified epochs, so that the client never returns to an earlier"
                + " committee.")
@Setting(
        key = "preferred_validators",
        defaultValue = "the member's own",
        description = "The indexes of the validators to use first, in order.")
@Setting(
        key = "validator_addresses.<index>",
        defaultValue = "from the newest epoch",
        description = "The `host:port` of that validator's client API. This setting and the previous one may list"
                + " the next unassigned indexes in advance, without a gap.")
@Setting(
        key = "proxy_address",
        defaultValue = "the JVM's proxy settings",
        description = "The `host:port` of the HTTP CONNECT proxy for every connection.")
@Setting(
        key = "request_secret_file",
        defaultValue = "derived from key_file",
        description = "A durable gateway's request secret, which a key in an HSM needs.")
@Setting(
        key = "max_envelope_instructions",
        defaultValue = "1, or 256 for submit and gateway serve",
        description = "How many instructions that are sent together share one signature, up to 256. None waits for"
                + " another. For a key in an HSM, 1 means 256.")
@Setting(
        key = "max_in_flight_instructions",
        defaultValue = "65,536",
        description = "The most instructions without an outcome.")
@Setting(
        key = "shares_key_blocks",
        defaultValue = "false",
        description = "Makes sealing and opening about 300 times cheaper, but one disclosure then opens up to an hour"
                + " of the gateway's payments to those recipients.")
@Setting(
        key = "observer_address",
        description = "The `host:port` of an observer, which a reader then uses instead of the validators.")
@Setting(
        key = "observer_public_key",
        description = "The `public_key` in that observer's identity.json, which endorses its TLS certificate.")
public record ClientConfig(
        Path genesisFile,
        int memberIndex,
        KeySource key,
        @Nullable CallerRole role,
        Map<Integer, NetworkAddress> validatorAddresses,
        List<Integer> preferredValidators,
        int maxEnvelopeInstructions,
        int maxInFlightInstructions,
        Path epochFile,
        @Nullable Path requestSecretFile,
        @Nullable NetworkAddress proxyAddress,
        @Nullable ObserverEndpoint observer,
        boolean sharesKeyBlocks) {

    /** The default sequence window. */
    public static final int MAX_IN_FLIGHT_INSTRUCTIONS = 65_536;

    public ClientConfig {
        validatorAddresses = Map.copyOf(validatorAddresses);
        preferredValidators = List.copyOf(preferredValidators);
    }

    /** With a new key block for each sealed payment. */
    public ClientConfig(
            Path genesisFile,
            int memberIndex,
            KeySource key,
            @Nullable CallerRole role,
            Map<Integer, NetworkAddress> validatorAddresses,
            List<Integer> preferredValidators,
            int maxEnvelopeInstructions,
            int maxInFlightInstructions,
            Path epochFile,
            @Nullable Path requestSecretFile,
            @Nullable NetworkAddress proxyAddress,
            @Nullable ObserverEndpoint observer) {
        this(
                genesisFile,
                memberIndex,
                key,
                role,
                validatorAddresses,
                preferredValidators,
                maxEnvelopeInstructions,
                maxInFlightInstructions,
                epochFile,
                requestSecretFile,
                proxyAddress,
                observer,
                false);
    }

    /** @throws ConfigException if a key is missing, unknown or out of range */
    public static ClientConfig read(Path path) {
        return readCompletely(path, false);
    }

    /** Like {@link #read(Path)}, but max_envelope_instructions is at its maximum by default. For a sender of many instructions. */
    public static ClientConfig readForBatching(Path path) {
        return readCompletely(path, true);
    }

    private static ClientConfig readCompletely(Path path, boolean prefersBatches) {
        ConfigFile file = ConfigFile.read(path);
        ClientConfig config = read(file, prefersBatches);
        file.rejectUnknownKeys();
        return config;
    }

    /** For a file that has further keys. */
    public static ClientConfig read(ConfigFile file) {
        return read(file, false);
    }

    private static ClientConfig read(ConfigFile file, boolean prefersBatches) {
        int defaultEnvelopeInstructions = prefersBatches ? ProtocolParameters.MAX_ENVELOPE_INSTRUCTIONS : 1;
        Path genesisFile = file.getPath("genesis_file");
        return new ClientConfig(
                genesisFile,
                file.getInt("member_index", 0, Member.MAX_MEMBER_COUNT - 1),
                KeySource.read(file),
                readRole(file),
                file.getAddressTable("validator_addresses", Member.MAX_MEMBER_COUNT),
                file.getIntList("preferred_validators", 0, Member.MAX_MEMBER_COUNT - 1),
                file.getInt(
                        "max_envelope_instructions",
                        defaultEnvelopeInstructions,
                        1,
                        ProtocolParameters.MAX_ENVELOPE_INSTRUCTIONS),
                file.getInt("max_in_flight_instructions", MAX_IN_FLIGHT_INSTRUCTIONS, 1, MAX_IN_FLIGHT_INSTRUCTIONS),
                file.hasKey("epoch_file")
                        ? file.getPath("epoch_file")
                        : genesisFile.resolveSibling(MoreFiles.getNameWithoutExtension(genesisFile) + ".epochs.json"),
                file.hasKey("request_secret_file") ? file.getPath("request_secret_file") : null,
                file.hasKey("proxy_address") ? file.getAddress("proxy_address") : null,
                ObserverEndpoint.read(file, readRole(file)),
                file.getBoolean("shares_key_blocks", false));
    }

    private static @Nullable CallerRole readRole(ConfigFile file) {
        if (!file.hasKey("role")) {
            return null;
        }
        return switch (file.getString("role")) {
            case "gateway" -> CallerRole.GATEWAY;
            case "reader" -> CallerRole.READER;
            case "member" -> CallerRole.MEMBER;
            default -> throw file.createError("role", "expected gateway, reader or member");
        };
    }

    /** @throws ConfigException if the file states another role */
    public Credentials readCredentials(CallerRole expectedRole) {
        if (role != null && role != expectedRole) {
            throw new ConfigException(key + ": the key has role=" + role + "; expected " + expectedRole);
        }
        return loadCredentials(expectedRole);
    }

    /**
     * Finds the key's role: member if the genesis lists it as the member key, and otherwise the role of its initial
     * client, or for a key that was enrolled later the stated role, or else defaultRole.
     */
    public Credentials readCredentials(Genesis genesis, CallerRole defaultRole) {
        Credentials credentials = loadCredentials(defaultRole);
        Bytes publicKey = Bytes.wrap(credentials.getKey().getPublicKey());
        CallerRole keyRole = role == null ? defaultRole : role;
        if (memberIndex < genesis.getValidatorCount()
                && genesis.members().get(memberIndex).memberPublicKey().equals(publicKey)) {
            keyRole = CallerRole.MEMBER;
        } else if (genesis.initialClients().contains(new ClientIdentity(ClientRole.GATEWAY, memberIndex, publicKey))) {
            keyRole = CallerRole.GATEWAY;
        } else if (genesis.initialClients().contains(new ClientIdentity(ClientRole.READER, memberIndex, publicKey))) {
            keyRole = CallerRole.READER;
        }
        return credentials.withRole(keyRole);
    }

    private Credentials loadCredentials(CallerRole keyRole) {
        Credentials credentials = key instanceof KeySource.FileKey fileKey
                ? Credentials.create(keyRole, memberIndex, SecretKeyFile.read(fileKey.file()))
                : Credentials.create(keyRole, memberIndex, key.openKey());
        return requestSecretFile == null
                ? credentials
                : credentials.withRequestSecret(SecretKeyFile.read(requestSecretFile));
    }
}
