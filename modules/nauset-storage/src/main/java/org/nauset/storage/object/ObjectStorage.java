package org.nauset.storage.object;

import java.util.concurrent.Executor;
import java.util.function.Predicate;
import org.nauset.protocol.block.Checkpoint;

/**
 * The object store behind an archive.
 *
 * @param hasValidSignature checks every checkpoint that is uploaded or restored
 * @param transferExecutor runs uploads, releases and restorations, one at a time; it waits for the store
 * @param listingExecutor lists one subdirectory at a time, which can take longer than many transfers
 * @param readAheadExecutor may run tasks in parallel, or within the call that submits them
 */
public record ObjectStorage(
        ObjectStore store,
        Predicate<Checkpoint> hasValidSignature,
        Executor transferExecutor,
        Executor listingExecutor,
        Executor readAheadExecutor) {}
