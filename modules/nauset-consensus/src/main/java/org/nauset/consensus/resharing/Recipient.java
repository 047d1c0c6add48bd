package org.nauset.consensus.resharing;

import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.nauset.consensus.dealing.CommitmentPair;
import org.nauset.consensus.dealing.ProvenCommitments;
import org.nauset.consensus.message.ResharingMessage;
import org.nauset.protocol.control.ChangeState;
import org.nauset.protocol.control.Epoch;
import org.nauset.protocol.crypto.SharePair;
import org.nauset.protocol.crypto.SigningKey;
import org.nauset.protocol.encoding.ByteReader;
import org.nauset.protocol.encoding.ByteWriter;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.encoding.MalformedException;
import org.nauset.protocol.genesis.Member;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Requests, verifies, stores and acknowledges one dealing per dealer. */
final class Recipient {
    private static final Logger LOGGER = LoggerFactory.getLogger(Recipient.class);

    private final AttemptContext context;
    private final SigningKey nextKey;
    private final Bytes decryptionKey;
    private final Bytes encryptionKey;
    private final Bytes requestSignature;

    /** By the dealer's member index. */
    private final Map<Integer, ReceivedDealing> dealings = new HashMap<>();

    Recipient(AttemptContext context, SigningKey nextKey) {
        this.context = context;
        this.nextKey = nextKey;
        decryptionKey = context.secrets.generateDecryptionKey();
        encryptionKey = Bytes.wrap(context.sharing.deriveEncryptionKey(decryptionKey.toByteArray()));
        requestSignature = Bytes.wrap(nextKey.sign(context.createRequestMessage(context.ownIndex, encryptionKey)));
        context.epoch.committee().listRecipients().forEach(dealer -> loadDealing(dealer.memberIndex()));
    }

    /** Requests each missing dealing, and acknowledges each one whose certificate is still needed. */
    void repeatMessages(ChangeState state) {
        for (Member dealer : context.epoch.committee().listRecipients()) {
            int dealerIndex = dealer.memberIndex();
            if (isMissing(dealerIndex, state)) {
                context.sendMessage(dealerIndex, ResharingMessage.Kind.REQUEST, encryptionKey, requestSignature);
            } else {
                sendAcknowledgement(dealerIndex, state);
            }
        }
    }

    /** @throws MalformedException if the dealing is needed and invalid */
    void handleDealing(int dealerIndex, Bytes body, ChangeState state) {
        if (context.epoch.committee().findRecipient(dealerIndex) == null || !isMissing(dealerIndex, state)) {
            return;
        }
        ByteReader reader = new ByteReader(body);
        ProvenCommitments proven = ProvenCommitments.read(reader);
        CommitmentPair commitments = verifyCommitments(dealerIndex, proven);
        SharePair shares = commitments
                .decryptShares(
                        context.sharing,
                        getShareIndex(),
                        decryptionKey,
                        context.createDealingContext(dealerIndex),
                        reader.readFixedBytes(reader.getRemainingBytes()))
                .orElseThrow(() ->
                        new MalformedException("its shares are invalid, or were encrypted for an earlier process"));
        // Once it has its certificate, the dealer need never send these values again.
        context.secrets.writeDealing(
                dealerIndex,
                new ByteWriter()
                        .writeFixedBytes(proven.encode())
                        .writeFixedBytes(shares.encode())
                        .toBytes());
        addDealing(dealerIndex, proven, commitments, shares);
        sendAcknowledgement(dealerIndex, state);
    }

    /** Returns null while a dealing that the PREPARING state selects is missing. */
    @Nullable
    NextKeys combineDealings(ChangeState state) {
        Map<Integer, ReceivedDealing> selected = new HashMap<>();
        for (ChangeState.SelectedDealing dealing : state.dealings()) {
            int dealerIndex = dealing.dealerMemberIndex();
            if (isMissing(dealerIndex, state)) {
                return null;
            }
            selected.put(
                    context.epoch.committee().findCommitteeIndex(dealerIndex),
                    Objects.requireNonNull(dealings.get(dealerIndex)));
        }
        return NextKeys.combineDealings(context.sharing, selected, context.next.getValidatorCount());
    }

    /** A held dealing is replaced only by a selected one, which can differ only if the acknowledged one was lost. */
    private boolean isMissing(int dealerIndex, ChangeState state) {
        ReceivedDealing held = dealings.get(dealerIndex);
        if (!state.hasDealing(dealerIndex)) {
            return held == null && state.phase() == ChangeState.Phase.DEALING;
        }
        return held == null
                || !state.dealings().contains(new ChangeState.SelectedDealing(dealerIndex, held.commitmentsDigest()));
    }

    private void sendAcknowledgement(int dealerIndex, ChangeState state) {
        ReceivedDealing held = dealings.get(dealerIndex);
        if (held != null && state.phase() == ChangeState.Phase.DEALING && !state.hasDealing(dealerIndex)) {
            context.sendMessage(dealerIndex, ResharingMessage.Kind.ACKNOWLEDGEMENT, held.acknowledgement());
        }
    }

    private void loadDealing(int dealerIndex) {
        Bytes stored = context.secrets.readDealing(dealerIndex);
        if (stored == null) {
            return;
        }
        try {
            ByteReader reader = new ByteReader(stored);
            ProvenCommitments proven = ProvenCommitments.read(reader);
            CommitmentPair commitments = verifyCommitments(dealerIndex, proven);
            SharePair shares = SharePair.read(reader);
            if (!commitments.verifyShares(context.sharing, getShareIndex(), shares)) {
                throw new MalformedException("its shares do not match its commitments");
            }
            addDealing(dealerIndex, proven, commitments, shares);
        } catch (MalformedException exception) {
            LOGGER.warn(
                    "the stored dealing of member={} is damaged and is requested again: {}",
                    dealerIndex,
                    exception.getMessage());
        }
    }

    private void addDealing(int dealerIndex, ProvenCommitments proven, CommitmentPair commitments, SharePair shares) {
        Digest digest = proven.computeDigest();
        Bytes acknowledgement = context.start
                .createDealingRecord(dealerIndex, digest)
                .computeSignature(context.epoch.getSigningContext(), nextKey);
        dealings.put(dealerIndex, new ReceivedDealing(digest, commitments, shares, acknowledgement));
    }

    private CommitmentPair verifyCommitments(int dealerIndex, ProvenCommitments proven) {
        CommitmentPair commitments;
        try {
            commitments = proven.verifyProofs(
                    context.sharing,
                    context.next.getValidatorCount(),
                    context.createDealingContext(dealerIndex),
                    context.schemes);
        } catch (IllegalArgumentException exception) {
            throw new MalformedException(String.valueOf(exception.getMessage()));
        }
        Epoch epoch = context.epoch;
        Bytes shareKey =
                epoch.keys().checkpointSharePublicKeys().get(epoch.committee().findCommitteeIndex(dealerIndex));
        if (!shareKey.equals(Bytes.wrap(commitments.checkpoint().getPublicKey()))) {
            throw new MalformedException("its secret is not the dealer's checkpoint share");
        }
        if (!commitments.isInSubgroup()) {
            throw new MalformedException("a commitment is outside G2");
        }
        return commitments;
    }

    private int getShareIndex() {
        return context.next.findCommitteeIndex(context.ownIndex);
    }
}
