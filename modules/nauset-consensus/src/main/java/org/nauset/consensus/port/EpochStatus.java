package org.nauset.consensus.port;

import org.nauset.protocol.control.ChangeState;
import org.nauset.protocol.control.Epoch;

/**
 * An immutable view of the validator's part in its epoch.
 *
 * @param epoch the one to whose committee the indexes in {@link CoreStatus} refer
 * @param change the state at the certified height
 * @param isUnconfirmed true if the validator would have to recover its signing record in the next epoch
 * @param isKeyDirectoryUnwritable true while the validator cannot enter an epoch because a write to that directory has failed
 */
public record EpochStatus(
        Epoch epoch, Role role, ChangeState change, boolean isUnconfirmed, boolean isKeyDirectoryUnwritable) {
    /** Only a VOTING validator accepts submissions. */
    public enum Role {
        VOTING,
        /** It votes, and the running change removes it. */
        LEAVING,
        /** It is not yet in the committee, and follows blocks once a change that adds it has started. */
        JOINING,
        /** It is in the committee but only follows blocks: it has no shares of this epoch, or has entered a later one. */
        OBSERVING,
        /** It has been removed. It serves its history to peers, and nothing to clients. */
        RETIRED,
        /** It is an observer: it belongs to no committee, and follows the blocks of every epoch. */
        OBSERVER
    }
}
