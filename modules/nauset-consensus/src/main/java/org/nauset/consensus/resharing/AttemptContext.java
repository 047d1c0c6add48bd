package org.nauset.consensus.resharing;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.nauset.consensus.crypto.SignatureSchemes;
import org.nauset.consensus.message.ResharingMessage;
import org.nauset.protocol.control.ChangeState;
import org.nauset.protocol.control.Epoch;
import org.nauset.protocol.control.StartRecord;
import org.nauset.protocol.crypto.SharingScheme;
import org.nauset.protocol.encoding.ByteWriter;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.encoding.Domain;
import org.nauset.protocol.genesis.Committee;
import org.nauset.protocol.genesis.Member;

/** The fixed inputs of one attempt, and its outgoing messages. Validators are named by member index. */
final class AttemptContext {
    record OutgoingMessage(int memberIndex, ResharingMessage message) {}

    final Epoch epoch;
    final StartRecord start;
    final Committee next;
    final int ownIndex;
    final SignatureSchemes schemes;
    final SharingScheme sharing;
    final EpochSecrets.AttemptSecrets secrets;

    private final long counter;
    private final Digest proposalDigest;
    private final List<OutgoingMessage> outbox = new ArrayList<>();

    AttemptContext(Epoch epoch, ChangeState state, int ownIndex, SignatureSchemes schemes, EpochSecrets epochSecrets) {
        this.epoch = epoch;
        this.ownIndex = ownIndex;
        this.schemes = schemes;
        start = state.getStart();
        next = start.proposal().committee();
        sharing = schemes.getSharingScheme();
        counter = state.counter();
        secrets = epochSecrets.openAttempt(next.epoch(), counter);
        proposalDigest = start.computeStatementDigest();
    }

    void sendMessage(int memberIndex, ResharingMessage.Kind kind, Bytes... fields) {
        ByteWriter body = new ByteWriter();
        Arrays.stream(fields).forEach(body::writeFixedBytes);
        outbox.add(new OutgoingMessage(
                memberIndex, new ResharingMessage(epoch.getNumber(), counter, kind, body.toBytes())));
    }

    List<OutgoingMessage> takeMessages() {
        List<OutgoingMessage> messages = List.copyOf(outbox);
        outbox.clear();
        return messages;
    }

    /** Binds a proof of possession or a ciphertext to this attempt and to a dealer. */
    byte[] createDealingContext(int dealerIndex) {
        return createMessage(Domain.DEALING, dealerIndex, Bytes.EMPTY);
    }

    byte[] createRequestMessage(int recipientIndex, Bytes encryptionKey) {
        return createMessage(Domain.DEALING_REQUEST, recipientIndex, encryptionKey);
    }

    /** The connection proves too little: it may use a stolen key that this change replaces. */
    boolean isSignedByRecipient(int memberIndex, byte[] message, Bytes signature) {
        Member recipient = next.findRecipient(memberIndex);
        return recipient != null
                && schemes.decodeEd25519Key(recipient.validatorPublicKey().toByteArray())
                        .verify(message, signature.toByteArray());
    }

    private byte[] createMessage(Domain domain, int memberIndex, Bytes content) {
        return epoch.getSigningContext()
                .createMessage(
                        domain,
                        new ByteWriter()
                                .writeDigest(proposalDigest)
                                .writeUnsignedShort(memberIndex)
                                .writeFixedBytes(content)
                                .toBytes());
    }
}
