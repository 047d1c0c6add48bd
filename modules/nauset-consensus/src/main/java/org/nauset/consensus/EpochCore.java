package org.nauset.consensus;

import java.util.List;
import org.nauset.consensus.block.CertifiedChain;
import org.nauset.consensus.message.VerifiedMessage;
import org.nauset.consensus.port.BackfillStatus;
import org.nauset.consensus.port.CoreStatus;
import org.nauset.consensus.recovery.SigningState;
import org.nauset.protocol.unit.ForkProof;

/**
 * A validator's protocol logic for one epoch. Peers are named by committee index. All methods belong to one thread. An
 * exception means a violated invariant, and must stop the validator.
 */
public interface EpochCore {
    /** Rebuilds the state from the store, which must have been synced since it was opened. */
    void start();

    void handlePeerConnected(int peer);

    void handleMessage(int peer, VerifiedMessage verified);

    /** Does the work that the input so far allows. Returns the monotonic time by which to call it again. */
    long runStep();

    /** Sends the deferred messages, and returns the envelopes without an outcome to the queue. No input may follow. */
    void stop();

    CertifiedChain getChain();

    SigningState getSigningState();

    BackfillStatus getBackfillStatus();

    List<ForkProof> listForkProofs();

    CoreStatus getStatus();
}
