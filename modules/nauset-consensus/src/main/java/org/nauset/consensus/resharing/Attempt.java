package org.nauset.consensus.resharing;

import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.nauset.consensus.crypto.SignatureSchemes;
import org.nauset.consensus.message.ResharingMessage;
import org.nauset.consensus.port.SecretStoreException;
import org.nauset.protocol.control.ChangeState;
import org.nauset.protocol.control.ControlRecord;
import org.nauset.protocol.control.Epoch;
import org.nauset.protocol.control.ReadyRecord;
import org.nauset.protocol.crypto.KeyUnavailableException;
import org.nauset.protocol.crypto.SharePair;
import org.nauset.protocol.crypto.SigningKey;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.MalformedException;
import org.nauset.protocol.genesis.Member;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * This validator's roles in one change, from its start record to its ready or cancel record. Calls block on cryptography
 * and on the disk. They may come from any thread, but only one at a time.
 */
final class Attempt {
    private static final Logger LOGGER = LoggerFactory.getLogger(Attempt.class);

    /**
     * The result of one call.
     *
     * @param certificate the own dealing record or the ready record, once it has enough signatures
     * @param relayedRecords the certificates of other validators
     * @param obstacle why this validator cannot do its part, or null
     */
    record Progress(
            List<AttemptContext.OutgoingMessage> messages,
            @Nullable ControlRecord certificate,
            List<ControlRecord> relayedRecords,
            List<Integer> missingAcknowledgements,
            List<Integer> missingReadyMembers,
            @Nullable String obstacle) {
        static final Progress NONE = new Progress(List.of(), null, List.of(), List.of(), List.of(), null);
    }

    private record ReadyVote(Bytes ownSignature, CertificateCollector collector) {}

    private final AttemptContext context;
    private final EpochSecrets secrets;

    /** The unchecked ready signatures that have arrived before the public keys are known here. */
    private final Map<Integer, Bytes> earlyReadySignatures = new TreeMap<>();

    /** By sender, the latest verified record that it has asked this validator to order. */
    private final Map<Integer, ControlRecord> relayedRecords = new TreeMap<>();

    private final BitSet reportedSenders = new BitSet();
    private @Nullable Dealer dealer;
    private @Nullable SigningKey nextKey;
    private @Nullable Recipient recipient;
    private @Nullable ReadyVote readyVote;
    private boolean isReadyMessageDue;
    private @Nullable String obstacle;

    Attempt(Epoch epoch, ChangeState state, int ownIndex, SignatureSchemes schemes, EpochSecrets secrets) {
        this.secrets = secrets;
        context = new AttemptContext(epoch, state, ownIndex, schemes, secrets);
    }

    /** Retries what has failed, and sends every message whose effect state does not show yet. */
    Progress repeatMessages(ChangeState state, boolean isReady) {
        obstacle = null;
        isReadyMessageDue = true;
        return runAction(state, isReady, () -> {
            startRoles();
            if (recipient != null) {
                recipient.repeatMessages(state);
            }
        });
    }

    Progress handleMessage(int senderIndex, ResharingMessage message, ChangeState state, boolean isReady) {
        return runAction(state, isReady, () -> {
            try {
                dispatchMessage(senderIndex, message, state);
            } catch (MalformedException exception) {
                if (!reportedSenders.get(senderIndex)) {
                    reportedSenders.set(senderIndex);
                    LOGGER.warn(
                            "ignored a resharing message of kind={} from member={}: {}",
                            message.kind(),
                            senderIndex,
                            exception.getMessage());
                }
            }
        });
    }

    private void dispatchMessage(int senderIndex, ResharingMessage message, ChangeState state) {
        switch (message.kind()) {
            case REQUEST -> {
                if (dealer != null) {
                    dealer.handleRequest(senderIndex, message.body());
                }
            }
            case DEALING -> {
                if (recipient != null) {
                    recipient.handleDealing(senderIndex, message.body(), state);
                }
            }
            case ACKNOWLEDGEMENT -> {
                if (dealer != null) {
                    dealer.getAcknowledgements().addSignature(senderIndex, message.body());
                }
            }
            case RECORD -> addRelayedRecord(senderIndex, ControlRecord.decode(message.body()), state);
            case READY -> {
                if (readyVote == null) {
                    earlyReadySignatures.put(senderIndex, message.body());
                } else {
                    readyVote.collector.addSignature(senderIndex, message.body());
                }
            }
        }
    }

