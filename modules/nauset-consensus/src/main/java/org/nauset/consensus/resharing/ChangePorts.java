package org.nauset.consensus.resharing;

import org.jspecify.annotations.Nullable;
import org.nauset.consensus.message.PeerMessage;
import org.nauset.consensus.port.Clock;
import org.nauset.consensus.port.TaskRunner;
import org.nauset.protocol.genesis.Committee;

/** Everything outside a {@link ChangeDriver}, except its secrets. It calls them on the consensus thread. */
public record ChangePorts(Clock clock, TaskRunner tasks, Sender sender, Readiness readiness) {
    /** May drop messages. */
    @FunctionalInterface
    public interface Sender {
        void send(int memberIndex, PeerMessage message);
    }

    /** The conditions for signing the ready record, other than keys, shares and the protocol version. */
    @FunctionalInterface
    public interface Readiness {
        /** Returns why this validator could not vote in next now, or null. */
        @Nullable
        String findObstacle(Committee next);
    }
}
