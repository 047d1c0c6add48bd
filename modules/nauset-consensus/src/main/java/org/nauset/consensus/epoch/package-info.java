/**
 * Runs one core per epoch, and everything that outlasts a core: epoch proofs, the peer set and the service to
 * followers.
 *
 * <p>docs/epochs.md has the rules. In addition, a dealer's seed is durable before its dealing is sent, a recovery's
 * fence before the validator signs the ready record, and the block with a cancel record before that attempt's secrets
 * are erased. Muting closes no connection while shares are being dealt, so that a muted validator can be reinstated.
 *
 * <p>A validator that does not vote may be the only holder of the last blocks. So it reports that it may be stopped
 * only once it has a block of the next epoch, or f + 1 members of that epoch claim one. A wipe also needs f + 1 holders
 * of each of its blocks.
 *
 * <p>Block time continues from the last block's timestamp. A proposal has a field that resets it, and existing epochs
 * with a reset stay valid, but a validator takes no approval for such a proposal and does not sign its ready record.
 */
@NullMarked
package org.nauset.consensus.epoch;

import org.jspecify.annotations.NullMarked;
