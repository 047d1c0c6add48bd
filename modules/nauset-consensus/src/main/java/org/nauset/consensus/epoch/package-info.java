/** Runs one core per epoch, and everything that outlasts a core: epoch proofs, the peer set and the service to followers. */
@NullMarked
package org.nauset.consensus.epoch;

import org.jspecify.annotations.NullMarked;
