/** The proofs that lead from the genesis to each later epoch. */
@NullMarked
package org.nauset.protocol.epoch;

import org.jspecify.annotations.NullMarked;
