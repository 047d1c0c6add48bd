package org.nauset.consensus.acknowledgement;

import java.util.List;
import org.nauset.consensus.dag.AdmittedUnit;
import org.nauset.consensus.dag.Slot;
import org.nauset.consensus.message.PeerMessage;
import org.nauset.consensus.message.VerifiedMessage;
import org.nauset.consensus.message.VerifiedUnit;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.unit.UnitReference;

/**
 * Decides which admitted units are linkable, and when their signatures are checked. No vote, decision or block depends on it. The
 * epoch's protocol version selects the implementation.
 */
public interface ParentPolicy {
    /** False if unit, which peer has sent, must be dropped for now. */
    boolean hasWindowCapacity(int peer, VerifiedUnit unit);

    /** True if a reply of peer would probably be dropped. */
    boolean hasFullWindow(int peer);

    void handleAdmittedUnit(AdmittedUnit unit);

    /** Ignores the messages of the other implementation. */
    void handleMessage(int peer, VerifiedMessage verified);

    void handlePeerConnected(int peer);

    /** Call before a unit may be created. Returns when to call it again. */
    long runStep();

    /** Call when packets go to every peer anyway. */
    void sendAcknowledgements();

    /** Call after the graph's floor has advanced, and before the history is pruned. */
    void pruneBelowFloor();

    /** Returns the cheapest message that gives peer an admitted unit. */
    PeerMessage createUnitMessage(int peer, AdmittedUnit unit, List<Digest> strongParentDigests);

    LinkableUnits getLinkableUnits();

    SenderWindows getWindows();

    /** The own check of a unit that was admitted with needsOwnCheck has ended. */
    default void acknowledgeUnit(UnitReference unit) {}

    /** The payload size of the single-copy unit that peers have acknowledged in slot before its admission here, or 0. */
    default long estimateHeavyBytes(Slot slot) {
        return 0;
    }

    default int countSuspectedCreators() {
        return 0;
    }

    /** Of payloads. */
    default long getRequestCount() {
        return 0;
    }

    /** Before a vote. */
    default long getVerifiedSignatureCount() {
        return 0;
    }
}
