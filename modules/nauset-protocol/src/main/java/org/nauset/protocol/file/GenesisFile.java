package org.nauset.protocol.file;

import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.nauset.protocol.crypto.BlsKeys;
import org.nauset.protocol.crypto.Ed25519Keys;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.MalformedException;
import org.nauset.protocol.genesis.ClientIdentity;
import org.nauset.protocol.genesis.ClientRole;
import org.nauset.protocol.genesis.Genesis;
import org.nauset.protocol.genesis.GenesisMember;
import org.nauset.protocol.genesis.ProtocolParameters;
import org.nauset.protocol.version.ProtocolRules;

/**
 * The JSON form of a {@link Genesis}. Every failure is a {@link ConfigException}.
 *
 * <p>Checking that the keys are points of prime order takes about a second for 9,000 gateways, so only {@link #write}
 * and {@link #checkKeys} do it. A key that is edited afterwards changes the cluster ID.
 */
public final class GenesisFile {
    /** What a file of format 1, which lacks these fields, means. */
    public static final Map<String, Integer> FORMAT_1_DEFAULTS =
            Map.of("protocol_version", ProtocolRules.FIRST_VERSION);
    /** About 450,000 initial clients at 150 bytes each. */
    private static final int MAX_FILE_SIZE_BYTES = 64 << 20;

    private GenesisFile() {}

    record GenesisDocument(
            int formatVersion,
            int protocolVersion,
            long timestampMillis,
            boolean hasDealerKeys,
            ProtocolParameters parameters,
            List<GenesisMember> members,
            Bytes beaconPublicKey,
            Bytes checkpointPublicKey,
            List<ClientIdentity> initialClients) {}

    public static Genesis read(Path file) {
        return JsonDocuments.readFile(file, MAX_FILE_SIZE_BYTES, GenesisDocument.class, FORMAT_1_DEFAULTS, document -> {
            MalformedException.checkRange(
                    "protocol_version",
                    document.protocolVersion(),
                    ProtocolRules.FIRST_VERSION,
                    ProtocolRules.NEWEST_VERSION);
            Genesis genesis = new Genesis(
                    document.protocolVersion(),
                    document.timestampMillis(),
                    document.hasDealerKeys(),
                    document.parameters(),
                    document.members(),
                    document.beaconPublicKey(),
                    document.checkpointPublicKey(),
                    document.initialClients());
            if (document.formatVersion() != genesis.getFormatVersion()) {
                throw new IllegalArgumentException("format_version=%s; expected %s for protocol_version=%s"
                        .formatted(document.formatVersion(), genesis.getFormatVersion(), genesis.protocolVersion()));
            }
            checkStructure(genesis);
            return genesis;
        });
    }

    public static void write(Path file, Genesis genesis) {
        try {
            checkStructure(genesis);
            checkKeys(genesis);
        } catch (IllegalArgumentException | MalformedException e) {
            throw new ConfigException(file, String.valueOf(e.getMessage()), e);
        }
        GenesisDocument document = new GenesisDocument(
                genesis.getFormatVersion(),
                genesis.protocolVersion(),
                genesis.timestampMillis(),
                genesis.hasDealerKeys(),
                genesis.parameters(),
                genesis.members(),
                genesis.beaconPublicKey(),
                genesis.checkpointPublicKey(),
                genesis.initialClients());
        Map<String, Object> fields = JsonDocuments.parseFields(JsonDocuments.formatDocument(document, false));
        if (document.formatVersion() == 1) {
            // Earlier releases reject an unknown field.
            fields.keySet().removeAll(FORMAT_1_DEFAULTS.keySet());
        }
        JsonDocuments.writeFile(file, fields);
    }

    /** @throws IllegalArgumentException if a public key is not a point of prime order */
    public static void checkKeys(Genesis genesis) {
        BlsKeys.decodeVerifyingKey(genesis.beaconPublicKey().toByteArray());
        BlsKeys.decodeVerifyingKey(genesis.checkpointPublicKey().toByteArray());
        for (GenesisMember member : genesis.members()) {
            checkAdmissibleKey(member.validatorPublicKey());
            checkAdmissibleKey(member.memberPublicKey());
            BlsKeys.decodeVerifyingKey(member.beaconSharePublicKey().toByteArray());
            BlsKeys.decodeVerifyingKey(member.checkpointSharePublicKey().toByteArray());
        }
        genesis.initialClients().parallelStream()
                .map(ClientIdentity::publicKey)
                .filter(publicKey -> !Ed25519Keys.isAdmissibleKey(publicKey.toByteArray()))
                .findFirst()
                .ifPresent(GenesisFile::checkAdmissibleKey);
    }

    private static void checkAdmissibleKey(Bytes publicKey) {
        if (!Ed25519Keys.isAdmissibleKey(publicKey.toByteArray())) {
            throw new IllegalArgumentException(
                    "public_key=" + publicKey.toHex() + " is not an Ed25519 point of prime order");
        }
    }

    private static void checkStructure(Genesis genesis) {
        Set<Bytes> publicKeys = new HashSet<>();
        int blsSizeBytes = BlsKeys.PUBLIC_KEY_SIZE_BYTES;
        int ed25519SizeBytes = Ed25519Keys.PUBLIC_KEY_SIZE_BYTES;
        addDistinctKey(publicKeys, "beacon_public_key", genesis.beaconPublicKey(), blsSizeBytes);
        addDistinctKey(publicKeys, "checkpoint_public_key", genesis.checkpointPublicKey(), blsSizeBytes);
        for (GenesisMember member : genesis.members()) {
            NetworkAddress.parse(member.peerAddress());
            NetworkAddress.parse(member.clientAddress());
            addDistinctKey(publicKeys, "validator_public_key", member.validatorPublicKey(), ed25519SizeBytes);
            addDistinctKey(publicKeys, "member_public_key", member.memberPublicKey(), ed25519SizeBytes);
            addDistinctKey(publicKeys, "beacon_share_public_key", member.beaconSharePublicKey(), blsSizeBytes);
            addDistinctKey(publicKeys, "checkpoint_share_public_key", member.checkpointSharePublicKey(), blsSizeBytes);
        }
        record ClientGroup(ClientRole role, int memberIndex) {}
        Map<ClientGroup, Integer> clientCounts = new HashMap<>();
        for (ClientIdentity client : genesis.initialClients()) {
            addDistinctKey(publicKeys, "public_key", client.publicKey(), ed25519SizeBytes);
            int maxCount = genesis.parameters().getMaxClientsPerMember(client.role());
            if (clientCounts.merge(new ClientGroup(client.role(), client.memberIndex()), 1, Integer::sum) > maxCount) {
                throw new IllegalArgumentException("member_index=%s exceeds the limit of %s clients with role=%s"
                        .formatted(client.memberIndex(), maxCount, client.role()));
            }
        }
    }

    private static void addDistinctKey(Set<Bytes> publicKeys, String fieldName, Bytes publicKey, int sizeBytes) {
        if (publicKey.getLength() != sizeBytes) {
            throw new IllegalArgumentException(
                    "%s has sizeBytes=%s; expected %s".formatted(fieldName, publicKey.getLength(), sizeBytes));
        }
        if (!publicKeys.add(publicKey)) {
            throw new IllegalArgumentException(fieldName + "=" + publicKey.toHex() + " occurs twice");
        }
    }
}