    private void addRelayedRecord(int senderIndex, ControlRecord record, ChangeState state) {
        if (!ChangeState.isApproval(record)
                && state.isApplicable(record)
                && !record.equals(relayedRecords.get(senderIndex))) {
            state.verifyRecord(record, context.epoch, context.schemes);
            relayedRecords.put(senderIndex, record);
        }
    }

    private Progress runAction(ChangeState state, boolean isReady, Runnable action) {
        try {
            action.run();
            if (state.phase() == ChangeState.Phase.PREPARING) {
                prepareEpoch(state);
                sendReadyMessage(isReady);
            }
        } catch (SecretStoreException | KeyUnavailableException exception) {
            // Many validators may have a read-only key directory, and stopping them would stop the cluster.
            obstacle = exception.getMessage();
        }
        List<ControlRecord> relayed = List.copyOf(relayedRecords.values());
        if (state.phase() == ChangeState.Phase.DEALING && dealer != null) {
            CertificateCollector collector = dealer.getAcknowledgements();
            return new Progress(
                    context.takeMessages(),
                    collector.findCertificate(),
                    relayed,
                    collector.listMissingSigners(),
                    List.of(),
                    obstacle);
        } else if (readyVote != null) {
            return new Progress(
                    context.takeMessages(),
                    readyVote.collector.findCertificate(),
                    relayed,
                    List.of(),
                    readyVote.collector.listMissingSigners(),
                    obstacle);
        }
        return new Progress(context.takeMessages(), null, relayed, List.of(), List.of(), obstacle);
    }

    private void startRoles() {
        Member member = context.next.findRecipient(context.ownIndex);
        if (member != null && nextKey == null) {
            nextKey = secrets.findValidatorKey(member.validatorPublicKey());
            if (nextKey == null) {
                obstacle = "it lacks the secret key of validator_public_key="
                        + member.validatorPublicKey().toHex();
            }
        }
        if (context.start.proposal().keepsShares()) {
            return;
        }
        if (dealer == null) {
            SharePair shares = secrets.findShares(context.epoch, context.ownIndex);
            dealer = shares == null ? null : new Dealer(context, shares.checkpointShare());
        }
        if (recipient == null && nextKey != null) {
            recipient = new Recipient(context, nextKey);
        }
    }

    private void prepareEpoch(ChangeState state) {
        SigningKey key = nextKey;
        if (readyVote != null || key == null) {
            return;
        }
        NextKeys keys = computeNextKeys(state);
        if (keys == null) {
            return;
        }
        // Kept shares are written too: that proves that the store can take the epoch's proof.
        context.secrets.writeShares(keys.shares());
        ReadyRecord statement = context.start.createReadyRecord(keys.publicKeys());
        CertificateCollector collector = new CertificateCollector(context, statement);
        earlyReadySignatures.forEach(collector::addSignature);
        readyVote = new ReadyVote(statement.computeSignature(context.epoch.getSigningContext(), key), collector);
    }

    private @Nullable NextKeys computeNextKeys(ChangeState state) {
        if (!context.start.proposal().keepsShares()) {
            return recipient == null ? null : recipient.combineDealings(state);
        }
        SharePair shares = secrets.findShares(context.epoch, context.ownIndex);
        if (shares == null) {
            obstacle = "it lacks its shares of epoch=" + context.epoch.getNumber();
            return null;
        }
        return new NextKeys(context.epoch.keys(), shares);
    }

    /** Only a validator of both committees knows the next keys and can order the record. At least f + 1 are. */
    private void sendReadyMessage(boolean isReady) {
        ReadyVote vote = readyVote;
        if (vote == null || !isReady || !isReadyMessageDue) {
            return;
        }
        isReadyMessageDue = false;
        for (Member member : context.epoch.committee().listRecipients()) {
            if (context.next.findRecipient(member.memberIndex()) != null) {
                context.sendMessage(member.memberIndex(), ResharingMessage.Kind.READY, vote.ownSignature);
            }
        }
    }
}
