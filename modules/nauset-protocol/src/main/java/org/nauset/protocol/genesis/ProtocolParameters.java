package org.nauset.protocol.genesis;

import java.util.List;
import java.util.function.ToIntFunction;
import org.nauset.protocol.crypto.Ed25519Keys;
import org.nauset.protocol.encoding.ByteReader;
import org.nauset.protocol.encoding.ByteWriter;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.encoding.MalformedException;

/**
 * Parameters on which all validators must agree.
 *
 * @param maxUnitBytes limit of a unit's payload, including the 4-byte length of each envelope
 * @param fixedVotes the common votes from distance 4 until the coin takes over, as "0" and "1" characters
 * @param priorityTierSize how many of the most timely creators sort before the others as head candidates; the
 *     validator count makes the order uniform
 * @param maxGatewaysPerMember limit of IDs ever registered, revoked ones included; likewise maxReadersPerMember
 */
public record ProtocolParameters(
        int maxPayloadBytes,
        int maxEnvelopeBytes,
        int maxUnitBytes,
        int maxUnitEnvelopes,
        int maxUnitInstructions,
        String fixedVotes,
        int priorityTierSize,
        int gcDepth,
        int sequenceWindow,
        int snapshotInterval,
        int maxGatewaysPerMember,
        int maxReadersPerMember) {

    /** Limit of maxUnitBytes; peer frames and log records are sized from it. */
    public static final int UNIT_BYTES_LIMIT = 4 << 20;

    /** Limit of maxUnitEnvelopes. */
    public static final int UNIT_ENVELOPES_LIMIT = 1 << 16;

    /** Limit of maxEnvelopeBytes. One envelope fits the client API's 1 MiB target for a request. */
    public static final int ENVELOPE_BYTES_LIMIT = 1_000_000;

    public static final int MAX_ENVELOPE_INSTRUCTIONS = 256;

    /** An envelope's encoded size without the payloads and their 4-byte lengths. */
    public static final int ENVELOPE_OVERHEAD_BYTES =
            2 + 2 * Digest.SIZE_BYTES + Long.BYTES + Integer.BYTES + Ed25519Keys.SIGNATURE_SIZE_BYTES;

    private static final int MAX_FIXED_VOTE_COUNT = 16;

    public ProtocolParameters {
        MalformedException.checkRange("max_unit_bytes", maxUnitBytes, 1024, UNIT_BYTES_LIMIT);
        MalformedException.checkRange(
                "max_envelope_bytes",
                maxEnvelopeBytes,
                512,
                Math.min(ENVELOPE_BYTES_LIMIT, maxUnitBytes - Integer.BYTES));
        MalformedException.checkRange(
                "max_payload_bytes", maxPayloadBytes, 64, maxEnvelopeBytes - ENVELOPE_OVERHEAD_BYTES - Integer.BYTES);
        MalformedException.checkRange("max_unit_envelopes", maxUnitEnvelopes, 1, UNIT_ENVELOPES_LIMIT);
        MalformedException.checkRange("max_unit_instructions", maxUnitInstructions, MAX_ENVELOPE_INSTRUCTIONS, 1 << 18);
        MalformedException.checkRange("gc_depth", gcDepth, 2, 1000);
        MalformedException.checkRange("sequence_window", sequenceWindow, MAX_ENVELOPE_INSTRUCTIONS, 1 << 20);
        MalformedException.checkRange("snapshot_interval", snapshotInterval, 1, 100_000);
        MalformedException.checkRange("max_gateways_per_member", maxGatewaysPerMember, 1, 1 << 20);
        MalformedException.checkRange("max_readers_per_member", maxReadersPerMember, 1, 1 << 20);
        if (!fixedVotes.matches("1[01]{0,15}")) {
            throw new MalformedException(
                    "fixed_votes=" + fixedVotes + "; expected 1 followed by at most 15 characters 0 or 1");
        }
    }

    /**
     * One round holds up to 32 MiB and 65,536 signatures, so 64 validators carry 400,000 instructions per second at five rounds
     * per second. A unit of a smaller cluster is no larger than theirs, unless a round needs that to hold 10 MiB: one copy of a
     * liar's unit must cross a narrow link quickly. See journal/ordinary-units.md.
     */
    public static ProtocolParameters createDefaults(int validatorCount) {
        Genesis.checkValidatorCount(validatorCount);
        int shareCount = Math.max(validatorCount, 64);
        return createWithUnitLimits(
                validatorCount,
                Math.max((32 << 20) / shareCount, (10 << 20) / validatorCount),
                Math.max(65_536 / shareCount, 32_768 / validatorCount),
                Math.max(262_144 / shareCount, 131_072 / validatorCount));
    }

    /** The defaults of earlier releases, which differ only in roundBytes. */
    private static ProtocolParameters createEarlierDefaults(int validatorCount, int roundBytes) {
        return createWithUnitLimits(
                validatorCount, roundBytes / validatorCount, 32_768 / validatorCount, 131_072 / validatorCount);
    }

    private static ProtocolParameters createWithUnitLimits(
            int validatorCount, int unitBytes, int unitEnvelopes, int unitInstructions) {
        int maxEnvelopeBytes = 64 << 10;
        return new ProtocolParameters(
                32 << 10,
                maxEnvelopeBytes,
                Math.max(maxEnvelopeBytes + Integer.BYTES, Math.min(UNIT_BYTES_LIMIT, unitBytes)),
                unitEnvelopes,
                unitInstructions,
                "110",
                Genesis.computeFaultBound(validatorCount) + 1,
                100,
                65_536,
                50,
                16_384,
                256);
    }

    /** The parameters for another validator count. Those that have the old count's default, in this or an earlier release, get the new count's. */
    public ProtocolParameters adaptToValidatorCount(int oldCount, int newCount) {
        if (newCount == oldCount) {
            return this;
        }
        List<ProtocolParameters> oldDefaults = List.of(
                createDefaults(oldCount),
                createEarlierDefaults(oldCount, 10 << 20),
                createEarlierDefaults(oldCount, 8 << 20));
        ProtocolParameters newDefaults = createDefaults(newCount);
        ToIntFunction<ToIntFunction<ProtocolParameters>> adapter = getter -> getter.applyAsInt(
                oldDefaults.stream().mapToInt(getter).anyMatch(value -> value == getter.applyAsInt(this))
                        ? newDefaults
                        : this);
        return new ProtocolParameters(
                maxPayloadBytes,
                maxEnvelopeBytes,
                Math.max(maxEnvelopeBytes + Integer.BYTES, adapter.applyAsInt(ProtocolParameters::maxUnitBytes)),
                adapter.applyAsInt(ProtocolParameters::maxUnitEnvelopes),
                adapter.applyAsInt(ProtocolParameters::maxUnitInstructions),
                fixedVotes,
                Math.max(
                        newDefaults.priorityTierSize,
                        Math.min(newCount, adapter.applyAsInt(ProtocolParameters::priorityTierSize))),
                gcDepth,
                sequenceWindow,
                snapshotInterval,
                maxGatewaysPerMember,
                maxReadersPerMember);
    }

    public int getMaxClientsPerMember(ClientRole role) {
        return role == ClientRole.GATEWAY ? maxGatewaysPerMember : maxReadersPerMember;
    }

    void checkPriorityTierSize(int validatorCount) {
        MalformedException.checkRange(
                "priority_tier_size", priorityTierSize, Genesis.computeFaultBound(validatorCount) + 1L, validatorCount);
    }

    public static ProtocolParameters read(ByteReader reader) {
        return new ProtocolParameters(
                reader.readInt(),
                reader.readInt(),
                reader.readInt(),
                reader.readInt(),
                reader.readInt(),
                reader.readString("fixedVotes", MAX_FIXED_VOTE_COUNT),
                reader.readInt(),
                reader.readInt(),
                reader.readInt(),
                reader.readInt(),
                reader.readInt(),
                reader.readInt());
    }

    public void write(ByteWriter writer) {
        writer.writeInt(maxPayloadBytes)
                .writeInt(maxEnvelopeBytes)
                .writeInt(maxUnitBytes)
                .writeInt(maxUnitEnvelopes)
                .writeInt(maxUnitInstructions)
                .writeString(fixedVotes)
                .writeInt(priorityTierSize)
                .writeInt(gcDepth)
                .writeInt(sequenceWindow)
                .writeInt(snapshotInterval)
                .writeInt(maxGatewaysPerMember)
                .writeInt(maxReadersPerMember);
    }
}
