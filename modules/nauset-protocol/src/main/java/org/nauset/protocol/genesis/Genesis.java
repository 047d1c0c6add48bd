package org.nauset.protocol.genesis;

import java.util.List;
import java.util.stream.IntStream;
import org.nauset.protocol.encoding.ByteReader;
import org.nauset.protocol.encoding.ByteWriter;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.encoding.Domain;
import org.nauset.protocol.encoding.MalformedException;
import org.nauset.protocol.encoding.SigningContext;
import org.nauset.protocol.version.ProtocolRules;

/**
 * The definition of a cluster. The digest of its canonical encoding is the cluster ID.
 *
 * @param protocolVersion the version of epoch 0
 * @param hasDealerKeys true if one dealer generated every key, which is only acceptable in tests
 */
public record Genesis(
        int protocolVersion,
        long timestampMillis,
        boolean hasDealerKeys,
        ProtocolParameters parameters,
        List<GenesisMember> members,
        Bytes beaconPublicKey,
        Bytes checkpointPublicKey,
        List<ClientIdentity> initialClients) {

    public static final int MAX_VALIDATOR_COUNT = 256;

    public Genesis {
        members = List.copyOf(members);
        initialClients = List.copyOf(initialClients);
        int validatorCount = members.size();
        checkValidatorCount(validatorCount);
        MalformedException.checkRange("protocol_version", protocolVersion, ProtocolRules.FIRST_VERSION, 0xFFFF);
        MalformedException.checkRange("timestamp_millis", timestampMillis, 0, ByteReader.MAX_COUNTER);
        parameters.checkPriorityTierSize(validatorCount);
        for (ClientIdentity client : initialClients) {
            MalformedException.checkRange("member", client.memberIndex(), 0, validatorCount - 1L);
        }
    }

    /** A cluster that starts in the newest protocol version. */
    public Genesis(
            long timestampMillis,
            boolean hasDealerKeys,
            ProtocolParameters parameters,
            List<GenesisMember> members,
            Bytes beaconPublicKey,
            Bytes checkpointPublicKey,
            List<ClientIdentity> initialClients) {
        this(
                ProtocolRules.NEWEST_VERSION,
                timestampMillis,
                hasDealerKeys,
                parameters,
                members,
                beaconPublicKey,
                checkpointPublicKey,
                initialClients);
    }

    /** The result defines another cluster. */
    public Genesis withProtocolVersion(int version) {
        return new Genesis(
                version,
                timestampMillis,
                hasDealerKeys,
                parameters,
                members,
                beaconPublicKey,
                checkpointPublicKey,
                initialClients);
    }

    public Genesis withInitialClients(List<ClientIdentity> clients) {
        return new Genesis(
                protocolVersion,
                timestampMillis,
                hasDealerKeys,
                parameters,
                members,
                beaconPublicKey,
                checkpointPublicKey,
                clients);
    }

    /** Format 1 has no protocol version, and means version 1. Each genesis has exactly one format, and so one ID. */
    public int getFormatVersion() {
        return protocolVersion == ProtocolRules.FIRST_VERSION ? 1 : 2;
    }

    static void checkValidatorCount(int validatorCount) {
        MalformedException.checkRange("validator_count", validatorCount, 4, MAX_VALIDATOR_COUNT);
    }

    /** f: how many validators may be faulty. The beacon threshold is f + 1. */
    public static int computeFaultBound(int validatorCount) {
        return (validatorCount - 1) / 3;
    }

    /** q = n - f, also the checkpoint threshold. */
    public static int computeQuorumSize(int validatorCount) {
        return validatorCount - computeFaultBound(validatorCount);
    }

    public int getValidatorCount() {
        return members.size();
    }

    public int getFaultBound() {
        return computeFaultBound(members.size());
    }

    public int getQuorumSize() {
        return computeQuorumSize(members.size());
    }

    /** The committee of epoch 0, in which committee indexes equal member indexes. */
    public Committee createCommittee() {
        return new Committee(
                0,
                protocolVersion,
                parameters,
                IntStream.range(0, members.size())
                        .mapToObj(index -> members.get(index).createMember(index))
                        .toList(),
                members.size());
    }

    /** The threshold public keys of epoch 0. */
    public EpochKeys createEpochKeys() {
        return new EpochKeys(
                beaconPublicKey,
                checkpointPublicKey,
                members.stream().map(GenesisMember::beaconSharePublicKey).toList(),
                members.stream().map(GenesisMember::checkpointSharePublicKey).toList());
    }

    /** Hashes the whole genesis, so callers keep the result. */
    public SigningContext computeSigningContext() {
        ByteWriter writer = new ByteWriter().writeUnsignedShort(getFormatVersion());
        if (getFormatVersion() > 1) {
            writer.writeUnsignedShort(protocolVersion);
        }
        writer.writeLong(timestampMillis).writeBoolean(hasDealerKeys);
        parameters.write(writer);
        writer.writeList(members, GenesisMember::write)
                .writeBytes(beaconPublicKey)
                .writeBytes(checkpointPublicKey)
                .writeList(initialClients, ClientIdentity::write);
        return new SigningContext(Digest.compute(Domain.GENESIS, writer.toBytes()), 0);
    }
}
