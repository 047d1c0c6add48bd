package org.nauset.admin.enrolment;

import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import org.nauset.admin.KeyFiles;
import org.nauset.protocol.api.CallerRole;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.epoch.EpochChain;
import org.nauset.protocol.file.ConfigException;
import org.nauset.protocol.file.ConfigFile;
import org.nauset.protocol.file.EpochProofFile;
import org.nauset.protocol.file.JsonDocuments;
import org.nauset.protocol.file.TextFiles;
import org.nauset.protocol.genesis.ClientIdentity;
import org.nauset.protocol.key.KeySource;
import org.nauset.protocol.key.KeyUri;

/** The files of a gateway, reader or member. */
public final class ClientFiles {
    private static final int MAX_IDENTITY_SIZE_BYTES = 4096;
    private static final int MAX_CONFIG_SIZE_BYTES = 64 << 10;

    /** The public file that a client's host hands to its member. */
    record IdentityDocument(Bytes clusterId, ClientIdentity client) {}

    private ClientFiles() {}

    public static void writeConfig(Path configFile, Path genesisFile, int memberIndex, KeySource key, CallerRole role) {
        TextFiles.writeText(configFile, formatConfig(configFile, genesisFile, memberIndex, key, role));
    }

    /** Uses paths relative to {@code configFile}, so that the directory can be moved or copied to other hosts. */
    public static String formatConfig(
            Path configFile, Path genesisFile, int memberIndex, KeySource key, CallerRole role) {
        Path directory = Objects.requireNonNull(configFile.toAbsolutePath().getParent());
        Map<String, Object> settings = new LinkedHashMap<>();
        settings.put("genesis_file", directory.relativize(genesisFile.toAbsolutePath()));
        settings.put("member_index", memberIndex);
        switch (key) {
            case KeySource.FileKey(Path keyFile) ->
                settings.put("key_file", directory.relativize(keyFile.toAbsolutePath()));
            case KeySource.HsmKey(KeyUri uri) -> settings.put("key_uri", uri);
        }
        settings.put("role", role.name().toLowerCase(Locale.ROOT));
        return ConfigFile.formatSettings(settings);
    }

    /** Generates the request secret that a gateway cannot derive from a key in an HSM. */
    public static void addRequestSecret(Path configFile) {
        Path secretFile = configFile.resolveSibling("request-secret.key");
        KeyFiles.generateSeedFile(secretFile, new SecureRandom());
        TextFiles.writeText(
                configFile,
                TextFiles.readText(configFile, MAX_CONFIG_SIZE_BYTES)
                        + ConfigFile.formatSettings(
                                Map.of("request_secret_file", String.valueOf(secretFile.getFileName()))));
    }

    /** Writes the default epoch_file for a genesis.json, so that its clients need no validator of the genesis. */
    public static void writeEpochs(Path genesisFile, EpochChain epochs) {
        Path file = genesisFile.resolveSibling("genesis.epochs.json");
        if (!epochs.getProofs().isEmpty() && !Files.exists(file)) {
            EpochProofFile.write(file, epochs);
        }
    }

    public static void writeIdentity(Path file, Digest clusterId, ClientIdentity identity) {
        TextFiles.writeText(
                file, JsonDocuments.formatDocument(new IdentityDocument(clusterId.toBytes(), identity), true) + "\n");
    }

    public static ClientIdentity readIdentity(Path file, Digest clusterId) {
        IdentityDocument document;
        try {
            document = JsonDocuments.parseDocument(
                    TextFiles.readText(file, MAX_IDENTITY_SIZE_BYTES), IdentityDocument.class);
        } catch (IllegalArgumentException e) {
            // The parser's message would quote the content, which may be a secret key that was passed by mistake.
            throw new ConfigException(file, "expected the identity.json that `nauset client init` wrote", e);
        }
        if (!document.clusterId().equals(clusterId.toBytes())) {
            throw new ConfigException(file, "cluster_id=" + document.clusterId().toHex() + "; expected " + clusterId);
        }
        return document.client();
    }
}
