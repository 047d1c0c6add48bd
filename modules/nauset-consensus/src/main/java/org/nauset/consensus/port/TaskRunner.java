package org.nauset.consensus.port;

import java.util.function.Consumer;
import java.util.function.Supplier;

/** Runs cryptography and reads beside the consensus thread. */
public interface TaskRunner {
    /** Tasks of a lower priority must not delay those of a higher one. */
    enum Priority {
        /** Short tasks on which a block waits: beacon, Merkle tree, checkpoint, alert shares. */
        CRITICAL,
        /** Gateway signatures, in tasks of at most a few milliseconds. */
        VERIFICATION,
        /** The same for forwarded envelopes. It shares those workers, but must not enter their measured cost per signature in units. */
        FORWARDED_VERIFICATION,
        /** Serving and verifying synchronization data; may block on the disk. */
        BACKGROUND,
        /** Calls of a remote validator key, which may block for as long as its device is silent. */
        SIGNING
    }

    /**
     * Runs task on any thread, then onResult on the consensus thread, never within this call. Results arrive in any
     * order. An exception from task stops the validator. The core bounds the number of open tasks.
     */
    <T> void runTask(Priority priority, Supplier<T> task, Consumer<T> onResult);
}
