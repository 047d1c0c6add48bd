package org.nauset.protocol.control;

import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.encoding.SigningContext;
import org.nauset.protocol.genesis.Committee;
import org.nauset.protocol.genesis.EpochKeys;
import org.nauset.protocol.genesis.Genesis;

/**
 * The public facts of one epoch.
 *
 * @param startHeight the height of the previous epoch's last block, or 0
 * @param startTimestampMillis the lowest timestamp that a block of this epoch can have
 */
public record Epoch(
        Digest clusterId, Committee committee, EpochKeys keys, long startHeight, long startTimestampMillis) {
    /** Hashes the whole genesis, so callers keep the result. */
    public static Epoch createFirst(Genesis genesis) {
        return new Epoch(
                genesis.computeSigningContext().clusterId(),
                genesis.createCommittee(),
                genesis.createEpochKeys(),
                0,
                genesis.timestampMillis());
    }

    public int getNumber() {
        return committee.epoch();
    }

    /** For units, beacon shares, alerts and control records. */
    public SigningContext getSigningContext() {
        return new SigningContext(clusterId, getNumber());
    }

    /** For checkpoints, envelopes, tokens and TLS endorsements, which are valid in every epoch. */
    public SigningContext getClusterSigningContext() {
        return new SigningContext(clusterId, 0);
    }
}
