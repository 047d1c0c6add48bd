package org.nauset.validator.api;

import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.nauset.consensus.port.BlockArchive;
import org.nauset.protocol.api.CallerRole;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.SigningContext;
import org.nauset.protocol.genesis.Committee;
import org.nauset.protocol.genesis.Genesis;
import org.nauset.protocol.genesis.Member;
import org.nauset.validator.submission.NonceQueue;
import org.nauset.validator.submission.SubmissionQueue;

/**
 * The parts of a validator that the client API uses. All are thread-safe.
 *
 * @param validatorIndex {@link Member#OBSERVER_INDEX} for an observer, whose queues stay empty
 * @param observerPublicKey that of an observer, or of the observer that this validator was before its promotion
 * @param statusSupplier called on network threads for every Submit request, so it must be cheap and must not block
 * @param failureHandler receives an unexpected exception of a call or of the block feed, and stops the validator
 */
public record ApiContext(
        Genesis genesis,
        SigningContext signingContext,
        int validatorIndex,
        @Nullable Bytes observerPublicKey,
        SubmissionQueue submissionQueue,
        NonceQueue nonceQueue,
        EntryOwners entryOwners,
        ClientDirectory clients,
        BlockArchive archive,
        Supplier<ServiceStatus> statusSupplier,
        EpochService epochs,
        Consumer<Throwable> failureHandler) {

    boolean isObserver() {
        return validatorIndex == Member.OBSERVER_INDEX;
    }

    ServiceStatus getStatus() {
        return statusSupplier.get();
    }

    Committee getCommittee() {
        return getStatus().getCommittee();
    }

    /** The newest epoch that this validator can prove. */
    int getNewestEpoch() {
        return epochs.getEpochChain().getNewest().getNumber();
    }

    /** A removed member's clients count as revoked before the entries that revoke them exist. */
    boolean isRevoked(CallSession session) {
        return clients.getClient(session.getClientId()).isRevoked()
                || getCommittee().findMember(session.caller().memberIndex()) == null;
    }

    /** Call it after a read: a query may wait in a queue, and the check then covers every block that it has read. */
    void checkReaderAccess(CallSession session) throws RefusalException {
        if (session.caller().role() == CallerRole.READER && isRevoked(session)) {
            throw new RefusalException(session.createRevokedError());
        }
    }

    /** Such a reader may finish its member's inbox, or the last payments to that member would stay unknown to it. */
    boolean isReaderOfRemovedMember(CallSession session) {
        return session.caller().role() == CallerRole.READER
                && epochs.getEpochChain().findRemovalHeader(session.caller().memberIndex()) != null;
    }

    InboxLookup createInboxLookup(CallSession session) {
        return InboxLookup.create(
                archive, epochs.getEpochChain(), session.caller().memberIndex());
    }
}
