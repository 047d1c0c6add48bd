package org.nauset.protocol.control;

import java.util.HashSet;
import java.util.Set;
import org.nauset.protocol.crypto.KeyDecoder;
import org.nauset.protocol.encoding.ByteReader;
import org.nauset.protocol.encoding.ByteWriter;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.MalformedException;
import org.nauset.protocol.genesis.Committee;
import org.nauset.protocol.genesis.EpochKeys;
import org.nauset.protocol.genesis.Member;
import org.nauset.protocol.genesis.ProtocolParameters;

/**
 * The configuration of the next epoch.
 *
 * @param counter the {@link ChangeState#counter} at which it can start
 * @param keepsShares true if only the protocol version changes, without resharing
 * @param resetTimestampMillis replaces the last block's timestamp as the next epoch's start time; 0 for no reset. Only the
 *     proofs of existing epochs may have a reset; see {@link #checkKeepsBlockTime}.
 */
public record Proposal(long counter, Committee committee, boolean keepsShares, long resetTimestampMillis) {
    /** Covers a record's fixed fields, its frame length and the unit's clock frame. */
    private static final int RECORD_OVERHEAD_BYTES = 128;

    public Proposal {
        MalformedException.checkRange("counter", counter, 0, ByteReader.MAX_COUNTER);
        MalformedException.checkRange("reset_timestamp_millis", resetTimestampMillis, 0, ByteReader.MAX_COUNTER);
    }

    /** A change of the protocol version alone. It needs only a quorum of validators. */
    public static Proposal createActivation(Committee current, long counter, int protocolVersion) {
        return new Proposal(
                counter,
                new Committee(
                        current.epoch() + 1,
                        protocolVersion,
                        current.parameters(),
                        current.members(),
                        current.nextMemberIndex()),
                true,
                0);
    }

    static Proposal read(ByteReader reader) {
        return new Proposal(reader.readLong(), Committee.read(reader), reader.readBoolean(), reader.readLong());
    }

    void write(ByteWriter writer) {
        writer.writeLong(counter);
        committee.write(writer);
        writer.writeBoolean(keepsShares).writeLong(resetTimestampMillis);
    }

    /** @throws MalformedException with the broken rule, if this cannot follow current */
    public void checkSuccessor(Committee current) {
        MalformedException.checkRange("epoch", committee.epoch(), current.epoch() + 1L, current.epoch() + 1L);
        checkGrowth("protocol_version", committee.protocolVersion(), current.protocolVersion() + (keepsShares ? 1 : 0));
        if (keepsShares && !equals(createActivation(current, counter, committee.protocolVersion()))) {
            throw new MalformedException("a proposal that keeps the shares may change only protocol_version");
        }
        ProtocolParameters next = committee.parameters();
        // Clients that know only an earlier epoch rely on these limits.
        checkGrowth(
                "max_payload_bytes",
                next.maxPayloadBytes(),
                current.parameters().maxPayloadBytes());
        checkGrowth(
                "max_envelope_bytes",
                next.maxEnvelopeBytes(),
                current.parameters().maxEnvelopeBytes());
        checkGrowth(
                "sequence_window", next.sequenceWindow(), current.parameters().sequenceWindow());
        MalformedException.checkRange(
                "gc_depth",
                next.gcDepth(),
                current.parameters().gcDepth(),
                current.parameters().gcDepth());
        checkMembers(current);
        // The second limit keeps a refresh of the next committee possible.
        checkRecordSizes("current", current);
        checkRecordSizes("next", committee);
    }

    /**
     * A condition for approving and completing a change. It is no rule of the chain, whose existing resets stay valid.
     *
     * @throws MalformedException if the proposal could date an entry before an earlier one
     */
    public void checkKeepsBlockTime() {
        if (resetTimestampMillis != 0) {
            throw new MalformedException("reset_timestamp_millis=" + resetTimestampMillis
                    + " could date entries before readers' watermarks; expected a proposal without --reset-block-time");
        }
    }

    /** How many validators must be ready before the epoch ends. */
    public int getReadyThreshold() {
        return keepsShares
                ? committee.getQuorumSize()
                : committee.listRecipients().size();
    }

    /** @throws MalformedException if a key that current does not have is not a point of prime order */
    void checkNewKeys(Committee current, KeyDecoder decoder) {
        Set<Bytes> currentKeys = new HashSet<>();
        current.members().forEach(member -> currentKeys.addAll(member.listPublicKeys()));
        for (Member member : committee.members()) {
            for (Bytes key : member.listPublicKeys()) {
                if (!currentKeys.contains(key) && !decoder.isAdmissibleEd25519Key(key.toByteArray())) {
                    throw new MalformedException(
                            "public_key=" + key.toHex() + " is not an Ed25519 point of prime order");
                }
            }
        }
    }

    private void checkMembers(Committee current) {
        checkGrowth("next_member_index", committee.nextMemberIndex(), current.nextMemberIndex());
        MalformedException.checkRange("absent_count", committee.getAbsentCount(), 0, committee.getFaultBound());
        // A validator that missed the change needs f + 1 known peers to confirm a snapshot.
        long remainingCount = committee.listRecipients().stream()
                .filter(member -> current.findMember(member.memberIndex()) != null)
                .count();
        checkGrowth("remaining_member_count", (int) remainingCount, current.getFaultBound() + 1);
        Set<Bytes> keys = new HashSet<>();
        for (Member member : committee.members()) {
            if (member.memberIndex() < current.nextMemberIndex() && current.findMember(member.memberIndex()) == null) {
                throw new MalformedException("member_index=%s cannot be reused; expected at least next_member_index=%s"
                        .formatted(member.memberIndex(), current.nextMemberIndex()));
            }
            for (Bytes key : member.listPublicKeys()) {
                if (!keys.add(key)) {
                    throw new MalformedException("public_key=" + key.toHex() + " occurs twice");
                }
            }
        }
    }

    /** A dealing record is smaller than the ready record. */
    private void checkRecordSizes(String description, Committee ordering) {
        ByteWriter writer = new ByteWriter();
        committee.write(writer);
        int validatorCount = committee.getValidatorCount();
        int sizeBytes = RECORD_OVERHEAD_BYTES
                + Math.max(
                        writer.getLength() + ordering.getQuorumSize() * Signatures.ELEMENT_BYTES,
                        EpochKeys.computeSizeBytes(validatorCount) + validatorCount * Signatures.ELEMENT_BYTES);
        if (sizeBytes > ordering.parameters().maxUnitBytes()) {
            throw new MalformedException("a control record needs sizeBytes=%s, but the %s epoch has max_unit_bytes=%s"
                    .formatted(sizeBytes, description, ordering.parameters().maxUnitBytes()));
        }
    }

    private static void checkGrowth(String name, int value, int minimum) {
        if (value < minimum) {
            throw new MalformedException(name + "=" + value + "; expected at least " + minimum);
        }
    }
}
