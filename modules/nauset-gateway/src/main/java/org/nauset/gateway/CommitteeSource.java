package org.nauset.gateway;

import java.util.concurrent.CompletableFuture;
import org.nauset.protocol.genesis.Committee;

/** What an instance knows about the cluster's protocol version and limits. Thread-safe; no method blocks. */
interface CommitteeSource extends AutoCloseable {
    /** The newest verified committee. */
    Committee getCommittee();

    /** The version in which the block at height was ordered. */
    int getProtocolVersion(long height);

    /** Whether the cluster activated protocol version 3 as a new one, so that no earlier release has served on it. */
    boolean hasStartedWithTags();

    /** Completes with true once a quorum has reported its epoch after this call, so that the committee can justify a permanent refusal. */
    CompletableFuture<Boolean> confirmCommittee();

    /** Whether the cluster may be so new that it is about to activate the newest protocol version. */
    boolean isActivationExpected();

    @Override
    default void close() {}
}
