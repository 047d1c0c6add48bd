package org.nauset.consensus.block;

import org.jspecify.annotations.Nullable;
import org.nauset.protocol.block.Snapshot;
import org.nauset.protocol.epoch.EpochProof;

/**
 * A certified state that belongs to a later epoch.
 *
 * @param proof null if the snapshot was downloaded, so that the proofs up to its epoch must be downloaded too
 */
public record EpochEnd(
        int nextEpoch, Snapshot snapshot, @Nullable EpochProof proof) {}
