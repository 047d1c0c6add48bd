package org.nauset.validator.peer;

import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.nauset.consensus.message.VerifiedMessage;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.Digest;

/**
 * What every connection of a transport needs.
 *
 * @param onInput signals the consensus thread that an inbox is not empty
 * @param onFailure receives a failure that no peer can have caused
 */
record ConnectionContext(
        Digest clusterId,
        LinkDirectory links,
        Function<Bytes, VerifiedMessage> frameVerifier,
        Runnable onInput,
        Consumer<Throwable> onFailure) {

    /** Finds the link of an authenticated peer. */
    @FunctionalInterface
    interface LinkDirectory {
        /** Returns null for the validator's own index, and for a member that is no peer. */
        @Nullable
        PeerLink findLink(int peerIndex, Lane lane);
    }
}
