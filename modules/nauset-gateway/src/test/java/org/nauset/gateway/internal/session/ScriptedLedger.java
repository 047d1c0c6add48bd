package org.nauset.gateway.internal.session;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.jspecify.annotations.Nullable;
import org.nauset.gateway.internal.port.PendingRow;
import org.nauset.protocol.block.BlockHeader;
import org.nauset.protocol.block.Checkpoint;
import org.nauset.protocol.block.EntryLeaf;
import org.nauset.protocol.block.Receipt;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.encoding.WireFormat;
import org.nauset.protocol.envelope.Attributes;
import org.nauset.protocol.envelope.CheckedSession;
import org.nauset.protocol.envelope.EntryKind;
import org.nauset.protocol.envelope.SessionId;
import org.nauset.protocol.envelope.SessionStart;
import org.nauset.protocol.genesis.Committee;
import org.nauset.protocol.genesis.DealtCluster;
import org.nauset.protocol.genesis.ProtocolParameters;
import org.nauset.protocol.version.ProtocolRules;

/** The receipts of one gateway, which a test orders one by one, and the time that all instances share. */
final class ScriptedLedger {
    private static final long START_MILLIS = 1_800_000_000_000L;
    private static final Committee GENESIS_COMMITTEE =
            DealtCluster.dealLocalCluster(4, 1, new Random(1)).genesis().createCommittee();

    final List<Receipt> receipts = new ArrayList<>();
    int protocolVersion = ProtocolRules.SESSION_VERSION;
    int maxPayloadBytes = 100;
    int sequenceWindow = GENESIS_COMMITTEE.parameters().sequenceWindow();
    SessionId sessionId = SessionId.NONE;
    long nowMillis = START_MILLIS;
    int firstRetainedOrdinal;
    long prunedEndMillis = Long.MAX_VALUE;
    /** Null until the first block. */
    @Nullable
    BlockHeader header;

    private long endSequence;
    private long usedSession;

    Committee getCommittee() {
        ProtocolParameters defaults = GENESIS_COMMITTEE.parameters();
        return new Committee(
                0,
                protocolVersion,
                new ProtocolParameters(
                        maxPayloadBytes,
                        defaults.maxEnvelopeBytes(),
                        defaults.maxUnitBytes(),
                        defaults.maxUnitEnvelopes(),
                        defaults.maxUnitInstructions(),
                        defaults.fixedVotes(),
                        defaults.priorityTierSize(),
                        defaults.gcDepth(),
                        sequenceWindow,
                        defaults.snapshotInterval(),
                        defaults.maxGatewaysPerMember(),
                        defaults.maxReadersPerMember()),
                GENESIS_COMMITTEE.members(),
                GENESIS_COMMITTEE.nextMemberIndex());
    }

    BlockHeader certifyBlock() {
        Digest zero = Digest.ZERO;
        header = new BlockHeader(
                WireFormat.V4,
                header == null ? 1 : header.height() + 1,
                zero,
                receipts.size(),
                1,
                1,
                zero,
                zero,
                nowMillis,
                zero,
                0,
                zero,
                zero);
        return header;
    }

    void orderSession(SessionId newId) {
        assertThat(newId.number()).isEqualTo(sessionId.number() + 1);
        sessionId = newId;
        addEntry(
                EntryKind.OPEN_SESSION,
                0,
                Bytes.EMPTY,
                Attributes.NONE.withSessionStart(new SessionStart(newId, endSequence, usedSession)));
    }

    Receipt orderRow(PendingRow row) {
        return orderRow(row, row.isCancelRequested() ? EntryKind.CANCELLATION : EntryKind.INSTRUCTION);
    }

    Receipt orderRow(PendingRow row, EntryKind kind) {
        usedSession = sessionId.number();
        return addEntry(
                kind,
                row.sequence(),
                kind == EntryKind.INSTRUCTION ? row.payload() : Bytes.EMPTY,
                Attributes.NONE.withRequestDigest(row.requestDigest().encoded()));
    }

    void orderStaleEntry(long sequence) {
        addEntry(EntryKind.CANCELLATION, sequence, CheckedSession.STALE_TAG, Attributes.NONE);
    }

    void orderSessionlessInstruction() {
        addEntry(EntryKind.INSTRUCTION, endSequence, Bytes.EMPTY, Attributes.NONE);
    }

    /** An instruction from before protocol version 4, without a tag. */
    void orderEarlierInstruction(Bytes payload) {
        EntryLeaf leaf = new EntryLeaf(
                WireFormat.V1,
                receipts.size(),
                EntryKind.INSTRUCTION,
                0,
                Digest.ZERO,
                receipts.size(),
                endSequence++,
                EntryLeaf.computePayloadDigest(payload),
                Attributes.NONE);
        addReceipt(leaf);
    }

    void orderRevocation() {
        addEntry(EntryKind.REVOCATION, 0, Bytes.EMPTY, Attributes.NONE);
    }

    private Receipt addEntry(EntryKind kind, long sequence, Bytes payload, Attributes attributes) {
        if (kind.usesGatewaySequence()) {
            endSequence = Math.max(endSequence, sequence + 1);
        }
        EntryLeaf leaf = new EntryLeaf(
                WireFormat.V4,
                receipts.size(),
                kind,
                0,
                Digest.ZERO,
                receipts.size(),
                sequence,
                EntryLeaf.computePayloadDigest(payload),
                attributes);
        return addReceipt(leaf);
    }

    private Receipt addReceipt(EntryLeaf leaf) {
        Receipt receipt = new Receipt(
                leaf, Bytes.EMPTY, new Checkpoint(certifyBlock(), Bytes.wrap(new byte[Checkpoint.SIGNATURE_BYTES])));
        receipts.add(receipt);
        return receipt;
    }
}
