package org.nauset.simulator.cluster;

import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.nauset.protocol.control.CancelRecord;
import org.nauset.protocol.control.ControlRecord;
import org.nauset.protocol.control.Epoch;
import org.nauset.protocol.control.Proposal;
import org.nauset.protocol.control.ProposalBuilder;
import org.nauset.protocol.control.Signatures;
import org.nauset.protocol.control.StartRecord;
import org.nauset.protocol.crypto.SigningKey;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.genesis.Member;
import org.nauset.simulator.check.ChangeChecker;

/** The members' keys, and the commands with which they change the committee. It sees the agreed chain without delay. */
public final class SimulatedConsortium {
    private final SimulatedCluster cluster;
    private final ChangeChecker changes;

    /** By public key. */
    private final Map<Bytes, SigningKey> memberKeys = new HashMap<>();

    SimulatedConsortium(SimulatedCluster cluster) {
        this.cluster = cluster;
        changes = cluster.ledger.getChanges();
        cluster.keys.memberKeys().forEach(this::addMemberKey);
    }

    /** Returns null unless memberIndex is in the newest committee. */
    public @Nullable SigningKey findMemberKey(int memberIndex) {
        Member member = changes.getCommittee().findMember(memberIndex);
        return member == null ? null : memberKeys.get(member.memberPublicKey());
    }

    public ProposalBuilder createProposal() {
        return new ProposalBuilder(changes.getCommittee(), changes.getChange().counter());
    }

    /** The member whose validator is the spare machine with memberIndex. */
    public Member createMember(int memberIndex) {
        SigningKey validatorKey = cluster.getValidators().get(memberIndex).configuredKey;
        return new Member(
                memberIndex,
                "member-" + memberIndex,
                "",
                "",
                Bytes.wrap(validatorKey.getPublicKey()),
                generateMemberKey(),
                false);
    }

    /** Stores a new validator key on the member's machine. */
    public Member replaceKeys(int memberIndex, boolean replacesMemberKey) {
        Member member = Objects.requireNonNull(changes.getCommittee().findMember(memberIndex));
        SimulatedValidator validator = cluster.getValidators().get(memberIndex);
        SigningKey validatorKey = validator
                .createSecrets(validator.getSecretStore())
                .addValidatorKey(validator.getSecretStore().generateSeed());
        return member.withKeys(
                Bytes.wrap(validatorKey.getPublicKey()),
                replacesMemberKey ? generateMemberKey() : member.memberPublicKey());
    }

    public ControlRecord approveProposal(Proposal proposal) {
        changes.recordApproval(proposal);
        return signRecord(new StartRecord(proposal, Signatures.NONE));
    }

    public ControlRecord approveCancellation() {
        return signRecord(new CancelRecord(changes.getChange().counter(), Signatures.NONE));
    }

    /** A validator that is down or behind misses the record, so the caller repeats it. */
    public void submitRecord(ControlRecord record) {
        cluster.getValidators().forEach(validator -> validator.submitApprovals(record));
    }

    private ControlRecord signRecord(ControlRecord unsigned) {
        Epoch epoch = changes.getEpochs().getNewest();
        ControlRecord record = unsigned;
        for (Member member : cluster.context
                .random()
                .drawSample(epoch.committee().members(), epoch.committee().getQuorumSize())) {
            record = record.addSignature(
                    epoch.getSigningContext(),
                    member.memberIndex(),
                    Objects.requireNonNull(findMemberKey(member.memberIndex())));
        }
        return record;
    }

    private Bytes generateMemberKey() {
        return addMemberKey(cluster.keys.suite().generateSigningKey(cluster.context.random()));
    }

    private Bytes addMemberKey(SigningKey key) {
        Bytes publicKey = Bytes.wrap(key.getPublicKey());
        memberKeys.put(publicKey, key);
        return publicKey;
    }
}
