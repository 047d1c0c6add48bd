package org.nauset.cli.validator;

import java.nio.file.Path;
import java.util.List;
import org.nauset.protocol.control.Epoch;
import org.nauset.protocol.control.Proposal;
import org.nauset.protocol.control.Signatures;
import org.nauset.protocol.control.StartRecord;
import org.nauset.protocol.crypto.SigningKey;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.file.ApprovalFile;
import org.nauset.protocol.genesis.Genesis;
import org.nauset.protocol.genesis.Member;
import org.nauset.protocol.version.ProtocolRules;

/** The approved start record with which a new cluster activates the newest protocol version. */
public record Activation(Epoch firstEpoch, StartRecord record) {
    public static Activation createUnapproved(Genesis genesis) {
        Epoch epoch = Epoch.createFirst(genesis);
        return new Activation(
                epoch,
                new StartRecord(
                        Proposal.createActivation(epoch.committee(), 0, ProtocolRules.NEWEST_VERSION),
                        Signatures.NONE));
    }

    public Bytes computeApproval(SigningKey memberKey) {
        return record.computeSignature(firstEpoch.getSigningContext(), memberKey);
    }

    /** Returns a copy with the approval; or this, if the approval is for another genesis or is invalid. */
    public Activation addApproval(int memberIndex, Bytes approval) {
        Member member = firstEpoch.committee().members().get(memberIndex);
        return member.verifyMemberSignature(record.createSignedMessage(firstEpoch.getSigningContext()), approval)
                ? new Activation(
                        firstEpoch, record.withSignatures(record.signatures().addSignature(memberIndex, approval)))
                : this;
    }

    /** A validator in epoch 0 submits this file's approvals when it starts. */
    public void writeFile(Path validatorDirectory) {
        new ApprovalFile(firstEpoch.clusterId(), record, List.of())
                .write(validatorDirectory.resolve("activation.json"));
    }
}
