package org.nauset.protocol.control;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.nauset.protocol.block.BlockHeader;
import org.nauset.protocol.block.Checkpoint;
import org.nauset.protocol.crypto.BlsKeys;
import org.nauset.protocol.crypto.Ed25519Keys;
import org.nauset.protocol.crypto.KeyDecoder;
import org.nauset.protocol.crypto.NativeKeyDecoder;
import org.nauset.protocol.crypto.SecretPolynomial;
import org.nauset.protocol.crypto.SigningKey;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.epoch.EpochProof;
import org.nauset.protocol.genesis.DealtCluster;
import org.nauset.protocol.genesis.Member;
import org.nauset.protocol.version.ProtocolRules;

/** A cluster of 7 with its secrets, and the signed records of a change. */
public final class SampleChange {
    public static final KeyDecoder DECODER = new NativeKeyDecoder();
    /** It starts in the first protocol version, so that a change can activate any other. */
    public static final DealtCluster CLUSTER =
            DealtCluster.dealLocalCluster(7, 0, new Random(1)).withProtocolVersion(ProtocolRules.FIRST_VERSION);

    public static final Epoch EPOCH = Epoch.createFirst(CLUSTER.genesis());

    private SampleChange() {}

    public static SigningKey createKey(int seedIndex) {
        return Ed25519Keys.createSigningKey(
                new Digest(0, 0, 0, seedIndex).toBytes().toByteArray());
    }

    /** Its validator key is createKey(2 * memberIndex), and its member key is the next. */
    public static Member renameMember(Member member, String name) {
        return new Member(
                member.memberIndex(),
                name,
                member.peerAddress(),
                member.clientAddress(),
                member.validatorPublicKey(),
                member.memberPublicKey(),
                member.isAbsent());
    }

    public static Member createMember(int memberIndex) {
        return new Member(
                memberIndex,
                "bank-" + memberIndex,
                "localhost:1",
                "localhost:2",
                Bytes.wrap(createKey(2 * memberIndex).getPublicKey()),
                Bytes.wrap(createKey(2 * memberIndex + 1).getPublicKey()),
                false);
    }

    public static StartRecord approveProposal(Proposal proposal, int signerCount) {
        return (StartRecord) signRecord(new StartRecord(proposal, Signatures.NONE), signerCount);
    }

    /** Signs with the proper keys of the first signerCount members. */
    public static ControlRecord signRecord(ControlRecord record, int signerCount) {
        ControlRecord signed = record;
        for (int index = 0; index < signerCount; index++) {
            DealtCluster.MemberSecrets secrets = CLUSTER.memberSecrets().get(index);
            Bytes seed = ChangeState.isApproval(record) ? secrets.memberSeed() : secrets.validatorSeed();
            signed = signed.addSignature(
                    EPOCH.getSigningContext(), index, Ed25519Keys.createSigningKey(seed.toByteArray()));
        }
        return signed;
    }

    /** The proof of a block at height that completes start with the genesis keys. */
    public static EpochProof createProof(StartRecord start, long height) {
        List<ControlRecord> records = List.of(start, signRecord(start.createReadyRecord(EPOCH.keys()), 7));
        BlockHeader header = new BlockHeader(
                height,
                Digest.ZERO,
                0,
                0,
                0,
                Digest.ZERO,
                ControlRecord.extendBatchDigest(Digest.ZERO, records),
                5000,
                Digest.ZERO,
                0);
        Map<Integer, byte[]> shares = new HashMap<>();
        CLUSTER.memberSecrets()
                .forEach(secrets ->
                        shares.put(shares.size(), secrets.checkpointShare().toByteArray()));
        byte[] signature = BlsKeys.createSigningKey(
                        SecretPolynomial.interpolateShare(BlsKeys.GROUP_ORDER, shares, SecretPolynomial.SECRET_INDEX))
                .sign(Checkpoint.createMessage(EPOCH.getClusterSigningContext(), header.computeDigest()));
        return EpochProof.create(start, Digest.ZERO, records, new Checkpoint(header, Bytes.wrap(signature)));
    }
}
